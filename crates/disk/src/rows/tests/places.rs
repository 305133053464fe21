//! The place table against the index, with changes between all the steps of its loading.

use cobble_model::mutation::without;

use super::*;
use crate::rows::{places::PlaceTable, warmer::read_places};

fn all_keys() -> impl Iterator<Item = Bytes> {
    (0..200).map(|number| format!("v{number:03}").into())
}

/// Returns how many of the table's answers were right, and how many wrong.
async fn run(seed: u64) -> (usize, usize) {
    let (mut dice, rig, mut model) = (StdRng::seed_from_u64(seed), Rig::new(), Model::new());
    let Engine { places, index, .. } = &*rig.engine;
    let (mut read, mut right, mut wrong) = (None, 0, 0);
    places.resize(1 << 20);
    for step in 0..200 {
        match dice.random_range(0..16) {
            _ if step == 20 => places.turn_on(),
            0 => {
                rig.seal();
                rig.tidy(3);
            }
            1 => _ = [dice.random_range(0..2000), 1 << 20].map(|limit| places.resize(limit)),
            2..8 => match read.take() {
                None => read = read_places(&rig.engine, dice.random_range(1..80)).unwrap(),
                Some((rows, until)) => places.finish_loading(&rows, until),
            },
            _ => rig.engine.commit(random_batch(&mut dice, &mut model)).unwrap(),
        }
        for (key, place) in all_keys().filter_map(|key| Some((key.clone(), places.get(&key)?))) {
            let is_right = index.db.get(key).unwrap().is_some_and(|found| found == place.encode());
            *if is_right { &mut right } else { &mut wrong } += 1;
        }
        if wrong > 0 {
            break;
        }
        for key in all_keys().skip(step % 20).step_by(20) {
            let rows = if dice.random() { rig.view().background() } else { Arc::new(rig.view()) };
            assert_eq!(rows.get(vec![key.clone()]).await.unwrap(), [model.get(&key).cloned()], "seed {seed}");
        }
    }
    (right, wrong)
}

#[tokio::test]
async fn a_place_from_the_table_is_the_one_in_the_index() {
    for seed in 0..6 {
        let (right, wrong) = run(seed).await;
        assert!(right > 2000 && wrong == 0, "seed {seed}: {right} right, {wrong} wrong");
    }
}

#[tokio::test]
async fn without_any_of_its_rules_it_is_not() {
    'rules: for rule in ["erased_places_are_forgotten", "changing_place_is_forgotten", "changed_place_is_not_loaded"] {
        let _without = without(rule);
        for seed in 0..6 {
            if run(seed).await.1 > 0 {
                continue 'rules;
            }
        }
        panic!("nothing fails without {rule}");
    }
}

#[tokio::test]
async fn a_snapshot_does_not_use_it() {
    let rig = Rig::new();
    rig.engine.places.resize(1 << 20);
    rig.engine.places.turn_on();
    let (rows, until) = read_places(&rig.engine, 10).unwrap().unwrap();
    rig.engine.places.finish_loading(&rows, until);
    let (before, [_, (key, value)]) = (View::frozen(rig.engine.clone()), rows_of(1));
    let (_, place) = rig.put([1]);
    assert_eq!(rig.engine.places.get(&key), Some(place));
    assert_eq!(before.get(vec![key.clone()]).await.unwrap(), [None]);
    assert_eq!(rig.view().get(vec![key]).await.unwrap(), [Some(value)]);
}

#[test]
fn a_large_group_keeps_every_row_and_a_write_that_fails_leaves_none_of_its_own() {
    let table = PlaceTable::new();
    let row =
        |number: u32| (Bytes::from(format!("v00{number}")), Place { file: number, offset: 1, len: 2, checksum: 3 });
    let rows: Vec<_> = (0..20_000).map(row).collect();
    table.resize(1 << 20);
    table.turn_on();
    assert!(table.begin_loading().is_some());
    table.finish_loading(&rows, "w".into());
    assert!(table.begin_loading().is_none());
    let failed = table.around(&[], rows[..100].iter().map(|(key, _)| (key, Some(row(0).1))), || Err(()));
    table
        .around(&[("v01".into(), "v02".into())], rows[100..200].iter().map(|(key, _)| (key, None)), || Ok::<_, ()>(()))
        .unwrap();
    assert!(failed.is_err() && rows[..200].iter().all(|(key, _)| table.get(key).is_none()));
    assert!(rows[200..].iter().all(|(key, place)| table.get(key) == Some(*place)));
    assert_eq!(table.resize(1000), 0);
}
