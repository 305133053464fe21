//! Imports from a source that hides keys, repeats versions and refuses requests. A run that tells nothing has left nothing undone.

use std::sync::Arc;

use cobble_import::Event;
use cobble_model::mutation;
use cobble_objects::Versioning;
use cobble_sim::{OtherStore, Setup, World, needs_rule};

const NAME: &str = "photos";
const KEYS: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];
const ROUNDS: usize = 25;

/// Runs an import, and checks each key that it does not tell of. Gives how many things it has told.
async fn import_and_compare(w: &World, store: &Arc<OtherStore>) -> usize {
    let mut told = Vec::new();
    for event in w.import(w.dice().pick(&w.nodes()), store, NAME).await.unwrap() {
        match event {
            Event::Skipped(subject) => told.push(subject.key.expect("only keys fail")),
            event => assert!(matches!(event, Event::Bucket(_) | Event::End { error: None }), "{event:?}"),
        }
    }
    let bucket = w.bucket_named(NAME).await;
    for key in KEYS.into_iter().filter(|&key| !told.iter().any(|it| it == key)) {
        let shown = w.shown(w.nodes()[0], &bucket, key).await.unwrap();
        assert!(shown == store.shown(key), "{key} differs, and the run has not said so");
    }
    told.len()
}

fn runs_against_a_faulty_source(versioning: Option<Versioning>) {
    Setup::default().run(async |w| {
        let (store, dice) = (OtherStore::new(versioning), w.dice());
        let some_key = || dice.chance(0.6).then(|| dice.pick(&KEYS).to_owned());
        for _ in 0..ROUNDS {
            // Nothing could show a key that is in no listing, and of which no earlier run has brought anything.
            let hidden = some_key().filter(|key| !store.shown(key).is_empty());
            for _ in 0..6 {
                let key = dice.pick(&KEYS);
                match dice.within(0..=5) {
                    0 => store.retag(key, 0),
                    1 if hidden.as_deref() != Some(key) => store.put(key, None),
                    2 if hidden.as_deref() != Some(key) => store.remove(key, dice.within(0..=1)),
                    _ => store.put(key, Some(40)),
                }
            }
            // Nor could anything show a key that only the listing of versions should have, since it is deleted.
            let overlooked = some_key().filter(|key| store.shown(key).first().is_some_and(|it| it.3.is_some()));
            (*store.hidden.lock(), *store.overlooked.lock(), *store.repeated.lock()) = (hidden, overlooked, some_key());
            let (mut bits, eighths) = (dice.within(0..=u64::MAX), dice.pick(&[0, 1, 3]));
            *store.refuses.lock() = Some(Box::new(move || {
                bits = bits.rotate_left(3);
                bits % 8 < eighths
            }));
            import_and_compare(w, &store).await;

            (*store.hidden.lock(), *store.refuses.lock()) = (None, None);
            assert_eq!(import_and_compare(w, &store).await, 0, "a run that is refused nothing");
        }
    });
}

#[test]
fn a_key_that_the_source_has_and_does_not_list_is_told() {
    needs_rule("import_tells_of_an_unlisted_key", || runs_against_a_faulty_source(None));
}

#[test]
fn a_version_that_is_listed_twice_arrives_once() {
    needs_rule("import_doubts_a_repeated_version", || runs_against_a_faulty_source(Some(Versioning::Enabled)));
}

#[test]
fn a_key_that_only_the_plain_listing_shows_arrives() {
    needs_rule("import_compares_two_listings", || runs_against_a_faulty_source(Some(Versioning::Enabled)));
}

#[test]
fn versions_that_an_earlier_run_has_doubled_are_single_after_the_next() {
    Setup::default().run(async |w| {
        let store = OtherStore::new(Some(Versioning::Enabled));
        [Some(40), None, Some(40)].into_iter().for_each(|size| store.put("a", size));
        *store.repeated.lock() = Some("a".into());
        let credulous = mutation::without("import_doubts_a_repeated_version");
        w.import(w.nodes()[0], &store, NAME).await.unwrap();
        drop(credulous);
        assert_eq!(w.shown(w.nodes()[0], &w.bucket_named(NAME).await, "a").await.unwrap().len(), 6);
        store.put("a", Some(40));
        assert_eq!(import_and_compare(w, &store).await, 0);
    });
}
