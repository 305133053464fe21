"""Judges tags, ACLs, expiries and copies, by viewing each object as several registers and judging each of those.

The body and the tags have values that are written once, so `history.py` judges them. An ACL, whether the object is
there, and whether it may expire each have only two values, and need a rule of their own.
"""

import bisect
import itertools
import math
from collections import defaultdict
from dataclasses import replace

from history import ABSENT, EDITS, wrong_answers

ACLS = ("private", "public-read")
KEPT, DOOMED = "kept", "doomed"  # A tag starts with one of these. A lifecycle rule expires the doomed.


def missed(request):
    """Whether it was told that there is no such object."""
    return request.ok and request.status == 404


def doomed(request):
    return request.verb in ("PUT", "PUT tags") and request.tag.startswith(DOOMED) and not missed(request)


def wrong_edits(requests, tally):
    """Yields (kind, evidence) for every wrong answer, those of `wrong_answers` included."""
    expiries = [replace(write, verb="DELETE", ok=False, status=0, window=math.inf) for write in requests if doomed(write)]
    misses = [replace(read, verb="GET", etag=ABSENT) for read in requests if missed(read) and read.verb != "COPY"]
    plain = [r for r in requests if r.verb in ("PUT", "DELETE", "GET", "LIST") and not missed(r)]
    yield from wrong_answers(plain + expiries + misses + _copies(requests))

    edited = defaultdict(list)
    keys = {request.key for request in requests if request.tag or request.acl}
    for request in requests:
        if request.key in keys:
            edited[request.key].append(request)
    tags = [view for own in edited.values() for view in map(_as_tag, own) if view]
    for kind, evidence in wrong_answers(tags + expiries):
        yield f"tags: {kind}", evidence
    for key, own in edited.items():
        for kind, view in (("stale ACL", _acl), ("edit of nothing", _presence), ("wrong expiry", _fate)):
            yield from ((kind, f"{key}: {evidence}") for evidence in _overwritten(own, view))
        tally["edits made"] += sum(r.verb in EDITS and r.ok and not missed(r) for r in own)
        tally["expiries seen"] += _expired(own)

    dates = {}
    for read in requests:
        if read.modified and (first := dates.setdefault((read.key, read.etag), read)).modified != read.modified:
            yield "Last-Modified changed", f"{first} said {first.modified}, and {read} said {read.modified}"


def _copies(requests):
    """A copy is a read of its source and a write of what it read. One that failed may have written what was seen."""
    puts = {(put.key, put.etag): put for put in requests if put.verb == "PUT"}
    seen = {read.key: read.etag for read in requests if read.verb == "GET" and read.ok and read.etag != ABSENT}
    views = []
    for copy in (request for request in requests if request.verb == "COPY"):
        etag = copy.etag if copy.ok else seen.get(copy.key, ABSENT)
        put = puts.get((copy.source, etag))
        copy = replace(copy, etag=etag, digest=put.digest if put else "", size=put.size if put else 0)
        if copy.ok:
            views.append(replace(copy, verb="GET", key=copy.source))
        if put:
            views.append(replace(copy, verb="PUT"))
    return views


def _as_tag(request):
    if missed(request):
        return replace(request, verb="GET", etag=ABSENT)
    if request.verb == "DELETE" or request.tag:
        return replace(request, verb=request.verb.split()[0], etag=request.tag, digest="", size=0)
    return None


# Each view gives what a request surely found, and what it wrote or may have written. Either may be None.


def _acl(request):
    if missed(request):
        return None, None
    return (request.acl or None, None) if request.verb == "GET acl" else (None, request.acl or None)


def _presence(request):
    """A deletion or an expiry needs no rule here: only finding the object needs a PUT that can still be in force."""
    if missed(request):
        return ABSENT, None
    if request.verb in ("PUT", "DELETE"):
        return None, "there" if request.verb == "PUT" else ABSENT
    return "there" if request.ok else None, None


def _fate(request):
    """To find nothing is right only after a deletion, or after a write that doomed the object."""
    if missed(request):
        return DOOMED, None
    fate = DOOMED if request.verb == "DELETE" else request.tag.split("-")[0] or None
    return (fate, None) if request.verb == "GET tags" else (None, fate)


def _overwritten(own, view):
    """Yields evidence for each value found when every write of it had surely been overwritten, or had not begun."""
    viewed = [(request, *view(request)) for request in own]
    for value in {found for _, found, _ in viewed} - {None, ABSENT}:
        writes = sorted((r for r, _, wrote in viewed if wrote == value), key=lambda r: r.start)
        others = sorted((r for r, *seen in viewed if r.ok and set(seen) - {None, value}), key=lambda r: r.end)
        starts, ends = [r.start for r in writes], [r.end for r in others]
        latest = [-1, *itertools.accumulate((r.latest for r in writes), max)]
        newest = [None, *itertools.accumulate(others, lambda a, b: max(a, b, key=lambda r: r.start))]
        for read in (r for r, found, _ in viewed if found == value):
            written, other = latest[bisect.bisect_right(starts, read.end)], newest[bisect.bisect_left(ends, read.start)]
            if other and written < other.start:
                yield f"{read} found it {value} after {other}"


def _expired(own):
    """Whether the object went away though nobody deleted it."""
    born = min((r.end for r in own if r.verb == "PUT" and r.ok), default=None)
    return born is not None and all(r.verb != "DELETE" for r in own) and any(missed(r) and r.start > born for r in own)
