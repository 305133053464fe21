"""`doctor` gives advice, and the audit log has what the cluster does by itself."""

import json

from harness import http, wait_for


def own_acts(node):
    return [(act["action"], act["subject"]) for act in node.json("audit") if act["operator"] == "(the cluster)"]


def has(node, action, subject):
    return any(it[0] == action and subject in it[1] for it in own_acts(node))


def test_doctor_advises_on_encryption_and_contacts_and_its_status_stays(new_cluster):
    cluster = new_cluster(partitions=16).form()
    lyon = cluster.nodes[0]
    lyon.cli("settings", "set", "site.lyon.email=lyon@example.org", "site.gent.contact=Somebody")
    doctor, problems = lyon.cli("doctor", check=False), lyon.cli("doctor", "--json", check=False)
    assert "Advice: No contact is told of trouble in gent and porto." in doctor.stdout
    # What else it finds depends on this machine's disk.
    assert (doctor.returncode == 0) == (json.loads(problems.stdout) == [])
    advice = {it["name"]: it["subjects"] for it in json.loads(http(f"{lyon.admin_url}/v1/advice", lyon.admin_token)[1])}
    disks = advice.get("not_encrypted", []) + advice.get("encryption_unknown", [])
    assert [it.split()[0] for it in disks] in (
        [],
        [node.id[:8] for node in sorted(cluster.nodes, key=lambda it: it.zone)],
    )
    assert all(it in doctor.stdout for it in disks)
    lyon.cli("settings", "set", "site.gent.ntfy=https://ntfy.example.org/a", "site.porto.email=porto@example.org")
    assert "No contact" not in lyon.cli("doctor", check=False).stdout


def test_stand_ins_and_their_end_are_in_the_audit_log(new_cluster):
    cluster = new_cluster(partitions=16, settings='[tuning]\nstand_in_after = "3s"').form(
        ["lyon", "gent", "porto", "porto"]
    )
    lyon, *_, porto = cluster.nodes
    assert own_acts(lyon) == []
    porto.kill()
    wait_for("the stand-ins", lambda: has(lyon, "appoint stand-ins for", f"{porto.id[:8]} in porto"))
    porto.start()
    wait_for("their end", lambda: has(lyon, "end stand-ins for", f"{porto.id[:8]} in porto"))


def test_a_site_that_is_removed_for_being_dead_is_in_the_audit_log(new_cluster):
    cluster = new_cluster(partitions=16, settings='[tuning]\nreplace_site_after = "5s"').form(
        ["lyon", "gent", "porto", "graz"]
    )
    lyon, *_, graz = cluster.nodes
    graz.kill()
    wait_for("the removal", lambda: has(lyon, "remove node", f"{graz.id[:8]} in graz"))
    assert [action for action, _ in own_acts(lyon)].count("remove node") == 1
