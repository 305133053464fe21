//! Looking for the files that a run has written, before its manifest says that they are there. A store's answer to a PUT does
//! not prove that: it may be a proxy's.

use std::collections::HashSet;

use cobble_import::Fault;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Export, Result,
    format::{Item, Keyed, Link, Stored},
    packs::FILE,
    tree::{Found, Walk},
    upkeep::REQUESTS_AT_ONCE,
};

impl Export {
    /// Whether a file of this place is missing or cut short. It reads one byte of each.
    pub(crate) async fn misses_part_of(&self, &Stored { pack, offset, size, .. }: &Stored) -> Result<bool> {
        let end = offset + size;
        let is_missing = |file: u64| async move {
            let length = FILE.min(end - file * FILE);
            match self.get(&pack.path(file), Some(length - 1..length)).await {
                Err(Fault::Unfit(_)) => Ok(true),
                read => read.map(|it| it.len() != 1),
            }
        };
        let files = stream::iter(offset / FILE..end.div_ceil(FILE)).map(is_missing).buffer_unordered(REQUESTS_AT_ONCE);
        files.try_any(std::future::ready).await
    }

    /// The numbers of the pages and packs of this `run` that a tree leads to, and that are not there. An earlier run's page
    /// leads to none.
    pub(crate) async fn missing_under<T: Keyed>(
        &self,
        (run, root): (u32, Option<&Link>),
        body_of: fn(T) -> Option<Stored>,
    ) -> Result<HashSet<u64>> {
        let (mut walk, mut missing) = (Walk::<T>::new(self, root, String::new()), HashSet::new());
        let (mut seen, mut due, mut opened) = (HashSet::new(), Vec::new(), 0);
        loop {
            let is_new = |link: &Link| {
                opened = link.file.number;
                link.file.run == run
            };
            let item = walk.step(is_new).await?;
            let has_ended = item.is_none();
            match item {
                Some(Item::Row(Found::Row(row))) => {
                    due.extend(body_of(row).filter(|it| it.pack.run == run && seen.insert(it.pack.number)));
                }
                Some(Item::Row(Found::Gap { .. })) => drop(missing.insert(opened)),
                Some(Item::Page(_)) | None => {}
            }
            if has_ended || due.len() == REQUESTS_AT_ONCE {
                let look = |it: Stored| async move { Ok(self.misses_part_of(&it).await?.then_some(it.pack.number)) };
                let found: Result<Vec<_>> =
                    futures::future::try_join_all(Vec::from_iter(due.drain(..).map(look))).await;
                missing.extend(found?.into_iter().flatten());
            }
            if has_ended {
                return Ok(missing);
            }
        }
    }
}
