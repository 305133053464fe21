# Bug 367: a link of version 2 gave more than it was made for

A model found it by reading what the documents admitted, and showed it on 0.4.0. boto3 presigns with version 2 by default. A link that listed one folder listed the whole bucket, and one that was made with `IfNoneMatch` replaced the object.

That signature covers neither a listing's parameters nor a condition, and boto3 leaves the condition out of the URL. The node cannot tell such a link from one that never had a limit.
So it now assumes the limit (`s3/src/http/old_links.rs`): the link lists nothing, deletes no object, and writes only where there is none.

| Option | Why not |
|---|---|
| Refuse listings that have a prefix | The holder removes it |
| Turn version 2 off by default | It breaks every download link that boto3 has made, and those are safe |

Such a link could also last for ever. That was left at first, since its end is signed and it has no start. But a week is the stated bound of presigned URLs, so it is now refused while its end is further off.
It does work in its last week: only a record of every refused link could prevent that.

**Cost:** such links need version 4 to list, replace or delete. Their uploads are conditional writes, which take a trip more, and a repetition after a lost answer gets 403. One that was made with `IfMatch` can create the object if it has been deleted.

The tests are in `tests/test_s3_old_links.py`.
