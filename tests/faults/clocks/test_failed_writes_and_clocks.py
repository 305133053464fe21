"""A write that has failed undoes no later one, however wrong the clocks are."""

import time

import pytest
from support.failed_writes import undone, undone_after_the_return_of
from support.harness import each, eventually, finish, need, slow
from support.machine import Machine, restarted_on_a_machine
from support.steps import FOUR_SITES, answered, cut_off, done, kill


def write_again(node, paths):
    """Replaces every other key and deletes the rest. Returns what each must hold from then on."""
    wanted = {path: 404 if number % 2 else b"later" for number, path in enumerate(paths)}

    def write(path):
        done(answered(lambda: node.s3("DELETE", path) if wanted[path] == 404 else node.s3("PUT", path, b"later")))

    each(write, paths, threads=50)
    return wanted


def test_a_write_that_had_failed_undoes_no_later_one_where_two_of_four_clocks_have_drifted(new_cluster):
    """The clocks of porto and graz are 25 s behind. The only fault is that lyon is cut off amid some PUTs.
    Those that got 503 are then replaced or deleted through porto."""
    lyon, _, porto, graz = new_cluster(zones=FOUR_SITES, delays_ms=(60,) * 4).nodes
    for machine in [restarted_on_a_machine(node) for node in (porto, graz)]:
        machine.shift_clock(-25)
    time.sleep(10)
    paths, connections = [f"/photos/k{number}" for number in range(100)], []
    for path in paths:
        connections.append(lyon.begin("PUT", path, 6))
        connections[-1].send(b"failed")
        time.sleep(0.004)  # So the cut meets each at another step.
    with cut_off(lyon):
        cut = time.monotonic()
        statuses = each(lambda connection: finish(connection, b"").status, connections, threads=100)
        failed = need([path for path, status in zip(paths, statuses) if status == 503], "some writes to fail")
        wanted = write_again(porto, failed)
        need(time.monotonic() - cut < 20, "the later writes to come within the drift")
        need(not undone(graz, wanted), "the later writes to show")
    wrong = undone_after_the_return_of(lyon, porto, wanted)
    assert not wrong, f"of {len(wanted)} keys, so many should hold the first and hold the second: {wrong}"


@pytest.mark.parametrize("slow_by, is_blackout", [(50, False), (600, True)], ids=["one_node", "two_sites"])
def test_nor_after_a_start_with_a_slow_clock(new_cluster, slow_by, is_blackout):
    """lyon is cut off, and its PUTs get 503. gent then restarts with a clock that is under a minute behind. Or
    gent and porto both do, after a quiet while, and gent's is ten minutes behind."""
    lyon, gent, porto = new_cluster().nodes
    machine, paths = Machine(gent), [f"/photos/k{number}" for number in range(20)]
    need(eventually(lambda: lyon.s3("GET", "/photos/none").status == 404, 20), "lyon to serve")
    time.sleep(20 if is_blackout else 4)
    with cut_off(lyon):
        cut = time.monotonic()
        statuses = each(lambda path: lyon.s3("PUT", path, b"failed").status, paths, threads=20)
        need(set(statuses) == {503}, "the writes to fail")
        restarting = [gent, porto] if is_blackout else [gent]
        kill(*restarting)
        machine.shift_clock(-slow_by)
        for node in restarting:
            node.start()
        wanted = write_again(gent, paths)
        need(time.monotonic() - cut < 30, "the later writes to come soon")
        need(not undone(porto, wanted), "the later writes to show")
    wrong = undone_after_the_return_of(lyon, porto, wanted)
    assert not wrong, f"of {len(wanted)} keys, so many should hold the first and hold the second: {wrong}"


@slow
def test_nor_during_an_upgrade(new_cluster):
    lyon, gent, porto = new_cluster(delays_ms=(60,) * 3, tuning="newest_format = 0").nodes
    machine, paths = restarted_on_a_machine(gent), [f"/photos/k{number}" for number in range(20)]
    time.sleep(6)
    connections = [lyon.begin("PUT", path, 6) for path in paths]
    with cut_off(lyon):
        statuses = each(lambda connection: finish(connection, b"failed").status, connections, threads=20)
        need(set(statuses) == {503}, "the writes to fail")
        kill(gent)
        machine.shift_clock(-50)
        gent.start()
        wanted = write_again(gent, paths)
    wrong = undone_after_the_return_of(lyon, porto, wanted)
    assert not wrong, f"later writes were undone: {wrong}"
