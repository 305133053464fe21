//! S3 and websites over HTTP, in terms of objects.
//!
//! A request goes down this list:
//!
//! 1. `http` accepts connections and verifies signatures, and `admission` bounds what a client can cost. `http` serves
//!    CORS preflights, websites and browser forms itself.
//! 2. If the request changes anything, `strict` refuses it unless every part of it is understood.
//! 3. The `s3s` library parses the rest, and `http::api` hands each operation to a function in `ops`.
//! 4. An operation gets its bucket only from `access`, which decides whether the caller may, and then calls
//!    `cobble_objects`.
//! 5. At the commit of a change, `pending` judges its rights again, and `presence` tells whether its client still waits.
//!
//! `rules` holds the small languages that members configure buckets in. Whatever S3 offers and Cobble does not is
//! refused with 501, by `strict`, `unsupported` or `s3s`, and is never ignored.

// The future of a connection holds that of every protocol below it.
#![recursion_limit = "256"]

#[macro_use]
mod error;

mod access;
mod admission;
mod attributes;
mod call;
#[macro_use]
mod checksum;
mod chunks;
mod classes;
mod compression;
mod conditions;
mod dates;
mod download;
mod encryption;
pub mod foreign;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod headers;
mod http;
mod iam;
mod intake;
mod json;
mod locks;
mod ops;
mod pending;
mod presence;
mod range;
mod rules;
mod settings;
mod standing;
mod strict;
mod unsupported;
mod versions;
mod waiting;
mod xml_text;

pub use http::Server;
pub use settings::Settings;
