"""Uploads through a site whose line is thin, by clients on the site's own network."""

import os
import re
import time
from contextlib import suppress

import pytest
from support.harness import eventually, known_issue, need, slow
from support.homes import AWS, MIB, Home, aws, boto3
from support.steps import done

GUIDES_TIMEOUTS = ["--cli-connect-timeout", "5", "--cli-read-timeout", "15"]


def rclone(folder, *flags):
    return ["rclone", "copy", *flags, folder, f":s3:photos/{folder.name}"]


def test_uploads_that_take_longer_than_their_clients_timeout_arrive_at_the_first_attempt(new_cluster):
    """The line needs 40 s for the twelve parts."""
    home = Home(new_cluster, 20)
    home.env["AWS_MAX_ATTEMPTS"] = "1"
    folders = [home.folder(name, 1, 48) for name in "ab"]
    home.run_at_once([aws(folder, "--cli-connect-timeout", 15, "--cli-read-timeout", 15) for folder in folders], 96)
    home.check_stored(folders)


@pytest.mark.parametrize("request_", ["upload", "copy"])
def test_nothing_more_is_sent_for_a_client_that_has_left(new_cluster, request_):
    """The line would need 25 s for the body."""
    home, body = Home(new_cluster, 4, by_setting=True), os.urandom(12 * MIB)
    if request_ == "copy":
        home.store_elsewhere("/photos/source", body)
        upload = re.search(rb"<UploadId>(.*?)<", done(home.other.s3("POST", "/photos/film?uploads")).body)[1].decode()
        source = {"x-amz-copy-source": "photos/source", "x-amz-copy-source-range": f"bytes=1-{len(body) - 1}"}
        connection = home.node.begin("PUT", f"/photos/film?partNumber=1&uploadId={upload}", 0, source)
    else:
        connection = home.node.begin("PUT", "/photos/film", len(body))
        with suppress(TimeoutError):
            connection.send(body)
    need(eventually(lambda: home.sent_in(2) > 0.2, 30), "the body to be on its way")
    connection.close()
    time.sleep(5)
    assert (sent := home.sent_in(10)) < 2, f"{sent:.1f} MiB were sent from 5 to 15 s after the client had left"
    assert home.other.s3("GET", "/photos/film").status == 404


def test_a_client_that_leaves_with_its_buffers_full_is_missed_at_once(new_cluster):
    """The end of its connection waits behind bytes that the node has no room to read."""
    home, body = Home(new_cluster, 2, by_setting=True), os.urandom(64 * MIB)
    connection = home.node.begin("PUT", "/photos/film", len(body))
    connection.sock.settimeout(3)
    with pytest.raises(TimeoutError):
        connection.send(body)
    connection.close()
    time.sleep(3)
    assert (sent := home.sent_in(8)) < 1, f"{sent:.1f} MiB were sent from 3 to 11 s after the client had left"


# How many run at once, how many files each has, their size in MiB, and the command.
CROWDS = {
    "aws": (2, 1, 100, aws),
    "aws_twelve_times": (12, 1, 80, aws),
    "aws_with_photos": (8, 30, 0.9, aws),
    "aws_with_the_guides_timeouts": (1, 1, 120, lambda folder: aws(folder, *GUIDES_TIMEOUTS)),
    "boto3": (3, 1, 80, boto3),
    "rclone": (3, 4, 30, rclone),
    "rclone_with_the_guides_timeouts": (1, 4, 30, lambda folder: rclone(folder, "--timeout=60s", "--contimeout=5s")),
}


@slow
@pytest.mark.parametrize("by_setting", [False, True], ids=["line", "setting"])
@pytest.mark.parametrize("crowd", CROWDS)
def test_many_uploads_with_the_tools_defaults_get_through_a_home_line(new_cluster, crowd, by_setting):
    home, (count, files, mib, command) = Home(new_cluster, 20, by_setting), CROWDS[crowd]
    folders = [home.folder(f"folder{number}", files, mib) for number in range(count)]
    home.run_at_once([command(folder) for folder in folders], count * files * mib)
    home.check_stored(folders)


@slow
@known_issue(461, "MiB were sent for 120", by_chance=True)
@pytest.mark.parametrize("by_setting", [False, True], ids=["line", "setting"])
def test_rclone_with_a_timeout_of_15_s_sends_its_files_once(new_cluster, by_setting):
    home = Home(new_cluster, 20, by_setting)
    folder = home.folder("folder0", 4, 30)
    home.run_at_once([rclone(folder, "--timeout=15s", "--contimeout=5s")], 120)
    home.check_stored([folder])


@slow
def test_many_backups_by_restic_get_through_a_home_line(new_cluster):
    home = Home(new_cluster, 20)
    restics = {name: ["restic", "--repo", f"s3:{home.url}/photos/{name}"] for name in "abcd"}
    need(not any(home.tool([*restic, "init"]) for restic in restics.values()), "repositories")
    home.run_at_once([[*restic, "backup", home.folder(name, 1, 90)] for name, restic in restics.items()], 360)
    assert not any(home.tool([*restic, "check", "--read-data"]) for restic in restics.values())


@slow
def test_a_copy_in_parts_with_the_guides_timeouts_gets_through_a_home_line(new_cluster):
    home, body = Home(new_cluster, 20), os.urandom(120 * MIB)
    home.store_elsewhere("/photos/film", body)
    home.run_at_once([[*AWS, *GUIDES_TIMEOUTS, "s3", "cp", "s3://photos/film", "s3://photos/copy"]], 120)
    assert home.other.s3("GET", "/photos/copy") == (200, body)
