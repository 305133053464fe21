"""What readers see while one batch deletes all versions of a key."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from support.harness import known_issue, need, slow, with_control
from support.steps import done, put, settle_versioning, versions


KEY = "/photos/state"


@slow
@known_issue(2431, "the deleted file was served meanwhile", by_chance=True)
@with_control
def test_a_batch_that_empties_a_deleted_key_never_shows_its_file_again(new_cluster, control):
    """The file has 200 versions, and is deleted while versioning is suspended, so its marker is the `null` version. In
    the control versioning stays enabled. A batch then names them all, the oldest first and the marker last. Another
    site keeps reading."""
    lyon, gent, _ = new_cluster(delays_ms=(10, 10, 10)).nodes
    settle_versioning(lyon, "Enabled")
    for _ in range(200):
        put(lyon, KEY, b"a secret")
    settle_versioning(lyon, "Enabled" if control else "Suspended")
    done(lyon.s3("DELETE", KEY))
    ids = versions(lyon)["state"]
    need(len(ids) == 201 and (ids[0] == "null") != control and gent.s3("GET", KEY).status == 404, "a marker on top")

    batch = "".join(f"<Object><Key>state</Key><VersionId>{it}</VersionId></Object>" for it in reversed(ids))
    reads = Counter()
    with ThreadPoolExecutor() as pool:
        emptied = pool.submit(lyon.s3, "POST", "/photos?delete", f"<Delete>{batch}</Delete>".encode())
        while not emptied.done():
            reads[gent.s3("GET", KEY).status] += 1
    need(
        done(emptied.result()) and not versions(lyon) and reads.total() > 3, "the key to be emptied, beside some reads"
    )
    assert not reads[200], f"the deleted file was served meanwhile: {dict(reads)}"
