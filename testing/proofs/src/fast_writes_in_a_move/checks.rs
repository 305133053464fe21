//! What must hold in every state, and the rules without which it does not.

use cobble_model::{
    fast_write::{AbortOutcome, after_abort},
    mutation,
};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{Case, D, FAST_WRITE, NODES, OLD, RIVAL, STAGES, Stage, Step, World, Writer};

const ONCE: &str = "no write takes effect twice";
const IN_ORDER: &str = "no write keeps a stamp below one that was complete";
const KEPT: &str = "no quorum misses what is complete";
const DECIDED: &str = "any two replicas decide an abort";

impl World {
    fn fast_write_stands(&self) -> bool {
        self.is_read || self.writer == Writer::KeptStamp
    }

    fn misses_what_is_complete(&self) -> bool {
        match self.case {
            Case::Concurrent | Case::OneAway => self.fast_write_stands() && self.can_miss(FAST_WRITE),
            Case::Behind => self.writer != Writer::AwaitingRival && self.can_miss(RIVAL),
        }
    }

    /// Whether some two replicas would leave the writer in doubt, even if it remembers nothing of their answers.
    fn needs_a_third(&self) -> bool {
        let is_undecided = |stage: Stage, away| {
            let others = stage.owners().into_iter().filter(|&node| node != away);
            let traces: Vec<_> = others.map(|node| (self.replicas[node].clone().abort(), false)).collect();
            after_abort(&traces) == AbortOutcome::Undecided
        };
        let mut stages =
            STAGES.into_iter().filter(|&at| self.is_agreed(at) && (at < Stage::After || !self.precedes_join));
        matches!(self.writer, Writer::Aborting(_))
            && stages.any(|stage| stage.owners().into_iter().any(|away| is_undecided(stage, away)))
    }
}

/// Each placement's quorums that have nobody to spare.
fn quorums() -> impl Iterator<Item = (Stage, [bool; 4])> {
    let sets = |stage| (0..16).map(move |bits| (stage, NODES.map(|node| bits >> node & 1 == 1)));
    STAGES.into_iter().flat_map(sets).filter(|(stage, set)| {
        let is_needed = |spare: usize| !set[spare] || !stage.is_quorum(|node| set[node] && node != spare);
        stage.is_quorum(|node| set[node]) && NODES.into_iter().all(is_needed)
    })
}

fn every_step(case: Case) -> Vec<Step> {
    let mut steps: Vec<_> = STAGES.into_iter().flat_map(|stage| [Step::Begin(stage), Step::Resend(stage)]).collect();
    for node in NODES {
        steps.extend([Step::ArriveLate, Step::Abort, Step::FreshCopy, Step::EndMove].map(|step| step(node)));
        steps.push(Step::Copy(RIVAL, node));
        if case != Case::OneAway {
            steps.extend([Step::Forget(node), Step::Copy(FAST_WRITE, node)]);
        }
        if node != D {
            steps.extend([false, true].map(|amid_other_keys| Step::Pull { source: node, amid_other_keys }));
        }
    }
    match case {
        Case::Concurrent | Case::OneAway => steps.extend(NODES.map(Step::Confirm)),
        Case::Behind => {
            steps.extend(quorums().map(|(stage, quorum)| Step::CompleteRival(stage, quorum)));
            steps.extend(NODES.map(Step::SendUnanswered));
            steps.extend([false, true].into_iter().flat_map(|busy| NODES.map(|node| Step::FastWrite { node, busy })));
        }
    }
    steps
}

struct FastWritesInAMove {
    case: Case,
    steps: Vec<Step>,
    without: Option<&'static str>,
}

impl FastWritesInAMove {
    fn new(case: Case) -> Self {
        Self { case, steps: every_step(case), without: None }
    }

    fn prove(self) {
        let (case, checker) = (self.case, check(self, HasDiscoveries::AnyFailures));
        println!("{case:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

impl Model for FastWritesInAMove {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        [None, Some(OLD)].map(|held| World::new(self.case, held)).into()
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend(&self.steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let _out = self.without.map(mutation::without);
        let mut next = world.clone();
        next.step(step).filter(|()| next != *world)?;
        next.read_everywhere();
        next.drop_what_no_longer_matters();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(KEPT, |_, world: &World| !world.misses_what_is_complete()),
            Property::sometimes("a fast write is aborted after the move", |_, world: &World| {
                world.is_out && world.writer == Writer::Restamped && world.stage == Stage::After
            }),
        ];
        properties.push(match self.case {
            Case::Concurrent => {
                Property::always(ONCE, |_, world: &World| !(world.is_read && world.writer == Writer::Restamped))
            }
            Case::Behind => Property::always(IN_ORDER, |_, world: &World| !world.fast_write_stands()),
            Case::OneAway => Property::always(DECIDED, |_, world: &World| !world.needs_a_third()),
        });
        properties
    }
}

/// Stops as soon as something is `sought`.
fn check(model: FastWritesInAMove, sought: HasDiscoveries) -> impl Checker<FastWritesInAMove> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    model.checker().threads(threads).finish_when(sought).spawn_bfs().join()
}

#[test]
fn a_fast_write_is_linearizable_across_a_move() {
    for case in [Case::OneAway, Case::Concurrent, Case::Behind] {
        FastWritesInAMove::new(case).prove();
    }
}

#[test]
#[ignore = "21 million states"]
fn a_fast_write_is_linearizable_across_a_move_and_a_lost_disk() {
    for mut model in [Case::Concurrent, Case::Behind].map(FastWritesInAMove::new) {
        for amid_other_keys in [false, true] {
            model.steps.extend(NODES.map(|node| Step::Rejoin { node, amid_other_keys }));
        }
        model.prove();
    }
}

#[test]
fn each_rule_of_fast_writes_in_a_move_is_needed() {
    for (rule, case, broken) in [
        ("early_fast_write_has_no_past", Case::Concurrent, ONCE),
        ("early_fast_write_has_no_past", Case::Behind, IN_ORDER),
        ("remember_replaced_fast_writes", Case::Concurrent, ONCE),
        ("pending_fast_write_is_not_confirmed", Case::Concurrent, ONCE),
        ("one_holder_proves_nothing", Case::Behind, IN_ORDER),
        ("copy_of_a_fast_write_is_pending", Case::OneAway, DECIDED),
        ("join_from_both", Case::Concurrent, ONCE),
        ("old_quorum", Case::Behind, IN_ORDER),
        ("new_quorum", Case::Concurrent, ONCE),
    ] {
        let model = FastWritesInAMove { without: Some(rule), ..FastWritesInAMove::new(case) };
        let checker = check(model, HasDiscoveries::AnyOf([broken].into()));
        let path = checker.discovery(broken).unwrap_or_else(|| panic!("without {rule}, still {broken}"));
        println!("without {rule}: {:?}", path.into_actions());
    }
}
