# The field's words in place of ours

**The problem.** A reading of `6bdc213` counted about 80 private words between a reader and the code. "Member" was a person and a node, "zone" and
"site" were one thing, and "probe" was two. None of `offer`, `seat` or `bulletin` leads anywhere in a search. We had not noticed, since each word was new only once.

## The old words

The entries of this journal from before the change keep their words and their names of files. This table translates them.
[The glossary](../docs/internals/glossary.md) defines the words that remain.

| Then | Now | Then | Now |
|---|---|---|---|
| zone | site | member, of a machine | node |
| offer; offered | fast write; tentative | bulletin | gossip, the gossip map |
| withdraw | abort | probe, between nodes | heartbeat |
| vouch | report as confirmed | `probe::rule` | `mutation::rule` |
| bid, install | prepare, commit | story | scenario |
| marks | watermarks | forest, hash tree | Merkle trees |
| fence, floor | closed, resolved watermark | exchange | anti-entropy session |
| grave, bury | expiry marker, convert | mend, owe | resync, hint |
| seal | seal | hole, leftovers | damaged range, untrusted entries |
| seat, question | partition epoch, quorum request | ailments | problems |
| elector, newcomer, former | voter, learner, draining replica | charter | trust list |
| keepers | owners | crowd, turn, width | admission, permit, concurrency limit |
| steward | rebalancer; housekeeper | restraint, ration | throttle, rate limit |
| position | log position | pace, patience | round-trip estimate, timeout |
| haste | sync priority | shaky, drowning, strain | degraded, saturated, overload |
| race | hedged request | pressure | congestion |
| piece, receipt, nudge | fragment, ack, retransmission probe | | |

## Choices

| Question | Choice | Why not the other |
|---|---|---|
| "Zone" or "site" | Site, in the code too. `--zone` and the field `zone` stay, since scripts rely on them | The DNS code has zones of its own, and nobody calls a friend's flat a zone |
| "Edit" or "compare-and-set" | Edit, defined as a compare-and-set on one version | Registers are compare-and-set too, by another protocol. And an edit keeps its write's blocks, so it is not what `If-Match` needs |
| "Position" or "log sequence number" | Log position | It is three numbers, of which only one is a sequence |
| "Vouch" or "confirm" | Report as confirmed | `Confirm` was already the writer's message. A replica that has restarted also reports an entry as confirmed, without having had one |
| Types with one name in several places | Renamed where two meant different things within replication | `Error`, `Settings` and the admin API's `Bucket` are clear from their crates, and the API's names are public |

## How it was done

One script renamed the identifiers, by word and by folder, in one commit. Where a new name was already a variable in the same function it chose another,
since Rust would have let the one shadow the other silently. The names of rules and calls are strings in the scenarios, and went through the same table. All 347
scenarios passed afterwards, and each that names a rule still fails without it.

**A wrong guess** was that nouns could be replaced in comments as safely. The table crate then "fast writes `read` and `write`", a flag "watermarks a body", and the
cluster proved its names by "TXT records in its site". Only reading found those.
