# Bug 367: a link of version 2 gave more than it was made for

A model found it by reading what the documents admitted, and showed it on 0.4.0. boto3 presigns with version 2 by default. A link that listed one folder listed the whole bucket, and one that was made with `IfNoneMatch` replaced the object.

That signature covers neither a listing's parameters nor a condition, and boto3 leaves the condition out of the URL. The node cannot tell such a link from one that never had a limit.
So it now assumes the limit (`s3/src/http/old_links.rs`): the link lists nothing, deletes no object, and writes only where there is none.

| Option | Why not |
|---|---|
| Refuse listings that have a prefix | The holder removes it |
| Turn version 2 off by default | It breaks every download link that boto3 has made, and those are safe |
| Refuse a link that ends in over a week | Its end is signed, so it gives what its maker chose, and it ends with its key. It has no start either, so a refused link would come alive in its last week |

**Cost:** such links need version 4 to list, replace or delete. Their uploads are conditional writes, which take a trip more, and a repetition after a lost answer gets 403. One that was made with `IfMatch` can create the object if it has been deleted.

The tests are in `tests/test_s3_old_links.py`.
