//! The series that keepers have admitted, as far as one node remembers them.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use windlass_catalog::Database;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SeriesHash;

/// They take 16 MiB, for all databases together. One new series in a billion passes for a known one.
const SETS: usize = 1 << 20;
const WAYS: usize = 4;

pub(super) struct Known(Box<[[AtomicU32; WAYS]]>);

/// Those of one database, since anything was last taken out of it.
#[derive(Clone, Copy)]
pub(super) struct KnownOf<'a> {
    all: &'a Known,
    salt: u64,
}

impl Known {
    pub fn new() -> Self {
        Self((0..SETS).map(|_| Default::default()).collect())
    }

    pub fn of(&self, database: &Database) -> KnownOf<'_> {
        KnownOf { all: self, salt: xxh3_64_with_seed(&database.id.0.to_le_bytes(), database.invalidated.0) }
    }
}

impl<'a> KnownOf<'a> {
    /// The places of those that it does not have.
    pub fn lacking(self, hashes: &[SeriesHash]) -> Vec<u32> {
        // Without a branch, so that the misses of the cache overlap.
        let (mut places, mut count) = (vec![0; hashes.len()], 0);
        for (&hash, at) in hashes.iter().zip(0..) {
            let (set, print) = self.place(hash);
            places[count] = at;
            count += usize::from(!set.iter().fold(false, |has, way| has | (way.load(Relaxed) == print)));
        }
        places.truncate(count);
        places
    }

    /// The oldest of its set gives way.
    pub fn add(self, hash: SeriesHash) {
        let (set, print) = self.place(hash);
        let ways = set.each_ref().map(|way| way.load(Relaxed));
        if !ways.contains(&print) {
            set.iter()
                .zip([print].into_iter().chain(ways))
                .for_each(|(way, print)| way.store(print, Relaxed));
        }
    }

    #[inline]
    fn place(self, hash: SeriesHash) -> (&'a [AtomicU32; WAYS], u32) {
        let salted = hash.0 ^ self.salt;
        (&self.all.0[salted as usize % SETS], ((salted >> 32) as u32).max(1))
    }
}
