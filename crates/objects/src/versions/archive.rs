//! A versioned key: its head, and the archive of its old versions. The rules are in [`cobble_model::versions`].
//!
//! Invariant: the archive is written only as a head dictates, and a step is taken only from a head whose writes are done.

use std::time::Duration;

use bytes::Bytes;
use cobble_cluster::{
    Error::Expired,
    Promise, Rank,
    requester::{self, regardless},
};
use cobble_model::{
    BucketId, Content, Date, Entry, Format, Key, Stamp, Watermark,
    format::encoded_len,
    mutation::{reached, rule},
    versions::{Number, Token, Write, is_removed_copy},
};
use futures::future::try_join_all;
use tokio::time::Instant;

use crate::{
    Bucket, Error, Object, Objects, Result, Summary, VersionId,
    entries::change::{Change, Claims, Committed, New},
    schema::{
        body,
        names::{self, ARCHIVED},
        object::{Head, dated_head},
        shards::ShardSet,
        versioning::{Amendment, History},
    },
};

/// A version, wherever it lies. Its head has a date, and no history.
#[derive(Clone)]
pub(crate) struct Version {
    pub head: Head,
    pub body: Bytes,
    /// That of the entry from which it was read, for which its blocks are kept.
    pub upload: cobble_model::UploadId,
}

/// A key's head, as one read found it.
#[derive(Clone)]
pub(crate) struct Seen<'a> {
    /// No seal that the read met is later than this record.
    pub bucket: Bucket,
    pub key: &'a str,
    pub place: Key,
    /// Also that of a tombstone.
    pub stamp: Option<Stamp>,
    pub current: Option<(Version, History)>,
    /// Its bytes, with a date. No other head of the key has ever had the same.
    pub head: Option<Bytes>,
    /// How long the request has been trying.
    pub age: Duration,
    /// The first trip of its next step.
    pub promise: Option<Promise>,
}

/// Whether the writes that a head dictates are done.
pub(crate) enum Archive {
    IsUpToDate,
    /// The head has been replaced.
    IsAhead,
    /// The next token must pass this watermark.
    NeedsRenewal(Watermark),
}

/// Why a version is not where a head says.
#[derive(PartialEq)]
enum Missing {
    Deleted,
    MayBePromoted,
}

impl Version {
    pub(crate) fn decode(stamp: Stamp, Content { head, body }: Content) -> Result<(Self, Option<Box<History>>)> {
        let (head, history) = Head::decode(&head)?.split(stamp);
        Ok((Self { head, body, upload: stamp.upload() }, history))
    }

    pub(crate) fn content(&self) -> Content {
        Content { head: self.head.clone().encode(), body: self.body.clone() }
    }

    /// The change that makes it its key's head.
    pub(crate) fn as_head<'a>(&self, history: History, claims: Claims<'a>) -> Change<'a> {
        let head = Head { history: Some(history.into()), ..self.head.clone() }.encode();
        Change::of(New::Put(Content { head, body: self.body.clone() }), claims)
    }

    pub(crate) fn summary(&self, number: Number, history: &History) -> Summary {
        Summary { version: VersionId::of(number, history), ..self.head.summary(Stamp::default()) }
    }

    pub(crate) fn date(&self) -> Date {
        self.head.modified.unwrap_or(Date::UNIX_EPOCH)
    }

    /// The result does not depend on the format in force, since everybody must make the same bytes.
    pub(crate) fn amended(&self, Amendment { tags, acl, lock }: &Amendment) -> Result<Self> {
        let (mut attributes, manifest, tail) = body::decode(&self.body)?;
        (attributes.tags, attributes.acl) = (tags.clone(), *acl);
        let body = body::encode_stably(&attributes, manifest, &tail);
        let origin = self.head.origin.map(|origin| origin.with(tags, *lock, *acl));
        Ok(Self {
            head: Head { metadata: encoded_len(&attributes), lock: *lock, origin, ..self.head.clone() },
            body,
            ..*self
        })
    }
}

impl Seen<'_> {
    pub(crate) fn history(&self) -> Option<&History> {
        self.current.as_ref().map(|(_, history)| history)
    }

    /// Of the current version.
    pub(crate) fn summary(&self) -> Option<Summary> {
        self.current.as_ref().map(|(version, history)| version.summary(history.current, history))
    }

    /// The token for the next step. `least` is a closed watermark that has been in the way.
    pub(crate) fn next_token(&self, least: Watermark, now: Date) -> Token {
        let last = self.history().map(|history| history.token).zip(self.stamp);
        Token::after(last, self.set_of_archive().prefix, least.max(self.bucket.least_stamp()), now.micros())
    }

    /// The set of shards in which the archive is written. Amid a move that is the head's, so that one partition has all that
    /// a step writes. A key does not go back to the old set, where its writes would be hidden.
    fn set_of_archive(&self) -> &ShardSet {
        let new = &self.bucket.shards;
        let has_left = self.place.bucket() == Some(new.prefix)
            || self.bucket.has_frozen(&self.place)
            || self.history().is_some_and(|it| it.token.set == new.prefix);
        let old = self.bucket.overlay().filter(|_| !has_left && rule("archive_lies_with_its_head"));
        old.map_or(new, |moving| &moving.other)
    }

    fn place_in_archive(&self, number: Number) -> Key {
        self.bucket.place(self.set_of_archive(), &self.bucket.archived_key(self.key, number).name)
    }

    pub(crate) fn object(&self, version: &Version, number: Number, history: &History) -> Result<Object> {
        let entry = Entry { stamp: self.stamp.unwrap_or_default(), content: Some(version.content()) };
        let object = Object::decode(self.place.clone(), entry)?.ok_or(Error::Unreadable)?;
        Ok(Object { summary: version.summary(number, history), is_versioned: true, ..object })
    }
}

impl Objects {
    /// The version with this id, or else the current one. Either may be a delete marker.
    pub async fn get_version(&self, bucket: &Bucket, key: &str, id: Option<VersionId>) -> Result<Option<Object>> {
        let Some(id) = id else { return self.get_current(bucket, key).await };
        self.note_request(bucket);
        self.admit(Box::pin(self.find_version(bucket, key, id))).await
    }

    async fn find_version(&self, bucket: &Bucket, key: &str, id: VersionId) -> Result<Option<Object>> {
        self.version_by_own_id(bucket, key, self.own_ids(bucket, key, vec![id]).await?[0]).await
    }

    /// By [`Summary::version`], for bulk work. It does not count as a member's request.
    pub async fn version_by_own_id(&self, bucket: &Bucket, key: &str, id: VersionId) -> Result<Option<Object>> {
        let (place, entry) = self.read_entry(bucket, &bucket.object_key(key)).await?;
        let object = entry.clone().map(|entry| Object::decode(place.clone(), entry)).transpose()?.flatten();
        if object.as_ref().is_none_or(|object| object.summary.version == id || !object.is_versioned) {
            return Ok(object.filter(|object| object.summary.version == id));
        }
        self.follow_version(Self::decode_head(bucket.clone(), key, place, entry)?, |it| id.number(it)).await
    }

    /// The version with this number, whether or not it is the null one.
    pub(crate) async fn find_numbered(&self, bucket: &Bucket, key: &str, number: Number) -> Result<Option<Object>> {
        self.follow_version(self.read_head(bucket, key).await?, |_| Some(number)).await
    }

    /// Looks in the head and the archive in turn, for as long as the version may be moving between them.
    async fn follow_version(
        &self,
        mut seen: Seen<'_>,
        number_in: impl Fn(&History) -> Option<Number>,
    ) -> Result<Option<Object>> {
        loop {
            let Some((history, number)) = seen.history().and_then(|it| Some((it, number_in(it)?))) else {
                return Ok(None);
            };
            let is_deleted = match self.look_up(&seen, number).await? {
                Ok(version) => return seen.object(&version, number, history).map(Some),
                Err(why) => why == Missing::Deleted,
            };
            let later = self.read_head(&seen.bucket, seen.key).await?;
            // If the null version has been replaced, the key has had one all along.
            let may_have_moved =
                |it: &History| (!is_deleted && history.may_have_promoted(it)) || number_in(it) != Some(number);
            if !later.history().is_some_and(may_have_moved) {
                return Ok(None);
            }
            reached("version_read_began_again");
            seen = later;
        }
    }

    pub(crate) async fn read_head<'a>(&self, bucket: &Bucket, key: &'a str) -> Result<Seen<'a>> {
        let (bucket, place, entry) = self.read_to_change(bucket, &bucket.object_key(key)).await?;
        Self::decode_head(bucket, key, place, entry)
    }

    /// Reads the head for a request that makes its writes, and gives its history the token for those. If the request is
    /// likely to take a step, it `prepares` that in the same trip.
    pub(crate) async fn read_to_write<'a>(&self, bucket: &Bucket, key: &'a str, prepares: bool) -> Result<Seen<'a>> {
        // Whoever reads a later head must go by its stamp too. Its quorum hears of the format from this read, and tells it.
        let counts_ballots = || self.cluster.has_format(Format::RELEASE_0_6);
        loop {
            let (counted_ballots, place) = (counts_ballots(), &bucket.object_key(key));
            let ((bucket, place, entry), promise) = match prepares {
                true => self.read_to_swap(bucket, place).await?,
                false => (self.read_to_change(bucket, place).await?, None),
            };
            let mut seen = Seen { promise, ..Self::decode_head(bucket, key, place, entry)? };
            if counted_ballots {
                self.count_ballots(&mut seen)?;
            }
            if counted_ballots == counts_ballots() {
                return Ok(seen);
            }
        }
    }

    /// Raises the token to the head's stamp, and to the promised ballot if that saves a renewal.
    fn count_ballots(&self, Seen { current, stamp, place, promise, .. }: &mut Seen<'_>) -> Result<()> {
        let (Some((version, history)), Some(stamp), Some(set)) = (current, *stamp, place.bucket()) else {
            return Ok(());
        };
        history.token = history.token.raised_to(stamp, set);
        let promise = promise.as_ref().filter(|_| !self.is_usable(history.token, set));
        let Some(token) = promise.and_then(|it| history.token.of_promise(stamp, (set, it.time()))) else {
            return Ok(());
        };
        // Claiming very many blocks may take several requests, which needs a token that stays.
        let is_short = body::decode(&version.body)?.1.is_none_or(|manifest| manifest.blocks.pages().is_empty());
        if is_short && history.amended.is_none() {
            reached("ballot_is_the_token");
            history.token = token;
        }
        Ok(())
    }

    /// Whether the archive in this set can be expected to take writes under it.
    fn is_usable(&self, token: Token, set: BucketId) -> bool {
        token.is_good_in(set)
            && self.cluster.stamp_time() < Date::from_micros(token.time) + self.cluster.stamp_lifetime()
    }

    pub(crate) fn decode_head(bucket: Bucket, key: &str, place: Key, entry: Option<Entry>) -> Result<Seen<'_>> {
        let mut seen = Seen {
            bucket,
            key,
            place,
            stamp: entry.as_ref().map(|it| it.stamp),
            current: None,
            head: None,
            age: Duration::ZERO,
            promise: None,
        };
        if let Some(Entry { stamp, content: Some(content) }) = entry {
            seen.head = Some(dated_head(&content.head, stamp)?);
            let (version, history) = Version::decode(stamp, content)?;
            seen.current = Some((version, history.map_or_else(History::unversioned, |history| *history)));
        }
        Ok(seen)
    }

    /// The version with this number. `None` may also mean that it has become the current one since `seen`.
    pub(crate) async fn version_under(&self, seen: &Seen<'_>, number: Number) -> Result<Option<Version>> {
        Ok(self.look_up(seen, number).await?.ok())
    }

    async fn look_up(&self, seen: &Seen<'_>, number: Number) -> Result<Result<Version, Missing>> {
        let Some((current, history)) = &seen.current else { return Ok(Err(Missing::Deleted)) };
        if number == history.current || !history.shows(number) {
            return Ok((number == history.current).then(|| current.clone()).ok_or(Missing::Deleted));
        }
        Ok(match (self.read_archived(seen, number).await?, history.amendment(number)) {
            (Ok(version), Some(to)) => Ok(version.amended(to)?),
            (found, _) => found,
        })
    }

    async fn read_archived(&self, seen: &Seen<'_>, number: Number) -> Result<Result<Version, Missing>> {
        let (_, entry) = self.read_entry(&seen.bucket, &seen.bucket.archived_key(seen.key, number)).await?;
        Ok(match entry {
            Some(Entry { stamp, content: Some(content) }) => Ok(Version::decode(stamp, content)?.0),
            Some(tombstone) if !is_removed_copy(tombstone.version()) => Err(Missing::Deleted),
            _ => Err(Missing::MayBePromoted),
        })
    }

    /// The numbers of the `count` newest old versions that are not among `except`.
    pub(crate) async fn newest_old(&self, seen: &Seen<'_>, count: usize, except: &[Number]) -> Result<Vec<Number>> {
        let mut newest = Vec::new();
        let Some(history) = seen.history().filter(|history| history.current != Number::default()) else {
            return Ok(newest);
        };
        let mut scan = self.scan_bucket(&seen.bucket, ARCHIVED, &[seen.key.as_bytes(), &[0]].concat());
        scan.skip_to([&seen.bucket.archived_key(seen.key, history.current).name[..], &[0]].concat());
        while newest.len() < count {
            let rows = scan.rows(count + except.len()).await?;
            if rows.is_empty() {
                break;
            }
            for row in rows {
                let (_, number) = names::parse_archived(&row.key.name)?;
                newest.extend(Some(number).filter(|number| history.shows(*number) && !except.contains(number)));
            }
        }
        newest.truncate(count);
        Ok(newest)
    }

    /// Makes the writes that this head dictates, and with `with_copy` archives its version too. Where its token is no
    /// longer good for that, the head is renewed instead. The result says whether the writes are done.
    pub(crate) async fn update_archive(&self, seen: &Seen<'_>, with_copy: bool) -> Result<bool> {
        self.renew_unless_done(seen, with_copy, self.make_writes(seen, with_copy).await?).await
    }

    /// The part of [`Self::update_archive`] that takes no step.
    pub(crate) async fn make_writes(&self, seen: &Seen<'_>, with_copy: bool) -> Result<Archive> {
        let Some(history) = seen.history() else { return Ok(Archive::IsUpToDate) };
        let mut writes = history.writes(with_copy);
        if with_copy && !rule("step_completes_pending_writes") {
            writes.iter_mut().for_each(|writes| writes.retain(|write| *write == Write::CopyCurrent));
        }
        let is_usable = self.is_usable(history.token, seen.set_of_archive().prefix);
        let Some(writes) = writes.filter(|writes| is_usable || writes.is_empty()) else {
            return Ok(Archive::NeedsRenewal(Watermark::default()));
        };
        match try_join_all(writes.into_iter().map(|write| self.write_archive(seen, write))).await {
            Ok(_) => Ok(Archive::IsUpToDate),
            // Or its set is frozen, which the renewal sees to.
            Err(Error::Cluster(Expired)) => {
                Ok(Archive::NeedsRenewal(self.cluster.announced(&seen.place_in_archive(history.current)).await?))
            }
            // The version has been deleted since, and its blocks freed.
            Err(Error::Cluster(cobble_cluster::Error::MissingBlock))
                if self.read_head(&seen.bucket, seen.key).await?.head != seen.head =>
            {
                Ok(Archive::IsAhead)
            }
            Err(error) => Err(error),
        }
    }

    /// The rest of it.
    pub(crate) async fn renew_unless_done(&self, seen: &Seen<'_>, with_copy: bool, archive: Archive) -> Result<bool> {
        let (Archive::NeedsRenewal(least), Some((current, history))) = (&archive, &seen.current) else {
            return Ok(matches!(archive, Archive::IsUpToDate));
        };
        reached("head_renewed");
        // If one renewal has not lasted until the writes were done, the next lasts longer.
        let least = Watermark::at(
            least.time.max(self.cluster.stamp_time().micros()).saturating_add(seen.age.as_micros() as u64),
        );
        let renewed = history.renewed(seen.next_token(least, self.cluster.stamp_time()), with_copy);
        self.try_step(seen, (current, renewed)).await.map(|()| false)
    }

    async fn write_archive(&self, seen: &Seen<'_>, write: Write<'_, Amendment>) -> Result<()> {
        let Some((current, history)) = &seen.current else { return Ok(()) };
        let (number, version) = match write {
            Write::CopyCurrent => (history.current, Some(current.clone())),
            Write::Remove(number) => (number, None),
            Write::Amend(number, to) => match self.read_archived(seen, number).await? {
                Ok(version) => (number, Some(version.amended(to)?)),
                Err(_) => return Ok(()),
            },
        };
        let blocks = match version.as_ref().filter(|_| rule("archived_version_claims_its_blocks")) {
            Some(version) => self.blocks_of_object(&version.body, version.upload).await?,
            None => Vec::new(),
        };
        let key = seen.place_in_archive(number);
        let is_copy = version.is_none() && number == history.current;
        let stamp = if is_copy { history.token.stamp_to_remove_copy(&key) } else { history.token.stamp(&key) };
        let entry = Entry { stamp, content: version.as_ref().map(Version::content) };
        // No version of the key can be deleted until its amendment is written.
        let is_due = matches!(write, Write::Amend(..)) && rule("amendment_needs_no_room");
        let rank = if is_due { Rank::Deletion } else { Rank::New };
        Ok(self.cluster.store_copy(&key, entry, &blocks, rank).await?.done().map(drop)?)
    }

    /// A step before a request's last one. It changes nothing that a member can see, so what became of it does not matter.
    async fn try_step(&self, seen: &Seen<'_>, (current, history): (&Version, History)) -> Result<()> {
        match self.step(seen, Change { keeps_turn: true, ..current.as_head(history, Claims::Kept) }).await {
            Ok(_) | Err(Error::Contended) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Stores the head again under a new stamp, if it is still the one `seen`. That buries every write which has failed so far.
    pub(crate) async fn store_again(&self, seen: &Seen<'_>) -> Result<Committed> {
        let current = seen.head.clone().zip(seen.current.as_ref());
        let content = current.map(|(head, (version, _))| Content { head, body: version.body.clone() });
        self.commit_step(seen, content.map_or(Change::delete(), |it| Change::of(New::Put(it), Claims::Kept))).await
    }

    /// Replaces the head, if it is still the one `seen`, and says whether it did.
    pub(crate) async fn step(&self, seen: &Seen<'_>, change: Change<'_>) -> Result<bool> {
        self.commit_step(seen, change).await.map(Committed::is_made)
    }

    async fn commit_step(&self, seen: &Seen<'_>, change: Change<'_>) -> Result<Committed> {
        let is_seen = |held: Option<(Stamp, &Bytes)>| {
            let held = held.map(|(stamp, head)| dated_head(head, stamp)).transpose();
            held.is_ok_and(|held| held == seen.head) || !rule("step_follows_the_head_that_it_read")
        };
        // Others may know already that the bucket has versioning.
        let may_have_versions =
            seen.bucket.versioning().is_some() || (seen.bucket.fence.is_some() && rule("fence_ends_the_upload_too"));
        if may_have_versions && !change.claims.are_kept() && rule("step_ends_the_upload_first") {
            Box::pin(self.finish_upload_of(seen)).await?;
        }
        let key = seen.bucket.object_key(seen.key);
        let change = Change { promise: seen.promise.as_ref(), ..change.only_if(&is_seen) };
        match self.commit(&seen.bucket, &key, change, requester::current()).await {
            Err(Error::Conflict) => Ok(Committed::Refused),
            committed => committed,
        }
    }

    /// Makes the writes that a step has just dictated. They free room, and no answer waits for them to succeed: the
    /// key's next step or housekeeping makes them otherwise.
    pub(crate) async fn follow_up(&self, bucket: &Bucket, key: &str) {
        if let Err(error) = regardless(self.complete_writes(bucket, key, false)).await {
            tracing::debug!(bucket = bucket.name, %error, "left a deleted version to housekeeping");
        }
    }

    /// Makes the writes that the key's head dictates. It then drops them from the head, if that is asked for or they
    /// would slow every listing.
    pub(crate) async fn complete_writes(&self, bucket: &Bucket, key: &str, drops_them: bool) -> Result<()> {
        let began = Instant::now();
        for _ in 0..3 {
            let seen = Seen { age: began.elapsed(), ..self.read_to_write(bucket, key, false).await? };
            if self.update_archive(&seen, false).await? {
                let is_long = |history: &History| history.removed.len() > 2 || history.amended.is_some();
                let is_due = |history: &History| is_long(history) || (drops_them && !history.removed.is_empty());
                if let Some((current, history)) = seen.current.as_ref().filter(|(_, history)| is_due(history)) {
                    let settled = history.settled(seen.next_token(Watermark::default(), self.cluster.stamp_time()));
                    self.try_step(&seen, (current, settled)).await?;
                }
                return Ok(());
            }
        }
        Err(Error::Contended)
    }
}
