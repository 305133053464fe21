//! Voting on a range of names, for a listing.

pub(crate) mod folders;
pub(super) mod remembered;
mod runs;
pub(crate) mod sketch;

use std::sync::Arc;

use bytes::Bytes;
use cobble_host::{DiskError, disk::Leap};
use cobble_model::{
    Entry, Key, NodeId, Seal, Stamp, Watermark,
    mutation::{Limit, rule},
};
use cobble_peers::rpc::{Refusal, Router};
use futures::TryFutureExt;

use self::{
    folders::Folders,
    sketch::{Budget, SketchUntil},
};
use super::{
    Replica, SyncPriority, Txn,
    calls::{At, Page, PageRow, Range, Voted, ends_its_group},
    rows::{self, Head},
    serve::seal_in,
    swap::promised,
};
use crate::Table;

/// With names of 1 KiB, this keeps a page within one message.
const MAX_ROWS: Limit = Limit::new(2000, 6);
/// A page ends once it has this many bytes for each row that was asked for. So the gateway knows what it may get, without
/// knowing how long the names are.
const BYTES_PER_ROW: usize = 256;
/// With a delimiter most of what a scan reads may be skipped, so it reads twice as much as it last had a use for.
const GROUPED_SCAN_ROWS: Limit = Limit::new(64, 2);
/// How many long listings read at once. The others take turns, and members' lookups find the disk's queue short.
pub(super) const LONG_WALKS: usize = 3;

impl PageRow {
    /// What a row takes on the wire besides its name and head, roughly.
    pub(crate) const OVERHEAD: usize = 32;
}

impl Range {
    fn rows(&self) -> usize {
        (self.limit as usize).clamp(1, MAX_ROWS.get())
    }

    fn known_group<'a>(&self, name: &'a [u8], folders: &Folders) -> Option<&'a [u8]> {
        self.group(name).filter(|group| folders.contains(&group[self.prefix.len()..]))
    }

    pub(crate) fn drop_known(&self, rows: &mut Vec<PageRow>, folders: &Folders) {
        if !folders.names.is_empty() {
            rows.retain(|row| self.known_group(&[&self.prefix[..], &row.suffix].concat(), folders).is_none());
        }
    }

    /// Lets the store pass over the rest of a common prefix that has been shown.
    fn leap(&self) -> Option<Leap> {
        let range = self.delimiter.is_some().then(|| self.clone())?;
        Some(Arc::new(move |row, value| {
            let name = row.get(rows::PREFIX..)?;
            let (group, head) = (range.group(name)?, rows::HEAD.decode(value).ok()?.head);
            ends_its_group(name, head.as_deref()).then(|| rows::prefix_end(&row[..rows::PREFIX + group.len()]))
        }))
    }
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(range);
    router.on(|table, gateway, call| sketch::answer(table, gateway, call, None));
    router.on(|table, gateway, At(at, SketchUntil(asked, until))| {
        sketch::answer(table, gateway, At(at, asked), Some(until))
    });
    folders::routes(router);
}

async fn range(
    table: Arc<Table>,
    gateway: NodeId,
    At(partition_epoch, range): At<Range>,
) -> Result<Voted<Page>, Refusal> {
    let prefix = partition_epoch.key(range.prefix.clone());
    if let (Some(seal), Some(key)) = (range.seal, prefix.seal())
        && rule("seal_before_listing")
    {
        let seal = Entry::seal(seal);
        let keys = vec![key.clone()];
        let change = move |txn: &mut Txn| {
            txn.merge(&key, &seal);
            Ok(())
        };
        table.vote_writing(gateway, (partition_epoch, SyncPriority::Now), keys, change).await?;
    }
    let no_folders = Folders::default();
    table
        .vote_reading(gateway, partition_epoch, |state| {
            page(&table.replica, &prefix, &range, &no_folders, state.resolved_watermark_for(&prefix))
                .map_ok(|page| cut_to_size(page, &range))
        })
        .await
}

async fn page(
    replica: &Replica,
    prefix: &Key,
    range: &Range,
    folders: &Folders,
    resolved: Watermark,
) -> Result<Page, DiskError> {
    let (store, reports_confirmed) = (&*replica.store, replica.fast_write_states.confirmation_check());
    let limit = range.rows();
    let longest_step = if range.delimiter.is_some() { GROUPED_SCAN_ROWS.get() } else { limit + 1 };
    let (mut step, mut read, leap) = (longest_step.min(limit + 1), 0, range.leap());
    let mut page = Page { rows: Vec::new(), cut: None, resolved, seal: Seal::NONE };
    let mut from = range.from.clone();
    // The page ends where a damaged range begins, and the gateway asks other replicas for what follows.
    let names = rows::names_with(&range.prefix, &from);
    let damaged_range = replica.state().first_hidden(&Key { name: names.start.clone(), ..*prefix }, names.end.clone());
    let damaged_range = damaged_range.filter(|damaged_range| *damaged_range > names.start);
    page.cut = damaged_range.into_iter().chain(folders.until.clone().filter(|until| names.contains(until))).min();
    let end = page.cut.clone().unwrap_or(names.end);
    'scanning: loop {
        let rest = (&from).max(&names.start).clone()..end.clone();
        let _turn = if read >= longest_step { replica.long_leaps.acquire().await.ok() } else { None };
        let scanned = rows::leap_over_heads(store, prefix.partition, rest, step, leap.clone()).await?;
        let (exhausted, read_before) = (scanned.len() < step, read);
        let last = scanned.last().map(|(name, _)| rows::successor(name));
        page.rows.reserve(scanned.len());
        for (name, head) in scanned {
            if name < from {
                continue;
            }
            read += 1;
            if let Some(group) = range.known_group(&name, folders) {
                from = rows::prefix_end(group);
                continue;
            } else if page.rows.len() == limit {
                page.cut = Some(name);
                break 'scanning;
            }
            if let Some(group) = range.group(&name).filter(|_| ends_its_group(&name, head.head.as_deref())) {
                from = rows::prefix_end(group);
            }
            let (suffix, Head { stamp, head, .. }) = (name.slice(range.prefix.len()..), head);
            page.rows.push(PageRow { suffix, stamp, head, reports_confirmed: reports_confirmed(stamp) });
        }
        if exhausted {
            break;
        }
        from = from.max(last.unwrap_or_default());
        step = (2 * (read - read_before)).clamp(1, longest_step);
    }
    if rule("late_entry_is_not_listed") {
        doubt_what_is_late(replica, prefix, range, &mut page).await?;
        range.drop_known(&mut page.rows, folders);
    }
    if let Some(seal) = prefix.seal() {
        page.seal = seal_in(rows::get(store, rows::head_key(&seal), rows::HEAD).await?.as_ref());
    }
    Ok(page)
}

fn cut_to_size(mut page: Page, range: &Range) -> Page {
    let mut budget = Budget::of(range.rows());
    let count = page.rows.iter().take_while(|row| budget.spend(row)).count();
    if let Some(first) = page.rows.drain(count..).next() {
        page.cut = Some([&range.prefix[..], &first.suffix].concat().into());
    }
    page
}

/// Reports the [late](cobble_model::swap) rows of a page as unconfirmed, so that the gateway reads them one by one. A late
/// absence gets a row that loses to every other.
async fn doubt_what_is_late(replica: &Replica, prefix: &Key, range: &Range, page: &mut Page) -> Result<(), DiskError> {
    let Some(Key { partition, name: promises }) = prefix.swap_promise() else { return Ok(()) };
    let beside = |name: &Bytes| Bytes::from([&promises[..1], name].concat());
    let mut names = rows::names_with(&promises, &beside(&range.from));
    names.end = page.cut.as_ref().map_or(names.end, beside);
    let mut found = rows::scan_heads_in(&*replica.store, partition, names, MAX_ROWS.get() + 1).await?;
    if let Some((cut, _)) = found.split_off(found.len().min(MAX_ROWS.get())).pop() {
        page.rows.retain(|row| row.suffix < cut[promises.len()..]);
        page.cut = Some(cut.slice(1..));
    }
    for (name, promise) in found {
        let (promised, suffix) =
            (promised(Some(&promise), replica.state().id, page.resolved), name.slice(promises.len()..));
        match page.rows.binary_search_by(|row| row.suffix.cmp(&suffix)) {
            Ok(at) => page.rows[at].reports_confirmed &= !promised.is_late(Some(page.rows[at].stamp)),
            Err(at) => {
                let stands_for_it = |row: &PageRow| {
                    let group = range.group(&name[1..]).map(|group| &group[range.prefix.len()..]);
                    ends_its_group(&name[1..], row.head.as_deref())
                        && group.is_some_and(|group| row.suffix.starts_with(group))
                };
                if promised.is_late(None) && !page.rows[..at].last().is_some_and(stands_for_it) {
                    page.rows
                        .insert(at, PageRow { suffix, stamp: Stamp::default(), head: None, reports_confirmed: false });
                }
            }
        }
    }
    Ok(())
}
