"""Emulated machines that hold only Debian's kernel, BusyBox and the program.

QEMU's emulation of a single program will not do. It does not pass on `TCP_INFO`, without which a node serves no client.
"""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import TARGET, run, wait_for

DOWNLOADS = TARGET / "guests"
# A Core 2 has no SSE4.2, AES or AVX.
MACHINES = {
    "amd64": ("qemu-system-x86_64 -cpu core2duo", "ttyS0"),
    "arm64": ("qemu-system-aarch64 -machine virt -cpu cortex-a53", "ttyAMA0"),
}
MODULES = "virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci failover net_failover virtio_net"
# These processors make no random numbers, for which the kernel would wait for minutes.
MODULES += " rng-core virtio-rng"
# Each line that the test sends is a command. The address is the one that QEMU's own network expects.
INIT = f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev /data
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev; mount -t tmpfs data /data
for module in {MODULES}; do [ ! -e /$module.ko ] || insmod /$module.ko; done
ip link set lo up; ip link set eth0 up; ip address add 10.0.2.15/24 dev eth0
stty -echo; echo booted
while read -r command; do eval "$command"; done
"""


def download(architecture: str) -> None:
    """Changes nothing in the system's packages."""
    if (unpacked := DOWNLOADS / architecture).exists():
        return
    shutil.rmtree(work := DOWNLOADS / "work", ignore_errors=True)
    (work / "lists/partial").mkdir(parents=True)
    apt = (f"-oAPT::Architectures::={architecture}", f"-oDir::State::Lists={work}/lists", f"-oDir::Cache={work}")
    run("apt-get", *apt, "update")
    needs = run("apt-cache", *apt, "depends", f"linux-image-cloud-{architecture}:{architecture}").stdout.split()
    kernel = needs[needs.index("Depends:") + 1].split(":")[0]
    run("apt-get", *apt, "download", f"{kernel}:{architecture}", f"busybox-static:{architecture}", cwd=work)
    for package in work.glob("*.deb"):
        run("dpkg-deb", "--extract", package, work / "root")
    (work / "root").rename(unpacked)
    shutil.rmtree(work)


class Guest:
    def __init__(self, process: subprocess.Popen[bytes], console: Path) -> None:
        self.process, self.console, self.commands = process, console, 0

    def run(self, command: str) -> str:
        """Returns what it printed."""
        assert self.process.stdin
        self.commands += 1
        begin, end = f"<{self.commands}>", f"</{self.commands}>"
        self.process.stdin.write(f"echo '{begin}'; {command}; echo \"{end}$?.\"\n".encode())
        self.process.stdin.flush()
        wait_for(command, lambda: "." in self.console.read_text().partition(end)[2], 300)
        output, _, status = self.console.read_text().partition(begin)[2].partition(end)
        assert status.startswith("0."), output
        return output


@contextmanager
def booted(architecture: str, program: Path, ports: list[int], folder: Path) -> Iterator[Guest]:
    """The guest reaches nothing outside. Its `ports` are forwarded from the same ones on the loopback."""
    system, root, console = DOWNLOADS / architecture, folder / "root", folder / "console"
    (root / "bin").mkdir(parents=True)
    shutil.copy(program, root / "bin/cobble")
    shutil.copy(next(system.glob("**/bin/busybox")), root / "bin")
    for module in system.glob("**/*.ko"):
        if module.stem in MODULES.split():
            shutil.copy(module, root)
    (root / "init").write_text(INIT)
    (root / "init").chmod(0o755)
    run("sh", "-c", "find . | cpio --quiet --create --format newc >../initrd", cwd=root)
    machine, serial = MACHINES[architecture]
    network = "user,model=virtio-net-pci,restrict=on" + "".join(f",hostfwd=tcp:127.0.0.1:{it}-:{it}" for it in ports)
    boot = ["-kernel", str(next(system.glob("boot/vmlinuz*"))), "-initrd", str(folder / "initrd")]
    command = [*machine.split(), *"-m 3G -smp 4 -display none -serial stdio -no-reboot".split(), *boot]
    command += ["-device", "virtio-rng-pci", "-nic", network, "-append", f"console={serial} quiet panic=-1"]
    with console.open("w") as output, subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output) as process:
        try:
            wait_for("the guest to boot", lambda: "booted" in console.read_text(), 300)
            yield Guest(process, console)
        finally:
            process.kill()
            print(console.read_text())


if __name__ == "__main__":
    for name in MACHINES:
        download(name)
