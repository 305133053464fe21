"""What a restart makes a node forget, or doubt."""

import time

from support.absences import row_of
from support.data_disks import BadDisk
from support.harness import eventually, known_issue, need, slow, with_control
from support.layouts import await_absence
from support.steps import FOUR_SITES, add_setting, kill, run


@slow
@known_issue(772, "with porto away, reads get")
@with_control
def test_a_folder_whose_modes_were_changed_serves_while_a_site_is_away(new_cluster, control):
    lyon, gent, porto = new_cluster().nodes
    objects = lyon.store("note", 20, 1000)
    porto.stop()
    gent.stop()
    if not control:
        run("chmod", "-R", "go-rwx", gent.dir)
    gent.start()
    eventually(lambda: not lyon.wrong_reads(objects), 40)
    assert not (wrong := lyon.wrong_reads(objects)), f"with porto away, reads get {wrong}"


@slow
@with_control
def test_a_node_whose_data_disk_hangs_is_replaced_although_it_keeps_restarting(new_cluster, control):
    lyon, *_, graz = new_cluster(zones=FOUR_SITES, tuning='replace_node_after = "45s"').nodes
    disk = BadDisk(graz, graz.dir / "blocks")
    graz.restart()
    disk.set("hangs")
    for _ in range(4):
        time.sleep(35)
        if not control:
            kill(graz)
            graz.start()
    assert not row_of(graz, lyon).get("in_layout"), "graz is still in the layout"


@slow
def test_the_age_of_a_late_copy_counts_the_time_before_a_restart(new_cluster):
    lyon, _, porto = new_cluster().nodes
    porto.stop()
    await_absence(porto, lyon)
    lyon.store("note", 3000, 10_000)
    time.sleep(60)
    add_setting(porto, "site_receive_mbit = 1")
    porto.start()
    late = need(eventually(lambda: lyon.status().get("late_copies"), 50), "late copies")
    assert late["seconds"] >= 60, f"the oldest has waited only {late['seconds']} s"
