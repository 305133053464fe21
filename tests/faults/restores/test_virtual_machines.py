"""A node in a virtual machine that has a generation id. QEMU emulates it, so it needs no KVM.

It needs the packages qemu-system-x86, cpio, busybox-static and linux-image-amd64. The last two may also be unpacked
with `dpkg-deb -x` into a folder that GUEST_FILES names. The guest keeps all its files in memory.
"""

import os
import re
import shutil
import socket
import subprocess
import time
import uuid
from contextlib import ExitStack
from pathlib import Path

import pytest
from support.harness import eventually, need, slow, with_control
from support.packages import needs_program
from support.steps import add_setting, run

HOST, GUEST = "10.9.0.1", "10.9.0.2"
FILES = Path(os.environ.get("GUEST_FILES", "/"))
KERNEL = max(FILES.glob("boot/vmlinuz-*"), default=None)
UNIT = (Path(__file__).parents[3] / "packaging/cobble.service").read_text()
BEFORE_THE_START = "\n".join(re.findall(r"(?m)^ExecStartPre=-\+(.*)", UNIT))
INIT = f"""#!/busybox sh
/busybox mkdir -p /proc /sys /dev
/busybox mount -t proc proc /proc
/busybox mount -t sysfs sys /sys
/busybox mount -t devtmpfs dev /dev
/busybox insmod /e1000.ko
/busybox insmod /qemu_fw_cfg.ko
/busybox ip link set lo up
/busybox ip address add {GUEST}/24 dev eth0
/busybox ip link set eth0 up
/busybox mkdir /disk
/busybox mount -t tmpfs -o size=4000G,mode=700 disk /disk
/busybox cp -a /node/. /disk
/busybox mkdir -p /bin /etc
/busybox --install /bin
echo cobble:x:100:100::/:/bin/sh >/etc/passwd
echo cobble:x:100: >/etc/group
chown -R cobble /disk
{BEFORE_THE_START}
su cobble -c "/cobble serve --dir /disk"
"""


def listen_at(node, address):
    settings = node.dir / "cobble.toml"
    settings.write_text(re.sub(r'(?m)^listen = "127.0.0.1', f'listen = "{address}', settings.read_text()))


class Guest:
    def __init__(self, node, cleanup, has_generation_file):
        self.root, self.process = node.cluster.root, None
        run("ip", "tuntap", "add", "guest", "mode", "tap")
        run("ip", "address", "add", f"{HOST}/24", "dev", "guest")
        self.connect()
        for other in node.cluster.nodes:
            other.stop()
            listen_at(other, GUEST if other is node else HOST)
        if has_generation_file:
            add_setting(node, 'generation_file = "/sys/firmware/qemu_fw_cfg/by_name/etc/vmgenid_guid/raw"')
        for other in node.cluster.nodes:  # Each must know of one other at its new address.
            peers = other.dir / "peers"
            peers.write_text(peers.read_text().replace("127.0.0.1", HOST))
            if other is not node:
                other.start()

        shutil.copytree(node.dir, (tree := self.root / "guest") / "node")
        run("strip", "-o", tree / "cobble", os.environ["COBBLE"])
        (tree / "cobble").chmod(0o755)
        libraries = re.findall(r"/\S+", subprocess.run(["ldd", tree / "cobble"], capture_output=True, text=True).stdout)
        run("cp", "--parents", "--dereference", *libraries, tree)
        modules = FILES / "lib/modules" / KERNEL.name.removeprefix("vmlinuz-")
        run("cp", FILES / "bin/busybox", *modules.rglob("e1000.ko"), *modules.rglob("qemu_fw_cfg.ko"), tree)
        (tree / "init").write_text(INIT)
        (tree / "init").chmod(0o755)
        run("sh", "-c", f"cd {tree} && find . | cpio --quiet -o -H newc >../initrd")
        cleanup.callback(self.end)
        self.boot()

    def boot(self, *flags):
        """Each start of QEMU gets a new generation id."""
        (self.root / "monitor").unlink(missing_ok=True)
        command = [
            "qemu-system-x86_64",
            "-accel",
            "tcg",
            "-cpu",
            "max",
            "-m",
            "1024",
            "-nodefaults",
            "-display",
            "none",
        ]
        command += ["-kernel", KERNEL, "-initrd", "initrd", "-append", "console=ttyS0", "-serial", "file:console"]
        command += ["-device", f"vmgenid,guid={uuid.uuid4()}", "-monitor", "unix:monitor,server,nowait"]
        command += [
            "-netdev",
            "tap,id=line,ifname=guest,script=no,downscript=no",
            "-device",
            "e1000,netdev=line,romfile=",
        ]
        self.process = subprocess.Popen([*command, *flags], cwd=self.root, stdin=subprocess.DEVNULL)

    def ask(self, command):
        folder = os.open(self.root, os.O_RDONLY)  # The whole path may be too long for a socket.
        with socket.socket(socket.AF_UNIX) as monitor:
            monitor.settimeout(120)
            monitor.connect(f"/proc/self/fd/{folder}/monitor")
            os.close(folder)
            monitor.sendall(f"{command}\n".encode())
            said = b""
            while said.count(b"(qemu) ") < 2:
                said += need(monitor.recv(65536), "QEMU to answer")
        return said.decode()

    def save(self):
        """Takes a snapshot of its memory, and lets it go on."""
        self.ask("migrate_set_parameter max-bandwidth 10G")
        self.ask('migrate "exec:cat >snapshot"')
        need(eventually(lambda: "status: completed" in self.ask("info migrate"), 60), "a snapshot")
        self.ask("cont")

    def resume_without_network(self):
        self.end()
        run("ip", "link", "set", "guest", "down")
        self.boot("-incoming", "exec:cat snapshot")

    def connect(self):
        run("ip", "link", "set", "guest", "up")

    def console(self):
        console = self.root / "console"
        return console.read_text(errors="replace") if console.exists() else ""

    def end(self):
        self.process.kill()
        self.process.wait()
        print(self.console()[-1200:])


@slow
@needs_program("qemu-system-x86_64")
@pytest.mark.skipif(not KERNEL, reason="there is no kernel for the guest")
@with_control
def test_a_virtual_machine_that_is_resumed_with_a_new_generation_id_brings_no_deleted_object_back(new_cluster, control):
    """porto runs under QEMU, on Debian's kernel, as the package's user. It is resumed from a snapshot of its memory
    with no network, as the guide says. In the control it also has `generation_file`."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("small", 20, 1000)
    with ExitStack() as cleanup:
        guest = Guest(porto, cleanup, has_generation_file=control)
        need(
            eventually(lambda: lyon.status().get("safety") == "safe" and "serving" in guest.console(), 120),
            "porto to serve",
        )
        gent.stop()
        need(eventually(lambda: not lyon.wrong_reads(objects), 60), "two nodes to serve")
        guest.save()
        for path in objects:
            need(eventually(lambda: lyon.s3("DELETE", path).status == 204, 60), "its deletions")
        lyon.stop()

        guest.resume_without_network()
        need(eventually(lambda: "virtual machine fork" in guest.console(), 30), "Linux to see the new id")
        time.sleep(10)
        guest.connect()
        gent.start()
        is_back = eventually(lambda: gent.s3("GET", "/photos/small0").status == 200, 30)
        assert not is_back, f"deleted objects, by status: {gent.wrong_reads(dict.fromkeys(objects))}"
        lyon.start()
        assert eventually(lambda: not gent.wrong_reads(dict.fromkeys(objects)), 60)
