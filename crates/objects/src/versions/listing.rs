//! Listing versions: the heads, then the archive, and then the heads again.
//!
//! Invariant: a version that exists all through a listing is shown exactly once. One that has entered the archive since
//! its head was read is shown from the head. One that has left it for the head is noticed by the second look. So
//! is a null version that has left it because a new one replaced it: a page that covers its whole key shows one of the two.
//! If it is replaced between two pages of its key, neither may be shown: known issue 345.
//!
//! A key may have versions promoted faster than a listing can look twice. So a page that begins again also lists the
//! tombstones that promotions leave in the archive, and fetches their versions. Then no promotion outdates it.

use std::collections::{BTreeMap, VecDeque};

use cobble_cluster::Listed;
use cobble_model::{
    Kind,
    format::digest_of,
    mutation::{reached, rule},
    versions::Number,
};

use crate::{
    Bucket, Error, ListRequest, Objects, Page, Result, Summary, VersionId,
    entries::{scan::Scan, seals::Shows},
    schema::{
        names::{self, ARCHIVED},
        object::Head,
        versioning::History,
    },
};

/// How often a page begins again because its very first key has changed in a way that it could not follow.
const ATTEMPTS: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct ListedVersion {
    pub summary: Summary,
    pub is_current: bool,
    /// It changes whenever the version's tags, ACL or lock do, and at some other times.
    pub edition: u64,
    pub(crate) number: Number,
    /// Of its key's head.
    pub(crate) promotions: u32,
}

#[derive(Clone, Debug)]
pub struct VersionPage {
    /// By key, and then newest first.
    pub page: Page<ListedVersion>,
    /// If more follows a page that ends with a version: where in its key the next page starts. That holds even if the
    /// version is deleted meanwhile, so it need not be the version's id.
    pub next_version: Option<VersionId>,
}

/// What a page holds, in order.
enum Item {
    Version(String, ListedVersion),
    Prefix(String),
}

/// A key whose archive has been listed.
struct Walked {
    /// As it was before that.
    history: History,
    /// Whether its null version was an old one, which the page does not show.
    lacks_null: bool,
    /// Whether the walk has met the tombstone of every promotion since.
    follows_promotions: bool,
}

impl Walked {
    /// Whether the page may lack a version that the key has had all along, given a `later` history.
    fn is_outdated_by(&self, later: &History) -> bool {
        let is_replaced = self.lacks_null && later.null.is_some() && rule("listing_follows_the_null_version");
        (!self.follows_promotions && self.history.may_have_promoted(later))
            || (is_replaced && later.null != self.history.null)
    }
}

/// A walk over the archive, which is begun only where a head has a history.
struct Archive<'a> {
    objects: &'a Objects,
    bucket: &'a Bucket,
    scan: Scan<'a>,
    fetched: VecDeque<Listed>,
}

/// Where a bounded walk has stopped, with the page not yet full.
enum Stopped {
    AtTheLastItem,
    /// The marker of an empty page.
    At(String, Option<Number>),
}

impl Archive<'_> {
    async fn fetch_promoted(&self, key: &str, number: Number) -> Result<Option<Summary>> {
        reached("version_listing_fetched_a_promoted_version");
        let found = Box::pin(self.objects.find_numbered(self.bucket, key, number)).await?;
        Ok(found.filter(|_| rule("listing_fetches_a_promoted_version")).map(|it| it.summary))
    }

    /// Adds the old versions of `key` that are below `below`, until `items` has `wanted`.
    async fn add(
        &mut self,
        key: &str,
        (history, below): (&History, Number),
        items: &mut Vec<Item>,
        wanted: usize,
    ) -> Result<Option<Stopped>> {
        while items.len() < wanted {
            if self.fetched.is_empty() {
                self.scan.skip_to([&self.bucket.archived_key(key, below).name[..], &[0]].concat());
                let is_in_key = |position: &&[u8]| **position < *[key.as_bytes(), &[1]].concat();
                let Some(position) = self.scan.position().filter(is_in_key) else { break };
                if self.scan.is_spent() {
                    let last = position.strip_suffix(&[0]).map(|name| self.bucket.prefix(ARCHIVED, name));
                    match last.and_then(|name| names::parse_archived(&name).ok()) {
                        _ if !items.is_empty() => return Ok(Some(Stopped::AtTheLastItem)),
                        Some((of, last)) if of == key && last < below => return Ok(Some(Stopped::At(of, Some(last)))),
                        _ => {}
                    }
                }
                self.fetched = self.scan.take(wanted - items.len()).await?.into();
            }
            match self.fetched.front() {
                None => continue,
                Some(Listed::Entry { key: place, stamp, head }) => {
                    let (of, number) = names::parse_archived(&place.name)?;
                    if of.as_str() > key {
                        break;
                    } else if of == key && number < below && history.shows(number) {
                        let (summary, edition) = match head.is_empty() {
                            // The tombstone says nothing of what has changed since.
                            true => {
                                (self.fetch_promoted(key, number).await?, u64::from_le_bytes(self.objects.random()))
                            }
                            false => {
                                let edition = digest_of(&(stamp, history.amendment(number).map(|it| (it, it.lock))));
                                (Some(Summary::decode(head, *stamp)?), edition)
                            }
                        };
                        if let Some(summary) =
                            summary.map(|it| Summary { version: VersionId::of(number, history), ..it })
                        {
                            let promotions = history.promotions;
                            let listed = ListedVersion { summary, is_current: false, edition, number, promotions };
                            items.push(Item::Version(of, listed));
                        }
                    }
                }
                Some(other) if names::parse_object(other.name())?.as_str() > key => break,
                Some(_) => {}
            }
            self.fetched.pop_front();
        }
        Ok(None)
    }
}

impl Objects {
    /// With `after_version`, the older versions of the key `request.after` are listed too.
    pub async fn list_versions(
        &self,
        bucket: &Bucket,
        request: ListRequest,
        after_version: Option<VersionId>,
    ) -> Result<VersionPage> {
        let after_version = self.own_id(bucket, &request.after, after_version).await?;
        self.page_of_versions(bucket, request, after_version, true).await
    }

    /// Unless it `is_bounded`, a page that has a next one is never empty.
    pub(crate) async fn page_of_versions(
        &self,
        bucket: &Bucket,
        request: ListRequest,
        after_version: Option<VersionId>,
        is_bounded: bool,
    ) -> Result<VersionPage> {
        self.note_request(bucket);
        for attempt in 0..ATTEMPTS {
            let later = (attempt > 0).then(|| self.known_later(bucket)).flatten();
            let bucket = later.as_ref().unwrap_or(bucket);
            let is_thorough = attempt > 0 && rule("listing_follows_promotions");
            if let Some(page) = self.try_listing(bucket, &request, after_version, is_bounded, is_thorough).await? {
                return Ok(page);
            }
        }
        Err(Error::Contended)
    }

    async fn try_listing(
        &self,
        bucket: &Bucket,
        request: &ListRequest,
        after_version: Option<VersionId>,
        is_bounded: bool,
        is_thorough: bool,
    ) -> Result<Option<VersionPage>> {
        let scan = |kind| {
            let scan = self.scan_bucket(bucket, kind, request.prefix.as_bytes()).with_delimiter(&request.delimiter);
            if is_bounded { scan.bounded() } else { scan }
        };
        let resumes =
            after_version.is_some() && request.roll_up(&request.after).is_none() && request.position().is_none();
        let mut heads = scan(Kind::OBJECT);
        heads.skip_to(
            bucket.prefix(Kind::OBJECT, &if resumes { request.after.clone().into() } else { request.start() }),
        );
        let (mut second_look, route) = (heads.clone(), heads.route());
        // One more than is wanted tells whether the page is the last.
        let wanted = request.limit.saturating_add(1);
        let listed = heads.take(wanted.saturating_add(resumes.into())).await?;
        heads.confirm(Shows::an_object_if(!listed.is_empty())).await?;

        let scan = scan(ARCHIVED).showing_removed_copies(is_thorough);
        let mut archive = Archive { objects: self, bucket, scan, fetched: VecDeque::new() };
        let (mut items, mut walked, mut looked_at) = (Vec::new(), BTreeMap::new(), 0);
        let mut stopped = None;
        for item in listed {
            if items.len() >= wanted || stopped.is_some() {
                break;
            }
            looked_at += 1;
            let key = names::parse_object(item.name())?;
            let Listed::Entry { stamp, head, .. } = item else {
                items.push(Item::Prefix(key));
                continue;
            };
            let head = Head::decode(&head)?;
            let history = head.history.as_deref().cloned().unwrap_or_else(History::unversioned);
            // If the null version that it names has gone, it is better to repeat versions than to skip some.
            let marker = after_version.filter(|_| key == request.after).and_then(|id| match id {
                VersionId::Null => history.null,
                VersionId::Numbered(number) => Some(number),
                VersionId::Alias(_) => None,
            });
            if marker.is_none_or(|marker| history.current < marker) {
                let (summary, number, promotions) = (head.summary(stamp), history.current, history.promotions);
                items.push(Item::Version(
                    key.clone(),
                    ListedVersion { summary, is_current: true, edition: digest_of(&stamp), number, promotions },
                ));
            }
            if history.current != Number::default() {
                let below = marker.map_or(history.current, |marker| marker.min(history.current));
                let start = items.len();
                stopped = archive.add(&key, (&history, below), &mut items, wanted).await?;
                let is_null = |item: &Item| matches!(item, Item::Version(_, it) if Some(it.number) == history.null);
                let lacks_null = history.null.is_some_and(|null| null < below) && !items[start..].iter().any(is_null);
                // Such a tombstone is stamped above the head's token, and no move copies it.
                let is_all_there = archive.scan.resolved.time <= history.token.time && archive.scan.route() == route;
                walked.insert(key, Walked { history, lacks_null, follows_promotions: is_thorough && is_all_there });
            }
        }

        let stopped = stopped.or_else(|| Some(Stopped::At(request.marker_for(heads.position()?), None)));
        let mut has_more = items.len() > request.limit || stopped.is_some();
        items.truncate(request.limit);
        if let Some(key) = first_outdated(&mut second_look, looked_at, &walked).await? {
            reached("version_listing_met_a_promotion");
            items.retain(|(Item::Version(name, _) | Item::Prefix(name))| *name < key);
            if items.is_empty() && request.limit > 0 {
                return Ok(None);
            }
            has_more = true;
        }
        let mut listed = page_of(items, has_more);
        listed.page.passed_over = heads.passed_over + archive.scan.passed_over + second_look.passed_over;
        if let Some(Stopped::At(marker, last)) = stopped.filter(|_| listed.page.len() == 0 && request.limit > 0) {
            listed.page.end_early(marker);
            listed.next_version = last.map(VersionId::Numbered);
        }
        Ok(Some(listed))
    }
}

/// The first of these keys whose archive may have lost a version to its head.
async fn first_outdated(
    heads: &mut Scan<'_>,
    count: usize,
    walked: &BTreeMap<String, Walked>,
) -> Result<Option<String>> {
    let Some(last) = walked.keys().next_back() else { return Ok(None) };
    loop {
        let listed = heads.take(count).await?;
        for item in &listed {
            let key = names::parse_object(item.name())?;
            if let (Listed::Entry { head, .. }, Some(walked)) = (item, walked.get(&key))
                && Head::decode(head)?.history.is_some_and(|later| walked.is_outdated_by(&later))
            {
                return Ok(Some(key));
            } else if key >= *last {
                return Ok(None);
            }
        }
        if heads.position().is_none_or(|position| position > last.as_bytes()) {
            return Ok(None);
        }
    }
}

fn page_of(items: Vec<Item>, has_more: bool) -> VersionPage {
    let next_version = match items.last().filter(|_| has_more) {
        Some(Item::Version(_, last)) => Some(VersionId::Numbered(last.number)),
        _ => None,
    };
    let mut page = Page::new();
    for item in items {
        match item {
            Item::Version(key, version) => page.items.push((key, version)),
            Item::Prefix(prefix) => page.prefixes.push(prefix),
        }
    }
    if has_more {
        page.truncate_here();
    }
    VersionPage { page, next_version }
}
