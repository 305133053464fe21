//! Certificates that an operator keeps in files. They are read again every few seconds, so a renewal needs no restart
//! and no signal. A pair that cannot be used, as happens halfway through a renewal, leaves the last good one in place,
//! and never stops the node.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::pem::{Loaded, Pem, Validity};

const RELOAD_EVERY: Duration = Duration::from_secs(3);

/// Two PEM files.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FilePair {
    pub chain: PathBuf,
    pub key: PathBuf,
}

pub struct FileStatus {
    pub chain: PathBuf,
    /// Of the one in use.
    pub validity: Option<Validity>,
    /// Why the files cannot be used now.
    pub problem: Option<String>,
}

#[derive(Default)]
struct Slot {
    loaded: Option<Loaded>,
    problem: Option<String>,
}

pub(crate) struct Files(Vec<(FilePair, RwLock<Slot>)>);

impl FilePair {
    fn read(&self) -> Result<Loaded, String> {
        let read = |path: &PathBuf| fs::read_to_string(path).map_err(|error| format!("{}: {error}", path.display()));
        Pem { chain: read(&self.chain)?, key: read(&self.key)? }.load()
    }
}

impl Files {
    pub(crate) fn watch(pairs: Vec<FilePair>) -> Arc<Self> {
        let files = Arc::new(Self(pairs.into_iter().map(|pair| (pair, RwLock::default())).collect()));
        files.reload();
        let watched = files.clone();
        tokio::spawn(async move {
            while !watched.is_empty() {
                tokio::time::sleep(RELOAD_EVERY).await;
                let files = watched.clone();
                let _ = tokio::task::spawn_blocking(move || files.reload()).await;
            }
        });
        files
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn loaded(&self) -> impl Iterator<Item = Loaded> {
        self.0.iter().filter_map(|(_, slot)| slot.read().loaded.clone())
    }

    pub(crate) fn statuses(&self) -> Vec<FileStatus> {
        let status = |(pair, slot): &(FilePair, RwLock<Slot>)| {
            let Slot { loaded, problem } = &*slot.read();
            let validity = loaded.as_ref().map(|loaded| loaded.validity);
            FileStatus { chain: pair.chain.clone(), validity, problem: problem.clone() }
        };
        self.0.iter().map(status).collect()
    }

    fn reload(&self) {
        for (pair, slot) in &self.0 {
            let (read, mut slot) = (pair.read(), slot.write());
            match read {
                Ok(fresh) => *slot = Slot { loaded: Some(fresh), problem: None },
                Err(problem) if slot.problem.as_ref() == Some(&problem) => {}
                Err(problem) => {
                    let outcome =
                        if slot.loaded.is_some() { "; the one that was loaded before stays in use" } else { "" };
                    tracing::warn!("cannot use the certificate {}: {problem}{outcome}", pair.chain.display());
                    slot.problem = Some(problem);
                }
            }
        }
    }
}
