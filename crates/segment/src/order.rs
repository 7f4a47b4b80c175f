//! The order of a table's series.

use std::ops::RangeInclusive;

use windlass_batch::{PlaceBy, Places};

/// What a series sorts by: its place in some [`Order`], and its key.
pub type Rank<'a> = (u64, &'a [u8]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Order {
    /// As before the third format. Every series has the place 0.
    #[default]
    Key,
    /// As shards are cut, so that each shard's series are one run.
    Place(PlaceBy),
}

impl Order {
    #[inline]
    pub fn place(self, key: &[u8], hash: u64) -> u64 {
        match self {
            Self::Key => 0,
            Self::Place(by) => by.place_hashed(key, hash),
        }
    }

    /// The run outside of which `places` has no series.
    pub fn run_of(self, places: &Places) -> RangeInclusive<u64> {
        match self {
            Self::Key => 0..=u64::MAX,
            Self::Place(by) => places.run(by),
        }
    }
}
