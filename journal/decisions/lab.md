# The lab

**The problem.** Every claim about speed is a claim about slow, lossy, cut links, and the only hardware is one machine.
The rig must carry the whole peak, a few hundred thousand packets a second, on a small share of the cores that the
nodes need, and it must not flatter the store.

## Where the WAN lives

| Option | Why not |
|---|---|
| Delays inside the product's transport | Measures our own idea of a network. No congestion control, no headers, and no other store can run on it. |
| A TCP proxy that sleeps | Ends each connection locally, so slow start and loss vanish, and UDP needs something else. |
| netem on veth pairs | The obvious tool, but many kernels for containers are built without it, and ours was. |
| **A TUN device in each site's namespace, and a forwarder** | Chosen. Works on any Linux with namespaces, and sees every byte. |

The forwarder visits its devices on a tick of 250 µs (now 500), and does not wake for each packet. A wake-up is charged to the
process that sent the packet, which would add the lab's cost to the store's CPU figure. The tick costs under 1 ms of
round trip. One bias remains, in the store's favour: the kernel's receive path runs in the forwarder's `write`, so it
counts as the lab's CPU. Reports show that column beside the nodes'.

Checked on a busy 32-core machine:

| Set | Measured |
|---|---|
| 150 ms, no jitter | ping: 150.5 least, 150.8 mean, 151.2 most |
| 50 Mbit/s, 150 ms | iperf3 over TCP with BBR: 44.5 Mbit/s of payload, of the 48.3 that headers leave |
| 0.05% loss; 12 UDP streams, 500,000 packets a second in all | iperf3: 0.043 to 0.056% lost, and the run was not void |

The first try gave each device a queue of 32,768 packets, which the kernel refused. It holds 16,384.

## Leaving nothing behind

Cleaning up in a signal handler fails exactly when it is needed, under `kill -9`. So nothing depends on the lab's
last moments. Namespaces have no names. All children share a PID namespace whose first process is `cat` on a pipe from
the lab: when the pipe closes, the kernel kills them all, grandchildren too. A shell outside waits on a second pipe,
and removes the folders, mounts and control groups.

## One schedule, twelve processes

At the peak about 10,000 requests are in flight, and a cut site can add 20,000. One process for each site keeps each
under a common limit on open files, and is also what separate machines need. But sites must read each other's new
keys. Telling each other would make the load depend on answers. Instead every process computes the whole schedule from
one seed, and sends its own part. Bodies name their version and size in their first 16 bytes, and the rest follows from
those, so any reader checks every byte without knowing who wrote it.

A wrong guess: that hyper's pooled client would do. With thousands of requests waiting for a connection it fell behind
(23% of requests left over 20 ms late, 110 µs of CPU each), in a run that also exhausted the test server's sockets, so
the pool may not deserve all the blame. With a plain stack of connections, the whole peak against an in-memory server
that answers after 200 ms cost 65 µs a request, 2.5 cores, and measured a p99 of 209 to 219 ms on a busy machine.

## Making the lab cheaper

The lab's cores are lost to the nodes, and in overload at the whole peak it took 7.5 of 32. Profiled on 8 cores with 36
nodes at 11,500 requests a second, old and new in turn, twice each:

| | Before | After |
|---|---|---|
| The WAN, cores | 0.5 / 0.5 | 0.4 / 0.4 |
| The load, cores | 0.9 / 0.9 | 0.8 / 0.8 |
| The nodes, µs a request, which must not move | 465 / 469 | 457 / 466 |

That came from mimalloc, one reading of the clock for each batch of packets, a queue for each pair in place of a sorted
tree, and fewer threads. We had hoped for half. What is left is a read and a write for each packet, and wake-ups, and
each way of saving those would change the nodes' figure too, so none was built:

| Option | Why not |
|---|---|
| A tick of 1 ms | Packets would arrive in bursts, and the nodes would wake less often than on a real link. |
| Segmentation and checksum offload on the devices | Moves the cutting of packets out of the nodes' CPU time. |
| A load that polls its sockets | The nodes would no longer pay for waking it. |

**A second round** replaced hyper's client with one of our own, 140 lines around `httparse`, since a task and two channels for each connection were always cold. The load now naps a millisecond when it is out of work, which
counts in the waits, and runs at real-time priority. The tick became 500 µs. At the whole peak the load went from 3.8 cores to 2.6, and from 11% of its requests late to under 0.5%. That is a third less, and not the half that the commit
claims. The links still take 2.6 cores, and at a few thousand requests a second nothing was saved. With `RUST_BACKTRACE` set, the load had also taken a backtrace for every 404 and 503, just when the machine was fullest.

**Inspecting replicas took 39 s for 44,000 keys**, and minutes at the whole peak. We guessed at JSON and locks, but the
machine was 92% idle. A node naps up to 2 ms between looks for work, and an inspection made one trip to the disk's
threads for each of 4,096 partitions, and one for each entry. It now skips the partitions in which the disk holds
nothing and reads a page's entries together, and the lab asks 128 nodes at once: 1 to 3 s for 55,000 keys.

**The load ran late on separate machines**, where one process sent a third of the peak through a tunnel. A site's requests
are now dealt to several processes, beside the nodes, and each makes its table of sockets large before it starts. No run
since has been late; we did not try the changes apart.

## Choices in the load that move the figures

They were made before the store could serve a request, and have not been changed since.

- **How often a read races with a write.** If writes followed the popularity of reads, the busiest key would be
  overwritten 40 times a second and the p99 would measure nothing else. If they avoided popular keys, the hard case would
  never be measured. A tenth of the writes change existing keys, and one in twenty of those picks by popularity: the
  busiest key changes twice a second, and takes 1,300 reads.
- **A key's size is the same in every run**, while its bytes are new. The busiest key takes 4% of all reads, and a run in
  which it drew 200 kB would have more than twice the traffic of one in which it drew 2.
- **"Fill the thinnest lines to 70%"** must not depend on the store, or a wasteful one would get less work. The load
  assumes two WAN copies of an upload, spread evenly. A store that makes 2.75 fills those lines to about 90%.
- **A healed site's clients count again after 2 seconds.** A cut-off site is to refuse at once, and it cannot know in the
  same instant that its line is back.

## Can it fail?

Unit tests feed it records with a stale read, a lost write, a resurrection, a torn body and a listing of something
never written. It has also failed a real store: Garage 2.3, with faults in two zones at once, showed a failed PUT to
one reader and the older version to a later one. Garage does not promise otherwise, but Cobble does.
