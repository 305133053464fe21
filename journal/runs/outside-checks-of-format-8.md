# Format 8, checked from outside

**In 42 runs and 1,235,139 requests no acknowledged write was lost, and no answer was wrong. 48 requests failed though they had a quorum.** One new behaviour broke a client, and was mended.

The [independent checker](outside-checks-of-the-fixes.md#an-independent-checker) ran on each build as the fixes landed, with its rules, limits and load unchanged. Only scenarios that touch the fixes were chosen.

| Build | Runs | Requests | Lost or wrong | Failed with a quorum | Cores busy |
|---|---|---|---|---|---|
| `9fd158b`: lost disks, the admin API | 6 | 155,981 | 0 | 1 | 88 to 97% |
| `758662f`: also listings and given-up requests | 14 | 436,102 | 0 | 44 | 72 to 99% |
| `640788d`: also completions, rules and leases | 5 | 144,863 | 0 | 0 | 70 to 99% |
| A draft of the stamp clock, without those three | 3 | 102,977 | 0 | 0 | 72 to 93% |
| `53c3a10`: `640788d` and the stamp clock, which landed as `a26d6a3` | 8 | 226,990 | 0 | 1 | 75 to 100% |
| `ed2771e`: small mends of that | 6 | 168,226 | 0 | 2 | 50 to 100% |

Each run had two cores of a machine whose load average was 30 to 105, and other work shared them. The first four builds were only lightly optimised. The clients never stood still for more than half a second.

## What failed

- **An interim response that nobody asked for** (`758662f`, `pauses` 81412). A change that stayed open for 20 s used up the [seven invisible probes](../decisions/given-up-probes.md), and got `100 Continue`. HTTP allows that,
  but the checker's client could not read it, and the run ended without its last reads. The 66 requests that were then open are not counted. `640788d` sends none, except to a long batch of deletions.
  Later runs used a client that skips such a response and counts it. It met none, not even when the next failure recurred.
- **Two completions of one upload got 503 after 21 s** in that run, on a busy key that had only plain writes, while a site kept freezing. Some seventy other writes of the key passed meanwhile. That resembles known issue 56, which does not name completions.
  It recurred on `ed2771e` (`bucket_disks` 81460): both got 503 after 18 s, and three other completions of the key took 11 to 15 s. They now said "the request was held up for long", though neither node was frozen.
  By reading, that is the refusal of an eighth probe. **So plain writes can starve a completion,** and this is open.
- **Four deletions of a `null` version had no answer in 35 s,** in all three runs of `null_versions`. That is known issue 64. In the two that were traced, some 35 to 50 other writes of each key came meanwhile, which points to rivals rather than to want of CPU.
- **A gateway that was frozen for 40 s refused the 40 writes that it held** (`frozen_gateway` 81410). That is known issue 59, and is meant. But 29 of them were of keys that nobody wrote meanwhile, so "would replace a later write" was untrue.
  That run collects tombstones after 5 s. Two freezes of 20 s refused nothing.

## A rule for writes that fail

The checker's judge let a failed write take effect at any time. A copy of it now also demands that **a write that got an error comes before every write that began after that error, or never takes effect.**
It covers PUTs, copies, completions, deletions, markers and tags. A write with no answer stays free. Every record above was judged by it.

| Trial of the rule | Result |
|---|---|
| 13 new pairs of a true and a doctored record | It passes each true one, and fails each doctored one |
| The 53 old pairs | One true record had a failed DELETE remove a later PUT. Its error now comes after that PUT began |
| 20,000 random histories of one key, against a search of all orders | No disagreement. 672 breach only this rule |
| A failed PUT made to win at the end, in 55 keys of two real records | It catches all 55, and the old judge none |

In the real records 7,201 writes got an error and were followed by a later write, and 107 that got an error were seen to take effect. None broke the rule.
**That is weak evidence for the stamp clock:** the builds without it passed too, since these scenarios seldom leave a write on one replica under just the wrong clocks.
The staged reproductions tell the builds apart. On `758662f` all three with drifted or slow clocks failed, with 14 of 53, 20 of 20 and 20 of 20 later writes undone. On `53c3a10` they pass, as do the eight other cases: given-up uploads, a folder among deleted keys, and controls.

None of 232,963 pages of listings was empty and truncated, but nor was any before that fix.

## Promises that nothing checks

Of what the documents newly promise, the checker sees only the rule above, repeated completions within 5 s, and revocations after 3 s. It never removes a lifecycle rule, replaces a node's key or upgrades a cluster.
Most of the rest have the project's own tests. A search of those found none for these:

- The half second, or few seconds, in which a write with no answer can replace a later one, on real nodes.
- That HAProxy with `mode tcp` or `option abortonclose` passes on that its client has left.
- That rclone, restic, JavaScript and browsers read an answer whose first bytes came early.
- The 3.5 s for which a machine that was frozen with its clocks may obey a revoked key.
- The `touch` command that `doctor` prints, real ZFS, and a real hypervisor's generation id.

## A second reading of `036eeef`

It moves the test of what a stranger pays for delete markers to format 7, with the same assertions, and adds one for format 8 with markers between objects and a control. Both pass on `640788d`.
The change is sound, since format 8 skips a pure run and is meant to charge only 8 bytes for each of its rows. It leaves a gap: `dead_runs.rs` bounds that charge only from above, so no test would notice if such a run became free.

## Scenarios and seeds

- `9fd158b`: stale_pair 81401, disks 81402, names 81404, bucket_disks 81403, expiries 81405, null_versions 81406.
- `758662f`: storm 81407, three_nodes 81408, null_versions 81409, frozen_gateway 81410, pauses 81412, absence 81411, clocks_back 81413, bucket_faults 81414, pauses 81415, expiries 81416, three_nodes 81418, bucket_faults 81417, expiries 81425, pauses 81424.
- `640788d`: expiries 81431, pauses 81412, names 81432, three_nodes 81433, bucket_faults 81434.
- A draft of the stamp clock: clocks 81441, storm 81442, clocks_back 81443.
- `53c3a10`: clocks 81451, storm 81452, three_nodes 81453, stale_pair 81454, clocks_back 81455, bucket_faults 81456, null_versions 81468, pauses 81457.
- `ed2771e`: mayhem 81458, expiries 81459, names 81461, bucket_disks 81460, restarts 81463, cuts 81462.

The checks that followed are on [a page of their own](outside-checks-of-the-last-fixes.md).
