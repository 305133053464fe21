//! The fuzz targets. `testing/fuzz/run` has libFuzzer drive them, and a test replays what it has found.
//!
//! A target is a function that takes any bytes and panics if a promise is broken. It lives in the crate that it tests,
//! behind that crate's feature `fuzz`. To add one, list it here and give it a folder of inputs in `seeds/`.

pub type Target = fn(&[u8]);

pub const TARGETS: [(&str, Target); 12] = [
    ("calls", cobble_cluster::fuzz::calls),
    ("dns", cobble_names::fuzz::query),
    ("export", cobble_export::fuzz::export),
    ("form", cobble_s3::fuzz::form),
    ("handshake", cobble_net::fuzz::handshake),
    ("key-list", cobble_rosters::fuzz::key_list),
    ("minio-export", cobble_rosters::fuzz::minio_export),
    ("operation", cobble_s3::fuzz::operation),
    ("policy", cobble_s3::fuzz::policy),
    ("session", cobble_net::fuzz::session),
    ("signature", cobble_s3::fuzz::signature),
    ("xml", cobble_s3::fuzz::xml),
];

#[test]
fn no_seed_and_nothing_in_the_corpus_breaks_its_target() {
    use std::{fs, panic::catch_unwind, path::Path, process::Command};

    let (here, corpus) = (Path::new(env!("CARGO_MANIFEST_DIR")), tempfile::tempdir().unwrap());
    let unpacked = Command::new("tar").arg("-xzf").arg(here.join("corpus.tar.gz")).current_dir(&corpus).status();
    assert!(unpacked.unwrap().success());
    for (name, target) in TARGETS {
        let seeds = fs::read_dir(here.join("seeds").join(name)).unwrap();
        // A new target has no corpus yet.
        let found = fs::read_dir(corpus.path().join(name)).into_iter().flatten();
        for path in seeds.chain(found).map(|file| file.unwrap().path()) {
            let input = fs::read(&path).unwrap();
            assert!(catch_unwind(|| target(&input)).is_ok(), "{} breaks the target {name}", path.display());
        }
    }
}
