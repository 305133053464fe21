//! What a node is told when it starts.

use std::time::Duration;

use bytesize::ByteSize;
use cobble_model::{Format, NodeId, Site};

use crate::{Contact, Generation, Token, TrustList, delays::InForce};

#[derive(Clone, Debug)]
pub struct Settings {
    pub id: NodeId,
    pub site: Site,
    /// In bytes.
    pub capacity: u64,
    pub origin: Origin,
    /// The latest trust list that this node's operator has accepted.
    pub trust_list: Option<TrustList>,
    /// Nodes remembered outside the store, through which a node with an empty disk finds its cluster again.
    pub known: Vec<Contact>,
    /// A number that stays the same from start to start, unless the node's folder has been copied or restored.
    pub lineage: u64,
    /// The format on the folder's label. The store has no older one, whatever damage it has met.
    pub labelled_format: Format,
    pub tuning: Tuning,
}

impl Settings {
    pub(crate) fn generation(&self) -> Generation {
        self.origin.generation(self.trust_list.as_ref())
    }

    pub(crate) fn of_table(&self) -> cobble_table::Settings {
        let Tuning { collection_delay, quiet_after, row_scrub_interval, least_read_time, .. } = self.tuning;
        cobble_table::Settings {
            partitions: self.origin.partitions,
            has_served: !self.known.is_empty(),
            lineage: self.lineage,
            collection_delay,
            quiet_after,
            row_scrub_interval,
            least_read_time,
            gateway_cache: self.tuning.gateway_cache.0,
        }
    }

    pub(crate) fn of_blocks(&self, delays: &InForce) -> cobble_blocks::Settings {
        let Tuning { collection_delay, block_scrub_interval, .. } = self.tuning;
        cobble_blocks::Settings { collection_delay, block_scrub_interval, stand_in_after: delays.stand_in_after() }
    }
}

/// The cluster that a node belongs to.
#[derive(Clone, Debug)]
pub struct Origin {
    /// Drawn at random by the founder.
    pub cluster: u64,
    pub partitions: u16,
    /// `None` on the founder.
    pub token: Option<Token>,
}

impl Origin {
    /// The generation of the node's trust list, or else the one that it was invited into.
    pub fn generation(&self, trust_list: Option<&TrustList>) -> Generation {
        trust_list.map(TrustList::generation).or(self.token.as_ref().map(|token| token.generation)).unwrap_or_default()
    }
}

const DAY: Duration = Duration::from_secs(24 * 3600);

/// Delays that trade promptness against work, and sizes that trade memory against it. No answer's correctness depends on any of them.
#[serde_with::apply(Duration => #[serde(deserialize_with = "crate::delays::deserialize")])]
#[derive(Clone, Debug, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How long a closed watermark is announced before it is enforced.
    pub collection_delay: Duration,
    /// How long after its last write a key takes writes in one trip again. With `None`, every write takes two.
    pub quiet_after: Option<Duration>,
    /// How long a node is silent before others stand in for it. They copy its entries, and leave its blocks for later.
    pub stand_in_after: Duration,
    /// The same for the nodes of a site that has several, of which none answers.
    pub stand_in_for_site_after: Duration,
    /// How long a node stays dead before the others take over its partitions for good, with their blocks.
    pub replace_node_after: Duration,
    /// The same for the nodes of a site in which none answers.
    pub replace_site_after: Duration,
    /// How long a node's disks stay shrunk before it takes a smaller share.
    pub shrink_after: Duration,
    /// A change of the layout that moves this many entries, or a tenth of them under load, has them copied first and hands
    /// over a few partitions at a time. A smaller one is over sooner if all its partitions move at once.
    pub copy_first_from: u64,
    /// How long trouble with a node or a disk lasts before its site's contact is told.
    pub contact_after: Duration,
    /// How often all of a node's rows are read and checked.
    pub row_scrub_interval: Duration,
    /// The same for its blocks.
    pub block_scrub_interval: Duration,
    /// Others are told that a read from this node's disk takes at least this long. They then divide the keys between
    /// the replicas' caches as for a spinning disk, which the lab needs while it warms them on a disk that it has sped
    /// up. With the keys divided, two or three reads in ten missed the caches, in place of four
    /// (`journal/decisions/old-desktops.md`). What this setting alone gains was not measured. It is off, at zero, since
    /// a real disk reports its own time. Turn it on only in the lab.
    pub least_read_time: Duration,
    /// The most memory in which a replica keeps small objects. It is unset, so that they get most of the memory that the
    /// node plans for caches. A limit only adds seeks. Set one to make a small store miss as often as a full one, as the
    /// lab does (`journal/decisions/cobblenet.md`).
    pub value_cache: Option<ByteSize>,
    /// The memory in which a node keeps the small objects that its own clients have read.
    pub gateway_cache: ByteSize,
    /// The least size of a log or a sorted file in `meta/`, up to the 64 MiB that they have in a full store. It is zero,
    /// so that a small store takes little room. Raise it to make a small store sort its log as seldom as a full one, as
    /// the lab does (`journal/decisions/cobblenet.md`).
    pub least_file_size: ByteSize,
    /// Keeps the places of bodies in a table in memory, however small the store is. On a full node that table saves a seek
    /// for each read of a body (`journal/decisions/full-node.md`). It is off, since a node makes the table by itself once its
    /// index outgrows the page cache, and until then it only costs memory. Turn it on to test a small store as a full one.
    pub always_place_table: bool,
    /// How long every node must have run a release before the cluster switches to its format.
    pub switch_format_after: Duration,
    /// How long a node that has restarted into a new release must be well before the next restarts.
    pub well_after: Duration,
    /// Makes this node behave as a release that reads no newer format, which holds the switch back.
    pub newest_format: Format,
}

impl Tuning {
    /// The setting, within what this release can do.
    pub fn newest_format(&self) -> Format {
        self.newest_format.clamp(Format::OLDEST, Format::NEWEST)
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            collection_delay: Duration::from_secs(3600),
            quiet_after: Some(Duration::from_secs(1)),
            stand_in_after: Duration::from_secs(15 * 60),
            stand_in_for_site_after: DAY / 2,
            replace_node_after: 3 * DAY,
            replace_site_after: 14 * DAY,
            shrink_after: DAY,
            copy_first_from: 250_000,
            contact_after: Duration::from_secs(10 * 60),
            row_scrub_interval: 7 * DAY,
            block_scrub_interval: 30 * DAY,
            least_read_time: Duration::ZERO,
            value_cache: None,
            gateway_cache: ByteSize::mib(32),
            least_file_size: ByteSize(0),
            always_place_table: false,
            switch_format_after: DAY,
            well_after: Duration::from_secs(60),
            newest_format: Format::NEWEST,
        }
    }
}
