"""The outside check in `testing/checks/` has teeth: it passes honest histories, and catches each kind of lie."""

import random
import sys
from collections import Counter
from dataclasses import replace
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parent.parent / "testing/checks"))
from edits import wrong_edits
from history import ABSENT, Request, Trouble, differences, wrong_answers, wrong_outcomes


def put(value, start, end, ok=True):
    return Request("PUT", "k", start, end, ok, value, value)


def get(value, start, end, digest=None):
    return Request("GET", "k", start, end, True, value, digest or value)


def delete(start, end, ok=True):
    return Request("DELETE", "k", start, end, ok)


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
    ("torn body", [put("a", 0, 1), put("b", 0, 1), get("a", 2, 3, digest="half of each")]),
    ("read from the future", [get("a", 0, 1), put("a", 2, 3)]),
    ("invented key", [listing([("other", "a")], 0, 1)]),
    ("disordered listing", [put("a", 0, 1), listing([("k", "a"), ("k", "a")], 2, 3)]),
]


@pytest.mark.parametrize("kind, history", LIES)
def test_a_lie_is_caught(kind, history):
    assert [found for found, _ in wrong_answers(history)] == [kind]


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
            end = end if ok else start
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
                request, after = replace(request, ok=False, end=start), draw.choice([held, after])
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
