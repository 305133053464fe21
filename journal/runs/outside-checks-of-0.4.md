# Release 0.4, checked from outside

The [independent checker](outside-checks-of-format-8.md) knew nothing of this release's features, and earlier bugs lay where a feature met a move, a full disk, a restart or an upgrade.
So a model that wrote none of the store gave it four more kinds of client, which run together beside its usual load.

| Client | Its rule |
|---|---|
| Overwrites keys, turns on "Protect my backups", and then erases all that it can | A version that a request showed as current after the switch's 200 is there at the end |
| Makes a key, a shared link or a policy, uses it at every node, and ends it | It works at once. After its end no node obeys it, not even one that is away |
| Hangs up after 10 ms to 2 s, waits 0.6 s, and writes the key again | The second write stays. Amid restarts and jumps of clocks it waits 9 s, as the documents ask |
| Lists 5,000 keys and their folders while batches and rules delete them | Nothing is missing, doubled or deleted, and no page is empty |

Two or three runs shared five cores. The machine's load average was 6 to 189.

## The runs on `149164c`

| | Without a breach | Requests |
|---|---|---|
| The checker's own scenarios | 23 of 26 | 831,560 |
| The new clients | 11 of 16 | 482,371 |
| `testing/checks` | 24 of 25 | 914,547 |

## What broke

| Run | What happened | Cause |
|---|---|---|
| `new_full` 101052, `new_restarts` 101055 | Each lost one protected version | Issue 140: an overwrite was on its way at the switch |
| `new_held` 101071, 101072 | 178 of 680 protected versions were erased | The same, staged: a gateway with 40 overwrites under way is cut off, choked or frozen at the switch |
| `frozen_gateway` 101006 | 42 writes got 503 | Known issue 59: the node twice stood still for 40 s |
| `jumps_about` | 30 of 74 changes of lifecycle rules failed after 23 to 30 s | Short of CPU, at a load of up to 189. Six nodes changed one bucket, and their waits climbed from 1 to 25 s and stayed there for 200 s. At a load of 16 the scenario passed |
| `mayhem` 101001 | A completion among rivals got 503, and a PUT of 1.2 MB had no answer in 47 s | Probably CPU: the cores were 94% busy, and the links lost 1%. Later in the run such PUTs took 2 s |
| `new_storm` 101056 | Three changes of one versioned key took 15 to 24 s, and two got "held up for long" | Not traced. Nobody was away, the clocks had been right for 25 s, and `collection_delay` was 5 s. A second seed passed |
| `up_term` 101078 | Eight repeated completions got 404 | All before the upgrade, so they are bugs of `6f2fd36` |

**Wrong guesses.** To show issue 140 more often we first turned the switch on more often. That found nothing in 98 switches. Holding one gateway's messages found it in both runs.
We also took `jumps_about` for a return of [starved settings](../bugs/bug-61-settings-starved.md) over long links. Its links are short, and the trips were long for want of CPU. Whether long links alone do the same is not tested.

## After the last fixes

`a2a88fc` has [the fix of issue 140](../bugs/bug-140-steps-under-way.md). 7 runs had no breach, and `new_held` lost none of 560 versions: new_full 102005, new_held 102001, new_held 102003, new_restarts 102007, new_stand_ins 102008, new_storm 102004, roll_new 102002.

## A second reading of changed tests

The stagings in `swaps.rs`, the model in `versions.rs` and the test of the operators' guide are as strict as before. The price of skipped names changed no test, but was fitted to three and is not measured. Three checks were lost:

- The bound of 6 s on a far change of tags in `rivals.rs` is now marked as a known issue that shows rarely, so the gate demands only that the change succeeds.
- `15fe1ff` took `rolling_default_keeps_what_is_replaced` from the bugs that random runs must find. 18 of 30 seeds find it, and a scenario still needs the rule.
- The deleted test of an upgrade from 0.2 was the only one in which a command refuses a name that two accounts share.

## Scenarios and seeds

- The checker's own scenarios: mayhem 101001, storm 101002, roll 101003, two_away 101004, clocks 101005, frozen_gateway 101006, bucket_disks 101007, races 101008, names 101009, settings 101010, clocks_back 101011, disks 101012, layout 101013, expiries 101014, null_versions 101015, three_nodes 101016, crashes 101023, cuts 101024, pauses 101025, chokes 101026, stale_pair 101027, bucket_faults 101028, restarts 101029, absence 101032, first_versioning 101033, up_term 101078.
- The new clients: new_faults 101050, new_stand_ins 101051, new_full 101052, roll_new 101053, new_moves 101054, new_restarts 101055, new_storm 101056, new_drains 101057, new_old_disks 101058, new_switches 101060, new_held 101071, new_held 101072, new_stand_ins 101073, new_storm 101074, new_full 101077, new_switches_two 101080.
- `testing/checks`: retries, old_rights, locks, large_cuts, jumps_about, full_beside_a_cut 101061, full_to_the_last_byte 101061, rot_on_two 101062, rot_running 101062, upgrade_in_a_storm 101063, upgrade_past_a_site 101063, on_its_word 101064, failing_disk 101064, charter 101065, quotas 101065, bucket_mayhem+swaps 101066, odd_and_strange 101067, bucket_deletions 101067, suspensions, add_only_keys, rotations, jumps_ahead, jumps_back, jumps_about, expiries. `faults.py` takes no seed.
