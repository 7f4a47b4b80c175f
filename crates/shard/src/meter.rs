//! How hot a shard is, and where to split it.

use std::time::Duration;

use tokio::time::Instant;
use windlass_base::Env;
use windlass_batch::Rows;
use windlass_catalog::Position;

/// The rate forgets a burst in about this long. Agents send every 10 s, which must look steady.
const RATE_MEMORY: Duration = Duration::from_secs(20);
/// A younger meter would mistake one of those batches for a high rate.
const SHORTEST_WINDOW: Duration = Duration::from_secs(10);
/// One row in about this many bytes is sampled, so the samples span the last 16 MiB or so.
const SAMPLE_STRIDE: u64 = 32 << 10;
const MAX_SAMPLES: usize = 512;
const MIN_SAMPLES: usize = 16;
/// The rate is still high for a while after a bulk load, when a split would only slow queries.
const PAUSE: Duration = Duration::from_secs(2);
/// A split falls between two tables if that leaves each side at least this share of the load.
const FAIR_SHARE: f64 = 0.35;

pub(crate) struct Meter {
    rate: f64,
    as_of: Instant,
    since: Instant,
    samples: Vec<Position>,
    bytes_to_sample: usize,
}

impl Meter {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { rate: 0.0, as_of: now, since: now, samples: Vec::new(), bytes_to_sample: 0 }
    }

    /// Returns the number of points.
    pub fn record(&mut self, env: &Env, now: Instant, rows: &Rows) -> usize {
        let mut points = 0;
        for row in rows.iter() {
            points += row.points();
            match self.bytes_to_sample.checked_sub(row.as_bytes().len()) {
                Some(left) => self.bytes_to_sample = left,
                None => self.sample(env, Position::new(row.table(), row.hash())),
            }
        }
        self.rate = self.rate * kept_after(now - self.as_of) + points as f64 / RATE_MEMORY.as_secs_f64();
        self.as_of = now;
        points
    }

    fn sample(&mut self, env: &Env, position: Position) {
        // A fixed stride would keep hitting the same devices of a batch that repeats.
        self.bytes_to_sample = (env.random() % (2 * SAMPLE_STRIDE)) as usize;
        if self.samples.len() == MAX_SAMPLES {
            self.samples.swap_remove(env.random() as usize % MAX_SAMPLES);
        }
        self.samples.push(position);
    }

    /// The time before this meter existed does not count as idle, or a shard that has just moved would look
    /// light for a minute and draw more load to its new owner.
    pub fn points_per_second(&self, now: Instant) -> f64 {
        self.rate * kept_after(now - self.as_of) / (1.0 - kept_after(SHORTEST_WINDOW.max(now - self.since)))
    }

    /// A position with about half of the recent load below it, unless the writes have stopped.
    pub fn median(&self) -> Option<Position> {
        if self.samples.len() < MIN_SAMPLES || self.as_of.elapsed() > PAUSE {
            return None;
        }
        let mut samples = self.samples.clone();
        samples.sort_unstable();
        let middle = samples[samples.len() / 2];
        let smaller_share = |at: Position| {
            let below = samples.partition_point(|&sample| sample < at) as f64 / samples.len() as f64;
            below.min(1.0 - below)
        };
        // Queries on a table that is not cut go to one owner.
        [Position::new(middle.table, 0), Position::new(middle.table.next(), 0)]
            .into_iter()
            .max_by(|&a, &b| smaller_share(a).total_cmp(&smaller_share(b)))
            .filter(|&boundary| smaller_share(boundary) >= FAIR_SHARE)
            .or((smaller_share(middle) > 0.0).then_some(middle))
    }
}

/// The share of its weight that a write keeps at this age.
fn kept_after(age: Duration) -> f64 {
    (-age.div_duration_f64(RATE_MEMORY)).exp()
}

#[cfg(test)]
mod tests {
    use windlass_base::TableId;

    use super::*;

    fn median_of(samples: impl Iterator<Item = (u32, u64)>) -> Option<Position> {
        let samples = samples.map(|(table, hash)| Position::new(TableId(table), hash)).collect();
        Meter { samples, ..Meter::new() }.median()
    }

    #[test]
    fn only_a_dominant_table_is_cut_and_a_lone_series_never() {
        assert_eq!(median_of((0..100).map(|n| (n as u32 / 12, n))), Some(Position::new(TableId(4), 0)));
        assert_eq!(median_of((0..100).map(|n| (1 + n as u32 / 90, n))), Some(Position::new(TableId(1), 50)));
        assert_eq!(median_of((0..100).map(|_| (1, 7))), None);
    }
}
