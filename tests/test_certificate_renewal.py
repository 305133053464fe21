"""Certificates that live for half a minute, while a site and then the authority are away."""

from harness import wait_for
from internet import ADDRESSES, NEEDS_ROOT

pytestmark = NEEDS_ROOT

HOSTS, LIFE = ("s3.example.org", "www.ada.example"), 36


def test_renewal_goes_on_without_a_site_and_doctor_tells_when_it_cannot(internet):
    internet.start("--round-trip-ms", 40, certificate_seconds=LIFE).follow_guide()
    gent = internet["gent"]
    first = {host: wait_for("a certificate", lambda: internet.serial(host, "lyon")) for host in HOSTS}
    internet.fault("cut 0")
    for host in HOSTS:
        internet.wait_for_new_certificate(host, first[host], ("gent", "porto"))
    internet.fault("heal 0")
    for host in HOSTS:
        internet.wait_for_new_certificate(host, first[host], ADDRESSES)

    services = internet["services"]
    gent.run("cobble certificate renew --all")
    for event in ("now 2 accounts", "POST /my-account/"):
        wait_for("the account to be replaced and closed", lambda: event in (services.home / "log").read_text())
    wait_for("both to be ordered anew", lambda: (services.home / "log").read_text().split("now 2 accounts")[1].count("Issued") >= 2)

    services.end(internet.authority)
    wait_for("doctor to tell", lambda: gent.findings() >= {"acme_failing", "certificate:*.example.org"})
    wait_for("the metrics to tell", lambda: gent.metrics()["cobble_certificate_running_out"] == 1)
    assert gent.metrics()['cobble_certificate_seconds_left{name="*.example.org"}'] <= LIFE / 5
