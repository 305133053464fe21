"""Planned restarts, and the switch of formats amid faults. The older release is this one, held to the older format."""

import re
import signal
import subprocess
import threading
from time import sleep

from bodies import calm_crew, scenario
from drives import DiskRig
from editors import Editor
from rig import wait_for
from scenarios import CALM

ALL_VERBS = ("PUT", "GET", "DELETE", "LIST", "COPY", "GET tags", "GET acl")
HOLD = re.compile(r"^newest_format = .*\n", re.MULTILINE)


def mixed_crew(number):
    return calm_crew(number)[1:] + [Editor.edit_step] * 2


class UpgradeRig(DiskRig):
    """Every node begins on the older release."""

    def __init__(self, cobble, *others):
        super().__init__(cobble, *others)
        self.new = int(re.search(r"formats \d+ to (\d+)", subprocess.check_output([cobble, "--version"], text=True))[1])
        self.old = self.new - 1
        self.settings += f'switch_format_after = "3s"\nnewest_format = {self.old}\n'

    def install(self, node, newest):
        self.note(f"{node.endpoint.name} gets the release of format {newest}")
        path = node.dir / "cobble.toml"
        path.write_text(HOLD.sub("", path.read_text()) + f"newest_format = {newest}\n" * (newest == self.old))

    def upgrade(self, node, newest):
        with self.down([node], signal.SIGTERM):
            self.install(node, newest)

    def expect_format(self, nodes, wanted, why):
        if (found := [node.status()["format"] for node in nodes]) != [wanted] * len(nodes):
            self.breach("the wrong format is in force", f"{found} {why}")

    def await_switch(self, nodes):
        wait_for("the new format", lambda: all(node.status()["format"] == self.new for node in nodes))
        self.note("the new format is in force")


@scenario((0, 1, 2), mixed_crew)
def restarts_beside_a_cut(rig):
    """A site is away, and each other node is restarted. The requests of the third must wait for it, and not fail."""
    for absent in rig.nodes[1:]:
        present = [node for node in rig.nodes if node is not absent]
        with rig.cut(absent.site):
            sleep(CALM)
            for node, witness in [present, present[::-1]] * 2:
                began = rig.load.now()
                with rig.crashed([node], signal.SIGTERM):
                    sleep(rig.dice.uniform(0, 3))
                node.cli("wait", "--allow-absent")
                sleep(3)
                rig.must_succeed(ALL_VERBS, began, rig.load.now(), "beside a planned restart", [witness.endpoint.zone])
        sleep(CALM)


@scenario((0, 1, 2, 3), mixed_crew)
def upgrade_with_lost_disks(rig):
    """No emptied disk may throw the switch early. After it, disks come back from before it."""
    *upgraded, last = rig.nodes
    for node in upgraded:
        rig.upgrade(node, rig.new)
        sleep(3)
    with rig.away(0, last.site):
        with rig.cut(last.site):
            with rig.crashed(upgraded[:1]):
                upgraded[0].wipe()
            sleep(12)
            rig.expect_format(upgraded, rig.old, "after the founder was emptied, while an old node is away")
        rig.until_all_is_well(last)
    sleep(3)
    rig.upgrade(upgraded[1], rig.old)
    sleep(3)
    rig.upgrade(upgraded[1], rig.new)
    for node in upgraded:
        sleep(2.5)
        with rig.paused([node]):
            node.back_up()
    sleep(3)
    rig.expect_format(rig.nodes, rig.old, "while one node runs the older release")
    rig.upgrade(last, rig.new)
    rig.await_switch(rig.nodes)
    sleep(CALM)
    for node, harm in zip(upgraded, ("restore", "wipe", "restore")):
        with rig.mending(node, 0), rig.crashed([node]):
            getattr(node, harm)()
    rig.expect_format(rig.nodes, rig.new, "after disks were restored from before the switch")


@scenario((0, 1, 2, 3), mixed_crew)
def upgrade_past_a_site(rig):
    """The switch is forced past a site, which returns on the older release, is shut out, and must catch up later."""
    absent, *upgraded = rig.nodes
    with rig.away(absent.site):
        with rig.cut(absent.site):
            sleep(CALM)
            for node in upgraded:
                rig.upgrade(node, rig.new)
                node.cli("wait", "--allow-absent")
                sleep(3)
            sleep(CALM)
            rig.expect_format(upgraded, rig.old, "while a site is away")
            upgraded[1].cli("upgrade", "finish", "--force", "--yes")
            rig.await_switch(upgraded)
            sleep(20)
        wait_for("the advice to upgrade", lambda: "Install the newer release here" in absent.cli("status"))
        rig.expect_warning(rig.nodes, "a site is shut out")
        shut_out = rig.load.now()
        sleep(10)
        for request in list(rig.load.requests):
            if request.zone == absent.endpoint.zone and request.start > shut_out and request.ok:
                rig.breaches.append(("success at a site that is shut out", str(request)))
        rig.upgrade(absent, rig.new)
        rig.until_all_is_well(absent)
    sleep(3)
    with rig.down(upgraded[:1]):
        sleep(CALM)


@scenario((0, 1, 2, 3), mixed_crew)
def upgrade_in_a_storm(rig):
    """The switch falls amid a change of layout, cuts, freezes and crashes of all nodes. No answer may be wrong."""
    with rig.away(*range(5)):
        rig.add(4)
        with rig.down(rig.nodes, signal.SIGTERM):
            for node in rig.nodes[1:]:
                rig.install(node, rig.new)
        rig.apply(rig.nodes[1])
        rig.upgrade(rig.nodes[0], rig.new)
        for _ in range(10):
            one, other, operator = rig.dice.sample(rig.nodes, 3)
            finishing = threading.Thread(target=operator.run, args=("upgrade", "finish", "--yes"))
            finishing.start()
            sleep(rig.dice.uniform(0, 0.5))
            with rig.cut(one.site), rig.dice.choice([rig.paused, rig.crashed])(rig.dice.choice([[other], rig.nodes])):
                sleep(rig.dice.uniform(0.3, 3))
            sleep(rig.dice.uniform(0, 2))
        rig.await_switch(rig.nodes)
        rig.finish_move()
        rig.until_all_is_well(rig.nodes[0])
