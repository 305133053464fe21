"""`status` while a replica catches up, and one of the two holders tells it that it cannot give the blocks."""

import os
import time

import pytest
from support.absences import row_of
from support.harness import eventually, need, slow
from support.layouts import await_absence
from support.steps import MB, add_setting, cut_off, kill


@slow
@pytest.mark.parametrize("harm", ["bad_sectors", "cut_short", "control"])
def test_no_site_is_called_spare_once_a_holder_has_denied_its_copy(new_cluster, harm):
    """gent is cut off during an upload, and catches up over a thin line. porto's pack of it cannot be read, or is cut
    short. In the control it is deleted, which porto notices when gent asks about it."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    add_setting(gent, "site_receive_mbit = 1")
    gent.restart()
    with cut_off(gent):
        await_absence(gent, lyon)
        video = lyon.store("video", 1, 40 * MB)
        time.sleep(12)
        for pack in porto.dir.glob("blocks/*.pack"):
            if harm == "bad_sectors":
                porto.make_unreadable(pack, 0, pack.stat().st_size)
            elif harm == "cut_short":
                os.truncate(pack, 0)
            else:
                pack.unlink()
    need(eventually(lambda: row_of(gent, lyon)["up"], 30), "gent to return")
    need(eventually(lambda: any(gent.dir.glob("blocks/*.pack")), 90), "gent to fetch its first block")
    time.sleep(20)
    if lyon.status()["safety"] == "safe":
        verdict = lyon.headline()
        kill(lyon)
        await_absence(lyon, porto)
        wrong = porto.wrong_reads(video)
        assert not wrong, f"after `{verdict}` lyon is lost, and the video gets {wrong}"
