# A gate that is short, and does not fail by chance

**The problem.** At `f7d41da`, `./run test` took 38 minutes on 32 cores, and had not passed whole in its last tries. Its stages ran one after another, a failure in Rust
ended the run before Python began, and nobody knew what each stage took. It also fuzzed at random, drew new cases for property tests, fetched advisories, and installed
packages without a lock. A known issue's mark in Python excused any assertion, and any pass.

## Where the time goes

Both runs had the libraries built, on 32 cores that other builds and tests kept at a load of 50 to 80. So the waits are too long, and they include some for a turn to compile.
The CPU's minutes are the better guide. An idle machine, a run from nothing and a run on two cores have not been timed.

| Stage | Run 1, just after `55e6418` | Run 2, `aaa845d` | CPU-minutes in run 2 |
|---|---|---|---|
| The product | 5:20, built before | 5:35 | 30 |
| The lab | 1:25, built before | 1:16 | 11 |
| The last release, once | 4:38 | kept | 30 in run 1 |
| The Rust tests' build | 5:21 | 5:39 | 36 |
| Lints | 3:38 | 4:28 | 5 |
| Simulator and models | 5:33 | 6:09 | 41 |
| Rust tests in real time | 1:36 | 2:02 | 1 |
| `tests/` | 7:20, 8 workers | 6:38, 12 workers | 22 |
| Faults | 8:27, 16 workers | 6:51, 20 workers | 20 |
| All | 16:24 | 18:42 | 166 |

The longest chain is the three builds and then the simulator. Neither run passed whole: each found two real faults of its commit, and nothing failed by chance.

Three later runs took 16:17, 18:59 and 16:55, at a load of 40 to 65, with the libraries and the last release built. They found, among others, a given-up PUT that undid a later one, a bucket that was
acknowledged on the small side of a cut, and a false alarm of `doctor`. Each lay where two changes met whose own tests had passed.

**Compiling costs more than testing, and it is a chain.** Each crate waits for the one below it, and the compiler's front end has one thread: in run 1, 94 s for `s3` alone.
The scenarios are one crate, which took 217 s after the simulator's 99. More cores shorten none of this, and cargo builds one thing at a time in one folder.

| Option | What it gave | Chosen |
|---|---|---|
| Build everything, then run all lanes | The fault tests, which are the longest lane, would begin 6 minutes later | No |
| The product and the lab first, and their tests beside the build of the rest | The lanes in real time hide the whole build of the Rust tests | Yes |
| A second target folder, to build side by side | It compiles RocksDB twice. Not tried | No |
| The Rust tests at `opt-level` 1 | Their build takes 43 CPU-minutes, against about 90 at level 3. Six random runs took 7.0 s of CPU, against 4.8 | Yes. By that ratio it adds 12 CPU-minutes of running |
| The product at level 1 too | The real processes would not be what ships. Not tried | No |
| nextest by way of cargo | It waits for the lock that clippy holds | No: it gets a list of the built programs |
| The last release in the same folder, and `touch` afterwards | That was the old way, and built our crates once more | No: a profile of its own keeps the two apart |

**The tests in real time sleep.** The fault tests add up to 6,250 s and use 19 CPU-minutes, and those in `tests/` to 2,870 s and 20. On four busy cores all passed, the first
with ten workers and the others with eight. So 32 workers on 16 cores leave room.

## Chance

| Source | Now |
|---|---|
| Ten seconds of fuzzing for each target | A plain test replays the seeds and `corpus.tar.gz` in 2 s, with no instrumented build. The corpus is what 90 s for each target found, cut down to 300 kB |
| Property tests drew new cases | The gate fixes their seed, and `--long` draws |
| Advisories appear on any day | `--long` |
| pip and npm chose versions | Lock files |
| `test_transfers_outlive_a_site_that_falls_silent…` | See below |

That test waited until five tools were all in mid-transfer. But rclone downloads its 12 MB in 2.4 s, and on a busy machine the AWS CLI can take longer to start.
With the CLI started 8 s late, it and its neighbour both failed with "a transfer ended too soon". Larger files would only make that rarer, and stopping each tool once it has connected
races with the poll. Now a quota in the kernel passes 9 MB and then a trickle, until all are under way. With the same delay, both pass.

**Two failures came from how the tests were started.** Twice a node that a test had frozen was dead at the thaw, and had logged nothing. We suspected the product, and repeated one of the tests 300 times in vain.
Both runs had been put in the background, and the shell that started them ended during the freeze. Doing that on purpose killed the frozen node in two tries of two. Use `setsid` for a run in the background.

**What is left.** Some fault tests bound a wait, since the wait is the bug: 2 s in `test_neighbours.py`, and 5 and 10 s in `test_revocations.py`. Their limits are unchanged, and they passed in every run here.
The first has since failed twice, both times with other work on the machine. At `a2a88fc` a read took 3.3 s beside another member's batch deletions. That is not traced.

Among the `slow` tests, `test_an_order_outlasts_an_authority_that_refuses_half_of_all_nonces` failed in one run of five, and got no certificate. That is not traced. We suspect that
four tries are too few for a step of several requests, when half of all requests are refused.

## Marks of known issues

A mark that accepts a pass never says when its bug is gone. One that demands a failure fails by chance, if the bug shows by chance. So the simulator draws anew until it shows.

| Scenario | The draw in which it first showed, under three shifts of `f7d41da` | Mark |
|---|---|---|
| a gateway that dies in a move; tags on a busy key; a burst over equal links | 1, 1, 1 | within 32 draws |
| a burst over drawn links | 1, 6, 1 | rarely |
| a refusal within a second | 9, 3, 7 | rarely |
| deletions of the null version | 12, 11, 3 | rarely |
| racing creators; fifty creations a second | not within a minute | rarely |

Seeking the rare ones would cost the gate minutes, and another number of them after each change. They run once there, for their other assertions, and `--long` seeks them.

Of the 17 fault tests with a mark, four passed on `f7d41da`: those of issues 34, 86 and 87, and one of 60. They may pass, and so they must be `slow`. What these four accept is our guess from their assertions, and was not seen.
We guessed three messages wrong: issue 59, for one, gives 400 and not 503. The old mark would have accepted either.

## A command that came before its node

`test_the_guides_next_command_works_as_soon_as_the_service_has_been_started` failed once on a crowded machine, with a refused connection. The unit's `ExecStartPost` waits while `kill -0 $MAINPID` succeeds.
With the default type it starts as soon as systemd has forked the node, which may not have given up root yet. The `kill` is then refused, and the wait ends. That cause was found by reading, and not reproduced. The unit now has `Type=exec`.

## Two failures by chance, after the log of changes

- `test_the_log_shows_a_refusal_without_the_escapes_of_xml` found nothing in the log. A node logs ten 501s a second, a test just before it causes twelve, and the one between them took 0.6 s. The test was wrong. It now asks another node, and is otherwise the same.
- `test_a_site_that_is_removed_for_being_dead_is_in_the_audit_log` found the removal twice. Two nodes had proposed it within 0.2 s, both proposals succeeded, and both logged it. The product was wrong. A page of the audit log now shows a change of layout once. Our first try merged any two equal acts of a minute, and so hid the restarts of all nodes but one, which the gate caught. Two entries that a page's end parts still both show.
