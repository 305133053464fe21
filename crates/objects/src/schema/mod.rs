//! What this crate stores, and its bytes. Nothing here reads or writes an entry.

pub(crate) mod attributes;
pub(crate) mod body;
pub(crate) mod bucket;
pub(crate) mod bucket_record;
pub(crate) mod bucket_state;
pub(crate) mod compression;
pub(crate) mod import;
pub(crate) mod left_sets;
pub(crate) mod lifecycle;
pub(crate) mod names;
pub(crate) mod note;
pub(crate) mod object;
pub(crate) mod origin;
pub(crate) mod part;
pub(crate) mod receipt;
pub(crate) mod shards;
pub(crate) mod table;
mod tail;
pub(crate) mod upload;
pub(crate) mod usage;
pub(crate) mod versioning;
