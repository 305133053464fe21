# The price of our own transport

**The problem.** The transport [stays ours](transport.md#a-second-look), and anybody on the internet can send it packets.
It had been [read twice as an attacker would](../runs/security-review.md), but it had no specification and no fuzzing that follows
coverage, and any panic in it aborted the process. One packet that overflowed a sum could have stopped every node, again
after each restart.

## What writing the specification found

Having to state each bound in [docs/wire-protocol.md](../../docs/internals/wire-protocol.md) showed where there was none. The tests of
the first three failed before their cures. The last two come from reading.

| A stranger could | Cure | Test |
|---|---|---|
| Open a session at a forged address, and so have answers sent there. It sent its hello from that address and again from its own, where it got the remembered welcome. We had believed this closed | A stranger's welcome goes by one route only | `a_stranger_cannot_open_a_session_from_a_forged_address` |
| Fill a home's uplink without filling its downlink: each junk packet or ping got an answer, and nothing counted them | Two more allowances | `strangers_get_only_a_trickle_of_answers_…` |
| Put off the warming of sessions by up to 15 minutes, since its 2,048 keys counted as the size of the cluster | Only introduced peers count | `a_crowd_of_strangers_does_not_delay_warming` |
| Get ten pings for one `Knock` | It is ignored | with the second |
| Pile up requests to join without limit, since they wait for one lock and outlast their sessions | 64 at once | `strangers_requests_may_panic_and_few_are_served_at_once` |

What we left is listed on that page.

## Panics

| Option | |
|---|---|
| Abort, as before | Whoever finds a panic stops the cluster |
| Catch it, and begin with a new engine | Simple and certain, but the same packet each second keeps the node cut off, which is as bad |
| Catch it, and go on | The session may be half changed, and a timer that panics stays due for ever |
| **Catch it, drop the session, and sweep the tables** | Chosen. A session holds its own keys and calls, and the rest of the engine only refers to it by id |

Our first thought was to guard only the receiving of packets. But a packet also leaves state behind, and the panic may come
from a timer or a reply, so those are guarded too. Catching could hide bugs from the tests, so the engine reports each
panic and the imaginary network fails on it. A panic while a *member's* request is served still aborts.

## Fuzzing

Random bytes never pass a cipher's tag, so an input is a list of steps, and the harness holds keys. `handshake` forges,
changes and repeats packets between two honest nodes. `session` seals anything at all, as a member or a stranger, among
waits and the victim's own calls. Both then check that no request was forged or handed over twice, that an honest member
is served, and that nothing of the attacker's is left. `calls` takes its decoders from the router. It does not run the
handlers, which the simulator's `nonsense` scenario does, without coverage to guide it.

To see whether they can fail, we planted seven bugs in the engine, one at a time, and began from the seeds alone:

| Bug | Found |
|---|---|
| A piece's length is not checked; `behind` can underflow | after 18 and 9 inputs |
| A peer is recorded before it is proven; a welcome is never forgotten | after 3 inputs each |
| The id in a hello is not compared with its key | after 146 inputs, by a check that was added with this bug in mind |
| Call numbers are not remembered | it hangs on a seed |
| A stranger may send long requests | **missed** in 11,000 inputs, since it takes four matching pieces. A seed now does that |

For `calls` we took out the bound on the size of a packed value. Nothing failed, not even on an input made by hand for it, so
that target has not yet been seen to catch anything.

Its limits: every input pays for real handshakes, so the engine's targets try only some hundreds a second. Keys and
session ids are drawn anew in each run, so a failure may need a few tries to repeat. There is no address sanitizer, so a
fault inside `ring` or `zstd` shows only if it crashes.

### The long run

All nine targets, those for [S3](s3-front.md) too, share four cores. In its first minutes the run found that XML
attributes with no space between them were accepted. That changed no meaning, and is refused now. After 60,000 inputs `session`
made a node send a packet longer than any node accepts: the limit was applied to the plaintext, and not to the sealed packet.
Both inputs are among the seeds. The run lasted two hours, the last 79 minutes on `776cd82`, before packets carried the
pressure of a line. It found nothing else.

| Target | Inputs tried | CPU minutes | Edges reached | Failures |
|---|---|---|---|---|
| `calls` | 27427733 | 26 | 10147 | 0 |
| `dns` | 15911259 | 15 | 2797 | 0 |
| `form` | 16895525 | 37 | 3570 | 0 |
| `handshake` | 388423 | 76 | 4268 | 0 |
| `operation` | 23869819 | 28 | 2901 | 0 |
| `policy` | 33711674 | 32 | 2394 | 0 |
| `session` | 353985 | 67 | 5491 | 1 |
| `signature` | 22247881 | 28 | 4238 | 0 |
| `xml` | 11842532 | 21 | 4705 | 1 |

## Dependencies

`./run test` has `cargo deny` check licences, sources and duplicates (`deny.toml`), in 4 s. Seventeen libraries are built in
more than one version, and are listed there by name. The check of advisories runs wherever their database can be reached,
and says so where it cannot. It could not be reached where this was written, so **that check has never been run**.
