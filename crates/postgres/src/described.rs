//! How the named statements of this node's clients were last described. Only a cluster below the level at which nodes
//! ask each other goes by this, so it can go once no release before 0.9.0 is rolled from.
//!
//! A pooler runs a statement on connections that gave no description. If its client has named its parameters' types, nothing in
//! those messages says whether it goes by the statement's description or by a portal's, and a value can make the two differ.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Statements share so many places, each of which holds the latest.
const PLACES: usize = 1 << 14;

/// The hashes of those that were described as statements.
pub(crate) struct Described(Box<[AtomicU64]>);

impl Default for Described {
    fn default() -> Self {
        Self((0..PLACES).map(|_| AtomicU64::new(0)).collect())
    }
}

/// What is known of one.
pub(crate) struct Note<'a>(&'a AtomicU64, u64);

impl Described {
    pub fn of(&self, statement: impl Hash) -> Note<'_> {
        let mut hasher = DefaultHasher::new();
        statement.hash(&mut hasher);
        let hash = hasher.finish();
        Note(&self.0[hash as usize % PLACES], hash)
    }
}

impl Note<'_> {
    pub fn was_by_statement(&self) -> bool {
        self.0.load(Relaxed) == self.1
    }

    pub fn by_statement(&self) {
        self.0.store(self.1, Relaxed);
    }

    pub fn by_portal(&self) {
        _ = self.0.compare_exchange(self.1, 0, Relaxed, Relaxed);
    }
}
