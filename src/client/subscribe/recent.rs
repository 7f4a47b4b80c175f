//! The latest points' values, to tell a message that comes again from one that would overwrite another.

use std::hash::{BuildHasher, Hash};

use foldhash::HashMap;
use foldhash::fast::FixedState;

/// At least so many are remembered.
const POINTS: usize = 500_000;

/// Hashes of points and of their values. The first map is the newer.
#[derive(Default)]
pub struct Recent([HashMap<u64, u64>; 2]);

impl Recent {
    /// Remembers these points' values, unless one of them has had another.
    pub fn admits(&mut self, values: impl Iterator<Item = (impl Hash, impl Hash)>) -> bool {
        let hasher = FixedState::default();
        let hashes =
            Vec::from_iter(values.map(|(point, value)| (hasher.hash_one(point), hasher.hash_one(value))));
        let differs = |(point, value): &(u64, u64)| {
            self.0.iter().any(|it| it.get(point).is_some_and(|had| had != value))
        };
        if hashes.iter().any(differs) {
            return false;
        }
        if self.0[0].len() >= POINTS {
            self.0 = [HashMap::default(), std::mem::take(&mut self.0[0])];
        }
        self.0[0].extend(hashes);
        true
    }
}
