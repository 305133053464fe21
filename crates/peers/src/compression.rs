//! Compressing messages. Names, stamps and watermarks that lie side by side have much in common.

use bytes::Bytes;
use cobble_host::net::MAX_MESSAGE;

use crate::rpc::Refusal;

const FASTEST: i32 = 1;

pub fn compress(bytes: &[u8]) -> Result<Bytes, Refusal> {
    zstd::bulk::compress(bytes, FASTEST).map(Bytes::from).map_err(|_| Refusal::Busy)
}

/// `None` if it is malformed, or would be larger than any message.
pub fn decompress(packed: &[u8]) -> Option<Vec<u8>> {
    let size = zstd::zstd_safe::get_frame_content_size(packed).ok()??;
    zstd::bulk::decompress(packed, usize::try_from(size).ok().filter(|&size| size <= MAX_MESSAGE)?).ok()
}
