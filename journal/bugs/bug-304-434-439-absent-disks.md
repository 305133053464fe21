# Bugs 304, 434 and 439: disks that were mounted late, or not at all

**Found** by several models that tested real nodes of 0.4.0.

**How it showed.**

- A node started on the bare mount point of `meta/`, and the disk was mounted a moment later. The node went on committing into the hidden folder, and its next restart lost all of that (304).
- One start on the bare mount point made the real disk count as old, so with a site away all requests failed (439).
- A data disk that was not mounted was made anew on the system's disk, in silence. One that was missed once left its blocks on the node twice (434).

**Cause.** An absent disk and a new one both show an empty folder, and nothing told them apart. The row store never asked whether its folder was still the one at its path.

**The fix.**

- A note in the node's folder names the mount point of each folder that has a file system of its own (`disk/src/mounts.rs`). While nothing is mounted there, the node does not start on `meta/`,
  and sets a data disk aside. It tries that again at least every 30 s, and systemd starts the node again every 5 s. A new disk at the same place needs no command.
- Each commit checks after its sync that the store's folder is in its place (`disk/src/rows/home.rs`). If it is not, the commit fails, and the node replaces its process without closing the store.
  Closing would flush the index by path, into the other store.
- The lineage that was last in use is also kept beside `meta/` (`cobble/src/meta_disk.rs`). A `meta/` that returns after the node has run on another counts as a copy, even if every witness is away.
- After a start, and whenever a disk comes, second copies of blocks are freed (`disk/src/blocks/doubles.rs`), but only if both have the same bytes.

**What was rejected,** by reasoning.

| Idea | Why not |
|---|---|
| More paths in `RequiresMountsFor` | It helps only under systemd, and only with mounts that it knows |
| Never make a folder of `data_disks`, or ask for `disk add` | The guide has a new disk taken with no command, and a disk may itself be the mount point |
| Take any `meta/` that has rows | An operator who copies `meta/` to a new disk often leaves the old one beneath. So rows under an absent mount are taken only if they are a fresh copy |
| Check the copy that stays against its hash | The disk does not know the block's salt |

The first version counted an absent disk's refusals as errors of that disk, so `doctor` would have named it for a day after its return.

**Tests.** `tests/faults/disks/test_mounts.py`, and `of_two_copies_on_one_node_one_is_freed_only_if_they_are_equal`.

**Cost.** Two `stat` calls for each commit. A node with several disks lists their indexes once more after each start. Whoever gives up a disk and keeps its empty folder deletes the note, as the error says.

**What remains.** A node has no note until this release has run once with the disk mounted. Until then a bare `meta/` is exactly one that was emptied for a refill, which must start.
Its new life cannot be ignored later, since the empty store votes. Old folders beneath a mount point were [bug 578](bug-578-folders-beneath-mounts.md).

**What was tried for that** (known issue 439). We built a start that refuses an empty `meta/` in a folder that has run before, and ran it on real nodes. The marked test passed, and `test_an_empty_disk_finds_its_cluster_and_refills` failed:
a node with a new disk would need a command. Looking for the mount point in `/etc/fstab` was only reasoned. It misses mount units and containers, and a stale line would keep a sound node from starting.
