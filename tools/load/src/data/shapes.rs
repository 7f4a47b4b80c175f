//! Endless loads of one shape of line each, for finding what a write costs.

use std::io::Write;

use super::lines::{write_field, write_time};
use super::random::{Rng, below, hash};
use super::utility::Population;
use super::values::{Signal, Value, Walks};
use super::{SECOND, Shape};

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
pub enum LineShape {
    /// 200,000 series of 4 tags in 100 tables, as scraped from Prometheus exporters
    OneField,
    /// 100,000 meters, listed in order
    TwoFields,
    /// The same meters, in a new order each time
    Shuffled,
    /// 4,000 hosts of 10 tags and 10 percentages
    Tsbs,
    /// 60,000 devices of 4 tags and 50 floats
    Wide,
    /// One series at 10 kHz
    Fast,
    /// Every line is a new series
    Churn,
    /// One line of 10 fields in each request
    Single,
    /// A tenth of each fleet of the utility mix
    Phasors,
    Batteries,
    Homes,
    Meters,
}

/// The requests of one shape. Each is a pure function of the seed and its number.
pub struct Load {
    shape: LineShape,
    seed: u64,
    origin: i64,
    /// The last of them is summed in a [`Tally`].
    pub fields: Vec<String>,
    walks: Walks,
    population: Option<Population>,
}

/// What some requests hold. No two of their lines have the same series and time.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub lines: u64,
    pub sum: f64,
}

const TSBS_FIELDS: &str = "user system idle nice iowait irq softirq steal guest guest_nice";
const TSBS_TAGS: [(&str, u64); 9] = [
    ("region", 9),
    ("datacenter", 27),
    ("rack", 100),
    ("os", 3),
    ("arch", 2),
    ("team", 4),
    ("service", 20),
    ("service_version", 2),
    ("service_environment", 3),
];

impl Load {
    /// `origin` is the Unix second of the first line.
    pub fn new(shape: LineShape, seed: u64, origin: i64) -> Self {
        use LineShape::*;
        let population = [Phasors, Batteries, Homes, Meters].iter().position(|&it| it == shape);
        let population =
            population.map(|it| Population::new(it, &Shape::brightwater(seed, 0.1, origin), 0.1));
        let numbered = |count: usize| (0..count).map(|field| format!("sensor_{field:02}")).collect();
        let fields = match (&population, shape) {
            (Some(population), _) => population.fields.iter().map(|field| field.0.clone()).collect(),
            (_, OneField) => vec!["value".into()],
            (_, Tsbs) => TSBS_FIELDS.split(' ').map(|name| format!("usage_{name}")).collect(),
            (_, Wide) => numbered(50),
            (_, Single) => numbered(10),
            (_, Fast) => numbered(3),
            _ => vec!["kwh".into(), "volts".into()],
        };
        Self { shape, seed, origin, fields, walks: Walks::new(&mut Rng::new(seed, 0)), population }
    }

    pub fn tables(&self) -> Vec<String> {
        match (&self.population, self.shape) {
            (Some(population), _) => vec![population.kind.name.into()],
            (_, LineShape::OneField) => {
                (0..100).map(|table| format!("node_metric_{table:02}_total")).collect()
            }
            (_, LineShape::Wide) => (0..10).map(|table| format!("t{table}")).collect(),
            (_, LineShape::Tsbs) => vec!["cpu".into()],
            _ => vec!["meter".into()],
        }
    }

    /// Appends a request's lines, and adds them to `tally`.
    pub fn write(&self, request: usize, out: &mut Vec<u8>, tally: &mut Tally) {
        if let Some(it) = &self.population {
            let (sender, turn) = (request % it.senders, request / it.senders);
            let round = (turn / it.kind.groups) as i64;
            for device in it.devices_of(sender, turn % it.kind.groups) {
                it.write(device, it.samples(round..round + 1), out);
                for sample in it.samples(round..round + 1) {
                    tally.add(it.number(device, sample, it.fields.len() - 1));
                }
            }
            return;
        }
        let (all_series, lines, interval) = match self.shape {
            LineShape::OneField => (200_000, 10_000, 10 * SECOND),
            LineShape::Tsbs => (4_000, 10_000, 10 * SECOND),
            LineShape::Wide => (60_000, 1_000, 10 * SECOND),
            LineShape::Fast => (1, 10_000, SECOND / 10_000),
            LineShape::Churn => (u64::MAX, 10_000, 0),
            LineShape::Single => (1_000, 1, SECOND),
            _ => (100_000, 10_000, 10 * SECOND),
        };
        for line in (request as u64 * lines..).take(lines as usize) {
            let (sample, mut series) = (line / all_series, line % all_series);
            if self.shape == LineShape::Shuffled {
                // A factor that ends in 3 has no divisor in common with 100,000.
                series = series * (below(hash(self.seed, sample), 10_000) * 10 + 3) % all_series;
            }
            self.write_key(series, out).expect("a vector takes any bytes");
            let mut value = Value::Integer(0);
            for (field, name) in self.fields.iter().enumerate() {
                value = self.value(hash(hash(self.seed, series), field as u64), field, sample as i64);
                write_field(if field == 0 { b' ' } else { b',' }, name, value, out);
            }
            write_time(self.origin * SECOND + sample as i64 * interval, out);
            tally.add(value.number().expect("every field is a number"));
        }
    }

    fn value(&self, walk: u64, field: usize, sample: i64) -> Value {
        match self.walks.value(Signal::Walk { decimals: 2 + field as u8 % 2 }, walk, sample) {
            Value::Decimal { digits, .. } if self.shape == LineShape::Tsbs => {
                Value::Integer(((digits / 40).rem_euclid(200) - 100).abs())
            }
            value => value,
        }
    }

    fn write_key(&self, series: u64, out: &mut Vec<u8>) -> std::io::Result<()> {
        let draw = hash(!self.seed, series);
        match self.shape {
            LineShape::OneField => {
                let (host, table, mode) = (series / 400, series / 4 % 100, series % 4);
                write!(out, "node_metric_{table:02}_total,instance=host-{host}:9100,job=node")?;
                write!(out, ",mode=mode{mode},region=r{}", host % 9)
            }
            LineShape::Tsbs => {
                write!(out, "cpu,hostname=host_{series}")?;
                TSBS_TAGS.iter().zip(0..).try_for_each(|(&(name, values), tag)| {
                    write!(out, ",{name}={name:.5}-{}", below(hash(draw, tag), values))
                })
            }
            LineShape::Wide => {
                let (table, model, site) = (series / 10 % 10, series % 7, series % 10);
                write!(out, "t{table},device=d{series},model=m{model},region=r{},site=s{site}", site % 4)
            }
            LineShape::Churn => write!(out, "meter,feeder=f{},id={draw:016x}", series % 200),
            _ => write!(out, "meter,feeder=f{},id=m{series:07}", series / 500),
        }
    }
}

impl Tally {
    fn add(&mut self, value: f64) {
        *self = Self { lines: self.lines + 1, sum: self.sum + value };
    }
}
