//! What the fuzz targets of all crates share.

use crate::rpc::Wire;

pub type Decoder = fn(&[u8]);

/// Decodes `bytes`, and checks that the value survives being encoded and decoded again.
pub fn decode<T: Wire>(bytes: &[u8]) {
    let Ok(value) = postcard::from_bytes::<T>(bytes) else { return };
    let encode = |value: &T| postcard::to_stdvec(value).expect("what was decoded encodes");
    let passed_on = encode(&value);
    let again: T = postcard::from_bytes(&passed_on).expect("what was encoded decodes");
    assert_eq!(encode(&again), passed_on, "{}", std::any::type_name::<T>());
}
