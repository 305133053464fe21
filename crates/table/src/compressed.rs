//! Values that travel compressed.

use std::marker::PhantomData;

use bytes::Bytes;
use cobble_model::format::Record;
use cobble_peers::{
    compression::{compress, decompress},
    rpc::{Refusal, Wire},
};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct Compressed<T>(pub Bytes, pub PhantomData<fn() -> T>);

/// What travels [`Compressed`].
pub(crate) trait Packable: Wire {
    const RECORD: Record<Self>;
}

impl<T: Packable> Compressed<T> {
    pub(crate) fn new(value: &T) -> Result<Self, Refusal> {
        Ok(Self(compress(&T::RECORD.encode(value))?, PhantomData))
    }

    pub(crate) fn unpack(&self) -> Option<T> {
        T::RECORD.decode(&decompress(&self.0)?).ok()
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }
}
