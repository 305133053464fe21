"""A disk hangs under load, through a change of layout, a drain and an absent site, and then wakes."""

import signal
import time

import pytest
from support.checked_load import Load, request, summary, wrong_answers
from support.data_disks import BadDisk, packed
from support.harness import each, eventually, need, slow
from support.injector import findings
from support.kept_connections import Link
from support.layouts import join
from support.processes import assert_bounded, exit_code, growth
from support.small_machines import set_disk, small_cluster  # noqa: F401
from support.steps import FOUR_SITES, kill


def hung_disks(node):
    return [it["problem"] for it in findings(node) if "it has hung" in it["problem"]]


def read_all(node, record):
    """Reads every key that the load has written."""
    paths = sorted({op.path for op in record if op.kind == "PUT"})

    def client(first):
        link = Link(node.port, node.cluster.key)
        return [request(link, "GET", *path[1:].split("/")) for path in paths[first::8]]

    return [op for ops in each(client, range(8)) for op in ops]


@slow
@pytest.mark.parametrize("how", ["hangs", "syncs_hang"])
@pytest.mark.parametrize("which", ["meta", "data", "all"])
def test_a_hung_disk_costs_no_answer_and_destroys_nothing_when_it_wakes(new_cluster, which, how):
    cluster = new_cluster(zones=FOUR_SITES, partitions=64, tuning='collection_delay = "60s"')
    lyon, gent, porto, graz = cluster.nodes
    # Its name begins like the node's folder, so that `all` covers it.
    (second := porto.dir.with_name(f"{porto.dir.name}-second")).mkdir()
    disk = BadDisk(porto, {"meta": porto.dir / "meta", "data": second, "all": porto.dir}[which])
    porto.log = cluster.root / "log-on-a-sound-disk"
    porto.restart()
    need(porto.cli("disk", "add", second), "a second disk")
    oslo = join(cluster, "oslo")
    load = Load([lyon, porto, graz], clients=3, pause=0.1, keys=300, hot=0.1, sizes=(100, 15_000, 30_000, 300_000))
    need(eventually(lambda: packed(second) > 2e6, 60), "blocks on that disk")

    began = time.monotonic()
    disk.set(how)
    exit_code(porto, 20, "disk", "drain", second)
    assert eventually(lambda: hung_disks(lyon), 60), findings(lyon)
    need(eventually(lambda: lyon.cli("layout", "apply", "--yes"), 60), "the new layout")
    seen = growth(porto, 30)
    # With gent away too, some partitions have no healthy quorum. Their requests may fail, and must not be wrong.
    until = time.monotonic()
    kill(gent)
    seen += growth(porto, 20)
    gent.start()
    disk.set("well")

    is_done = lambda: lyon.status().get("moving_partitions") == 0 and str(second) not in porto.cli("disk", "list")
    has_ended = eventually(lambda: is_done() and not hung_disks(lyon), 240)
    record = load.stop()
    assert has_ended, (lyon.headline(), porto.cli("disk", "list"), hung_disks(lyon))
    assert eventually(cluster.is_whole, 180), lyon.headline()
    kill(lyon)
    last_reads = read_all(porto, record) + read_all(oslo, record)
    assert not wrong_answers(record + last_reads)
    assert {op.status for op in last_reads} == {200}, summary(last_reads)
    failed = [op for op in record if began < op.began and op.ended < until and op.status != 200]
    assert not failed, summary([op for op in record if op.ended < until], began)
    assert_bounded(porto, seen)


@slow
def test_disks_that_are_only_slow_stay_in_use(small_cluster):  # noqa: F811
    """Each of porto's syncs takes 3 s, and each read 100 ms, while blocks are stored and freed."""
    cluster = small_cluster(tuning='collection_delay = "20s"')
    porto = cluster.nodes[2]
    load = Load(cluster.nodes, clients=4, keys=50, sizes=(3000, 30_000, 100_000))
    set_disk(porto, meta=(100, 0, 3000), blocks=(100, 0, 3000))
    time.sleep(90)
    assert not wrong_answers(load.stop())
    assert "it has hung" not in porto.log.read_text()


@slow
def test_a_pause_of_the_node_is_no_hang_of_its_disks(small_cluster):  # noqa: F811
    """Its syncs are slow, so that some are under way at the pause."""
    cluster = small_cluster()
    lyon, _, porto = cluster.nodes
    set_disk(porto, meta=(0, 0, 2000), blocks=(0, 0, 2000))
    load = Load([lyon], clients=2, sizes=(3000, 100_000))
    time.sleep(5)
    porto.process.send_signal(signal.SIGSTOP)
    time.sleep(25)
    porto.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    assert not wrong_answers(load.stop())
    assert "it has hung" not in porto.log.read_text()
