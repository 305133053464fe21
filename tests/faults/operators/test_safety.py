"""What operators are told about safety, and about sites that are not what they seem."""

import json
import os
import re
import subprocess
from urllib.request import urlopen

from support.harness import Node, eventually, need, with_control


def doctor(node):
    command = [os.environ["COBBLE"], "doctor", "--json", "--dir", node.dir]
    return [finding["name"] for finding in json.loads(subprocess.run(command, capture_output=True).stdout or "[]")]


def edit_settings(node, old, new):
    node.stop()
    settings = node.dir / "cobble.toml"
    need(old in settings.read_text(), f"{old} in the settings")
    settings.write_text(settings.read_text().replace(old, new))
    node.start()


def spare_sites(node):
    """The sites that could be lost, by the table of `status`, by the API and by the metrics."""
    metrics = urlopen(f"http://127.0.0.1:{node.port + 1}/metrics").read().decode()
    return [
        set(re.findall(r"^\s*(\w+) .* yes\s*$", node.cli("status"), re.M)),
        {site["zone"] for site in node.status()["zones"] if site["can_be_lost"]},
        set(re.findall(r'^cobble_site_can_be_lost\{site="(\w+)"\} 1', metrics, re.M)),
    ]


def test_full_nodes_count_against_safety_wherever_it_is_shown(new_cluster):
    lyon, gent, porto = new_cluster().nodes
    objects = lyon.store("small", 200, 16_000)
    assert eventually(lambda: spare_sites(lyon) == [{"lyon", "gent", "porto"}] * 3, 30), spare_sites(lyon)

    edit_settings(gent, '"100GB"', '"1MB"')
    assert eventually(lambda: "1 node in gent is full" in lyon.headline(), 30), lyon.headline()
    assert eventually(lambda: spare_sites(lyon) == [{"gent"}] * 3, 30), spare_sites(lyon)
    gent.stop()
    assert not lyon.wrong_reads(objects) and not lyon.failed_writes()

    gent.start()
    edit_settings(porto, '"100GB"', '"1MB"')
    assert eventually(lambda: "requests_refused" in doctor(lyon), 30), lyon.headline()
    assert "no other site can be lost" in lyon.headline() and lyon.failed_writes() == {507: 100}
    assert eventually(lambda: spare_sites(lyon) == [set()] * 3, 30), spare_sites(lyon)


@with_control
def test_another_spelling_of_a_site_is_refused_until_it_is_corrected(new_cluster, control):
    cluster = new_cluster()
    lyon, token = cluster.nodes[0], cluster.invite()
    new = Node(cluster, "lyon" if control else "Lyon")
    need(new.init("--capacity", "100GB", "--join", token), "`init` to work")
    new.start()
    if not control:
        assert eventually(lambda: "there is a site lyon" in new.log.read_text(), 30)
        assert len(lyon.status()["nodes"]) == 3
        edit_settings(new, '"Lyon"', '"lyon"')
    assert eventually(lambda: len(lyon.status()["nodes"]) == 4, 30)
    assert len(lyon.status()["zones"]) == 3


def test_no_layout_takes_a_site_that_was_respelt_later(new_cluster):
    lyon, _, _, graz = new_cluster(zones=("lyon", "gent", "porto", "graz")).nodes
    edit_settings(graz, '"graz"', '"Lyon"')
    need(eventually(lambda: "Lyon" in lyon.cli("status"), 30), "the new name to spread")
    command = [os.environ["COBBLE"], "layout", "apply", "--yes", "--dir", lyon.dir]
    refusal = subprocess.run(command, capture_output=True, text=True)
    assert refusal.returncode and "Lyon and lyon look like one" in refusal.stderr


@with_control
def test_doctor_notices_two_sites_on_one_lan(new_cluster, control):
    """gent and porto move to addresses on one LAN, or in the control to other loopback addresses."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    commands = ["link add lan1 type veth peer lan2", "link set lan1 up", "link set lan2 up"]
    for command in commands + [f"address add 192.168.7.{host}/24 broadcast + dev lan{host}" for host in (1, 2)]:
        subprocess.run(["ip", *command.split()], check=True)
    for host, node in enumerate((gent, porto), 1):
        address = f"127.0.7.{host}" if control else f"192.168.7.{host}"
        edit_settings(node, f"127.0.0.1:{node.port + 2}", f"{address}:{node.port + 2}")
    need(eventually(cluster.is_whole, 60), "the nodes to find each other again")

    def shared():
        return [name for name in doctor(lyon) if name.startswith("sites_share_a_lan")]

    assert eventually(shared, 5 if control else 60) == ([] if control else ["sites_share_a_lan:gent:porto"])
