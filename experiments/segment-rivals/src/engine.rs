//! The format that Windlass uses.

use std::sync::Arc;

use futures::executor::block_on;
use windlass_base::{ClusterId, ColumnId, Env, Sequence, TableId};
use windlass_batch::{RowsBuilder, SeriesKey, Value};
use windlass_load::data::Value as Generated;
use windlass_scan::{
    Aggregate, Column, Frame, Function, Literal, Output, Predicate, Scan, SortKey, Test, TimeRange, Top,
};
use windlass_segment::{Engine, Memtable, Segment, Sizes, WriteOrder};

use crate::Stored;
use crate::data::{Table, example};

const FIRST_FIELD: u32 = 6;

pub struct Flushed<'a> {
    tables: &'a [Table],
    engine: Engine,
    segment: Segment,
}

fn written(value: Generated) -> Value<'static> {
    match value {
        Generated::Decimal { digits, decimals } => {
            Value::Decimal { mantissa: digits as i32, scale: decimals }
        }
        Generated::Float(float) => Value::Float(float),
        Generated::Integer(integer) => Value::Integer(integer),
        Generated::Boolean(boolean) => Value::Boolean(boolean),
        Generated::Text(text) => Value::String(text),
    }
}

pub fn memtable(tables: &[Table]) -> Memtable {
    let mut builder = RowsBuilder::default();
    for (id, table) in (0..).map(TableId).zip(tables) {
        for device in &table.devices {
            let key = SeriesKey::encode((0..).map(ColumnId).zip(device.tags.iter().map(String::as_str)));
            for row in device.rows.clone() {
                let fields = (FIRST_FIELD..).map(ColumnId).zip(&table.fields);
                builder.push(
                    id,
                    &key,
                    table.times[row],
                    fields.filter_map(|(id, values)| Some((id, written(values[row]?)))),
                );
            }
        }
    }
    let memtable = Memtable::default();
    memtable.append(WriteOrder::default(), Sequence(1), &builder.finish());
    memtable
}

pub fn write<'a>(tables: &'a [Table], memtable: &Memtable) -> Flushed<'a> {
    let engine = Engine::new(Env::seeded(1), ClusterId(1), 1 << 28)
        .with_sizes(Sizes { segment_bytes: 1 << 30, ..Sizes::default() });
    let built = block_on(engine.flush(vec![memtable.snapshot()], Arc::new(|_| Some(windlass_batch::Places::ALL))).next());
    Flushed { tables, engine, segment: built.expect("there are rows").into() }
}

impl Flushed<'_> {
    fn columns(&self, table: usize) -> impl Iterator<Item = Column> {
        let fields = (FIRST_FIELD..).map(ColumnId).zip(&self.tables[table].fields);
        fields.map(|(id, values)| Column { id, kind: written(example(values)).kind() })
    }

    fn scan(&self, table: usize, device: Option<usize>, output: Output) -> Frame {
        let name = |device: usize| Literal::Text(self.tables[table].devices[device].tags[0].clone());
        let filter =
            device.map(|device| Predicate::Test(Column::tag(ColumnId(0)), Test::In(vec![name(device)])));
        let scan = Scan {
            table: TableId(table as u32),
            time: TimeRange::ALL,
            filters: Vec::from_iter(filter),
            output, formulas: Vec::new(), rollup: None, stripe: None };
        let mut execution = self.engine.scan(scan, 0..=u64::MAX, vec![self.segment.clone()], Vec::new());
        block_on(execution.next()).unwrap().unwrap()
    }
}

impl Stored for Flushed<'_> {
    fn bytes(&self) -> usize {
        self.segment.summary.bytes as usize
    }

    fn sum(&self, table: usize, device: Option<usize>) -> f64 {
        // `Last` has no statistic, so every value is decoded here too.
        let column = self.columns(table).next().unwrap();
        let aggregates =
            [Function::Sum, Function::Last].map(|function| Aggregate::Of(function, column)).into();
        let frame =
            self.scan(table, device, Output::Aggregate { group_by: Vec::new(), bucket: None, aggregates });
        f64::from_bits(frame.vectors[0].words[0])
    }

    fn latest(&self, table: usize, device: usize) {
        let top =
            Top { columns: self.columns(table).collect(), key: SortKey::Time, descending: true, limit: 1 };
        self.scan(table, Some(device), Output::Top(top));
    }
}
