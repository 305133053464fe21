"""A node that doubts its folder at every start restarts while another replica is empty."""

from support.harness import each, eventually, known_issue, slow, with_control
from support.steps import add_setting


@slow
@known_issue(2316, r"after 90 s reads get \{503: \d+\}")
@with_control
def test_a_restart_beside_a_refill_needs_no_operator(new_cluster, control):
    """gent gets a new disk, and porto is restarted before that is full. porto has `doubt_every_start`, except in the
    control. A snapshot would look the same, so porto must not simply count again."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    if not control:
        add_setting(porto, "doubt_every_start = true")
        porto.restart()
    objects = lyon.store("note", 30, 1000)
    each(lambda node: node.stop(), (gent, porto))
    gent.wipe("meta", "blocks")
    each(lambda node: node.start(), (gent, porto))
    eventually(lambda: not lyon.wrong_reads(objects), 90)
    assert not (wrong := lyon.wrong_reads(objects)), (
        f"all three run, and after 90 s reads get {wrong}: {lyon.headline()}"
    )
