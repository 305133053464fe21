//! A shelf in memory, for tests.

use std::{collections::BTreeMap, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Result, Shelf};

#[derive(Default)]
pub struct Memory(pub(crate) Mutex<BTreeMap<String, Bytes>>);

#[async_trait]
impl Shelf for Memory {
    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        let Range { start, end } = range.unwrap_or(0..u64::MAX);
        Ok(self.0.lock().get(name).map(|it| it.slice(it.len().min(start as usize)..it.len().min(end as usize))))
    }

    async fn put(&self, name: &str, bytes: Bytes, must_be_new: bool) -> Result<bool> {
        let mut files = self.0.lock();
        let is_due = !(must_be_new && files.contains_key(name));
        files.extend(is_due.then(|| (name.into(), bytes)));
        Ok(is_due)
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let name = |path: &String| Some(path.strip_prefix(folder)?.trim_start_matches('/').split('/').next()?.into());
        let mut names = Vec::from_iter(self.0.lock().keys().filter_map(name));
        names.dedup();
        Ok(names)
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.0.lock().remove(name);
        Ok(())
    }

    async fn make(&self) -> Result<()> {
        Ok(())
    }
}
