# Bugs 865 to 867: what an operator was told around `accept-loss`

[A model found these](bug-865-868-reports-of-losses.md) on real nodes. Their tests are in `tests/faults/losses/test_reports_of_losses.py`, and for 865 and 867 also in the scenarios of `blocks/verdicts.rs`. No message or record has changed.

**865: "Data is safe" before lost blocks were counted.** A block whose references were lost is missed by nobody until the surviving entries have claimed it again. The verdict did not count that walk. And the new reference had
today's date, so its block counted as on its way for 10 s more.

- A replica now reports that it may lack any blocks while it owes a mark, its mark is open, or it has revived versions to review. If two replicas of a partition say so, the verdict begins "Some data may be at risk".
- A claim that comes with no source for its block makes the replica audit at once, and count new blocks too.

The cost: `wait` returns only once the walk has ended, and that can wait for a node that is away. A node of 0.4 does not report its open mark.

**866: the command stopped halfway.** Before it shut anybody out, it asked only the old holders whether they answer and run this release. It now asks those of the planned layout too.
The plan is made again when it is applied, and gets stand-ins, so any node may become a holder. The cost: amid an upgrade, a loss that shuts nodes out needs this release on every running node of the new layout.

**867: `inspect entries` did not name all objects with a lost block.** A node counted only the blocks that it should hold itself. It now asks the holders of the others, and counts those that none can read.
A block with a silent holder is not counted, or a cut would make sound objects look lost. The cost is a lookup on three nodes for each such block, and a round trip for every 64 objects. A page of the answer therefore ends after 5 s.
