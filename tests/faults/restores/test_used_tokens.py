"""A join token that is used up stays so when the folder of the node that made it is put back."""

import time
from contextlib import ExitStack

import pytest
from support.absences import row_of
from support.cuts import apart
from support.harness import Node, eventually, need, slow, with_control
from support.steps import run


@with_control
def test_a_backup_revives_no_join_token(new_cluster, control):
    cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    token = cluster.invite()
    lyon.stop()
    run("cp", "-a", lyon.dir / "meta", backup := cluster.root / "backup")
    lyon.start()

    def joins(zone):
        node = Node(cluster, zone)
        need(node.init("--capacity", "1GB", "--join", token), "`init` to work")
        node.start()
        return eventually(lambda: row_of(node, gent), 20)

    need(joins("graz"), "the token's one use")
    lyon.stop()
    if not control:
        lyon.wipe("meta")
        backup.rename(lyon.dir / "meta")
    lyon.start()
    need(eventually(lambda: lyon.status().get("safety") == "safe", 60), "lyon to count again")
    assert not joins("oslo"), "a token for one use has let a second node in"


@slow
@with_control
@pytest.mark.parametrize("when", ["waiting", "cut_off"])
def test_a_backup_revives_no_join_token_for_a_moment(new_cluster, when, control):
    """The second node is already calling when lyon starts. Or it comes ten seconds
    later, while lyon does not reach the others. In the control lyon keeps its folder."""
    cluster = new_cluster(delays_ms=(100, 100, 100))
    lyon, gent, porto = cluster.nodes
    token = cluster.invite()
    lyon.stop()
    run("cp", "-a", lyon.dir / "meta", backup := cluster.root / "backup")
    lyon.start()

    def start(zone):
        node = Node(cluster, zone)
        need(node.init("--capacity", "1GB", "--join", token), "`init` to work")
        node.start()
        return node

    graz = start("graz")
    need(eventually(lambda: row_of(graz, gent), 30), "the token's one use")
    lyon.stop()
    if when == "waiting":
        oslo = start("oslo")
        time.sleep(2)
    if not control:
        lyon.wipe("meta")
        backup.rename(lyon.dir / "meta")
    with ExitStack() as cut:
        if when == "cut_off":
            cut.enter_context(apart(([lyon], [gent, porto, graz])))
        lyon.start()
        if when == "cut_off":
            time.sleep(10)
            oslo = start("oslo")
            time.sleep(10)
    assert not eventually(lambda: row_of(oslo, gent), 25), "a token for one use has let a second node in"


def test_a_founder_that_is_alone_honours_its_token_after_a_restart(new_cluster):
    cluster = new_cluster()
    founder, second = Node(cluster, "graz"), Node(cluster, "oslo")
    need(founder.init("--capacity", "1GB"), "`init` to work")
    founder.start()
    token = need(eventually(lambda: founder.cli("invite"), 60), "an invitation").strip()
    founder.stop()
    founder.start()
    need(second.init("--capacity", "1GB", "--join", token), "`init` to work")
    second.start()
    assert eventually(lambda: row_of(second, founder), 30)
