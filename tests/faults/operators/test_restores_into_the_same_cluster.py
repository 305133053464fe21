"""`cobble import buckets` takes an export back into the cluster that it came from."""

import shutil

from support.harness import Node, eventually, need, slow, with_control
from support.steps import done


def export(node: Node) -> str:
    folder = str(node.cluster.root / "export")
    need(node.cli("export", "--to", folder, "--no-accounts"), "an export")
    return folder


@slow
@with_control
def test_a_restore_brings_back_an_object_whose_blocks_are_lost(lyon, control):
    """If the restore leaves the object as it is, its owner deletes it, as `doctor` advises, and it is restored again.
    In the control she deletes it before the first restore."""
    nodes, objects = lyon.cluster.nodes, lyon.store("film", 1, 3_000_000)
    folder = export(lyon)
    for node in nodes:
        node.stop()
        shutil.rmtree(node.dir / "blocks")
    for node in nodes:
        node.start()
    need(eventually(lambda: all(node.s3("HEAD", "/photos/film0").status == 200 for node in nodes), 60), "a restart")
    if not control:
        lyon.cli("import", "buckets", "--from", folder, "photos")
    if lyon.wrong_reads(objects):
        done(lyon.s3("DELETE", "/photos/film0"))
    said = lyon.cli("import", "buckets", "--from", folder, "photos", "--again")
    reply = lyon.s3("GET", "/photos/film0")
    assert reply == (200, objects["/photos/film0"]), f"the export has it, and a GET gets {reply.status}. {said}"
