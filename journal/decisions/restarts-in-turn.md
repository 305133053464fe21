# Upgrades that need nobody

**The problem.** In 0.5 a package restarted its node as it was installed. So an upgrade needed hands at each of 120 machines, one after another, and unattended upgrades could restart two replicas at once.
The delays and the webhook were in each node's file, and needed a restart too.

## Who restarts when

| Option | Verdict |
|---|---|
| Each node asks the verdict on safety, and goes if it can be spared | Two replicas of one partition can both be spared, and both go |
| A slot for each node, by the cluster's time | It needs no state, but nothing stops a broken release from taking every node in turn |
| A lease in a register, as for certificates | The lease of a node that never comes back runs out, and the next one breaks |
| **A turn in a register that never runs out** | Chosen. A node that dies or is cut off while it has the turn stops the upgrade too, since nobody can tell that from a broken release |
| A whole site at a time | Ten times as fast, but that site's members lose their gateways, and a broken release takes ten nodes |

With a minute's trial for each, 120 nodes take two to three hours, by arithmetic.

- **The turn names the release that its node left, and the process that took it.** That process may give it back, since it has not restarted. A later one may only if it runs another release, and has been well for `well_after`.
  My first design freed the turn whenever its node was well. An operator who put that node back on the old release would then have let the next one break. The model has that variant.
- **It is not freed when its node is replaced** either, or a broken release would take one node every three days.
- **The verdict is `assess`,** with the node put into a site of its own. So there is no second computation of safety, and no new call.
- **A node surveys twice,** before and after it takes the turn. The first spares the register while the cluster is degraded. While a site is away, a node's own view suffices, and it asks nobody.
- **Of N waiting nodes each tries with a chance of 1/N a second.** A fixed order would wait for a node that cannot be spared.

## The program

A node notices that Linux names its running file by another path, asks the new file for `--version`, and later replaces its own process. Leaving with an error, so that systemd starts it, would add 5 s to each absence and work only under systemd.
The price is that a changed unit waits for a reboot.

**A trap that this would have sprung.** A node restarts itself after a trust list or damage, by `current_exe`. Once a package no longer restarts the node, that is `/usr/bin/cobble (deleted)`. The path is now kept from the start.

A running node can stay on its release, but after a reboot only the installed program is left. So the package's `preinst` refuses a release that cannot read the format in force, and unattended upgrades try again the next day.

## Settings

The delays join the settings' register. The crate `cluster` reads it itself: had `names` passed them down, a node would have gone by its file's delays for the first moments of each run, just when it resumes a replacement that was due.
The cluster's value goes before a file's, since otherwise one forgotten file would still replace a node early. `collection_delay` and the scrubs' intervals stay in the file: the first sizes queues at the start, and the others depend on the node's disk.

The cluster's webhook is called by the first node that is up. The contacts' watchers would send each message exactly once, but there are none without most sites, which is when the webhook matters most.
At first a node of 0.5 could be that first node, and nobody called (1445, found by a tester). Only nodes that read format 10 count now.

## Rules and timers

Five rules and the timer `well_after` are new. They replace the operator who typed `cobble wait` between two machines, and no code.
