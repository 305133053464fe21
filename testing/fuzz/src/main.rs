//! The fuzz targets, in one program that libFuzzer drives. `testing/fuzz/run` builds and runs it.
//!
//! A target is a function that takes any bytes and panics if a promise is broken. It lives in the crate that it tests,
//! behind that crate's feature `fuzz`. To add one, list it here and give it a folder of inputs in `seeds/`.

#![no_main]

use std::sync::LazyLock;

type Target = fn(&[u8]);

static TARGET: LazyLock<Target> = LazyLock::new(|| match &*std::env::var("FUZZ_TARGET").unwrap_or_default() {
    "calls" => cobble_cluster::fuzz::calls,
    "dns" => cobble_names::fuzz::query,
    "form" => cobble_s3::fuzz::form,
    "handshake" => cobble_net::fuzz::handshake,
    "operation" => cobble_s3::fuzz::operation,
    "policy" => cobble_s3::fuzz::policy,
    "session" => cobble_net::fuzz::session,
    "signature" => cobble_s3::fuzz::signature,
    "xml" => cobble_s3::fuzz::xml,
    other => panic!("FUZZ_TARGET is {other:?}, which is no target"),
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| TARGET(bytes));
