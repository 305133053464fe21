# The journal

| Folder | What each file tells |
|---|---|
| `decisions/`, indexed below by what each chose and gained | one design decision: the problem, the options with their numbers, the choice, and the wrong guesses |
| [`runs/`](runs/README.md) | a benchmark, an outside check or a review |
| [`bugs/`](bugs/README.md) | one bug: how it showed, its cause, its fix, and what that cost |

Figures hold for the commit and the machine that each file names. Current ones are in
[docs/benchmarks.md](../docs/benchmarks.md).

Cobble is written and tested by AI models. "I" and "we" are the model that made a change. A tester, a reviewer or "somebody who had not written it" is another run of a model, and no person.

Older entries use words that the code has since dropped. [words.md](words.md) translates them, and tells why.

## Where we started

- [prior-art.md](decisions/prior-art.md): fixed partitions from Dynamo and stored hash trees from Riak, but no hints or siblings, so that every quorum sees every acknowledged write
- [shape.md](decisions/shape.md): four crates with one Paxos proposer and one quorum loop, in place of one object of 196 methods

## Reading and writing

- [quorum-rounds.md](decisions/quorum-rounds.md): ask the two likeliest replicas, and the third once one is late. A cut-off site refuses at once
- [one-trip-writes.md](decisions/one-trip-writes.md): a stamp from the clock for a quiet key. A small PUT's p99 fell from 2.05 trips to 1.02
- [stamp-clock.md](decisions/stamp-clock.md): a shared clock that never goes back, so that a write that failed undoes no later one
- [dates-while-stamps-lead.md](decisions/dates-while-stamps-lead.md): dates of uploads in parts allow for stamps that are ahead, which ended wrong 304s
- [given-up-probes.md](decisions/given-up-probes.md): the first bytes of the answer probe the client, so a request that was given up no longer replaces a write of five minutes later
- [busy-keys.md](decisions/busy-keys.md): a read of a key that is being rewritten asks all three replicas, and so mostly needs no write-back
- [slowest-requests.md](decisions/slowest-requests.md): small cures for what the slowest 1% waited for. With a site cut, the GET p99 fell from 1.06–1.10 trips to 1.02–1.05
- [inline-size.md](decisions/inline-size.md): bodies of up to 16 KiB live in their entries, so that every small request takes one trip
- [blocks.md](decisions/blocks.md): a block's hash names 16 partitions and the gateway picks one, so an upload crosses lines 2.1 times. It is freed only on proof
- [homes.md](decisions/homes.md): a bucket's shards lie in and near the site through which it was made, which shortens its members' trips for about a fifth more CPU
- [one-triple.md](decisions/one-triple.md): patterns that keep a bucket in one triple of sites cut what two lost sites stop from 14% to 2%, but lengthened the slowest waits, also with new prices, and were taken out twice
- [popular-buckets.md](decisions/popular-buckets.md): a bucket that everybody uses does not leave its home by itself. A trial of that failed 1,539 requests
- [moving-shards.md](decisions/moving-shards.md): new shards lie over the old ones until those are frozen, so a bucket moves and splits while in use
- [dead-runs.md](decisions/dead-runs.md): a listing goes on until it has something to show, and replicas skip up to 131,072 deleted keys in a trip
- [emptied-buckets.md](decisions/emptied-buckets.md): a listing chased the keys that were being deleted, for up to a minute. It now leaves gaps where sketches differ, and replicas remember runs of deleted names
- [large-listings.md](decisions/large-listings.md): hashed shards and not ranges. Hashes and scouts keep a listing of 256 of them small
- [bulk-work.md](decisions/bulk-work.md): moves, expiry and erasure travel in bundles, which took them from hundreds of entries a second to thousands
- [objects.md](decisions/objects.md): buckets and objects are entries, so that there is one way to replicate
- [conditional-writes.md](decisions/conditional-writes.md): Paxos in the key's own entry, which gives compare-and-set in two trips among plain writes
- [one-commit.md](decisions/one-commit.md): one loop for every change of an entry, with outcomes that say by their type whether it may be sent again
- [rivals.md](decisions/rivals.md): rivals for a key take turns at its replicas, oldest first, which gave twelve conditional writers two to four times the commits
- [edits.md](decisions/edits.md): a second Paxos for tags and expiry, which kept them in order with writes. The swap has since replaced it
- [deleting-the-edit.md](decisions/deleting-the-edit.md): permits in place of that second Paxos. A completion takes 4 trips and not 21
- [dropping-0.3.md](decisions/dropping-0.3.md): a folder of format 7 goes by way of 0.4, which let some forty branches and six calls go
- [dropping-0.4.md](decisions/dropping-0.4.md): a folder of format 8 goes by way of 0.5, which ended seven known issues
- [sightings.md](decisions/sightings.md): whoever sees a provisional object records it, so an interrupted completion always gets its answer
- [gossip.md](decisions/gossip.md): gossip travels in pages, and each member's share is bounded, so no member can burden every node
- [real-work.md](decisions/real-work.md): restic, a registry and `aws s3 sync` beside their limits. A roomy quota no longer costs a completion five trips
- [fewer-trips.md](decisions/fewer-trips.md): the prepare is the read, and the ballot the token. A versioned PUT of an old key takes 3 trips and not 7.8
- [versions.md](decisions/versions.md): the head dictates every write to the archive, so reads of versioned keys cost nothing more
- [fresh-start.md](decisions/fresh-start.md): an empty bucket gets new shards, so that it can have versioning while a site is away
- [object-lock.md](decisions/object-lock.md): object lock with a rolling default, since S3's own default does not protect a backup's old files
- [imports.md](decisions/imports.md): an origin in each imported version and a trace for each deletion, so a second run undoes nothing that a member did
- [exports.md](decisions/exports.md): an export is runs that share pages and packs, so a second one writes only what has changed and a restore is an import
- [rewinding.md](decisions/rewinding.md): going back to a date copies old versions on top, so it loses nothing and can be undone
- [imported-accounts.md](decisions/imported-accounts.md): foreign keys' ids are aliases and MinIO's policies become scopes, so members keep their keys
- [accounts.md](decisions/accounts.md): an account is one register with all its keys, so keys rotate with nothing to migrate
- [quotas.md](decisions/quotas.md): tallies at the gateways and sums in gossip, so that quotas hold and cost a PUT no trip
- [seals.md](decisions/seals.md): every reply carries its shard's seal, so a bucket can be deleted while somebody writes to it
- [strict-requests.md](decisions/strict-requests.md): list what each change may say, and refuse the rest, so that nothing is silently ignored
- [admission.md](decisions/admission.md): every cost has a payer. Under attack, other members waited 1.09 to 1.21 times as long
- [s3-front.md](decisions/s3-front.md): the `s3s` library parses and checks signatures, and we keep what it gets wrong
- [compressing-websites.md](decisions/compressing-websites.md): a whole file is compressed once and kept in memory, so a later visitor causes no fetch of blocks
- [streams-of-a-gallery.md](decisions/streams-of-a-gallery.md): a visitor borrows HTTP/2 streams from the node. A page of 200 pictures loads in 3.1 s and not 6
- [one-name.md](decisions/one-name.md): the cluster is its own name server, and leads members away from a lost site in about 10 s
- [certificates.md](decisions/certificates.md): any node orders under a lease, and members' certificates are entries, so thousands cost no gossip

## Healing and growing

- [repair.md](decisions/repair.md): a hash tree ordered by time, so that the changes of an outage are one range
- [forgetting.md](decisions/forgetting.md): watermarks in place of a grace period, so that no absence brings a deleted object back
- [index-parity.md](decisions/index-parity.md): Reed-Solomon parity beside each file of the index, so a bad sector costs no row, for a thirteenth more room
- [damaged-rows.md](decisions/damaged-rows.md): lost bodies and damaged ranges, so that damage costs only the rows that it touched
- [restored-folders.md](decisions/restored-folders.md): inodes and times of change show, with no witness, that a folder came from a backup
- [full-disks.md](decisions/full-disks.md): writes are ranked, and the lowest is refused first, so a full node still starts, reads and deletes
- [one-rule-for-the-reserve.md](decisions/one-rule-for-the-reserve.md): room counts as taken until the disk has it back, which mended four bugs of full disks
- [wrong-clocks.md](decisions/wrong-clocks.md): a steady time and a calendar beside the wall clocks, so a jump stops neither writes nor collection
- [planner.md](decisions/planner.md): a layout that moves the least, planned for 120 nodes in 11 ms
- [moves.md](decisions/moves.md): a majority of voters in a majority of sites agrees on each move, and requests reach both quorums meanwhile
- [moves-on-busy-lines.md](decisions/moves-on-busy-lines.md): moves get four fifths of a site's repair, stand-ins spread over all lines, and a handover takes 3 s, not 6
- [moves-at-the-peak.md](decisions/moves-at-the-peak.md): moves get the room for bursts, and fetch from all owners. A move at the peak takes about twice its limit
- [copy-first.md](decisions/copy-first.md): a newcomer copies a partition before it changes hands. Growing at the peak fails no request, where 18% failed
- [floods.md](decisions/floods.md): new accounts and buckets spread in batches, and leases name them only to the nodes that they have missed
- [leases.md](decisions/leases.md): rights are held on leases of 3.5 s, so that no cut or delay lets a node obey a revoked key
- [stolen-node.md](decisions/stolen-node.md): a trust list, which only operators can give, takes the cluster back from a thief
- [stand-ins.md](decisions/stand-ins.md): others vote for a dead node after 15 minutes, where it kept its partitions for three days

## For operators and members

- [contacts.md](decisions/contacts.md): each site has a contact, who is told once, after ten minutes
- [changing-disks.md](decisions/changing-disks.md): disks are added and drained while the node runs, and no block crosses the line for it
- [operating.md](decisions/operating.md): one pure function gives the verdict, so `status`, `doctor` and the dashboard cannot disagree
- [members-page.md](decisions/members-page.md): one committed HTML file, so that Cargo alone builds a whole program
- [signing-in.md](decisions/signing-in.md): the keys of sign-ins and links are derived, so they cost no gossip and no trip
- [dashboard.md](decisions/dashboard.md): each node keeps its own day of waits, so the whole cluster's history costs nothing while nobody looks
- [suspensions.md](decisions/suspensions.md): a suspension is part of the bucket's record, so it costs a request no trip and no policy can stop it
- [watching.md](decisions/watching.md): one inquiry for all nodes' metrics, changes and traffic, and what each costs
- [admin-api.md](decisions/admin-api.md): one layer refuses what the description lacks and one logs every act, so no route can forget either

## Network, disk and CPU

- [transport.md](decisions/transport.md): datagrams of our own. A small call takes 2.0 packets, against 3.9 with QUIC and 3.1 with TCP
- [large-sites.md](decisions/large-sites.md): fewer dials, handshakes and warnings among 1,000 nodes. After a heal, the GET p99 fell from 864 to 261 ms
- [full-line.md](decisions/full-line.md): loss can make a window small, and repair yields, so a thin line that fell behind no longer stays full
- [capping-downloads.md](decisions/capping-downloads.md): answers to clients share a site's cap, which cut small requests' p99 beside downloads from 1,170 ms to 268
- [thin-lines.md](decisions/thin-lines.md): a congestion level for each line says what gives way, so that half the peak no longer brings the cluster down
- [near-blocks.md](decisions/near-blocks.md): a small block is synced on the LAN first, so a thumbnail is written in one trip and not two
- [hurried-starts.md](decisions/hurried-starts.md): a transfer starts at its line's rate. A PUT of 450 kB takes 2.3 trips and not 5.8
- [pieces.md](decisions/pieces.md): a range fetches its piece of a block with a proof: 4 to 9 kB in place of 1,104
- [soonest-site.md](decisions/soonest-site.md): a block's second copy goes to the site that has it soonest: 21 to 37 ms in place of 330, in the simulator
- [returning-site.md](decisions/returning-site.md): no body crosses a line twice, which was why requests failed when a site returned
- [whole-peak.md](decisions/whole-peak.md): members come before third copies, since what they wait for is 671 of the lines' 1,120 Mbit/s
- [line-budget.md](decisions/line-budget.md): a site's nodes share a budget for their line. After a heal at the whole peak, the p99 fell from 1.45–1.93 trips to 1.05–1.12
- [short-queues.md](decisions/short-queues.md): limits in acks, a steadier budget and earlier hedges. With a site cut or choked, `cobblenet`'s PUT p99 fell from 467–514 ms to 405–434
- [late-copies.md](decisions/late-copies.md): each comparison counts the late copies, so operators see them at no cost in bytes
- [rows.md](decisions/rows.md): RocksDB for entries, which made over 42,000 synced writes a second where fjall made 6,400
- [commits-on-an-idle-disk.md](decisions/commits-on-an-idle-disk.md): commits follow each other at once on an idle disk, which won back most of what their second sync cost
- [commits-of-one-sync.md](decisions/commits-of-one-sync.md): filler, parity and a waiver in place of a commit's receipt, so a commit takes two operations and not four
- [strained-disks.md](decisions/strained-disks.md): fewer syncs of marks and packs, spaced commits, and seeks in order. A cold disk does 115 operations a second and not 146
- [crash-simulation.md](decisions/crash-simulation.md): the row log runs on a fake disk that is crashed at every step, so its syncs can be changed safely
- [spinning-disks.md](decisions/spinning-disks.md): a log of our own for small bodies, so that a body is one seek
- [full-node.md](decisions/full-node.md): heads in the page cache and places in a table, so a vote costs no seek with 10 million objects on 2 GB
- [saved-cache.md](decisions/saved-cache.md): the cache is saved a megabyte at a time. The row store then misses 27 times a second in its first minute, where an empty cache would miss 109
- [old-desktops.md](decisions/old-desktops.md): the replicas' caches divide the keys, and the index stays in memory, so an old desktop serves 320 requests a second
- [block-files.md](decisions/block-files.md): packs, which win every put over one file for each block, by 1.2 to 7 times
- [commits-after-a-loss.md](decisions/commits-after-a-loss.md): partitions share their commits, since five for each took an empty cluster a minute after `accept-loss`
- [cpu.md](decisions/cpu.md): where the CPU goes. Profile-guided builds save about a sixth
- [fewer-copies.md](decisions/fewer-copies.md): pooled buffers, AES where both ends have it, and listings in one pass. Small requests gained little
- [memory.md](decisions/memory.md): one allocator that gives memory back at once, since two looked like a leak
- [one-queue.md](decisions/one-queue.md): a priority and a time budget for each request, in place of a controller for each resource
- [overload.md](decisions/overload.md): refuse early, since a tenth over capacity had raised the median wait to 5 s
- [stored-data.md](decisions/stored-data.md): archives of what old programs really wrote, after two shapes of format 7 could not read each other
- [upgrades.md](decisions/upgrades.md): one format in force, which spreads on every call, so that releases work side by side and can go back
- [restarts-in-turn.md](decisions/restarts-in-turn.md): one turn in a register that never runs out, so an upgrade needs nobody and a broken release takes one node
- [artefacts.md](decisions/artefacts.md): one static program in every package, which needs no library

## How we know

- [simulator.md](decisions/simulator.md): the code that ships runs on a fake network and disks, so that a seed replays any failure
- [test-gate.md](decisions/test-gate.md): stages run side by side on their own cores, which shortened a gate of 38 minutes
- [length-of-the-manuals.md](decisions/length-of-the-manuals.md): the manuals keep every limit and step, and so stay twice as long as their aim
- [seeds.md](decisions/seeds.md): scenarios must pass with any seed, which showed five small bugs
- [random-streams.md](decisions/random-streams.md): a random stream for each link, disk and node, so that a new message redraws little else
- [small-limits.md](decisions/small-limits.md): random runs make pages, batches and caps small, and so reach the code beyond each
- [judge.md](decisions/judge.md): a checker of linearizability that the simulator and the lab share
- [lab.md](decisions/lab.md): an emulated WAN on one machine, so that a benchmark needs no cluster
- [senders.md](decisions/senders.md): the replica in a bucket's home sends the body. That ended `cobblenet`'s failures while healthy, cut or choked
- [after-a-choke.md](decisions/after-a-choke.md): why a site went on refusing its members for four seconds after its line had come back, and how no pile forms any more
- [bursts.md](decisions/bursts.md): why a burst overflows thin lines and fails requests after its end, and a limit that remembers what fits
- [resting-nodes.md](decisions/resting-nodes.md): why restarts at the peak failed requests. A node now tells its peers to spare it while it stops and starts
- [cobblenet.md](decisions/cobblenet.md): the target at a fifth on one machine, which fails as 120 machines did, in five minutes
- [rules.md](rules.md): every rule, and the story that fails without it
- [wire-review.md](decisions/wire-review.md): a specification, fuzzing, contained panics and checked dependencies, as the price of our own transport
