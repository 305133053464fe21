//! A sorted list of rows as a tree of pages. Reading or writing one holds a page of each height, however long the list is.
//!
//! Where a page ends depends on the keys there and on nothing before. So a range that has not changed makes the same pages
//! again, and those are not written a second time.

use std::{
    collections::{BTreeMap, VecDeque},
    io::Read,
    sync::Arc,
};

use cobble_import::Fault;
use cobble_model::{id::short_hash, mutation::Limit};
use parking_lot::Mutex;

use crate::{
    Export, Result, aside,
    files::{Namer, damaged},
    format::{Item, Keyed, Link, hash},
};

/// On average. A page of small objects then takes 30 kB, and three heights hold 100 million.
const KEYS_IN_PAGE: Limit = Limit::new(512, 3);
/// A page ends with the line that takes it past this.
const PAGE_BYTES: usize = 1 << 20;
/// A checkpoint's page has the unwritten lines of every height, and one line may list 10,000 parts.
const MAX_PAGE: u64 = 64 << 20;
/// Of each height. The writer is never so many pages behind the reader, and a catalog has fewer.
const REMEMBERED: usize = 1024;

/// The pages that have lately been read intact or written, by height.
#[derive(Clone, Default)]
pub(crate) struct Known(Arc<Mutex<BTreeMap<u8, VecDeque<Link>>>>);

impl Known {
    fn note(&self, link: &Link) {
        let mut heights = self.0.lock();
        let links = heights.entry(link.height).or_default();
        links.push_front(link.clone());
        links.truncate(REMEMBERED);
    }

    pub(crate) fn clear(&self) {
        self.0.lock().clear();
    }

    fn find(&self, height: u8, hash: &str) -> Option<Link> {
        self.0.lock().get(&height)?.iter().find(|link| link.blake3 == hash).cloned()
    }
}

fn parse<T: Keyed>(link: &Link, packed: &[u8]) -> Option<Vec<Item<T>>> {
    let mut text = Vec::new();
    zstd::Decoder::with_buffer(packed).ok()?.take(MAX_PAGE).read_to_end(&mut text).ok()?;
    let text = Some(text).filter(|text| hash(text) == link.blake3)?;
    let items: Vec<Item<T>> = serde_json::Deserializer::from_slice(&text).into_iter().collect::<Result<_, _>>().ok()?;
    items.iter().all(|item| !matches!(item, Item::Page(below) if below.height >= link.height)).then_some(items)
}

/// What a walk meets.
pub(crate) enum Found<T> {
    Row(T),
    /// A damaged page, which it has passed over.
    Gap {
        cause: String,
        last: String,
    },
}

pub(crate) struct Walk<T> {
    export: Export,
    /// All that is yet to come, with the next at the end.
    pending: Vec<Item<T>>,
    /// It passes over the keys below this.
    from: String,
    pub known: Known,
}

/// The least key above this one.
pub(crate) fn after(key: &str) -> String {
    format!("{key}\0")
}

impl<T: Keyed> Walk<T> {
    pub(crate) fn new(export: &Export, root: Option<&Link>, from: String) -> Self {
        let pending = Vec::from_iter(root.cloned().map(Item::Page));
        Self { export: export.clone(), pending, from, known: Known::default() }
    }

    async fn open(&mut self, link: Link) -> Result<()> {
        let name = link.file.path("page");
        let (packed, of) = (self.export.get(&name, None).await?, link.clone());
        let items = aside(move || parse(&of, &packed).ok_or_else(|| damaged(&name, "is damaged"))).await?;
        self.known.note(&link);
        self.pending.extend(items.into_iter().rev());
        Ok(())
    }

    /// The next item that is not passed over. It opens the pages that it `must_open`, and any that it stands amid.
    pub(crate) async fn step(&mut self, mut must_open: impl FnMut(&Link) -> bool) -> Result<Option<Item<Found<T>>>> {
        while let Some(item) = self.pending.pop() {
            match item {
                Item::Row(row) if *row.key() < *self.from => {}
                Item::Row(row) => return Ok(Some(Item::Row(Found::Row(row)))),
                Item::Page(link) if link.last < self.from => {}
                Item::Page(link) if link.first >= self.from && !must_open(&link) => return Ok(Some(Item::Page(link))),
                Item::Page(link) => match self.open(link.clone()).await {
                    Err(Fault::Unfit(cause)) => {
                        let cause = format!("all from {:?} to {:?}: {cause}", link.first, link.last);
                        return Ok(Some(Item::Row(Found::Gap { cause, last: link.last })));
                    }
                    opened => opened?,
                },
            }
        }
        Ok(None)
    }

    pub(crate) async fn next(&mut self) -> Result<Option<Found<T>>> {
        let Some(Item::Row(found)) = self.step(|_| true).await? else { return Ok(None) };
        Ok(Some(found))
    }

    /// The first row, if it has the key that the walk begins with.
    pub(crate) async fn next_of_key(&mut self) -> Result<Option<T>> {
        let key = self.from.clone();
        match self.step(|link| link.first == key).await? {
            Some(Item::Row(Found::Row(row))) if row.key() == key => Ok(Some(row)),
            Some(Item::Row(Found::Gap { cause, .. })) => Err(Fault::Unfit(cause)),
            _ => Ok(None),
        }
    }
}

/// The lines of a page that has not ended.
#[derive(Clone, Default)]
struct Open {
    text: Vec<u8>,
    first: String,
    last: String,
    /// Above that of each of its links.
    height: u8,
    /// If that is its only line.
    lone: Option<Link>,
}

impl Open {
    fn push<T: Keyed>(&mut self, item: Item<&T>) {
        let (first, last) = match &item {
            Item::Row(row) => (row.key(), row.key()),
            Item::Page(link) => (&*link.first, &*link.last),
        };
        self.lone = None;
        if let Item::Page(link) = &item {
            self.height = self.height.max(link.height.saturating_add(1));
            self.lone = self.text.is_empty().then(|| link.clone());
        }
        if self.text.is_empty() {
            self.first = first.into();
        }
        last.clone_into(&mut self.last);
        serde_json::to_writer(&mut self.text, &item).expect("rows have no map");
        self.text.push(b'\n');
    }
}

pub(crate) struct Writer<T> {
    export: Export,
    namer: Arc<Namer>,
    known: Known,
    /// The rows' comes first.
    levels: Vec<Open>,
    rows: std::marker::PhantomData<fn(T)>,
}

impl<T: Keyed> Writer<T> {
    pub(crate) fn new(export: &Export, namer: &Arc<Namer>, known: Known) -> Self {
        Self { export: export.clone(), namer: namer.clone(), known, levels: Vec::new(), rows: Default::default() }
    }

    async fn write(&self, Open { text, first, last, height, lone }: Open) -> Result<Link> {
        let blake3 = hash(&text);
        if let Some(link) = lone.or_else(|| self.known.find(height, &blake3)) {
            return Ok(link);
        }
        let link = Link { file: self.namer.next(), blake3, height, first, last };
        let packed = aside(move || zstd::encode_all(&text[..], 0).map_err(|it| Fault::Refused(it.to_string()))).await?;
        self.export.shelf.put(&link.file.path("page"), packed.into(), false).await?;
        self.known.note(&link);
        Ok(link)
    }

    /// The export's id is in the hash, so that no member can choose keys that each end a page.
    fn ends_before(&self, level: usize, key: &str) -> bool {
        let Some(open) = self.levels.get(level).filter(|open| !open.text.is_empty()) else { return false };
        let luck = || short_hash(&[self.export.id.as_bytes(), &[level as u8], open.last.as_bytes()]);
        open.text.len() >= PAGE_BYTES || (open.last != key && luck().is_multiple_of(KEYS_IN_PAGE.get() as u64))
    }

    fn level(&mut self, level: usize) -> &mut Open {
        self.levels.resize_with(self.levels.len().max(level + 1), Open::default);
        &mut self.levels[level]
    }

    async fn end_page(&mut self, level: usize) -> Result<()> {
        let open = std::mem::take(self.level(level));
        let link = self.write(open).await?;
        self.level(level + 1).push::<T>(Item::Page(link));
        Ok(())
    }

    pub(crate) async fn push(&mut self, row: &T) -> Result<()> {
        let mut level = 0;
        while self.ends_before(level, row.key()) {
            self.end_page(level).await?;
            level += 1;
        }
        self.level(0).push(Item::Row(row));
        Ok(())
    }

    pub(crate) async fn finish(mut self) -> Result<Option<Link>> {
        let mut level = 0;
        while level + 1 < self.levels.len() {
            if !self.levels[level].text.is_empty() {
                self.end_page(level).await?;
            }
            level += 1;
        }
        let Some(top) = self.levels.pop() else { return Ok(None) };
        self.write(top).await.map(Some)
    }

    /// A tree of the rows so far, and then of those in `old` that have later keys. It takes one new page.
    pub(crate) async fn followed_by(&self, old: Option<&Link>) -> Result<Option<Link>> {
        let mut all = Open::default();
        for open in self.levels.iter().rev().filter(|open| !open.text.is_empty()) {
            if all.text.is_empty() {
                all.first.clone_from(&open.first);
            }
            all.text.extend(&open.text);
            (all.last, all.height) = (open.last.clone(), all.height.max(open.height));
        }
        if all.text.is_empty() {
            return Ok(old.cloned());
        }
        let mut rest = Walk::<T>::new(&self.export, old, after(&all.last));
        while let Some(item) = rest.step(|_| false).await? {
            match item {
                Item::Row(Found::Row(row)) => all.push(Item::Row(&row)),
                Item::Row(Found::Gap { .. }) => {}
                Item::Page(link) => all.push::<T>(Item::Page(link)),
            }
        }
        self.write(all).await.map(Some)
    }
}
