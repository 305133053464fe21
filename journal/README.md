# The journal

| Folder | What each file tells |
|---|---|
| `decisions/`, indexed below | one design decision: the problem, the options with their numbers, the choice, and the wrong guesses |
| [`runs/`](runs/README.md) | a benchmark, an outside check or a review |
| [`bugs/`](bugs/README.md) | one bug: how it showed, its cause, its fix, and what that cost |

Figures hold for the commit and the machine that each file names. Current ones are in
[docs/benchmarks.md](../docs/benchmarks.md).

Cobble is written and tested by AI models. "I" and "we" are the model that made a change. A tester, a reviewer or "somebody who had not written it" is another run of a model, and no person.

Older entries use words that the code has since dropped. [words.md](words.md) translates them, and tells why.

## Where we started

- [prior-art.md](decisions/prior-art.md): what Dynamo, Riak, Cassandra and Garage taught us
- [shape.md](decisions/shape.md): splitting replication into four crates, with one Paxos proposer and one quorum loop

## Reading and writing

- [quorum-rounds.md](decisions/quorum-rounds.md): whom to ask, and when to stop waiting
- [one-trip-writes.md](decisions/one-trip-writes.md): a small PUT in one trip, whatever the clocks say
- [stamp-clock.md](decisions/stamp-clock.md): keeping a write that failed from undoing later ones, whatever the wall clocks say
- [dates-while-stamps-lead.md](decisions/dates-while-stamps-lead.md): the dates of uploads in parts while stamps are ahead, and a folder that came back
- [given-up-probes.md](decisions/given-up-probes.md): a request that was given up replaced a write of five minutes later, since TCP's probes prove nothing
- [busy-keys.md](decisions/busy-keys.md): reading a key that is being rewritten all the time
- [slowest-requests.md](decisions/slowest-requests.md): what the slowest 1% of small requests were waiting for
- [inline-size.md](decisions/inline-size.md): how large a body lives in its entry
- [blocks.md](decisions/blocks.md): where blocks go, and when they may be freed
- [homes.md](decisions/homes.md): putting a bucket near its members, before anybody knows who will use it
- [popular-buckets.md](decisions/popular-buckets.md): why a bucket that everybody uses does not yet leave its home by itself
- [moving-shards.md](decisions/moving-shards.md): moving and splitting a bucket while it is in use
- [dead-runs.md](decisions/dead-runs.md): no listing has empty pages, and replicas skip runs of deleted keys on which they agree
- [large-listings.md](decisions/large-listings.md): hashed shards against ranges, and listing 256 of them by hashes and scouts
- [bulk-work.md](decisions/bulk-work.md): moves, expiry and erasure in bundles, and hints for the sweep
- [objects.md](decisions/objects.md): buckets and objects in terms of entries
- [conditional-writes.md](decisions/conditional-writes.md): compare-and-set from absence, in two trips, among plain writes
- [one-commit.md](decisions/one-commit.md): one loop for every change of an entry, with outcomes that say by their type whether it may be sent again
- [rivals.md](decisions/rivals.md): rivals for a key or a register meet at its replicas
- [edits.md](decisions/edits.md): changing tags, and expiring an object, without a wrong answer
- [deleting-the-edit.md](decisions/deleting-the-edit.md): permits, a completion in four trips, and what goes with format 7
- [dropping-0.3.md](decisions/dropping-0.3.md): what went with format 7, and how its folders still open
- [dropping-0.4.md](decisions/dropping-0.4.md): the same for format 8
- [sightings.md](decisions/sightings.md): how an interrupted completion always gets its answer
- [gossip.md](decisions/gossip.md): bounding what one member's buckets cost every node, and forgetting deleted ones
- [fewer-trips.md](decisions/fewer-trips.md): the prepare as the read, and the ballot as the token, for versions and aborts
- [versions.md](decisions/versions.md): versions of objects, behind a head that dictates every write to the archive
- [fresh-start.md](decisions/fresh-start.md): versioning for a new bucket while a site is away
- [object-lock.md](decisions/object-lock.md): object lock, and why S3's default retention does not protect a backup
- [imports.md](decisions/imports.md): where foreign dates and ids live, and how a second run knows what members have deleted
- [imported-accounts.md](decisions/imported-accounts.md): where foreign keys' ids live, and how MinIO's policies become scopes, owners and grants
- [accounts.md](decisions/accounts.md): accounts whose keys rotate, with nothing to migrate, and keys that cannot erase
- [quotas.md](decisions/quotas.md): quotas that hold, and cost a PUT nothing
- [seals.md](decisions/seals.md): deleting a bucket while somebody writes to it
- [strict-requests.md](decisions/strict-requests.md): refusing what is not understood completely, and fuzzing for it
- [admission.md](decisions/admission.md): what a stranger or one member can cost a node, and who pays
- [s3-front.md](decisions/s3-front.md): what the `s3s` library does, and what we do
- [compressing-websites.md](decisions/compressing-websites.md): text is compressed once, within a budget
- [streams-of-a-gallery.md](decisions/streams-of-a-gallery.md): how a visitor gets many HTTP/2 streams without costing a crowd its room
- [one-name.md](decisions/one-name.md): leading members to a live site by DNS, and what their tools make of it
- [certificates.md](decisions/certificates.md): who orders certificates, and where thousands of them lie

## Healing and growing

- [repair.md](decisions/repair.md): a hash tree ordered by time, and who pulls first
- [forgetting.md](decisions/forgetting.md): purging tombstones without a grace period, and what a joining replica may keep
- [index-parity.md](decisions/index-parity.md): why a bad sector in the index costs no row, and how a torn write is told from damage
- [damaged-rows.md](decisions/damaged-rows.md): mending only what a bad sector touched, on all three replicas at once
- [restored-folders.md](decisions/restored-folders.md): noticing, with no witness, that a folder came from a backup
- [full-disks.md](decisions/full-disks.md): a full node that still starts, reads and deletes
- [one-rule-for-the-reserve.md](decisions/one-rule-for-the-reserve.md): room counts as taken until the disk has it back, which mended four bugs of full disks
- [wrong-clocks.md](decisions/wrong-clocks.md): keeping fences from refusing writes, and collection and signatures going, when clocks jump
- [planner.md](decisions/planner.md): planning a layout that moves the least
- [moves.md](decisions/moves.md): moving a partition, and agreeing that it moves
- [copy-first.md](decisions/copy-first.md): growing at the peak, by copying a partition before it changes hands
- [leases.md](decisions/leases.md): leases on rights, so that no cut or delay lets a node obey a revoked key
- [stolen-node.md](decisions/stolen-node.md): taking the cluster back from a thief, and the design that a review sank
- [stand-ins.md](decisions/stand-ins.md): getting a dead node's votes back within the hour

## For operators and members

- [contacts.md](decisions/contacts.md): telling the right volunteer, once
- [changing-disks.md](decisions/changing-disks.md): adding, draining and losing a disk
- [operating.md](decisions/operating.md): telling a volunteer whether the data is safe
- [members-page.md](decisions/members-page.md): one committed file, kept apart from members' files on the same host, with a traded key and uploads that resume by MD5
- [signing-in.md](decisions/signing-in.md): invitations, passkeys, a provider and shared links, with keys that are derived and cost no gossip
- [dashboard.md](decisions/dashboard.md): a day of the whole cluster's waits at no idle cost, when room runs out, and acting safely from a browser
- [suspensions.md](decisions/suspensions.md): suspending and deleting whatever a policy says, and the audit log
- [admin-api.md](decisions/admin-api.md): refusing what is not understood, logging every act, secrets in doubt, and deleting only what was shown

## Network, disk and CPU

- [transport.md](decisions/transport.md): QUIC, TCP or datagrams of our own
- [large-sites.md](decisions/large-sites.md): the storms of dials, handshakes and warnings among 1,000 nodes
- [full-line.md](decisions/full-line.md): a thin line that fell behind once, and stayed full
- [capping-downloads.md](decisions/capping-downloads.md): how answers to clients share a site's cap with the traffic between sites
- [thin-lines.md](decisions/thin-lines.md): what gives way on a line that is offered too much, and in which order
- [near-blocks.md](decisions/near-blocks.md): writing a thumbnail in one trip
- [hurried-starts.md](decisions/hurried-starts.md): starting a transfer at its line's rate
- [pieces.md](decisions/pieces.md): a range fetches only its piece of a block
- [soonest-site.md](decisions/soonest-site.md): a block's second copy goes to the site that has it soonest
- [returning-site.md](decisions/returning-site.md): why requests failed when a site returned, and the bodies that crossed a line twice
- [whole-peak.md](decisions/whole-peak.md): what each line must carry at the whole peak, and how members come first
- [line-budget.md](decisions/line-budget.md): what stood in the lines' queues, and the budget that keeps them short
- [late-copies.md](decisions/late-copies.md): how much has only two copies, for how long, and what bounds it
- [rows.md](decisions/rows.md): entries in RocksDB
- [commits-on-an-idle-disk.md](decisions/commits-on-an-idle-disk.md): winning back most of what a commit's second sync cost
- [commits-of-one-sync.md](decisions/commits-of-one-sync.md): filler, parity and a waiver in place of a commit's receipt
- [strained-disks.md](decisions/strained-disks.md): fewer syncs of marks and packs, spaced commits, and seeks in the order of the disk
- [crash-simulation.md](decisions/crash-simulation.md): the row log on a fake disk that is crashed at every step, and what that found
- [spinning-disks.md](decisions/spinning-disks.md): a log of our own for small bodies, against RocksDB used well
- [full-node.md](decisions/full-node.md): 10 million objects on a spinning disk and 2 GB, with heads in the page cache and places in a table
- [saved-cache.md](decisions/saved-cache.md): a cache that survives a restart, and what it evicts
- [old-desktops.md](decisions/old-desktops.md): dividing the keys between the replicas' caches, keeping the index in memory, and what old desktops then carry
- [block-files.md](decisions/block-files.md): one file for each block, or packs
- [commits-after-a-loss.md](decisions/commits-after-a-loss.md): why an empty cluster took a minute to be safe after `accept-loss`
- [cpu.md](decisions/cpu.md): where the CPU goes
- [memory.md](decisions/memory.md): a leak that was two allocators
- [one-queue.md](decisions/one-queue.md): a priority and a time budget for each request, in place of a controller for each resource
- [overload.md](decisions/overload.md): why an overloaded cluster collapsed, and a soak on one core failed, and what cured them
- [stored-data.md](decisions/stored-data.md): two shapes of format 7, and archives of what old programs really wrote
- [upgrades.md](decisions/upgrades.md): one format in force, which spreads on every call, and fixtures that pin its bytes
- [artefacts.md](decisions/artefacts.md): one static program in every package, and `cobble run` for containers

## How we know

- [simulator.md](decisions/simulator.md): the simulator, and what it found
- [test-gate.md](decisions/test-gate.md): making `./run test` short, and taking chance out of it
- [seeds.md](decisions/seeds.md): scenarios that passed only with some seeds, and five small bugs behind them
- [random-streams.md](decisions/random-streams.md): a random stream for each link, disk and node, and what ten shifts of the seed then showed
- [small-limits.md](decisions/small-limits.md): pages, batches and caps that every random run crosses, and what lies beyond each
- [judge.md](decisions/judge.md): deciding whether a history is linearizable
- [lab.md](decisions/lab.md): an emulated WAN on one machine
- [senders.md](decisions/senders.md): the replica in a bucket's home sends the body, and what else was tried for reads and lines
- [after-a-choke.md](decisions/after-a-choke.md): why a site went on refusing its members for four seconds after its line had come back
- [cobblenet.md](decisions/cobblenet.md): the whole peak on old desktops behind home lines, on one machine, and a disk that turns
- [rules.md](rules.md): every rule, and the story that fails without it
- [wire-review.md](decisions/wire-review.md): the price of our own transport: a specification, fuzzing, contained panics and checked dependencies
