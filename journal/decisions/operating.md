# Telling a volunteer whether the data is safe

## The problem

Nobody is on call, and some site is away most weeks. Whoever looks wants two answers: is the data safe, and could we
lose another site right now? A wrong "yes" is worse than no answer, because the next thing that a volunteer does after a
"yes" is switch a machine off.

## What the answer is computed from

| Option | Where it is wrong |
|---|---|
| Count the sites that answer | Two dead nodes in two living sites stop the partitions that they share, and it says "12 of 12". A dead site that holds nothing raises an alarm. |
| For each partition, count the replicas that answer | A node that came back with an empty disk answers at once and counts in no quorum. It says "yes" in the very minutes when it matters. |
| For each partition, count the replicas that answer and may vote, in the old and the new trio | A node whose store has failed, or is full, answers and may vote. And the table of sites, which was worked out beside the first line, said `yes` for every site under "no other site can be lost". |
| **For each partition and each site, ask whether the replicas that would be left take any request and hold every block** | Where no node knows yet, as with rot that nothing has read. |

We shipped the third, and wrote here that it was wrong nowhere. Now the fourth is one pure function
(`model/src/safety.rs`), whose result is the set of sites that are needed. The first line, the table, the dashboard and the
metrics only put that set into words. It needs something that a node does not know by itself: what is wrong with the
*other* nodes.

It is tested as a property (`sim/tests/scenarios/blocks/safety.rs`). In each of 120 clusters of three to six sites, up to three
nodes crash, fill up, hang, are wiped, or lose or cannot read their blocks, and block repair is held back. Then a site that
the function calls spare is wiped, and every old object must be read and every new one taken. The test fails if the function
ignores failed stores, or full nodes, or missing blocks.

## How a node learns that

For 120 nodes in 12 sites. Only the last was built and measured; the others are reckoned from the probe rota.

| Option | WAN cost | Age of the answer |
|---|---|---|
| Put it in the probes | nothing more | up to 16 s: 5 s round the LAN, 11 s round the sites. Near a minute at 1,000 nodes |
| Publish it on the bulletin | a synced write on all 120 nodes for each change, and a recovering node changes 100 times | prompt |
| Ask every node | 110 calls for each `status` | one trip |
| **Ask one node in each site, which asks its LAN** | 11 calls, 1.4 to 1.8 kB in all, for each `status`; nothing while nobody asks | one trip (0.25 s), plus up to 0.5 s that a site shares its answers |

The probes were tempting, since they are free. But scripts run `status` right after `layout apply` or a restart, and
would be told for a quarter of a minute that a healthy cluster has no quorum. With the survey, a healthy node's answer
to `status` is empty, so polling it during a catch-up takes little from the line. Only the dashboard, `doctor` and the
webhook ask for everything, which costs 51 kB each time: an open dashboard takes about 130 kbit/s. (The lab's idle
cluster on a quiet 8-core VM: WAN bytes during 20 commands, less those of an idle spell as long.) `/health` asks
nobody. `/metrics` did not either, and so counted a replica as sound that `status` knew to be recovering. It needs no token, so
its scrapes now share one brief survey for five seconds, which bounds what a stranger can put on the WAN.

## What we got wrong

- **Silence was read as health.** A healthy node's brief report is empty, and at first a node that did not answer looked
  the same. We stopped a node, emptied its disk and ran `cobble wait` elsewhere: it said "any one site can be lost" at
  once, since failure detection takes four seconds. A survey now lists who was silent, and they do not count. `up` in
  the list of nodes still follows the slower detector, so that it does not flicker for scripts.
- **A busy cluster always looked ill.** At 120 nodes and 2% of the peak, `doctor` reported two or three missing blocks
  every time, and `wait` would never have returned. They were third copies, a trip away from arriving. They now count
  only when a node falls behind with them.
- **An expelled node was only half shut out.** Nobody answered it, and the test passed. But until the next layout it was
  still a replica, so the others went on sending it members' new objects and counting its votes: 22 of 40 in a stricter
  test. No call goes to it now.
- **boto3 hung after uploading an empty file.** It sends `Expect: 100-continue`, hyper sends no "100" for an empty body,
  and boto3 then misreads that connection's next response. The AWS CLI's and rclone's tests passed; only a mixed
  workload on reused connections met it. Such a request now closes its connection.

## Two zones in one house

`--zone Lyon` beside `lyon` made a fourth site without a word, and one house then held two replicas.

| Option | Verdict |
|---|---|
| Fold every name to lower case | Misses `gdańsk` and `st-malo`, and changes what the operator wrote |
| Refuse names within a small edit distance | Refuses `lyon1` beside `lyon2`, and `bonn` beside `born`, which may be real |
| **Refuse names that are equal but for case, accents and punctuation** | Taken: at admission, and in the planner for a name that is edited later |
| Warn when two zones announce addresses in one subnet | Most homes use 192.168.1.0/24 |
| Warn when they share a public address | Homes behind one carrier's NAT do too |
| **Warn when a session runs to an address on the machine's own network, both ways, in under 5 ms** | Taken, for the typing errors that no rule about names can see. The time limit keeps a VPN between homes out. Two LANs in one house go unnoticed |

## Smaller choices

- **One place judges.** The verdict and the findings are pure functions in the node. `status`, `doctor`, the dashboard
  and the webhook only print them, so they cannot disagree. The dashboard's waits are computed from the text of
  `/metrics` for the same reason.
- **The commands use TCP and a token file, not a Unix socket.** A socket needs no token and works across network
  namespaces. But a node's folder is copied and restored whole, some tools fail on a socket in it, its path is limited
  to 108 bytes, and the dashboard needs the token anyway.
- **The dashboard has no build step and no library:** three small modules, compiled into the binary, under a content
  policy that allows nothing from elsewhere. A framework would add a second toolchain to `./run` for one page.
- **A panic ends the process.** A node whose writer task has died would answer probes and store nothing. A dead node is
  the fault that everything else is built for, and systemd starts it again. At first that held for every panic, which
  would have let one request that trips a parser take down each node in turn; a client's connection now dies alone.
- **The webhook waits.** A site away is a warning and is reported after a day. Without that, it would fire most weeks,
  and be muted within a month.
- **A node stops when its parent's pipe closes** (`serve --supervised`). Signals alone leave nodes behind when
  `cobble dev` or a test is killed outright.

## Checked by hand, and not by `./run test`

- The package's unit under a real systemd, booted in a namespace: it serves as `cobble` with its system call filter,
  starts again after SIGKILL, and stops cleanly. `systemd-analyze security` rates its exposure 1.6. The test installs
  the package and runs the unit's command as its user. Another boots systemd on a machine of 1 GiB, and shows that the unit's memory limit holds and is the one that the node reports.
- Prometheus 2.42 scrapes `/metrics`, and `promtool` accepts the alert rules. On made-up series, the rules for a lost
  quorum, a site away and a stalled repair fired, and a cut-off site alone raised no lost quorum. The test checks only
  that every metric that the rules name exists.
- `./run build` in a fresh minimal Debian 12, as root, with Debian's own Rust. The way through rustup was not tried.
- The dashboard at 120 nodes on the lab's WAN, from a connected site and from inside a cut-off one.
