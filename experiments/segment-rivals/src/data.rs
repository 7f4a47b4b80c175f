//! Tables sorted by device and time, from the load tool's generators.

use std::ops::Range;

use windlass_load::data::{Fleet, PEER_FIELDS, PEER_INTERVAL_SECONDS, PeerData, SECOND, Shape, Value};

const ORIGIN: i64 = 1_800_000_000;

#[derive(Default)]
pub struct Table {
    pub devices: Vec<Device>,
    pub times: Vec<i64>,
    pub fields: Vec<Vec<Option<Value>>>,
}

pub struct Device {
    /// The first names the device.
    pub tags: Vec<String>,
    pub rows: Range<usize>,
}

impl Table {
    pub fn points(&self) -> usize {
        self.fields.iter().flatten().flatten().count()
    }

    pub fn rows(&self, device: Option<usize>) -> Range<usize> {
        device.map_or(0..self.times.len(), |device| self.devices[device].rows.clone())
    }

    pub fn sum(&self, device: Option<usize>) -> f64 {
        self.fields[0][self.rows(device)].iter().filter_map(|value| value.as_ref()?.number()).sum()
    }

    /// What the first field's digits are divided by.
    pub fn divisor(&self) -> f64 {
        let Some(Value::Decimal { decimals, .. }) = self.fields[0][0] else { panic!("it is a walk") };
        10f64.powi(decimals.into())
    }
}

/// A field's first value, which shows its kind.
pub fn example(field: &[Option<Value>]) -> Value {
    *field.iter().flatten().next().expect("every field is sent")
}

pub fn peer(devices: usize, samples: usize) -> Table {
    let data = PeerData::new(1, devices, 1, ORIGIN);
    let mut table = Table { fields: vec![Vec::new(); PEER_FIELDS], ..Table::default() };
    for device in 0..devices {
        let tags = vec![
            format!("d{device}"),
            format!("m{}", device % 7),
            format!("r{}", device % 4),
            format!("s{}", device % 10),
        ];
        table.devices.push(Device { tags, rows: device * samples..(device + 1) * samples });
        table
            .times
            .extend((0..samples as i64).map(|sample| (ORIGIN + sample * PEER_INTERVAL_SECONDS) * SECOND));
        for (field, values) in table.fields.iter_mut().enumerate() {
            let decimals = 2 + field as u8 % 2;
            let value = |reading: f64| Value::Decimal {
                digits: (reading * 10f64.powi(decimals.into())).round() as i64,
                decimals,
            };
            values.extend(data.readings(device, field).take(samples).map(value).map(Some));
        }
    }
    table
}

/// The largest table, or all that have one device.
pub fn mix(scale: f64, samples: i64, largest: bool) -> Vec<Table> {
    let fleet = Fleet::new(Shape::brightwater(1, scale, ORIGIN));
    let chosen = fleet
        .tables
        .iter()
        .enumerate()
        .filter(|(rank, table)| if largest { *rank == 0 } else { table.devices.len() == 1 });
    let make = |(_, source): (usize, &windlass_load::data::Table)| {
        let mut table = Table { fields: vec![Vec::new(); source.fields.len()], ..Table::default() };
        for &device in &source.devices {
            let mut lines: Vec<_> = (0..samples).map(|sample| fleet.line(device, sample)).collect();
            lines.sort_by_key(|line| line.time());
            let tags = fleet.devices[device]
                .series
                .split(',')
                .filter_map(|tag| Some(tag.split_once('=')?.1.into()))
                .collect();
            table.devices.push(Device { tags, rows: table.times.len()..table.times.len() + lines.len() });
            table.times.extend(lines.iter().map(|line| line.time()));
            for (field, values) in table.fields.iter_mut().enumerate() {
                values.extend(lines.iter().map(|line| line.value(field)));
            }
        }
        table
    };
    chosen.map(make).collect()
}
