"""Blocks, and their index, on disks that rot or cannot be read."""

import json
import os
import subprocess
import time

import pytest
from support.folders import spoil
from support.harness import eventually, need, with_control


@with_control
def test_blocks_outlive_read_errors_while_their_index_is_rebuilt(new_cluster, control):
    """gent starts with no block index and, for that one start, cannot read its blocks. The others stay off."""
    cluster = new_cluster()
    gent = cluster.nodes[1]
    objects = gent.store("large", 20, 500_000)
    time.sleep(5)
    for node in cluster.nodes:
        node.stop()
    gent.wipe("blocks/index")
    if not control:
        for pack in {path for body in objects.values() for path, _ in gent.find(body, "blocks")}:
            gent.make_unreadable(pack, 0, pack.stat().st_size)
    gent.start()
    time.sleep(8)
    gent.stop()
    need(control or gent.sector_met.exists(), "the blocks to be read")
    gent.bad_sectors.unlink(missing_ok=True)
    gent.start()

    def whole_objects():
        entries = map(json.loads, (gent.cli("inspect", "entries") or "").splitlines())
        return sum(entry["blocks_missing"] == 0 for entry in entries)

    assert eventually(lambda: whole_objects() == 20, 20), f"gent has the blocks of {whole_objects()} of 20 objects"


def findings(node):
    command = [os.environ["COBBLE"], "doctor", "--json", "--dir", node.dir]
    found = json.loads(subprocess.run(command, capture_output=True, text=True).stdout or "[]")
    return [finding["name"].split(":")[0] for finding in found]


@pytest.mark.parametrize("fault", ["bad_sector", "flipped_bit"])
@pytest.mark.parametrize("where", ["pack", "index"])
def test_damage_on_all_three_nodes_is_shown_and_mended_with_no_command(new_cluster, where, fault):
    """Each node is damaged in another place. Afterwards each one's own disk must serve every block."""
    cluster = new_cluster(tuning='block_scrub_interval = "5s"')
    objects = cluster.nodes[0].store("large", 30, 100_000)
    time.sleep(3)
    for node in cluster.nodes:
        node.restart()
    for node, body in zip(cluster.nodes, objects.values()):
        node.stop()
        tables = [(table, 100) for table in (node.dir / "blocks/index").glob("*.sst")]
        for path, offset in node.find(body, "blocks") if where == "pack" else need(tables, "a table in the index"):
            spoil(node, path, offset, fault)
        node.start()

    lyon = cluster.nodes[0]
    assert eventually(lambda: findings(lyon).count("block_damage") == 3, 60), findings(lyon)
    assert not lyon.cli("doctor") and all("damaged" in node.log.read_text() for node in cluster.nodes)
    time.sleep(5)
    assert eventually(cluster.is_whole, 60)

    # A restart forgets the errors, and two more rounds of the scrub find none.
    for node in cluster.nodes:
        node.restart()
    assert not lyon.wrong_reads(objects)
    time.sleep(10)
    assert not {"block_damage", "blocks_short"} & set(findings(lyon))
    entries = [json.loads(line) for node in cluster.nodes for line in node.cli("inspect", "entries").splitlines()]
    assert [entry["blocks_missing"] for entry in entries] == [0] * 90
