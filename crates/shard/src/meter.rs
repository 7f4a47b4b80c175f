//! How hot a shard is, and where to split it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{Env, TableId};
use windlass_batch::Row;
use windlass_catalog::{Order, OrderId, PlaceBy, Position};

use crate::traffic::Sampler;

/// A rate forgets a burst in about this long. Agents send every 10 s, which must look steady.
const RATE_MEMORY: Duration = Duration::from_secs(20);
/// A younger meter would mistake one of those batches for a high rate.
const SHORTEST_WINDOW: Duration = Duration::from_secs(10);
/// A rate that is kept up in each of this many ticks in a row is no single batch.
const SURGE_TICKS: usize = 3;
const TICK: Duration = Duration::from_millis(250);
/// It is believed at once if it is this many times the rate so far.
const SURGE_FACTOR: f64 = 1.5;
/// Fewer points a second than this are no news.
const MIN_SURGE: f64 = 1000.0;
/// At so many points a second, applying and flushing take a good part of a core.
const FLOOD: f64 = 3e6;
/// The first rows after a flush all begin a series, so fewer series than this say nothing of the rest.
const MANY_SERIES: usize = 500_000;
/// One row in about this many bytes is sampled, so the samples span the last 8 MiB or so.
const SAMPLE_STRIDE: u64 = 8 << 10;
const MAX_SAMPLES: usize = 1024;
/// The fewest samples for each piece of a split.
const MIN_SAMPLES: usize = 8;
/// The rate is still high for a while after a bulk load, when a split would only slow queries.
const PAUSE: Duration = Duration::from_secs(2);
/// A cut falls between two tables if that moves it by no more than this share of a piece.
const SLACK: f64 = 0.3;
/// The same between two values of a tag, so only a value that is more than a piece is ever cut.
const VALUE_SLACK: f64 = 0.5;

pub(crate) struct Meter {
    points: Rate,
    scans: Rate,
    /// The points of the last whole ticks, and then of the one that began at `tick_began`.
    ticks: [usize; SURGE_TICKS + 1],
    /// How many samples were taken in each.
    sampled: [usize; SURGE_TICKS + 1],
    tick_began: Instant,
    /// Its owner has had rows to replay, and now applies those that came meanwhile as fast as it can. That is no surge.
    pub is_catching_up: bool,
    /// The rate has risen steeply, and nobody has asked since.
    pub has_surged: bool,
    /// When it last rose steeply to [`FLOOD`] or more.
    pub flooded: Option<Instant>,
    /// The series and the points that have been counted in the newest memtable.
    unflushed: (usize, usize),
    samples: VecDeque<Position>,
    bytes_to_sample: usize,
    pub sampler: Sampler,
}

/// A moving average of events a second.
pub(crate) struct Rate {
    sum: f64,
    as_of: Instant,
    since: Instant,
}

impl Rate {
    pub fn new(now: Instant) -> Self {
        Self { sum: 0.0, as_of: now, since: now }
    }

    pub fn add(&mut self, now: Instant, events: usize) {
        self.sum = self.sum * kept_after(now - self.as_of) + events as f64 / RATE_MEMORY.as_secs_f64();
        self.as_of = now;
    }

    /// The time before it existed does not count as idle, or a shard that has just moved would look light for a
    /// minute and draw more load to its new owner.
    pub fn at(&self, now: Instant) -> f64 {
        self.sum * kept_after(now - self.as_of) / (1.0 - kept_after(SHORTEST_WINDOW.max(now - self.since)))
    }

    /// Makes it as if this rate had always held.
    fn set(&mut self, now: Instant, rate: f64) {
        let since = now.checked_sub(RATE_MEMORY * 4).unwrap_or(self.since).min(self.since);
        *self = Self { sum: rate, as_of: now, since };
    }
}

impl Meter {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            points: Rate::new(now),
            scans: Rate::new(now),
            ticks: Default::default(),
            sampled: Default::default(),
            tick_began: now,
            is_catching_up: false,
            has_surged: false,
            flooded: None,
            unflushed: (0, 0),
            samples: VecDeque::new(),
            bytes_to_sample: 0,
            sampler: Sampler::default(),
        }
    }

    /// Perhaps samples a row. Returns its points, for [`Self::count`].
    #[inline]
    pub fn see(&mut self, env: &Env, order: &Order, row: Row<'_>) -> usize {
        if self.sampler.is_waiting() {
            self.sampler.see_next(env, row.table(), row.key());
        }
        match self.bytes_to_sample.checked_sub(row.size()) {
            Some(left) => self.bytes_to_sample = left,
            None => self.sample(env, order, row.table(), row.key()),
        }
        row.points()
    }

    pub fn count(&mut self, now: Instant, points: usize) {
        let passed = ((now - self.tick_began).as_nanos() / TICK.as_nanos()) as usize;
        if passed > 0 {
            for _ in 0..passed.min(self.ticks.len()) {
                for counts in [&mut self.ticks, &mut self.sampled] {
                    counts.rotate_left(1);
                    counts[SURGE_TICKS] = 0;
                }
            }
            self.tick_began = if passed > SURGE_TICKS { now } else { self.tick_began + TICK * passed as u32 };
            let kept_up =
                |ticks: &[usize]| ticks.iter().min().map_or(0.0, |&least| least as f64 / TICK.as_secs_f64());
            if kept_up(&self.ticks[..SURGE_TICKS]) > self.points.at(now) * SURGE_FACTOR {
                // The rise began somewhere in these ticks, and a rate that is read too low costs a second split.
                self.points.set(now, kept_up(&self.ticks[SURGE_TICKS - 1..SURGE_TICKS]));
                // The new load may go to other series than the old.
                self.samples.drain(..self.samples.len().saturating_sub(self.sampled.iter().sum()));
                self.has_surged = self.points.sum >= MIN_SURGE;
                self.flooded = (self.points.sum >= FLOOD).then_some(now);
            }
        }
        self.ticks[SURGE_TICKS] += if self.is_catching_up { 0 } else { points };
        self.points.add(now, points);
    }

    /// So many points have taken the newest memtable from one count of series to another.
    pub fn count_series(&mut self, series: Range<usize>, points: usize) {
        let before = if series.start == 0 { (0, 0) } else { self.unflushed };
        self.unflushed = (before.0 + series.len(), before.1 + points);
    }

    /// How fast its flushes gain series, if they have many.
    pub fn series_per_second(&self, now: Instant) -> f64 {
        let (series, points) = self.unflushed;
        if series < MANY_SERIES { 0.0 } else { self.points.at(now) * series as f64 / points.max(1) as f64 }
    }

    /// The new rate, once after each steep rise.
    pub fn take_surge(&mut self) -> Option<f64> {
        std::mem::take(&mut self.has_surged).then_some(self.points.sum)
    }

    pub fn record_scan(&mut self, now: Instant) {
        self.scans.add(now, 1);
    }

    fn sample(&mut self, env: &Env, order: &Order, table: TableId, key: &[u8]) {
        // A fixed stride would keep hitting the same devices of a batch that repeats.
        self.bytes_to_sample = (env.random() % (2 * SAMPLE_STRIDE)) as usize;
        if self.samples.len() == MAX_SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back(order.position(table, key));
        self.sampler.offer_row(env, table, key);
        self.sampled[SURGE_TICKS] += 1;
    }

    pub fn points_per_second(&self, now: Instant) -> f64 {
        self.points.at(now)
    }

    pub fn scans_per_second(&self, now: Instant) -> f64 {
        self.scans.at(now)
    }

    /// Empty if the writes have stopped.
    pub fn samples(&self) -> Samples {
        let is_written = self.points.as_of.elapsed() <= PAUSE;
        Samples::new(self.samples.iter().copied().filter(|_| is_written).collect())
    }
}

/// The share of its weight that a write keeps at this age.
fn kept_after(age: Duration) -> f64 {
    (-age.div_duration_f64(RATE_MEMORY)).exp()
}

/// Where some of a shard's recent writes went, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Samples(Vec<Position>);

impl Samples {
    pub fn new(mut positions: Vec<Position>) -> Self {
        positions.sort_unstable();
        Self(positions)
    }

    pub fn positions(&self) -> &[Position] {
        &self.0
    }

    /// Rising positions that cut the load into up to `pieces` of like size. Each comes with the share of the load
    /// below it. There are fewer if the samples are few, or crowd on one series.
    pub fn cuts(&self, pieces: usize) -> Vec<(Position, f64)> {
        let (samples, mut cuts) = (&self.0, Vec::<(Position, f64)>::new());
        let pieces = pieces.min(samples.len() / MIN_SAMPLES);
        let with_share =
            |at| (at, samples.partition_point(|&sample| sample < at) as f64 / samples.len() as f64);
        for piece in 1..pieces {
            let (ideal, sample) = (piece as f64 / pieces as f64, samples[samples.len() * piece / pieces]);
            let miss = |cut: &(Position, f64)| (cut.1 - ideal).abs();
            let nearest = |boundaries: [Position; 2], slack: f64| {
                let boundary =
                    boundaries.map(with_share).into_iter().min_by(|a, b| miss(a).total_cmp(&miss(b)));
                boundary.filter(|it| miss(it) <= slack / pieces as f64)
            };
            // Queries on a table or a value that is not cut go to one owner.
            let tables =
                [sample.table, sample.table.next()].map(|table| Position { table, hash: 0, ..sample });
            let [first, last] = [0, u64::MAX].map(|hash| PlaceBy::place_within(sample.hash, hash));
            let values = [first, last.saturating_add(1)].map(|hash| Position { hash, ..sample });
            let between_values = || nearest(values, VALUE_SLACK).filter(|_| sample.order != OrderId::HASH);
            let cut = nearest(tables, SLACK).or_else(between_values).unwrap_or(with_share(sample));
            if cut.1 > cuts.last().map_or(0.0, |last| last.1) {
                cuts.push(cut);
            }
        }
        cuts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cuts_of(samples: impl Iterator<Item = (u32, u64)>, pieces: usize) -> Vec<(u32, u64)> {
        let samples =
            Samples::new(samples.map(|(table, hash)| Position::new(TableId(table), hash)).collect());
        samples.cuts(pieces).into_iter().map(|(at, _)| (at.table.0, at.hash)).collect()
    }

    #[test]
    fn only_a_dominant_table_is_cut_and_a_lone_series_never() {
        assert_eq!(cuts_of((0..100).map(|n| (n as u32 / 12, n)), 2), [(4, 0)]);
        assert_eq!(cuts_of((0..100).map(|n| (1 + n as u32 / 90, n)), 2), [(1, 50)]);
        assert_eq!(cuts_of((0..100).map(|n| (1 + n as u32 / 72, n)), 4), [(1, 25), (1, 50), (2, 0)]);
        assert_eq!(cuts_of((0..100).map(|_| (1, 7)), 4), []);
    }

    #[test]
    fn only_a_value_that_is_more_than_a_piece_is_cut() {
        let cuts_within = |hot: u64| {
            let hash = |n: u64| (n.saturating_sub(hot) / 9 + 1) << 32 | (n + 1);
            let samples = (0..200).map(|n| Position { order: OrderId(1), table: TableId(1), hash: hash(n) });
            Vec::from_iter(Samples::new(samples.collect()).cuts(4).iter().map(|cut| cut.0.hash as u32 > 0))
        };
        assert_eq!(cuts_within(0), [false; 3]);
        assert_eq!(cuts_within(120), [true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn series_that_keep_coming_have_a_rate_and_those_that_recur_none() {
        let rate = |most: usize| {
            let (mut meter, began) = (Meter::new(), Instant::now());
            let at = |tenth| began + Duration::from_millis(100) * tenth as u32;
            for tenth in 0..30 {
                meter.count(at(tenth), 600_000);
                meter.count_series(most.min(tenth * 100_000)..most.min((tenth + 1) * 100_000), 600_000);
            }
            meter.series_per_second(at(30))
        };
        assert!((0.7e6..1.3e6).contains(&rate(usize::MAX)), "{}", rate(usize::MAX));
        assert_eq!(rate(400_000), 0.0);
    }

    #[tokio::test(start_paused = true)]
    async fn what_came_during_a_replay_counts_for_all_of_its_time() {
        let (mut meter, began) = (Meter { is_catching_up: true, ..Meter::new() }, Instant::now());
        let at = |tenth| began + Duration::from_millis(100) * tenth;
        (100..120).for_each(|tenth| meter.count(at(tenth), 600_000));
        assert!((1e6..1.4e6).contains(&meter.points_per_second(at(120))) && meter.take_surge().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_step_is_believed_within_a_second_and_a_batch_every_ten_seconds_is_none() {
        let (mut steady, mut agent, began) = (Meter::new(), Meter::new(), Instant::now());
        for tenth in 0..610 {
            let now = began + Duration::from_millis(100 * tenth);
            steady.count(now, if tenth < 600 { 100 } else { 1000 });
            if tenth % 100 < 3 {
                agent.count(now, 10_000);
            }
        }
        assert!(steady.take_surge().is_some_and(|rate| rate >= 8000.0));
        assert_eq!(agent.take_surge(), None);
        assert_eq!(steady.flooded, None);
        (610..620).for_each(|tenth| steady.count(began + Duration::from_millis(100 * tenth), 1_000_000));
        assert!(steady.flooded.is_some());
    }
}
