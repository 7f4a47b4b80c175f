//! Who writes what in the Brightwater mix: databases, tables, devices and the senders that carry their lines.

use std::collections::HashMap;
use std::ops::Range;

use super::random::{Rng, Zipf, hash};
use super::values::{Signal, Walks};

/// With a tenth of the lines omitting a quarter of their optional fields, this leaves 50 a line.
const MEAN_FIELDS: f64 = 51.23;
const FIELDS: Range<usize> = 5..201;
const MEAN_COLUMNS: f64 = 62.5;
const DEVICES_PER_SENDER: usize = 100;
pub const SMALL_SENDER_DEVICES: usize = 5;

const NODES: [&str; 12] =
    ["WMET", "WTUR", "WROT", "WGEN", "WCNV", "WNAC", "WYAW", "WTRM", "WTRF", "WTOW", "MMXU", "WGDC"];
const QUANTITIES: [&str; 20] = [
    "HorWdSpd",
    "HorWdDir",
    "EnvTmp",
    "RotSpd",
    "PtAngVal",
    "W",
    "VAr",
    "PhV",
    "Hz",
    "TotPF",
    "BrgTmp",
    "OilPres",
    "GbxOilTmp",
    "VibAcc",
    "YawAng",
    "TotWh",
    "OpTmh",
    "StaTmp",
    "DclVol",
    "Torq",
];
const EQUIPMENT: [&str; 6] = ["Turbine", "MetMast", "Inverter", "Feeder", "Battery", "Transformer"];
/// Tags besides `device` and `site`, with the number of values that each takes.
const EXTRA_TAGS: [(&str, usize); 4] = [("model", 12), ("region", 8), ("rev", 5), ("vendor", 6)];

/// The parameters from which all data follows. Every part of a split run must use the same.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Shape {
    pub seed: u64,
    pub databases: usize,
    pub tables: usize,
    pub devices: usize,
    pub new_columns_per_second: f64,
    /// Puts half of the devices in the first database.
    pub hot_database: bool,
    /// Every sender is a gateway of [`SMALL_SENDER_DEVICES`].
    pub small_requests: bool,
    /// The Unix second of sample 0. Later samples are live, one a second; earlier ones are history.
    pub origin: i64,
    pub history_samples: i64,
    /// Seconds between samples of the history.
    pub history_interval: i64,
}

impl Shape {
    /// The mix at `scale`, where 1 is 3 million points a second, with six hours of history by the minute.
    pub fn brightwater(seed: u64, scale: f64, origin: i64) -> Self {
        let scaled = |full: f64| ((full * scale).round() as usize).max(1);
        Self {
            seed,
            databases: scaled(400.0),
            tables: scaled(80_000.0),
            devices: scaled(60_000.0),
            new_columns_per_second: 50.0 * scale,
            hot_database: false,
            small_requests: false,
            origin,
            history_samples: 360,
            history_interval: 60,
        }
    }

    /// In place of each 60,000 devices, 17,000 senders of five.
    #[must_use]
    pub fn with_small_requests(self) -> Self {
        Self { devices: self.devices * 17 * SMALL_SENDER_DEVICES / 60, small_requests: true, ..self }
    }
}

pub struct Field {
    pub name: String,
    pub signal: Signal,
}

pub struct Table {
    pub name: String,
    pub database: usize,
    /// The fields that devices write; empty if the table has no device.
    pub fields: Vec<Field>,
    /// Fields in the catalog, counting those that no device writes any more.
    pub catalog_fields: usize,
    pub tags: usize,
    pub devices: Vec<usize>,
}

pub struct Device {
    /// The value of the `device` tag.
    pub name: String,
    pub table: usize,
    pub sender: usize,
    /// The table's name and the tags, as a line starts.
    pub series: String,
    pub(super) key: u64,
    /// Nanoseconds past the second at which it samples.
    pub(super) offset: i64,
    pub(super) new_column_chance: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SenderKind {
    /// Up to 1,000 lines every 10 seconds, gzipped.
    Agent,
    /// One line for each of up to 100 devices, every second.
    Gateway,
    /// One line a request.
    Lone,
}

/// One client. Its devices are in one database and make up one site.
pub struct Sender {
    pub kind: SenderKind,
    pub database: usize,
    /// The value of the `site` tag.
    pub site: String,
    pub devices: Vec<usize>,
}

impl Sender {
    /// Seconds between requests, which is also the samples in each.
    pub fn period(&self) -> i64 {
        if self.kind == SenderKind::Agent { 10 } else { 1 }
    }

    /// The live samples that request number `batch` carries.
    pub fn samples(&self, batch: i64) -> Range<i64> {
        batch * self.period()..(batch + 1) * self.period()
    }
}

pub struct Fleet {
    pub shape: Shape,
    pub databases: Vec<String>,
    /// In order of Zipf rank, the busiest first.
    pub tables: Vec<Table>,
    pub devices: Vec<Device>,
    pub senders: Vec<Sender>,
    pub(super) walks: Walks,
}

impl Fleet {
    pub fn new(shape: Shape) -> Self {
        let mut rng = Rng::new(shape.seed, 0);
        let mut fleet = Self {
            databases: (0..shape.databases).map(|number| format!("grid_{number:03}")).collect(),
            tables: Vec::new(),
            devices: Vec::new(),
            senders: Vec::new(),
            walks: Walks::new(&mut rng),
            shape,
        };
        fleet.add_tables(&mut rng);
        fleet.add_devices(&mut rng);
        if fleet.shape.hot_database {
            fleet.heat_first_database();
        }
        fleet.add_fields(&mut rng);
        fleet.add_senders(&mut rng);
        fleet.name_series(&mut rng);
        fleet
    }

    /// Field number `index` of a table, whether or not devices write it.
    pub(super) fn field(&self, table: usize, index: usize) -> Field {
        let key = hash(self.shape.seed, table as u64);
        // 7 has no factor in common with the 240 names, so a table's first 240 are distinct.
        let names = NODES.len() * QUANTITIES.len();
        let name = (key as usize % names + index * 7) % names;
        let mut name = format!("{}_{}", NODES[name / QUANTITIES.len()], QUANTITIES[name % QUANTITIES.len()]);
        if index >= names {
            name += &(index / names).to_string();
        }
        let decimals = 1 + (hash(key, index as u64) % 3) as u8;
        // Golden-ratio steps give even a narrow table its share of each signal.
        let position = (super::random::unit(key) + index as f64 * 0.618_033_988_75).fract();
        Field {
            name,
            signal: if index < 2 { Signal::Walk { decimals } } else { Signal::at(position, decimals) },
        }
    }

    /// The start of a line that has all of a table's tags, for a device that is not in the fleet.
    pub fn visitor(&self, table: usize, name: &str) -> String {
        series(&self.tables[table], name, name, |_| 0)
    }

    fn add_tables(&mut self, rng: &mut Rng) {
        let sizes = Zipf::new(self.shape.databases);
        for number in 0..self.shape.tables {
            // Counting from the quietest table, so that no database is left empty.
            let from_end = self.shape.tables - 1 - number;
            self.tables.push(Table {
                name: format!("{}_{number}", rng.pick(&EQUIPMENT)),
                database: if from_end < self.shape.databases { from_end } else { sizes.draw(rng) },
                fields: Vec::new(),
                catalog_fields: 0,
                tags: 3 + rng.below(4),
                devices: Vec::new(),
            });
        }
    }

    fn add_devices(&mut self, rng: &mut Rng) {
        let popularity = Zipf::new(self.shape.tables);
        for number in 0..self.shape.devices {
            let table = popularity.draw(rng);
            self.tables[table].devices.push(number);
            self.devices.push(Device {
                name: format!("WTG-{number:06}"),
                table,
                sender: 0,
                series: String::new(),
                key: rng.word(),
                offset: 0,
                new_column_chance: 0.0,
            });
        }
        // New columns fall evenly on the tables in use, or the busiest would gain thousands in an hour.
        let in_use = self.tables.iter().filter(|table| !table.devices.is_empty()).count();
        for device in &mut self.devices {
            let lines = in_use * self.tables[device.table].devices.len();
            device.new_column_chance = self.shape.new_columns_per_second / lines as f64;
        }
    }

    fn heat_first_database(&mut self) {
        let mut hot: usize = self.tables.iter().filter(|t| t.database == 0).map(|t| t.devices.len()).sum();
        for table in self.tables.iter_mut().filter(|table| table.database != 0) {
            if hot * 2 >= self.shape.devices {
                break;
            }
            hot += table.devices.len();
            table.database = 0;
        }
    }

    /// Draws skewed widths, then stretches them until the average line has the right number of fields.
    fn add_fields(&mut self, rng: &mut Rng) {
        let draws: Vec<f64> = self.tables.iter().map(|_| -(1.0 - rng.unit()).ln()).collect();
        let width = |table: usize, stretch: f64| {
            (FIELDS.start + (draws[table] * stretch).round() as usize).min(FIELDS.end - 1)
        };
        let (mut low, mut high) = (0.0, 10_000.0);
        for _ in 0..30 {
            let middle = (low + high) / 2.0;
            let fields: usize = self.devices.iter().map(|device| width(device.table, middle)).sum();
            *(if (fields as f64) < MEAN_FIELDS * self.devices.len() as f64 { &mut low } else { &mut high }) =
                middle;
        }
        let columns: usize =
            self.tables.iter().enumerate().map(|(n, table)| width(n, high) + table.tags).sum();
        let retired = (MEAN_COLUMNS - columns as f64 / self.tables.len() as f64).max(0.0);
        for number in 0..self.tables.len() {
            let width = width(number, high);
            self.tables[number].catalog_fields = width + (retired + rng.unit()) as usize;
            if !self.tables[number].devices.is_empty() {
                self.tables[number].fields = (0..width).map(|index| self.field(number, index)).collect();
            }
        }
    }

    /// Gives each device to the kind of sender that is furthest below its share of the points.
    fn add_senders(&mut self, rng: &mut Rng) {
        let mut kinds =
            [(SenderKind::Agent, 0.70, 0.0), (SenderKind::Gateway, 0.29, 0.0), (SenderKind::Lone, 0.01, 0.0)];
        let mut filling: HashMap<(usize, SenderKind), usize> = HashMap::new();
        for (number, device) in self.devices.iter_mut().enumerate() {
            let table = &self.tables[device.table];
            let behind = kinds.iter_mut().min_by(|a, b| f64::total_cmp(&(a.2 / a.1), &(b.2 / b.1)));
            let (kind, _, points) = behind.expect("there are three kinds");
            *points += table.fields.len() as f64;
            let (kind, room) = match *kind {
                _ if self.shape.small_requests => (SenderKind::Gateway, SMALL_SENDER_DEVICES),
                SenderKind::Lone => (SenderKind::Lone, 1),
                kind => (kind, DEVICES_PER_SENDER),
            };
            let next = self.senders.len();
            let sender = filling.entry((table.database, kind)).or_insert(next);
            if *sender == next || self.senders[*sender].devices.len() == room {
                *sender = next;
                let site = format!("site-{next:04}");
                self.senders.push(Sender { kind, database: table.database, site, devices: Vec::new() });
            }
            self.senders[*sender].devices.push(number);
            device.sender = *sender;
            // Agents round to the second, as Telegraf does; the others stamp milliseconds.
            device.offset = if kind == SenderKind::Agent { 0 } else { rng.below(1000) as i64 * 1_000_000 };
        }
    }

    fn name_series(&mut self, rng: &mut Rng) {
        for device in &mut self.devices {
            let site = &self.senders[device.sender].site;
            device.series =
                series(&self.tables[device.table], &device.name, site, |values| rng.below(values));
        }
    }
}

fn series(table: &Table, device: &str, site: &str, mut choose: impl FnMut(usize) -> usize) -> String {
    let extra = EXTRA_TAGS[..table.tags - 2].iter().map(|(tag, n)| format!("{tag}={tag}-{}", choose(*n)));
    let mut tags: Vec<String> = extra.chain([format!("device={device}"), format!("site={site}")]).collect();
    tags.sort();
    format!("{},{}", table.name, tags.join(","))
}
