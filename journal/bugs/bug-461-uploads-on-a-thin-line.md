# Bug 461: large uploads never arrived over a thin line

A model that tested 0.4.0 with real clients found it. Two `aws s3 cp` of 100 MiB through a site that sends 20 Mbit/s both failed with read timeouts, after 976 MiB had crossed the line.

## Causes

1. A node took in every part at the speed of the local network, and all shared the line equally. So all ended late together, after the client's 60 s.
2. A request went on after its client had hung up. Each retry ran beside its dead predecessors.
3. The transport keeps a line's queue short, so a line that only blocks fill does not count as full. Each block then looked slow, and many were sent to the third site too.
4. The site's own copy was made first. After 10 s the other replicas heard of it by repair and fetched it over the same line, also if its upload had been given up.

## The fix

- **A queue** (`s3/src/admission/uploads.rs`). A body is read only while the node's backlog of blocks is under 8 MiB, or what it stored in the last 2 s. Members take turns, and short bodies have their own lane.
  A client that sent `Expect` is charged for memory only once it has its turn, so its fortieth part waits and is not refused.
- **Signs of life** (`s3/src/waiting.rs`). A client that waits gets the bytes of `HTTP/1.1 100 Continue` one by one, and then spaces. boto3 holds its body back until that line ends, and each byte renews its timeout.
- **A client that has left** is noticed in every wait before the commit, and its draft is dropped. A commit is never cancelled. Waiting counts as progress while the blocks ahead move.
- **A block is slow** only if it also takes three times what the best other link has lately needed.
- **A whole block's own copy is made last.**

## Tries

Each is one run, at 20 Mbit/s by `tc`, with round trips of 60 ms, on a busy machine. Packets' heads take 6%.

| Clients, and MiB in all | Sent with the queue alone | With the last two changes | Time |
|---|---|---|---|
| 2 × AWS CLI, 200 | 376 | 215 | 113 s |
| 12 × AWS CLI, 960 | | 1,025 | 473 s |
| 8 × AWS CLI with photos, 216 | 289 | 271 | 138 s |
| AWS CLI with the guide's timeouts, 120 | 223 | 131 | 70 s |
| 3 × boto3, 240 | | 255 | 129 s |
| 3 × rclone, 360 | 550 | 383 | 173 s |
| 4 × restic, 360 | 714 | 383 | 178 s |
| rclone with a timeout of 15 s, 120 | 647 | 190 | 84 s |

The last two columns are from before the own copy of every whole block came last. With that, and 60 s for rclone, each case sent 1.06 to 1.12 times its size.

I first took all the excess for retries. With the queue everything arrived and still sent 1.5 to 2 times its size, and the counters of calls showed causes 3 and 4.
Making the own copy last only behind other blocks left three blocks of each abandoned upload to be fetched.

Two options were rejected by arithmetic. "Oldest first" without signs of life fails once the queue outlasts five attempts of 60 s, which nine copies of the CLI fill. An early 503 uses those attempts up in about 15 s.

rclone limits the time from its last byte to the end of the answer's head, which no sign of life renews. The kernel's buffers can hold more than 15 s of such a line, so the guide now advises 60 s on a site's own network.
We also tried a receive buffer of 256 kB for clients within 2 ms. rclone with 15 s still sent too much, in both cases of its test. In the same run a node went on sending for a client that had left, probably because
the end of a connection waits behind its unsent bytes. So that was undone.

## Costs

- A whole block takes one local sync longer. An idle node widens an upload beyond 8 MiB only as its blocks arrive.
- Large uploads on a full line wait, where they got 503 after 40 s. Those without `Expect` are still refused beyond their member's share of memory.
- A choked site is avoided later while the own line is slow too.
- A client that did not send `Expect`, and of which nothing is read for over five minutes, gets a `100 Continue`.

The tests are in `tests/faults/lines/test_thin_lines.py`.
