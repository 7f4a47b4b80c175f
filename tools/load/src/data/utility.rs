//! The four fleets that a national utility has beside the Brightwater mix. Nothing is stored for a device, since
//! there are 32 million.
//!
//! A sender has some *groups* of devices, and in each *round* sends one request for each group. Samples are numbered
//! from the origin. Before it lies a gap, which only a sender's backlog fills, and before that the history.

use std::ops::Range;

use super::random::{Rng, below, hash};
use super::values::{Signal, Value, Walks};
use super::{SECOND, Shape};

/// Senders are dealt to this many regions, and regions to the parts of a run.
pub const REGIONS: usize = 60;
const GAP_SECONDS: i64 = 600;
const HISTORY_SECONDS: i64 = 3 * 3600;
/// In seconds. A device's history must fit one request.
const LEAST_HISTORY_STEP: i64 = 30;
/// One device in a hundred has a long history, up to this many. They get about half of the queries.
const MOST_WITH_HISTORY: usize = 2000;
/// The part of [`Signal::at`]'s range that gives numbers.
const NUMERIC_SIGNALS: f64 = 0.94;

/// One kind of device, at scale 1.
pub struct Kind {
    /// Of its table and its database.
    pub name: &'static str,
    devices: usize,
    pub fields: usize,
    /// The length of a round, and how much of it the requests are spread over, in nanoseconds.
    pub round: i64,
    pub window: i64,
    pub samples_per_round: i64,
    /// A sample's time is late by up to this.
    jitter: i64,
    pub groups: usize,
    devices_per_group: usize,
    pub is_gzipped: bool,
}

pub const KINDS: [Kind; 4] = [
    Kind {
        name: "phasors",
        devices: 3_000,
        fields: 40,
        round: SECOND / 10,
        window: SECOND / 10,
        samples_per_round: 6,
        jitter: 1,
        groups: 1,
        devices_per_group: 30,
        is_gzipped: false,
    },
    Kind {
        name: "batteries",
        devices: 15_000,
        fields: 1_000,
        round: SECOND,
        window: SECOND,
        samples_per_round: 1,
        jitter: 1,
        groups: 1,
        devices_per_group: 1,
        is_gzipped: false,
    },
    Kind {
        name: "homes",
        devices: 2_000_000,
        fields: 20,
        round: 10 * SECOND,
        window: 10 * SECOND,
        samples_per_round: 1,
        jitter: SECOND,
        groups: 10,
        devices_per_group: 1_000,
        is_gzipped: true,
    },
    Kind {
        name: "meters",
        devices: 30_000_000,
        fields: 6,
        round: 900 * SECOND,
        window: 60 * SECOND,
        samples_per_round: 1,
        jitter: 1,
        groups: 10,
        devices_per_group: 1_000,
        is_gzipped: true,
    },
];

impl Kind {
    /// On average, at scale 1.
    pub fn points_per_second(&self) -> f64 {
        (self.devices * self.fields) as f64 * self.samples_per_round as f64 * SECOND as f64
            / self.round as f64
    }

    /// Whether it is silent for a part of each round.
    pub fn is_bursty(&self) -> bool {
        self.window < self.round
    }

    /// How many whole rounds the gap holds.
    pub fn gap_rounds(&self) -> i64 {
        GAP_SECONDS * SECOND / self.round
    }
}

/// All devices of one kind. Device `d` belongs to sender `d % senders`, so low numbers are spread over all.
pub struct Population {
    pub kind: &'static Kind,
    pub senders: usize,
    pub devices: usize,
    pub fields: Vec<(String, Signal)>,
    key: u64,
    origin: i64,
    history_step: i64,
    walks: Walks,
}

impl Population {
    pub fn new(number: usize, shape: &Shape, scale: f64) -> Self {
        let kind = &KINDS[number];
        let devices = ((kind.devices as f64 * scale) as usize).max(kind.groups);
        let mut rng = Rng::new(shape.seed, 2000 + number as u64);
        let mut field = |n: usize| {
            let signal = Signal::at(rng.unit() * NUMERIC_SIGNALS, 1 + rng.below(3) as u8);
            (format!("ch{n:03}"), signal)
        };
        Self {
            kind,
            senders: devices.div_ceil(kind.groups * kind.devices_per_group),
            devices,
            fields: (0..kind.fields).map(&mut field).collect(),
            key: rng.word(),
            origin: shape.origin * SECOND,
            history_step: (shape.history_interval.max(LEAST_HISTORY_STEP) * SECOND).max(kind.round),
            walks: Walks::new(&mut rng),
        }
    }

    /// Its tag `device`. Neighbours' are unrelated.
    pub fn name(&self, device: usize) -> String {
        format!("{:016x}", self.series(device))
    }

    fn series(&self, device: usize) -> u64 {
        hash(self.key, device as u64)
    }

    pub fn sender_of(&self, device: usize) -> usize {
        device % self.senders
    }

    pub fn group_of(&self, device: usize) -> usize {
        device / self.senders % self.kind.groups
    }

    pub fn devices_of(&self, sender: usize, group: usize) -> impl Iterator<Item = usize> + use<> {
        (sender + group * self.senders..self.devices).step_by(self.senders * self.kind.groups)
    }

    /// The samples of some rounds.
    pub fn samples(&self, rounds: Range<i64>) -> Range<i64> {
        rounds.start * self.kind.samples_per_round..rounds.end * self.kind.samples_per_round
    }

    fn gap_start(&self) -> i64 {
        -self.kind.gap_rounds() * self.kind.samples_per_round
    }

    /// The samples that a device has before the run. Every device has one.
    pub fn history(&self, device: usize) -> Range<i64> {
        let is_long = device <= (self.devices / 100).min(MOST_WITH_HISTORY);
        let length = if is_long { (HISTORY_SECONDS * SECOND / self.history_step).max(1) } else { 1 };
        self.gap_start() - length..self.gap_start()
    }

    /// When a sample's time begins, before its jitter.
    pub fn start_of(&self, sample: i64) -> i64 {
        match sample - self.gap_start() {
            before @ ..0 => self.start_of(self.gap_start()) + before * self.history_step,
            _ => self.origin + (sample * self.kind.round).div_euclid(self.kind.samples_per_round),
        }
    }

    pub fn time(&self, device: usize, sample: i64) -> i64 {
        let draw = hash(self.series(device), !(sample as u64));
        self.start_of(sample) + below(draw, self.kind.jitter as u64) as i64
    }

    /// The sample from the origin on whose time this would be.
    pub fn live_sample_at(&self, time: i64) -> i64 {
        ((time - self.origin + 1) * self.kind.samples_per_round - 1).div_euclid(self.kind.round)
    }

    #[inline]
    pub fn value(&self, device: usize, sample: i64, field: usize) -> Value {
        self.walks.value(self.fields[field].1, hash(self.series(device), field as u64), sample)
    }

    pub fn number(&self, device: usize, sample: i64, field: usize) -> f64 {
        self.value(device, sample, field).number().expect("every field is a number")
    }

    /// Appends a device's lines, and returns their number of points.
    pub fn write(&self, device: usize, samples: Range<i64>, out: &mut Vec<u8>) -> u64 {
        let (sender, lines) = (self.sender_of(device), samples.end - samples.start);
        let (table, name, region) = (self.kind.name, self.name(device), sender % REGIONS);
        let key = format!("{table},device={name},feeder=f{sender:05},region=r{region:02} ");
        for sample in samples {
            out.extend_from_slice(key.as_bytes());
            for (field, (name, _)) in self.fields.iter().enumerate() {
                out.extend_from_slice(name.as_bytes());
                out.push(b'=');
                self.value(device, sample, field).write(out);
                out.push(if field + 1 < self.fields.len() { b',' } else { b' ' });
            }
            out.extend_from_slice(itoa::Buffer::new().format(self.time(device, sample)).as_bytes());
            out.push(b'\n');
        }
        lines as u64 * self.fields.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn populations(scale: f64) -> impl Iterator<Item = Population> {
        let shape = Shape::brightwater(7, 0.01, 1_800_000_000);
        (0..KINDS.len()).map(move |number| Population::new(number, &shape, scale))
    }

    #[test]
    fn full_scale_has_the_stated_size() {
        assert_eq!(KINDS.each_ref().map(Kind::points_per_second), [7.2e6, 15e6, 4e6, 0.2e6]);
        assert_eq!(populations(1.0).map(|it| it.senders).collect::<Vec<_>>(), [100, 15_000, 200, 3_000]);
    }

    #[test]
    fn every_device_is_in_one_group_of_one_sender() {
        for it in populations(0.0013) {
            let mut all = Vec::new();
            for (sender, group) in (0..it.senders).flat_map(|s| (0..it.kind.groups).map(move |g| (s, g))) {
                let devices: Vec<_> = it.devices_of(sender, group).collect();
                assert!(devices.iter().all(|&d| (it.sender_of(d), it.group_of(d)) == (sender, group)));
                assert!((1..=it.kind.devices_per_group).contains(&devices.len()));
                all.extend(devices);
            }
            all.sort_unstable();
            assert_eq!(all, (0..it.devices).collect::<Vec<_>>());
        }
    }

    #[test]
    fn a_sample_s_time_lies_before_the_next_one_s_start_and_names_it() {
        for it in populations(0.001) {
            for sample in it.history(0).start..500 {
                let time = it.time(0, sample);
                assert!((it.start_of(sample)..it.start_of(sample + 1)).contains(&time));
                assert!(sample < 0 || it.live_sample_at(time) == sample);
            }
        }
    }
}
