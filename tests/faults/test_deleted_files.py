"""A clean-up that deletes or renames a running node's files of values loses nothing."""

import pytest
from harness import eventually, known_issue, need, slow
from injector import findings, hold_the_same
from steps import kill


def logs_of(node):
    return need(list(node.dir.glob("meta/rows/values/*.log")), "a log")


def delete(log):
    log.unlink(missing_ok=True)


def rotate(log):
    log.rename(log.with_suffix(".log.1"))
    log.touch()


def empty(log):
    log.write_bytes(b"")


@pytest.mark.parametrize(
    "clean_up", [delete, rotate, pytest.param(empty, marks=[slow, known_issue(318, "uploads cannot be read")])]
)
def test_uploads_survive_when_a_running_nodes_log_is_cleaned_up(new_cluster, clean_up):
    """Only gent and lyon have the uploads. Then both are killed, and lyon stays away."""
    lyon, gent, porto = new_cluster().nodes
    porto.stop()
    objects = lyon.store("old", 20, 2000)
    clean_up(max(logs_of(gent)))
    objects |= lyon.store("new", 10, 1000) | lyon.store("photo", 3, 40_000)
    kill(gent, lyon)
    gent.start()
    porto.start()
    are_read = eventually(lambda: not gent.wrong_reads(objects), 40)
    assert are_read, f"uploads cannot be read: {gent.wrong_reads(objects)}. {gent.headline()}"


def test_a_node_without_room_to_write_a_deleted_log_again_is_not_called_safe_until_it_has(new_cluster):
    cluster = new_cluster(disk="256m")
    lyon, gent, _ = cluster.nodes
    objects = lyon.store("old", 20, 2000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")

    def fill_up():
        with (gent.dir / "junk").open("ab", buffering=0) as junk, pytest.raises(OSError, match="No space"):
            junk.writelines(iter(lambda: bytes(1 << 16), None))

    def is_named():
        fill_up()  # The node gives up its ballast.
        for file in gent.dir.glob("meta/rows/values/0*"):
            delete(file)
        return "has deleted its files" in str(findings(lyon))

    assert eventually(is_named, 60)
    assert lyon.status()["safety"] != "safe"
    (gent.dir / "junk").unlink()
    assert eventually(cluster.is_whole, 90), lyon.headline()
    kill(gent, lyon)
    gent.start()
    assert eventually(lambda: not gent.wrong_reads(objects), 40), gent.headline()
