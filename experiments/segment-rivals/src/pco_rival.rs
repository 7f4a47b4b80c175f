//! Each column of each block of rows compressed by pco at its default level.

use std::hint::black_box;
use std::ops::Range;

use pco::ChunkConfig;
use pco::standalone::{simple_compress, simple_decompress};
use windlass_load::data::Value;

use crate::Stored;
use crate::data::{Table, example};

const BLOCK_ROWS: usize = 4096;
/// What an index would spend on a compressed piece, and on a series besides its tags.
const PIECE_BYTES: usize = 2;
const SERIES_BYTES: usize = 4;

pub struct Blocks<'a> {
    tables: &'a [Table],
    blocks: Vec<Vec<Block>>,
}

struct Block {
    rows: Range<usize>,
    times: Vec<u8>,
    /// The values, and the absent rows if there are any.
    fields: Vec<(Vec<u8>, Vec<u8>)>,
}

fn compress<T: pco::data_types::Number>(numbers: impl Iterator<Item = T>) -> Vec<u8> {
    let numbers: Vec<T> = numbers.collect();
    if numbers.is_empty() { Vec::new() } else { simple_compress(&numbers, &ChunkConfig::default()).unwrap() }
}

fn decompress<T: pco::data_types::Number>(bytes: &[u8]) -> Vec<T> {
    if bytes.is_empty() { Vec::new() } else { simple_decompress(bytes).unwrap() }
}

/// Strings come from a short list, so their dictionary is taken to be free.
fn integer(value: &Value) -> i64 {
    match *value {
        Value::Decimal { digits, .. } | Value::Integer(digits) => digits,
        Value::Boolean(boolean) => boolean.into(),
        Value::Text(text) => text.as_bytes()[0].into(),
        Value::Float(_) => unreachable!("floats are compressed as floats"),
    }
}

fn block(table: &Table, rows: Range<usize>) -> Block {
    let field = |values: &Vec<Option<Value>>| {
        let (present, absent) =
            (values[rows.clone()].iter().flatten(), rows.clone().filter(|&row| values[row].is_none()));
        let numbers = match example(values) {
            Value::Float(_) => compress(present.filter_map(|value| value.number())),
            _ => compress(present.map(integer)),
        };
        (numbers, compress(absent.map(|row| (row - rows.start) as u32)))
    };
    Block {
        times: compress(table.times[rows.clone()].iter().copied()),
        fields: table.fields.iter().map(field).collect(),
        rows,
    }
}

pub fn write(tables: &[Table], by_series: bool) -> Blocks<'_> {
    let blocks = |table: &Table| match (by_series, table.times.len()) {
        (true, _) => table.devices.iter().map(|device| block(table, device.rows.clone())).collect(),
        (false, rows) => (0..rows)
            .step_by(BLOCK_ROWS)
            .map(|start| block(table, start..rows.min(start + BLOCK_ROWS)))
            .collect(),
    };
    Blocks { tables, blocks: tables.iter().map(blocks).collect() }
}

impl Blocks<'_> {
    fn holding(&self, table: usize, rows: Range<usize>) -> &[Block] {
        let blocks = &self.blocks[table];
        &blocks[blocks.partition_point(|b| b.rows.end <= rows.start)
            ..blocks.partition_point(|b| b.rows.start < rows.end)]
    }
}

impl Stored for Blocks<'_> {
    fn bytes(&self) -> usize {
        let fields = |block: &Block| {
            block.fields.iter().map(|field| field.0.len() + field.1.len() + PIECE_BYTES).sum::<usize>()
        };
        let devices = self.tables.iter().flat_map(|table| &table.devices);
        let keys: usize = devices.map(|device| device.tags.concat().len() + SERIES_BYTES).sum();
        keys + self.blocks.iter().flatten().map(|block| block.times.len() + fields(block)).sum::<usize>()
    }

    fn sum(&self, table: usize, device: Option<usize>) -> f64 {
        let rows = self.tables[table].rows(device);
        let sum = |block: &Block| {
            black_box(decompress::<i64>(&block.times));
            let inside =
                rows.start.saturating_sub(block.rows.start)..rows.end.min(block.rows.end) - block.rows.start;
            decompress::<i64>(&block.fields[0].0)[inside].iter().sum::<i64>()
        };
        self.holding(table, rows.clone()).iter().map(sum).sum::<i64>() as f64 / self.tables[table].divisor()
    }

    fn latest(&self, table: usize, device: usize) {
        let end = self.tables[table].devices[device].rows.end;
        for ((numbers, absent), values) in
            self.holding(table, end - 1..end)[0].fields.iter().zip(&self.tables[table].fields)
        {
            black_box(decompress::<u32>(absent));
            match example(values) {
                Value::Float(_) => _ = black_box(decompress::<f64>(numbers)),
                _ => _ = black_box(decompress::<i64>(numbers)),
            }
        }
    }
}
