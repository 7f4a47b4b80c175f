//! Reads bodies as a node would. The fuzzer uses it too.

use std::collections::BTreeMap;

use windlass_base::{ColumnId, ColumnKind, TableId};
use windlass_batch::{Rows, RowsBuilder, SeriesKey, Value};
use windlass_line::{Clock, Encoder, Layout, Layouts, Line, SyntaxError, first_line, next_line, skip_line};

/// A line with its names restored. Floats compare by their bits.
#[derive(Clone, Debug, PartialEq)]
pub struct Point {
    pub table: String,
    pub columns: BTreeMap<String, Owned>,
    pub time: i64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Owned {
    Tag(String),
    Float(u64),
    Integer(i64),
    Unsigned(u64),
    Boolean(bool),
    String(String),
}

impl From<Value<'_>> for Owned {
    fn from(value: Value<'_>) -> Self {
        match value {
            Value::Decimal { .. } | Value::Float(_) => Self::Float(value.as_f64().unwrap().to_bits()),
            Value::Integer(integer) => Self::Integer(integer),
            Value::Unsigned(unsigned) => Self::Unsigned(unsigned),
            Value::Boolean(boolean) => Self::Boolean(boolean),
            Value::String(text) => Self::String(text.to_owned()),
        }
    }
}

/// Schema on write in miniature. It holds the two readers to each other on every line.
#[derive(Default)]
pub struct Database {
    columns: BTreeMap<String, Vec<(String, ColumnKind)>>,
    pub layouts: BTreeMap<Vec<u8>, Layout>,
    encoder: Encoder,
}

struct Known<'a>(&'a BTreeMap<Vec<u8>, Layout>);

impl Layouts for Known<'_> {
    fn get(&mut self, table: &[u8]) -> Option<&Layout> {
        self.0.get(table)
    }
}

impl Clone for Database {
    fn clone(&self) -> Self {
        Self { columns: self.columns.clone(), layouts: self.layouts.clone(), encoder: Encoder::default() }
    }
}

impl Database {
    pub fn read(&mut self, body: &[u8], clock: Clock) -> Vec<Result<Point, SyntaxError>> {
        let (mut results, mut next) = (Vec::new(), first_line(body));
        while let Some(start) = next {
            results.push(self.read_line(body, start, clock));
            next = next_line(body, skip_line(body, start));
        }
        results
    }

    pub fn read_line(&mut self, body: &[u8], start: usize, clock: Clock) -> Result<Point, SyntaxError> {
        let text = || body[start..].escape_ascii().to_string();
        let encoded_before = self.encode(body, start, clock).is_some();
        let line = Line::parse(body, start, clock).inspect_err(|_| assert!(!encoded_before, "{}", text()))?;
        assert_eq!(self.adapt_to(&line), !encoded_before, "{}", text());
        let (rows, end) = self.encode(body, start, clock).unwrap_or_else(|| panic!("{}", text()));
        assert_eq!([end, skip_line(body, start)], [line.end; 2], "{}", text());

        let row = rows.iter().next().unwrap();
        let tags = SeriesKey::tags(row.key()).map(|(id, value)| (id, Owned::Tag(value.to_owned())));
        let values = tags.chain(row.fields().map(|(id, value)| (id, value.into())));
        let names = &self.columns[&*line.table];
        let columns = values.map(|(id, value)| (names[id.0 as usize].0.clone(), value)).collect();
        assert_eq!(row.time(), line.time);
        Ok(Point { table: line.table.into_owned(), columns, time: row.time() })
    }

    pub fn encode(&mut self, body: &[u8], start: usize, clock: Clock) -> Option<(Rows, usize)> {
        let mut rows = RowsBuilder::default();
        let end = self.encoder.encode(body, start, clock, &mut Known(&self.layouts), &mut rows);
        assert_eq!(rows.len(), usize::from(end.is_some()));
        Some((Rows::decode(rows.finish().as_bytes().clone()).unwrap(), end?))
    }

    /// Adds and retypes columns until `line` fits. Returns whether anything changed.
    fn adapt_to(&mut self, line: &Line<'_>) -> bool {
        let columns = self.columns.entry(line.table.to_string()).or_default();
        let before = columns.clone();
        for column in &line.columns {
            match columns.iter_mut().find(|(name, _)| *name == column.name) {
                Some(known) => known.1 = column.kind,
                None => columns.push((column.name.to_string(), column.kind)),
            }
        }
        let changed = *columns != before;
        if changed {
            let numbered = (0..).zip(&*columns).map(|(id, (name, kind))| (&**name, ColumnId(id), *kind));
            let table = line.table.as_bytes();
            let layout = match self.layouts.get(table).filter(|_| columns.starts_with(&before)) {
                Some(narrower) => narrower.with(numbered.skip(before.len())),
                None => Layout::new(TableId(1), 7).with(numbered),
            };
            self.layouts.insert(table.to_vec(), layout);
        }
        changed
    }
}
