# A dashboard that acts, and remembers a day

## The problem

The dashboard could only look, at the first 50 keys and at one node's last hour. It showed the bytes of all three copies against the sum of all capacities, which is not what anybody can store.
Its heading "Could we lose another site? Yes" was read as bad news.

## The whole cluster's waits

| Option | Idle traffic | Trouble |
|---|---|---|
| Each node gossips its counts | 120 records to 120 nodes, each quarter of an hour | grows with the square of the nodes, while nobody looks |
| Each node writes entries | a write each | the counts of a bad hour are the ones that cannot be written |
| One node collects | small | there is no such node |
| Each keeps its own, and is asked | none | an absent site's requests are missing until it returns |

We chose the last. Percentiles cannot be averaged, so nodes keep histograms, in quarters of an hour of the cluster's clock. One node of each site adds up its site's, so the bytes on the lines grow with
the sites and not the nodes. An open page asks once a minute, in the class of repair. The file `meta/history` carries the day over a restart, and nothing else depends on it.

With all this, an idle node of 120 sends 178 B/s to other sites (`cobble-lab run idle`, one run at `be68fc9`), against 169 at `a619e0d` and a bar of 1,000.

Host names are gossiped once. "Last seen" is each node's own memory, which costs no message, and says so when it has none.

## When room runs out

The sum of all nodes' growth is wrong just when operators look: a node that refills its disk grows by terabytes, and a site that is away by nothing. We first took the median of the
nodes' growth for each partition. But on 120 nodes in the lab the fullest site held 134 MB and the emptiest 35: the homes of busy buckets grow fastest, and a median ignores them, which errs on the hopeful side. So now all nodes
that answer count, and each watches only from the time that it has settled on its share, for up to a week. The page names that time. What is left is the smaller of what the capacities allow and what the disks really have free in three different sites.

## Acting safely

- **No cookie.** The token stays in the tab's session storage and goes in a header, so another site's page has nothing to ride on.
- **No markup.** Members' names only become text nodes, and the content policy makes the browser refuse any assignment of HTML. Each name is isolated, so that one written right to left cannot reorder the words around it.
- **What is applied was reviewed.** The page fetches the plan again before it applies, and stops if the nodes differ. A node that joins in the moment between the two calls still slips in, as on the command line.
- Deleting and expelling want the name typed.

The question became "If another site fails", and the answer says what happens: "Nothing would stop", "Some requests would fail", "Data could be lost". No yes or no is left to misread.

## Joining

A refusal was only logged, and silence, the usual failure, not at all. Both now reach `status` too, silence after three seconds. `cobble join` takes a new token only while the node has never met another. Our first idea was to let it
delete the `peers` file, to free a node whose inviter had vanished. But that file is also how a node with an emptied disk knows that it has served before.
