"""Lifecycle rules that delete too much, or too little."""

import datetime
import re
import time

import botocore.auth
from support.buckets import expiry_after
from support.harness import each, eventually, need, with_control
from support.machine import Machine
from support.steps import doctors_findings, done, kill, put, texts

DAY = 24 * 3600


@with_control
def test_a_lifecycle_rule_deletes_nothing_more_once_it_is_removed(new_cluster, control):
    """A member sees that a new rule takes the wrong objects, and removes it. Expiries under way get 5 s to end."""
    lyon = new_cluster(delays_ms=(75, 75, 75)).nodes[0]
    each(lambda number: done(lyon.s3("PUT", f"/photos/{number}.jpg", b"a photo")), range(1000), threads=100)
    rule = f"<Filter/><Expiration><Date>{2099 if control else 2020}-01-01T00:00:00Z</Date></Expiration>"
    rules = f"<LifecycleConfiguration><Rule><Status>Enabled</Status>{rule}</Rule></LifecycleConfiguration>"

    def count():
        return len(texts(lyon.s3("GET", "/photos?list-type=2"), "Key"))

    done(lyon.s3("PUT", "/photos?lifecycle", rules.encode()))
    need(control or eventually(lambda: count() < 1000, 30), "the rule to begin")
    done(lyon.s3("DELETE", "/photos?lifecycle"))
    time.sleep(5)
    need(lyon.s3("GET", "/photos?lifecycle").status == 404, "the rule to be gone")
    left = need(count(), "some objects to be left")
    time.sleep(30)

    assert count() == left, f"{left} objects were left 5 s after the rule's removal, and {count()} are now"


@with_control
def test_one_clock_that_is_behind_does_not_make_new_objects_expire(new_cluster, monkeypatch, control):
    """Porto has been away for three days, and gent comes back from a power cut with a flat battery, in 2009. An object is
    uploaded through lyon, whose clock is right. Then all is well again, and a rule that keeps objects for a day is applied."""
    cluster = new_cluster(tuning='collection_delay = "4s"')
    lyon, gent, porto = cluster.nodes
    machines = [Machine(node) for node in cluster.nodes]
    time.sleep(12)  # As in any cluster that is over two hours old, the watermarks are up to date.
    each(kill, cluster.nodes)

    for machine in machines:
        machine.shift_clock(3 * DAY)
    now = botocore.auth.get_current_datetime
    monkeypatch.setattr(botocore.auth, "get_current_datetime", lambda: now() + datetime.timedelta(days=3))
    if not control:
        machines[1].shift_clock(datetime.datetime(2009, 1, 1).timestamp() - time.time())
    lyon.start()
    gent.start()
    need(eventually(lambda: lyon.s3("PUT", "/photos/probe", b"x").status == 200, 30), "uploads with two sites")
    backup = lyon.store("backup", 1, 100)
    date = re.search(r"<LastModified>(.*?)<", lyon.s3("GET", "/photos?list-type=2&prefix=backup").body.decode())[1]
    age = botocore.auth.get_current_datetime() - datetime.datetime.fromisoformat(date).replace(tzinfo=None)
    assert abs(age) < datetime.timedelta(hours=1), f"it is dated {date}, and so {age} old"

    machines[1].shift_clock(3 * DAY)
    porto.start()
    need(eventually(cluster.is_whole, 60), "porto to return")
    time.sleep(5)
    need(eventually(lambda: lyon.cli("confirm-time", "--yes"), 30), "the three days to count")
    need(lyon.s3("PUT", "/photos?lifecycle", expiry_after(1)).status == 200, "a lifecycle rule")
    is_gone = eventually(lambda: lyon.wrong_reads(backup), 10)
    today = botocore.auth.get_current_datetime().date()
    assert not is_gone, f"it was uploaded on {today}, is dated {date}, and seconds later reads as {is_gone}"


def test_days_that_only_the_clocks_have_seen_expire_nothing_until_an_operator_confirms_them(new_cluster, monkeypatch):
    """Every clock is three days ahead after a blackout. That the object under `due/` goes shows that the rules were applied."""
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    backup = lyon.store("backup", 1, 100)
    put(lyon, "/photos/due/note")
    kill(*cluster.nodes)
    for node in cluster.nodes:
        Machine(node).shift_clock(3 * DAY)
        node.start()
    now = botocore.auth.get_current_datetime
    monkeypatch.setattr(botocore.auth, "get_current_datetime", lambda: now() + datetime.timedelta(days=3))
    need(eventually(cluster.is_whole, 60), "the nodes to restart")
    due = "<Filter><Prefix>due/</Prefix></Filter><Status>Enabled</Status>"
    due = f"<Rule>{due}<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule>".encode()
    rules = expiry_after(1).replace(b"<Rule>", due + b"<Rule>")

    done(lyon.s3("PUT", "/photos?lifecycle", rules))
    need(eventually(lambda: lyon.s3("GET", "/photos/due/note").status == 404, 30), "the rules to be applied")
    assert not eventually(lambda: lyon.wrong_reads(backup), 2), "an object that is to live for a day has gone at once"
    assert "time_unproven" in doctors_findings(lyon)

    need(eventually(lambda: lyon.cli("confirm-time", "--yes"), 30), "the command to work")
    assert "time_unproven" not in doctors_findings(lyon)
    done(lyon.s3("PUT", "/photos?lifecycle", rules))
    assert eventually(lambda: lyon.wrong_reads(backup) == {404: 1}, 30), "it stays although its day has passed"


@with_control
def test_a_rule_expires_an_object_that_a_conditional_write_was_refused_for(lyon, control):
    """Somebody tries to take a lock whose holder has died, and gets 412. In the control nobody tries."""
    put(lyon, "/photos/lock")
    need(control or lyon.s3("PUT", "/photos/lock", b"mine", {"If-None-Match": "*"}).status == 412, "a refusal")
    time.sleep(3)
    expiry = "<Status>Enabled</Status><Filter></Filter><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>"
    rules = f"<LifecycleConfiguration><Rule>{expiry}</Rule></LifecycleConfiguration>".encode()
    need(lyon.s3("PUT", "/photos?lifecycle", rules).status == 200, "a rule")
    assert eventually(lambda: lyon.s3("GET", "/photos/lock").status == 404, 30), "the object is there after 30 s"
