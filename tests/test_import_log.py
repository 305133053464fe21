"""The log of changes has each object that an import has made, also amid a fault."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from moving import Move
from other_store import ROOT_KEY, environment_for, import_command
from wire import keys


@pytest.mark.parametrize("fault", ["stopped", pytest.param("frozen", marks=pytest.mark.slow), "none"])
def test_the_log_has_each_object_that_an_import_has_made(new_cluster, minio, fault):
    """Three times amid the import, it is stopped while the other two sites stand still, or they do so for 30 s."""
    cluster = new_cluster(partitions=16).form()
    (lyon, *others), move = cluster.nodes, Move(cluster, minio)
    move.make()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(move.put, map(str, range(900))))
    command = import_command(lyon, minio.url, "--owner", "tests", move.name)
    begin = lambda: subprocess.Popen(command, env=environment_for(ROOT_KEY), stdin=subprocess.DEVNULL)
    run = begin()
    for entries in () if fault == "none" else (100, 300, 500):
        while lyon.gauge("entries") < entries and run.poll() is None:
            time.sleep(0.005)
        for node in others:
            node.freeze()
        if fault == "stopped":
            run.kill()
            run.wait()
        time.sleep(2 if fault == "stopped" else 30)
        for node in others:
            node.thaw()
        run = begin() if fault == "stopped" else run
    run.wait()
    move.run()
    found = lyon.json("changes", move.name, "--limit", 10_000)
    logged = [it for it in found["items"] if it["via"] == "import"]
    assert len(keys(move.new, move.name)) == 900 and not found["gaps"]
    assert len(set(keys(move.new, move.name)) - {it["key"] for it in logged}) == 0
    assert fault != "none" or [it["outcome"] for it in logged] == ["done"] * 900
