//! The entries that wait for the file, and which of them give way.

use std::time::Instant;

use super::{Entry, Outcome};

/// At 5,000 queries a second, the first lasts a few seconds. The rest is for changes.
const ROOM_BYTES: [usize; 2] = [16 << 20, 24 << 20];
/// Long queries are shortened once so much waits, so that they crowd out no entry.
const ROOM_FOR_LONG_BYTES: usize = 8 << 20;
/// Anybody can cause refusals, so they are kept from filling the disk. Those of a quiet time are saved up.
const REFUSALS_PER_SECOND: f64 = 100.0;
const REFUSALS_SAVED_UP: f64 = 10_000.0;

pub(super) struct Queue {
    entries: Vec<Entry>,
    bytes: usize,
    has_precious: bool,
    /// How many more refusals are taken, as of when.
    refusals: (f64, Instant),
    /// All, and the refusals and the precious ones among them.
    dropped: [u64; 3],
}

impl Queue {
    pub fn new(now: Instant) -> Self {
        let refusals = (REFUSALS_SAVED_UP, now);
        Self { entries: Vec::new(), bytes: 0, has_precious: false, refusals, dropped: [0; 3] }
    }

    /// Whether it had room.
    pub fn push(&mut self, mut entry: Entry, now: Instant) -> bool {
        if self.bytes + entry.bytes() > ROOM_FOR_LONG_BYTES {
            entry.shorten();
        }
        let (bytes, is_precious) = (self.bytes + entry.bytes(), entry.is_precious());
        let is_refusal = entry.outcome == Outcome::Refused;
        if bytes > ROOM_BYTES[usize::from(is_precious)] || is_refusal && !self.takes_refusal(now) {
            let counts = [true, is_refusal, is_precious].map(u64::from);
            self.dropped = [0, 1, 2].map(|at| self.dropped[at] + counts[at]);
            return false;
        }
        (self.bytes, self.has_precious) = (bytes, self.has_precious || is_precious);
        self.entries.push(entry);
        true
    }

    fn takes_refusal(&mut self, now: Instant) -> bool {
        let (left, since) = self.refusals;
        let earned = now.saturating_duration_since(since).as_secs_f64() * REFUSALS_PER_SECOND;
        let left = (left + earned).min(REFUSALS_SAVED_UP);
        self.refusals = (if left >= 1.0 { left - 1.0 } else { left }, now.max(since));
        left >= 1.0
    }

    pub fn has_precious(&self) -> bool {
        self.has_precious
    }

    pub fn take(&mut self) -> Vec<Entry> {
        (self.bytes, self.has_precious) = (0, false);
        std::mem::take(&mut self.entries)
    }

    /// The entry that counts those which were dropped since the last such.
    pub fn take_drops(&mut self) -> Option<Entry> {
        let counts = std::mem::take(&mut self.dropped);
        let figures =
            ["dropped", "dropped_refusals", "dropped_changes"].into_iter().zip(counts.map(Into::into));
        (counts[0] > 0).then(|| Entry {
            outcome: Outcome::Failed,
            figures: figures.collect(),
            ..Entry::of_log("drop entries")
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Activity;

    #[test]
    fn neither_refusals_nor_reads_crowd_out_a_change_and_each_that_is_dropped_is_counted() {
        let (now, entry) = (Instant::now(), |kind, outcome| Entry { kind, outcome, ..Entry::default() });
        let mut queue = Queue::new(now);
        let mut taken = |count: usize, kind, outcome, now| {
            (0..count).filter(|_| queue.push(entry(kind, outcome), now)).count()
        };
        assert_eq!(taken(50_000, Activity::Change, Outcome::Refused, now), 10_000);
        assert_eq!(taken(500, Activity::Read, Outcome::Refused, now + Duration::from_secs(2)), 200);
        let reads = taken(100_000, Activity::Read, Outcome::Ok, now);
        assert!((20_000..100_000).contains(&reads), "{reads}");
        assert_eq!(taken(1000, Activity::Change, Outcome::Ok, now), 1000);
        let figures = queue.take_drops().unwrap().figures;
        assert_eq!(figures["dropped"], 40_300 + 100_000 - reads);
        assert_eq!((&figures["dropped_refusals"], &figures["dropped_changes"]), (&40_300.into(), &0.into()));
        assert_eq!((queue.take().len(), queue.take_drops().is_none()), (11_200 + reads, true));
    }

    #[test]
    fn long_queries_are_shortened_before_any_entry_is_dropped() {
        let (now, long) = (Instant::now(), Entry { query: "a ".repeat(500_000), ..Entry::default() });
        let mut queue = Queue::new(now);
        assert!((0..100).all(|_| queue.push(long.clone(), now)));
        let entries = queue.take();
        assert_eq!(entries[0].query, long.query);
        assert_eq!(entries[99].figures["query_bytes"], 1_000_000);
    }
}
