"""What a member or a rule has deleted does not come back with a later import."""

import glob

from support.clocks import set_clients_clock
from support.harness import eventually, need, slow, with_control
from support.old_stores import import_from, old_store
from support.steps import answered, done, put, settle_versioning, versions

KEY = "/photos/state"


def let_days_pass(cluster, monkeypatch, days):
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    for node in cluster.nodes:
        node.stop()
    for name, value in {"LD_PRELOAD": library, "FAKETIME": f"+{days}d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}.items():
        monkeypatch.setenv(name, value)
    for node in cluster.nodes:
        node.env["LD_PRELOAD"] += f" {library}"
        node.start()
    set_clients_clock(monkeypatch, days * 86400)
    need(eventually(cluster.is_whole, 60), "all nodes to restart")
    need(eventually(lambda: cluster.nodes[0].cli("confirm-time", "--yes"), 60), "the time to be confirmed")


@slow
@with_control
def test_an_import_brings_back_no_null_version_that_a_rule_has_deleted(new_cluster, monkeypatch, control):
    """The file was written before versioning and once after. Versioning has been suspended since, but not in the
    control. Rules then expire the file and its old versions here."""
    cluster = new_cluster()
    lyon, old = cluster.nodes[0], old_store(cluster)
    put(old, KEY, b"first draft")
    settle_versioning(old, "Enabled")
    put(old, KEY, b"final")
    settle_versioning(old, "Enabled" if control else "Suspended")
    need((run := import_from(old, lyon)).returncode == 0, f"an import, which said {run.stdout}{run.stderr}")
    expiry = "<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>"
    of_old = "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>"
    rule = f"<Rule><Filter/><Status>Enabled</Status>{expiry}{of_old}</Rule>"
    rules = f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>"

    # The rules are put again, so that the daily pass need not be waited for.
    def apply():
        return done(answered(lambda: lyon.s3("PUT", "/photos?lifecycle", rules.encode())))

    need(eventually(lambda: apply() and lyon.s3("GET", KEY).status == 404, 30), "the file to expire")
    let_days_pass(cluster, monkeypatch, 3)
    need(eventually(lambda: apply() and not versions(lyon), 60), "all its versions to expire")
    run = import_from(old, lyon)
    need(run.returncode == 0, f"another import, which said {run.stdout}{run.stderr}")
    assert (reply := lyon.s3("GET", KEY)).status == 404, f"the expired file is back: {reply}"


@with_control
def test_a_version_that_was_deleted_before_it_arrived_stays_deleted(new_cluster, control):
    """The member has switched over, and deletes a version by the id that the old store gave her. The import's last run
    is yet to bring that version. In the control it has brought it."""
    cluster = new_cluster()
    lyon, old = cluster.nodes[0], old_store(cluster)

    def bring():
        need((run := import_from(old, lyon)).returncode == 0, f"an import, which said {run.stdout}{run.stderr}")

    settle_versioning(old, "Enabled")
    put(old, KEY, b"kept")
    bring()
    put(old, KEY, b"a secret")
    if control:
        bring()
    path = f"{KEY}?versionId={versions(old)['state'][0]}"
    is_deleted = answered(lambda: lyon.s3("DELETE", path)).status == 204
    bring()
    assert (reply := lyon.s3("GET", path)).status == 404 or not is_deleted, f"after its deletion got 204: {reply}"
    assert is_deleted == control
    # Once it has arrived it can be deleted, also twice, and the key's other version stays.
    assert [lyon.s3("DELETE", path).status for _ in range(2)] == [204, 204]
    bring()
    assert lyon.s3("GET", path).status == 404 and lyon.s3("GET", KEY) == (200, b"kept")
