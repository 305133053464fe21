"""Follows the pages of the operators' guide from top to bottom, with a member at work between its sections.

Each machine of the guide is a node on the loopback. The test plays apt and systemd, and runs the rest in a shell.
"""

import json
import os
import re
import tomllib

from harness import COBBLE, ROOT, run, wait_for
from members import Members

PAGES = ("guide", "accounts", "watching", "failures", "lines-and-machines")
GUIDE = "".join((ROOT / f"docs/operators/{page}.md").read_text() for page in PAGES)
# A word that the guide cuts short, such as a token or an id. It stands for the real one from where it is printed.
STAND_IN = re.compile(r"\w{6,}…")
ONLY_LOOKS = ("cobble status", "cobble layout show")

# The test has one release. Held to its oldest format, it stands for the release before.
OLDER_RELEASE = "\n[tuning]\nnewest_format = 0\n"


def steps(section):
    """Each is a machine, a command, and the lines shown under it."""
    for block in re.findall(r"```console\n(.*?)```", section, re.DOTALL):
        for machine, command, shown in re.findall(r"^(\w+)\$ sudo (.*)\n((?:(?!\w+\$ ).+\n)*)", block, re.MULTILINE):
            yield machine, command, shown.splitlines()


class Operator:
    def __init__(self, cluster):
        self.cluster, self.machines, self.real = cluster, {}, {}

    def type(self, machine, command, shown):
        if machine not in self.machines:
            self.machines[machine] = self.cluster.blank(machine.rstrip("2"))
        node = self.machines[machine]
        if command.startswith(("apt ", "systemctl ", "poweroff")):
            return self.manage(node, command)
        command = STAND_IN.sub(lambda word: self.real[word[0]], command)
        command = command.replace("/var/lib/cobble", str(node.dir)).replace(" -o cobble", "")
        command = command.replace("/mnt/", f"{self.cluster.dir}/")
        command = re.sub(r"\w+\.dyn\.example\.net:9002", f"{node.host}:{node.port}", command)
        command = re.sub(r"\w+\.example\.org:9000", node.s3_url, command)
        if command.startswith("cobble init"):
            command += f" --listen {node.host}:{node.port} --s3 {node.host}:{node.s3_port} --admin {node.host}:{node.admin_port}"
        environment = {"PATH": f"{COBBLE.parent}:{os.environ['PATH']}", "COBBLE_DIR": str(node.dir)}

        def shows():
            # What doctor finds depends on this machine's disk.
            done = run("sh", "-c", command, env=environment, cwd=self.cluster.dir, check=command != "cobble doctor")
            return all(self.is_printed(line, done.stdout) for line in shown)

        if command.startswith(ONLY_LOOKS):
            wait_for(f"`{command}` to show {shown}", shows)
        else:
            assert shows(), f"`{command}` did not show {shown}"
        if command.startswith("cobble init") and machine == "porto":
            self.install(node, OLDER_RELEASE)

    def install(self, node, release):
        settings = node.dir / "cobble.toml"
        settings.write_text(settings.read_text().replace(OLDER_RELEASE, "") + release)

    def is_printed(self, line, output):
        stand_in = STAND_IN.search(line)
        pattern = re.escape(STAND_IN.sub("\0", line)).replace("\0", r"(\w+)").replace("…", ".*")
        found = re.search(f"^{pattern}$", output, re.MULTILINE)
        if found and stand_in:
            self.real[stand_in[0]] = found[1]
        return found

    def manage(self, node, command):
        was_running = node in self.cluster.running()
        if command == "poweroff":
            return node.kill()
        if was_running:
            node.stop()
        if was_running and command.startswith("apt install"):
            self.install(node, OLDER_RELEASE if "--allow-downgrades" in command else "")
        if re.match("systemctl (enable --now|start|restart) cobble", command) or (
            was_running and command.startswith("apt install")
        ):
            node.start()
            # A person takes longer to reach the next machine than a node takes to join.
            joined = node.id
            peers = [peer for peer in self.cluster.running() if peer.zone == "lyon"][:1]
            wait_for(
                "the node to be seen",
                lambda: all(any(n["id"] == joined and n["up"] for n in peer.status()["nodes"]) for peer in peers),
            )


def test_every_command_of_the_guide(new_cluster):
    cluster = new_cluster()
    operator, members, typed = Operator(cluster), None, 0
    for section in re.split(r"\n##? ", GUIDE):
        for step in steps(section):
            operator.type(*step)
            typed += 1
        if "```console" in section:
            if not members:
                cluster.key = cluster.new_key("tests")
                members = Members(cluster, count=2)
            lyon = cluster.nodes[:1]
            members.check(lyon)
            members.work(lyon, steps=5)
            # The guide loses two disks later on, and a write that the third has not got yet may go with them.
            if section.startswith("A lost site"):
                members.wait_converged(cluster.running())
    assert typed == len(re.findall(r"^\w+\$ ", GUIDE, re.MULTILINE))


def test_a_node_takes_the_settings_that_the_guide_and_its_own_file_show(new_cluster):
    node = new_cluster().blank("lyon")
    node.init(settings="\n".join(re.findall(r"```toml\n(.*?)```", GUIDE, re.DOTALL)))
    file = node.dir / "cobble.toml"
    file.write_text(
        re.sub(r"^# (\w+ = )", r"\1", file.read_text(), flags=re.MULTILINE).replace("/mnt/", f"{node.dir.parent}/")
    )
    assert tomllib.loads(file.read_text()).keys() >= {"tuning", "threads", "webhook", "data_disks"}
    node.start()
    assert json.loads(node.cli("status", "--json").stdout)["zone"] == "lyon"
