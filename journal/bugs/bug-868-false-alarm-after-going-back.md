# Bug 868: a false alarm after going back to 0.4

**Found by** a model, on real nodes. A node that had gone back to 0.4 and been upgraded again logged that something had deleted members' data.

**Cause.** Release 0.4 had emptied a log and deleted it, and left its second name, which it does not know. The next start took that for a clean-up of `*.log`.

**Fix** (`disk/src/rows/second_names.rs`). The start still puts every such log back, and compaction deletes an empty one as before. Only the report has changed. A log that the replay reads is reported at once.
An earlier one is reported by the first survey, if the index names a value in it. Dropping the second name at the start would have needed a scan of the index there, and a mistake would lose data.

**Cost.** A clean-up that hit only logs with no live value, while the node was down, is no longer reported.

**Tests.** `test_going_back_and_upgrading_again_raises_no_alarm`, and `an_earlier_log_that_is_put_back_is_reported_only_if_it_has_live_values`.
