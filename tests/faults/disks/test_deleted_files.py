"""A clean-up that deletes or renames a running node's files loses nothing."""

from contextlib import suppress

import pytest
from support.harness import eventually, known_issue, need, slow
from support.injector import findings, hold_the_same
from support.steps import kill


def logs_of(node):
    return need(list(node.dir.glob("meta/rows/values/*.log")), "a log")


def delete(log):
    log.unlink(missing_ok=True)


def rotate(log):
    log.rename(log.with_suffix(".log.1"))
    log.touch()


def empty(log):
    log.write_bytes(b"")


@pytest.mark.parametrize("clean_up", [delete, rotate, empty])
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


@pytest.mark.parametrize("files", ["meta/rows/index/*", pytest.param("blocks/index/*", marks=slow)])
def test_uploads_survive_when_a_running_nodes_index_is_cleaned_up(new_cluster, files):
    lyon, gent, porto = new_cluster().nodes
    porto.stop()
    objects = lyon.store("old", 20, 2000) | lyon.store("film", 3, 1_000_000)
    for file in need([file for file in gent.dir.glob(files) if file.is_file()], "an index"):
        delete(file)
    objects |= lyon.store("new", 10, 1000) | lyon.store("photo", 3, 1_000_000)
    kill(gent, lyon)
    gent.start()
    porto.start()
    assert eventually(lambda: not gent.wrong_reads(objects), 40), gent.headline()


def test_a_node_fetches_at_once_what_it_has_lost_with_an_emptied_file(new_cluster):
    cluster = new_cluster(partitions=16)
    lyon, gent, _ = cluster.nodes
    objects = lyon.store("old", 20, 8000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    gent.restart()
    values = gent.dir / "meta/rows/values"
    need(eventually(lambda: len(list(values.glob("*.log"))) == 1 and any(values.glob("*.values")), 60), "sorted values")
    for file in values.glob("*.values"):
        empty(file)

    def holds_them():
        with suppress(FileNotFoundError):
            stored = b"".join(file.read_bytes() for file in values.iterdir())
            return all(body in stored for body in objects.values())

    assert eventually(holds_them, 60), lyon.headline()
    assert eventually(cluster.is_whole, 60), lyon.headline()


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


@slow
@known_issue(318, "uploads cannot be read")
def test_older_values_that_are_emptied_need_no_other_replica(new_cluster):
    lyon, gent, porto = new_cluster().nodes
    porto.stop()
    objects = lyon.store("old", 10, 15_000)
    lyon.store("more", 400, 15_000)
    for file in gent.dir.glob("meta/rows/values/0*"):
        empty(file)
    lyon.s3("PUT", "/photos/new")
    kill(gent, lyon)
    gent.start()
    porto.start()
    assert eventually(lambda: not gent.wrong_reads(objects), 30), "uploads cannot be read"
