//! The fuzz target for what another node's bytes are decoded into. The router knows every call, so a new one is fuzzed
//! without being listed here.

use bytes::Bytes;
use cobble_model::{BlockHash, Layout};
use cobble_peers::fuzz::{Decoder, decode};

use crate::{NodeRecord, ROUTER};

/// What travels as plain bytes inside a call, and is decoded later.
const NESTED: [Decoder; 4] = [cobble_table::fuzz_packed, block, decode::<NodeRecord>, decode::<Layout>];

/// The first byte is a call's id, and the second chooses its request or its reply. Id 0, which no call has, stands for
/// the nested values.
pub fn calls(bytes: &[u8]) {
    let [id, choice, message @ ..] = bytes else { return };
    match ROUTER.decoders(*id) {
        Some(decoders) => decoders[usize::from(*choice) % decoders.len()](message),
        None if *id == 0 => NESTED[usize::from(*choice) % NESTED.len()](message),
        None => {}
    }
}

fn block(bytes: &[u8]) {
    let hash = BlockHash::of(&Default::default(), b"another block");
    let verified = cobble_blocks::decode_block(hash, Bytes::copy_from_slice(bytes));
    assert!(verified.is_none_or(|block| block.plain == "another block"));
    let block = cobble_model::BlockRef { hash, partition: cobble_model::PartitionId(0), len: 2050 };
    assert_eq!(cobble_blocks::verify_piece(block, 2049..2050, bytes), None);
}
