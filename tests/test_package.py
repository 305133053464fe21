"""The Debian package, installed by dpkg into a throwaway copy of this machine."""

import os
import re
import shutil
import signal
import subprocess
import sys
import urllib.request
from pathlib import Path

import pytest
from harness import COBBLE, ROOT, private_address, run, wait_for

# Changes to these folders go to a layer in memory, which only this script sees.
INSTALL = """
mount -t tmpfs layers "$LAYERS"
for folder in etc usr var; do
  mkdir "$LAYERS/$folder" "$LAYERS/$folder.work"
  mount -t overlay overlay -o "lowerdir=/$folder,upperdir=$LAYERS/$folder,workdir=$LAYERS/$folder.work" /$folder
done
mount -t tmpfs no-systemd /run
rm -rf /var/lib/cobble
dpkg --install "$PACKAGE" >&2
unit=/usr/lib/systemd/system/cobble.service
! command -v systemd-analyze >/dev/null || systemd-analyze verify --man=no $unit

cobble init --zone lyon --capacity 1GB --listen "$HOST:9002" --s3 "$HOST:9000" --admin "$HOST:9001"
"""
NEW_SYSTEM = """
dpkg --purge cobble >&2
number=$(id -u cobble) && userdel --force cobble
useradd --system --uid "$number" --user-group --no-create-home another-service
dpkg --install "$PACKAGE" >&2
"""
SERVE = """
user=$(sed -n 's/^User=//p' $unit)
setpriv --reuid "$user" --regid "$user" --clear-groups --no-new-privs $(sed -n 's/^ExecStart=//p' $unit) >&2 &
trap "kill $! 2>/dev/null || true" EXIT
until cobble status 2>/dev/null; do kill -0 $!; sleep 0.1; done
echo "runs as $(stat -c %U /proc/$!)"
kill $! && wait $!

dpkg --purge cobble >&2
echo "left: $(ls /var/lib/cobble | xargs)"
"""


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    folder = tmp_path_factory.mktemp("package")
    yield run(ROOT / "packaging/build-deb", COBBLE, folder).stdout.strip()
    shutil.rmtree(folder)


def environment(package, layers, host):
    return {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "PACKAGE": package, "LAYERS": str(layers), "HOST": host}


def test_it_holds_the_binary_the_unit_completions_and_alert_rules(package):
    names = {line.rsplit("/", 1)[-1] for line in run("dpkg-deb", "--contents", package).stdout.splitlines()}
    assert names >= {"cobble", "cobble.service", "cobble.fish", "_cobble", "alerts.yml", "grafana.json", "guide.md"}
    assert "docs/operators/guide.md" in run("dpkg-deb", "--contents", package).stdout
    assert "libc6" in run("dpkg-deb", "--field", package, "Depends").stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can install a package")
def test_after_init_as_root_the_unit_s_command_serves_unprivileged(package, tmp_path):
    settings = environment(package, tmp_path, private_address())
    output = run("unshare", "--mount", "sh", "-ec", INSTALL + SERVE, env=settings).stdout
    assert output.startswith("No data is stored yet") and "runs as cobble" in output
    assert "blocks cobble.toml meta node.key" in output


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can install a package")
@pytest.mark.parametrize("older", [False, True])
def test_it_is_not_installed_over_a_node_whose_format_it_cannot_read(package, tmp_path, older):
    """A script stands for the installed release, and answers as its running node would."""
    answer = """
    cobble serve >&2 &
    until cobble status --json >/run/status 2>/dev/null; do kill -0 $!; sleep 0.1; done
    kill $! && wait $!
    [ -z "$OLDER" ] || sed -i -E 's/^(  "format": )[0-9]+/\\11/' /run/status
    rm /usr/bin/cobble && printf '#!/bin/sh\\ncat /run/status\\n' >/usr/bin/cobble && chmod +x /usr/bin/cobble
    dpkg --install "$PACKAGE" >&2
    """
    settings = environment(package, tmp_path, private_address()) | {"OLDER": "yes" if older else ""}
    said = run("unshare", "--mount", "sh", "-ec", INSTALL + answer, env=settings, check=False)
    assert (said.returncode != 0, "the cluster has format 1." in said.stderr) == (older, older), said.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can install a package")
def test_a_node_starts_from_its_disk_after_a_new_system_has_given_its_user_another_number(package, tmp_path):
    settings = environment(package, tmp_path, private_address())
    assert "runs as cobble" in run("unshare", "--mount", "sh", "-ec", INSTALL + NEW_SYSTEM + SERVE, env=settings).stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can install a package")
@pytest.mark.parametrize("between", [NEW_SYSTEM, ""], ids=["fault", "control"])
def test_a_further_data_disk_is_used_after_a_new_system_too(package, tmp_path, between):
    add_disk = """
    install -d -m 0700 -o cobble -g cobble /var/second
    install -d -m 0700 -o cobble -g cobble "/var/disk #3"
    sed -i -e '1i data_disks = ["/var/second", # not "/var/other"]' -e "1i '/var/disk #3']" /var/lib/cobble/cobble.toml
    """
    settings = environment(package, tmp_path, private_address())
    said = run("unshare", "--mount", "sh", "-ec", INSTALL + add_disk + between + SERVE, env=settings)
    assert "Permission denied" not in said.stdout + said.stderr, f"the data disk is shut: {said.stderr}"


# systemd is the first process of new namespaces, and knows no unit but ours. The machine that it sees has 1 GiB.
BOOT = """
mkdir -p /run/units && cp $unit /run/units
for target in sysinit basic local-fs network shutdown; do echo '[Unit]' >/run/units/$target.target; done
mount -t tmpfs groups /sys/fs/cgroup
exec env container=test SYSTEMD_UNIT_PATH=/run/units /lib/systemd/systemd --unit=cobble.service
"""
MACHINE = 1 << 30
LIMIT_FILES = ("memory.max", "memory.limit_in_bytes")


@pytest.fixture
def small_machine():
    """A new control group below our own in each hierarchy, which together hold what runs in them to `MACHINE`."""
    groups = []
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, own = line.split(":", 2)
        mounts = [controllers.removeprefix("name=")] if controllers else ["unified", ""]
        mount = next(it for it in map(Path("/sys/fs/cgroup").joinpath, mounts) if it.exists())
        groups.append(mount / own.lstrip("/") / f"cobble-test-{os.getpid()}")
    try:
        for group in groups:
            group.mkdir()
        limits = [it for group in groups for it in map(group.joinpath, LIMIT_FILES) if it.exists()]
        if not limits:
            pytest.skip("our control group does not pass its memory controller on")
        for name in ("cpuset.cpus", "cpuset.mems"):
            for file in filter(Path.exists, (group / name for group in groups)):
                file.write_text((file.parent.parent / name).read_text())
        limits[0].write_text(str(MACHINE))
        yield groups, limits[0]
    finally:
        for group in filter(Path.exists, groups):
            wait_for("the group to empty", lambda: not any(it.read_text() for it in group.rglob("cgroup.procs")))
            for folder, _, _ in os.walk(group, topdown=False):
                os.rmdir(folder)


def boot(groups, settings, prepare=""):
    enter = "".join(f"echo $$ >{group}/cgroup.procs\n" for group in groups)
    start = f'{enter}exec unshare --cgroup --mount --pid --ipc --uts --mount-proc --kill-child sh -ec "$0"'
    return subprocess.Popen(["sh", "-ec", start, INSTALL + prepare + BOOT], env=settings)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can boot systemd")
def test_the_guides_next_command_works_as_soon_as_the_service_has_been_started(package, small_machine, tmp_path):
    """The node takes two seconds longer than usual to listen."""
    (layers := tmp_path / "layers").mkdir()
    said = tmp_path / "said"
    next_command = f"""
    sed -i -e '/^Wants=/a Wants=next.service' -e "s|^ExecStart=\\(.*\\)|ExecStart=sh -c 'sleep 2; exec \\1'|" $unit
    mkdir /run/units
    printf '%s\\n' [Unit] After=cobble.service [Service] 'ExecStart=cobble invite' StandardOutput=file:{said} \\
      >/run/units/next.service
    """
    systemd = boot(small_machine[0], environment(package, layers, private_address()), next_command)
    try:
        wait_for("the command to answer", lambda: said.exists() and re.search("cobble1|error: .*\n", said.read_text()))
        assert "cobble1" in said.read_text()
    finally:
        systemd.kill()
        systemd.wait()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can boot systemd")
def test_systemd_holds_the_node_to_its_share_of_the_memory(package, small_machine, tmp_path):
    (groups, machine_limit), host = small_machine, private_address()
    systemd = boot(groups, environment(package, tmp_path, host))
    service = machine_limit.parent / "system.slice/cobble.service"
    try:
        stated_limit = lambda: [it for it in metrics(host) if it.startswith("cobble_memory_limit_bytes ")]
        wait_for("the node to start", stated_limit)
        limit = int((service / machine_limit.name).read_text())
        assert limit == pytest.approx(0.85 * MACHINE, rel=0.001)
        assert float(stated_limit()[0].split()[1]) == limit

        # Both fit into the machine. In the node's own group, only the smaller one is allowed.
        hog = lambda share: f"open('{service}/cgroup.procs', 'w').write('0'); b'x' * {int(share * MACHINE)}"
        assert subprocess.run([sys.executable, "-c", hog(0.5)]).returncode == 0
        assert subprocess.run([sys.executable, "-c", hog(0.87)]).returncode == -signal.SIGKILL
        wait_for("the node to serve afterwards", stated_limit)
    finally:
        systemd.kill()
        systemd.wait()


def metrics(host):
    try:
        return urllib.request.urlopen(f"http://{host}:9001/metrics", timeout=10).read().decode().splitlines()
    except OSError:
        return []
