# A range fetches only its piece of a block

**The problem.** A range of 4 kB in a site without the block fetched all of its MiB: 1,104 kB on the WAN, and 7.5 round trips at `545cc48`. A seek in a video asked for 20 blocks at once.

| Option | Why not |
|---|---|
| Trust the holder, which has checked the whole block | Every other byte is checked by the node that hands it to the member |
| Store each block's tree beside it | It changes the packs, to save the holder one read of a MiB |
| Smaller blocks | More references and seeks for every upload |
| **The holder makes a proof from BLAKE3's tree** | Chosen. Our hashes are keyed, and `blake3::hazmat` hashes and merges keyed subtrees, so it takes no new library |

**The result.** That range costs 4 to 9 kB and 2.2 trips. The proof adds under 3 kB to any piece. The holder reads the whole block and hashes it twice.

**Hot blocks.** With pieces alone, a popular video would cross the line for every viewer, and each range would take two trips instead of one. So pieces pass the node that would cache the block. It adds up what each read was
allowed and did not use, and fetches the whole block once that pays for it: after about 17 ranges of 16 kB. The cost is that a block which two ranges of one download share can cross one and a half times.

**Reading ahead.** A reader has as many blocks in flight as it has taken, and at least nine, so that a photo or a part of 8 MiB still comes in one go. A request from the middle to the end of a long object is taken for a seek, and starts with one.
The sockets' buffers count as taken, so a player that stops reading still draws some MB. In the simulator, a reader who takes one block and stalls now draws under 3 MiB. No real player was timed.
