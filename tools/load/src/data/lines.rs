//! The line that a device writes for a sample: its time, its fields and its text.

use std::ops::Range;

use super::SECOND;
use super::fleet::{Device, Fleet, Sender, Table};
use super::random::{below, hash, unit};
use super::values::Value;

/// A walk that no line omits; site and table-wide queries read it.
pub const HEADLINE_FIELD: usize = 0;
/// A walk that no line omits, and the only field that corrections overwrite.
pub const CORRECTED_FIELD: usize = 1;

const DAY: i64 = 86_400;
const LATE_SHARE: f64 = 0.02;
/// Late lines come in runs, as from a device that empties its buffer.
const LATE_RUN: i64 = 10;
/// A prime above any count of late slots, so that stepping by it visits each slot once.
const LATE_STRIDE: i64 = 2_654_435_761;

/// Separates the uses of a device's key, which are otherwise field numbers.
#[repr(u64)]
enum Purpose {
    Line = 1 << 32,
    Late,
    NewColumn,
}

/// One device's line at one sample.
#[derive(Clone, Copy)]
pub struct Line<'a> {
    fleet: &'a Fleet,
    pub device: &'a Device,
    pub table: &'a Table,
    pub sample: i64,
    key: u64,
}

/// What a request's body holds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Written {
    pub points: u64,
    pub new_columns: u64,
}

impl Line<'_> {
    /// Whether the line is stamped up to 30 days ago, before the history, instead of at its sample's time.
    #[inline]
    pub fn is_late(&self) -> bool {
        let run = (self.sample / LATE_RUN) as u64;
        self.sample >= 0 && unit(hash(self.device.key ^ Purpose::Late as u64, run)) < LATE_SHARE
    }

    /// The timestamp in nanoseconds. No two lines of a device share one.
    #[inline]
    pub fn time(&self) -> i64 {
        let shape = &self.fleet.shape;
        if !self.is_late() {
            return self.fleet.second_of(self.sample) * SECOND + self.device.offset;
        }
        let history = shape.history_samples * shape.history_interval;
        let slots = (30 * DAY - history).max(DAY) / LATE_RUN;
        let slot =
            (below(self.device.key, slots as u64) as i64 + self.sample / LATE_RUN * LATE_STRIDE) % slots;
        (shape.origin - history - (slot + 1) * LATE_RUN + self.sample % LATE_RUN) * SECOND
            + self.device.offset
    }

    /// The value of a field, unless the line omits it.
    #[inline]
    pub fn value(&self, field: usize) -> Option<Value> {
        let omitted =
            field > CORRECTED_FIELD && below(self.key, 10) == 0 && hash(self.key, field as u64) & 3 == 0;
        let series = hash(self.device.key, field as u64);
        (!omitted).then(|| self.fleet.walks.value(self.table.fields[field].signal, series, self.sample))
    }

    /// The field that this line is the first and only one to write, if it has one.
    pub fn new_column(&self) -> Option<(String, Value)> {
        let draw = hash(self.key, Purpose::NewColumn as u64);
        (self.sample >= 0 && unit(draw) < self.device.new_column_chance).then(|| {
            let name = format!("WNEW_{}_{}", &self.device.name[4..], self.sample);
            (name, Value::Decimal { digits: (draw % 100_000) as i64, decimals: 2 })
        })
    }

    /// What a correction of this line sets [`CORRECTED_FIELD`] to.
    pub fn corrected_value(&self) -> Value {
        Value::Decimal { digits: -(5_000_000 + (self.key % 1000) as i64), decimals: 1 }
    }

    /// The line that corrects this one.
    pub fn correction(&self) -> Vec<u8> {
        let mut out = self.device.series.clone().into_bytes();
        write_field(b' ', &self.table.fields[CORRECTED_FIELD].name, self.corrected_value(), &mut out);
        write_time(self.time(), &mut out);
        out
    }

    fn write(&self, out: &mut Vec<u8>, written: &mut Written) {
        out.extend_from_slice(self.device.series.as_bytes());
        for (index, field) in self.table.fields.iter().enumerate() {
            if let Some(value) = self.value(index) {
                write_field(if index == 0 { b' ' } else { b',' }, &field.name, value, out);
                written.points += 1;
            }
        }
        if let Some((name, value)) = self.new_column() {
            write_field(b',', &name, value, out);
            written.points += 1;
            written.new_columns += 1;
        }
        write_time(self.time(), out);
    }
}

impl Fleet {
    #[inline]
    pub fn line(&self, device: usize, sample: i64) -> Line<'_> {
        let device = &self.devices[device];
        let key = hash(device.key ^ Purpose::Line as u64, sample as u64);
        Line { fleet: self, device, table: &self.tables[device.table], sample, key }
    }

    /// The Unix second in which a sample is taken.
    #[inline]
    pub fn second_of(&self, sample: i64) -> i64 {
        self.shape.origin + if sample < 0 { sample * self.shape.history_interval } else { sample }
    }

    /// The first sample taken in or after a Unix second.
    pub fn first_sample_from(&self, second: i64) -> i64 {
        match second - self.shape.origin {
            live @ 0.. => live,
            past => (past / self.shape.history_interval).max(-self.shape.history_samples),
        }
    }

    /// A time before every device's lines, for points that should stay out of the queries' ranges.
    pub fn time_before_all(&self) -> i64 {
        (self.second_of(-self.shape.history_samples) - 31 * DAY) * SECOND
    }

    /// Appends a sender's lines for some samples, in the order in which an agent gathers them.
    pub fn write_batch(&self, sender: &Sender, samples: Range<i64>, out: &mut Vec<u8>) -> Written {
        let mut written = Written::default();
        for sample in samples {
            for &device in &sender.devices {
                self.line(device, sample).write(out, &mut written);
            }
        }
        written
    }

    /// Appends one line that creates a table with all its columns.
    pub fn write_catalog_line(&self, table: usize, out: &mut Vec<u8>) -> Written {
        out.extend_from_slice(self.visitor(table, "commissioning").as_bytes());
        let fields = self.tables[table].catalog_fields;
        for index in 0..fields {
            let field = self.field(table, index);
            let value = self.walks.value(field.signal, hash(table as u64, index as u64), 0);
            write_field(if index == 0 { b' ' } else { b',' }, &field.name, value, out);
        }
        write_time(self.time_before_all(), out);
        Written { points: fields as u64, new_columns: (fields + self.tables[table].tags) as u64 }
    }
}

#[inline]
pub(super) fn write_field(separator: u8, name: &str, value: Value, out: &mut Vec<u8>) {
    out.push(separator);
    out.extend_from_slice(name.as_bytes());
    out.push(b'=');
    value.write(out);
}

pub(super) fn write_time(time: i64, out: &mut Vec<u8>) {
    out.push(b' ');
    out.extend_from_slice(itoa::Buffer::new().format(time).as_bytes());
    out.push(b'\n');
}
