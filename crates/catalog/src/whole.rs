//! The catalog with nothing left unloaded.

use windlass_base::{ClusterId, DecodeError, HashMap, Level};

use crate::{Catalog, Entry, Part, PartState, ReplayError};

/// A plain replay, with every table in memory. Nodes never do this: it is the reference that checkpoints
/// and on-demand loading are checked against.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WholeCatalog {
    pub catalog: Catalog,
    /// Every table that exists, and the directory of every database that has had one.
    pub parts: HashMap<Part, PartState>,
}

impl WholeCatalog {
    /// The state before entry 1.
    pub fn empty(cluster: ClusterId) -> Self {
        Self { catalog: Catalog::empty(cluster), parts: HashMap::default() }
    }

    /// Applies the next entry. After an error the state is of no use.
    pub fn apply(&mut self, entry: &Entry, supported: Level) -> Result<(), ReplayError> {
        let after = self.catalog.apply(entry, supported)?;
        let mut applied = Ok::<_, DecodeError>(());
        entry.for_each_change(|part, range| {
            let state = self.parts.entry(part).or_insert_with(|| PartState::empty(part));
            applied = applied.and_then(|()| state.apply([&entry.records[range]], entry.sequence));
            if matches!(state, PartState::Table(None)) {
                self.parts.remove(&part);
            }
        })?;
        if after.databases_dropped() > self.catalog.databases_dropped() {
            self.parts.retain(|part, _| part.may_exist_in(&after));
        }
        self.catalog = after;
        Ok(applied?)
    }

    /// A part, which is empty if it does not exist.
    pub fn part(&self, part: Part) -> PartState {
        self.parts.get(&part).cloned().unwrap_or_else(|| PartState::empty(part))
    }
}

impl Catalog {
    fn databases_dropped(&self) -> usize {
        self.next.database.0 as usize - 1 - self.databases.len()
    }
}
