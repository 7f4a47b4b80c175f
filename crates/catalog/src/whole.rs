//! The catalog with nothing left unloaded.

use windlass_base::{ClusterId, DecodeError, HashMap, Level};

use crate::{Catalog, Entry, Part, PartState, ReplayError};

/// The most records that [`WholeCatalog::apply_in_bulk`] holds back.
const MAX_PENDING_BYTES: usize = 64 << 20;

/// A plain replay, with every table in memory. Nodes never do this: it is the reference that checkpoints
/// and on-demand loading are checked against. After an error it is of no use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WholeCatalog {
    pub catalog: Catalog,
    /// Every table that exists, and the directory of every database that has had one.
    pub parts: HashMap<Part, PartState>,
    /// Records that `parts` lacks.
    pending: HashMap<Part, Vec<u8>>,
    pending_bytes: usize,
    databases_dropped: usize,
}

impl WholeCatalog {
    /// The state before entry 1.
    pub fn empty(cluster: ClusterId) -> Self {
        let (parts, pending) = Default::default();
        Self { catalog: Catalog::empty(cluster), parts, pending, pending_bytes: 0, databases_dropped: 0 }
    }

    /// Applies the next entry.
    pub fn apply(&mut self, entry: &Entry, supported: Level) -> Result<(), ReplayError> {
        self.apply_in_bulk(entry, supported)?;
        Ok(self.settle()?)
    }

    /// Applies the next entry, but may leave `parts` behind until [`Self::settle`]. In a long log a table's
    /// records lie far apart, and applying them together spares most of the cache misses.
    pub fn apply_in_bulk(&mut self, entry: &Entry, supported: Level) -> Result<(), ReplayError> {
        self.catalog = self.catalog.apply(entry, supported)?;
        entry.for_each_change(|part, range| {
            self.pending.entry(part).or_default().extend_from_slice(&entry.records[range])
        })?;
        self.pending_bytes += entry.records.len();
        if self.pending_bytes > MAX_PENDING_BYTES {
            self.settle()?;
        }
        Ok(())
    }

    /// Brings `parts` up to `catalog`.
    pub fn settle(&mut self) -> Result<(), DecodeError> {
        self.pending_bytes = 0;
        for (part, records) in std::mem::take(&mut self.pending) {
            let mut state = self.parts.remove(&part).unwrap_or_else(|| PartState::empty(part));
            state.apply([&records[..]], self.catalog.sequence)?;
            if part.may_exist_in(&self.catalog) && !matches!(state, PartState::Table(None)) {
                self.parts.insert(part, state);
            }
        }
        let dropped = self.catalog.next.database.0 as usize - 1 - self.catalog.databases.len();
        if dropped > std::mem::replace(&mut self.databases_dropped, dropped) {
            self.parts.retain(|part, _| part.may_exist_in(&self.catalog));
        }
        Ok(())
    }

    /// A part, which is empty if it does not exist.
    pub fn part(&self, part: Part) -> PartState {
        self.parts.get(&part).cloned().unwrap_or_else(|| PartState::empty(part))
    }
}
