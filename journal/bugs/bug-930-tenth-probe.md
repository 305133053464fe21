# Bug 930: a client that still waits is refused at its tenth probe (open)

A model found it with the outside checker (`crash_loops`, seed 41022), and another traced it. It loses nothing, and gives no wrong answer.

**How it showed.** Two changes of one busy key got 503 after 6.5 s, at healthy nodes: "could not confirm that the client still waits". Both clients were local, and waited.

**The cause.** Each step of a change that is over half a second old probes its client with one more byte of the answer. Every answer begins with the same nine, and most clients are sent no others. So a tenth step is refused.
A change has that many if it keeps losing its key to rivals. Repeated on three real nodes without any fault, the client had read exactly those nine bytes, one by one, before the 503.
The run itself recorded no probes, but the only other way to that message is a probe that goes unacknowledged for 4 s, on loopback.

The rivals are the deeper cause, as in issue 56. boto3 takes any number of probes. Its deletion of a `null` version from a far site, among four nearer writers, got 503 after 20 s instead.

| Fix that was weighed | Why not |
|---|---|
| Go on to `100 Continue`, as signs of life do after seven minutes | Some clients take that for the answer. A write that is then not made would look like a success, where today it gets a 503 that tools retry |
| Let a probe count for half a second, as in a batch | It widens issue 310, and these steps lie further apart |

**Test.** `test_a_client_that_waits_through_many_lost_turns_is_not_taken_for_gone`, which passes since a request [keeps its turn](bug-970-put-beside-a-last-deletion.md): no deletion was refused in its four minutes.
The tenth probe is still refused. A marked unit test in `s3/src/presence/probe.rs` shows that, but no test makes a real request take ten steps.
