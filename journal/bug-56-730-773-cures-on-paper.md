# Three cures that were weighed and not built

All three bugs are **open**, with marked tests. A model read the code for a small cure of each. None was built or run.

| Bug | The cure that was weighed | Why not |
|---|---|---|
| 773 | Answer the read without copying it to the full replica | That replica and the absent one would later show the older version |
| 773 | Give reads more of the reserve | It only moves the limit, and takes the room that deletions need |
| 773 | Copy only the stamp, which bars the full replica from answering with less | It is a new kind of row that reads, listings, swaps, repair and the watermarks must all heed. It needs a model and a format, and its 200 bytes run out too |
| 730 | [A hold that only caps the watermarks](bug-overlapping-moves.md) | It mends overlapping moves, and not one that is held up. The base would then depend on a clock |
| 730 | A hold for the moving bucket alone | A partition has one pair of watermarks, and every proof that a version is dead goes by them |
| 56 | Wait for longer than 20 s, with signs of life | A key takes a version about every four trips, so the queue grows without end, and a client that times out is left in doubt |
| 56 | One step adds the versions of all that are queued at a gateway | It helps only clients of one node, and the tests' are at twelve sites. Each would need its own last look within the ballot |
