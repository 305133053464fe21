"""The move of docs/operators/moving-in.md from MinIO, while the importer and its node are killed and a site is cut."""

import json
import random
import re
import subprocess
import threading
import time
from contextlib import closing
from datetime import UTC, datetime, timedelta

from harness import PATIENCE, ROOT, client_environment, http, run, s3_client, wait_for
from other_store import ROOT_KEY, Minio, contents, environment_for, import_buckets, import_command, proxy
from wire import MIB

OWNERS = {"photos": "ada", "backups": "ada", "website": "bob", "archive": "bob"}
LAPTOP = {"access_key_id": "Q3AM3UQ867SPQQA43P2F", "secret_access_key": "a+laptop/secret"}
GUIDE = re.findall(
    r"```sh\n(cobble import (?:accounts|buckets|finish) .*)\n```",
    (ROOT / "docs/operators/moving-in.md").read_text().split("\n## Backing up\n")[0],
)


def restic(url, key, folder, *arguments):
    environment = client_environment(url, key) | {"RESTIC_PASSWORD": "a long phrase"}
    run("restic", "--repo", f"s3:{url}/backups", "--no-cache", *arguments, cwd=folder, env=environment)


def fill(minio, folder):
    """Each member fills their own buckets, with their own key, which this returns."""
    keys = {name: {"access_key_id": name, "secret_access_key": f"{name}s-secret"} for name in ("ada", "bob")}
    for name, key in keys.items():
        own = [f"arn:aws:s3:::{bucket}{end}" for bucket in OWNERS if OWNERS[bucket] == name for end in ("", "/*")]
        statement = {"Effect": "Allow", "Action": ["s3:*"], "Resource": own}
        (folder / name).write_text(json.dumps({"Version": "2012-10-17", "Statement": [statement]}))
        minio.mc("admin", "user", "add", "old", *key.values())
        minio.mc("admin", "policy", "create", "old", name, folder / name)
        minio.mc("admin", "policy", "attach", "old", name, "--user", name)
    minio.add_service_account("ada", LAPTOP)
    ada, bob = (s3_client(minio.url, key) for key in keys.values())
    ada.create_bucket(Bucket="photos")
    ada.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
    for _ in range(150):
        photo = {"Bucket": "photos", "Key": f"2020/{random.randrange(40)}.jpg"}
        ada.put_object(**photo, Body=random.randbytes(random.choice([900, 70_000])), ContentType="image/jpeg")
        if random.random() < 0.1:
            ada.delete_object(**photo)
    (folder / "data").mkdir()
    (folder / "data/large").write_bytes(random.randbytes(20 * MIB))
    restic(minio.url, LAPTOP, folder, "init")
    restic(minio.url, LAPTOP, folder, "backup", "data")
    bob.create_bucket(Bucket="website")
    for page in ("index", *range(50)):
        bob.put_object(Bucket="website", Key=f"{page}.html", Body=f"<h1>{page}</h1>", ContentType="text/html")
    minio.mc("anonymous", "set", "download", "old/website")
    bob.create_bucket(Bucket="archive", ObjectLockEnabledForBucket=True)
    lock = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": datetime.now(UTC) + timedelta(days=9)}
    for year in range(10):
        bob.put_object(Bucket="archive", Key="minutes", Body=str(year), **lock)
    return keys


class Dam:
    """Lets so many bodies through, and holds the others back until it is told."""

    def __init__(self):
        self.left, self.is_full, self.changed = 0, False, threading.Condition()

    def __call__(self, method, path, status, body):
        if method == "GET" and path.startswith("/photos/"):
            with self.changed:
                self.is_full |= self.left == 0
                self.changed.wait_for(lambda: self.left > 0, PATIENCE)
                self.left -= 1
        return status, body

    def let_through(self, count):
        with self.changed:
            self.left, self.is_full = count, False
            self.changed.notify_all()


def test_a_collective_moves_in(new_cluster, tmp_path):
    cluster, dam = new_cluster().form(), Dam()
    lyon, gent, porto = cluster.nodes
    (tmp_path / "minio").mkdir()
    with closing(Minio(tmp_path / "minio")) as minio, proxy(minio, dam) as url:
        old_keys, export = fill(minio, tmp_path), minio.export_accounts()
        options = {"env": environment_for(ROOT_KEY), "stdin": subprocess.DEVNULL}

        def as_in_the_guide(command, *more):
            command = command.replace("https://minio.example.org", url).replace("old-iam-info.zip", str(export))
            return gent.cli(*command.split()[1:], *more, **options).stdout

        def begin(bodies):
            dam.let_through(bodies)
            command = import_command(lyon, url, "photos", "backups")
            importer = subprocess.Popen(command, stderr=subprocess.PIPE, text=True, **options)
            wait_for("the importer to be held up", lambda: dam.is_full and dam.left == 0)
            return importer

        look_at_accounts, accounts, dry_run, copy, finish = GUIDE
        assert "bucket photos: ada owns it" in as_in_the_guide(look_at_accounts)
        as_in_the_guide(accounts, "--yes")
        assert "photos: new; would copy" in as_in_the_guide(dry_run)
        importer = begin(20)
        assert any(re.search(r"of \d+ changes, .* left", line) for line in importer.stderr)
        importer.kill()
        importer = begin(45)
        lyon.kill()
        assert importer.wait() == 1 and "run it again to resume" in importer.stderr.read()
        lyon.start()
        lyon.wait_ready()
        importer = begin(45)
        porto.freeze()
        dam.let_through(10**6)
        assert importer.wait(3 * PATIENCE) == 0, importer.stderr.read()
        porto.thaw()
        import_buckets(gent, url, "website", "archive")

        # Members have gone on using the old store.
        (tmp_path / "data/later").write_bytes(random.randbytes(MIB))
        restic(minio.url, LAPTOP, tmp_path, "backup", "data")
        minio.s3.delete_object(Bucket="photos", Key="2020/7.jpg")
        as_in_the_guide(copy)
        summaries = [json.loads(line)["bucket"] for line in import_buckets(gent, url, "--json").stdout.splitlines()]
        assert [it["copied"] + it["deleted"] + it["updated"] for it in summaries] == [0] * len(OWNERS)
        as_in_the_guide(finish, "--yes")

        settings = {"TYPE": "s3", "PROVIDER": "Minio", "ENDPOINT": minio.url} | {
            k.upper(): v for k, v in ROOT_KEY.items()
        }
        old = {f"RCLONE_CONFIG_OLD_{name}": value for name, value in settings.items()}
        for bucket, owner in OWNERS.items():
            environment = client_environment(porto.s3_url, old_keys[owner]) | old
            for how in ([], ["--download"]):
                run("rclone", "check", *how, f"old:{bucket}", f"cobble:{bucket}", env=environment)
            assert contents(cluster.s3(porto, old_keys[owner]), bucket) == contents(minio.s3, bucket)
    assert http(f"{porto.s3_url}/website/index.html") == (200, "<h1>index</h1>")
    restic(porto.s3_url, LAPTOP, tmp_path, "backup", "data")
    restic(porto.s3_url, LAPTOP, tmp_path, "check", "--read-data")
    restic(porto.s3_url, LAPTOP, tmp_path, "restore", "latest", "--target", "restored")
    run("diff", "-r", tmp_path / "data", tmp_path / "restored/data")


def test_an_import_keeps_to_the_sites_cap_while_members_are_served(new_cluster, tmp_path):
    cluster, mbit = new_cluster().form(), 16
    lyon, s3, own = cluster.nodes[0], cluster.s3(), cluster.new_bucket()
    settings = lyon.dir / "cobble.toml"
    settings.write_text(f"site_send_mbit = {mbit}\n{settings.read_text()}")
    wait_for("the cap", lambda: "cap is set" in lyon.log.read_text())
    (tmp_path / "minio").mkdir()
    with closing(Minio(tmp_path / "minio")) as minio:
        for bucket, size, count in (("small", 16_000, 800), ("large", 2 * MIB, 6)):
            minio.s3.create_bucket(Bucket=bucket)
            for number in range(count):
                minio.s3.put_object(Bucket=bucket, Key=str(number), Body=random.randbytes(size))
            command, began = import_command(lyon, minio.url, "--owner", "tests", bucket), time.monotonic()
            importer = subprocess.Popen(command, env=environment_for(ROOT_KEY))
            while importer.poll() is None:
                s3.put_object(Bucket=own, Key="note", Body=b"served")
                time.sleep(0.1)
            # Each byte must leave the site once. A busy machine only makes that take longer.
            assert importer.returncode == 0 and time.monotonic() - began > 0.8 * size * count * 8 / (mbit * 1e6)
