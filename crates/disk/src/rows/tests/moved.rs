//! Rows that name a file which compaction has deleted.

use cobble_model::{Content, format::Versions};

use super::*;

fn entry(name: u8, head: u8) -> [Row; 2] {
    let content = Content { head: vec![head; 24].into(), body: vec![name; 100].into() };
    let large = [&b"v\0\0"[..], &[1; 16], &[name]].concat();
    let value = postcard::to_stdvec(&Versions::V1(Some(&content))).unwrap();
    [(vec![b'e', 0, 0, name].into(), content.head.clone()), (large.into(), value.into())]
}

#[tokio::test]
async fn a_moved_value_is_found_if_its_head_agrees_and_outlasts_the_release_of_orphans() {
    let (rig, entries) = (Rig::new(), [entry(1, 1), entry(2, 2), entry(3, 2)]);
    let rows = entries.iter().flatten().map(|(key, value)| (key.clone(), Some(value.clone()))).collect();
    rig.engine.commit(Batch { erase: Vec::new(), rows }).unwrap();
    let old_rows = entries.each_ref().map(|[_, (key, _)]| (key, rig.place_of(key).1));
    rig.seal();
    rig.tidy(3);
    old_rows.iter().for_each(|(key, place)| rig.engine.index.db.put(key, place.encode()).unwrap());
    rig.engine.index.db.put(&entries[0][0].0, [9; 24]).unwrap();

    moved_values::find_again(&rig.engine).unwrap();
    rig.engine.release_orphans().unwrap();
    rig.tidy(32);
    for ([_, (key, value)], is_found) in entries.into_iter().zip([false, true, true]) {
        assert_eq!(rig.view().background().get(vec![key]).await.ok(), is_found.then(|| vec![Some(value)]));
    }
}
