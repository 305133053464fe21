//! How many bytes of entries a replica asks of a source at once.
//!
//! The transport sends repair only as fast as the line's queue stays short, so members come first there. What is left
//! to do here is to ask for enough to fill a long, fast line, but never for more than a choked line or a slow disk
//! delivers within a second or so, nor for more than this node has memory for. The pages of a whole partition stay large
//! even so: each costs its source a seek, so small ones would only make a slow disk slower.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::{
    NodeId,
    mutation::{Limit, rule},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

use super::{Direction, Lines, Need, throttle::Throttle, waiting::Waiting};

pub const MAX_PAGE: usize = 256 << 10;
const MIN_PAGE: usize = 16 << 10;
/// The least page of a whole partition that comes over a line. Four seeks a second then carry what one source gets of a busy line.
pub(super) const MIN_COPIED_PAGE: Limit = Limit::new(64 << 10, MIN_PAGE);
/// So many of those fit into any window, so that the source reads one while another travels.
const LEAST_COPIED_PAGES: usize = 2;
/// Pages in a window, where they are not at their largest or smallest.
const PAGES_IN_FLIGHT: usize = 8;
const FIRST_WINDOW: usize = PAGES_IN_FLIGHT * MIN_PAGE;
/// Bytes asked for and not yet on disk, from all sources together: twice what 200 Mbit/s carry in 300 ms. This is all
/// the memory that a backlog takes.
const MAX_UNAPPLIED: usize = 16 << 20;
/// A page that takes this much longer than the fastest one has waited in a queue.
const TOLERATED: Duration = Duration::from_millis(500);
/// After this long without a page, what was known of a source is forgotten.
const STALE: Duration = Duration::from_secs(10);

/// The bytes that may be on their way from one source.
#[derive(Clone, Copy, Debug)]
struct Window {
    bytes: usize,
    in_flight: usize,
    fastest: Duration,
    least_page: usize,
    least: usize,
}

impl Window {
    fn new(least_page: usize, least_pages: usize) -> Self {
        let least = least_page * least_pages;
        Self { bytes: FIRST_WINDOW.max(least), in_flight: 0, fastest: Duration::MAX, least_page, least }
    }

    fn page(&self) -> usize {
        (self.bytes / PAGES_IN_FLIGHT).clamp(self.least_page, MAX_PAGE)
    }

    fn try_ask(&mut self, bytes: usize) -> bool {
        let fits = self.in_flight + bytes <= self.bytes;
        self.in_flight += if fits { bytes } else { 0 };
        fits
    }

    /// While pages come promptly a window that is in use doubles in each round trip, and while they are slow it halves.
    fn arrived(&mut self, bytes: usize, took: Duration) {
        self.fastest = self.fastest.min(took);
        if took > self.fastest + TOLERATED {
            self.bytes = self.bytes.saturating_sub(bytes / 2).max(self.least);
        } else if self.in_flight * 2 > self.bytes {
            self.bytes = (self.bytes + bytes).min(MAX_UNAPPLIED);
        }
    }
}

struct Source {
    /// With the time of its last use.
    window: Mutex<(Window, Instant)>,
    fetches: Waiting<Need>,
}

/// A source and a kind of need. Each has its own window, since a page keeps its place there while it
/// waits for the throttle.
type Flow = (NodeId, u8);

pub(super) struct Pacer {
    lines: Mutex<BTreeMap<Flow, Arc<Source>>>,
    unapplied: Semaphore,
}

impl Default for Pacer {
    fn default() -> Self {
        Self { lines: Mutex::default(), unapplied: Semaphore::new(MAX_UNAPPLIED) }
    }
}

/// Leave to fetch a page. Keep it until the page is on disk.
pub struct Page<'a> {
    /// The most that it may hold.
    pub bytes: usize,
    /// What it counts as until it has arrived.
    expected: usize,
    began: Instant,
    /// Until the page has arrived.
    line: Option<Arc<Source>>,
    memory: Option<SemaphorePermit<'a>>,
    /// The one that has been paid for the expected bytes.
    throttle: Option<&'a Throttle>,
}

impl Page<'_> {
    pub fn arrived(&mut self, len: usize) {
        self.throttle.take().inspect(|throttle| throttle.pay(len as f64 - self.expected as f64));
        if let Some(line) = &self.line {
            line.window.lock().0.arrived(self.expected, self.began.elapsed());
        }
        self.leave_line();
    }

    /// Nothing was asked for after all.
    pub fn give_back(mut self) {
        self.throttle.take().inspect(|throttle| throttle.pay(-(self.expected as f64)));
    }

    fn leave_line(&mut self) {
        if let Some(line) = self.line.take() {
            let (window, used) = &mut *line.window.lock();
            (window.in_flight, *used) = (window.in_flight - self.expected, Instant::now());
            line.fetches.wake_first();
        }
    }
}

impl Drop for Page<'_> {
    fn drop(&mut self) {
        self.leave_line();
    }
}

impl Lines {
    /// Waits until a page of at most `wanted` bytes may be fetched from `source`. Pages that are `expected` to come back
    /// nearly empty travel side by side.
    pub async fn admit_page(&self, source: NodeId, wanted: usize, expected: usize, need: Need) -> Page<'_> {
        let whole = match self.is_in_site(source) {
            true => Window::new(MAX_PAGE, 1),
            false => Window::new(MIN_COPIED_PAGE.get(), LEAST_COPIED_PAGES),
        };
        let (need, kind, first) = match need {
            Need::Join { .. } => (need, 0, whole),
            Need::Copy(_) => (need, 1, whole),
            Need::Help => (need, 2, whole),
            Need::Late(_) if rule("oldest_copy_comes_first") => (need, 3, Window::new(MIN_PAGE, 1)),
            Need::Late(_) => (Need::Late(Instant::now()), 3, Window::new(MIN_PAGE, 1)),
        };
        let line = self.pacer.line_to((source, kind), first);
        let mut page = self.pacer.turn(line, wanted, expected, need).await;
        if self.is_rationed() && !self.is_in_site(source) {
            let throttles = if matches!(need, Need::Late(_)) { &self.throttles } else { &self.moves };
            let throttle = &throttles[Direction::In as usize];
            throttle.turn(need, || self.cost_of_repair(page.expected as u32)).await;
            page.throttle = Some(throttle);
        }
        // Only now, or a backlog of late copies that waits for the line would keep the memory from a move.
        page.memory = self.pacer.unapplied.acquire_many(page.bytes as u32).await.ok();
        page.began = Instant::now();
        page
    }
}

impl Pacer {
    async fn turn(&self, line: Arc<Source>, wanted: usize, expected: usize, need: Need) -> Page<'_> {
        let ask = || {
            let (window, _) = &mut *line.window.lock();
            Some(wanted.min(window.page())).filter(|&bytes| window.try_ask(expected.min(bytes)))
        };
        let bytes = line.fetches.until(need, ask).await;
        let expected = expected.min(bytes);
        Page { bytes, expected, began: Instant::now(), line: Some(line.clone()), memory: None, throttle: None }
    }

    fn line_to(&self, source: Flow, first: Window) -> Arc<Source> {
        let mut lines = self.lines.lock();
        lines.retain(|_, line| Arc::strong_count(line) > 1 || line.window.lock().1.elapsed() < STALE);
        let new = || Source { window: Mutex::new((first, Instant::now())), fetches: Waiting::default() };
        lines.entry(source).or_insert_with(|| Arc::new(new())).clone()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const ROUND_TRIP: f64 = 0.3;

    /// Fetches for a minute over a line of this many bytes a second. Returns the share of the line that was used, and
    /// the seconds that the slowest page took.
    fn fetch_over(rate: f64) -> (f64, f64) {
        let (mut window, mut pages) = (Window::new(MIN_PAGE, 1), VecDeque::new());
        let (mut now, mut busy_until, mut fetched, mut slowest) = (0.0, 0.0f64, 0, 0.0f64);
        while now < 60.0 {
            while let Some(bytes) = Some(window.page()).filter(|&bytes| window.try_ask(bytes)) {
                busy_until = busy_until.max(now + ROUND_TRIP) + bytes as f64 / rate;
                pages.push_back((now, busy_until, bytes));
            }
            let (asked, arrived, bytes) = pages.pop_front().unwrap();
            window.arrived(bytes, Duration::from_secs_f64(arrived - asked));
            window.in_flight -= bytes;
            (now, fetched, slowest) = (arrived, fetched + bytes, slowest.max(arrived - asked));
        }
        (fetched as f64 / rate / now, slowest)
    }

    #[test]
    fn any_line_is_filled_and_no_page_waits_for_long() {
        for mbit in [0.5, 2.0, 20.0, 200.0] {
            let (used, slowest) = fetch_over(mbit * 1e6 / 8.0);
            assert!(used > 0.9 && slowest < 3.0, "{mbit} Mbit/s: {used} of the line, {slowest} s");
        }
    }

    #[test]
    fn late_pages_of_a_whole_partition_become_fewer_and_stay_large() {
        let mut window = Window::new(MIN_COPIED_PAGE.real, LEAST_COPIED_PAGES);
        window.arrived(window.page(), Duration::ZERO);
        (0..100).for_each(|_| window.arrived(window.page(), TOLERATED * 2));
        assert_eq!(window.page(), MIN_COPIED_PAGE.real);
        assert!(window.try_ask(MIN_COPIED_PAGE.real * LEAST_COPIED_PAGES) && !window.try_ask(1));
    }
}
