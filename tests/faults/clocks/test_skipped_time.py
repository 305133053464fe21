"""Sites were off, or their clocks are ahead. `cobble confirm-time` counts no time that has not passed."""

import os
import time

import botocore.auth
import pytest
from support.buckets import expiry_after
from support.clocks import set_clients_clock
from support.harness import eventually, known_issue, need, slow, with_control
from support.locks import WITH_LOCK, default_of, version_ids
from support.machine import Machine
from support.steps import answered, doctors_findings, done, kill, put, texts

DAY = 24 * 3600


def blackout(cluster, machines, shifts):
    kill(*cluster.nodes)
    for node, machine, shift in zip(cluster.nodes, machines, shifts):
        machine.shift_clock(shift)
        node.start()
    need(eventually(lambda: all(node.status().get("safety") == "safe" for node in cluster.nodes), 60), "a restart")


def follow_doctors_advice(cluster, machines, right_time):
    """For a day after NTP's step, nodes also keep the time from before it. A restart of all sites stands for that
    day."""
    blackout(cluster, machines, [right_time] * 3)
    node = cluster.nodes[0]
    need(eventually(lambda: "time_unproven" in doctors_findings(node), 30), "`doctor` to advise `confirm-time`")
    assert node.cli("confirm-time", "--yes"), "the right time was not confirmed"
    time.sleep(3)


@with_control
@pytest.mark.parametrize("story", ["long_blackout", "written_before_ntp"])
def test_a_default_retention_lasts_its_period_after_a_blackout(new_cluster, monkeypatch, story, control):
    """All sites are off, and start with the time at which they stopped. NTP then sets them right, and an operator
    confirms the right time. long_blackout: 40 days off, 30 days of retention, and the backup is made after NTP, with
    every clock right. written_before_ntp: 3 days off, 2 days of retention, and the backup is made before NTP, by a
    client with the nodes' time. In the controls the nodes start with the right time."""
    off, period = (40, 30) if story == "long_blackout" else (3, 2)
    cluster = new_cluster()
    lyon, machines = cluster.nodes[0], [Machine(node) for node in cluster.nodes]
    done(lyon.s3("PUT", "/backups", headers=WITH_LOCK))
    done(lyon.s3("PUT", "/backups?object-lock", default_of(period)))
    blackout(cluster, machines, [off * DAY * control] * 3)
    set_clients_clock(monkeypatch, off * DAY * control)
    time.sleep(4)
    if story == "written_before_ntp":
        done(answered(lambda: lyon.s3("PUT", "/backups/night", b"a backup")))
    for machine in machines:
        machine.shift_clock(off * DAY)
    set_clients_clock(monkeypatch, off * DAY)
    time.sleep(6)
    if story == "long_blackout":
        done(answered(lambda: lyon.s3("PUT", "/backups/night", b"a backup")))
    [until], [version] = (
        texts(lyon.s3("GET", "/backups/night?retention"), "RetainUntilDate"),
        version_ids(lyon, "backups"),
    )
    need(lyon.s3("DELETE", f"/backups/night?versionId={version}").status == 403, "the lock to bind at first")
    follow_doctors_advice(cluster, machines, off * DAY)
    deletion, read = lyon.s3("DELETE", f"/backups/night?versionId={version}"), lyon.s3("GET", "/backups/night")
    today = botocore.auth.get_current_datetime().date()
    assert (deletion.status, read.status) == (403, 200), f"written on {today} for {period} days, kept until {until}"

    # A lock that was given while the clocks were in doubt ends late by the blackout's length.
    set_clients_clock(monkeypatch, later := (2 * off + period + 1) * DAY)
    follow_doctors_advice(cluster, machines, later)
    assert answered(lambda: lyon.s3("DELETE", f"/backups/night?versionId={version}")).status == 204, "it never ends"


@with_control
def test_confirming_the_right_time_expires_nothing_early(new_cluster, monkeypatch, control):
    """All sites are off for three days, and start with the time at which they stopped, except in the control. A client
    with the nodes' time stores a backup. NTP sets the clocks right, and an operator confirms that. A rule keeps objects
    for a day."""
    cluster = new_cluster()
    lyon, machines = cluster.nodes[0], [Machine(node) for node in cluster.nodes]
    put(lyon, "/photos/old")
    blackout(cluster, machines, [3 * DAY * control] * 3)
    set_clients_clock(monkeypatch, 3 * DAY * control)
    time.sleep(4)
    done(answered(lambda: lyon.s3("PUT", "/photos/new", b"a backup")))
    stored = time.monotonic()
    for machine in machines:
        machine.shift_clock(3 * DAY)
    set_clients_clock(monkeypatch, 3 * DAY)
    time.sleep(6)
    follow_doctors_advice(cluster, machines, 3 * DAY)
    done(answered(lambda: lyon.s3("PUT", "/photos?lifecycle", expiry_after(1))))
    has_run = eventually(lambda: lyon.s3("GET", "/photos/old").status == 404, 30)
    is_gone = eventually(lambda: lyon.s3("GET", "/photos/new").status == 404, 4)
    assert not is_gone, f"it was to live for a day, and has gone after {time.monotonic() - stored:.0f} s"
    assert has_run, "the object that is three days old stays"


@with_control
def test_confirm_time_ends_no_lock_where_the_operators_own_clock_is_right(new_cluster, monkeypatch, control):
    """After a power cut the clocks of gent and porto are 40 days ahead. `date` on lyon is right, so its operator runs
    the command that `doctor` names. Then the clocks are set right. In the control they are set right before the
    command."""
    cluster = new_cluster()
    lyon, machines = cluster.nodes[0], [Machine(node) for node in cluster.nodes]
    done(lyon.s3("PUT", "/backups", headers=WITH_LOCK))
    done(lyon.s3("PUT", "/backups?object-lock", default_of(30)))
    put(lyon, "/backups/night", b"a backup")
    put(lyon, "/photos/note")
    [version] = version_ids(lyon, "backups")
    blackout(cluster, machines, [0, 40 * DAY, 40 * DAY])
    need(eventually(lambda: "time_unproven" in doctors_findings(lyon), 30), "`doctor` to advise `confirm-time`")
    if control:
        blackout(cluster, machines, [0] * 3)
        time.sleep(4)
    said = lyon.cli("confirm-time", "--yes")
    time.sleep(3)
    set_clients_clock(monkeypatch, 0 if control else 40 * DAY)  # A thief signs with the date that the 403 names.
    deletion = lyon.s3("DELETE", f"/backups/night?versionId={version}").status
    done(lyon.s3("PUT", "/photos?lifecycle", expiry_after(30)))
    has_expired = eventually(lambda: lyon.s3("GET", "/photos/note").status == 404, 8)
    assert (deletion, has_expired) == (403, False), f"DELETE got {deletion}, expired: {has_expired}. {said}"


@with_control
def test_an_upload_whose_own_retention_has_ended_gets_the_default_or_is_refused(lyon, control):
    """The bucket's default is 30 days of compliance. The upload asks for a retention of its own, except in the control,
    and that ends before the completion."""
    done(lyon.s3("PUT", "/vault", headers=WITH_LOCK))
    done(lyon.s3("PUT", "/vault?object-lock", default_of(30)))
    until = time.strftime("%FT%TZ", time.gmtime(time.time() + 3))
    own = {} if control else {"x-amz-object-lock-mode": "COMPLIANCE", "x-amz-object-lock-retain-until-date": until}
    [upload] = texts(lyon.s3("POST", "/vault/backup?uploads", headers=own), "UploadId")
    done(lyon.s3("PUT", f"/vault/backup?partNumber=1&uploadId={upload}", b"a backup"))
    [etag] = texts(lyon.s3("GET", f"/vault/backup?uploadId={upload}"), "ETag")
    time.sleep(6)
    parts = (
        f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
    )
    completion = lyon.s3("POST", f"/vault/backup?uploadId={upload}", parts.encode())
    assert completion.status == 200 or not control
    if completion.status == 200:
        [version] = texts(lyon.s3("GET", "/vault?versions"), "VersionId")
        assert lyon.s3("DELETE", f"/vault/backup?versionId={version}").status == 403, (
            "it was erased as soon as it was stored"
        )


@with_control
def test_a_new_lock_ends_on_time_once_a_wrong_confirmation_is_corrected(new_cluster, control):
    """The clocks start a year ahead, and are confirmed, except in the control. They are set right, and confirmed as
    `doctor` advises. Only then is a version locked, for five seconds."""
    cluster = new_cluster()
    lyon, machines = cluster.nodes[0], [Machine(node) for node in cluster.nodes]
    blackout(cluster, machines, [365 * DAY] * 3)
    need(control or eventually(lambda: lyon.cli("confirm-time", "--yes"), 20), "the wrong confirmation")
    time.sleep(3)
    blackout(cluster, machines, [0] * 3)
    need(control or eventually(lambda: "clocks_went_back" in doctors_findings(lyon), 30), "`doctor`'s advice")
    need(eventually(lambda: lyon.cli("confirm-time", "--yes"), 20), "the right confirmation")
    time.sleep(3)
    done(answered(lambda: lyon.s3("PUT", "/vault", headers=WITH_LOCK)))
    until = time.strftime("%FT%TZ", time.gmtime(time.time() + 5))
    lock = {"x-amz-object-lock-mode": "COMPLIANCE", "x-amz-object-lock-retain-until-date": until}
    done(lyon.s3("PUT", "/vault/night", b"a backup", lock))
    [version] = version_ids(lyon, "vault")
    delete = lambda: lyon.s3("DELETE", f"/vault/night?versionId={version}")
    assert eventually(lambda: delete().status == 204, 30), f"{delete()} at {time.ctime()}; {doctors_findings(lyon)}"


@with_control
@pytest.mark.parametrize("how", ["whole", "in_parts"])
def test_an_uploads_own_compliance_retention_holds_although_clocks_were_ahead(new_cluster, how, control):
    """The clocks jump 20 days ahead for some seconds, except in the control. The client's is right. Nobody confirms."""
    cluster = new_cluster()
    lyon, machines = cluster.nodes[0], [Machine(node) for node in cluster.nodes]
    blackout(cluster, machines, [0] * 3)
    done(lyon.s3("PUT", "/vault", headers=WITH_LOCK))
    done(lyon.s3("PUT", "/vault?object-lock", default_of(1).replace(b"COMPLIANCE", b"GOVERNANCE")))
    until = time.strftime("%FT%TZ", time.gmtime(time.time() + 10 * DAY))
    lock = {"x-amz-object-lock-mode": "COMPLIANCE", "x-amz-object-lock-retain-until-date": until}
    [upload] = texts(lyon.s3("POST", "/vault/night?uploads", headers=lock), "UploadId")
    done(lyon.s3("PUT", f"/vault/night?partNumber=1&uploadId={upload}", b"a backup"))
    [etag] = texts(lyon.s3("GET", f"/vault/night?uploadId={upload}"), "ETag")
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    time.sleep(3)
    for machine in machines[1:]:
        machine.shift_clock(0 if control else 20 * DAY)
    time.sleep(6)
    if how == "whole":
        stored = lyon.s3("PUT", "/vault/night", b"a backup", lock)
    else:
        parts = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
        stored = lyon.s3("POST", f"/vault/night?uploadId={upload}", parts)
    done(stored)
    for machine in machines:
        machine.shift_clock(0)
    time.sleep(6)
    [version], mode = version_ids(lyon, "vault"), texts(lyon.s3("GET", "/vault/night?retention"), "Mode")
    bypass = {"x-amz-bypass-governance-retention": "true"}
    deletion = lyon.s3("DELETE", f"/vault/night?versionId={version}", headers=bypass)
    assert deletion.status == 403, f"it reads as {mode}, DELETE got {deletion.status}"


@slow
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
@with_control
def test_a_lock_from_after_a_blackout_of_the_last_release_lasts_its_period(new_cluster, monkeypatch, control):
    """Bug 306's first story, with the upgrade between the blackout and the command. The control upgrades before."""
    new = os.environ["COBBLE"]
    monkeypatch.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
    cluster = new_cluster()
    lyon, machines = cluster.nodes[0], [Machine(node) for node in cluster.nodes]

    def upgrade():
        monkeypatch.setenv("COBBLE", new)
        for node in cluster.nodes:
            node.restart()
        need(eventually(lambda: lyon.cli("upgrade", "finish", "--yes"), 60), "the upgrade to end")

    done(lyon.s3("PUT", "/backups", headers=WITH_LOCK))
    done(lyon.s3("PUT", "/backups?object-lock", default_of(2)))
    if control:
        upgrade()
    blackout(cluster, machines, [0] * 3)
    time.sleep(4)
    done(answered(lambda: lyon.s3("PUT", "/backups/night", b"a backup")))
    [version] = version_ids(lyon, "backups")
    if not control:
        upgrade()
    set_clients_clock(monkeypatch, 3 * DAY)
    blackout(cluster, machines, [3 * DAY] * 3)
    time.sleep(5)
    need(lyon.s3("DELETE", f"/backups/night?versionId={version}").status == 403, "the lock to bind at first")
    need(lyon.cli("confirm-time", "--yes"), "to confirm the right time")
    time.sleep(3)
    assert lyon.s3("DELETE", f"/backups/night?versionId={version}").status == 403, "two days ended within minutes"


@slow
@known_issue(567, "40 days old")
@with_control
def test_confirming_ends_the_delay_of_what_is_older_than_the_power_cut(new_cluster, monkeypatch, control):
    """All sites restart at once for a second, except in the control. An object is stored. Then they are off for 40
    days, with right clocks throughout."""
    cluster = new_cluster()
    lyon, machines = cluster.nodes[0], [Machine(node) for node in cluster.nodes]
    if not control:
        blackout(cluster, machines, [0] * 3)
    time.sleep(5)
    put(lyon, "/photos/old")
    set_clients_clock(monkeypatch, 40 * DAY)
    blackout(cluster, machines, [40 * DAY] * 3)
    time.sleep(5)
    follow_doctors_advice(cluster, machines, 40 * DAY)
    done(answered(lambda: lyon.s3("PUT", "/photos?lifecycle", expiry_after(1))))
    assert eventually(lambda: lyon.s3("GET", "/photos/old").status == 404, 20), "40 days old, under a rule of one"
