//! A fuzz target. Whatever an export's files hold, checking and restoring it end with an answer or an error, and a body that is
//! given has the size that was listed.

use std::sync::Arc;

use bytes::Bytes;
use cobble_import::{Cursor, Source};
use cobble_objects::Account;
use futures::TryStreamExt;

use crate::{
    Export, Members, Result,
    files::manifest_name,
    format::{FileId, hash},
    memory::Memory,
    restore::Snapshot,
};

/// A few lines that each link to a page many times stand for very many rows.
const MOST_FILES: usize = 4;
const MOST_BYTES: usize = 4096;

/// Form feeds part the files. Each is there as a page and as a pack, and the last is the manifest. `#2#` stands for the hash
/// of the second, since no fuzzer finds one.
fn shelf_of(text: &str) -> Memory {
    let (shelf, mut hashes) = (Memory::default(), Vec::<String>::new());
    for (number, part) in (1..).zip(text.split('\x0c').take(MOST_FILES)) {
        let part = (1..).zip(&hashes).fold(part.to_owned(), |part, (of, hash)| part.replace(&format!("#{of}#"), hash));
        let (file, sum) = (FileId { run: 1, number }, hash(part.as_bytes()));
        shelf.0.lock().extend([
            (file.path("page"), zstd::encode_all(part.as_bytes(), 1).expect("it is in memory").into()),
            (manifest_name(1), format!("{part}\n{sum}\n").into()),
            (file.path(0), Bytes::from(part)),
        ]);
        hashes.push(sum);
    }
    shelf
}

/// Returns how many bodies it has read.
async fn read_all(export: Export) -> Result<usize> {
    let (manifest, mut bodies) = (export.manifest(None).await?, 0);
    let _ = export.verify(&manifest, drop, drop).await;
    let (snapshot, _) = Snapshot::open(export.clone(), &manifest).await?;
    for bucket in snapshot.buckets().await? {
        let _ = snapshot.settings(&bucket).await.map(|it| it.former.map(|former| former.as_new(true)));
        for (key, version) in snapshot.list(&bucket, true, Cursor::new()).await?.versions {
            let _ = snapshot.has(&bucket, &key, version.id.as_deref()).await;
            let Ok(body) = snapshot.read(&bucket, &key, &version).await else { continue };
            if let Ok(pieces) = body.pieces.try_collect::<Vec<_>>().await {
                assert_eq!(pieces.concat().len() as u64, version.size);
                let in_parts = body.parts.iter().map(|it| u128::from(it.size)).sum::<u128>();
                assert!(body.parts.is_empty() || in_parts == version.size.into());
                bodies += 1;
            }
        }
    }
    export.keep_last(1).await.map(|_| bodies)
}

fn run(bytes: &[u8]) -> Result<usize> {
    let shelf = Arc::new(shelf_of(&String::from_utf8_lossy(&bytes[..bytes.len().min(MOST_BYTES)])));
    let runtime = tokio::runtime::Builder::new_current_thread().build().expect("it needs no driver");
    runtime.block_on(read_all(Export { shelf, id: "fuzz".into() }))
}

/// The bytes are also what the encrypted part holds, and an account's record.
pub fn export(bytes: &[u8]) {
    let _ = (run(bytes), serde_json::from_slice::<Members>(bytes), Account::from_saved(bytes));
}

#[test]
fn the_seed_leads_to_its_bodies() {
    assert_eq!(run(include_bytes!("../../../testing/fuzz/seeds/export/run")), Ok(2));
}
