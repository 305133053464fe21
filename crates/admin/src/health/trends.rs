//! The whole cluster's waits over a day, and when its room runs out, from every node's [history](super::history).
//!
//! One node of each site asks the others there and adds up their counts, so a day crosses each line once. Percentiles
//! are taken only of the sum. Nothing is sent while nobody looks.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{Date, Layout, NodeId, Site, record};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::history::{Day, Growth, INTERVAL_SECONDS, INTERVALS_KEPT};
use crate::{
    Admin,
    api::{Room, Trends},
};

/// However many look, a node asks this seldom.
const SHARED_FOR: Duration = Duration::from_secs(5);
const LAN_TIMEOUT: Duration = Duration::from_secs(1);
/// A day is some 20 kB, and gives way to members' traffic.
const WAN_TIMEOUT: Duration = Duration::from_secs(6);
const REPLICAS: u64 = 3;
const DAY_SECONDS: f64 = 24.0 * 3600.0;

record!(const QUESTION: Question = "question about trends");
record!(const ANSWER: Answer = "answer about trends");

#[derive(Serialize, Deserialize)]
enum Question {
    OfNode,
    OfSite,
}

#[derive(Default, Serialize, Deserialize)]
struct Answer {
    day: Day,
    disks: BTreeMap<NodeId, Fullness>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Fullness {
    used: u64,
    /// What both its capacity and its disks still allow.
    free: u64,
    growth: Option<Growth>,
}

impl FromIterator<Answer> for Answer {
    fn from_iter<T: IntoIterator<Item = Answer>>(answers: T) -> Self {
        let mut sum = Self::default();
        for Answer { day, disks } in answers {
            day.iter().for_each(|(&interval, requests)| sum.day.entry(interval).or_default().add(requests));
            sum.disks.extend(disks);
        }
        sum
    }
}

impl Admin {
    pub(crate) async fn answer_about_trends(self: Arc<Self>, question: Bytes) -> Option<Bytes> {
        Some(ANSWER.encode(&match QUESTION.decode(&question).ok()? {
            Question::OfNode => self.own_trends(),
            Question::OfSite => self.trends_of_site().await,
        }))
    }

    fn own_trends(&self) -> Answer {
        let (room, history) = (self.cluster.room(), self.history.lock());
        let growth = history.growth(self.cluster.now(), room.used());
        let fullness = Fullness { used: room.used(), free: room.for_blocks(), growth };
        Answer { day: history.day.clone(), disks: [(self.cluster.id(), fullness)].into() }
    }

    async fn trends_of_site(&self) -> Answer {
        let mates = self.cluster.site_mates().into_iter().filter(|&mate| self.cluster.is_up(mate));
        let answers = join_all(mates.map(|mate| self.ask_about_trends(mate, Question::OfNode, LAN_TIMEOUT))).await;
        answers.into_iter().flatten().chain([self.own_trends()]).collect()
    }

    /// A node of an older release gives no answer.
    async fn ask_about_trends(&self, node: NodeId, question: Question, limit: Duration) -> Option<Answer> {
        let answer = timeout(limit, self.cluster.call_admin(node, QUESTION.encode(&question))).await.ok()??;
        ANSWER.decode(&answer).ok()
    }

    pub(crate) async fn trends(&self) -> Trends {
        let mut shared = self.shared_trends.lock().await;
        if let Some((_, trends)) = shared.as_ref().filter(|(at, _)| at.elapsed() < SHARED_FOR) {
            return trends.clone();
        }
        let (nodes, here) = (self.cluster.nodes(), self.cluster.site());
        let up = nodes.iter().filter(|node| self.cluster.is_up(node.id));
        let mut relays: BTreeMap<&Site, NodeId> = up.map(|node| (&node.site, node.id)).collect();
        relays.insert(here, self.cluster.id());
        let ask = |relay| self.ask_about_trends(relay, Question::OfSite, WAN_TIMEOUT);
        let Answer { day, disks } = join_all(relays.into_values().map(ask)).await.into_iter().flatten().collect();
        let trends = Trends {
            nodes_heard: disks.len(),
            day: samples(&day, self.cluster.now()),
            room: self.cluster.layout().and_then(|layout| room(&layout, &disks)),
        };
        shared.insert((Instant::now(), trends)).1.clone()
    }
}

fn samples(day: &Day, now: Date) -> Vec<crate::api::Sample> {
    let present = now.seconds() / INTERVAL_SECONDS;
    let kept = day.range((present + 1).saturating_sub(INTERVALS_KEPT)..=present);
    kept.map(|(interval, requests)| {
        let start = interval * INTERVAL_SECONDS;
        let end = now.seconds().clamp(start + 1, start + INTERVAL_SECONDS);
        requests.sample(end, (end - start) as f64)
    })
    .collect()
}

/// All in bytes of members' data, which is stored three times. Nodes that did not answer are taken to be like the rest.
fn room(layout: &Layout, disks: &BTreeMap<NodeId, Fullness>) -> Option<Room> {
    let (held, partitions) = (layout.replicas_held(), layout.placements.len() as f64);
    let heard = || disks.iter().filter_map(|(id, disk)| Some((f64::from(*held.get(id).filter(|&&it| it > 0)?), disk)));
    let replicas: f64 = heard().map(|(replicas, _)| replicas).reduce(|a, b| a + b)?;
    let stored = (heard().map(|(_, disk)| disk.used as f64).sum::<f64>() / replicas * partitions) as u64;

    let mut sites = BTreeMap::<&Site, u64>::new();
    for node in &layout.nodes {
        let free = sites.entry(&node.site).or_default();
        *free = free.saturating_add(disks.get(&node.id).map_or(node.capacity, |disk| disk.free));
    }
    let usable = layout.usable_capacity();
    let left = usable.saturating_sub(stored).min(in_three_sites(sites.into_values().collect()));

    // Each node counts for as long as it has watched.
    let growths = || heard().filter_map(|(replicas, disk)| Some((replicas, disk.growth?)));
    let watched = growths().map(|(replicas, it)| replicas * it.seconds.max(1) as f64).reduce(|a, b| a + b);
    let pace = watched.map(|watched| growths().map(|(_, it)| it.bytes as f64).sum::<f64>() / watched * partitions);
    Some(Room {
        usable,
        stored,
        left,
        growth_per_day: pace.map(|pace| (pace * DAY_SECONDS) as i64),
        watched_seconds: growths().map(|(_, it)| it.seconds).max(),
        seconds_until_full: pace.filter(|&pace| pace > 0.0).map(|pace| (left as f64 / pace) as u64),
    })
}

/// The most that fits with each copy in another site. A site that could take more than one copy takes just one.
fn in_three_sites(mut free: Vec<u64>) -> u64 {
    free.sort_by(|a, b| b.cmp(a));
    let without_largest = |count: u64| free.iter().skip(count as usize).fold(0u64, |sum, &it| sum.saturating_add(it));
    (0..REPLICAS).map(|count| without_largest(count) / (REPLICAS - count)).min().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use cobble_model::{Epoch, LayoutNode, Placement};

    use super::*;

    const GB: u64 = 1_000_000_000;

    /// Three sites of 1,000 GB. Each node that answers has used and free GB, and has grown by some GB in a day.
    fn room_with(nodes: [Option<(u64, u64, i64)>; 3]) -> Room {
        let ids = [0, 1, 2].map(|number| NodeId([number; 32]));
        let node = |id: NodeId| LayoutNode { id, site: id.to_string().as_str().into(), capacity: 1000 * GB };
        let placements = vec![Placement::settled(Epoch(1), ids); 4];
        let layout = Layout { nodes: ids.map(node).into(), placements, ..Layout::default() };
        let disk = |(used, free, grown): (u64, u64, i64)| {
            let growth = Some(Growth { bytes: grown * GB.cast_signed(), seconds: 24 * 3600 });
            Fullness { used: used * GB, free: free * GB, growth }
        };
        room(&layout, &ids.into_iter().zip(nodes).filter_map(|(id, it)| Some((id, disk(it?)))).collect()).unwrap()
    }

    fn days_left(room: Room) -> Option<u64> {
        room.seconds_until_full.map(|seconds| (seconds as f64 / DAY_SECONDS).round() as u64)
    }

    #[test]
    fn a_byte_counts_once_and_an_absent_site_changes_nothing() {
        let node = Some((400, 600, 10));
        for room in [room_with([node; 3]), room_with([node, node, None])] {
            assert_eq!((room.usable, room.stored, room.left), (1000 * GB, 400 * GB, 600 * GB));
            assert_eq!(days_left(room), Some(60));
        }
    }

    #[test]
    fn the_busiest_node_counts_in_full_and_a_shrinking_store_never_fills() {
        assert_eq!(days_left(room_with([Some((400, 600, 5)), Some((400, 600, 20)), Some((400, 600, 5))])), Some(60));
        assert_eq!(days_left(room_with([Some((400, 600, -1)); 3])), None);
    }

    #[test]
    fn a_disk_that_is_smaller_than_its_capacity_is_the_limit() {
        assert_eq!(room_with([Some((400, 600, 0)), Some((400, 50, 0)), Some((400, 600, 0))]).left, 50 * GB);
        assert_eq!([vec![9, 9], vec![90, 3, 3, 4], vec![6; 4]].map(in_three_sites), [0, 5, 8]);
    }
}
