//! One answer, and its lines as JSON.

use std::fmt::{self, Display};
use std::io::Write;
use std::sync::Arc;

use chrono::DateTime;
use serde::Serialize;
use windlass_base::{Budget, Reservation};
use windlass_batch::{Row, Rows, RowsBuilder, SeriesKey, Value};
use windlass_catalog::{Scope, TableSchema};

/// A page ends once its rows take this much in plain form. As JSON that is about five times as much.
const FULL_BYTES: usize = 1 << 20;
/// A page takes this much even if slow consumers hold all the memory for pages.
const LEAST_BYTES: usize = 16 << 10;
const SOUND: &str = "a vector takes any text";

/// Changes in their order, and then the cursor.
pub struct Page {
    rows: Rows,
    items: Vec<Item>,
    /// The cursor lies past every change that was acknowledged before the request.
    pub has_caught_up: bool,
    _memory: Reservation,
}

enum Item {
    Row { offset: usize, table: Arc<TableSchema> },
    Event(String, Scope),
    Cursor(String),
}

pub enum Line<'a> {
    Row(NamedRow<'a>),
    /// As JSON.
    Event(&'a str),
    Cursor(&'a str),
}

/// What one line of a write set, by the names of its time.
pub struct NamedRow<'a> {
    row: Row<'a>,
    table: &'a TableSchema,
}

pub(crate) struct Draft {
    rows: RowsBuilder,
    items: Vec<Item>,
    bytes: usize,
    memory: Reservation,
}

impl Draft {
    pub fn new(memory: &Budget) -> Self {
        Self { rows: RowsBuilder::default(), items: Vec::new(), bytes: 0, memory: memory.reserve_anyway(0) }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    pub fn has_room(&mut self) -> bool {
        let unreserved = self.bytes - self.memory.bytes();
        self.bytes < FULL_BYTES && (unreserved < LEAST_BYTES || self.memory.try_grow(unreserved))
    }

    pub fn push_row(&mut self, row: Row<'_>, table: &Arc<TableSchema>) {
        self.items.push(Item::Row { offset: self.rows.byte_len(), table: table.clone() });
        self.rows.push_row(row);
        self.bytes += row.size() + size_of::<Item>();
    }

    pub fn push_event(&mut self, scope: Scope, event: &serde_json::Value) {
        let text = event.to_string();
        self.bytes += text.len() + size_of::<Item>();
        self.items.push(Item::Event(text, scope));
    }

    pub fn finish(mut self, cursor: String, has_caught_up: bool) -> Page {
        self.items.push(Item::Cursor(cursor));
        Page { rows: self.rows.finish(), items: self.items, has_caught_up, _memory: self.memory }
    }
}

impl Page {
    pub fn cursor(&self) -> &str {
        let Some(Item::Cursor(cursor)) = self.items.last() else {
            unreachable!("a page ends with its cursor")
        };
        cursor
    }

    /// What the event in the line with this number is about. `None` for any other line.
    pub fn scope_of_line(&self, number: usize) -> Option<Scope> {
        if let Item::Event(_, scope) = self.items.get(number)? { Some(*scope) } else { None }
    }

    /// Those from number `first` on.
    pub fn lines(&self, first: usize) -> impl ExactSizeIterator<Item = Line<'_>> {
        self.items[first..].iter().map(|item| match item {
            Item::Row { offset, table } => {
                Line::Row(NamedRow { row: Row::at(self.rows.as_bytes(), *offset), table })
            }
            Item::Event(event, _) => Line::Event(event),
            Item::Cursor(cursor) => Line::Cursor(cursor),
        })
    }
}

impl Line<'_> {
    /// Appends it, with its end of line.
    pub fn write_json(&self, out: &mut Vec<u8>) {
        match self {
            Self::Row(row) => {
                out.extend(b"{\"table\":");
                write(row.table(), out);
                write!(out, ",\"time\":\"{}\",\"tags\":", time_text(row.time())).expect(SOUND);
                write_object(row.tags(), write, out);
                out.extend(b",\"fields\":");
                row.write_fields(out);
                out.push(b'}');
            }
            Self::Event(event) => out.extend(event.as_bytes()),
            Self::Cursor(cursor) => write_object([("cursor", cursor)].into_iter(), write, out),
        }
        out.push(b'\n');
    }
}

impl NamedRow<'_> {
    pub fn table(&self) -> &str {
        &self.table.name
    }

    pub fn time(&self) -> i64 {
        self.row.time()
    }

    pub fn tags(&self) -> impl Iterator<Item = (&str, &str)> {
        SeriesKey::tags(self.row.key())
            .filter_map(|(id, value)| Some((self.table.column_by_id(id)?.name, value)))
    }

    pub fn fields(&self) -> impl Iterator<Item = (&str, Value<'_>)> {
        self.row.fields().filter_map(|(id, value)| Some((self.table.column_by_id(id)?.name, value)))
    }

    /// Appends the fields as a JSON object. A float always has a point or an exponent.
    pub fn write_fields(&self, out: &mut Vec<u8>) {
        let write_value = |value: Value<'_>, out: &mut Vec<u8>| match value {
            Value::Decimal { .. } | Value::Float(_) => write(value.as_f64(), out),
            Value::Integer(integer) => write(integer, out),
            Value::Unsigned(unsigned) => write(unsigned, out),
            Value::Boolean(boolean) => write(boolean, out),
            Value::String(text) => write(text, out),
        };
        write_object(self.fields(), write_value, out);
    }
}

/// As in the results of SQL: in UTC, with 0, 3, 6 or 9 decimals.
pub(crate) fn time_text(nanos: i64) -> impl Display {
    fmt::from_fn(move |f| write!(f, "{:?}", DateTime::from_timestamp_nanos(nanos).naive_utc()))
}

fn write(value: impl Serialize, out: &mut Vec<u8>) {
    serde_json::to_writer(out, &value).expect(SOUND);
}

fn write_object<'a, T>(
    entries: impl Iterator<Item = (&'a str, T)>,
    write_value: impl Fn(T, &mut Vec<u8>),
    out: &mut Vec<u8>,
) {
    out.push(b'{');
    for (number, (name, value)) in entries.enumerate() {
        out.extend((number > 0).then_some(b','));
        write(name, out);
        out.push(b':');
        write_value(value, out);
    }
    out.push(b'}');
}
