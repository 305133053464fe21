"""Counts what three ways of sharding a bucket cost its listings and its writes. See large-listings.md.

A bucket has 256 partitions, in ranges of equal size that are each hashed over `width` of them.
"""

import random
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable
from zlib import crc32

PARTITIONS, KEYS, NEW_KEYS, PAGE = 256, 1_000_000, 20_000, 1000
PUTS_PER_SECOND = 2400  # The busiest bucket has 30% of the peak.
DICE = random.Random(1)


def dated(n: int) -> str:
    return f"photos/{n // 900:05}/IMG_{n:08}.jpg"


def hashed(_: int) -> str:
    digest = f"{DICE.getrandbits(128):032x}"
    return f"data/{digest[:3]}/{digest}"


def nested(n: int) -> str:
    return f"media/{n // 900:05}/{DICE.randrange(1000):03}/{DICE.randrange(1000):03}/{DICE.getrandbits(64):016x}.png"


def measure(name: Callable[[int], str], width: int) -> str:
    keys = sorted(map(name, range(KEYS)))
    ranges = PARTITIONS // width
    bounds = [keys[KEYS * number // ranges] for number in range(1, ranges)]

    def shard(key: str) -> tuple[int, int]:
        return bisect_right(bounds, key), (crc32(key.encode()) * 2654435761 >> 16) % width

    folders: dict[str, set[tuple[int, int]]] = {}
    for key in keys:
        folders.setdefault(key.split("/")[1], set()).add(shard(key))
    page = list(folders.values())[:PAGE]
    flat, asked, seeks = len(set(map(shard, keys[:PAGE]))), len(set().union(*page)), sum(map(len, page))
    busiest = max(Counter(shard(name(KEYS + n)) for n in range(NEW_KEYS)).values()) * PUTS_PER_SECOND // NEW_KEYS
    return f"| {name.__name__} | {width} | {flat} | {asked} | {seeks:,} | {busiest:,} |"


for kind in (dated, hashed, nested):
    for partitions in (256, 16, 1):
        print(measure(kind, partitions))
