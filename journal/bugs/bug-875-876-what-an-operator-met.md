# Bugs 875 and 876: what an operator met

A model found both on real nodes, as it upgraded from 0.4 and interrupted commands.

**875, open: a node whose disk has no free inode does not start after its upgrade.** The ballast of inodes is this release's, so its first start has none to give up. Release 0.4 fails at any such restart too.
The index needs several new files to open, and all files that the node could delete for them hold data, but for two. So only the operator can make room, and the upgrade steps say so.
The test is `test_upgrades_without_inodes.py`.

**876, mended: a repeated `key rotate` said "already replaced" while the old key still worked,** for up to 1.7 s, if the first command's node had been killed amid it.
The refusal came from a read by quorum, which tells no other node. It now follows an empty change, which waits for every node as any end of rights does. That costs the refusal one change of the account.
The test is `test_repeated_rotations.py`. It kills at chance moments, so it is slow.

**Seen, and harmless.** If all nodes are killed within 0.3 s of the switch, 0.4 rewrites the index before it refuses to start. No data was harmed.
