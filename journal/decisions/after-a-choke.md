# Refusals after a choke has ended

## The problem

Every run of [cobblenet](../runs/cobblenet-0.5.md) failed about 1,000 requests, even on fast disks. A traced run failed 908, all of them Montreal's, from 2 to 4.5 s after its line had gone from 1 Mbit/s back to 20.
The lab counted rightly. One of the site's three nodes, which gets 280 requests a second and has about 30 in progress, logged this:

| Seconds after the choke | Queue, ms | Loss, by the gauge | Limit on requests in progress |
|---|---|---|---|
| 0 | 731 | 65% | 16 |
| 0.3 | 0 | 50% | 16 |
| 0.9 | 0 | 17% | 17 |
| 1.6 | 0 | 6% | 26 |
| 2.2 | 3 | 2% | 57 |
| 3.1 | 3 | 3% | 87 |

The queue was gone at once, but three things kept the refusals going.

1. The gauge remembered the choke's losses, and heard of more as the next packets showed their gaps. A line that loses a quarter counts as ruinous.
2. The limit grew as cautiously as after an overload on an unchanged line.
3. While anybody has lately been refused, a request waits only 200 ms. Behind the requests that had piled up, new ones were refused too, and so kept that going.

## Options

| Way | Verdict |
|---|---|
| Grow the limit faster after every overflow | A line that is offered too much would swing harder |
| Lift the limit once a long queue has gone | Admission itself ends queues, so it would undo its own work |
| **Act when the line carries twice its measured capacity** | The capacity is forgotten at that point already, 0.3 s after the choke. No overload on an unchanged line causes it |

When the line has widened in this way, losses are ignored for a second, and the limit is tripled. For five seconds every request may wait its full 1.75 s.
The limit is not lifted, since up to 500 requests wait on each node, and would overflow the line together.

## That was not enough

Each row is one run, with a choke of 10 or 12 s. The first two had fast disks, and the others cold caches on desktops.

| | Failed after the choke | What the trace showed |
|---|---|---|
| Before | 908 | the above |
| The above alone | 983 | The limit was no longer the trouble, but the queue in front of it stood at 1.75 s for five seconds |
| And new requests pass that pile | 757 | Requests that had waited for their rights all come in the first second. But the uplink was offered up to 36 Mbit/s, with 17 of `Store` |
| And a two-trip write leaves a full uplink once | 0 | `Store` took 9 at most |
| The same with the scenario's choke of 20 s, twice | **810, 745** | see below |

**The wrong guess** was that admission alone was at fault, since the first trace showed a line with room. It had room only because admission held members back.
For some seconds after a choke the site's writes take two trips, and such a write sent its body to every replica at once. So the site sent twice its usual bytes just when it had a backlog.
While the uplink's level is above that at which fast writes give up their third copies, `Store` now goes only to a quorum, and repair makes the third copy.

The last change was not measured without the first two. The uplink still overflows for two seconds, when the blocks that have waited leave together.

## It is not mended

After 20 s, about 2,400 requests have piled up at the site, which is three seconds of its load. Most are served in the first four seconds, and many reach admission too late to be told from new ones.
They overflow the uplink, the limit is cut, and new requests wait their whole 1.75 s and are refused. When the five seconds end, the wait of 200 ms refuses about 360 more, although the line has room by then.
Another 60 are refused at the door, where the pile holds the node's permits.

## A cure that has not been tried

It refuses the pile early, and lets new requests wait out the rest. It was never compiled. Judge it with `run.phases=healthy:2,choked:20`.

```diff
@@ -6,8 +6,8 @@
 //! queue has gone.
 //!
 //! A line that was choked may [widen](super::capacity) all at once. The requests that have piled up are then no sign of an
-//! overload: the limit jumps, and nobody is refused early because of them. They can be more than the line works off in
-//! seconds, so new requests pass them.
+//! overload: the limit jumps, and no new request is refused early because of them. They can be more than the line works off
+//! in seconds, so they wait only briefly, and new requests pass them.
 
 use std::time::Duration;
 
@@ -40,9 +40,11 @@ const SHORT_TIMEOUT: Duration = Duration::from_millis(200);
 const LONGEST_IN_EXCESS: Duration = Duration::from_millis(1500);
 /// Those are given up before any request that waits is refused, since they are older still.
 const LONG_WAIT: Duration = Duration::from_millis(1000);
-/// When the line widens the limit rises by this factor, and for this long every request may wait its full time.
+/// When the line widens the limit rises by this factor, and the site catches up for this long.
 const JUMP: f64 = 3.0;
-const CATCHING_UP: Duration = Duration::from_secs(5);
+const CATCHING_UP: Duration = Duration::from_secs(10);
+/// Meanwhile a new request may wait this long, since the line has room for it soon.
+const LONG_TIMEOUT: Duration = Duration::from_secs(5);
 /// Requests that were waiting for other sites, such as for their rights, all get here within this of the widening.
 const PILE_ARRIVES: Duration = Duration::from_secs(1);
 const LOOK_EVERY: Duration = Duration::from_millis(50);
@@ -211,7 +213,15 @@ impl Admission {
     }
 
     async fn within_timeout<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
-        let max_wait = if self.state.lock().is_refusing() { SHORT_TIMEOUT } else { TIMEOUT };
+        let max_wait = {
+            let state = self.state.lock();
+            match state.widened.map(|at| at.elapsed()) {
+                Some(since) if since < PILE_ARRIVES => SHORT_TIMEOUT,
+                Some(since) if since < CATCHING_UP => LONG_TIMEOUT,
+                _ if state.is_refusing() => SHORT_TIMEOUT,
+                _ => TIMEOUT,
+            }
+        };
         timeout(max_wait, wait).await.map_err(|_| {
             reached("refused_for_a_full_line");
             Error::Overloaded
@@ -246,9 +256,9 @@ async fn a_new_request_passes_those_that_piled_up_in_a_choke() {
         admission.permit().await.ok()
     };
     let free_one = async {
-        sleep(Duration::from_millis(1500)).await;
+        sleep(Duration::from_millis(1050)).await;
         permits.pop();
     };
-    let (piled_up, new, ()) = tokio::join!(request(500), request(1200), free_one);
+    let (piled_up, new, ()) = tokio::join!(request(950), request(1020), free_one);
     assert!(piled_up.is_none() && new.is_some());
 }
```
