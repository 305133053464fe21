"""With four sites, a second failure leaves too few votes on the layout, although no partition has lost two replicas."""

from support.harness import eventually, need, slow
from support.layouts import join
from support.losses import accept_loss, id_of, is_up, remove
from support.steps import FOUR_SITES, doctors_findings, entries, kill


def grown_as_in_the_guide(new_cluster):
    """Lyon and graz have every partition, so gent and porto share none."""
    cluster = new_cluster()
    join(cluster, "lyon")
    join(cluster, "graz", "200GB")
    need(eventually(lambda: cluster.nodes[0].cli("layout", "apply", "--yes"), 30), "a new layout")
    need(cluster.nodes[0].cli("wait", "--timeout", "100s"), "the move to end")
    return cluster


def with_stand_ins_for_graz(new_cluster):
    cluster = new_cluster(zones=FOUR_SITES, tuning='stand_in_after = "3s"')
    lyon, *_, graz = cluster.nodes
    objects = lyon.store("photo", 40, 1000)
    kill(graz)

    def has_stand_ins():
        status = lyon.status()
        row = next(row for row in status["nodes"] if row["id"] == id_of(graz))
        return row["partitions_with_stand_ins"] and not status["moving_partitions"]

    need(eventually(has_stand_ins, 90), "stand-ins")
    return cluster, objects


def test_two_dead_disks_that_share_no_partition_refill_and_get_their_votes_back(new_cluster):
    cluster = grown_as_in_the_guide(new_cluster)
    lyon, gent, porto, *_ = cluster.nodes
    objects = lyon.store("photo", 20, 50_000)
    kill(gent, porto)
    for node in (gent, porto):
        node.wipe("meta", "blocks")
        node.start()
    assert eventually(cluster.is_whole, 90), lyon.headline()
    assert not gent.wrong_reads(objects)
    join(cluster, "oslo")
    assert eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "the layout is frozen"
    assert "lost_votes" not in doctors_findings(lyon)


@slow
def test_votes_that_cannot_come_back_by_themselves_are_named_by_doctor_and_given_back_by_a_command(new_cluster):
    """Gent and porto have three voters each, and lose all their disks."""
    cluster = new_cluster(zones=(*FOUR_SITES, *("gent", "porto") * 2), delays_ms=(0,) * 8)
    lyon, struck = cluster.nodes[0], [node for node in cluster.nodes if node.zone in ("gent", "porto")]
    kill(*struck)
    for node in struck:
        node.wipe("meta", "blocks")
        node.start()
    need(eventually(lambda: all(node.status().get("layout_version") for node in struck), 60), "them to start")
    assert eventually(lambda: "lost_votes" in doctors_findings(lyon), 60), doctors_findings(lyon)
    accept_loss(lyon)
    assert eventually(cluster.is_whole, 90), lyon.headline()
    join(cluster, "oslo")
    assert eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "the layout is frozen"
    assert "lost_votes" not in doctors_findings(lyon)


def test_an_empty_disk_refills_while_others_stand_in_for_a_fourth_site(new_cluster):
    cluster, objects = with_stand_ins_for_graz(new_cluster)
    lyon, _, porto, _ = cluster.nodes
    porto.stop()
    porto.wipe("meta", "blocks")
    porto.start()
    need(eventually(lambda: porto.status().get("layout_version"), 60), "porto to start")
    assert eventually(lambda: len(entries(porto)) >= len(objects), 90), lyon.headline()
    assert not lyon.wrong_reads(objects)
    join(cluster, "oslo")
    assert eventually(lambda: lyon.cli("layout", "apply", "--yes"), 60), "the layout is frozen"


def check_that_both_can_be_replaced(cluster, dead, objects, are_votes_lost=True):
    lyon = cluster.nodes[0]
    kill(*dead)
    join(cluster, "oslo")
    need(eventually(lambda: not any(is_up(node, lyon) for node in dead), 60), "both to be missed")
    removed = remove(lyon, *dead)
    if are_votes_lost:
        accept_loss(lyon, *removed)
    else:
        assert eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "the layout is frozen"
    assert lyon.cli("wait", "--timeout", "100s"), lyon.headline()
    assert eventually(lambda: lyon.s3("PUT", "/another").status == 200, 30)
    assert not lyon.wrong_reads(objects)


def test_two_of_four_sites_that_share_no_partition_can_be_replaced(new_cluster):
    cluster = grown_as_in_the_guide(new_cluster)
    check_that_both_can_be_replaced(cluster, cluster.nodes[1:3], cluster.nodes[0].store("photo", 20, 50_000))


def test_two_of_four_sites_that_died_in_turn_can_be_replaced(new_cluster):
    cluster, objects = with_stand_ins_for_graz(new_cluster)
    check_that_both_can_be_replaced(cluster, cluster.nodes[2:4], objects, are_votes_lost=False)
