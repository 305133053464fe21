"""How long a node or a site should be silent before others stand in for it.

`journal/decisions/stand-ins.md` has the results.

It draws years of reboots, nights, deaths and absent sites, and adds up the time in which some partition has no quorum.
The rates are guesses that fit "a machine dies every few weeks, and some site is away most weeks". Times are in hours.
"""

import math
import random
from collections.abc import Callable
from typing import NamedTuple

YEARS, YEAR, SITES, NODES_IN_A_SITE = 400, 8766, 12, 10
# A stand-in votes once it has the entries.
NODE_FILL, SITE_FILL, GB_OF_A_NODE = 0.4, 4.0, 20
# Two nodes in different sites, each with 102 of 4,096 partitions, have 1.9 in common on average.
SHARE_A_PARTITION = 1 - math.exp(-1.9)


class Absence(NamedTuple):
    start: float
    length: float
    site: int
    kind: str


def draw(dice: random.Random) -> list[Absence]:
    kinds: dict[str, tuple[int, Callable[[], float]]] = {
        "reboot": (1440, lambda: dice.lognormvariate(math.log(3 / 60), 0.8)),
        "night": (100, lambda: dice.lognormvariate(math.log(9), 0.5)),
        "death": (17, lambda: math.inf),
        "site": (40, lambda: dice.lognormvariate(math.log(3), 1.5)),
    }
    return sorted(
        Absence(dice.uniform(0, YEARS * YEAR), length(), dice.randrange(SITES), kind)
        for kind, (per_year, length) in kinds.items()
        for _ in range(per_year * YEARS)
    )


def row(absences: list[Absence], node_delay: float, site_delay: float) -> str:
    unrelieved: list[tuple[float, Absence]] = []
    hours = long_ones = copied = 0.0
    for absence in absences:
        is_site = absence.kind == "site"
        delay, fill = (site_delay, SITE_FILL) if is_site else (node_delay, NODE_FILL)
        end = absence.start + min(absence.length, delay + fill)
        copied += min(max(absence.length - delay, 0) / fill, 1) * GB_OF_A_NODE * (NODES_IN_A_SITE if is_site else 1)
        unrelieved = [(until, other) for until, other in unrelieved if until > absence.start]
        for until, other in unrelieved:
            chance = (other.site != absence.site) * (1 if is_site or other.kind == "site" else SHARE_A_PARTITION)
            overlap = min(end, until) - absence.start
            hours += chance * overlap
            long_ones += chance * (overlap > 1)
        unrelieved.append((end, absence))
    figures = f"{hours / YEARS:.0f} | {long_ones / YEARS:.1f} | {copied / YEARS / 1000:.1f}"
    return f"| {node_delay * 60:.0f} min | {site_delay:.0f} h | {figures} |"


def main() -> None:
    absences = draw(random.Random(1))
    print("| Node | Site | Hours a year without some quorum | Outages over an hour | TB of entries copied |")
    for minutes, site_delay in [(4320, 336), *((m, 336) for m in (120, 30, 15, 5, 2)), (15, 24), (15, 12), (15, 3)]:
        print(row(absences, minutes / 60, site_delay))


if __name__ == "__main__":
    main()
