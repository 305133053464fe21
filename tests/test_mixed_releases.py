"""Keys, grants, quotas and versions work while some nodes run the last release."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import permutations, product

from botocore.exceptions import ClientError
from harness import COBBLE, wait_for
from stored_data import switch_format
from test_accounts import buckets, everywhere
from test_versions import put, set_versioning, versions
from wire import read, refused

HELD_BACK = "newest_format = 0"


def previous_release(new_cluster):
    """Without COBBLE_PREVIOUS this release stands in, held to its oldest format."""
    previous = os.environ.get("COBBLE_PREVIOUS")
    settings = "" if previous else f"[tuning]\n{HELD_BACK}"
    return new_cluster(partitions=16, settings=settings, binary=previous or COBBLE).form()


def upgrade(cluster, node):
    node.stop()
    file, node.binary = node.dir / "cobble.toml", COBBLE
    file.write_text(file.read_text().replace(HELD_BACK, ""))
    node.start()
    cluster.wait_ready()


def test_rights_and_versions_hold_at_every_step_of_a_rolling_upgrade(new_cluster):
    cluster = previous_release(new_cluster)
    lyon, _, porto = cluster.nodes
    ada, guest = cluster.new_key("ada"), cluster.new_key("guest")
    cluster.s3(key=ada).create_bucket(Bucket="of-ada")
    put(cluster.s3(key=ada), "of-ada", "k", b"hers")
    lyon.cli("bucket", "grant", "of-ada", guest["access_key_id"], "--read")
    lyon.cli("key", "quota", ada["access_key_id"], "--objects", 1)
    bucket = set_versioning(cluster.s3(), cluster.new_bucket())
    written = []
    lock = {"Bucket": bucket, "ObjectLockConfiguration": {"ObjectLockEnabled": "Enabled"}}

    def check():
        for node in cluster.nodes:
            assert buckets(cluster.s3(node, ada)) == ["of-ada"]
            assert read(cluster.s3(node, guest), "of-ada", "k") == b"hers"
            with refused("AccessDenied"):
                put(cluster.s3(node, guest), "of-ada", "k")
            written.insert(0, ("k", put(cluster.s3(node), bucket, "k", node.zone.encode())))
            assert all(versions(cluster.s3(other), bucket) == written for other in cluster.nodes)

            doomed = node.json("key", "create", f"doomed-{len(written)}")
            assert everywhere(cluster, doomed) == {True}
            node.cli("key", "revoke", doomed["access_key_id"])
            assert everywhere(cluster, doomed) == {False}
            with refused("QuotaExceeded"):
                put(cluster.s3(node, ada), "of-ada", "more")

    wait_for("it to be counted", lambda: lyon.json("account", "show", "ada")["usage"]["objects"] == 1)
    for node in cluster.nodes:
        upgrade(cluster, node)
        check()

    switch_format(cluster)
    check()
    put(cluster.s3(), bucket, "cold", StorageClass="STANDARD_IA")
    assert cluster.s3(porto).head_object(Bucket=bucket, Key="cold")["StorageClass"] == "STANDARD_IA"
    cluster.s3().put_object_lock_configuration(**lock)
    oldest = {"Bucket": bucket, "Key": "k", "VersionId": written[-1][1]}
    cluster.s3(porto).put_object_legal_hold(**oldest, LegalHold={"Status": "ON"})
    with refused("AccessDenied"):
        cluster.s3().delete_object(**oldest)


def race_for_an_upload(bucket, key, gateways, aborts, head_start):
    """Begins an upload. The function returned completes it through one gateway, while another repeats or aborts it."""
    (first, second), name = gateways, {"Bucket": bucket, "Key": key}
    upload = name | {"UploadId": second.create_multipart_upload(**name)["UploadId"]}
    part = {"PartNumber": 1, "ETag": first.upload_part(**upload, PartNumber=1, Body=b"uploaded")["ETag"]}

    def end(s3, aborts, delay):
        time.sleep(max(0, delay))
        try:
            if aborts:
                return bool(s3.abort_multipart_upload(**upload))
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
        except ClientError as error:
            if error.response["Error"]["Code"] != "NoSuchUpload":
                raise
            return False
        return True

    def race():
        with ThreadPoolExecutor(1) as pool:
            completion, has_won = pool.submit(end, first, False, -head_start), end(second, aborts, head_start)
            is_aborted = aborts and has_won
            if not is_aborted:
                assert read(second, bucket, key) == b"uploaded"
                second.delete_object(**name)
            assert completion.result() != is_aborted and (aborts or has_won)
        with refused("NoSuchKey"):
            read(first, bucket, key)
        return is_aborted

    return race


def test_an_upload_takes_effect_once_or_never_between_gateways_of_both_releases(new_cluster):
    """Each round's uploads are begun before a step of the upgrade, and ended after it."""
    cluster = previous_release(new_cluster)
    bucket, clients = cluster.new_bucket(), [cluster.s3(node) for node in cluster.nodes]
    cases = list(product(permutations(clients, 2), [False, True], [-0.02, -0.003, 0, 0.003, 0.01, 0.03]))
    for step, node in enumerate([*cluster.nodes, None]):
        races = [race_for_an_upload(bucket, f"{step}/{number}", *case) for number, case in enumerate(cases)]
        if node:
            upgrade(cluster, node)
        else:
            switch_format(cluster)
        with ThreadPoolExecutor(4) as pool:
            print(sum(pool.map(lambda race: race(), races)), "aborted")
        assert all("Uploads" not in s3.list_multipart_uploads(Bucket=bucket) for s3 in clients)


def test_a_loss_is_accepted_while_its_holders_run_the_last_release(new_cluster):
    cluster = previous_release(new_cluster)
    lyon, *lost = cluster.nodes
    bucket = cluster.new_bucket()
    put(cluster.s3(lyon), bucket, "k", b"kept")
    wait_for("lyon's copy", lyon.entries)
    upgrade(cluster, lyon)
    for node in lost:
        node.stop()
        shutil.rmtree(node.dir / "meta")
    accept = lambda: lyon.cli("layout", "accept-loss", "--yes", check=False)
    for node in lost:
        node.start()
    wait_for("an accepted loss", lambda: "Accepted" in accept().stdout)
    cluster.wait_ready()
    assert read(cluster.s3(lost[0]), bucket, "k") == b"kept"


def test_an_empty_disk_of_the_last_release_refills_from_upgraded_nodes(new_cluster):
    """It begins in a format that this release does not read."""
    cluster = previous_release(new_cluster)
    lyon, *upgraded = cluster.nodes
    bucket = cluster.new_bucket()
    put(cluster.s3(lyon), bucket, "k", b"kept")
    for node in upgraded:
        upgrade(cluster, node)
    lyon.stop()
    shutil.rmtree(lyon.dir / "meta")
    lyon.start()
    cluster.wait_ready()
    upgraded[0].stop()
    assert read(cluster.s3(lyon), bucket, "k") == b"kept"
