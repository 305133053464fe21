"""Moments in which a node cannot know that a client has left, that a key was revoked, or that a node was expelled."""

import time

from support.buckets import new_key
from support.cuts import cut_between
from support.harness import each, eventually, need, slow, with_control
from support.steps import FOUR_SITES, done


@slow
@with_control
def test_a_node_that_reaches_only_some_sites_obeys_no_revoked_key(new_cluster, control):
    """The sites form a chain, so that no single relay joins its ends. lyon revokes keys, and each is then tried on porto.
    In the control gent can relay."""
    cluster = new_cluster(zones=FOUR_SITES)
    lyon, gent, porto, graz = cluster.nodes
    keys = [need(new_key(lyon, f"key{number}", "--account", "photos"), "a key") for number in range(8)]
    works = lambda key: porto.s3("GET", "/", key=key).status == 200
    obeyed_for = []
    with cut_between((lyon, porto), (lyon, graz), *[] if control else [(gent, porto)]):
        time.sleep(15)
        for key in keys:
            need(eventually(lambda: works(key), 30), "porto to serve")
            need(eventually(lambda: lyon.cli("key", "revoke", key.access_key), 60), "a revocation")
            revoked = time.monotonic()
            if works(key):
                eventually(lambda: not works(key), 60)
                obeyed_for.append(round(time.monotonic() - revoked, 1))
    assert not obeyed_for, f"porto obeyed revoked keys for so many seconds: {obeyed_for}"


@slow
@with_control
def test_a_thief_makes_no_key_through_a_node_that_missed_his_expulsion(new_cluster, control):
    """porto is stolen and expelled while one of gent's two nodes is off. That comes back, and for a while reaches only porto,
    or in the control every node. The thief asks for keys to several accounts, since the two hold a quorum of only some."""
    cluster = new_cluster(zones=("lyon", "gent", "porto", "gent"))
    lyon, gent, porto, absent = cluster.nodes
    members = [f"member{number}" for number in range(10)]
    for member in members:
        done(lyon.s3("PUT", f"/{member}/diary", b"dear diary", key=cluster.new_member(member)))
    stolen = porto.status()["node_id"]
    porto.stop()
    absent.stop()
    need(lyon.cli("expel", stolen, "--yes"), "an expulsion")
    time.sleep(30)  # By now, nobody is still trying to tell it.

    with cut_between(*[] if control else [(absent, lyon), (absent, gent)]):
        porto.start()
        absent.start()
        need(eventually(lambda: porto.status() and absent.status(), 60), "both to run")
        time.sleep(10)
        made = each(lambda member: new_key(porto, "thief", "--account", member), members)
    need(eventually(lambda: absent.s3("PUT", "/photos/k").status == 200, 60), "the absent node to serve")
    keys = {member: key for member, key in zip(members, made) if key}

    def diaries_read():
        return [member for member, key in keys.items() if lyon.s3("GET", f"/{member}/diary", key=key).status == 200]

    assert not (read := eventually(diaries_read, 20)), f"the thief made {len(keys)} keys, and on lyon reads the diaries of {read}"
