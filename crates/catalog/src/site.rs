//! The sites of a cluster: which follow it, whether this one still takes writes, and where each took over.
//!
//! All sites share one log. The entry of a [`Promotion`] is the first that belongs to the new primary.

use std::fmt;

use bytes::Bytes;
use windlass_base::{DatabaseId, Level, Sequence, ShardId, StreamId, StreamPosition};

use crate::records::{CLOSURE, PROMOTION, STANDBY};
use crate::wire::{DecodeError, Reader, Wire};
use crate::{
    Blocker, Catalog, Entry, Member, NodeInfo, Record, RecordId, Records, Scope, wire_enum, wire_struct,
};

/// A bucket and its nodes. It is random, and a restored copy gets a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SiteId(pub u64);

/// A node of a site that is not the primary, and so no member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SiteNode {
    pub info: NodeInfo,
    pub level: Level,
}

/// A site that follows this one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Standby {
    pub site: SiteId,
    pub nodes: Vec<SiteNode>,
}

/// A change of the primary. Each is on record for good.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Promotion {
    /// The first has 1.
    pub term: u32,
    pub site: SiteId,
    /// The site that handed over and lost nothing, if one did.
    pub from: Option<SiteId>,
    /// The last entry that both sites have.
    pub after: Sequence,
    /// For each stream that was open then, the first slot that they do not share.
    pub ends: Vec<StreamPosition>,
    /// The new primary has every write that was acknowledged before this wall time.
    pub as_of: i64,
    /// Of some of its nodes.
    pub urls: Vec<String>,
}

/// Why a site takes neither writes nor orders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Closure {
    /// It is about to hand over. `nonce` is that of the switch.
    Yielded {
        to: SiteId,
        nonce: u64,
    },
    Superseded(Promotion),
}

/// The IDs that some catalogs have given out, of the kinds that are part of objects' keys.
///
/// A copy that a standby had begun may land after its promotion. So the new primary passes over every ID that such a copy
/// can name, and never looks at it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reach {
    pub(crate) next_database: DatabaseId,
    pub(crate) next_shard: ShardId,
    pub(crate) last_stream: StreamId,
    /// The last generation of each stream.
    pub(crate) generations: Vec<(StreamId, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SiteChange {
    /// Notes a standby, or its present nodes.
    Enrol(Standby),
    Forget(SiteId),
    Close(Closure),
    /// Ends the [`Closure::Yielded`] of this nonce, if it stands.
    Reopen(u64),
    /// Evicts every member and ends every generation. It must be the first change after [`Promotion::after`].
    Promote {
        promotion: Promotion,
        reach: Reach,
    },
    /// Forgets all other sites, as a restored copy must.
    Detach,
}

impl<'a> Wire<'a> for SiteId {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        u64::take(reader).map(Self)
    }
}

wire_struct!(SiteNode { info, level });
wire_struct!(Standby { site, nodes });
wire_struct!(Promotion { term, site, from, after, ends, as_of, urls });
wire_struct!(Reach { next_database, next_shard, last_stream, generations });
wire_enum!(Closure { 1 => Yielded { to, nonce }, 2 => Superseded(promotion) });
wire_enum!(SiteChange {
    1 => Enrol(standby),
    2 => Forget(site),
    3 => Close(closure),
    4 => Reopen(nonce),
    5 => Promote { promotion, reach },
    6 => Detach,
});

impl fmt::Display for SiteId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for Closure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Yielded { .. } => "this site is handing over to its standby",
            Self::Superseded(_) => "this site is superseded: its standby has been promoted",
        })
    }
}

/// Puts or, with no body, deletes one of this module's records.
pub(crate) fn record(id: RecordId, key: Vec<u8>, body: Option<Vec<u8>>) -> Record {
    let (tombstone, body) = (body.is_none(), Bytes::from(body.unwrap_or_default()));
    Record { id, skip_safe: id == PROMOTION, tombstone, scope: Scope::Cluster, key: key.into(), body }
}

impl SiteNode {
    pub fn of(member: &Member) -> Self {
        let Member { name, url, peer_address, version, level, .. } = member.clone();
        Self { info: NodeInfo { name, url, peer_address, version }, level }
    }
}

impl Standby {
    /// Enough to find the site by.
    pub fn some_urls(&self) -> Vec<String> {
        self.nodes.iter().take(5).map(|node| node.info.url.clone()).collect()
    }
}

impl Promotion {
    pub fn in_entry(entry: &Entry) -> Option<Self> {
        Self::decode(Records::new(&entry.records).flatten().find(|record| record.id == PROMOTION)?.body).ok()
    }
}

const FARTHEST_LOST_ID: u64 = 10_000;

impl Reach {
    pub(crate) fn generation_of(&self, stream: StreamId) -> u64 {
        self.generations.iter().find(|it| it.0 == stream).map_or(0, |it| it.1)
    }

    /// Whether it has an ID that `catalog` may yet give out, or a generation that this has not ended.
    pub(crate) fn passes(&self, catalog: &Catalog) -> bool {
        let is_open = |&(id, number): &_| catalog.stream(id).is_some_and(|it| it.current().number <= number);
        self.next_database > catalog.next.database
            || self.next_shard > catalog.next.shard
            || self.last_stream > catalog.streams.last
            || self.generations.iter().any(is_open)
    }

    /// Takes in the IDs of an object that entries after `catalog` have left. Those far beyond it are no node's.
    pub fn take_in(
        &mut self,
        catalog: &Catalog,
        ids: (Option<DatabaseId>, Option<ShardId>, Option<StreamId>),
    ) {
        let is_near = |id: u64, next: u64| id < next + FARTHEST_LOST_ID;
        if let Some(id) = ids.0.filter(|it| is_near(it.0.into(), catalog.next.database.0.into())) {
            self.next_database = self.next_database.max(DatabaseId(id.0 + 1));
        }
        if let Some(id) = ids.1.filter(|it| is_near(it.0.into(), catalog.next.shard.0.into())) {
            self.next_shard = self.next_shard.max(ShardId(id.0 + 1));
        }
        if let Some(id) = ids.2.filter(|it| is_near(it.0.into(), catalog.streams.last.0.into())) {
            self.last_stream = self.last_stream.max(id);
        }
    }

    /// The same for a generation of one of its streams.
    pub fn take_in_generation(&mut self, catalog: &Catalog, (stream, number): (StreamId, u64)) {
        let is_near =
            catalog.stream(stream).is_some_and(|it| number < it.current().number + FARTHEST_LOST_ID);
        if is_near && self.generation_of(stream) < number {
            self.generations.retain(|it| it.0 != stream);
            self.generations.push((stream, number));
        }
    }

    /// What this and `newer` reach, for a standby that has come as far as `shown`.
    #[must_use]
    pub fn with(&self, shown: Option<&Catalog>, newer: &Catalog) -> Self {
        let is_open = |id| newer.stream(id).or_else(|| shown?.stream(id)).is_some();
        let mut generations: Vec<_> = newer.streams().map(|it| (it.id, it.current().number)).collect();
        generations.extend(self.generations.iter().filter(|(id, _)| is_open(*id)));
        generations.sort_by_key(|&(id, number)| (id, std::cmp::Reverse(number)));
        generations.dedup_by_key(|(id, _)| *id);
        Self {
            next_database: self.next_database.max(newer.next.database),
            next_shard: self.next_shard.max(newer.next.shard),
            last_stream: self.last_stream.max(newer.streams.last),
            generations,
        }
    }
}

impl Catalog {
    pub fn standbys(&self) -> impl Iterator<Item = Standby> {
        self.attachments.of_type(STANDBY).filter_map(|record| Standby::decode(&record.body).ok())
    }

    pub fn standby(&self, site: SiteId) -> Option<Standby> {
        self.standbys().find(|it| it.site == site)
    }

    /// The binaries of all standbys, which count in the level's gate as the members' do.
    pub fn standby_binaries(&self) -> impl Iterator<Item = Blocker> {
        self.standbys().flat_map(|standby| standby.nodes).map(|SiteNode { info, level }| Blocker {
            name: format!("{} of the standby", info.name),
            version: info.version,
            level,
        })
    }

    pub fn closure(&self) -> Option<Closure> {
        Closure::decode(self.attachments.get(CLOSURE, Scope::Cluster, &[])?).ok()
    }

    pub fn is_superseded(&self) -> bool {
        matches!(self.closure(), Some(Closure::Superseded(_)))
    }

    /// Oldest first.
    pub fn promotions(&self) -> impl Iterator<Item = Promotion> {
        self.attachments.of_type(PROMOTION).filter_map(|record| Promotion::decode(&record.body).ok())
    }

    /// The first of another site's promotions that this catalog lacks, unless this one has had more of them.
    pub fn fork_from<'a>(&self, others: &'a [Promotion]) -> Option<&'a Promotion> {
        let own: Vec<_> = self.promotions().collect();
        others.iter().find(|it| !own.contains(it)).filter(|_| others.len() >= own.len())
    }

    /// How often the primary has changed.
    pub fn site_term(&self) -> u32 {
        self.attachments.of_type(PROMOTION).count() as u32
    }

    /// Whether no reader of this catalog or a later one wants a slot: it is trimmed, or beyond its generation's end.
    pub fn has_left_behind(&self, stream: StreamId, generation: u64, slot: u64) -> bool {
        match self.stream(stream) {
            Some(open) => open.is_trimmed(slot) || generation < open.generation_of(slot).number,
            None => self.has_closed(stream),
        }
    }

    pub fn has_closed(&self, stream: StreamId) -> bool {
        stream <= self.streams.last && self.stream(stream).is_none()
    }
}
