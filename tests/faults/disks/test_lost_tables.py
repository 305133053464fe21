"""The newest tables of the index are lost on every replica."""

import time
from pathlib import Path

from support.harness import Node, each, eventually, need
from support.losses import accept_loss
from support.steps import kill


def tables_of(node):
    return set((node.dir / "meta/rows/index").glob("*.sst"))


def merge_tables(node):
    """Each restart adds a table or two to the index, and four are merged into one. The second of a restart may come too
    late for that, and can do so every time. The next two then stay apart all the same."""
    is_merged = lambda: len(tables := tables_of(node)) <= 2 and not tables & before
    for _ in range(12):
        node.stop()
        before = tables_of(node)
        node.start()
        need(eventually(node.status, 60), "a restart")
        if before and eventually(is_merged, 2):
            break
    need(is_merged(), "the tables to be merged")
    return {table: table.read_bytes() for table in tables_of(node)}


def lose_newer_tables(nodes, older):
    """A restart moves what is new into tables, which are then lost. If it has merged the older too, that is undone."""
    each(Node.stop, nodes)
    each(Node.start, nodes)
    need(eventually(lambda: all(node.status() for node in nodes), 60), "a restart")
    time.sleep(1)
    kill(*nodes)
    for node in nodes:
        each(Path.unlink, need(tables_of(node) - set(older[node]), "newer tables"))
        for table in set(older[node]) - tables_of(node):
            table.write_bytes(older[node][table])


def test_accept_loss_keeps_old_objects_when_only_newer_tables_are_lost(new_cluster):
    """100 objects lie in the oldest table of each index, and are never changed. But compaction moves their values."""
    cluster = new_cluster(partitions=4)
    lyon = cluster.nodes[0]
    objects = lyon.store("wedding", 100, 70_000)
    time.sleep(4)
    older = dict(zip(cluster.nodes, each(merge_tables, cluster.nodes), strict=True))
    need(eventually(cluster.is_whole, 60), "a restart")
    lyon.store("note", 20, 10)
    lose_newer_tables(cluster.nodes, older)
    each(Node.start, cluster.nodes)
    if not eventually(cluster.is_whole, 12):
        accept_loss(lyon)
    eventually(cluster.is_whole, 40)
    assert eventually(lambda: not lyon.wrong_reads(objects), 15), f"{lyon.wrong_reads(objects)}. {lyon.headline()}"
