"""Scenarios in which objects must expire, and their tags must change, while a site is away.

Their objects are in the record, so the usual rules judge each answer. This adds that the work gets done.
"""

import contextlib
import itertools
import time

from clients import Client
from editors import EDITED, Editor
from edits import DOOMED, KEPT
from scenarios import CALM, scenario

OBJECTS = 48  # of each fate in a turn: enough to lie in nearly every shard
CLIENTS = 12
DEADLINE = 30  # seconds from a rule to the last of its expiries


def crew_without_rules(_):
    return [Client.small_step] * 6 + [Editor.edit_step] * 4 + [Client.large_step]


def each(rig, nodes, keys, action):
    """Does `action` once to each key, through these nodes. Returns the keys for which it failed."""

    def start(index):
        share = lambda client: [key for key in keys[index::CLIENTS] if not action(client, key)]
        return rig.load.at(nodes[index % len(nodes)].endpoint, share)

    return [key for share in [start(index) for index in range(CLIENTS)] for key in share.result()]


def still_there(rig, node, folder):
    """Asks by a LIST that is recorded. If that fails, all may be there."""

    def ask(client):
        if not client.list(folder):
            return OBJECTS
        return len(next(r for r in reversed(rig.load.requests) if r.verb == "LIST" and r.key == folder).listed)

    return rig.load.at(node.endpoint, ask).result()


def turn(rig, name, site, absence, head_start):
    """With a `head_start`, a rule is put so many seconds before the site goes, to leave expiries half done."""
    folder, others = f"{EDITED}{name}/", [node for node in rig.live() if node.site != site]
    doomed, kept = ([f"{folder}{fate}/{number}" for number in range(OBJECTS)] for fate in (DOOMED, KEPT))
    for keys, fate in ((doomed, DOOMED), (kept, KEPT)):
        each(rig, rig.live(), keys, lambda client, key: client.put_tagged(key, fate))
    if head_start is not None:
        rig.load.at(rig.live(site)[0].endpoint, Editor.put_rule).result()
        time.sleep(head_start)
    with absence:
        time.sleep(2)
        # Nobody else changes these objects now, so none of these changes has a turn to wait for.
        for keys, fate in ((doomed[::2], DOOMED), (kept, KEPT)):
            refused = each(rig, others, keys, lambda client, key: client.put_tags(key, fate))
            rig.breaches += [("a lone change of tags failed", key) for key in refused]
        rig.load.at(others[0].endpoint, Editor.put_rule).result()
        began = time.monotonic()
        while (left := still_there(rig, others[-1], f"{folder}{DOOMED}/")) and time.monotonic() < began + DEADLINE:
            time.sleep(0.5)
        if left:
            rig.breaches.append(("expiries waited for a site", f"{left} of {OBJECTS} in {folder}"))
        rig.tally["expiries with a site away"] += OBJECTS - left
        rig.tally["slowest pass, s"] = max(rig.tally["slowest pass, s"], round(time.monotonic() - began))
        # A new object must outlive its forerunner's expiry, whenever the absent site hears of that.
        each(rig, others, doomed[::3], lambda client, key: client.put_tagged(key, KEPT))
    time.sleep(CALM)
    each(rig, rig.live(site), doomed + kept, Editor.read_back)


def turns(rig, sites):
    absences = [rig.cut, lambda site: rig.down(rig.live(site)), lambda site: rig.paused(rig.live(site))]
    plan = itertools.product([None, 0.15, 0.4, 0.9], absences)
    for number, ((head_start, absence), site) in enumerate(zip(plan, itertools.cycle(sites))):
        turn(rig, f"turn{number}", site, absence(site), head_start)


@scenario([0, 1, 2], 80, crew=crew_without_rules)
def expiries(rig):
    """Every partition lacks a replica in each of twelve absences."""
    turns(rig, [0, 1, 2, 1])
    rig.await_collection()


@scenario([0, 1, 2, 3], 80, crew=crew_without_rules)
def expiries_in_moves(rig):
    """The same, with a change of layout as each absence begins."""
    operator, wanderer = rig.nodes[0], rig.nodes[3].cli("id")

    @contextlib.contextmanager
    def moving(change, site):
        operator.cli("layout", change, wanderer)
        rig.apply(operator)
        with rig.cut(site):
            yield
        rig.finish_move()

    for number, (change, site) in enumerate(zip(["remove", "restore"] * 3, [1, 2, 3] * 2)):
        turn(rig, f"turn{number}", site, moving(change, site), 0 if number % 3 else None)
