# Taking the cluster back from a stolen node

## The problem

Every node may expel, invite and apply layouts, because nobody is on call and any one volunteer must be able to act. So a
thief with one node can expel all the others, invite nodes under as many site names as he likes, and apply a layout in
which those sites are the majority. After that nothing that the cluster says about its sites can be believed.
`test_one_node_alone_cannot_shut_the_others_out_for_good` showed the mildest form: two `expel` commands, and the cluster
never served again.

## The options

| Option | Why not, or why |
|---|---|
| An expulsion needs commands at a majority of the sites | Shutting out a thief would take 7 volunteers of 12 instead of one. And he invites 13 sites first |
| Every change of the layout needs them too | Sound, but growing and replacing would need 7 people each time |
| An offline root key | A coordinator in a drawer: one more thing to lose or to steal |
| **An expulsion can be lifted from any node** | Built, for slips and for a thief who has gone. Against one who stays it is a tug of war |
| A majority of the sites of an earlier layout signs a reset | Designed in full, and not built: see below. One command for each site |
| **Each operator gives their own nodes a list of whom to trust** | Built. One command for each node, and no message can reset anything |

## The design that a review sank

Each node was to remember the sites of every layout of the last 90 days, and obey a reset that was signed at a majority of
the sites of any of them. The thief cannot change the past, so that looked sound, and for one theft its core was. A hostile
reading, before any code, found eight faults:

| Fault | What the charter does |
|---|---|
| 1. The new epoch was "2^32 above the latest". The thief announces the greatest epoch, and an epoch has 32 bits anyway | The generation is an epoch's highest byte, and comes only from the operator. Ballots, incarnations and membership records start afresh. Forged fences and stamps stay, and SECURITY.md says so |
| 2. It took the latest layout that anybody showed. A step that was chosen and not yet spread was lost, and writes with it | The founder also reads the electors' last votes. Partitions keep their keepers |
| 3. Honest nodes that joined after that layout were expelled, with their data | The charter lists the nodes itself |
| 4. Old keys, such as those of a discarded disk, stayed voters for 90 days | No key votes |
| 5. The thief could complete an honest site's mistaken vote, weeks later | There are no votes. A mistake is mended by a charter with a higher number. Expulsions and admissions now name their author |
| 6. Nodes that had expelled each other had no addresses to send votes to | The charter holds addresses, and people carry it |
| 7. Nodes judged the 90 days by their own clocks, and an emptied disk followed the thief | No clock is used. The charter lies beside the node's key, and starts a new list of peers |
| 8. One forged layout erases the honest copies | Not mended. Keeping them for days would need that much spare disk at every move, and he can delete objects anyway |

Nearly all of that machinery existed so that a node could be reset over the network, which was also a new way to attack it.
Root on the machine is an authority that we had already.

## What was built

- **A charter takes effect at a start**, in one batch before anything is loaded. So no call, pull or vote of the generation
  before is under way, and `accept` works even if the node is stopped.
- **Every request ends in the charter's fingerprint**, and one place checks it. So a site that has not acted yet cannot bring
  the thief's expulsions back by gossip. A cluster without a charter sends no byte more.
- **One node makes the first layout**, after it has heard from a majority of the sites. Paxos needs voters whose lives are on
  record, and that record is the layout that we no longer believe. If that node dies first, the operators draft again.
- **The first layout moves nothing.** It calls off moves to untrusted nodes, and leaves the stolen ones in as dead nodes.
  `layout apply` and `accept-loss` then work as on any other day.

Lifting an expulsion had a trap of its own. With one versioned record for each node, a thief could publish "not expelled"
under the greatest version, and never be shut out. So each expulsion has a random name, and is lifted under that name.

## The price

With 12 sites of 10 nodes, a majority is 70 commands and not 7. Until the other five sites follow, the partitions with two
replicas among them are out of reach: 36% if replicas are spread evenly. We accept that for something which should happen
once in a cluster's life.

The stories are in `testing/sim/tests/scenarios/theft.rs`, and `tests/faults/rights/test_theft.py` runs two on real nodes.
