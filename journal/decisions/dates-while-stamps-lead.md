# The last wrong answers of the stamp clock and of sightings

[An attempt to break format 8](../runs/attempts-to-break-format-8.md#sightings-leases-and-the-stamp-clock) left these three.

## An upload in parts got 412 for its own date

This was known issue 101. A completion [notes](../bugs/bug-82-date-of-an-upload.md) whether its key has changed since the second in which the upload began, and read that off the entry's stamp.
After a blackout stamps are minutes ahead of the date, so a change of minutes ago looked like one during the upload.

| Option | Verdict |
|---|---|
| Subtract the lead that stamps have at the completion | A jump during the upload would hide a real change, and another object's date would then get 304 |
| Give tombstones a date | Nine bytes in every deletion, and a new shape of entry, for one rare condition |
| Read the key when the upload begins | A trip more, and it misses a change earlier in the same second |
| **The upload notes the lead when it begins** | Chosen. The stamp clock never goes back, so every later change has a stamp beyond the date and that lead |

A live object in a bucket without versioning has its own date, so its stamp is no longer asked. So a move or a change of tags during the upload no longer spoils the date either.

It costs up to 15 bytes in the entry of an upload that begins while stamps lead. A gateway without a lease asks the key's replicas first, as it does for any write.

**A wrong guess.** We first took the lead as it stood, and thought a jump in the upload's first second too rare to matter. An AI tester got a wrong 304 in 14 of 1,385 tries. So the lead now leaves out a jump of the last term. In those seconds
a deletion since the jump counts as one during the upload. A gateway that has only just started cannot know of the jump. Both objects then show one date, as they always would on S3.

`an_upload_in_parts_is_known_by_its_date_while_stamps_are_ahead` checks both answers, with and without versions, and `test_dates_after_a_blackout.py` does it on real nodes.

## A folder came back

A listing recorded no [sighting](sightings.md) of a provisional object that it showed only by its common prefix. We had blamed the replicas, which roll names up. That was a wrong guess: they send the first live name
of each prefix with its head, and the gateway threw that away. Now a prefix that is shown for a provisional object is listed again from within, which records the sighting. Other listings compare one byte for each prefix.

## A gateway of 0.3 dates an object ahead

If most clocks jump ahead and back during an upgrade, the new nodes' stamps stay ahead, and a gateway of 0.3 takes such a stamp for the object's date. The wrong date is the old program's.

| Option | Verdict |
|---|---|
| Let the stamp clock come back until the upgrade has ended | A write that failed during the jump could then undo acknowledged ones. That trades a wrong 304 for lost data |
| Do not follow a jump until then | Gateways of 0.3 follow it, and the first write above one of their stamps takes the clock there. If the jump was a correction, their failed writes would undo ours |
| Give no 304 for any date between an object's own and its stamp | After each blackout, "has it changed since a minute ago?" would get the wrong answer for a day |
| **Pass over an `If-Modified-Since` that has not come yet** | Built. S3 does the same. A cache that asks before that date gets the new object, and its right date |

The first three were argued, not built. A cache that first asks once the date has come is still misled, so the README has the case among what Cobble assumes of machines.
