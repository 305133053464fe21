"""What the next person at a member's browser can do."""

import time

from support.harness import eventually, need, with_control
from support.iam_calls import call, key_in
from support.machine import Machine
from support.passkeys import allow_passkeys, invited_member
from support.steps import answered, done


@with_control
def test_the_key_that_a_tab_got_for_a_typed_one_makes_no_key_after_ten_minutes(new_cluster, control):
    """The control's key also has an end, but is a tool's. A sign-in by a passkey shows when the time has passed."""
    cluster = new_cluster()
    lyon, day = cluster.nodes[0], time.strftime("%F", time.gmtime(time.time() + 36 * 3600))
    allow_passkeys(cluster)
    _, witness = invited_member(lyon, "witness")
    name = "laptop" if control else "members-page"
    key = key_in(call(lyon, cluster.key, "CreateAccessKey", UserName=f"name={name},until={day}"))
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        Machine(node).shift_clock(11 * 60)
        node.start()
    need(eventually(cluster.is_whole, 60), "the nodes to restart")
    need(eventually(lambda: b"SignInAgain" in call(lyon, witness, "BeginPasskey").body, 60), "the time to pass")

    made = answered(lambda: call(lyon, key, "CreateAccessKey"))

    assert (made.status, b"SignInAgain" in made.body) == ((200, False) if control else (403, True)), made.status
    done(answered(lambda: call(lyon, key, "DeleteAccessKey", AccessKeyId=key.access_key)))
