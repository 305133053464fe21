//! What the fuzz targets of all crates share.

use crate::rpc::{Wire, encode};

pub type Decoder = fn(&[u8]);

/// Whatever a node accepts, it can pass on to another, and that changes it no further.
pub fn decode<T: Wire>(bytes: &[u8]) {
    let Ok(value) = postcard::from_bytes::<T>(bytes) else { return };
    let passed_on = encode(&value);
    let again: T = postcard::from_bytes(&passed_on).expect("what was encoded decodes");
    assert_eq!(encode(&again), passed_on, "{}", std::any::type_name::<T>());
}
