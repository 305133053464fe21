//! `Peers` with nothing above it.

mod rig;

use std::{sync::Arc, time::Duration};

use cobble_model::{Ballot, NodeId};
use cobble_peers::{
    Error, Generation, Peers,
    paxos::{Decision, Phase, Stop},
    rpc::{Call, Failure, Refusal, Router},
};
use rig::{NODES, Rig};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

/// Asks who is calling whom. The node refuses if it is told to.
#[derive(Serialize, Deserialize)]
struct Greet(Option<Refusal>);

impl Call for Greet {
    const ID: u8 = 200;
    type Reply = (NodeId, NodeId);
}

fn routes(router: &mut Router<Peers>) {
    cobble_peers::routes(router);
    router.on(|peers, from, Greet(refusal)| async move { refusal.map_or(Ok((from, peers.id())), Err) });
}

fn start(rig: &Rig, id: NodeId, generation: Generation) -> Arc<Peers> {
    let (host, peers) = rig.machine(id, generation);
    rig::serve(&host, &peers, peers.clone(), routes);
    peers
}

#[tokio::test(start_paused = true)]
async fn a_call_is_answered_refused_or_lost_and_one_to_oneself_needs_no_network() {
    let (rig, [a, b, _]) = (Rig::new(), NODES);
    let [caller, ..] = NODES.map(|id| start(&rig, id, Generation::default()));
    assert_eq!(caller.call(b, &Greet(None)).await, Ok((a, b)));
    assert_eq!(caller.call(b, &Greet(Some(Refusal::Busy))).await, Err(Failure::Refused(Refusal::Busy)));
    rig.net.cut(&[a], &NODES);
    assert_eq!(caller.call(b, &Greet(None)).await, Err(Failure::Unreachable));
    assert_eq!(caller.call(a, &Greet(None)).await, Ok((a, a)));
}

#[tokio::test(start_paused = true)]
async fn a_call_that_the_peer_does_not_have_is_refused_by_name() {
    let (rig, [a, b, _]) = (Rig::new(), NODES);
    let (host, older) = rig.machine(b, Generation::default());
    rig::serve(&host, &older, older.clone(), cobble_peers::routes);
    let failure = start(&rig, a, Generation::default()).call(b, &Greet(None)).await.unwrap_err();
    assert_eq!(failure.to_string(), "refused: its release does not have the call Greet");
}

#[tokio::test(start_paused = true)]
async fn strangers_the_expelled_and_other_generations_get_no_answer() {
    let (rig, [a, b, c]) = (Rig::new(), NODES);
    let [callee, member, stranger] = [a, b, NodeId([9; 32])].map(|id| start(&rig, id, Generation::default()));
    let reclaimed = start(&rig, c, Generation { number: 1, fingerprint: 7 });
    assert!(member.call(a, &Greet(None)).await.is_ok());
    callee.set_expelled(b, true);
    for caller in [member, stranger, reclaimed] {
        assert_eq!(caller.call(a, &Greet(None)).await, Err(Failure::Unreachable));
    }
}

/// Acceptors that outbid the first `losses` ballots by far, in one phase after the other.
struct Contested<'a> {
    losses: usize,
    ballots: &'a mut Vec<Ballot>,
}

impl Contested<'_> {
    fn phase(&self, number: usize, ballot: Ballot) -> Result<(), Stop<Ballot>> {
        let is_lost = self.ballots.len() <= self.losses && self.ballots.len() % 3 == number;
        if is_lost { Err(Stop::Outbid(Ballot { round: ballot.round + (1 << 40), ..ballot })) } else { Ok(()) }
    }
}

impl Decision for Contested<'_> {
    type Value = ();
    type Outcome = Ballot;

    async fn prepare(&mut self, ballot: Ballot) -> Phase<(), Self> {
        self.ballots.push(ballot);
        sleep(Duration::from_millis(100)).await;
        self.phase(0, ballot)
    }

    async fn accept(&mut self, ballot: Ballot, (): &()) -> Phase<(), Self> {
        self.phase(1, ballot)
    }

    async fn commit(&mut self, ballot: Ballot, (): ()) -> Phase<Ballot, Self> {
        self.phase(2, ballot).map(|()| ballot)
    }
}

#[tokio::test(start_paused = true)]
async fn a_proposer_starts_again_above_whatever_outbid_it_and_gives_up_in_the_end() {
    let (peers, mut ballots) = (start(&Rig::new(), NODES[0], Generation::default()), Vec::new());
    let chosen = peers.propose(Contested { losses: 3, ballots: &mut ballots }, Ballot::default()).await.unwrap();
    assert_eq!(ballots[3..], [chosen]);
    assert!(ballots.windows(2).all(|pair| pair[1].round > pair[0].round + (1 << 40)));

    let began = Instant::now();
    let lost = peers.propose(Contested { losses: usize::MAX, ballots: &mut ballots }, chosen).await;
    assert!(matches!(lost, Err(Error::Overloaded)));
    assert!(ballots[4] > chosen && began.elapsed() < Duration::from_secs(40));
}

/// Its one acceptor is `trip` away, and keeps no turns, like a voter on the layout.
struct Distant<'a> {
    promised: &'a parking_lot::Mutex<Ballot>,
    trip: Duration,
}

impl Decision for Distant<'_> {
    type Value = ();
    type Outcome = ();

    async fn prepare(&mut self, ballot: Ballot) -> Phase<(), Self> {
        sleep(self.trip / 2).await;
        let promised = ballot.max(*self.promised.lock());
        *self.promised.lock() = promised;
        sleep(self.trip / 2).await;
        cobble_peers::paxos::require_promises(ballot, [promised].into_iter())
    }

    async fn accept(&mut self, ballot: Ballot, _: &()) -> Phase<(), Self> {
        self.prepare(ballot).await
    }

    async fn commit(&mut self, _: Ballot, _: ()) -> Phase<(), Self> {
        Ok(())
    }
}

#[tokio::test(start_paused = true)]
async fn a_far_proposer_gets_its_turn_where_acceptors_keep_none() {
    let (peers, promised) = (Rig::new().machine(NODES[0], Generation::default()).1, &Default::default());
    let propose = |trip| peers.propose(Distant { promised, trip: Duration::from_millis(trip) }, Ballot::default());
    let far_beside_near = async || {
        tokio::select! {
            far = propose(300) => far,
            () = async { loop { propose(10).await.unwrap() } } => unreachable!(),
        }
    };
    far_beside_near().await.unwrap();
    let _without = cobble_model::mutation::without("oldest_proposer_goes_first");
    assert!(matches!(far_beside_near().await, Err(Error::Overloaded)));
}
