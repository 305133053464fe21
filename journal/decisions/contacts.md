# Telling the right volunteer, once

**The problem.** At `af9fc2a` the only alert was a webhook in some nodes' own files. It told one chat about everything, once for each such node, and of a dead node only after a day. The person who could walk to the machine heard nothing.

| Who sends | Why not, or why |
|---|---|
| The node in trouble, or its neighbours | A site without power says nothing |
| One node, under a lease in a register | That needs one partition's quorum just when nodes are missing. And a provider that blocks mail from that home would silence the cluster |
| Three nodes, each two minutes later than the last | After the mail server has been down, all three are overdue, and race |
| **Three nodes in three sites, by turns of a minute in the cluster's time** | Chosen. A turn is far longer than a delivery and its gossip. Each watcher keeps its own timers, so one's death delays nothing |

A finding must last ten minutes, which 93% of the reboots in [our model](stand-ins.md) do not. Looks and turns add up to two and a half, and each watcher that cannot send one more. SMART is read every three minutes. What was told is
gossiped for each site and channel, so a failing channel does not repeat the other. It is forgotten once the finding has been gone for ten minutes. There is no message when it is over.

**SMART** needs raw access to devices, which the node's unit forbids. A timer runs `smartctl` as root and leaves its JSON in `/run`. Only a failed check, an attribute that is failing now, bad sectors, and NVMe's warnings and media errors count.
The tests use a stand-in for `smartctl`: neither a real disk nor the systemd timer was tried, and mail only without TLS.

**The cost.** Nothing until a site has an address. Then three overviews a minute, of 51 kB each, and the `lettre` library.

**What is left.** Only the side of a cut with most sites sends, so nobody is told if half of the sites fail at once. The webhook covers that. A sender that dies between its message and its gossip has it repeated.
