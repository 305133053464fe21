"""Judges version ids. Each version is a register that one write fills and one deletion empties, and a key's versions
must have one order, which agrees with the order of their writes, with every listing, and with every read of the key.

The writes that get no id, while versioning is off, share one register: each replaces the last.
"""

import graphlib
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass, replace

from history import ABSENT, Request, wrong_answers
from swaps import ANY, declined

NULL = "null"
MARKER = "marker"  # in place of an ETag


@dataclass
class Sighting:
    """What one answer said of one key: the id, ETag and size of some versions, the newest first."""

    request: Request
    versions: list
    whole: bool = False  # It names all of them, and otherwise only one.
    current: bool = False  # It names the newest, or names none since the key has no object.


@dataclass
class Life:
    """When a version came: from `start` to `born`. It surely stayed until `threatened`, and was surely gone at `dead`."""

    start: float
    born: float
    threatened: float = math.inf
    dead: float = math.inf


def wrong_versions(requests, tally):
    """Yields (kind, evidence) for every answer about versions that no single copy of the data could have given."""
    by_key, listings = defaultdict(list), defaultdict(list)
    for request in requests:
        if not request.verb.startswith("LIST"):
            by_key[request.key].append(request)
        elif request.ok:
            listings[request.key].append((request, shown := defaultdict(list)))
            for key, *row in request.listed:
                shown[key].append(row)
    for request, shown in itertools.chain(*listings.values()):
        keys = [key for key, *_ in request.listed]
        if keys != sorted(keys) or not set(keys) <= by_key.keys():
            yield "disordered listing, or an invented key", str(request)
    for key, own in by_key.items():
        sightings, found = [sighting for request in own for sighting in _sightings(request)], []
        for request, shown in itertools.chain(*(listings[prefix] for prefix in filter(key.startswith, listings))):
            rows = shown.get(key, [])
            if request.verb == "LIST":
                sightings.append(Sighting(request, [("", *row) for row in rows], current=True))
                continue
            sightings.append(Sighting(request, [row[:3] for row in rows], whole=True))
            # Between two pages the newest version can change, and so only a single page is held to this.
            if request.pages == 1 and [row[3] for row in rows] != [not index for index in range(len(rows))]:
                found.append(("wrong IsLatest", str(request)))
        tally["versions made"] += sum(r.verb in ("PUT", "DELETE") and r.ok and not declined(r) for r in own)
        tally["versions deleted"] += sum(r.verb == "DELETE version" and r.ok for r in own)
        found += Key(own, sightings).breaches()
        yield from ((f"versions: {kind}", f"{key}: {evidence}") for kind, evidence in found)


def _sightings(request):
    if not request.ok:
        return
    if request.verb == "GET" and request.etag == ABSENT:
        yield Sighting(request, [(request.version, MARKER, 0)] * bool(request.version), current=True)
    elif request.verb in ("GET", "GET version") and request.etag != ABSENT:
        yield Sighting(request, [(request.version, request.etag, request.size)], current=request.verb == "GET")
    elif request.verb == "PUT" and not declined(request) and request.condition not in ("", ANY, ABSENT):
        yield Sighting(request, [("", request.condition, None)], current=True)


class Key:
    """An object's version is named by its ETag, since a write that failed was told no id. A marker is named by its id."""

    def __init__(self, own, sightings):
        self.own, self.sightings = own, sightings
        self.writes = [r for r in own if r.verb in ("PUT", "DELETE") and not declined(r)]
        self.failed_deletions = sorted((w for w in self.writes if w.verb == "DELETE" and not w.ok), key=lambda w: w.start)
        self.ids, self.makers, self.lives, self.markers = {}, {}, {}, set()

    def breaches(self):
        found = list(self._name_versions())
        return found or [*wrong_answers(self._registers()), *self._order()]

    def _name_versions(self):
        puts, names = {w.etag: w for w in self.writes if w.verb == "PUT"}, {}
        told = [(w, w.version, w.etag if w.verb == "PUT" else MARKER) for w in self.writes if w.ok]
        for write, version, _ in told:
            if version != NULL and (first := names.setdefault(version, write)) is not write:
                yield "one id for two writes", f"{first} and {write}"
        for sighting in sorted(self.sightings, key=lambda sighting: sighting.request.end):
            told += [(sighting.request, version, etag) for version, etag, _ in sighting.versions]
            if len({version for version, *_ in sighting.versions}) < len(sighting.versions):
                yield "a version listed twice", str(sighting.request)
        names, unexplained = {}, iter(self.failed_deletions)
        for request, version, etag in told:
            name = version if etag == MARKER else etag
            if name == NULL:
                continue
            if name not in self.makers:
                maker = puts.get(etag) if etag != MARKER else request if request.verb == "DELETE" else next(unexplained, None)
                if not maker or maker.start > request.end:
                    yield "invented version", f"{request} showed {version} {etag[:8]}"
                    continue
                # Any failed deletion may have made a marker that nobody was told of, so take the earliest start.
                is_known = maker.ok or etag != MARKER
                self.makers[name] = maker if is_known else replace(self.failed_deletions[0], status=0, window=math.inf)
                self.lives[name] = Life(self.makers[name].start, request.end)
                self.markers |= {name} if etag == MARKER else set()
            self.lives[name].born = min(self.lives[name].born, request.end)
            if version and self.ids.setdefault(name, version) != version:
                yield "one write with two ids", f"{request} showed {name[:8]} as {version}, and not {self.ids[name]}"
            if version not in ("", NULL) and names.setdefault(version, name) != name:
                yield "one id for two writes", f"{request} showed {version} as {name[:8]}, and not {names[version][:8]}"

    def _registers(self):
        """Returns the requests as those of plain keys, one for each id, and notes when each version can have gone."""
        views, by_id = [], defaultdict(list)
        for request in self.own:
            if request.verb.endswith(" version"):
                by_id[request.version].append(request)

        def view(request, verb, version, **values):
            views.append(replace(request, verb=verb, key=version, listed=[], **values))

        named = {name: version for name, version in self.ids.items() if version != NULL}
        nameless = [w for w in self.writes if (w.version == NULL if w.ok else w.etag not in named)]
        if any(write.ok for write in nameless) or NULL in self.ids.values():
            for write in nameless:
                view(write, write.verb, NULL)
        else:
            nameless = []
        for name, version in named.items():
            view(self.makers[name], "PUT", version, etag=name)
        for version in {*named.values(), NULL}:
            for request in by_id[version]:
                if request.verb == "DELETE version":
                    view(request, "DELETE", version)
                elif request.ok and request.etag == ABSENT:
                    view(request, "GET", version)

        for sighting in self.sightings:
            shown, request = set(), sighting.request
            for version, etag, size in sighting.versions:
                name = version if etag == MARKER else etag
                if name in self.ids:
                    maker = self.makers[name]
                    digest = request.digest if request.verb.startswith("GET") and etag != MARKER else maker.digest
                    view(request, "GET", self.ids[name], etag=name, digest=digest, size=maker.size if size is None else size)
                    shown.add(self.ids[name])
            if sighting.whole:
                # Known issue 345: a null version that is replaced between two pages of its key may be shown in neither.
                is_excused = self.own[0].key in request.split and any(
                    write.start < request.end and write.latest > request.start for write in nameless
                )
                for version in {*self.ids.values()} - shown - ({NULL} if is_excused else set()):
                    view(request, "GET", version, etag=ABSENT)

        for name, life in self.lives.items():
            version = self.ids.get(name, NULL)
            enders = [request for request in by_id[version] if request.verb == "DELETE version"]
            life.dead = min((r.latest for r in enders if version != NULL), default=math.inf)
            if version == NULL:
                enders = [r for r in enders + nameless if r is not self.makers[name] and r.latest > life.start]
            life.threatened = min((r.start for r in enders), default=math.inf) if name in self.ids else -math.inf
        return views

    def _order(self):
        """`older[a][b]` is the reason why b is older than a."""
        older = defaultdict(dict)
        for (new, later), (old, earlier) in itertools.permutations(self.lives.items(), 2):
            if earlier.born < later.start:
                older[new][old] = self.makers[new]
        for sighting in self.sightings:
            request = sighting.request
            names = [version if etag == MARKER else etag for version, etag, _ in sighting.versions]
            # A marker without an id has no name.
            for new, old in itertools.pairwise(name for name in names if name != NULL):
                older[new].setdefault(old, request)
            there = [n for n, life in self.lives.items() if life.born < request.start and request.end < life.threatened]
            if sighting.whole and (missing := set(there) - set(names)):
                yield "lost write", f"{request} lacks {missing}"
            if not sighting.current:
                continue
            if names and names != [NULL]:
                made = request.etag if request.verb == "PUT" else None
                older[names[0]] |= {name: request for name in there if name not in (names[0], made)}
            elif objects := [name for name in there if name not in self.markers]:
                newest = max(objects, key=lambda name: self.lives[name].start)
                if not any(self._may_hide(write, self.lives[newest], request) for write in self.writes):
                    yield "lost write", f"{request} found nothing after {self.makers[newest]}"
        try:
            graphlib.TopologicalSorter(older).prepare()
        except graphlib.CycleError as error:
            cycle = itertools.pairwise(error.args[1])
            yield "no one order", "; ".join(f"{old[:8]} is older than {new[:8]} by {older[new][old]}" for old, new in cycle)

    def _may_hide(self, write, life, read):
        gone = write.ok and write.version in self.lives and self.lives[write.version].dead < read.start
        return write.verb == "DELETE" and write.start < read.end and write.latest > life.start and not gone
