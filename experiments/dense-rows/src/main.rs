//! Compares the forms of logged rows, and general compressors over them: `cargo run --release`.
//!
//! Each cell is bytes a point, and then nanoseconds a point to pack and to read. See journal/dense-rows.md.

#![allow(dead_code, unused_imports)]

#[path = "../../../tools/load/src/data/mod.rs"]
mod data;

use std::fmt::Write;
use std::hint::black_box;
use std::time::Instant;

use data::shapes::{LineShape, Load, Tally};
use data::{Fleet, Rng, Shape};
use windlass_base::{ColumnId, ColumnKind, HashMap, TableId};
use windlass_batch::{Form, Packed, Rows, RowsBuilder};
use windlass_line::{Clock, Encoder, Layout, Layouts, Line, Precision};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLOCK: Clock = Clock { precision: Precision::Nanoseconds, now: 0 };
const TEXT_BYTES: usize = 16 << 20;

#[derive(Default)]
struct Tables(HashMap<Vec<u8>, (TableId, Vec<(String, ColumnKind)>, Layout)>);

impl Layouts for Tables {
    fn get(&mut self, table: &[u8]) -> Option<&Layout> {
        self.0.get(table).map(|it| &it.2)
    }
}

impl Tables {
    fn parse(&mut self, body: &[u8]) -> Rows {
        let (mut encoder, mut rows, mut at) = (Encoder::default(), RowsBuilder::with_capacity(body.len()), 0);
        while at < body.len() {
            if let Some(end) = encoder.encode(body, at, CLOCK, self, &mut rows) {
                at = end;
                continue;
            }
            let (line, id) = (Line::parse(body, at, CLOCK).unwrap(), TableId(self.0.len() as u32 + 1));
            let (id, columns, layout) =
                self.0.entry(line.table.as_bytes().into()).or_insert((id, Vec::new(), Layout::new(id, 1)));
            for column in &line.columns {
                if !columns.iter().any(|it| it.0 == *column.name) {
                    columns.push((column.name.to_string(), column.kind));
                }
            }
            let all = columns.iter().zip(0..).map(|(it, id)| (&*it.0, ColumnId(id), it.1));
            (*layout, encoder) = (Layout::new(*id, columns.len() as _).with(all), Encoder::default());
        }
        rows.finish()
    }
}

/// The results, and the sum of each one's quickest run in nanoseconds. That leaves out most of a busy machine's noise.
fn timed<T, R>(inputs: &[T], work: impl Fn(&T) -> R) -> (Vec<R>, f64) {
    let mut least = vec![f64::MAX; inputs.len()];
    for (at, input) in (0..15).flat_map(|_| inputs.iter().enumerate()) {
        let start = Instant::now();
        black_box(work(input));
        least[at] = least[at].min(start.elapsed().as_nanos() as f64);
    }
    (inputs.iter().map(work).collect(), least.iter().sum())
}

fn measure(name: &str, mut write: impl FnMut(usize, &mut Vec<u8>)) {
    if std::env::args().nth(1).is_some_and(|only| !name.contains(&only)) {
        return;
    }
    let (mut tables, mut batches, mut text) = (Tables::default(), Vec::new(), 0);
    while text < TEXT_BYTES {
        let mut body = Vec::new();
        write(batches.len(), &mut body);
        batches.push(tables.parse(&body));
        text += body.len();
    }
    let points = batches.iter().flat_map(Rows::iter).map(|row| row.points()).sum::<usize>() as f64;
    let size = |all: &[Packed]| all.iter().map(|it| it.as_bytes().len()).sum::<usize>() as f64 / points;
    print!("{name:24}| {:5.2} ", size(&Vec::from_iter(batches.iter().map(Packed::from))));
    for form in [Form::Numbered, Form::Dense] {
        let (packed, pack) = timed(&batches, |it| Packed::in_form(form, it));
        let (_, read) = timed(&packed, |it| it.any(|row| black_box(row).time() == -1));
        print!("| {:5.2} {:5.1} {:5.1} ", size(&packed), pack / points, read / points);
        let all = Vec::from_iter(packed.iter().map(|it| &it.as_bytes()[..])).concat();
        let squeeze = |compress: fn(&[u8]) -> Vec<u8>| {
            let (sizes, took) = timed(&Vec::from_iter(all.chunks(256 << 10)), |it| compress(it).len());
            print!("| {:5.2} {:4.1} ", sizes.iter().sum::<usize>() as f64 / points, took / points);
        };
        squeeze(lz4_flex::block::compress);
        if form == Form::Numbered {
            squeeze(|it| zstd::bulk::compress(it, 1).unwrap());
        }
    }
    println!();
}

/// Lines of `devices` with 30 fields, each with `samples` in a request.
fn invented(
    name: &str,
    (devices, samples): (usize, usize),
    value: impl Fn(&mut Rng, f64, usize) -> Option<String>,
) {
    let mut rng = Rng::new(1, 1);
    let mut levels = Vec::from_iter((0..devices * 30).map(|at| (at % 30 * 37) as f64 + rng.unit() * 20.0));
    measure(name, |request, out| {
        let mut text = String::new();
        for (sample, device) in (0..samples).flat_map(|it| (0..devices).map(move |device| (it, device))) {
            let uuid = format!("{:032x}", u128::from(data::hash(1, device as u64)) * 0x9e37_79b9_7f4a_7c15);
            let groups = [&uuid[..8], &uuid[8..12], &uuid[12..16], &uuid[16..20], &uuid[20..]];
            write!(text, "t,id={},site=s{} ok=true", groups.join("-"), device % 7).unwrap();
            for field in 0..30 {
                let level = &mut levels[device * 30 + field];
                *level += rng.unit() - 0.5;
                value(&mut rng, *level, field).map(|it| write!(text, ",f{field}={it}"));
            }
            writeln!(text, " {}", (request * samples + sample) * 1_000_000_000).unwrap();
        }
        out.extend(text.as_bytes());
    });
}

fn main() {
    use LineShape::*;
    println!("{:24}| Plain | Second form       | and LZ4    | or zstd 1  | Third form        | and LZ4", "");
    let together = [(Batteries, 2), (Batteries, 4), (Batteries, 12), (Batteries, 50), (Single, 30)];
    let alone = [OneField, TwoFields, Shuffled, Tsbs, Wide, Fast, Churn, Phasors, Homes, Meters];
    for (shape, joined) in alone.map(|it| (it, 1)).into_iter().chain(together) {
        let load = Load::new(shape, 7, 1_790_000_000);
        measure(&format!("{shape:?} x {joined}"), |request, out| {
            (request * joined..).take(joined).for_each(|it| load.write(it, out, &mut Tally::default()));
        });
    }
    let fleet = Fleet::new(Shape::brightwater(7, 0.1, 1_790_000_000));
    measure("Brightwater", |request, out| {
        let sender = &fleet.senders[request * 7919 % fleet.senders.len()];
        fleet.write_batch(sender, sender.samples((request / fleet.senders.len()) as i64), out);
    });
    for (shape, size) in [("1 x 4", (1, 4)), ("20 x 10", (20, 10)), ("500 x 1", (500, 1))] {
        let case = |name| format!("{name} {shape}");
        invented(&case("Zeros dropped"), size, |_, level, _| {
            Some(((level * 100.0).round() / 100.0).to_string())
        });
        invented(&case("32-bit floats"), size, |_, level, _| Some(f64::from(level as f32).to_string()));
        invented(&case("Half missing"), size, |rng, level, _| rng.chance(0.5).then(|| format!("{level:.1}")));
        invented(&case("Outliers"), size, |rng, level, _| {
            Some(format!("{}i", if rng.chance(0.05) { -99_999 } else { level as i64 }))
        });
        invented(&case("Text"), size, |rng, level, field| {
            (field < 3)
                .then(|| format!("\"pump {} is {}\"", level as i64, rng.pick(&["on", "off", "tripped"])))
        });
    }
}
