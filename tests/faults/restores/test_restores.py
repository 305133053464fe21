"""Nodes that start from a folder which is not as they left it."""

import hashlib
import hmac
import os
import shutil
import socket
import subprocess
import time
from collections import Counter

import pytest
from support.folders import copy, only_what_differs, show_a_generation
from support.harness import each, eventually, known_issue, need, slow, with_control
from support.injector import Disk as InjectedDisk
from support.injector import hold_the_same
from support.power import SECTOR
from support.steps import add_setting, delete_in_batches, entries, kill


def restore_in_place(backup, folder):
    """As `rsync -a --delete` would: what differs is replaced, and equal files are not touched."""
    for path in filter(lambda path: path.is_file(), backup.rglob("*")):
        (folder / path.relative_to(backup)).parent.mkdir(parents=True, exist_ok=True)
    only_what_differs(backup, folder)


@with_control
def test_a_nightly_backup_that_is_restored_after_a_crash_brings_nothing_back(new_cluster, control):
    """porto's folder is backed up while it runs, and restored in place after it has crashed. In the control it was stopped instead.
    gent is away from before the backup until after the deletions, and lyon from then on."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    kept, doomed = lyon.store("kept", 30, 1000), lyon.store("doomed", 30, 1000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    gent.stop()
    time.sleep(5)
    copy(porto.dir, backup := cluster.root / "backup")
    need(set(each(lambda path: lyon.s3("DELETE", path).status, doomed)) == {204}, "its deletions to succeed")
    lyon.stop()
    porto.stop() if control else kill(porto)
    restore_in_place(backup, porto.dir)
    gent.start()
    porto.start()
    need(eventually(lambda: gent.status() and porto.status(), 60), "both to start")
    time.sleep(8)
    wrong = gent.wrong_reads(kept | dict.fromkeys(doomed))
    assert wrong.keys() <= {503}, f"wrong reads by status, of 30 deleted objects: {wrong}"


def put_empty_objects(node, paths, connections=32):
    """Several times faster than `Node.store`, which signs with botocore and connects anew for each request."""
    key, host = node.cluster.key, f"127.0.0.1:{node.port}"

    def put_some(paths):
        statuses = Counter()
        with socket.create_connection(("127.0.0.1", node.port)) as connection, connection.makefile("rb") as replies:
            for path in paths:
                now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
                scope, secret = f"{now[:8]}/us-east-1/s3/aws4_request", f"AWS4{key.secret_key}".encode()
                for part in scope.split("/"):
                    secret = hmac.digest(secret, part.encode(), "sha256")
                headers = f"host:{host}\nx-amz-content-sha256:UNSIGNED-PAYLOAD\nx-amz-date:{now}\n"
                names = "host;x-amz-content-sha256;x-amz-date"
                request = hashlib.sha256(f"PUT\n{path}\n\n{headers}\n{names}\nUNSIGNED-PAYLOAD".encode()).hexdigest()
                signature = hmac.digest(secret, f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{request}".encode(), "sha256").hex()
                headers += f"authorization:AWS4-HMAC-SHA256 Credential={key.access_key}/{scope}, "
                headers += f"SignedHeaders={names}, Signature={signature}\ncontent-length:0\n"
                connection.sendall(f"PUT {path} HTTP/1.1\n{headers}\n".replace("\n", "\r\n").encode())
                status, length = int(replies.readline().split()[1]), 0
                while (line := replies.readline().lower()) != b"\r\n":
                    length = int(line.split(b":")[1]) if line.startswith(b"content-length") else length
                replies.read(length)
                statuses[status] += 1
        return statuses

    statuses = sum(each(put_some, [paths[at::connections] for at in range(connections)], connections), Counter())
    need(set(statuses) == {200}, f"its uploads to succeed, and got {statuses}")


@slow
@with_control
def test_restored_folders_bring_back_none_of_very_many_deleted_objects(new_cluster, control):
    """One shard's objects are all deleted and purged. Then two nodes are restored from older backups, one after the
    other and with every site up. The control has fewer objects. This takes several minutes."""
    cluster = new_cluster(partitions=1, tuning='collection_delay = "4s"')
    lyon, gent, porto = cluster.nodes
    keys = [f"k{number}" for number in range(2000 if control else 205_000)]
    put_empty_objects(lyon, [f"/photos/{key}" for key in keys])
    for node in (lyon, gent):
        need(eventually(lambda: len(entries(node)) == len(keys), 120), "third copies")
        node.stop()
        shutil.copytree(node.dir / "meta", node.dir.with_suffix(".backup"))
        node.start()
        need(eventually(cluster.is_whole, 60), f"{node.zone} to restart")
    delete_in_batches(porto, keys)
    need(eventually(lambda: not any(map(entries, cluster.nodes)), 180), "the tombstones to be purged")

    def restore(node):
        node.stop()
        node.wipe("meta")
        shutil.copytree(node.dir.with_suffix(".backup"), node.dir / "meta")
        node.start()
        time.sleep(10)
        return eventually(cluster.is_whole, 90)

    need(restore(lyon), "lyon to count again")
    kept = len(entries(lyon))
    restore(gent)
    reads = [node.wrong_reads({f"/photos/{key}": None for key in keys[-200:]}) for node in cluster.nodes]
    assert (kept, reads) == (0, [{}] * 3), (
        f"the first node to be restored kept {kept} deleted objects; after the second, 200 of them read as {reads}. "
        f"{lyon.headline()}"
    )


@with_control
def test_a_wrong_number_of_partitions_in_the_settings_gives_no_wrong_answer(new_cluster, control):
    """One bit flips in porto's cobble.toml, except in the control. The node may well refuse to start."""
    cluster = new_cluster(partitions=4096)
    lyon, _, porto = cluster.nodes
    neighbour = cluster.new_member("letters")
    porto.stop()
    settings = porto.dir / "cobble.toml"
    settings.write_text(settings.read_text().replace("partitions = 4096", f"partitions = {4096 if control else 4094}"))
    porto.start()
    eventually(lambda: porto.process.poll() is not None or cluster.is_whole(), 60)
    wrong = []
    if (listed := porto.s3("GET", "/")).status == 200 and b"<Name>photos<" not in listed.body:
        wrong.append("ListBuckets leaves out the member's bucket")
    if porto.s3("PUT", "/letters").status == 200:
        wrong.append("CreateBucket gives away the name of another member's bucket")
    if porto.s3("PUT", "/new").status == porto.s3("PUT", "/new/cat", b"meow").status == 200:
        lyon.s3("PUT", "/new", key=neighbour)
        if (read := lyon.s3("GET", "/new/cat")) != (200, b"meow"):
            wrong.append(f"at lyon another member takes a bucket that was made at porto, and its object gets {read.status}")
    assert not wrong, f"{wrong}; status says: {porto.headline()}"


@pytest.mark.parametrize("sign", ["file", "event"])
def test_a_node_counts_as_a_copy_once_its_machine_has_a_new_generation(new_cluster, sign):
    """lyon is away. A restart in the same generation, and another device's event, change nothing."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects, generation = lyon.store("small", 10, 1000), show_a_generation(porto)
    porto.restart()
    lyon.stop()

    def tell(field):
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, 15) as events:  # As the kernel would.
            events.sendto(b"change@/devices/platform/VMGENCTR:00\0ACTION=change\0" + field + b"\0", (porto.process.pid, 0))

    porto.stop()
    porto.start()
    need(eventually(porto.status, 60), "porto to start")
    tell(b"DRIVER=other")
    assert eventually(lambda: not gent.wrong_reads(objects), 60) and "was copied" not in porto.log.read_text()
    if sign == "event":
        tell(b"NEW_VMGENID=1")
    else:
        porto.stop()
        generation.write_bytes(os.urandom(16))
        porto.start()
    assert eventually(lambda: "was copied" in porto.log.read_text(), 60)
    assert gent.s3("GET", "/photos/small0").status != 200
    lyon.start()
    assert eventually(cluster.is_whole, 90) and not porto.wrong_reads(objects)


@slow
@with_control
def test_a_disk_image_that_is_rolled_back_is_exposed_by_the_node_that_remembers(new_cluster, control):
    roll_back_an_image(new_cluster, control, has_generation=False, meets_lyon=True)


@with_control
def test_a_disk_image_that_is_rolled_back_brings_no_deleted_object_back(new_cluster, control):
    roll_back_an_image(new_cluster, control, has_generation=False, is_whole_machine=False)


@slow
@pytest.mark.parametrize("doubts", [True, pytest.param(False, marks=known_issue(25, "deleted objects"))])
def test_a_whole_machine_that_is_rolled_back_brings_no_deleted_object_back(new_cluster, doubts):
    roll_back_an_image(new_cluster, control=False, has_generation=False, doubts=doubts)


@slow
def test_a_virtual_machine_that_is_rolled_back_brings_no_deleted_object_back(new_cluster):
    roll_back_an_image(new_cluster, control=False, has_generation=True)


def roll_back_an_image(new_cluster, control, has_generation, meets_lyon=False, is_whole_machine=True, doubts=False):
    """porto's file system is put back from a snapshot, except in the control. gent is away from before the snapshot until
    after the deletions. lyon is away from then on, or once it has met porto again.
    This needs real root, for a loop device."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    image, snapshot, folder = cluster.root / "image", cluster.root / "snapshot", cluster.root / "folder"

    def run(*command):
        need(subprocess.run(command, capture_output=True).returncode == 0, f"`{command[0]}` to work")

    def offline(action):
        porto.stop()
        run("umount", porto.dir)
        action()
        run("mount", "-o", "loop", image, porto.dir)
        porto.start()

    porto.stop()
    generation = has_generation and show_a_generation(porto)
    if is_whole_machine:
        porto.env["XDG_CACHE_HOME"] = porto.dir / "cache"
    if doubts:
        add_setting(porto, "doubt_every_start = true")
    porto.dir.rename(folder)
    porto.dir.mkdir()
    run("mkfs.ext4", "-d", folder, image, "1G")
    run("mount", "-o", "loop", image, porto.dir)
    try:
        porto.dir.chmod(0o700)
        porto.start()
        need(eventually(cluster.is_whole, 60), "porto to count on its new disk")
        doomed = lyon.store("doomed", 30, 1000)
        time.sleep(3)
        gent.stop()
        if doubts:  # After a restart it would wait for gent.
            run("fsfreeze", "--freeze", porto.dir)
            try:
                run("cp", "--sparse=always", image, snapshot)
            finally:
                run("fsfreeze", "--unfreeze", porto.dir)
        else:
            offline(lambda: run("cp", "--sparse=always", image, snapshot))
        need(eventually(lambda: not porto.wrong_reads(doomed), 60), "porto to restart")
        need(set(each(lambda path: lyon.s3("DELETE", path).status, doomed)) == {204}, "its deletions to succeed")
        if not meets_lyon:
            lyon.stop()

        def roll_back():
            if is_whole_machine:
                porto.lose_memory()
            if generation:
                generation.write_bytes(os.urandom(16))
            if not control:
                snapshot.rename(image)

        offline(roll_back)
        gent.start()
        need(eventually(lambda: gent.status() and porto.status(), 60), "both to start")
        if meets_lyon:
            assert eventually(cluster.is_whole, 90), gent.headline()
            lyon.stop()
        time.sleep(8)
        wrong = gent.wrong_reads(dict.fromkeys(doomed))
        assert wrong.keys() <= {503}, f"deleted objects were read with {wrong}, and gent says: {gent.headline()}"
    finally:
        porto.process.kill()
        porto.process.wait()
        subprocess.run(["umount", porto.dir])


@slow
@with_control
def test_read_errors_that_pass_do_not_turn_a_folder_into_a_copy(new_cluster, control):
    """While porto is away, gent starts once without being able to read its two records of lineage, or in the control one of them.
    At its next start the disk is sound again."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("small", 20, 1000)
    porto.stop()
    gent.stop()
    disk = InjectedDisk(gent, seed=0)
    for number, name in enumerate(["lineage"] if control else ["lineage", "lineage-spare"]):
        os.link(gent.dir / "meta" / name, cluster.root / name)  # No later file may get the same inode.
        disk.control.bad[number][:] = (gent.dir / "meta" / name).stat().st_ino, 0, SECTOR
    gent.start()
    time.sleep(15)
    need(disk.struck(), "the records to be read")
    kill(gent)
    disk.control.bad[0][:] = disk.control.bad[1][:] = 0, 0, 0
    gent.start()
    eventually(lambda: not lyon.wrong_reads(objects), 45)
    wrong = lyon.wrong_reads(objects)
    assert not wrong, f"wrong reads {wrong}: {lyon.headline()}"
