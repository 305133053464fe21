# Parity for the index

## The problem

[Mending damaged rows](damaged-rows.md) assumes that a bad sector costs the rows in it. In RocksDB that is true only of data
blocks. A file's footer, its index blocks and the manifest are each needed to read all the rest, and every flush makes a small
file that spans all keys, both copies of the node's own records included. The outside check showed it: some 40 bad spots on each
of two nodes left no partition with a quorum, and 763 keys unreadable until `accept-loss`, although their bytes were sound.

## Options

Only the last was built at the time, and the first [later](../bugs/bug-21-sound-rows-given-up.md). The figures of the others are arithmetic.

| Option | Cost | What it leaves |
|---|---|---|
| Parse RocksDB's files ourselves, and find blocks by their checksums | A second reader of a format that is not ours, with sequence numbers and range deletions | A bad data block is still a lost range, and a bad manifest still proves nothing |
| Write keys into the value files too | Room, and a new format | Large rows only. It cannot say what was deleted |
| Keep the node's own records in a file outside the index | A second sync for some commits | The entries are lost as before |
| Mirror the index | Twice the index's room and writes, on a disk that is the limit | Nothing |
| **Reed-Solomon parity beside each file** | A thirteenth of the index's room and writes, 128 KiB at least for each file, and 8 MiB of tables in memory | More than 16 bad spots in 4 MiB, a file that is gone, and the second before a new file has its parity |

Parity knows nothing of RocksDB's format but that tables never change and the manifest only grows. It repairs every kind of
block alike, with no peer, and the salvage remains for what it cannot. One XOR sum for every sixteenth page would have needed
no library, but five random spots then collide in half of all files.

## Telling a torn write from damage

After a power cut, a flaw in the log's last record was taken for a torn write, so a flipped bit there could give a stale read.
Logs are filled with zeros before use and a disk writes whole sectors, so a torn write leaves a sector of zeros, and a flipped bit
does not. etcd reasons the same way. Calling every flaw damage was the other option: then one power cut at two sites needs an operator.

That left a flaw beside a sector of real zeros, and garbage in the sector under way. [A second sync](../bugs/bug-24-damage-passed-for-a-torn-write.md) now decides both, and this rule
serves only when a receipt is lost too.

## What we got wrong

A review of the first version found these, by reading.

- A manifest that parity *proved* bad was opened all the same.
- RocksDB shows a new table only after the manifest names it, so a table could stay without parity until the next flush.
- Damage that began in the checkpoint's own record hid the loss of the next commit.
- To stop a read error from passing for a copied folder, a stopping node wrote its lineage from memory. That approved a folder which had been
  swapped while the node ran. It now leaves any doubt to the next start.

We also blamed the *start* for the injector's seed 1006. By reading, it was more likely the *stop*: a node that restarts because its disk gives
read errors could not read its lineage, drew a new one, and wrote that down.

## What it changed

Both on `4827b17`, on an overloaded machine.

| | Before (`5fec35e` and later) | With parity |
|---|---|---|
| The injector, seeds 1000 to 1079 | 78 mended themselves, one needed `accept-loss`, one lost its quorum | all 80 mended themselves. No wrong answer in 112,329 requests |
| `rot_on_two`: keys that could not be read | 763, until `accept-loss` | 0, with no command |
| `rot_on_three` | 801, and recovery never ended | 1, whose block no node could read. `doctor` named it |

The check spreads its damage over all files, so the parity files now take some of what the index took before.
