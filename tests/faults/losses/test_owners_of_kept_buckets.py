"""A bucket that `accept-loss` keeps is still in its owner's list, and counts toward her quota."""

import json
import time

from botocore.credentials import Credentials
from support.harness import each, eventually, need, slow, with_control
from support.layouts import await_absence
from support.losses import accept_loss
from support.steps import FOUR_SITES, answered, done, kill, texts


def after_a_loss(new_cluster, control):
    """Members make a bucket each while porto is off. Lyon and gent then lose their disks, porto returns, and the loss
    is accepted. Graz has run all the while. In the control, porto is off only after the buckets were made."""
    cluster = new_cluster(zones=FOUR_SITES)
    lyon, gent, porto, graz = cluster.nodes
    keys = {}
    for number in range(32):
        made = json.loads(need(graz.cli("account", "create", f"member{number}", "--json"), "an account"))
        keys[f"member{number}"] = Credentials(made["access_key_id"], made["secret_access_key"])
        need(graz.cli("account", "quota", f"member{number}", "--size", "100kB"), "a quota")
    if not control:
        kill(porto)
        await_absence(porto, graz)
    each(lambda name: done(answered(lambda: graz.s3("PUT", f"/{name}", key=keys[name]))), keys, 4)
    time.sleep(10)
    kill(lyon, gent, porto)
    for node in (lyon, gent):
        node.wipe("meta", "blocks")
    for node in (lyon, gent, porto):
        node.start()
    time.sleep(15)
    accept_loss(graz)
    need(eventually(cluster.is_whole, 120), "a whole cluster")
    # All of this comes after the loss, so none of it is a write that may be missing.
    for name, key in keys.items():
        done(answered(lambda: graz.s3("PUT", f"/{name}", key=key)))
        done(answered(lambda: graz.s3("PUT", f"/{name}/letter", b"x" * 1000, key=key)))
    time.sleep(20)
    return graz, keys


@slow
@with_control
def test_a_bucket_that_accept_loss_keeps_is_still_its_owners(new_cluster, control):
    graz, keys = after_a_loss(new_cluster, control)
    wrong = {}
    for name, key in keys.items():
        found = []
        if name not in texts(answered(lambda: graz.s3("GET", "/", key=key)), "Name"):
            found.append("ListBuckets lacks it")
        shown = json.loads(need(graz.cli("account", "show", name, "--json"), "`account show`"))
        if name not in shown["buckets"]:
            found.append("`account show` lacks it")
        stored = sum(graz.s3("PUT", f"/{name}/big{it}", b"x" * 90_000, key=key).status == 200 for it in range(12))
        if stored > 2:
            found.append(f"{stored * 90} kB fit into a quota of 100 kB")
        wrong[name] = found
    each(lambda name: need(graz.cli("account", "delete", name, "--yes"), "`account delete`"), keys)
    for name in keys:
        if left := graz.cli("bucket", "show", name, "--json"):
            wrong[name].append(f"after `account delete` the bucket stays, with {json.loads(left)['usage']}")
    assert not (wrong := {name: found for name, found in wrong.items() if found}), f"{len(wrong)} of 32: {wrong}"
