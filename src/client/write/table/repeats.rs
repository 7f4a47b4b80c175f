//! Noticing the rows of a load that overwrite earlier ones, of the same file or another.

use std::collections::HashMap;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;

/// How many rows are remembered, at least.
const REMEMBERED_ROWS: usize = 100_000;

#[derive(Default)]
pub struct Repeats {
    hasher: RandomState,
    /// By the hash of a row's series and time, the last chunk that had it. When `newer` is full, it replaces `older`.
    newer: HashMap<u64, u64, RandomState>,
    older: HashMap<u64, u64, RandomState>,
    chunks: u64,
    /// The hashes of the rows of the chunk that is being made, with their lines.
    pending: Vec<(u64, u64)>,
}

impl Repeats {
    pub fn add(&mut self, series: &[u8], time: i64, line: u64) {
        self.pending.push((self.hasher.hash_one((series, time)), line));
    }

    /// Reports the line of each row that overwrites one, and returns whether none of those was in the chunk before.
    /// In a loop of their own, the cache misses overlap.
    pub fn end_chunk(&mut self, mut report: impl FnMut(u64)) -> bool {
        let mut is_apart = true;
        self.newer.reserve(self.pending.len());
        for (hash, line) in self.pending.drain(..) {
            if let Some(chunk) =
                self.newer.insert(hash, self.chunks).or_else(|| self.older.get(&hash).copied())
            {
                report(line);
                is_apart &= chunk + 1 != self.chunks;
            }
        }
        if self.newer.len() >= REMEMBERED_ROWS {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.chunks += 1;
        is_apart
    }
}
