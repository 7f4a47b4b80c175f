//! What a shard consists of: its [`Part`]s, and the logs that may hold more.
//!
//! A [`Manifest`] is a value. Its owner changes it by [`Edit`]s, a split takes a [`Manifest::project`]ion, and a
//! merge takes a [`Manifest::union`]. Neither copies any rows, because each part and each log says for which range
//! it counts. Without that, a merge would show again what one parent has overwritten or deleted in a segment
//! that the other still lists.
//!
//! This crate does no I/O. `windlass-shard` stores manifests, by compare-and-set.

mod edit;
mod format;
mod level;
mod lineage;
mod loan;
mod part;
mod volume;

pub use edit::{Edit, Outdated};
pub use format::FormatError;
pub use lineage::Inheritance;
pub use loan::Loan;
pub use part::{FileId, Part, Rank, Tier};
pub use volume::Volume;
use windlass_base::{DatabaseId, Epoch, Incarnation, Sequence, ShardId, StreamPosition};
use windlass_catalog::{Catalog, Order, Progress, Region, Shard, ShardRange};

/// One shard's contents. For any one series, parts and logs are in write order, and logs are later than parts.
#[derive(Clone, Debug, PartialEq)]
pub struct Manifest {
    pub shard: ShardId,
    /// Rises with each change, since an ETag may be a hash of the content.
    pub counter: u64,
    /// The shard was split or merged, and this never changes again.
    pub sealed: bool,
    /// The range that it speaks for. `None` in the first form, which cannot store that, nor any other range, a
    /// rank, `claims_since_flush` or `streamed`. With a range, it is stored in the second form.
    pub range: Option<ShardRange>,
    /// That of `range` and of `streamed`.
    pub order: Order,
    /// The epoch of the newest claim.
    pub claimed: Option<Epoch>,
    /// Several claims with no flush between them suggest that replaying the shard kills its owners.
    pub claims_since_flush: u32,
    /// By rising epoch.
    pub logs: Vec<Unflushed>,
    /// For each range, a place in its stream before which every row is in the parts. A range with no entry has
    /// flushed nothing from a stream.
    pub streamed: Vec<(ShardRange, StreamPosition)>,
    /// Rows that are in the parts though `streamed` has not come so far: those of each region before its place. The shards
    /// of an earlier order had flushed them.
    pub ahead: Vec<(Region, StreamPosition)>,
    /// By rising rank.
    pub parts: Vec<Part>,
}

/// The position of an object in one incarnation's WAL. The first is 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub u64);

impl Slot {
    pub const FIRST: Self = Self(1);

    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// A tenure whose WAL may hold writes that are in no part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unflushed {
    /// The shard that its batches name: an ancestor, if the tenure was inherited.
    pub shard: ShardId,
    pub epoch: Epoch,
    pub incarnation: Incarnation,
    /// No earlier slot matters.
    pub from: Slot,
    /// Set by the next claim: this slot and later ones are never replayed. An owner that has not heard of
    /// its tenure's end still puts batches, and those may have been sent after its successor acknowledged
    /// a write, below which a later replay would rank them.
    pub until: Option<Slot>,
    /// Its rows count only within this region. Only a merge or a new order narrows it.
    pub visible: Region,
}

impl Manifest {
    /// A shard with no rows, in the first form.
    pub fn empty(shard: ShardId) -> Self {
        Self {
            shard,
            counter: 0,
            sealed: false,
            range: None,
            order: Order::HASH,
            claimed: None,
            claims_since_flush: 0,
            logs: Vec::new(),
            streamed: Vec::new(),
            ahead: Vec::new(),
            parts: Vec::new(),
        }
    }

    /// Makes it speak for a shard's range.
    pub fn set_range(&mut self, shard: &Shard) {
        (self.range, self.order) = (Some(shard.range), shard.order.clone());
    }

    /// The place before which all its rows are in the parts.
    fn least_streamed(&self) -> StreamPosition {
        let cut = |left: Vec<ShardRange>, &(of, _): &(ShardRange, _)| {
            left.iter().flat_map(|it| it.without(of)).collect()
        };
        let is_covered = self.streamed.iter().fold(Vec::from_iter(self.range), cut).is_empty();
        self.streamed.iter().map(|it| it.1).min().filter(|_| is_covered).unwrap_or_default()
    }

    /// Whether no WAL of this epoch will ever be replayed into the shard again.
    pub fn is_past(&self, epoch: Epoch) -> bool {
        let all_logs = windlass_base::obeys("A WAL stays until every heir is past it");
        let oldest = if all_logs { self.logs.first() } else { self.logs.last() };
        self.claimed >= Some(epoch) && oldest.is_none_or(|oldest| oldest.epoch > epoch)
    }

    /// `None` until it has been claimed, as when a repair has just rebuilt it.
    pub fn progress(&self) -> Option<Progress> {
        let is_claims = |log: &Unflushed| Some(log.epoch) == self.claimed;
        let is_rebuilt = self.logs.last().is_some_and(|log| is_claims(log) && log.until.is_some());
        let oldest = self.logs.first().filter(|_| !is_rebuilt);
        let wal = oldest.map(|log| if is_claims(log) { log.from.0 } else { 0 });
        let contents = Some(self.contents());
        Some(Progress { claimed: self.claimed?, places: self.streamed.clone(), contents, wal })
    }

    /// As in [`Progress::contents`].
    pub fn contents(&self) -> u64 {
        // The IDs of sets are random.
        let ids =
            self.parts.iter().map(|it| it.summary.id.set.wrapping_mul(2 * u64::from(it.summary.id.part) + 1));
        ids.fold(0, u64::wrapping_add)
    }

    /// Keeps a rebuilt manifest that replays from before the note of tenure `noted` from passing for an old copy.
    ///
    /// The first form takes its claim from its last log, so it cannot go without one. It gets an empty log of that tenure
    /// that has an end. No owner writes that, since only a later claim ends a log, and every release replays nothing for it.
    pub fn mark_as_rebuilt(&mut self, noted: Epoch) {
        if let Some(last) = self.logs.last().cloned() {
            self.logs.push(Unflushed { epoch: noted, until: Some(last.from), ..last });
            self.claimed = Some(noted);
        }
    }

    /// Takes the places that `catalog` has noted, if only flushes with no rows have come since this copy.
    pub fn pass_empty_flushes(&mut self, catalog: &Catalog, database: DatabaseId) {
        if let Some((own, noted)) = self.progress().zip(catalog.progress(database, self.shard))
            && own.is_behind(&noted)
            && own.contents == noted.contents
            && self.range.is_some()
            && self.logs.is_empty()
        {
            self.streamed = noted.places;
        }
    }

    /// Whether it is an old copy, by a `catalog` from before it was read.
    pub fn is_outdated(&self, catalog: &Catalog, database: DatabaseId) -> bool {
        let noted = catalog.progress(database, self.shard);
        self.progress().zip(noted).is_some_and(|(own, noted)| own.is_behind(&noted))
    }

    /// The newest entry of the catalog under which it was claimed, or one of its parts written.
    pub fn newest_entry(&self) -> Sequence {
        self.parts.iter().map(Part::newest_stamp).fold(Sequence(self.claimed.unwrap_or_default().0), Ord::max)
    }

    /// The other shards whose segments or WALs it still needs, in order.
    pub fn inherits_from(&self) -> Vec<ShardId> {
        let named = self.parts.iter().flat_map(Part::writers).chain(self.logs.iter().map(|log| log.shard));
        let mut others: Vec<_> = named.filter(|&shard| shard != self.shard).collect();
        others.sort_unstable();
        others.dedup();
        others
    }
}
