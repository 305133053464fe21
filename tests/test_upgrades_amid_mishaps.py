"""Restarts in turn and switches of the format, beside bad disks, settings and programs."""

import os
import time

import pytest
from harness import ZONES, http, run, wait_for
from programs import eventually, give_own_programs, install, install_script, needs_root, said, with_control


@pytest.mark.slow
@pytest.mark.known_issue(2250, "the node does not serve")
@needs_root
@with_control
def test_a_node_with_a_hung_data_disk_survives_a_new_release(new_cluster, programs, control):
    """A frozen file system holds its writers in the kernel, as a hung disk does. In the control it is thawed first."""
    _, this, later = programs
    cluster = give_own_programs(new_cluster(partitions=16).form(), this)
    lyon, image, second = cluster.nodes[0], cluster.dir / "image", cluster.dir / "second"
    second.mkdir()
    run("truncate", "--size", "400M", image)
    run("mkfs.ext4", "-q", image)
    lyon.stop()
    lyon.start(["unshare", "--mount", "sh", "-ec", f'mount -o loop {image} {second}; exec "$0" "$@"'])
    disk = os.open(f"/proc/{lyon.process.pid}/root{second}", os.O_RDONLY)
    freeze = lambda flag: run("fsfreeze", flag, f"/proc/self/fd/{disk}", pass_fds=[disk], check=flag == "--freeze")
    try:
        lyon.cli("disk", "add", second)
        s3, bucket = cluster.s3(), cluster.new_bucket()
        freeze("--freeze")
        wait_for("the disk to be set aside", lambda: "it has hung" in said(lyon, "disk", "list"))
        s3.put_object(Bucket=bucket, Key="photo", Body=os.urandom(300_000))
        if control:
            freeze("--unfreeze")
        install(lyon, later)
        eventually(lambda: "this node's turn" in lyon.log.read_text(), 30)
        time.sleep(3)
        assert eventually(lambda: http(f"{lyon.admin_url}/health")[0] == 200, 45), (
            f"the node does not serve: {lyon.log.read_text()[-400:]}"
        )
    finally:
        freeze("--unfreeze")
        os.close(disk)


@pytest.mark.slow
@pytest.mark.known_issue(2251, "the release has taken the disks of", by_chance=True)
@needs_root
@with_control
def test_a_release_that_cannot_use_the_data_disks_takes_one_node_only(new_cluster, programs, control):
    """The new release finds `blocks/` read-only. In the control it does not start at all."""
    _, this, later = programs
    cluster = new_cluster(partitions=32, settings='[tuning]\nwell_after = "2s"').form(ZONES * 2)
    give_own_programs(cluster, this)
    s3, bucket = cluster.s3(), cluster.new_bucket()
    for number in range(40):
        s3.put_object(Bucket=bucket, Key=str(number), Body=os.urandom(200_000))
    cluster.nodes[0].cli("wait")
    for node in cluster.nodes:
        blocks = node.dir / "blocks"
        serve = f"""exec unshare --mount sh -ec 'mount -o bind,ro {blocks} {blocks}; exec "$0" "$@"' {later} "$@" """
        install_script(node, f'[ "$1" != --version ] || exec {later} --version\n{"exit 1" if control else serve}')
    broken = lambda: [node.dir.name for node in cluster.nodes if "this node's turn" in node.log.read_text()]
    wait_for("the first restart", broken)
    assert not eventually(lambda: len(broken()) > 1, 40), f"the release has taken the disks of {broken()}"


@pytest.mark.slow
@pytest.mark.known_issue(2260, "(?s)exited:.*this node's turn")
@with_control
def test_a_slip_in_a_cap_does_not_let_a_new_release_end_the_node(new_cluster, programs, control):
    """A cap needs no restart, and the node runs on after the slip. The control has none."""
    _, this, later = programs
    lyon = give_own_programs(new_cluster(partitions=16).form(), this).nodes[0]
    file = lyon.dir / "cobble.toml"
    file.write_text(f"site_send_mbit = {'50' if control else '50 Mbit'}\n{file.read_text()}")
    time.sleep(5)
    assert lyon.health() == 200
    install(lyon, later)
    eventually(lambda: "this node's turn" in lyon.log.read_text(), 20)
    time.sleep(3)
    wait_for("the node to serve", lambda: lyon.health() == 200)


@pytest.mark.slow
@pytest.mark.known_issue(2259, "`doctor` took")
@with_control
def test_doctor_answers_while_the_installed_program_hangs(new_cluster, programs, control):
    """In the control the program fails at once."""
    lyon = give_own_programs(new_cluster(partitions=16).form(), programs[1]).nodes[0]
    install_script(lyon, "exit 1" if control else "exec sleep 40")
    wait_for("doctor to tell", lambda: "does not run there" in said(lyon, "doctor"))
    began = time.monotonic()
    assert "does not run there" in said(lyon, "doctor")
    assert (took := time.monotonic() - began) < 15, f"`doctor` took {took:.0f} s"


@pytest.mark.slow
@pytest.mark.known_issue(2255, "which answers, says")
@with_control
def test_a_forced_switch_shuts_out_no_node_that_answers(new_cluster, programs, control):
    """A node of 0.5 has joined, and is not in the layout yet. In the control it is."""
    last, this, _ = programs
    cluster = new_cluster(partitions=16, binary=last).form([*ZONES, "riga"])
    lyon, *_, riga = upgraded = list(cluster.nodes)
    oslo = cluster.add("oslo")
    if control:
        cluster.apply()
    for node in upgraded:
        node.cli("wait")
        node.stop()
        node.binary = this
        node.start()
    lyon.cli("wait")
    riga.kill()
    wait_for("oslo to answer", lambda: any(it["up"] for it in lyon.status()["nodes"] if it["zone"] == "oslo"))
    answer = said(lyon, "upgrade", "finish", "--force", "--yes")
    assert lyon.status()["format"] == 9, (
        f"{answer}and {oslo.id[:8]}, which answers, says: {time.sleep(3) or said(oslo, 'status')}"
    )


@pytest.mark.slow
@pytest.mark.known_issue(2256, "(?s)gent-1 exited:.*format 10")
@with_control
def test_the_cluster_does_not_switch_past_a_program_that_is_installed(new_cluster, programs, control):
    """0.5 has been put back on one machine. In the control its node has been restarted too."""
    last, this, _ = programs
    cluster = new_cluster(partitions=16, binary=last, settings='[tuning]\nswitch_format_after = "10m"').form()
    lyon, gent, _ = give_own_programs(cluster, this).nodes
    install(gent, last)
    if control:
        gent.stop()
        gent.start()
    else:
        wait_for("the node to notice", lambda: "Another release is installed" in said(gent, "doctor"))
    lyon.cli("settings", "set", "switch_format_after=5s")
    eventually(lambda: lyon.status()["format"] == 10, 25)
    gent.stop()
    gent.start()
