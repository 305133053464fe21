"""The harness itself: a fault that it stages must really happen."""

import subprocess

from support.harness import with_control


@with_control
def test_a_bad_sector_fails_the_reads_that_touch_it(lyon, control):
    path = lyon.cluster.root / "file"
    path.write_bytes(bytes(3 * 4096))
    lyon.make_unreadable(path, 4096, 4096)
    read = f"import os; os.pread(os.open('{path}', os.O_RDONLY), 100, {0 if control else 5000})"
    done = subprocess.run(["python3", "-c", read], env=lyon.env, capture_output=True, text=True)
    assert ("Input/output error" in done.stderr, lyon.sector_met.exists()) == (not control, not control)
