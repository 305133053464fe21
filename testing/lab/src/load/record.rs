//! What a client sent and got back, and how that travels from the load's processes to the judge.

use std::io::{BufRead, Write};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::workload::Key;

/// Microseconds since the run's start.
pub type Micros = u64;
pub const SECOND: Micros = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// `etag` is the first 8 bytes of the body's MD5, by which listings name it. Zero where nothing is listed.
    Put {
        version: u64,
        etag: u64,
    },
    Get,
    Delete,
    /// Of the key's folder.
    List,
    /// A step of a multipart upload that does not make it visible. The one that does is a `Put`.
    Part,
    /// A `Put` on the condition that the key holds the version `from`, or nothing.
    Swap {
        from: Option<u64>,
        version: u64,
        etag: u64,
    },
    /// Of a versioned key. It holds the start of the body's MD5, or nothing for a delete marker.
    MakeVersion(Option<u64>),
    /// It holds the version's id, which is this number in hexadecimal.
    DeleteVersion(u128),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Absent,
    Found {
        version: u64,
    },
    /// A complete body that was not wholly one write's.
    Torn,
    /// Names, each with the first 8 bytes of its ETag.
    Listed {
        found: Vec<(String, u64)>,
        truncated: bool,
    },
    Failed(String),
    /// The key held another version than a swap expected.
    Mismatch,
    /// Any other answer about a versioned key.
    Versions(cobble_judge::VersionAction),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub site: usize,
    /// Which of the site's endpoints took it.
    pub node: usize,
    pub due: Micros,
    pub start: Micros,
    pub end: Micros,
    pub key: Key,
    /// Of the object, or of the part.
    pub size: u64,
    pub request: Request,
    pub answer: Answer,
}

impl Record {
    pub fn failed(&self) -> bool {
        matches!(self.answer, Answer::Failed(_))
    }

    /// From the moment it was due to its last byte. A failure is an infinite wait.
    pub fn wait_ms(&self) -> f64 {
        if self.failed() { f64::INFINITY } else { self.to_answer_ms() }
    }

    /// The same, but an error counts as an answer.
    pub fn to_answer_ms(&self) -> f64 {
        self.end.saturating_sub(self.due) as f64 / 1e3
    }

    pub fn write(&self, to: &mut impl Write) -> Result<()> {
        Ok(to.write_all(&postcard::to_stdvec_cobs(self)?)?)
    }

    pub fn read_all(from: impl BufRead) -> impl Iterator<Item = Result<Self>> {
        from.split(0).map(|frame| Ok(postcard::from_bytes_cobs(&mut frame?)?))
    }
}
