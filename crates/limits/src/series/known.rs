//! The series that one node has saved, and knows to be stored still.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use windlass_catalog::Database;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{ENDING_WITHIN, Edition, SeriesHash, UNDER_WAY_FOR};

/// They take 16 MiB, for all databases together. One new series in a billion passes for a known one.
const SETS: usize = 1 << 20;
const WAYS: usize = 4;
/// The longest term in a database whose rows expire.
const TERM_NANOS: i64 = 1_200_000_000_000;

pub(super) struct Known {
    sets: Box<[[AtomicU32; WAYS]]>,
    /// So that the terms of different nodes do not end together.
    phase: i64,
}

/// What is known of one database holds for one term, which ends with its edition at the latest.
#[derive(Clone, Copy)]
pub(super) struct Term {
    salt: u64,
    ends_at: Option<i64>,
}

impl Term {
    /// Whether a row that expires then is not yet ending at the last write of this term.
    pub fn ends_before(self, expires_at: i64) -> bool {
        self.ends_at.is_none_or(|it| {
            it.saturating_add((UNDER_WAY_FOR + ENDING_WITHIN).as_nanos() as i64) < expires_at
        })
    }
}

impl Known {
    pub fn new(random: u64) -> Self {
        Self {
            sets: (0..SETS).map(|_| Default::default()).collect(),
            phase: (random % TERM_NANOS as u64) as i64,
        }
    }

    pub fn term(&self, database: &Database, now: i64) -> Term {
        let expires = database.shortest_retention().is_some() || database.shortenings().next().is_some();
        let ends_at = expires.then(|| now + TERM_NANOS - (now + self.phase).rem_euclid(TERM_NANOS));
        Term {
            salt: xxh3_64_with_seed(&ends_at.unwrap_or(0).to_le_bytes(), Edition::of(database).0),
            ends_at,
        }
    }

    /// The places of those that it does not have.
    pub fn lacking(&self, term: Term, hashes: &[SeriesHash]) -> Vec<u32> {
        // Without a branch, so that the misses of the cache overlap.
        let (mut places, mut count) = (vec![0; hashes.len()], 0);
        for (&hash, at) in hashes.iter().zip(0..) {
            let (set, print) = self.place(term, hash);
            places[count] = at;
            count += usize::from(!set.iter().fold(false, |has, way| has | (way.load(Relaxed) == print)));
        }
        places.truncate(count);
        places
    }

    /// The oldest of its set gives way.
    pub fn add(&self, term: Term, hash: SeriesHash) {
        let (set, print) = self.place(term, hash);
        let ways = set.each_ref().map(|way| way.load(Relaxed));
        if !ways.contains(&print) {
            set.iter()
                .zip([print].into_iter().chain(ways))
                .for_each(|(way, print)| way.store(print, Relaxed));
        }
    }

    #[inline]
    fn place(&self, term: Term, hash: SeriesHash) -> (&[AtomicU32; WAYS], u32) {
        let salted = hash.0 ^ term.salt;
        (&self.sets[salted as usize % SETS], ((salted >> 32) as u32).max(1))
    }
}
