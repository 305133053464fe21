"""A completion that made no object must not come to count as made, since its repetition would then store nothing."""

import shutil
import time

from support.harness import eventually, need, with_control
from support.steps import MB, done, kill, put
from support.uploads import PORTO_IS_FAR, Upload, held


def test_a_completion_that_full_disks_refused_stores_its_object_once_there_is_room(new_cluster):
    """The member makes room by deleting the object that the upload was to replace."""
    nodes = new_cluster(partitions=4, disk="400m").nodes
    lyon = nodes[0]
    put(lyon, "/photos/film", b"older")
    upload = Upload(lyon, "/photos/film")

    def all_answer(status):
        return all(node.s3("PUT", "/photos/probe", b"x").status == status for node in nodes)

    for node in nodes:
        (node.dir / "hog").write_bytes(bytes(shutil.disk_usage(node.dir).free - 30 * MB))
    need(eventually(lambda: all_answer(507), 60), "full disks")
    need(upload.complete(lyon).status == 507, "the completion to be refused")
    need(held(lyon, "/photos/film") == (200, b"older"), "the old object to stay")
    done(lyon.s3("DELETE", "/photos/film"))
    for node in nodes:
        (node.dir / "hog").unlink()
    need(eventually(lambda: all_answer(200), 60), "room")
    assert eventually(lambda: upload.complete(lyon).status == 200, 30)
    assert held(lyon, "/photos/film") == (200, b"uploaded")


@with_control
def test_a_repeated_completion_succeeds_only_if_its_object_was_ever_stored(new_cluster, control):
    """porto dies amid completions. A tool sees that the old object is still there, deletes that except in the control,
    and repeats the completion."""
    lyon, _, porto = new_cluster(delays_ms=PORTO_IS_FAR).nodes
    paths = [f"/photos/film{number}" for number in range(20)]
    for path in paths:
        put(lyon, path, b"older")
    uploads, connections = [Upload(lyon, path) for path in paths], []
    for upload in uploads:
        body = b"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>%s</Part></CompleteMultipartUpload>" % upload.etag
        connections.append(porto.begin("POST", upload.path, len(body)))
        connections[-1].send(body)
        time.sleep(0.2)
    kill(porto)
    time.sleep(3)
    lost = []
    for path, upload in zip(paths, uploads):
        if held(lyon, path) == (200, b"older"):
            control or done(lyon.s3("DELETE", path))
            lost += [path] * (upload.complete(lyon).status == 200 and held(lyon, path) != (200, b"uploaded"))
    assert not lost, f"these were completed with 200, and never stored: {lost}"
