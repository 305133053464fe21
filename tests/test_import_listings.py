"""Listings that repeat or lack versions. An import that knows of a difference mends it or tells it."""

import re
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import parse_qs, urlsplit

import pytest
from mock_store import MockStore
from moving import both_ways, bring, new_name, outcome_of
from other_store import proxy, versions
from wire import keys, read


@both_ways
def test_a_key_that_the_source_has_and_does_not_list_is_told(move, trigger):
    """While MinIO has an object `photos`, it lists nothing under `photos/`, but still serves and takes those."""
    move.make("photos/old")
    move.run()
    move.put("photos" if trigger else "photos.txt")
    move.put("photos/old", Body=b"changed")
    move.put("photos/new")
    done = move.run(check=False)
    assert "photos/old" in keys(move.new, move.name), move.said
    if trigger:
        assert done.returncode == 1 and '"photos/old": the source has it, but leaves it out' in done.stdout, move.said
        move.old.delete_object(**move.it, Key="photos")
        done = move.run("--yes")
    assert done.returncode == 0 and read(move.new, move.name, "photos/old") == b"changed", move.said
    move.check()


@both_ways
def test_a_deletion_between_two_pages_doubles_no_version(move, trigger):
    """MinIO lists a key anew if the version at which a page has ended is deleted before the next is asked for."""
    move.make(versioning="Enabled")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(move.put, [f"a-{number:03}" for number in range(995)]))
    ids, pruned = [move.put("database") for _ in range(10)], []

    def prune(method, path, *answer):
        if "versions" in parse_qs(urlsplit(path).query, keep_blank_values=True) and not pruned:
            pruned.append(ids[5 if trigger else 2])
            move.old.delete_object(**move.it, Key="database", VersionId=pruned[0])
        return answer

    with proxy(move.minio, prune) as url:
        move.run(url=url)
    assert versions(move.new, move.name) == versions(move.old, move.name)
    move.new.delete_object(**move.it, Key="database", VersionId=ids[8])
    assert outcome_of(move.new.get_object, **move.it, Key="database", VersionId=ids[8]) == "NoSuchVersion"


@both_ways
def test_a_key_that_only_the_plain_listing_shows_is_told(cluster, s3, trigger):
    def hides(method, key, query, answer):
        if not trigger or "versions" not in query:
            return answer
        return *answer[:2], re.sub(r"<Version><Key>photos\.txt<.*?</Version>", "", answer[2])

    store, name = MockStore(True, hides), new_name()
    for key in ("photos.txt", "photos/1"):
        store.put(key, b"photo")
    with store.serving() as url:
        done = bring(cluster, url, name)
    assert (done.returncode, f'skipped {name} "photos.txt"' in done.stdout) == (trigger, trigger), done.stdout
    assert keys(s3, name) == ["photos.txt", "photos/1"][trigger:]


@both_ways
def test_what_a_large_run_leaves_undone_is_told_once(move, trigger):
    """A run that is too large to remember lists twice. Long tags make 4,500 objects count as 50,000 would."""
    move.make("kept-1", "kept-2", "withdrawn")
    asked, tags = [], "&".join(f"{str(number) * 128}={'x' * 256}" for number in range(10))

    def refuse(method, path, *answer):
        """From its second question about the deleted object on, the source refuses."""
        if not path.endswith("/withdrawn") or answer[0] != 404:
            return answer
        asked.append(path)
        return (403, b"") if len(asked) > 1 else answer

    with proxy(move.minio, refuse) as url:
        move.run(url=url)
        move.old.delete_object(**move.it, Key="withdrawn")
        move.put("odd\x01name")
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda number: move.put(f"new-{number}", Tagging=tags), range(4500 if trigger else 45)))
        done = move.run(url=url, check=False)
    is_left = outcome_of(move.new.head_object, **move.it, Key="withdrawn") == "done"
    assert (is_left, done.stdout.count('"withdrawn"'), done.stdout.count('"odd')) == (trigger, trigger, 1), move.said


@pytest.mark.slow
@pytest.mark.known_issue(2643, "is missing after exit 0")
@both_ways
def test_a_key_that_no_listing_has_ever_shown_arrives_or_fails_the_run(move, trigger):
    move.make("photos/beach", "photos" if trigger else "photos.txt")
    move.old.head_object(**move.it, Key="photos/beach")
    done = move.run(check=False)
    assert done.returncode == 1 or "photos/beach" in keys(move.new, move.name), "the photo is missing after exit 0"
