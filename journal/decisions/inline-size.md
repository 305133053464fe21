# How large a body lives in its entry

A body in its entry is read and written in one trip. A body in a block takes two, but is steered: it crosses the WAN twice
and not 2.75 times, and is not owed to a site that is cut off. So the limit trades waits against bytes and catch-up.

The limit is the constant `INLINE_LIMIT` in `crates/objects/src/draft.rs`, so there is no losing code to keep. We ran
three values in turn, twice, on one 8-core machine: `cobble-lab run peak --nodes 24 --scale 0.12 --seconds 12 --until
healed`. Small means up to 16 kB whatever the limit.

| Limit | Small GET p99, trips, cut | Small PUT | Larger GET p99, ms, healthy | Larger PUT p50, ms | WAN bytes a request, healthy | The same while healing | CPU µs a request, healthy | LIST p50, ms |
|---|---|---|---|---|---|---|---|---|
| 4 KiB | 1.41, 1.32 | 1.86, 1.86 | 564, 577 | 308, 311 | 4,458, 4,473 | 4,651, 4,631 | 752, 935 | 190, 196 |
| **16 KiB** | 1.02, 1.10 | 1.03, 1.10 | 556, 624 | 306, 305 | 4,874, 4,943 | 5,139, 5,025 | 692, 608 | 194, 207 |
| 64 KiB | 1.14, 1.10 | 1.11, 1.04 | 430, 470 | 148, 146 | 5,364, 5,388 | 5,477, 5,474 | 743, 838 | 197, 196 |

We kept 16 KiB. Below it, small requests pay a second trip. Above it, the 6% of objects that are larger gain a trip, and
every link pays 10% more, which is the scarcer thing.

The limit costs a LIST nothing, because a replica keeps bodies in rows of their own and a listing never reads them.

Later we ran the same limits side by side on one 8-core machine: three times under `photos --nodes 24 --seconds 30 --until
healed`, and twice with a site cut off for 45 s of 800 PUTs a second and then healed with the PUTs stopped. Waits are in ms.

| Limit | `photos`, healthy: small GET p99 | Small PUT p99 | Large PUT p50 | LIST p50 | WAN MB in the 40 s after the heal | Mbit/s during the cut |
|---|---|---|---|---|---|---|
| 4 KiB | 371, 351, 356 | 511, 515, 510 | 519, 530, 504 | 216, 190, 212 | 34, 31 | 75, 75 |
| **16 KiB** | 263, 266, 277 | 274, 278, 308 | 535, 513, 539 | 204, 180, 227 | 37, 31 | 79, 80 |
| 64 KiB | 264, 275, 275 | 276, 288, 266 | 522, 522, 511 | 217, 213, 184 | 41, 38 | 84, 85 |

That confirms the choice: photos are far above any of the limits, and a LIST does not notice. We expected the catch-up to
follow the mean body that an entry carries, which for these sizes is 1.1, 3.3 and 4.7 kB. It rose far less, and we did not
find out what else the bytes at 4 KiB are. By that arithmetic, the bodies of 40 million such changes are 44, 130 or 190 GB,
which is half an hour, an hour and a half, or two hours at 200 Mbit/s. That is the real price of one trip for a 16 kB object.

Wrong guesses: that a higher limit would save CPU, since a block is three more syncs and a reference (it cost more, in
longer messages and larger rows); and that the catch-up would show in the bytes of the healing phase (after a cut of 12 s it
is lost in the noise).
