# Bug 831: a new `meta/` made a node forget its share

**Found by** a model, on real nodes.

**How it showed.** A node that had taken a smaller share, and then got a new `meta/`, asked for its whole capacity again, and did not get its share back when its disk returned.
One that lost `meta/` and most of its room together kept the whole share for good.

**Cause.** The largest size that its disks have had, and the weight that it asks for, lay only in `meta/share`.

**Fix** (`cobble/src/share.rs`). The same file now also lies beside `meta/`, and that one counts first. `init` sets it aside with a former node's key.
Taking the weight from the layout would not do, since the layout does not know what size the disks once had.

**Cost.** One small file. A change of share that release 0.4 makes between two runs of this one is forgotten, and made again only if the disks still call for it.

**Test.** `test_shares.py`.
