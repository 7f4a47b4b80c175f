//! When names were last given up, so that a creation which was held up cannot bring back what was dropped meanwhile.
//!
//! Only upper bounds are kept, in a fixed number of buckets and in no checkpoint. One that is too high costs an asker a
//! round trip, so nodes need not agree on them.

use imbl::OrdMap;
use windlass_base::{DatabaseId, Sequence, TableId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::policy::family_of;

const BUCKETS: u64 = 4096;

/// What an entry gave up.
#[derive(Clone, Copy)]
pub(crate) enum Name<'a> {
    /// It stands for all of a database's policies, since those go with it.
    Database(&'a str),
    Table(DatabaseId, &'a str),
    AnyFieldOf(TableId),
    /// The nonces of another [`crate::audit::DEEDS_PER_TURN`] deeds.
    Deeds,
}

#[derive(Clone, Debug, Default, Eq)]
pub(crate) struct Freed {
    /// The checkpoint that the catalog began from. Any name may have been given up until then.
    floor: Sequence,
    buckets: OrdMap<u64, Sequence>,
}

impl PartialEq for Freed {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Name<'_> {
    fn bucket(self) -> u64 {
        let (text, seed) = match self {
            Self::Database(name) => (family_of(name), 0),
            Self::Table(database, name) => (name, database.0.into()),
            Self::AnyFieldOf(table) => ("", table.0.into()),
            Self::Deeds => return BUCKETS,
        };
        xxh3_64_with_seed(text.as_bytes(), seed) % BUCKETS
    }
}

impl Freed {
    pub fn unknown_until(floor: Sequence) -> Self {
        Self { floor, buckets: OrdMap::new() }
    }

    pub fn note(&mut self, name: Name<'_>, at: Sequence) {
        self.buckets.insert(name.bucket(), at);
    }

    /// False only if no entry after `seen` gave the name up.
    pub fn since(&self, name: Name<'_>, seen: Sequence) -> bool {
        *self.buckets.get(&name.bucket()).unwrap_or(&self.floor) > seen
    }
}
