"""A rotation that succeeds ends all that a thief has made."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from support.harness import each, need, slow, with_control
from support.iam_calls import call, key_in
from support.passkeys import Passkey, allow_passkeys, invited_member
from support.processes import repeatedly
from support.steps import cut_off, done

NO_SUCH_ID = "00" * 5


@slow
@with_control
def test_a_rotation_that_succeeds_shuts_the_thief_out_of_an_account_without_access_keys(new_cluster, control):
    """Members who joined by an invitation have a passkey and no key. A thief has a sign-in of each, and has added a
    passkey and made a link. He keeps asking to end a link that does not exist. Each account is rotated, a moment after
    the last, and the operator's line drops for three seconds. In the control each account has an access key as well."""
    cluster = new_cluster(delays_ms=(100,) * 3)
    lyon, gent, _ = nodes = cluster.nodes
    allow_passkeys(cluster)

    def rob(number):
        node, own = nodes[number % 3], Passkey()
        _, session = invited_member(node, f"ada{number}")
        done(call(node, session, "AddSignInMethod", **own.make(call(node, session, "BeginPasskey"))))
        done(node.s3("PUT", f"/ada{number}", key=session))
        link = key_in(call(node, session, "CreateLink", Bucket=f"ada{number}", Path="", Seconds=86400))
        need(not control or node.cli("key", "create", "laptop", "--account", f"ada{number}"), "a key")
        return session, link, own

    def rotate(number):
        time.sleep(0.06 * number)
        return lyon.cli("key", "rotate", "--account", f"ada{number}")

    loot = each(rob, range(28), threads=7)
    asking = [lambda it=it: call(gent, it[0], "DeleteLink", Id=NO_SUCH_ID) for it in loot]
    with repeatedly(asking, 0.3), ThreadPoolExecutor(len(loot)) as pool:
        time.sleep(1)
        rotations = [pool.submit(rotate, number) for number in range(len(loot))]
        time.sleep(0.06 * len(loot))
        with cut_off(lyon):
            time.sleep(3)
        rotated = [it for it, rotation in zip(loot, rotations) if rotation.result()]
    need(len(rotated) > len(loot) // 2, f"most rotations to succeed, and {len(rotated)} did")
    time.sleep(5)
    left = Counter()
    for session, link, own in rotated:
        left["sign-ins"] += call(gent, session, "GetUser").status == 200
        left["links"] += call(gent, link, "ListLinks").status == 200
        left["passkeys"] += own.sign_in(gent).status == 200
    assert not any(left.values()), f"{len(rotated)} rotations succeeded, and the thief still has {dict(left)}"
