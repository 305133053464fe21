"""Judges conditional writes, by searching for one order of a key's requests that explains every answer.

A key holds an ETag, or nothing. The search keeps every state that the key can be in, and places a request only when its
answer arrives (Lowe, 2017). Each body is sent once, so a state that has been left never returns.
"""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from history import ABSENT, Request, undone

ANY = "*"  # As a condition: `If-Match: *`. `If-None-Match: *` is ABSENT, and any other condition is an ETag.
UNSEEN = "unseen"  # What a write that failed has left, if nobody ever saw it.
REFUSED, CONFLICT, MISSING = 412, 409, 404
MOST_STATES = 200_000


@dataclass(eq=False)
class Step:
    """It happens at one moment from `start` to `end`, when whether the key `fits` the condition is `wanted`."""

    request: Request
    start: float
    end: float
    condition: str = ""
    wanted: bool = True
    leaves: str = ""

    def allows(self, state):
        return fits(self.condition, state) == self.wanted


def fits(condition, state):
    return not condition or (state != ABSENT if condition == ANY else state == condition)


def declined(request):
    """Whether it was told that it had no effect."""
    return request.ok and request.status in (REFUSED, CONFLICT, MISSING)


def wrong_swaps(requests, tally):
    """Yields (kind, evidence) for each key whose answers fit no order."""
    by_key, listings = defaultdict(list), defaultdict(list)
    for request in requests:
        if request.verb != "LIST":
            by_key[request.key].append(request)
        elif request.ok:
            listings[request.key].append((request, {key: etag for key, etag, _ in request.listed}))
    for key, own in by_key.items():
        writes = [request for request in own if request.verb in ("PUT", "DELETE")]
        for write in (write for write in writes if write.condition):
            tally[f"conditional {write.status if write.ok else 'failures'}"] += 1
        steps = [step for request in own for step in _steps(request)]
        reads = [(read, read.etag, 0) for read in own if read.verb == "GET" and read.ok]
        for prefix in filter(key.startswith, listings):
            reads += [(read, shown.get(key, ABSENT), 0) for read, shown in listings[prefix]]
            steps += [Step(read, read.start, read.end, shown.get(key, ABSENT)) for read, shown in listings[prefix]]
        found = [*_torn(own), *_needless_conflicts(own), *_no_winner(writes), *_search(steps)]
        found = found or undone([write for write in writes if not declined(write)], reads)
        yield from ((kind, f"{key}: {evidence}") for kind, evidence in found)


def _steps(request):
    step = lambda *rest: Step(request, request.start, request.latest, *rest)
    if request.verb in ("PUT", "DELETE") and not declined(request):
        yield step(request.condition, True, request.etag)
    elif not request.ok or request.status == CONFLICT:
        return
    elif request.status == REFUSED:
        yield step(request.condition, False)
    elif request.status == MISSING:
        yield step(ABSENT)
    else:
        yield step(request.etag or ANY)


def _torn(own):
    puts = {put.etag: put for put in own if put.verb == "PUT"}
    for read in own:
        if read.verb == "GET" and read.ok and read.etag != ABSENT:
            if read.etag not in puts or puts[read.etag].digest != read.digest:
                yield "torn body", f"{read} is not wholly one write's"


def _needless_conflicts(own):
    for write in (write for write in own if write.ok and write.status == CONFLICT):
        if not any(rival is not write and rival.start < write.end and rival.latest > write.start for rival in own):
            yield "a conflict with nobody", str(write)


def _no_winner(writes):
    if writes and all(write.condition == ABSENT and declined(write) for write in writes):
        yield "no creator won", f"of {len(writes)}, though none failed, such as {writes[0]}"


def _search(steps):
    """Yields a breach for the first answer that no order explains."""
    needing = defaultdict(list)
    for step in steps:
        if step.end < math.inf and step.wanted and step.condition not in ("", ANY, ABSENT):
            needing[step.condition].append(step)
    # A failed write took effect if its value was seen, or was replaced by a write that did.
    failed = {step.leaves: step for step in steps if step.end == math.inf and step.leaves != ABSENT}
    seen = list(needing)
    while seen:
        value = seen.pop()
        if write := failed.get(value):
            end = max(write.start, min(step.end for step in needing[value]))
            if end < write.end and write.condition not in ("", ANY, ABSENT):
                needing[write.condition] += [write] * (write.end == math.inf)
                seen.append(write.condition)
            write.end = min(write.end, end)

    search = Search(needing)
    events = [(step.start, False, step) for step in steps] + [(s.end, True, s) for s in steps if s.end < math.inf]
    for _, is_answer, step in sorted(events, key=lambda event: event[:2]):
        if not is_answer:
            search.begin(step)
            continue
        before = sorted({state[:8] for state, _ in search.states})
        if not search.place(step):
            kind = "no order explains the answers" if not search.states else "too many orders to search"
            yield kind, f"{step.request}, when it held one of {before}"
            return


class Search:
    """`states` maps (value, open steps already placed) to the fewest failed deletions that it takes to get there."""

    def __init__(self, needing):
        self.states, self.open = {(ABSENT, frozenset()): 0}, set()
        self.needing, self.unanswered = needing, Counter({value: len(steps) for value, steps in needing.items()})
        self.failed_puts, self.failed_deletions = set(), Counter()  # by their conditions

    def begin(self, step):
        if step.end < math.inf:
            self.open.add(step)
            if not step.leaves:
                self.states = self._fewest((self._with_reads(*state), spent) for state, spent in self.states.items())
        elif step.leaves == ABSENT:
            self.failed_deletions[ANY if step.condition in ("", ANY) else step.condition] += 1
        else:
            self.failed_puts.add(step.condition)

    def place(self, step):
        reached, waiting = dict(self.states), list(self.states)
        while waiting and len(reached) <= MOST_STATES:
            state = waiting.pop()
            if step not in state[1]:
                for after, spent in self._moves(*state, reached[state]):
                    if spent < reached.get(after, math.inf):
                        reached[after] = spent
                        waiting.append(after)
        if waiting:
            return False
        self.open.remove(step)
        self.unanswered[step.condition] -= step in self.needing.get(step.condition, ())
        self.states = {(value, placed - {step}): spent for (value, placed), spent in reached.items() if step in placed}
        return bool(self.states)

    def _moves(self, value, placed, spent):
        still_needed = self.unanswered[value] - sum(step.wanted and step.condition == value for step in placed)
        for write in self.open - placed:
            if write.leaves and write.allows(value):
                if value == ABSENT or still_needed <= (write.condition == value):
                    yield self._with_reads(write.leaves, placed | {write}), spent
        if value != ABSENT and still_needed > 0:
            return
        if any(fits(condition, value) for condition in self.failed_puts):
            yield self._with_reads(UNSEEN, placed), spent
        if value != ABSENT and (self.failed_deletions[value] or spent < self.failed_deletions[ANY]):
            yield self._with_reads(ABSENT, placed), spent + (not self.failed_deletions[value])

    def _with_reads(self, value, placed):
        return value, placed | {step for step in self.open if not step.leaves and step.allows(value)}

    @staticmethod
    def _fewest(states):
        return dict(sorted(states, key=lambda state: -state[1]))
