"""Several clients that change one object, or one bucket's settings, at once."""

import time
from collections import Counter
from functools import partial

import pytest
from support.harness import each, eventually, with_control
from support.steps import FAR_APART, FOUR_SITES, failures, keep_asking, outcome

TAGS = b"<Tagging><TagSet><Tag><Key>n</Key><Value>%d</Value></Tag></TagSet></Tagging>"


@with_control
def test_a_plain_write_succeeds_beside_conditional_ones(new_cluster, control):
    """Every site is up. Each new key gets three PUTs at once. One has `If-None-Match`, except in the control."""
    nodes = new_cluster(delays_ms=FAR_APART).nodes

    def race(number):
        def put(turn):
            time.sleep((number * 7 + turn * 13) % 30 / 100)
            condition = {"If-None-Match": "*"} if turn == 2 and not control else {}
            return outcome(nodes[(number + turn) % 3].s3("PUT", f"/photos/k{number}", b"%d" % turn, condition))

        return each(put, range(3))[:2]

    plain = Counter(status for statuses in each(race, range(600), threads=24) for status in statuses)
    assert set(plain) == {200}, dict(plain)


@with_control
def test_whoever_tries_to_take_a_lock_file_gets_a_verdict(new_cluster, control):
    """Every site is up, and has one contender for each lock. It is taken with `If-None-Match`, and released by a DELETE,
    which in the control has a condition too."""
    nodes = new_cluster(delays_ms=FAR_APART).nodes

    def take_and_release(node, path):
        taken = node.s3("PUT", path, b"mine", {"If-None-Match": "*"})
        if taken.status == 200:
            eventually(lambda: node.s3("DELETE", path, headers={"If-Match": "*"} if control else {}).status == 204, 20)
        return taken

    clients = [(partial(take_and_release, node, f"/photos/lock{number}"), 0.5) for number in range(12) for node in nodes]
    answers = sum(keep_asking(clients, 30), Counter())
    assert set(answers) <= {200, 409, 412}, dict(answers)


@with_control
def test_a_change_of_tags_succeeds_beside_overwrites(new_cluster, control):
    """Every site is up. Each key has one client who tags it, and at another site a writer, who in the control has other keys."""
    nodes = new_cluster(delays_ms=FAR_APART).nodes
    taggers, writers = [], []
    for number, path in enumerate(nodes[0].store("k", 24, 10)):
        here, there = nodes[number % 3], nodes[(number + 1 + number // 3 % 2) % 3]
        taggers.append((partial(here.s3, "PUT", f"{path}?tagging", TAGS % number), 0.3))
        writers.append((partial(there.s3, "PUT", path + "-other" * control, b"newer"), 0.1))
    answers = sum(keep_asking(taggers + writers, 40)[: len(taggers)], Counter())
    assert set(answers) == {200}, dict(answers)


@pytest.mark.parametrize("per_key", [6, 1], ids=["fault", "control"])
def test_changes_of_one_objects_tags_from_six_clients_all_succeed(new_cluster, per_key):
    """Every site is up, and has two of each key's clients. In the control each client has a key of its own."""
    nodes = new_cluster(delays_ms=FAR_APART).nodes
    paths = list(nodes[0].store("k", 24 // per_key, 10))
    clients = [(partial(nodes[it % 3].s3, "PUT", f"{paths[it // per_key]}?tagging", TAGS % it), 0.3) for it in range(24)]
    answers = sum(keep_asking(clients, 25), Counter())
    assert set(answers) == {200}, dict(answers)


@with_control
def test_changes_of_one_buckets_settings_through_many_nodes_all_succeed(new_cluster, control):
    """Five clients at each of six sites set the bucket's tags, once. In the control they go one after another."""
    nodes = new_cluster(zones=(*FOUR_SITES, "pune", "lima"), delays_ms=(20, 20, 30, 40, 130, 150)).nodes
    change = lambda number: nodes[number % 6].s3("PUT", "/photos?tagging", TAGS % number)
    replies = each(change, range(30), threads=1 if control else 30)
    assert not failures(replies), f"of 30 changes, failed {failures(replies)}"
