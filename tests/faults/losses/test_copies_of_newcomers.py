"""A loss is accepted amid a large change of the layout, whose newcomer copies its partitions first."""

from support.checked_load import make_buckets
from support.harness import each, eventually, need, slow, with_control
from support.layouts import join
from support.losses import accept_loss
from support.steps import done, entries, kill


@slow
@with_control
def test_accept_loss_keeps_what_only_a_newcomer_has_left(new_cluster, control):
    """The three old nodes lose their disks while graz joins. In the control all partitions move at once."""
    tuning = "" if control else "copy_first_from = 0"
    cluster = new_cluster(partitions=128, delays_ms=(30,) * 3, tuning=tuning)
    owners = cluster.nodes[:]
    buckets = make_buckets(cluster, 20)
    objects = {f"/{bucket}/{bucket}-{number}": f"{number}".encode() for bucket in buckets for number in range(30)}
    each(lambda path: done(owners[0].s3("PUT", path, objects[path])), objects)
    graz = join(cluster, "graz", delay_ms=30, tuning=tuning)
    need(eventually(lambda: owners[0].cli("layout", "apply", "--yes"), 30), "a new layout")
    need(eventually(lambda: len(entries(graz)) > 100, 120), "graz to copy some objects")
    kill(*owners)
    held = {it["key"] for it in entries(graz)}
    held = {path: body for path, body in objects.items() if path.rsplit("/", 1)[1] in held}
    for node in owners:
        node.wipe("meta", "blocks")
        node.start()
    accept_loss(graz)
    eventually(lambda: not graz.wrong_reads(held), 30)
    wrong = graz.wrong_reads(held)
    assert not wrong, f"of {len(held)} objects that graz held, reads got {wrong}. {graz.headline()}"
