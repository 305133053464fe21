"""Judges what clients saw against the promises. It knows nothing of how the store works.

Every PUT has a body of its own, so a read names the write that it saw. A write and its reads must then fit in one
stretch of time that nothing else on that key enters (Gibbons and Korach, 1997). Deletions all look alike, so the reads
that found nothing are matched with deletions instead. A write that failed may take effect at any later time,
but not over a write that began after its error, or after the window of known issue 310 if it got no answer.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from operator import attrgetter

ABSENT = "absent"
EDITS = ("PUT tags", "PUT acl")  # These take turns, and may be told to slow down.
NO_TURN = 20  # seconds for which they wait before that
STRAY = 30  # seconds for which a write that failed may still get in the way of a conditional one


@dataclass
class Request:
    verb: str  # PUT, DELETE, GET or LIST; `edits.py` has the others
    key: str  # for LIST, the prefix
    start: float
    end: float = 0
    ok: bool = False
    etag: str = ABSENT  # of what a PUT sent, or what a GET was told
    digest: str = ""  # of the bytes that a PUT sent or a GET received
    size: int = 0
    listed: list = field(default_factory=list)  # (key, etag, size)
    zone: str = ""
    node: str = ""
    status: int = 0  # 0 if there was no whole answer
    error: str = ""
    tag: str = ""  # that was sent or received
    acl: str = ""  # likewise
    source: str = ""  # of a copy
    modified: str = ""  # the Last-Modified that a GET was told
    condition: str = ""  # of a write: see `swaps.py`
    version: str = ""  # the id that it named or was told
    pages: int = 0  # of a listing of versions
    split: list = field(default_factory=list)  # the keys at which one of those pages ended, and another followed
    window: float = 0.5  # seconds after its end in which a write without an answer may replace others: known issue 310

    @property
    def latest(self):
        """The last moment at which it can have taken effect."""
        return self.end if self.ok else math.inf

    @property
    def deadline(self):
        """It replaces no write that begins after this moment."""
        return self.end if self.ok or self.status >= 400 else max(self.end + self.window, self.start + 1)

    def __str__(self):
        etag = "" if self.verb.startswith("LIST") else self.etag[:8]
        condition = self.condition and f"if {self.condition[:8]}: {self.status}"
        value = " ".join(filter(None, [etag, self.tag, self.acl, self.version, condition]))
        result = value if self.ok else f"failed {self.status} {self.error}"
        return f"[{self.start:.3f}..{self.end:.3f}] {self.verb} {self.key} at {self.node}: {result}"


@dataclass
class Trouble:
    """A time in which a zone is not whole. If it is `alone`, it runs but reaches no other zone."""

    zone: str
    start: float
    end: float = math.inf
    alone: bool = False


def widen_windows(requests, troubles, sites, false_clocks):
    """Known issue 310 has a longer bound just after most clocks have jumped, or nodes have restarted with a site away."""
    window = 4 + sites
    for request in requests:
        away = {t.zone for t in troubles if t.start <= request.end + window and request.start <= t.end + window}
        if false_clocks or len(away) > 1:
            request.window = window


def wrong_answers(requests):
    """Yields (kind, evidence) for every answer that no single copy of the data could have given."""
    by_key, listings = defaultdict(list), defaultdict(list)
    for request in requests:
        if request.verb != "LIST":
            by_key[request.key].append(request)
        elif request.ok:
            names = [key for key, _, _ in request.listed]
            if names != sorted(set(names)):
                yield "disordered listing", str(request)
            listings[request.key].append((request, {key: (etag, size) for key, etag, size in request.listed}))
    for prefix, found in listings.items():
        for request, shown in found:
            if any(key not in by_key or not key.startswith(prefix) for key in shown):
                yield "invented key", str(request)
    for key, own in by_key.items():
        reads = [(read, read.etag, read.size) for read in own if read.verb == "GET" and read.ok]
        for prefix in filter(key.startswith, listings):
            reads += [(request, *shown.get(key, (ABSENT, 0))) for request, shown in listings[prefix]]
        for kind, evidence in list(_register(own, reads)) or undone(own, reads):
            yield kind, f"{key}: {evidence}"


def _register(own, reads):
    puts = {put.etag: put for put in own if put.verb == "PUT"}
    deletes = [delete for delete in own if delete.verb == "DELETE"]
    witnesses, misses = {etag: [put] for etag, put in puts.items()}, []
    for read, etag, size in reads:
        put = puts.get(etag)
        if etag == ABSENT:
            misses.append(read)
        elif not put or size != put.size or (read.verb == "GET" and read.digest != put.digest):
            yield "torn body", f"{read} is not wholly one write's"
        elif read.end < put.start:
            yield "read from the future", f"{read} before {put}"
        else:
            witnesses[etag].append(read)

    # A version was in force by the end of `first`, and still or only at the start of `last`.
    versions = [(min(seen, key=lambda r: r.latest), max(seen, key=lambda r: r.start)) for seen in witnesses.values()]
    versions.sort(key=lambda version: version[0].latest)
    ends = [first.latest for first, _ in versions]
    lasts = list(itertools.accumulate((last for _, last in versions), lambda a, b: max(a, b, key=lambda r: r.start)))

    def last_before(moment, limit=len(versions)):
        count = min(bisect.bisect_left(ends, moment), limit)
        return lasts[count - 1] if count else None

    for index, (first, last) in enumerate(versions):
        older = last_before(last.start, index)
        if older and older.start > first.latest:
            yield "stale read", f"{older} showed a version that came before {first} and {last}"
    for gone in misses + [delete for delete in deletes if delete.ok]:
        older = last_before(gone.start)
        if older and older.start > gone.end:
            yield "resurrection", f"{older} showed a version that came before {gone}"

    # Each miss needs a deletion after every version that preceded it. Spend the one that runs out soonest.
    deleted_at = -math.inf
    for miss in sorted(misses, key=lambda read: read.end):
        older = last_before(miss.start)
        if not older or older.start <= deleted_at or older.start > miss.end:
            continue
        fitting = [delete for delete in deletes if delete.start <= miss.end and delete.latest >= older.start]
        if fitting:
            spent = min(fitting, key=lambda delete: delete.latest)
            deletes.remove(spent)
            deleted_at = min(spent.latest, miss.end)
        else:
            yield "lost write", f"{miss} found nothing after {older}"


def _best_before(requests, time, rank):
    """Returns a function from a moment to the best by `rank` of the requests whose `time` is before it, or None."""
    requests = sorted(requests, key=time)
    times = [time(request) for request in requests]
    best = [None, *itertools.accumulate(requests, lambda a, b: max(a, b, key=rank))]
    return lambda moment: best[bisect.bisect_left(times, moment)]


def undone(own, reads):
    """Finds the reads that only a failed write explains, although another began after its error and was acknowledged."""
    start, end, deadline = attrgetter("start"), attrgetter("end"), attrgetter("deadline")
    puts, deletes = ([write for write in own if write.verb == verb] for verb in ("PUT", "DELETE"))
    last_put = _best_before([put for put in puts if put.ok], end, start)
    last_write = _best_before([w for w in puts + [d for d in deletes if not d.condition] if w.ok], end, start)
    last_delete = _best_before(deletes, start, deadline)
    failed = {put.etag: put for put in puts if not put.ok}
    for read, etag, _ in reads:
        if etag == ABSENT:
            cause, later = last_delete(math.nextafter(read.end, math.inf)), last_put(read.start)
        else:
            cause, later = failed.get(etag), last_write(read.start)
        if cause and later and cause.deadline < later.start:
            yield "undone by a failed write", f"{read} showed {cause} after {later}"


def wrong_outcomes(requests, troubles, zones, tally, homes=None):
    """Yields (kind, evidence) for requests that had to succeed or to fail, and did not. Counts both in `tally`.

    If the layout never changed, `homes` gives the three zones that hold each key.
    """
    plain_writes = defaultdict(list)
    for write in requests:
        if write.verb in ("PUT", "DELETE", "DELETE version") and not write.condition:
            plain_writes[write.key].append(write)
    for request in requests:
        during = [trouble for trouble in troubles if trouble.start <= request.end and request.start <= trouble.end]
        away = {trouble.zone for trouble in during}
        alone = {t.zone for t in during if t.alone and t.start <= request.start and request.end <= t.end}
        if request.zone in alone or len(alone.intersection((homes or {}).get(request.key, ()))) >= 2:
            tally["had to fail"] += 1
            if request.ok:
                yield "success without a quorum", str(request)
            elif request.status != 503 or not any(zone in request.error for zone in zones):
                yield "no 503 that names a zone", str(request)
        elif len(away) <= 1 and request.zone not in away:
            is_edit = request.verb in EDITS
            if is_edit and request.error.startswith("SlowDown") and request.end - request.start >= NO_TURN:
                tally["edits that got no turn (known issue 56)"] += 1
                continue
            if (request.condition or is_edit) and request.error.startswith("SlowDown: others") and during:
                earlier = [rival for rival in plain_writes[request.key] if rival.start < request.end]
                if any(request.start < rival.end for rival in earlier):
                    tally["conditional writes left in doubt by plain ones (known issue 57)"] += 1
                    continue
                if any(not rival.ok and request.start < rival.end + STRAY for rival in earlier):
                    tally["conditional writes left in doubt by failed plain ones (known issue 57)"] += 1
                    continue
            tally["had to succeed"] += 1
            if not request.ok:
                kind = "failure with a quorum" + ", of a conditional write" * bool(request.condition)
                yield kind, f"{request}; away: {', '.join(away) or 'nothing'}"


def differences(entries):
    """Yields evidence for each key that is not alike on three nodes in three zones. Takes (zone, node, entry)."""
    by_key = defaultdict(list)
    for zone, node, entry in entries:
        by_key[entry["key"]].append((zone, node, entry))
    for key, copies in by_key.items():
        if all(entry["deleted"] for _, _, entry in copies):
            continue
        states = {(entry["stamp"], entry["deleted"]) for _, _, entry in copies}
        spread = len(copies) == len({zone for zone, _, _ in copies}) == 3
        if len(states) > 1 or not spread or any(entry["blocks_missing"] for _, _, entry in copies):
            yield f"{key}: {[(node, e['stamp'], e['deleted'], e['blocks_missing']) for _, node, e in copies]}"


def report(name, requests, breaches, tally):
    """Prints the verdict with a few examples of each kind of breach. Returns whether all was well."""
    counts = Counter(request.verb for request in requests) + Counter(failed=sum(not r.ok for r in requests))
    by_kind = defaultdict(list)
    for kind, evidence in breaches:
        by_kind[kind].append(evidence)
    print(f"{'FAIL' if by_kind else 'pass'} {name}: {len(requests)} requests, {dict(counts)}, {dict(tally)}")
    for kind, found in by_kind.items():
        print(f"  {len(found)} x {kind}", *(f"    {line}" for line in found[:: math.ceil(len(found) / 4)]), sep="\n")
    return not by_kind
