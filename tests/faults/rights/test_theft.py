"""What a thief can do with one node, and how the honest operators get their cluster back."""

import os
import subprocess
import time

from support.harness import Node, eventually, known_issue, need, slow, with_control
from support.steps import entries


@with_control
def test_one_node_alone_cannot_shut_the_others_out_for_good(new_cluster, control):
    """Whoever has stolen porto expels lyon and gent, and switches off. Their operators may answer with `restore`."""
    lyon, gent, porto = new_cluster().nodes
    objects = lyon.store("wedding", 10, 100)
    ids = {node: node.status()["node_id"] for node in (gent, lyon)}
    for node_id in [] if control else ids.values():
        porto.cli("expel", node_id, "--yes")
    time.sleep(10)
    porto.stop()
    lyon.cli("layout", "restore", ids[gent])
    gent.cli("layout", "restore", ids[lyon])
    assert eventually(lambda: not lyon.wrong_reads(objects), 30), f"lyon serves nothing: {lyon.headline()}"


def doctor(node):
    return subprocess.run([os.environ["COBBLE"], "doctor", "--dir", node.dir], capture_output=True, text=True).stdout


def join(inviter, zone):
    node = Node(inviter.cluster, zone)
    token = need(inviter.cli("invite"), "an invitation").strip()
    need(node.init("--capacity", "100GB", "--join", token), "`init` to work")
    node.start()
    need(eventually(lambda: len(node.status().get("nodes", [])) > 1, 60), f"{zone} to join")
    return node


def test_two_sites_take_the_cluster_back_from_a_thief_who_stays(new_cluster):
    """porto invites a site, gives it a share, expels lyon and gent, and does it again after they have answered."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("wedding", 40, 100) | lyon.store("film", 8, 100_000)
    ids = {node: node.status()["node_id"] for node in cluster.nodes}
    den = join(porto, "den")
    need(eventually(lambda: len(lyon.status()["nodes"]) == 4, 60), "lyon to hear of den")
    den.stop()  # So the move cannot finish.
    need(eventually(lambda: porto.cli("layout", "apply", "--yes"), 60), "the thief's layout")
    for node in gent, lyon:
        porto.cli("expel", ids[node], "--yes")
    den.start()
    need(eventually(lambda: lyon.wrong_reads(objects), 60), "the theft to stop lyon")

    charter = cluster.root / "trust-list.toml"
    charter.write_text(need(lyon.cli("reclaim", "draft", ids[porto]), "a draft"))
    assert lyon.cli("reclaim", "accept", charter, "--yes")
    assert eventually(lambda: "is not in force yet" in doctor(lyon), 60), doctor(lyon)
    assert gent.cli("reclaim", "accept", charter, "--yes")
    assert not porto.cli("reclaim", "accept", charter, "--yes")
    assert eventually(lambda: not gent.wrong_reads(objects) and not lyon.failed_writes(), 60), lyon.headline()

    (porto.dir / "trust-list.toml").write_text(charter.read_text())
    time.sleep(5)
    for node in gent, lyon:
        porto.cli("expel", ids[node], "--yes")
    assert porto.s3("PUT", "/photos/wedding0", b"defaced").status != 200

    fresh = join(gent, "porto")
    assert eventually(lambda: lyon.cli("layout", "apply", "--yes"), 60)
    honest = lyon, gent, fresh
    assert eventually(lambda: all(node.status().get("safety") == "safe" for node in honest), 120), lyon.headline()
    lyon.stop()
    assert eventually(lambda: not fresh.wrong_reads(objects), 30)


@slow
@known_issue(71, "the honest nodes keep")
@with_control
def test_a_thiefs_move_does_not_erase_the_honest_copies_at_once(new_cluster, control):
    """porto moves every partition to itself and two nodes of the thief's. In the control one of those stays off, so the move cannot end."""
    cluster = new_cluster(tuning='collection_delay = "3s"')
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("wedding", 40, 100)
    dens = [join(porto, zone) for zone in ("den", "lair")]
    need(eventually(lambda: len(lyon.status()["nodes"]) == 5, 60), "lyon to hear of both")
    if control:
        dens[1].stop()
    for node in lyon, gent:
        need(porto.cli("layout", "remove", node.status()["node_id"]), "a removal to be staged")
    need(eventually(lambda: porto.cli("layout", "apply", "--yes"), 60), "the thief's layout")

    def kept():
        return len({entry["key"] for node in (lyon, gent) for entry in entries(node)})

    assert not eventually(lambda: kept() < len(objects), 60), f"the honest nodes keep {kept()} of {len(objects)} objects"
