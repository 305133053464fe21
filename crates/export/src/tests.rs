//! Trees, packs and manifests on a shelf in memory. `tests/test_export.py` has whole runs.

use std::sync::Arc;

use bytes::Bytes;
use cobble_objects::Date;
use futures::{TryStreamExt, stream};

use crate::{
    Export, Manifest, Result,
    files::Namer,
    format::{BucketRow, Link, Stored},
    memory::Memory,
    packs::Packer,
    tree::{Found, Walk, Writer},
};

fn new_export() -> (Arc<Memory>, Export) {
    let shelf = Arc::new(Memory::default());
    (shelf.clone(), Export { shelf, id: "a fixed word".into() })
}

fn row(number: usize, note: &str) -> BucketRow {
    BucketRow { name: format!("{number:06}"), lack: Some(note.into()), ..BucketRow::default() }
}

/// Each row's note, or `gap`.
async fn notes(export: &Export, root: Option<&Link>, from: &str) -> Vec<String> {
    let (mut walk, mut notes) = (Walk::<BucketRow>::new(export, root, from.into()), Vec::new());
    while let Some(found) = walk.next().await.unwrap() {
        notes.push(if let Found::Row(row) = found { row.lack.unwrap() } else { "gap".into() });
    }
    notes
}

async fn rewrite(export: &Export, old: Option<&Link>, rows: impl Iterator<Item = BucketRow>) -> Writer<BucketRow> {
    let mut walk = Walk::<BucketRow>::new(export, old, String::new());
    while walk.next().await.unwrap().is_some() {}
    let mut writer = Writer::new(export, &Namer::new(1), walk.known);
    for row in rows {
        writer.push(&row).await.unwrap();
    }
    writer
}

#[tokio::test]
async fn a_tree_gives_back_its_rows_from_any_key_and_a_change_rewrites_only_its_path() {
    for count in [0, 1, 2, 20_000] {
        let (shelf, export) = new_export();
        let rows = || (0..count).map(|number| row(number, &number.to_string()));
        let root = rewrite(&export, None, rows()).await.finish().await.unwrap();
        for from in [0, count / 3, count] {
            let wanted = Vec::from_iter((from..count).map(|it| it.to_string()));
            assert_eq!(notes(&export, root.as_ref(), &row(from, "").name).await, wanted);
        }
        let files = shelf.0.lock().len();
        assert_eq!(rewrite(&export, root.as_ref(), rows()).await.finish().await.unwrap(), root);
        assert_eq!(shelf.0.lock().len(), files);
        rewrite(&export, root.as_ref(), rows().filter(|it| it.name != "000700")).await.finish().await.unwrap();
        assert!(shelf.0.lock().len() <= files + 3 && (count < 1000 || files > 20));
    }
}

#[tokio::test]
async fn a_checkpoint_has_the_new_rows_and_then_the_rest_of_the_old() {
    let (_, export) = new_export();
    let mut root = rewrite(&export, None, (0..5000).map(|it| row(it, "first"))).await.finish().await.unwrap();
    let mut wanted = vec!["first"; 5000];
    for (count, note) in [(0, "none"), (3000, "second"), (1, "third"), (1700, "fourth"), (5000, "last")] {
        let writer = rewrite(&export, root.as_ref(), (0..count).map(|it| row(it, note))).await;
        root = writer.followed_by(root.as_ref()).await.unwrap();
        wanted[..count].fill(note);
        assert_eq!(notes(&export, root.as_ref(), "").await, wanted);
    }
}

#[tokio::test]
async fn one_keys_rows_may_fill_many_pages_and_a_damaged_page_hides_no_other() {
    let (shelf, export) = new_export();
    let root =
        rewrite(&export, None, (0..40).map(|it| row(7, &"x".repeat(100_000 + it)))).await.finish().await.unwrap();
    assert_eq!(notes(&export, root.as_ref(), "000007").await.len(), 40);
    let leaves = Vec::from_iter(
        shelf.0.lock().clone().into_iter().filter(|it| it.0 != root.as_ref().unwrap().file.path("page")),
    );
    shelf.0.lock().insert(leaves[0].0.clone(), leaves[0].1.slice(1..));
    let found = notes(&export, root.as_ref(), "").await;
    assert!(leaves.len() == 4 && found.len() > 25 && found.iter().filter(|it| *it == "gap").count() == 1);
}

#[tokio::test]
async fn bodies_of_any_size_come_back_and_a_changed_or_missing_byte_is_named() {
    let (shelf, export) = new_export();
    let (namer, read) =
        (Namer::new(1), async |it: &Stored| export.read(it).try_collect::<Vec<_>>().await.map(|it| it.concat()));
    let (packer, mut all) = (Packer::new(&export, &namer), Vec::new());
    for (index, size) in [1, 2 << 20, 2 << 20, 2 << 20, 2 << 20, 8 << 20, (16 << 20) + 1].into_iter().enumerate() {
        let body = vec![index as u8; size];
        let pieces =
            stream::iter(Vec::from_iter(body.chunks(3 << 20).map(|it| Result::<_>::Ok(Bytes::copy_from_slice(it)))));
        let stored = if index < 5 { packer.add(&body).await } else { export.write_pack(namer.next(), pieces).await };
        all.push((stored.unwrap(), body));
    }
    packer.flush().await.unwrap();
    assert_eq!(shelf.0.lock().len(), 2 + 1 + 3);
    for (stored, body) in &all {
        assert!(read(stored).await.unwrap() == *body);
    }
    let name = all[0].0.pack.path(0);
    shelf.0.lock().insert(name.clone(), Bytes::from_static(&[9, 1]));
    for (index, how) in [(0, "is damaged"), (1, "is cut short")] {
        assert_eq!(read(&all[index].0).await.unwrap_err().to_string(), format!("the export's file {name} {how}"));
    }
}

#[tokio::test]
async fn of_two_runs_that_overlap_only_the_first_to_end_counts() {
    let export = Export::open_or_begin(Arc::new(Memory::default())).await.unwrap();
    let manifest = |run, bytes| Manifest { run, bytes, ended: Some(Date::UNIX_EPOCH), ..Manifest::default() };
    export.write_checkpoint(&Manifest { run: 1, ..Manifest::default() }).await.unwrap();
    assert!(export.manifest(None).await.is_err() && export.checkpoint(None).await.unwrap().is_some());
    export.commit(&manifest(1, 10)).await.unwrap();
    assert!(export.commit(&manifest(1, 20)).await.is_err());
    export.commit(&manifest(2, 30)).await.unwrap();
    assert_eq!(export.keep_last(1).await.unwrap(), (1, 0));
    assert!(export.commit(&manifest(1, 20)).await.is_err());
    assert_eq!((export.runs().await.unwrap(), export.manifest(None).await.unwrap().bytes), (vec![2], 30));
}
