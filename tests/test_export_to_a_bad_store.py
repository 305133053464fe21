"""An export ends well only if its files are there, whatever its disk or its store does."""

import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler
from urllib.parse import parse_qs, urlsplit

import pytest
from backups import LARGE, attempt, begun, blank_cluster, export, nightly, said
from exported import MIB, cli, restore
from harness import PATIENCE, run, wait_for
from other_store import Minio, proxy, serving

with_control = pytest.mark.parametrize("control", [False, True], ids=["trigger", "control"])


@contextmanager
def plain_store(heeds_conditions, before_put):
    """A store in memory. If `before_put` is true of a path, a proxy answers with a page of its own."""
    files, lock = {}, threading.Lock()

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(self, *_):
            pass

        def reply(self, status, body=b""):
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_HEAD(self):
            self.reply(200)

        def do_DELETE(self):
            files.pop(self.path, None)
            self.reply(204)

        def do_PUT(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if before_put(self.path):
                return self.reply(200, b"<p>We will be back soon.")
            with lock:
                is_refused = heeds_conditions and "If-None-Match" in self.headers and self.path in files
                is_refused or files.update({self.path: body})
            self.reply(412 if is_refused else 200)

        def do_GET(self):
            path, query = urlsplit(self.path).path, parse_qs(urlsplit(self.path).query, keep_blank_values=True)
            if "list-type" in query:
                start = f"{path.rstrip('/')}/{query['prefix'][0]}"
                names = sorted({it[len(start) :].split("/")[0] for it in list(files) if it.startswith(start)})
                items = "".join(f"<Contents><Key>{query['prefix'][0]}{it}</Key></Contents>" for it in names)
                return self.reply(
                    200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{items}</ListBucketResult>".encode()
                )
            if path not in files:
                return self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
            first, last = map(int, self.headers.get("Range", f"bytes=0-{1 << 40}")[6:].split("-"))
            self.reply(206 if "Range" in self.headers else 200, files[path][first : last + 1])

    with serving(Handler) as url:
        yield f"{url}/backup"


@pytest.mark.parametrize("dropped", [{0}, {1}, {2}, {3}, {0, 1, 2, 3}, range(1000)], ids=str)
def test_a_file_that_a_proxy_has_swallowed_is_written_again(cluster, s3, bucket, dropped):
    """The first four are the accounts, a pack, the bucket's page and the list of buckets."""
    s3.put_object(Bucket=bucket, Key="photo", Body=os.urandom(100_000))
    puts = iter(range(1000))
    with plain_store(True, lambda path: "/data/" in path and next(puts) in dropped) as place:
        done = attempt(cluster.nodes[0], "export", "--to", place, bucket)
        checked = attempt(cluster.nodes[0], "export", "--to", place, "--verify")
    if len(dropped) < 1000:
        assert done.returncode == 0 and "1 version" in checked.stdout, said(done) + said(checked)
    else:
        assert "does not keep all" in done.stderr and "no run of this export has ended" in checked.stderr


@with_control
def test_two_exports_that_end_together_leave_a_whole_backup(new_cluster, control):
    """One's last request is held up until the other has ended. Only the control's store heeds If-None-Match."""
    cluster, has_come, may_go = new_cluster(partitions=16).form(), threading.Event(), threading.Event()
    s3, bucket, (lyon, gent, _) = cluster.s3(), cluster.new_bucket(), cluster.nodes

    def hold_the_first(path):
        if path.endswith("runs/000002") and not has_come.is_set():
            has_come.set()
            may_go.wait(PATIENCE)

    with plain_store(control, hold_the_first) as place, ThreadPoolExecutor(1) as pool:
        s3.put_object(Bucket=bucket, Key="old", Body=b"old")
        export(cluster, place)
        s3.put_object(Bucket=bucket, Key="new", Body=b"new")
        slower = pool.submit(nightly, lyon, place)
        assert has_come.wait(PATIENCE)
        # Only the slower run leads to its pack.
        s3.delete_object(Bucket=bucket, Key="old")
        quicker = nightly(gent, place)
        may_go.set()
        slower, checked = slower.result(), attempt(lyon, "export", "--to", place, "--verify")
    assert quicker.returncode == 0 and f"Deleted {int(control)} old run" in quicker.stdout, said(quicker)
    assert checked.returncode == 0, f"the slower run: {said(slower)}\nThe check: {said(checked)}"


def test_an_export_does_not_begin_anew_on_a_bare_mount_point(cluster, bucket, tmp_path):
    (mount := tmp_path / "backup").mkdir()
    place = mount / "cobble"
    export(cluster, place, bucket)
    assert "Run 2" in export(cluster, place, bucket)
    mount.rename(tmp_path / "on-the-disk")
    mount.mkdir()
    done = attempt(cluster.nodes[0], "export", "--to", place, bucket)
    assert done.returncode == 1 and "mount its disk" in done.stderr and not place.exists(), said(done)
    assert "Run 1" in export(cluster, place, bucket, "--adopt")


@pytest.mark.parametrize("case", ["unmounted", "mounted_again", "control"])
def test_a_run_that_ends_well_is_whole_although_its_disk_was_unmounted(cluster, s3, bucket, tmp_path, case):
    """`--to` is a mount point. Renaming stands in for `umount --lazy`."""
    node, disk = cluster.nodes[0], tmp_path / "disk"
    for number in range(40):
        s3.put_object(Bucket=bucket, Key=f"{number:02}", Body=os.urandom(LARGE))

    def stop_between_files(process, count):
        while process.poll() is None:
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.05)
            if len(list(place.glob("data/*/*.0"))) >= count and not list(place.rglob("*.part")):
                return
            process.send_signal(signal.SIGCONT)
            time.sleep(0.002)

    def add_folders(source, target):
        """A write that has just made its folder would otherwise fail."""
        for folder in source.glob("data/*"):
            (target / "data" / folder.name).mkdir(parents=True, exist_ok=True)

    # A run may also fail, which is right. So it gets several chances not to, each at a new place.
    for place in (tmp_path / f"backup-{number}" for number in range(4)):
        place.mkdir()
        with begun(node, "export", "--to", place, "--no-accounts", bucket) as process:
            stop_between_files(process, 1)
            if case != "control":
                place.rename(disk)
                place.mkdir()
                add_folders(disk, place)
            process.send_signal(signal.SIGCONT)
            if case == "mounted_again":
                stop_between_files(process, 1)
                add_folders(place, disk)
                shutil.rmtree(place)
                disk.rename(place)
                process.send_signal(signal.SIGCONT)
            told = process.communicate(timeout=PATIENCE)[0]
        if disk.exists():
            shutil.rmtree(place)
            disk.rename(place)
        checked = node.cli("export", "--to", place, "--verify", check=False, env={})
        assert process.returncode != 0 or checked.returncode == 0, f"{told}but --verify gives {said(checked)}"
        assert process.returncode == 0 or case != "control", told
        shutil.rmtree(place)


@with_control
def test_a_full_run_resumes_after_a_kill(cluster, s3, bucket, tmp_path, control):
    """The control is a first run without --full."""
    count, written = 60, []
    for number in range(count):
        s3.put_object(Bucket=bucket, Key=f"{number:02}", Body=os.urandom(LARGE))

    def slowly(method, path, status, text):
        if method == "PUT":
            time.sleep(0.5 * path.endswith(".0"))
            written.append(path)
        return status, text

    def packs():
        return sum(path.endswith(".0") for path in written)

    with closing(Minio(tmp_path)) as minio, proxy(minio, slowly) as url:
        command = ["export", "--to", f"{url}/backups", "--no-accounts", bucket, *["--full"] * (not control)]
        with begun(cluster.nodes[0], *command):
            wait_for("a checkpoint", lambda: packs() >= 30 and written[-1].endswith("unfinished") or packs() >= 48)
        assert any(path.endswith("unfinished") for path in written) and packs() < count, "a kill after a checkpoint"
        time.sleep(2)
        written.clear()
        cli(cluster.nodes[0], *command)
        assert packs() < count


@with_control
def test_a_full_disk_gets_room_by_keeping_fewer_runs(cluster, s3, bucket, tmp_path, control):
    """In the control the disk has room for one run more."""
    size = 50 if control else 40
    if run("mount", "-t", "tmpfs", "-o", f"size={size}m", "none", tmp_path, check=False).returncode != 0:
        pytest.skip("it needs the right to mount")
    try:
        for _ in range(4):
            s3.put_object(Bucket=bucket, Key="dump", Body=os.urandom(9 * MIB))
            export(cluster, tmp_path, bucket)
        s3.put_object(Bucket=bucket, Key="dump", Body=os.urandom(9 * MIB))
        done = nightly(cluster.nodes[0], tmp_path, bucket)
        assert done.returncode == 0 and ("to make room" in done.stdout) != control, said(done)
        assert "Run 5 is intact" in export(cluster, tmp_path, "--verify")
    finally:
        run("umount", tmp_path)


@with_control
def test_a_domain_does_not_pass_to_another_members_bucket_of_the_same_name(new_cluster, tmp_path, control):
    """Amid a run Ada deletes her bucket, and Eve joins and takes its name. In the control that is before the run."""
    old, it = new_cluster().form(), {"Bucket": "www"}
    node, ada = old.nodes[0], old.s3()
    # A run takes eight buckets at once, in the order of their names.
    for name in (f"busy-{number}" for number in range(8)):
        ada.create_bucket(Bucket=name)
        for key in "abcd":
            ada.put_object(Bucket=name, Key=key, Body=os.urandom(LARGE))
    ada.create_bucket(**it)
    cli(node, "bucket", "domain", "www", "ada.example.org")

    def change_hands():
        ada.delete_bucket(**it)
        old.s3(key=old.new_key("eve")).create_bucket(**it)
        assert not node.json("bucket", "show", "www")["domains"], "a bucket without a domain"

    if control:
        change_hands()
    with begun(node, "export", "--to", tmp_path) as process:
        while len(list(tmp_path.glob("data/*/*.0"))) < 2 and process.poll() is None:
            time.sleep(0.001)
        process.send_signal(signal.SIGSTOP)
        assert not list(tmp_path.glob("data/*/*.page")), "a pause before any bucket has ended"
        if not control:
            change_hands()
        process.send_signal(signal.SIGCONT)
        assert process.wait(PATIENCE) == 0, "a run"
    new = blank_cluster(new_cluster)
    restore(new.nodes[0], tmp_path)
    shown = new.nodes[0].json("bucket", "show", "www")
    assert not shown["domains"], f"{shown['owner']} has {shown['domains']}"
