//! The judge against a search through every order, and on histories far too large for any search.

use cobble_judge::{Action, History, Op, Value};
use rand::{Rng, SeedableRng, rngs::StdRng};

fn is_clean(ops: &[Op]) -> bool {
    let mut history = History::default();
    ops.iter().for_each(|&op| history.record("k", op));
    history.check().is_clean()
}

/// The definition of linearizability, tried in every order.
fn some_order_fits(left: &[Op], held: Option<Value>) -> bool {
    let answered = |op: &&Op| !op.action.has_failed();
    let Some(first_end) = left.iter().filter(answered).map(|op| op.end).min() else { return true };
    (0..left.len()).filter(|&next| left[next].start <= first_end).any(|next| {
        let held = match left[next].action {
            Action::Put(value) | Action::FailedPut(value) => Some(value),
            Action::Delete | Action::FailedDelete => None,
            Action::Read(seen) if seen == held => held,
            Action::Swap { from, to } | Action::FailedSwap { from, to } if from == held => to,
            Action::Mismatch(expected) if held.is_some() && held != expected => held,
            _ => return false,
        };
        some_order_fits(&[&left[..next], &left[next + 1..]].concat(), held)
    })
}

/// What a correct register might answer. Request `n` takes effect at `n + reach`, and lasts up to `reach` each way.
fn honest(rng: &mut StdRng, count: u64, reach: u64) -> Vec<Op> {
    let mut held = None;
    let request = |n| {
        let (action, effect) = match rng.random_range(0..16) {
            0..4 => (Action::Put(n), Some(n)),
            4..6 => (Action::Delete, None),
            6 => (Action::FailedPut(n), if rng.random() { Some(n) } else { held }),
            7 => (Action::FailedDelete, if rng.random() { None } else { held }),
            _ => (Action::Read(held), held),
        };
        held = effect;
        Op { client: 0, start: n + rng.random_range(0..=reach), end: n + reach + rng.random_range(0..=reach), action }
    };
    (0..count).map(request).collect()
}

#[test]
fn it_agrees_with_a_search_through_every_order() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut verdicts = [0; 2];
    for round in 0..300_000 {
        let mut ops = honest(&mut rng, 3 + round % 11, 1 + round % 4);
        let written = |op: &Op| if let Action::Put(v) | Action::FailedPut(v) = op.action { Some(v) } else { None };
        let answers: Vec<_> = ops.iter().map(written).collect();
        for op in &mut ops {
            if matches!(op.action, Action::Read(_)) && rng.random_ratio(1, 3) {
                op.action = Action::Read(answers[rng.random_range(0..answers.len())]);
            }
        }
        let expected = some_order_fits(&ops, None);
        assert_eq!(is_clean(&ops), expected, "{ops:#?}");
        verdicts[usize::from(expected)] += 1;
    }
    assert!(verdicts.iter().all(|&count| count > 50_000), "both answers must be common: {verdicts:?}");
}

#[test]
fn it_finds_one_stale_read_among_a_million_requests_with_hundreds_at_once() {
    let mut ops = honest(&mut StdRng::seed_from_u64(2), 1_000_000, 500);
    assert!(is_clean(&ops));
    let earlier = ops[500_000..].iter().find(|op| matches!(op.action, Action::Read(Some(_)))).unwrap();
    ops.push(Op { start: earlier.end + 2_000, end: earlier.end + 2_001, ..*earlier });
    assert!(!is_clean(&ops));
}

/// The same, with conditional requests. Each expects what the key held a moment ago. One in `lies` is answered at random.
fn with_swaps(rng: &mut StdRng, count: u64, reach: u64, lies: u32) -> Vec<Op> {
    let mut past = vec![None];
    let request = |n| {
        let (held, from) = (past[past.len() - 1], past[past.len().saturating_sub(rng.random_range(1..=3))]);
        let (to, is_met) = (rng.random_ratio(3, 4).then_some(n), (from == held) != rng.random_ratio(1, lies));
        let (action, effect) = match rng.random_range(0..16) {
            0..2 => (to.map_or(Action::Delete, Action::Put), to),
            2 => (to.map_or(Action::FailedDelete, Action::FailedPut), if rng.random() { to } else { held }),
            3..5 => (Action::FailedSwap { from, to }, if is_met && rng.random() { to } else { held }),
            5..12 if is_met => (Action::Swap { from, to }, to),
            5..12 if held.is_some() => (Action::Mismatch(from), held),
            _ => (Action::Read(held), held),
        };
        past.push(effect);
        Op { client: 0, start: n + rng.random_range(0..=reach), end: n + reach + rng.random_range(0..=reach), action }
    };
    (0..count).map(request).collect()
}

#[test]
fn it_agrees_with_a_search_through_every_order_of_conditional_requests() {
    let (mut rng, mut verdicts) = (StdRng::seed_from_u64(3), [0; 2]);
    for round in 0..200_000 {
        let ops = with_swaps(&mut rng, 3 + round % 10, 1 + round % 3, 3);
        let expected = some_order_fits(&ops, None);
        assert_eq!(is_clean(&ops), expected, "{ops:#?}");
        verdicts[usize::from(expected)] += 1;
    }
    assert!(verdicts.iter().all(|&count| count > 30_000), "both answers must be common: {verdicts:?}");
}

#[test]
fn it_accepts_a_long_history_of_conditional_requests_with_a_dozen_at_once() {
    assert!(is_clean(&with_swaps(&mut StdRng::seed_from_u64(4), 20_000, 12, u32::MAX)));
}
