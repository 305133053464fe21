"""The outside check in `testing/checks/` has teeth: it passes honest histories, and catches each kind of lie."""

import random
import sys
from collections import Counter
from dataclasses import replace
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parent.parent / "testing/checks"))
from edits import wrong_edits
from history import ABSENT, Request, Trouble, differences, widen_windows, wrong_answers, wrong_outcomes
from retries import wrong_stories
from rights import obeyed
from swappers import wrong_ids
from swaps import ANY, fits, wrong_swaps
from versions import MARKER, NULL, wrong_versions


def put(value, start, end, ok=True):
    return Request("PUT", "k", start, end, ok, value, value)


def get(value, start, end, digest=None):
    return Request("GET", "k", start, end, True, value, digest or value)


def delete(start, end, ok=True):
    return Request("DELETE", "k", start, end, ok)


def refused(write):
    return replace(write, ok=False, status=503)


def given_up(start, moment):
    """The earliest end of a write without an answer that takes effect at that moment."""
    return max(start, moment - 0.5)


def listing(shown, start, end):
    return Request("LIST", "", start, end, True, listed=[(key, etag, 0) for key, etag in shown])


LIES = [
    ("stale read", [put("a", 0, 1), put("b", 2, 3), get("a", 4, 5)]),
    ("stale read", [put("a", 0, 1), put("b", 2, 3), listing([("k", "a")], 4, 5)]),
    ("stale read", [put("a", 0, 1), put("b", 2, 3, ok=False), get("b", 4, 5), get("a", 6, 7)]),
    ("stale read", [put("a", 0, 1), put("b", 0, 1), get("a", 2, 3), get("b", 4, 5)]),
    ("lost write", [put("a", 0, 1), get(ABSENT, 2, 3)]),
    ("lost write", [delete(0, 1), put("a", 2, 3), listing([], 4, 5)]),
    ("lost write", [put("a", 0, 1), delete(2, 3, ok=False), get(ABSENT, 4, 5), put("b", 6, 7), get(ABSENT, 8, 9)]),
    ("resurrection", [put("a", 0, 1), delete(2, 3), get("a", 4, 5)]),
    ("resurrection", [put("a", 0, 1), delete(2, 3, ok=False), get(ABSENT, 4, 5), get("a", 6, 7)]),
    ("undone by a failed write", [refused(put("a", 0, 1)), put("b", 2, 3), get("a", 4, 5)]),
    ("undone by a failed write", [refused(put("a", 0, 1)), delete(2, 3), listing([("k", "a")], 4, 5)]),
    ("undone by a failed write", [refused(delete(0, 1)), put("a", 2, 3), get(ABSENT, 4, 5)]),
    ("undone by a failed write", [put("a", 0, 1, ok=False), put("b", 1.6, 3), get("a", 4, 5)]),
    ("undone by a failed write", [delete(0, 1, ok=False), put("a", 1.6, 3), get(ABSENT, 4, 5)]),
    ("torn body", [put("a", 0, 1), put("b", 0, 1), get("a", 2, 3, digest="half of each")]),
    ("read from the future", [get("a", 0, 1), put("a", 2, 3)]),
    ("invented key", [listing([("other", "a")], 0, 1)]),
    ("disordered listing", [put("a", 0, 1), listing([("k", "a"), ("k", "a")], 2, 3)]),
]


@pytest.mark.parametrize("kind, history", LIES)
def test_a_lie_is_caught(kind, history):
    assert [found for found, _ in wrong_answers(history)] == [kind]


def test_a_failed_write_may_show_late_and_replace_one_that_began_before_its_error():
    for history in [
        [put("a", 0, 1), refused(put("b", 2, 3)), get("a", 4, 5), get("b", 6, 7)],
        [refused(put("a", 0, 3)), put("b", 2, 4), get("a", 5, 6)],
        [put("a", 0, 1, ok=False), put("b", 1.4, 3), get("a", 4, 5)],
        [put("a", 0, 0.1, ok=False), put("b", 0.9, 3), get("a", 4, 5)],
        [refused(delete(0, 1)), put("a", 2, 3), refused(delete(4, 5)), get(ABSENT, 6, 7)],
    ]:
        assert not list(wrong_answers(history))


@pytest.mark.parametrize("away, later, is_excused", [("a", 7, False), ("ab", 7, True), ("ab", 9, False)])
def test_a_write_without_an_answer_has_a_longer_window_only_beside_a_second_fault(away, later, is_excused):
    history = [put("a", 0, 1, ok=False), put("b", later, 10), get("a", 11, 12)]
    widen_windows(history, [Trouble(zone, 0, 2) for zone in away], 3, false_clocks=False)
    assert (not list(wrong_answers(history))) == is_excused


def test_a_change_of_tags_that_was_broken_off_explains_an_expiry():
    change = replace(side("PUT tags", 2, 3, tag="doomed-2"), ok=False, status=0)
    assert not list(wrong_edits([tagged("a", "kept-1", 0, 1), change, miss(20, 21)], Counter()))


def test_the_histories_of_a_true_register_pass():
    draw = random.Random(1)
    for _ in range(500):
        value, history = ABSENT, []
        for moment in range(40):
            start, end, verb = moment - draw.uniform(0, 4), moment + draw.uniform(0, 4), draw.random()
            if verb < 0.5:
                history.append(get(value, start, end))
                continue
            ok = draw.random() < 0.8
            end = end if ok else given_up(start, moment)
            history.append(put(str(moment), start, end, ok) if verb < 0.8 else delete(start, end, ok))
            if ok or draw.random() < 0.5:
                value = history[-1].etag
        assert not list(wrong_answers(history))


def tagged(body, tag, start, end, acl="private"):
    return Request("PUT", "k", start, end, True, body, body, tag=tag, acl=acl)


def side(verb, start, end, ok=True, **values):
    """A read or a change of tags or ACL."""
    return Request(verb, "k", start, end, ok, "", **values)


def miss(start, end):
    return Request("GET", "k", start, end, True, status=404)


def copy(value, start, end):
    return Request("COPY", "c", start, end, True, value, source="k")


KEPT, DOOMED = tagged("a", "kept-1", 0, 1), tagged("a", "doomed-1", 0, 1)
LIES_OF_EDITS = [
    ("tags: stale read", [KEPT, side("PUT tags", 2, 3, tag="kept-2"), side("GET tags", 4, 5, tag="kept-1")]),
    (
        "tags: stale read",
        [
            KEPT,
            side("PUT tags", 2, 9, tag="kept-2"),
            side("GET tags", 3, 4, tag="kept-2"),
            side("GET tags", 5, 6, tag="kept-1"),
        ],
    ),
    ("stale read", [KEPT, side("PUT tags", 2, 9, tag="kept-2"), tagged("b", "kept-3", 3, 4), get("a", 10, 11)]),
    ("stale ACL", [KEPT, side("PUT acl", 2, 3, acl="public-read"), side("GET acl", 4, 5, acl="private")]),
    ("edit of nothing", [KEPT, delete(2, 3), side("PUT acl", 4, 5, acl="private")]),
    ("wrong expiry", [DOOMED, side("PUT tags", 2, 3, tag="kept-2"), miss(4, 5)]),
    ("wrong expiry", [DOOMED, tagged("b", "kept-2", 2, 3), miss(4, 5)]),
    ("resurrection", [DOOMED, miss(2, 3), get("a", 4, 5)]),
    ("lost write", [KEPT, miss(2, 3)]),
    ("stale read", [put("a", 0, 1), put("b", 2, 3), copy("a", 4, 5)]),
    ("lost write", [put("a", 0, 1), copy("a", 2, 3), replace(miss(4, 5), key="c")]),
    ("Last-Modified changed", [KEPT, replace(get("a", 2, 3), modified="1"), replace(get("a", 4, 5), modified="2")]),
]


@pytest.mark.parametrize("kind, history", LIES_OF_EDITS)
def test_a_lie_about_an_edit_is_caught(kind, history):
    assert kind in [found for found, _ in wrong_edits(history, Counter())]


def test_the_histories_of_a_true_object_with_edits_pass():
    draw = random.Random(2)
    for _ in range(300):
        held, history = None, []
        for moment in range(50):
            if held and held["tag"].startswith("doomed") and draw.random() < 0.2:
                held = None
            new = {"tag": f"{draw.choice(['kept', 'doomed'])}-{moment}", "acl": draw.choice(["private", "public-read"])}
            verb = draw.choice(["PUT", "PUT", "DELETE", "GET", "PUT tags", "PUT acl", "GET tags", "GET acl"])
            start, end = moment - draw.uniform(0, 3), moment + draw.uniform(0, 3)
            part, after = "tag" if "tags" in verb else "acl", held
            if verb == "PUT":
                request, after = tagged(str(moment), new["tag"], start, end, new["acl"]), new | {"body": str(moment)}
            elif verb == "DELETE":
                request, after = delete(start, end), None
            elif not held:
                request = side(verb, start, end, status=404, **({part: new[part]} if "PUT" in verb else {}))
            elif verb == "GET":
                request = get(held["body"], start, end)
            else:
                after = held | {part: new[part]} if "PUT" in verb else held
                request = side(verb, start, end, **{part: after[part]})
            if after != held and draw.random() < 0.15:
                request, after = replace(request, ok=False, end=given_up(start, moment)), draw.choice([held, after])
            held = after
            history.append(request)
        assert not list(wrong_edits(history, Counter()))


def test_a_key_with_two_of_its_zones_away_must_fail_everywhere():
    troubles = [Trouble(zone, 0, 9, alone=True) for zone in ("lyon", "gent")]
    request = Request("GET", "k", 1, 2, True, zone="porto")
    for homes, breaches in (({"lyon", "gent", "porto"}, 1), ({"lyon", "graz", "porto"}, 0)):
        assert len(list(wrong_outcomes([request], troubles, [], Counter(), {"k": homes}))) == breaches


def test_success_and_failure_are_each_demanded_in_their_time():
    def outcome(zone, start, ok):
        request = Request("GET", "k", start, start + 1, ok, zone=zone, status=200 if ok else 503, error="gent is away")
        troubles = [Trouble("lyon", 10, 20, alone=True)]
        return [kind for kind, _ in wrong_outcomes([request], troubles, ["lyon", "gent"], Counter())]

    assert outcome("lyon", 12, ok=True) == ["success without a quorum"]
    assert outcome("gent", 12, ok=False) == outcome("lyon", 30, ok=False) == ["failure with a quorum"]
    assert outcome("lyon", 12, ok=False) == outcome("gent", 12, ok=True) == []


def test_replicas_that_differ_are_caught():
    entry = {"key": "k", "stamp": "1", "deleted": False, "blocks_missing": 0}
    two = [("lyon", "a", entry), ("gent", "b", entry)]
    assert not any(differences([*two, ("porto", "c", entry)]))
    assert any(differences(two)) and any(differences([*two, ("gent", "c", entry)]))
    for change in ({"stamp": "2"}, {"deleted": True}, {"blocks_missing": 1}):
        assert any(differences([*two, ("porto", "c", entry | change)]))


def on(condition, write, status=200):
    return replace(write, condition=condition, status=status)


FIRST = put("a", 0, 1)
NO_ORDER = "no order explains the answers"
LIES_OF_SWAPS = [
    (NO_ORDER, [on(ABSENT, put("a", 0, 1)), on(ABSENT, put("b", 0, 1))]),
    (NO_ORDER, [on(ABSENT, put("a", 0, 1)), on(ABSENT, put("b", 0, 1, ok=False)), get("b", 2, 3)]),
    (NO_ORDER, [FIRST, on("a", put("b", 2, 3)), on("a", put("c", 2, 3))]),
    (NO_ORDER, [FIRST, on("a", put("b", 2, 3)), on("a", delete(2, 3)), get("b", 4, 5)]),
    (NO_ORDER, [FIRST, put("b", 2, 3), on("a", put("c", 4, 5))]),
    (NO_ORDER, [FIRST, put("b", 2, 5), on("a", put("c", 2, 5)), get("c", 6, 7)]),
    (NO_ORDER, [FIRST, on("a", put("b", 2, 3), 412)]),
    (NO_ORDER, [FIRST, on("a", put("b", 2, 3), 404)]),
    (NO_ORDER, [FIRST, on(ABSENT, put("b", 2, 3), 412), get("b", 4, 5)]),
    (NO_ORDER, [FIRST, on("a", put("b", 2, 3), 409), put("c", 2, 3), get("b", 4, 5)]),
    (NO_ORDER, [FIRST, on("other", delete(2, 3))]),
    (NO_ORDER, [FIRST, on("other", delete(2, 3, ok=False)), get(ABSENT, 4, 5)]),
    (NO_ORDER, [FIRST, delete(2, 3), on(ANY, put("b", 4, 5))]),
    (NO_ORDER, [FIRST, on("a", put("b", 2, 3)), listing([("k", "a")], 4, 5)]),
    (NO_ORDER, [FIRST, delete(2, 3, ok=False), on(ABSENT, put("b", 4, 5)), on(ABSENT, put("c", 6, 7))]),
    ("no creator won", [on(ABSENT, put("a", 0, 1), 409), on(ABSENT, put("b", 0, 1), 409)]),
    ("a conflict with nobody", [FIRST, on("a", put("b", 2, 3), 409)]),
    ("torn body", [FIRST, get("a", 2, 3, digest="other")]),
]


@pytest.mark.parametrize("kind, history", LIES_OF_SWAPS)
def test_a_lie_about_a_condition_is_caught(kind, history):
    assert kind in [found for found, _ in wrong_swaps(history, Counter())]


def test_the_histories_of_a_true_compare_and_set_pass():
    draw = random.Random(3)
    for _ in range(300):
        value, seen, history = ABSENT, [ABSENT], []
        for moment in range(50):
            start, end, verb = moment - draw.uniform(0, 4), moment + draw.uniform(0, 4), draw.random()
            if verb < 0.3:
                history.append(get(value, start, end))
                seen.append(value)
                continue
            write = put(str(moment), start, end) if verb < 0.85 else delete(start, end)
            condition = draw.choice(["", ANY, ABSENT, *seen[-2:], seen[-1]])
            write = on(condition, write, 200 if fits(condition, value) else 412)
            lost = draw.random() < 0.2
            if write.status == 200 and (not lost or draw.random() < 0.5):
                value = write.etag
            failure = refused(write) if moment % 2 else replace(write, ok=False, end=start, status=0)
            history.append(failure if lost else write)
        assert not list(wrong_swaps(history, Counter()))


def made(version, request):
    return replace(request, version=version)


def get_version(version, value, start, end):
    return replace(get(value, start, end), verb="GET version", version=version)


def delete_version(version, start, end, ok=True):
    return Request("DELETE version", "k", start, end, ok, version=version)


def versions(shown, start, end, latest=0):
    rows = [("k", version, etag, 0, index == latest) for index, (version, etag) in enumerate(shown)]
    return Request("LIST versions", "", start, end, True, listed=rows, pages=1)


A, B, HIDING = made("1", put("a", 0, 1)), made("2", put("b", 2, 3)), made("3", delete(4, 5))
LIES_OF_VERSIONS = [
    ("lost write", [A, B, versions([("2", "b")], 4, 5)]),
    ("lost write", [A, B, get_version("1", ABSENT, 4, 5)]),
    ("lost write", [A, HIDING, versions([("1", "a")], 6, 7)]),
    ("lost write", [A, B, delete_version("2", 4, 5), get(ABSENT, 6, 7)]),
    ("lost write", [A, HIDING, delete_version("3", 6, 7), listing([], 8, 9)]),
    ("lost write", [made(NULL, put("a", 0, 1)), B, versions([("2", "b")], 4, 5)]),
    ("lost write", [A, put("b", 2, 3, ok=False), versions([("2", "b"), ("1", "a")], 4, 5), versions([("1", "a")], 6, 7)]),
    ("resurrection", [A, delete_version("1", 2, 3), get_version("1", "a", 4, 5)]),
    ("resurrection", [A, B, delete_version("1", 4, 5), versions([("2", "b"), ("1", "a")], 6, 7)]),
    ("resurrection", [A, B, delete_version("1", 4, 5), delete_version("2", 4, 5), made("1", get("a", 6, 7))]),
    ("stale read", [made(NULL, put("a", 0, 1)), made(NULL, put("b", 2, 3)), get_version(NULL, "a", 4, 5)]),
    ("one id for two writes", [A, made("1", B)]),
    ("one id for two writes", [A, B, get_version("1", "b", 4, 5)]),
    ("one write with two ids", [A, versions([("9", "a"), ("1", "a")], 2, 3)]),
    ("a version listed twice", [A, versions([("1", "a"), ("1", "a")], 2, 3)]),
    ("invented version", [A, versions([("9", MARKER), ("1", "a")], 2, 3)]),
    ("invented version", [A, on(ABSENT, put("b", 2, 3), 412), versions([("2", "b"), ("1", "a")], 4, 5)]),
    ("torn body", [A, replace(get_version("1", "a", 2, 3), digest="other")]),
    ("no one order", [A, B, versions([("1", "a"), ("2", "b")], 4, 5)]),
    ("no one order", [A, B, made("1", get("a", 4, 5))]),
    ("no one order", [A, HIDING, listing([("k", "a")], 6, 7)]),
    ("no one order", [A, made("2", put("b", 0, 1)), made("1", get("a", 2, 3)), versions([("2", "b"), ("1", "a")], 4, 5)]),
    ("no one order", [A, B, made("3", on("a", put("c", 4, 5)))]),
    ("wrong IsLatest", [A, B, versions([("2", "b"), ("1", "a")], 4, 5, latest=1)]),
]


@pytest.mark.parametrize("kind, history", LIES_OF_VERSIONS)
def test_a_lie_about_versions_is_caught(kind, history):
    assert f"versions: {kind}" in [found for found, _ in wrong_versions(history, Counter())]


def test_the_histories_of_a_true_stack_of_versions_pass():
    draw = random.Random(4)
    for _ in range(400):
        stack, told, history, enabled = [], [NULL], [], draw.random() < 0.5
        for moment in range(50):
            start, end, verb = moment - draw.uniform(0, 3), moment + draw.uniform(0, 3), draw.random()
            enabled ^= draw.random() < 0.05
            (newest, value), version = stack[0] if stack else ("", MARKER), draw.choice(told[-3:])
            if verb < 0.15:
                history.append(made(newest, get(ABSENT if value == MARKER else value, start, end)))
            elif verb < 0.2:
                history.append(listing([("k", value)] * (value != MARKER), start, end))
            elif verb < 0.3:
                history.append(get_version(version, dict(stack).get(version, ABSENT), start, end))
            elif verb < 0.45:
                history.append(versions(stack, start, end))
            else:
                new, ok = f"id{moment}" if enabled else NULL, draw.random() < 0.8
                if verb < 0.6:
                    request, after = delete_version(version, start, end), [row for row in stack if row[0] != version]
                else:
                    request = made(new * ok, put(str(moment), start, end) if verb < 0.9 else delete(start, end))
                    after = [(new, str(moment) if verb < 0.9 else MARKER), *(row for row in stack if row[0] != new)]
                    told += [new] * ok
                history.append(request if ok else replace(request, ok=False, end=given_up(start, moment)))
                stack = after if ok or draw.random() < 0.5 else stack
        assert not list(wrong_versions(history + [put("first", 99, 99, ok=False)], Counter()))


def test_a_null_version_that_is_replaced_between_two_pages_must_keep_its_place():
    writes = [made(NULL, put("a", 0, 1)), B, made(NULL, put("c", 4, 5))]
    for etag, is_wrong in (("a", False), ("c", True)):
        listing = replace(versions([("2", "b"), (NULL, etag)], 4, 5), pages=2, split=["k"])
        assert any(wrong_versions([*writes, listing], Counter())) == is_wrong


def test_a_listing_may_lack_the_null_version_only_if_it_was_replaced_between_two_pages_of_its_key():
    before, replacing = [made(NULL, put("a", 0, 1)), B], [made(NULL, put("c", 4, 5))]
    for writes, split, is_wrong in ((replacing, ["k"], False), (replacing, ["j"], True), ([], ["k"], True)):
        lacking = replace(versions([("2", "b")], 4, 5), pages=2, split=split)
        assert any(wrong_versions([*before, *writes, lacking], Counter())) == is_wrong
    racing = [made(NULL, put("a", 0, 2)), made(NULL, put("c", 1, 3)), B]
    long_after = replace(versions([("2", "b")], 100, 101), pages=2, split=["k"])
    assert any(wrong_versions([*racing, long_after], Counter()))


def test_a_write_gets_an_id_just_while_versioning_is_enabled():
    switches = [Request("PUT Enabled", "switched/", 2, 3, True), Request("PUT Suspended", "switched/", 6, 7, True)]
    for start, allowed in ((0, [NULL]), (2, [NULL, "1"]), (4, ["1"]), (6, [NULL, "1"]), (8, [NULL])):
        for version in (NULL, "1"):
            write = replace(put("a", start, start + 1), key="switched/k", version=version)
            assert any(wrong_ids([write], switches)) == (version not in allowed)


def test_a_conditional_write_may_be_left_in_doubt_only_by_a_plain_one_while_a_site_is_in_trouble():
    away = [Trouble("graz", 2, 9, alone=True)]
    doubtful = replace(on("a", put("b", 2, 3, ok=False), 503), error="SlowDown: others are changing this object too")
    for rival, breaches in ((put("c", 2, 3), 0), (put("c", 0, 1), 1), (on("a", put("c", 2, 3)), 1)):
        assert len(list(wrong_outcomes([doubtful, rival], away, [], Counter()))) == breaches
    for end, breaches in ((1, 0), (-40, 1)):
        found = wrong_outcomes([doubtful, put("c", end - 1, end, ok=False)], away, [], Counter())
        assert sum("conditional" in kind for kind, _ in found) == breaches
    assert any(wrong_outcomes([replace(doubtful, condition=""), put("c", 2, 3)], away, [], Counter()))
    assert any(wrong_outcomes([doubtful, put("c", 2, 3)], [], [], Counter()))


def test_a_change_of_tags_may_be_told_to_slow_down_only_after_its_whole_wait():
    for took, breaches in ((20, 0), (3, 1)):
        edit = Request("PUT tags", "k", 0, took, status=503, error="SlowDown: others are changing this object too")
        assert len(list(wrong_outcomes([edit], [], [], Counter()))) == breaches


def step(verb, value, start, end, status=200):
    return Request(verb, "k", start, end, status == 200, value, status=status, error="" if status else "hung up")


GIVEN_UP = [put("a", 0, 1), step("PUT", "b", 2, 3, 0), put("b", 4, 5)]
COMPLETED_TWICE = [step("COMPLETE", "a", 0, 1), step("COMPLETE", "a", 0, 4), delete(2, 3)]
STORIES = [  # what a read at the end may show, and what it may not
    ("an attempt undid a later write (hung up)", [*GIVEN_UP, put("c", 6, 7)], "c", "b"),
    ("an attempt undid a later write (hung up)", [step("DELETE", ABSENT, 0, 1, 0), delete(2, 3), put("a", 4, 5)], "a", ABSENT),
    ("a write was undone", [put("a", 0, 1), put("b", 2, 3), step("PUT", "c", 4, 5, 0)], "c", "a"),
    ("a write was undone", [put("a", 0, 1)], "a", ABSENT),
    ("a copy onto itself undid a write", [put("a", 0, 1), step("COPY onto itself", "", 2, 5), put("b", 3, 4)], "b", "a"),
    ("an upload took effect again", COMPLETED_TWICE, ABSENT, "a"),
    ("an upload took effect again", [*COMPLETED_TWICE, step("COMPLETE", "a", 5, 6)], ABSENT, "a"),
    ("a write was undone", [put("a", 0, 1), step("COMPLETE", "b", 2, 3)], "b", "a"),
    ("an aborted upload took effect", [step("COMPLETE", "a", 0, 1, 0), step("ABORT", "a", 2, 3)], ABSENT, "a"),
]


@pytest.mark.parametrize("kind, story, right, wrong", STORIES)
def test_nothing_may_undo_a_later_write(kind, story, right, wrong):
    assert not list(wrong_stories([*story, get(right, 8, 9)]))
    assert [found for found, _ in wrong_stories([*story, get(wrong, 8, 9)])] == [kind]


def test_a_right_that_has_ended_may_neither_succeed_nor_store():
    early, late, refused = get("a", 0, 3), get("a", 2, 3), put("b", 2, 3, ok=False)
    assert obeyed([early, late, refused], 1, set()) == [late]
    assert obeyed([early, refused], 1, {"k"}) == [refused]
