//! Measures the encoder and the packing of its rows, on one core: `cargo run --release -p windlass-line --example parse_speed`.
//!
//! An argument picks the cases whose names contain it.

#![expect(clippy::disallowed_methods, reason = "a benchmark measures real time")]

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use windlass_base::{ColumnId, ColumnKind, HashMap, TableId};
use windlass_batch::{Packed, RowsBuilder};
use windlass_line::{Clock, Encoder, Layout, Layouts, Line, Precision, Twins, first_line, next_line};
use windlass_load::data::utility::Population;
use windlass_load::data::{Fleet, PeerData, Sender, Shape};

const CLOCK: Clock = Clock { precision: Precision::Nanoseconds, now: 0 };
const ORIGIN: i64 = 1_740_787_200;
const RUNS: usize = 21;

/// Request bodies, each with the number of its database.
type Requests = Vec<(usize, Vec<u8>)>;
type Case = (&'static str, fn() -> Requests);

#[derive(Default)]
struct Tables(HashMap<Vec<u8>, Layout>);

impl Layouts for Tables {
    fn get(&mut self, table: &[u8]) -> Option<&Layout> {
        self.0.get(table)
    }
}

fn main() {
    let cases: [Case; 13] = [
        ("mix", mix),
        ("phasors", || utility(0, 0.5)),
        ("battery racks", || utility(1, 0.2)),
        ("homes", || utility(2, 0.05)),
        ("meters", || utility(3, 0.01)),
        ("peers, 10 tables", || peers(10)),
        ("peers, 80,000 tables", || peers(80_000)),
        ("ten tags, ten integers", hosts),
        ("a third of fields omitted", || edit_fields(|fields, rng| fields.retain(|_| rng.random_bool(0.67)))),
        ("fields shuffled", || edit_fields(|fields, rng| fields.shuffle(rng))),
        ("escaped names", || edit_fields(|fields, _| fields.iter_mut().for_each(|f| f.insert_str(2, "\\ ")))),
        ("all strings", || edit_fields(|fields, _| fields.iter_mut().for_each(quote))),
        ("one line a request", || split_lines(peers(10))),
    ];
    let filter = std::env::args().nth(1).unwrap_or_default();
    println!("{:26} million points a second    bytes a point        ns a point", "");
    println!("{:26} median (range)   undisturbed       text   row packed     pack check unpack", "");
    for (name, generate) in cases.into_iter().filter(|(name, _)| name.contains(&filter)) {
        measure(name, &generate());
    }
}

/// Besides whole runs, it sums each request's fastest time, which other work on the machine hardly moves.
fn measure(name: &str, requests: &Requests) {
    let mut databases = learn_schemas(requests);
    let (mut points, mut row_bytes, mut fastest) = (0, 0, vec![Duration::MAX; requests.len()]);
    let mut batches = Vec::new();
    let mut runs: [Duration; RUNS] = std::array::from_fn(|_| {
        (points, row_bytes) = (0, 0);
        batches.clear();
        let run_started = Instant::now();
        for ((database, body), fastest) in requests.iter().zip(&mut fastest) {
            let started = Instant::now();
            let (mut encoder, mut rows) = (Encoder::default(), RowsBuilder::with_capacity(body.len() / 2));
            let (tables, mut next) = (databases.get_mut(database).unwrap(), first_line(body));
            while let Some(start) = next {
                next = next_line(body, encoder.encode(body, start, CLOCK, tables, &mut rows).unwrap());
            }
            points += encoder.points();
            row_bytes += rows.byte_len();
            *fastest = started.elapsed().min(*fastest);
            batches.push(rows.finish());
        }
        run_started.elapsed()
    });
    runs.sort();
    let times = [runs[RUNS / 2], runs[RUNS - 1], runs[0], fastest.iter().sum()];
    let [median, low, high, quiet] = times.map(|time| points as f64 / time.as_secs_f64() / 1e6);
    let text_bytes: usize = requests.iter().map(|(_, body)| body.len()).sum();
    let [text, row] = [text_bytes, row_bytes].map(|bytes| bytes as f64 / points as f64);
    print!("{name:26} {median:3.0} ({low:3.0} to {high:3.0}) {quiet:11.0} {text:10.1} {row:5.1}");

    let packed: Vec<_> = batches.iter().map(Packed::new).collect();
    let size = packed.iter().map(|rows| rows.as_bytes().len()).sum::<usize>() as f64 / points as f64;
    let [pack, check, unpack] = [
        undisturbed(&batches, Packed::new),
        undisturbed(&packed, |rows| Packed::decode(rows.as_bytes().clone())),
        undisturbed(&packed, |rows| rows.any(|row| black_box(row).points() == 0)),
    ]
    .map(|time| time.as_nanos() as f64 / points as f64);
    println!(" {size:6.1} {pack:8.1} {check:5.1} {unpack:6.1}");
}

fn undisturbed<T, R>(items: &[T], work: impl Fn(&T) -> R) -> Duration {
    let time = |item| {
        let started = Instant::now();
        black_box(work(item));
        started.elapsed()
    };
    items.iter().filter_map(|item| (0..RUNS).map(|_| time(item)).min()).sum()
}

/// Numbers columns in order of first appearance, as the catalog does.
fn learn_schemas(requests: &Requests) -> BTreeMap<usize, Tables> {
    let mut schemas: BTreeMap<_, HashMap<_, (usize, ColumnKind)>> = BTreeMap::new();
    for (database, body) in requests {
        let mut next = first_line(body);
        while let Some(start) = next {
            let line = Line::parse(body, start, CLOCK).unwrap();
            let columns = schemas.entry((*database, line.table)).or_default();
            for column in line.columns {
                let id = columns.len();
                columns.entry(column.name).or_insert((id, column.kind));
            }
            next = next_line(body, line.end);
        }
    }
    let mut databases: BTreeMap<usize, Tables> = BTreeMap::new();
    let mut twins = Twins::default();
    for ((database, table), columns) in schemas {
        let mut columns: Vec<_> =
            columns.iter().map(|(name, &(id, kind))| (&**name, ColumnId(id as u32), kind)).collect();
        columns.sort_by_key(|column| column.1);
        let mut layout = Layout::new(TableId(1), 0).with(columns);
        twins.share(&mut layout);
        databases.entry(database).or_default().0.insert(table.as_bytes().into(), layout);
    }
    databases
}

/// Ten seconds of the full Brightwater mix would not fit in memory, so this is one batch of each sender.
fn mix() -> Requests {
    let fleet = Fleet::new(Shape::brightwater(1, 1.0, ORIGIN));
    let request = |sender: &Sender| {
        let mut body = Vec::new();
        fleet.write_batch(sender, sender.samples(1), &mut body);
        (sender.database, body)
    };
    fleet.senders.iter().map(request).collect()
}

/// One round of one of the utility's fleets.
fn utility(kind: usize, scale: f64) -> Requests {
    let fleet = Population::new(kind, &Shape::brightwater(1, 0.01, ORIGIN), scale);
    let request = |(sender, group)| {
        let mut body = Vec::new();
        fleet.devices_of(sender, group).for_each(|it| _ = fleet.write(it, fleet.samples(0..1), &mut body));
        (0, body)
    };
    (0..fleet.senders)
        .flat_map(|it| (0..fleet.kind.groups).map(move |group| (it, group)))
        .map(request)
        .collect()
}

fn peers(tables: usize) -> Requests {
    let data = PeerData::new(1, 60_000, tables, ORIGIN);
    let request = |mut batch| {
        let mut body = Vec::new();
        data.write_next(&mut batch, &mut body);
        (0, body)
    };
    data.batches().into_iter().map(request).collect()
}

/// Rows shaped like those of TSBS, from 4,000 hosts.
fn hosts() -> Requests {
    const TAGS: &str =
        "hostname region datacenter rack os arch team service service_version service_environment";
    const USES: &str = "user system idle nice iowait irq softirq steal guest guest_nice";
    let mut rng = SmallRng::seed_from_u64(1);
    let mut line = |number: i64| {
        let tags = TAGS.split(' ').zip([4_000, 9, 27, 100, 3, 2, 4, 20, 2, 3]);
        let tags: String =
            tags.map(|(tag, values)| format!(",{tag}={tag:.4}_{}", number % 4_000 % values)).collect();
        let fields: Vec<_> =
            USES.split(' ').map(|it| format!("usage_{it}={}i", rng.random_range(0..=100))).collect();
        format!("cpu{tags} {} {}000000000\n", fields.join(","), ORIGIN + number / 4_000 * 10)
    };
    (0..10)
        .map(|body| (0, (0..10_000).map(|row| line(body * 10_000 + row)).collect::<String>().into()))
        .collect()
}

fn edit_fields(edit: fn(&mut Vec<String>, &mut SmallRng)) -> Requests {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut edit_line = |line: &str| {
        let parts: Vec<_> = line.split(' ').collect();
        let mut fields = parts[1].split(',').map(str::to_owned).collect();
        edit(&mut fields, &mut rng);
        format!("{} {} {}\n", parts[0], fields.join(","), parts[2])
    };
    let mut edit_body =
        |body| String::from_utf8(body).unwrap().lines().map(&mut edit_line).collect::<String>();
    peers(10).into_iter().map(|(database, body)| (database, edit_body(body).into_bytes())).collect()
}

fn quote(field: &mut String) {
    *field = field.replace('=', "=\"state ") + "\"";
}

fn split_lines(requests: Requests) -> Requests {
    let lines = requests.iter().flat_map(|(_, body)| body.split_inclusive(|&byte| byte == b'\n'));
    lines.map(|line| (0, line.to_vec())).collect()
}
