"""A disk that hangs, and a clock that is wrong, under one node."""

import os
import struct
from pathlib import Path


class Machine:
    """The disk and the clock under one node, from that node's next start on. See machine.c."""

    def __init__(self, node):
        self.hung, self.shift = node.dir.with_suffix(".hung"), node.dir.with_suffix(".shift")
        self.shift.write_bytes(bytes(24))
        library = Path(os.environ["COBBLE_SHIM"]).with_name("machine.so")
        node.env |= {"LD_PRELOAD": f"{node.env['LD_PRELOAD']} {library}"}
        node.env |= {"HUNG_DISK": self.hung, "CLOCK_SHIFT": self.shift}

    def hang_disk(self):
        self.hung.touch()

    def shift_clock(self, seconds):
        with self.shift.open("r+b") as file:
            file.write(struct.pack("qq", int(seconds // 1), int(seconds % 1 * 1e9)))

    def lose_time(self, seconds):
        """Both clocks miss the seconds for which the node is stopped, as those of a frozen virtual machine do."""
        with self.shift.open("r+b") as file:
            file.write(struct.pack("qqq", -seconds, 0, -seconds))


def restarted_on_a_machine(node):
    machine = Machine(node)
    node.restart()
    return machine
