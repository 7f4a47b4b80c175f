//! Guessing how far back the newest rows reach, or how far forward the oldest.
//!
//! Indexes and memtables know when rows are without any page being read. A scan for the newest N
//! rows takes from them the time of the Nth, runs as an ordinary scan from there on, and never
//! opens a segment that ends before it. If filters or overwrites leave fewer than N, it goes on
//! with a larger guess. A wrong guess costs time, never a row.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use windlass_scan::TimeRange;

use super::source::Source;
use crate::format::Chunk;

/// The times of the best rows seen so far.
pub struct Horizon {
    time: TimeRange,
    descending: bool,
    rows: usize,
    /// As [`Horizon::score`] gives them, the worst on top.
    best: BinaryHeap<Reverse<i64>>,
}

impl Horizon {
    /// For the first `rows` rows in `time`.
    pub fn new(time: TimeRange, descending: bool, rows: usize) -> Self {
        Self { time, descending, rows, best: BinaryHeap::new() }
    }

    /// Higher for a time that comes sooner in the result. Its own inverse.
    fn score(&self, time: i64) -> i64 {
        if self.descending { time } else { !time }
    }

    /// Sorts ranges so that the most promising comes first.
    pub fn promise(&self, time: TimeRange) -> Reverse<i64> {
        Reverse(self.score(time.min).max(self.score(time.max)))
    }

    /// False if this time is no better than `rows` others.
    pub fn offer(&mut self, time: i64) -> bool {
        let score = self.score(time);
        if self.best.len() >= self.rows && self.best.peek().is_some_and(|worst| worst.0 >= score) {
            return false;
        }
        if self.time.contains(time) {
            self.best.push(Reverse(score));
            if self.best.len() > self.rows {
                self.best.pop();
            }
        }
        true
    }

    /// Offers each series' best rows first. The other way round, every row would push out the one before.
    pub fn observe(&mut self, source: &Source) {
        let descending = self.descending;
        match source {
            Source::Memory { snapshot, series } => {
                for series in series {
                    if series.time().overlaps(self.near()) {
                        for block in best_first(snapshot.blocks(series), descending) {
                            best_first(block.times(), descending).all(|time| self.offer(time));
                        }
                    }
                }
            }
            Source::Stored { index, series, .. } => {
                for &series in series {
                    let chunks = &index.chunks[index.chunks_of(series as usize)];
                    best_first(chunks.iter(), descending).for_each(|chunk| self.observe_chunk(chunk));
                }
            }
        }
    }

    /// Irregular rows are taken to be evenly spaced too.
    fn observe_chunk(&mut self, chunk: &Chunk) {
        if chunk.time.overlaps(self.near()) {
            let (TimeRange { min, max }, descending, interval) =
                (chunk.time, self.descending, chunk.interval());
            let time = |row: u64| match descending {
                true => max.wrapping_sub_unsigned(row * interval),
                false => min.wrapping_add_unsigned(row * interval),
            };
            (0..u64::from(chunk.rows)).map(time).all(|time| self.offer(time));
        }
    }

    fn edge(&self) -> Option<i64> {
        self.best.peek().filter(|_| self.best.len() >= self.rows).map(|worst| self.score(worst.0))
    }

    /// The time that is thought to hold the rows. It only shrinks as more is observed.
    pub fn near(&self) -> TimeRange {
        match self.edge() {
            Some(min) if self.descending => TimeRange { min, ..self.time },
            Some(max) => TimeRange { max, ..self.time },
            None => self.time,
        }
    }

    /// The time that comes sooner in the result than all of `other`.
    pub fn before(&self, other: TimeRange) -> TimeRange {
        self.beside(other, self.descending)
    }

    /// The time that comes later in the result than all of `other`.
    pub fn after(&self, other: TimeRange) -> TimeRange {
        self.beside(other, !self.descending)
    }

    fn beside(&self, other: TimeRange, above: bool) -> TimeRange {
        let side = match above {
            true => other.max.checked_add(1).map(|min| TimeRange { min, max: i64::MAX }),
            false => other.min.checked_sub(1).map(|max| TimeRange { min: i64::MIN, max }),
        };
        side.map_or(TimeRange::EMPTY, |side| side.intersect(self.time))
    }
}

fn best_first<T>(
    mut rising: impl DoubleEndedIterator<Item = T>,
    descending: bool,
) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || if descending { rising.next_back() } else { rising.next() })
}
