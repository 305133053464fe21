"""The steps of the operators' guide that set up a machine."""

import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from support.harness import eventually, need, slow, with_control
from support.packages import needs_program
from support.steps import run

DOCS = Path(__file__).resolve().parents[3] / "docs"


def guides_commands_for_a_disk():
    """As they stand, but that nobody is asked for a passphrase, and that the packages are there already."""
    section = (DOCS / "operators/guide.md").read_text().split("\n## Encrypt the disk\n")[1].split("\n## ")[0]
    block = next(block for block in re.findall(r"```sh\n(.*?)```", section, re.S) if "luksFormat" in block)
    block = re.sub(r"sudo apt install .*\n", "", block).replace("/dev/sdb", "/dev/vdb").replace("sudo ", "")
    block = block.replace(
        "luksFormat", "luksFormat -q --key-file /tmp/key --pbkdf pbkdf2 --pbkdf-force-iterations 1000"
    )
    return block.replace("luks bind", "luks bind -y -k /tmp/key").splitlines()


class Machine:
    """A Debian 12 under QEMU, with no network. Its key server runs on itself, and answers once it has its address.

    GUEST_IMAGE names its image, which is not changed:

        debootstrap --include=systemd-sysv,udev,dbus,linux-image-cloud-amd64,cryptsetup,tang bookworm guest
        chroot guest apt-get install clevis-luks clevis-systemd
        mkfs.ext4 -d guest guest.img 3G
    """

    def __init__(self, folder):
        image, self.folder = os.environ.get("GUEST_IMAGE") or pytest.skip("GUEST_IMAGE names no image"), folder
        names = subprocess.run(["debugfs", "-R", "ls -p /boot", image], capture_output=True, text=True).stdout
        for file in ("vmlinuz", "initrd.img"):
            run("debugfs", "-R", f"dump /boot/{re.search(f'{file}-[^/]*', names)[0]} {folder / file}", image)
        run("truncate", "-s", "1G", folder / "disk")
        (folder / "console").touch()
        kernel = "root=/dev/vda rw console=ttyS0 systemd.debug_shell=ttyS1"
        command = ["qemu-system-x86_64", "-accel", "tcg", "-cpu", "Nehalem", "-m", "2048", "-display", "none"]
        command += ["-kernel", "vmlinuz", "-initrd", "initrd.img", "-append", kernel, "-device", "virtio-rng"]
        command += [
            "-drive",
            f"file={image},if=virtio,format=raw,snapshot=on",
            "-drive",
            "file=disk,if=virtio,format=raw",
        ]
        command += ["-serial", "file:console", "-chardev", "stdio,id=shell", "-serial", "chardev:shell"]
        command += ["-monitor", "none", "-nic", "none"]
        with (folder / "shell").open("w") as output:
            self.process = subprocess.Popen(command, cwd=folder, stdin=subprocess.PIPE, stdout=output, text=True)

    def shown(self, name="console"):
        return (self.folder / name).read_text(errors="replace")

    def succeeds(self, command):
        mark = os.urandom(4).hex()
        print(f"{command}; echo {mark}-$?.", file=self.process.stdin, flush=True)
        return need(eventually(lambda: re.search(rf"{mark}-(\d+)\.", self.shown("shell")), 400), "a shell")[1] == "0"

    def type(self, *commands):
        for command in commands:
            need(self.succeeds(command), f"`{command}` to work: {self.shown('shell')[-500:]}")

    def start_key_server(self):
        self.type("ip address add 192.168.1.2/32 dev lo", "systemctl start tangd.socket")


@pytest.fixture
def machine(tmp_path):
    machine = Machine(tmp_path)
    try:
        need(eventually(lambda: "login:" in machine.shown(), 400), "the machine to start")
        machine.start_key_server()
        machine.type("printf secret > /tmp/key")
        yield machine
    finally:
        machine.process.kill()
        machine.process.wait()
        shutil.rmtree(tmp_path)


@slow
@needs_program("qemu-system-x86_64")
@with_control
def test_the_machine_reboots_at_the_end_of_the_guides_steps_for_encrypting_its_disk(machine, control):
    """The control closes the disk, which was unlocked by hand, before the reboot."""
    *steps, reboot = guides_commands_for_a_disk()
    machine.type(*steps, *["cryptsetup close cobble || true"] * control)

    print(reboot, file=machine.process.stdin, flush=True)

    has_rebooted = eventually(lambda: "Restarting system" in machine.shown(), 150)
    assert has_rebooted, f"after 150 s the screen says: {machine.shown().strip().splitlines()[-1]}"


@slow
@needs_program("qemu-system-x86_64")
@with_control
def test_a_further_encrypted_disk_is_mounted_when_its_key_server_comes_late(machine, control):
    """After a power cut the key server takes 100 s longer to start than the node's machine. The control's does not."""
    other = re.search(r"`([^`]*)` in place of the timeout", (DOCS / "operators/guide.md").read_text())
    for step in guides_commands_for_a_disk()[:-1]:
        step = step.replace("/var/lib/cobble", "/mnt/second").replace("cobble", "second")
        machine.type(step.replace("x-systemd.device-timeout=0", other[1]) if other else step)
    print("sync; reboot --force --force", file=machine.process.stdin, flush=True)
    need(eventually(lambda: machine.shown().count("login:") > 1, 400), "the machine to start again")

    time.sleep(0 if control else 100)
    machine.start_key_server()

    need(eventually(lambda: time.sleep(3) or machine.succeeds("test -e /dev/mapper/second"), 200), "the disk to unlock")
    assert eventually(lambda: time.sleep(3) or machine.succeeds("findmnt /mnt/second"), 60), (
        "it is unlocked, and not mounted"
    )
