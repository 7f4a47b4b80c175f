//! Three forms for a batch, on one request from every sender of the Brightwater mix.
//!
//! - `cells`: the product's rows.
//! - `layouts`: each row points at a list of its columns, kept once in the batch, and holds 8-byte values.
//! - `columns`: one block for each table, with a presence bitmap and 8-byte values for each column.
//!
//! The two losers store floats in binary, so the flush has to find their decimals again. See
//! `journal/row-format.md`. Run with `cargo run --release`.

mod transit;

use std::collections::{BTreeMap, HashMap};
use std::hint::black_box;
use std::time::{Duration, Instant};

use windlass_base::{ColumnId, TableId, Writer};
use windlass_batch::{Row, Rows, RowsBuilder, Value};
use windlass_line::{Clock, Encoder, Layout, Layouts, Line, Precision, first_line, next_line};
use windlass_load::data::{Fleet, Shape};

const CLOCK: Clock = Clock { precision: Precision::Nanoseconds, now: 0 };

#[derive(Default)]
struct Tables(HashMap<Vec<u8>, (Layout, u32)>);

impl Layouts for Tables {
    fn get(&mut self, table: &[u8]) -> Option<&Layout> {
        self.0.get(table).map(|(layout, _)| layout)
    }
}

fn parse(body: &[u8], tables: &mut Tables) -> Rows {
    let (mut encoder, mut rows, mut next) = (Encoder::default(), RowsBuilder::default(), first_line(body));
    while let Some(start) = next {
        if let Some(end) = encoder.encode(body, start, CLOCK, tables, &mut rows) {
            next = next_line(body, end);
            continue;
        }
        let (line, id) = (Line::parse(body, start, CLOCK).unwrap(), TableId(tables.0.len() as u32));
        let (layout, width) = tables.0.entry(line.table.as_bytes().into()).or_insert((Layout::new(id, 0), 0));
        let new: Vec<_> = line.columns.iter().filter(|column| layout.kind(&column.name).is_none()).collect();
        *layout = layout.with(new.iter().zip(*width..).map(|(it, id)| (&*it.name, ColumnId(id), it.kind)));
        *width += new.len() as u32;
    }
    rows.finish()
}

fn put_value(out: &mut Vec<u8>, value: Value<'_>) {
    match value {
        Value::Decimal { .. } | Value::Float(_) => out.put_f64(value.as_f64().unwrap()),
        Value::Integer(integer) => out.put_i64(integer),
        Value::Unsigned(unsigned) => out.put_u64(unsigned),
        Value::Boolean(boolean) => out.put_bool(boolean),
        Value::String(text) => out.put_str(text),
    }
}

fn with_layouts(rows: &Rows) -> Vec<u8> {
    let (mut out, mut known, mut layout) = (Vec::new(), HashMap::new(), Vec::new());
    for row in rows.iter() {
        layout.clear();
        layout.put_varint(row.table());
        for (column, value) in row.fields() {
            layout.put_varint(column);
            layout.put_u8(value.kind().code());
        }
        if !known.contains_key(&layout) {
            known.insert(layout.clone(), known.len());
            out.put_bytes(&layout);
        }
        out.put_count(known[&layout]);
        out.put_i64(row.time());
        out.put_bytes(row.key());
        row.fields().for_each(|(_, value)| put_value(&mut out, value));
    }
    out
}

fn by_columns(rows: &Rows) -> Vec<u8> {
    let (mut out, mut tables) = (Vec::new(), BTreeMap::<_, Vec<Row<'_>>>::new());
    rows.iter().for_each(|row| tables.entry(row.table()).or_default().push(row));
    for (table, rows) in tables {
        out.put_varint(table);
        out.put_list(&rows, |out, row| {
            out.put_i64(row.time());
            out.put_bytes(row.key());
        });
        let width = rows.iter().flat_map(Row::runs).map(|run| run.columns().end).max().unwrap();
        for column in (0..width).map(ColumnId) {
            let Some(first) = rows.iter().find_map(|row| row.get(column)) else { continue };
            out.put_varint(column);
            out.put_u8(first.kind().code());
            for eight in rows.chunks(8) {
                out.put_u8(eight.iter().fold(0, |bits, row| bits << 1 | u8::from(row.get(column).is_some())));
            }
            rows.iter().filter_map(|row| row.get(column)).for_each(|value| put_value(&mut out, value));
        }
    }
    out
}

/// The fewest decimal places that give `float` back exactly.
fn find_decimal(float: f64) -> Option<(i32, u8)> {
    (0..=7).find_map(|scale| {
        let mantissa = (float * 10f64.powi(scale.into()) + 0.5f64.copysign(float)) as i32;
        (Value::decimal_to_f64(mantissa, scale).to_bits() == float.to_bits()).then_some((mantissa, scale))
    })
}

/// Nanoseconds for each of `points`, at the fastest of nine runs.
fn time(points: usize, work: impl Fn()) -> f64 {
    let run = |_| {
        let started = Instant::now();
        work();
        started.elapsed()
    };
    (0..9).map(run).fold(Duration::MAX, Duration::min).as_nanos() as f64 / points as f64
}

fn main() {
    let fleet = Fleet::new(Shape::brightwater(1, 1.0, 1_740_787_200));
    let mut databases = HashMap::<_, Tables>::new();
    let mut batches = Vec::new();
    for sender in &fleet.senders {
        let mut body = Vec::new();
        fleet.write_batch(sender, sender.samples(1), &mut body);
        batches.push(parse(&body, databases.entry(sender.database).or_default()));
    }
    let rows = || batches.iter().flat_map(Rows::iter);
    let points: usize = rows().map(|row| row.points()).sum();
    let size = |form: fn(&Rows) -> usize| batches.iter().map(form).sum::<usize>() as f64 / points as f64;
    println!("{points} points, {} rows, {} requests", rows().count(), batches.len());
    println!("cells    {:.2} bytes a point", size(|rows| rows.as_bytes().len()));
    for (name, form) in [("layouts", with_layouts as fn(&Rows) -> Vec<u8>), ("columns", by_columns)] {
        let bytes = batches.iter().map(|rows| form(rows).len()).sum::<usize>() as f64 / points as f64;
        let nanos = time(points, || batches.iter().for_each(|rows| drop(black_box(form(rows)))));
        println!("{name}  {bytes:.2} bytes a point, {nanos:.1} ns a point to build from cells");
    }

    let floats: Vec<_> =
        rows().flat_map(|row| row.fields()).filter_map(|(_, value)| value.as_f64()).collect();
    let find = time(floats.len(), || floats.iter().for_each(|&float| _ = black_box(find_decimal(float))));
    let cells = || rows().flat_map(|row| row.runs()).flat_map(|run| run.iter()).map(|(_, cell)| cell);
    let read = time(points, || cells().for_each(|cell| _ = black_box(cell.decimal())));
    let check =
        time(points, || batches.iter().for_each(|it| drop(black_box(Rows::decode(it.as_bytes().clone())))));
    println!("mantissa and scale: {find:.1} ns from a binary float, {read:.1} ns from a cell");
    println!("validating cells: {check:.1} ns a point");

    transit::compare("mix", &batches);
    let (hosts, mut tables) = (transit::hosts(), Tables::default());
    transit::compare("hosts", &Vec::from_iter(hosts.iter().map(|body| parse(body.as_bytes(), &mut tables))));
    transit::key_cache(&hosts);
}
