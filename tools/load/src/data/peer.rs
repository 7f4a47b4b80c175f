//! The data on which other databases were measured: 4 tags and 50 random walks a line, every 10 seconds.

use std::ops::Range;

use super::SECOND;
use super::lines::{write_field, write_time};
use super::random::{Rng, Zipf, below, hash};
use super::values::Value;

pub const PEER_FIELDS: usize = 50;
pub const PEER_INTERVAL_SECONDS: i64 = 10;
/// Device `d` is at site `d % PEER_SITES`.
pub const PEER_SITES: usize = 10;
const LINES_PER_BATCH: usize = 1000;
/// Up to this many tables share the devices evenly; more share them by Zipf's law.
const EVEN_TABLES: usize = 10;

pub struct PeerData {
    seed: u64,
    /// The Unix second of the first sample.
    pub origin: i64,
    /// Each device's table.
    pub tables: Vec<usize>,
    pub field_names: Vec<String>,
}

/// Up to 1,000 devices that are sent together, and where their walks stand.
pub struct PeerBatch {
    devices: Range<usize>,
    series: Vec<String>,
    digits: Vec<i64>,
    sample: i64,
}

impl PeerData {
    pub fn new(seed: u64, devices: usize, tables: usize, origin: i64) -> Self {
        let (zipf, mut rng) = (Zipf::new(tables), Rng::new(seed, 0));
        let table =
            |device| if tables <= EVEN_TABLES { device / PEER_SITES % tables } else { zipf.draw(&mut rng) };
        let field_names = (0..PEER_FIELDS).map(|field| format!("sensor_{field:02}")).collect();
        Self { seed, origin, tables: (0..devices).map(table).collect(), field_names }
    }

    /// All devices, in batches that stand at their first sample.
    pub fn batches(&self) -> Vec<PeerBatch> {
        let batch = |first: usize| {
            let devices = first..(first + LINES_PER_BATCH).min(self.tables.len());
            let series = |device: usize| {
                let (table, model, site) = (self.tables[device], device % 7, device % PEER_SITES);
                format!("t{table},device=d{device},model=m{model},region=r{},site=s{site}", site % 4)
            };
            let walks = devices.start * PEER_FIELDS..devices.end * PEER_FIELDS;
            let digits = walks.map(|walk| self.start(walk)).collect();
            PeerBatch { series: devices.clone().map(series).collect(), devices, digits, sample: 0 }
        };
        (0..self.tables.len()).step_by(LINES_PER_BATCH).map(batch).collect()
    }

    /// Appends the batch's next sample, one line a device, and returns the number of points.
    pub fn write_next(&self, batch: &mut PeerBatch, out: &mut Vec<u8>) -> u64 {
        let mut walks = batch.digits.iter_mut().zip(batch.devices.start * PEER_FIELDS..);
        for series in &batch.series {
            out.extend_from_slice(series.as_bytes());
            for ((field, name), (digits, walk)) in self.field_names.iter().enumerate().zip(&mut walks) {
                *digits += self.step(walk, batch.sample);
                write_field(if field == 0 { b' ' } else { b',' }, name, value(field, *digits), out);
            }
            write_time((self.origin + batch.sample * PEER_INTERVAL_SECONDS) * SECOND, out);
        }
        batch.sample += 1;
        batch.digits.len() as u64
    }

    /// The readings of one field of one device, from the first sample on.
    pub fn readings(&self, device: usize, field: usize) -> impl Iterator<Item = f64> {
        let walk = device * PEER_FIELDS + field;
        (0..).scan(self.start(walk), move |digits, sample| {
            *digits += self.step(walk, sample);
            value(field, *digits).number()
        })
    }

    fn start(&self, walk: usize) -> i64 {
        below(hash(!self.seed, walk as u64), 100_000) as i64
    }

    #[inline]
    fn step(&self, walk: usize, sample: i64) -> i64 {
        below(hash(self.seed, (walk as u64) << 24 | sample as u64), 101) as i64 - 50
    }
}

#[inline]
fn value(field: usize, digits: i64) -> Value {
    Value::Decimal { digits, decimals: 2 + (field % 2) as u8 }
}
