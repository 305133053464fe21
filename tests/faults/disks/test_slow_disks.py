"""A node whose disk of `meta/` is slow or hangs, under load."""

import time

from support.checked_load import Load, fill, make_buckets, summary, wrong_answers
from support.harness import eventually, need, slow, with_control
from support.layouts import join
from support.processes import assert_bounded, growth
from support.small_machines import HANGS, NEAR, set_disk, small_cluster  # noqa: F401
from support.steps import FOUR_SITES, kill

HUNG = {"meta": (HANGS,) * 3, "blocks": (HANGS,) * 3}
SYNCS_HANG = {"meta": (0, 0, HANGS), "blocks": (0, 0, HANGS)}


@slow
@with_control
def test_a_node_with_a_hung_disk_outlives_a_change_of_layout(small_cluster, control):  # noqa: F811
    """porto's syncs hang, and the operator adds a node in a fourth site, except in the control. The cluster has the
    default number of partitions. Members send some 1,000 small requests a second, none of them through porto."""
    cluster = small_cluster(delays_ms=NEAR, partitions=4096)
    lyon, gent, porto = cluster.nodes
    buckets = make_buckets(cluster, 8)
    join(cluster, "graz", delay_ms=20)
    time.sleep(5)
    load = Load([lyon, gent], buckets=buckets, clients=80, pause=0.1, hot=0.02, keys=100_000, sizes=(100, 3000))
    time.sleep(3)
    set_disk(porto, **SYNCS_HANG)
    time.sleep(1)
    need(control or lyon.cli("layout", "apply", "--yes"), "the new layout")
    seen = growth(porto, 100)
    assert not wrong_answers(load.stop())
    assert_bounded(porto, seen)


@slow
@with_control
def test_uploads_pass_through_a_node_with_a_slow_disk_after_a_change_of_layout(small_cluster, control):  # noqa: F811
    """Each sync takes 3 s in porto, one of four sites. The operator adds a fifth, except in the control."""
    cluster = small_cluster(zones=FOUR_SITES, delays_ms=NEAR, partitions=64)
    old = list(cluster.nodes)
    buckets = make_buckets(cluster, 8)
    join(cluster, "oslo", delay_ms=20)
    time.sleep(5)
    load = Load(old, buckets=buckets, clients=16, hot=0.02)
    set_disk(old[2], meta=(0, 0, 3000), blocks=(0, 0, 3000))
    time.sleep(10)
    began = time.monotonic()
    need(control or old[0].cli("layout", "apply", "--yes"), "the new layout")
    time.sleep(50)
    record = load.stop()
    assert not wrong_answers(record)
    held_up = [
        op for op in record if op.kind == "PUT" and op.began > began and (op.status != 200 or op.ended - op.began > 10)
    ]
    assert not held_up, f"{len(held_up)} uploads failed or took over 10 s. porto is 9020.\n{summary(record, began)}"


@slow
@with_control
def test_status_names_a_node_whose_disk_hangs_on_a_read(small_cluster, control):  # noqa: F811
    """The disk under porto's meta/ hangs while members replace old objects. In the control only its syncs hang."""
    cluster = small_cluster(delays_ms=NEAR)
    lyon, gent, porto = cluster.nodes
    fill(lyon, ["photos"], 4000, 100)
    porto.restart()
    time.sleep(10)
    set_disk(porto, meta=(SYNCS_HANG if control else HUNG)["meta"])
    load = Load(cluster.nodes, clients=4, hot=0, keys=4000, sizes=(1000,), mix=(1, 0, 0, 0))
    is_called_safe = not eventually(lambda: lyon.status()["safety"] != "safe", 60)
    headline = lyon.headline()
    load.stop()
    kill(gent)
    failed = lyon.failed_writes()
    assert not (is_called_safe and failed), (
        f"a minute into the hang `status` said: {headline} Without gent, of 100 uploads {failed} failed"
    )
