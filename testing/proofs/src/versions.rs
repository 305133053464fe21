//! A key keeps exactly the versions that its clients have stored and not deleted.
//!
//! The head is a register with compare-and-set, and each entry of the archive is one in which the greatest stamp wins:
//! other models show that quorums behave so. Clients put, delete and tag versions, and one reads a version. Each may
//! stall at any point for any time, which includes dying, and every clock says 0. Meanwhile the watermarks pass all
//! that is stored and tombstones are purged, or the bucket moves and leaves its tombstones behind.
//!
//! From some moment on the head's ballots count as tokens. A client then reads by a promise, and its step is stamped above
//! every promise so far: it may have been accepted below one, and settled later.
//!
//! Other clients set and lift legal holds, or lock the version that they replace. No version goes while it is locked, even
//! if a client believes that versioning is suspended.

use std::collections::{BTreeMap, BTreeSet};

use cobble_model::{
    BucketId, Date, Stamp, UploadId, Watermark,
    lock::{Authority, Lock},
    mutation::{self, rule},
    shard_move,
    versions::{self, Number, Token, Write},
};
use stateright::{Checker, HasDiscoveries, Model, Property};

/// All that a version holds.
type Tag = u8;
type History = versions::History<Tag>;

/// The bit of a [`Tag`] that locks its version.
const HELD: Tag = 0x80;

fn may_remove(tag: Tag) -> bool {
    Lock { hold: Some(tag & HELD != 0), ..Lock::default() }
        .check_removal((Date::MAX.into(), Date::UNIX_EPOCH), Authority::Bypass)
        .is_ok()
}

const SETS: [BucketId; 2] = [BucketId([1; 8]), BucketId([2; 8])];
/// The versions that are there at the start, of which the first is the null version.
const OLD: Number = Number { time: 0, random: 0 };
const NEW: Number = Number { time: 4, random: 0 };

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Head {
    history: History,
    tag: Tag,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Request {
    Put,
    PutNull,
    Delete(Number),
    Tag(Number),
    Hold(Number, bool),
    /// Under a rolling default.
    PutAndKeep,
}

impl Request {
    fn is_put(self) -> bool {
        matches!(self, Self::Put | Self::PutNull | Self::PutAndKeep)
    }

    /// What it makes of the version that it changes or replaces.
    fn amend(self, tag: Tag, who: usize) -> Tag {
        match self {
            Self::Hold(_, true) | Self::PutAndKeep => tag | HELD,
            Self::Hold(_, false) => tag & !HELD,
            _ => tag & HELD | (who as Tag + 1),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Client {
    Idle,
    /// It has read the head, and is about to read the version that it would change or remove.
    Judging(Option<Head>, Option<Token>),
    /// It has read the head, and made so many of the writes that it dictates.
    Settling {
        seen: Option<Head>,
        /// The one that it writes by.
        token: Option<Token>,
        done: usize,
        judged: Option<Tag>,
    },
    /// It is about to compare-and-set. With `ends`, that is where its request takes effect.
    Stepping {
        seen: Option<Head>,
        next: Option<Head>,
        ends: bool,
    },
    Ended,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Reader {
    Idle,
    HasHead(History),
    HasMissed(History),
    Answered { is_right: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    head: Option<Head>,
    /// The time of the stamp under which the head was moved.
    moved_at: Option<u64>,
    /// The time of the head's stamp, if a swap has given it that, and of the highest promise.
    ballots: Option<(Option<u64>, u64)>,
    archive: BTreeMap<Number, (u64, Option<Tag>)>,
    closed: u64,
    /// Steps that ended no request. Two clients can undo each other's for ever.
    detours: u8,
    clients: Vec<Client>,
    reader: Reader,
    /// What the version that is being read has been since the read began.
    right_answers: BTreeSet<Option<Tag>>,
    /// What clients are entitled to, and which of it is the null version.
    versions: BTreeMap<Number, Tag>,
    null: Option<Number>,
    has_lost_a_locked_version: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Client(usize),
    Read,
    Collect,
    Move,
    /// To the format in which ballots count.
    Switch,
}

struct Versions {
    requests: Vec<Request>,
    /// Whether the key starts with an object from before versioning, and nothing else.
    is_unversioned: bool,
    without: Option<&'static str>,
}

impl State {
    fn set(&self) -> BucketId {
        SETS[usize::from(self.moved_at.is_some())]
    }

    fn token(&self, last: Option<Token>) -> Token {
        let stamp = Stamp { time: self.moved_at.unwrap_or(0), writer: 0 };
        Token::after(last.map(|last| (last, stamp)), self.set(), Watermark::at(self.closed), 0)
    }

    fn is_good(&self, token: Token) -> bool {
        token.is_good_in(self.set()) && token.time > self.closed
    }

    /// Has a quorum promise a ballot that passes `least`.
    fn promise(&mut self, least: u64) -> Option<u64> {
        let (_, promised) = self.ballots.as_mut()?;
        *promised = Stamp::after(Stamp { time: least.max(self.closed).max(*promised), writer: 0 }, 0, 0).time;
        Some(*promised)
    }

    /// The token by which a client that reads the head now will write. Its ballot may be far ahead of all tokens.
    fn read_token(&mut self) -> Option<Token> {
        let token = self.head.as_ref()?.history.token;
        let Some((time, _)) = self.ballots else { return Some(token) };
        let stamp = time.map(|time| Stamp::swapped(time, UploadId(0))).unwrap_or_default();
        let token = token.raised_to(stamp, self.set());
        if self.is_good(token) {
            return Some(token);
        }
        let ballot = self.promise(self.token(Some(token)).time + 10)?;
        token.of_promise(stamp, (self.set(), ballot)).or(Some(token))
    }

    fn replace_head(&mut self, head: Option<Head>) {
        self.head = head;
        self.ballots = self.promise(0).map(|time| (Some(time), time));
    }

    /// The old version with this number, as one who has read `history` sees it.
    fn archived(&self, history: &History, number: Number) -> Option<Tag> {
        let tag = self.archive.get(&number)?.1.filter(|_| history.shows(number))?;
        Some(history.amendment(number).copied().unwrap_or(tag))
    }

    /// The version that the request would change or remove.
    fn subject(&self, request: Request, Head { history, tag }: &Head) -> Option<Tag> {
        let number = match request {
            Request::Delete(number) | Request::Tag(number) | Request::Hold(number, _) => number,
            Request::PutNull => history.null?,
            Request::Put | Request::PutAndKeep => return None,
        };
        if number == history.current { Some(*tag) } else { self.archived(history, number) }
    }

    /// Newest first, as a listing shows them.
    fn shown(&self) -> Vec<(Number, Tag)> {
        let Some(Head { history, tag }) = &self.head else { return Vec::new() };
        let old = self.archive.keys().rev().filter_map(|&number| Some((number, self.archived(history, number)?)));
        [(history.current, *tag)].into_iter().chain(old).collect()
    }

    /// Fails if the write is refused.
    fn write(&mut self, (Head { history, tag }, token): (&Head, Option<Token>), write: Write<Tag>) -> Option<()> {
        let Token { time, .. } = token.filter(|&it| self.is_good(it))?;
        let (number, content) = match write {
            Write::CopyCurrent => (history.current, Some(*tag)),
            Write::Remove(number) => (number, None),
            Write::Amend(number, _) if self.archive.get(&number).is_none_or(|held| held.1.is_none()) => return Some(()),
            Write::Amend(number, tag) => (number, Some(*tag)),
        };
        if self.archive.get(&number).is_none_or(|(held, _)| *held < time) {
            self.archive.insert(number, (time, content));
        }
        Some(())
    }

    /// The step that a request takes from a head whose writes are done, and whether that ends it.
    fn plan(
        &self,
        request: Request,
        who: usize,
        (seen, token): (&Option<Head>, Option<Token>),
        judged: Option<Tag>,
    ) -> Option<(Option<Head>, bool)> {
        let (token, is_null, own_tag) = (self.token(token), request == Request::PutNull, who as Tag + 1);
        let head = |history, tag| Some(Head { history, tag });
        let Some(Head { history, tag }) = seen else {
            let first = History::beginning(Number { time: token.time, random: own_tag.into() }, is_null, token);
            return request.is_put().then(|| (head(first, own_tag), true));
        };
        Some(match request {
            Request::Put | Request::PutNull => (head(history.pushed(token, own_tag.into(), is_null), own_tag), true),
            Request::PutAndKeep => {
                let amended = Some((history.current, request.amend(*tag, who)));
                (head(History { amended, ..history.pushed(token, own_tag.into(), false) }, own_tag), true)
            }
            Request::Tag(number) | Request::Hold(number, _) if number == history.current => {
                (head(history.settled(token), request.amend(*tag, who)), true)
            }
            Request::Tag(number) | Request::Hold(number, _) => {
                (head(history.amending(token, number, request.amend(judged?, who)), *tag), true)
            }
            Request::Delete(_) if !may_remove(judged?) => return None,
            Request::Delete(number) if number == history.current => {
                match self.archive.keys().rev().find_map(|&next| Some((next, self.archived(history, next)?))) {
                    Some((next, tag)) => (head(history.promoted(token, &[number], next), tag), true),
                    None if history.may_end(&[number]) => (None, true),
                    None => (head(history.without(token, &[number]), *tag), false),
                }
            }
            Request::Delete(number) => (head(history.without(token, &[number]), *tag), true),
        })
    }

    fn take_effect(&mut self, request: Request, who: usize) {
        let mut lost = None;
        match request {
            Request::Put | Request::PutNull | Request::PutAndKeep => {
                let (number, null) =
                    self.head.as_ref().map(|it| (it.history.current, it.history.null)).unwrap_or_default();
                if null == Some(number) {
                    lost = self.null.replace(number).and_then(|replaced| self.versions.remove(&replaced));
                } else if request == Request::PutAndKeep {
                    self.versions.values_mut().next_back().into_iter().for_each(|tag| *tag = request.amend(*tag, who));
                }
                self.versions.insert(number, who as Tag + 1);
            }
            Request::Delete(number) => lost = self.versions.remove(&number),
            Request::Tag(number) | Request::Hold(number, _) => {
                let tag = self.versions.entry(number).or_default();
                *tag = request.amend(*tag, who);
            }
        }
        self.has_lost_a_locked_version |= lost.is_some_and(|tag| tag & HELD != 0);
    }

    fn act(&mut self, request: Request, who: usize) -> Option<Client> {
        Some(match self.clients[who].clone() {
            Client::Idle => Client::Judging(self.head.clone(), self.read_token()),
            Client::Judging(seen, token) => {
                let judged = seen.as_ref().and_then(|head| self.subject(request, head));
                Client::Settling { judged, seen, token, done: 0 }
            }
            Client::Settling { seen, token, done, judged } => {
                let is_stale = judged.is_some_and(|tag| tag & HELD != 0) && rule("null_version_heeds_the_lock");
                let request = if request == Request::PutNull && is_stale { Request::Put } else { request };
                if let Some(head @ Head { history, tag }) = &seen {
                    let with_copy = request.is_put() && history.keeps_current(request == Request::PutNull);
                    let mut writes = history.writes(with_copy);
                    if !rule("step_completes_pending_writes") {
                        writes.iter_mut().for_each(|writes| writes.retain(|write| *write == Write::CopyCurrent));
                    }
                    match writes.map(|writes| writes.get(done).map(|write| self.write((head, token), *write))) {
                        Some(None) => {}
                        Some(Some(Some(()))) => return Some(Client::Settling { seen, token, done: done + 1, judged }),
                        None | Some(Some(None)) => {
                            let next = Some(Head { history: history.renewed(self.token(token), with_copy), tag: *tag });
                            return Some(Client::Stepping { seen, next, ends: false });
                        }
                    }
                }
                let plan = self.plan(request, who, (&seen, token), judged);
                plan.map_or(Client::Ended, |(next, ends)| Client::Stepping { seen, next, ends })
            }
            Client::Stepping { seen, .. } if seen != self.head => Client::Idle,
            Client::Stepping { next, ends: false, .. } => {
                self.replace_head(next);
                self.detours += 1;
                Client::Idle
            }
            Client::Stepping { next, .. } => {
                self.replace_head(next);
                self.take_effect(request, who);
                Client::Ended
            }
            Client::Ended => return None,
        })
    }

    /// One trip of a read of the version `OLD`.
    fn read(&mut self) -> Option<Reader> {
        self.right_answers.insert(self.versions.get(&OLD).copied());
        let answer = match (&self.reader, &self.head) {
            (Reader::Idle, Some(head)) if head.history.current == OLD => Some(head.tag),
            (Reader::Idle, Some(head)) => return Some(Reader::HasHead(head.history.clone())),
            (Reader::HasHead(history), _) => match self.archived(history, OLD) {
                None => return Some(Reader::HasMissed(history.clone())),
                found => found,
            },
            (Reader::HasMissed(history), Some(head)) if history.may_have_promoted(&head.history) => {
                return Some(Reader::Idle);
            }
            (Reader::Idle | Reader::HasMissed(_), _) => None,
            (Reader::Answered { .. }, _) => return None,
        };
        Some(Reader::Answered { is_right: std::mem::take(&mut self.right_answers).contains(&answer) })
    }
}

impl Model for Versions {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (mut history, mut archive) = (History::unversioned(), BTreeMap::new());
        if !self.is_unversioned {
            history = history.pushed(Token { time: NEW.time, set: SETS[0] }, NEW.random, false);
            archive.insert(OLD, (2, Some(0)));
        }
        vec![State {
            versions: [(OLD, 0), (history.current, 0)].into(),
            head: Some(Head { history, tag: 0 }),
            moved_at: None,
            ballots: None,
            archive,
            closed: 0,
            detours: 0,
            clients: vec![Client::Idle; self.requests.len()],
            reader: Reader::Idle,
            right_answers: BTreeSet::new(),
            null: Some(OLD),
            has_lost_a_locked_version: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..self.requests.len()).map(Action::Client));
        actions.extend((self.requests.len() == 2).then_some(Action::Read));
        actions.extend(state.ballots.is_none().then_some(Action::Switch));
        if state.closed == 0 && state.moved_at.is_none() {
            actions.extend([Action::Collect, Action::Move]);
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let _broken = self.without.map(mutation::without);
        let mut state = before.clone();
        match action {
            Action::Client(who) => state.clients[who] = state.act(self.requests[who], who)?,
            Action::Read => state.reader = state.read()?,
            Action::Switch => state.ballots = Some((None, 0)),
            Action::Collect => {
                let token = state.head.as_ref().map_or(0, |head| head.history.token.time);
                let promised = state.ballots.map_or(0, |(_, promised)| promised);
                state.closed = state.archive.values().map(|(time, _)| *time).fold(token.max(promised), u64::max);
                state.archive.retain(|_, (_, content)| content.is_some());
            }
            // The new set's stamps owe nothing to the old one's. Of its copies, the head's has the least.
            Action::Move => {
                (state.moved_at, state.ballots) = (Some(0), state.ballots.map(|_| (None, 0)));
                state.archive.retain(|_, (_, content)| content.is_some());
                state.archive.values_mut().for_each(|(time, _)| *time = shard_move::above_copies(0).time);
            }
        }
        if matches!(state.reader, Reader::HasHead(_) | Reader::HasMissed(_)) {
            state.right_answers.insert(state.versions.get(&OLD).copied());
        }
        Some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.detours <= 3
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_right = |model: &Self, state: &State| {
            let _broken = model.without.map(mutation::without);
            // An entry that is no version keeps its blocks, so the head must still know of it.
            let is_known = |number| {
                let history = state.head.as_ref().map(|head| &head.history);
                history.is_some_and(|it| it.current == number || it.removed.contains(&number))
            };
            let mut live = state.archive.iter().filter(|(_, (_, content))| content.is_some());
            state.shown().into_iter().rev().eq(state.versions.clone())
                && live.all(|(number, _)| state.versions.contains_key(number) || is_known(*number))
                && !state.has_lost_a_locked_version
                && state.reader != Reader::Answered { is_right: false }
        };
        vec![
            Property::always(INVARIANT, is_right),
            Property::sometimes("all requests end", |_, state: &State| {
                state.clients.iter().all(|client| *client == Client::Ended)
            }),
        ]
    }
}

const INVARIANT: &str = "the key shows its versions, and keeps nothing else";

const PLAIN: &[Request] = {
    use Request::{Delete, Put, PutNull, Tag};
    &[Put, PutNull, Delete(NEW), Delete(OLD), Tag(OLD), Tag(NEW)]
};

const LOCKING: &[Request] = {
    use Request::{Delete, Hold, PutAndKeep, PutNull, Tag};
    &[Hold(OLD, true), Hold(NEW, true), PutAndKeep, Hold(OLD, false), PutNull, Delete(NEW), Delete(OLD), Tag(OLD)]
};

/// Every two of these requests beside the reader, and every three, on both kinds of key.
fn every_case(all: &'static [Request], without: Option<&'static str>) -> impl Iterator<Item = Versions> {
    let pairs = (0..all.len()).flat_map(|a| (a..all.len()).map(move |b| vec![a, b]));
    let triples = pairs.clone().flat_map(|pair| (pair[1]..all.len()).map(move |c| vec![pair[0], pair[1], c]));
    pairs.chain(triples).flat_map(move |indexes| {
        let requests: Vec<_> = indexes.into_iter().map(|index| all[index]).collect();
        [false, true].map(|is_unversioned| Versions { requests: requests.clone(), is_unversioned, without })
    })
}

fn check(requests: &'static [Request]) {
    let check = |model: Versions| {
        let checker = model.checker().spawn_dfs().join();
        checker.assert_properties();
        checker.unique_state_count()
    };
    println!("{} states", every_case(requests, None).map(check).sum::<usize>());
}

fn check_is_needed(requests: &'static [Request], rule: &'static str) {
    let found = every_case(requests, Some(rule)).find_map(|model| {
        let requests = model.requests.clone();
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([INVARIANT].into())).spawn_bfs().join();
        Some((requests, checker.discovery(INVARIANT)?.into_actions()))
    });
    println!("{rule}: {:?}", found.unwrap_or_else(|| panic!("nothing breaks without {rule}")));
}

#[test]
fn a_key_keeps_exactly_its_versions() {
    check(PLAIN);
}

#[test]
fn no_version_goes_while_it_is_locked() {
    check(LOCKING);
    check_is_needed(LOCKING, "removal_heeds_the_lock");
    check_is_needed(LOCKING, "null_version_heeds_the_lock");
}

#[test]
fn every_rule_of_versions_is_needed() {
    for rule in [
        "current_version_is_archived_first",
        "token_rises_with_every_step",
        "token_follows_the_heads_stamp",
        "token_stamps_each_entry_once",
        "token_is_good_in_one_set",
        "token_passes_the_copies_of_a_move",
        "step_completes_pending_writes",
        "renewal_carries_pending_writes",
        "promotion_removes_a_stray_copy",
        "null_version_replaces_the_last",
        "head_goes_after_its_archive",
        "archive_ends_below_the_head",
        "head_hides_removed_versions",
        "head_shows_its_amendment",
        "reader_follows_a_promotion",
    ] {
        check_is_needed(PLAIN, rule);
    }
}
