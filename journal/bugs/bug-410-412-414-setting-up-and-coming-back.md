# Bugs 414, 410 and 412: steps of the guide that failed, and a node with no way back

Models found them on the package and on real nodes of 0.4.0.

## 414: the guide's steps

| How it showed | The cause | The fix |
|---|---|---|
| The reboot after encrypting a disk hung for 30 minutes | No unit closes a disk that was unlocked by hand, and its device had no time limit | The guide closes it first |
| A further disk stayed unmounted if the key server was 90 s late | The mount's job had timed out, and nothing began another | The unlocked device pulls its mount in. The node takes up a late disk by itself |
| `invite` failed just after `systemctl enable --now` | systemd returned as soon as the process existed | The unit's start lasts until the node answers, for a minute at most |

No time limit on a further disk was rejected, since a dead one would keep the node from starting. With `Type=notify`, systemd would end or sit out a long repair of the index.
Retries in every command would make each slow to say that a node is stopped.

**Tests.** `tests/faults/operators/test_installing.py` types the guide's commands into Debian 12 under QEMU. The third case now runs under systemd, in `tests/test_package.py`: the former one only read the unit.

## 410: further disks after a new system

The package gave only the node's own folder to the new user `cobble`. It now does the same for each folder in `data_disks`, and names one that is not there.
The test is `test_a_further_data_disk_is_used_after_a_new_system_too`.

## 412: a node that knew none of the running nodes

**How it showed.** All nodes that it knew were replaced, or got new addresses, while it was off. It stayed cut off, and `cobble join` refused every token.

**The fix.** A token of its own cluster now tells the running node where the token's maker is. It [vets](bug-317-412-used-folders.md) that node as it does any contact, and takes its gossip.
A token of another cluster, of another trust list or of a node that it knows to be expelled is refused. Writing the token into `cobble.toml` was rejected: every later start would trust its maker again.

**The cost.** It takes a person. A node that believed strangers who say that they have replaced its peers could be taken over by anybody.

**Tests.** `test_a_node_returns_after_the_others_were_exchanged`, and `test_nodes_that_all_have_new_addresses_find_each_other_by_a_token`.
