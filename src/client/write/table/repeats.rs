//! Noticing the rows of a load that overwrite earlier ones, of the same file or another.

use std::collections::HashMap;
use std::hash::BuildHasher;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::TimestampNanosecondType;
use foldhash::fast::RandomState;

/// How many rows are remembered, at least.
const REMEMBERED_ROWS: usize = 100_000;
/// And how many batches. So many others may be in flight beside one.
const REMEMBERED_BATCHES: usize = 7;

#[derive(Default)]
pub struct Repeats {
    hasher: RandomState,
    /// By the hash of a row's series and time, the last batch that had it. When `newer` is full, it replaces `older`.
    newer: HashMap<u64, usize, RandomState>,
    older: HashMap<u64, usize, RandomState>,
    /// How many there have been, and how many had been when `newer` was begun.
    batches: usize,
    begun: usize,
}

impl Repeats {
    /// Reports each row that overwrites one. Returns how many of the latest batches are known to have none of those.
    /// The first column is the time, and the `tags` follow it.
    pub fn add(&mut self, rows: &RecordBatch, tags: usize, mut report: impl FnMut(usize)) -> usize {
        let times = rows.column(0).as_primitive::<TimestampNanosecondType>().values();
        let mut hashes = Vec::from_iter(times.iter().map(|time| self.hasher.hash_one(time)));
        for (field, values) in rows.schema_ref().fields().iter().zip(rows.columns()).skip(1).take(tags) {
            let name = self.hasher.hash_one(field.name());
            for (hash, value) in hashes.iter_mut().zip(values.as_string::<i32>()) {
                *hash ^=
                    value.filter(|it| !it.is_empty()).map_or(0, |value| self.hasher.hash_one((name, value)));
            }
        }
        let mut apart = REMEMBERED_BATCHES;
        self.newer.reserve(hashes.len());
        // In a loop of their own, the cache misses overlap.
        for (row, hash) in hashes.into_iter().enumerate() {
            if let Some(batch) =
                self.newer.insert(hash, self.batches).or_else(|| self.older.get(&hash).copied())
            {
                report(row);
                apart = apart.min((self.batches - batch).wrapping_sub(1));
            }
        }
        self.batches += 1;
        if self.newer.len() >= REMEMBERED_ROWS && self.batches - self.begun >= REMEMBERED_BATCHES {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
            self.begun = self.batches;
        }
        apart
    }
}
