//! One answer, and its lines as JSON.

use std::fmt::{self, Display};
use std::io::Write;
use std::sync::{Arc, Weak};

use chrono::DateTime;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use windlass_base::{Budget, Reservation, Sequence};
use windlass_batch::{Row, Rows, RowsBuilder, SeriesKey, Value};
use windlass_catalog::{Scope, TableSchema};

/// A page ends once its rows take this much in plain form. As JSON that is about five times as much.
const FULL_BYTES: usize = 1 << 20;
/// A page takes this much even if slow consumers hold all the memory for pages.
const LEAST_BYTES: usize = 16 << 10;
/// The names of a row count as this share of their length towards a full page, since they are not copied into it.
const NAMES_SHARE: usize = 4;
/// The names in a table that has no more than this of them are not worth counting.
const FEW_NAME_BYTES: usize = 256;
/// A row with its text, or the events of one entry, are *large* from this size on. They cannot be cut, so they need room for all of it.
const LARGE_BYTES: usize = 64 << 10;
/// There is room for so many, however large, so that one slow consumer does not stop the others.
const LARGE_AT_ONCE: usize = 3;
const SOUND: &str = "a vector takes any text";

/// Changes in their order, and then the cursor.
pub struct Page {
    rows: Rows,
    items: Vec<Item>,
    /// The cursor lies past every change that was acknowledged before the request.
    pub has_caught_up: bool,
    _memory: (Reservation, Vec<OwnedSemaphorePermit>),
    /// If it has a large change: those who wait for room for one.
    rivals: Option<Arc<Budget>>,
}

/// The room that a page has for a large change.
pub struct Hold(Weak<Budget>);

impl Hold {
    /// Whether another request is waiting for such room. `None` once the page is gone.
    pub fn is_awaited(&self) -> Option<bool> {
        Some(self.0.upgrade()?.used() > 0)
    }
}

enum Item {
    Row { offset: usize, table: Arc<TableSchema> },
    Event(String, Scope, Sequence),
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

/// The memory of a node for answers that have not been taken yet.
#[derive(Clone)]
pub(crate) struct Room {
    pages: Budget,
    /// For what is large and finds `pages` spent, in units of [`LARGE_BYTES`].
    large: Arc<Semaphore>,
    most_units: usize,
    /// Counts the requests that wait for `large`.
    waiting: Budget,
}

impl Room {
    pub fn new(bytes: usize) -> Self {
        let most_units = (bytes / LARGE_AT_ONCE / LARGE_BYTES).max(1);
        Self {
            pages: Budget::new(bytes),
            large: Semaphore::new(most_units * LARGE_AT_ONCE).into(),
            most_units,
            waiting: Budget::new(0),
        }
    }
}

pub(crate) struct Draft {
    rows: RowsBuilder,
    items: Vec<Item>,
    bytes: usize,
    name_bytes: usize,
    room: Room,
    memory: Reservation,
    for_large: (Reservation, Vec<OwnedSemaphorePermit>),
    /// The units that it has found no room for, and those that it has then waited for.
    lacking: Option<u32>,
    granted: Option<OwnedSemaphorePermit>,
}

impl Draft {
    pub fn new(room: &Room) -> Self {
        Self {
            rows: RowsBuilder::default(),
            items: Vec::new(),
            bytes: 0,
            name_bytes: 0,
            room: room.clone(),
            memory: room.pages.reserve_anyway(0),
            for_large: (room.pages.reserve_anyway(0), Vec::new()),
            lacking: None,
            granted: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    pub fn has_room(&mut self) -> bool {
        let unreserved = self.bytes - self.memory.bytes();
        self.lacking.is_none()
            && self.bytes + self.name_bytes / NAMES_SHARE < FULL_BYTES
            && (unreserved < LEAST_BYTES || self.memory.try_grow(unreserved))
    }

    /// Whether it has nothing, and cannot take what comes next until it has waited for room.
    pub fn is_stuck(&self) -> bool {
        self.lacking.is_some() && self.is_empty()
    }

    pub async fn wait_for_room(&mut self) {
        if let Some(units) = self.lacking.take() {
            let _waiting = self.room.waiting.reserve_anyway(1);
            self.granted = self.room.large.clone().acquire_many_owned(units).await.ok();
        }
    }

    fn reserve_if_large(&mut self, bytes: usize) -> bool {
        if bytes < LARGE_BYTES || self.for_large.0.try_grow(bytes) {
            return true;
        }
        let units = bytes.div_ceil(LARGE_BYTES).min(self.room.most_units);
        let granted = self.granted.take().filter(|it| it.num_permits() >= units);
        let permit = granted.or_else(|| {
            self.room.large.clone().try_acquire_many_owned(units as u32).ok().filter(|_| self.is_empty())
        });
        self.lacking = permit.is_none().then_some(units as u32);
        self.for_large.1.extend(permit);
        self.lacking.is_none()
    }

    /// False if there is no room for it.
    #[must_use]
    pub fn push_row(&mut self, row: Row<'_>, table: &Arc<TableSchema>) -> bool {
        let named = NamedRow { row, table };
        let name_bytes =
            table.name.len() + if table.name_bytes() > FEW_NAME_BYTES { named.name_bytes() } else { 0 };
        if !self.has_room() || !self.reserve_if_large(2 * row.size() + name_bytes + named.escape_bytes()) {
            return false;
        }
        self.items.push(Item::Row { offset: self.rows.byte_len(), table: table.clone() });
        self.rows.push_row(row);
        self.bytes += row.size() + size_of::<Item>();
        self.name_bytes += name_bytes;
        true
    }

    /// Takes all or none of them, and says which.
    #[must_use]
    pub fn push_events(&mut self, entry: Sequence, events: &[(Scope, serde_json::Value)]) -> bool {
        let has_room = self.reserve_if_large(events.iter().map(|it| 2 * it.1.to_string().len()).sum());
        events.iter().filter(|_| has_room).for_each(|(scope, event)| self.push_event(*scope, entry, event));
        has_room
    }

    /// For one that is small.
    pub fn push_event(&mut self, scope: Scope, entry: Sequence, event: &serde_json::Value) {
        let text = event.to_string();
        self.bytes += text.len() + size_of::<Item>();
        self.items.push(Item::Event(text, scope, entry));
    }

    pub fn finish(mut self, cursor: String, has_caught_up: bool) -> Page {
        self.items.push(Item::Cursor(cursor));
        let is_large = self.for_large.0.bytes() > 0 || !self.for_large.1.is_empty();
        let rivals = is_large.then(|| Arc::new(self.room.waiting));
        self.for_large.0.absorb(self.memory);
        Page { rows: self.rows.finish(), items: self.items, has_caught_up, _memory: self.for_large, rivals }
    }
}

impl Page {
    pub fn hold(&self) -> Option<Hold> {
        self.rivals.as_ref().map(Arc::downgrade).map(Hold)
    }

    pub fn cursor(&self) -> &str {
        let Some(Item::Cursor(cursor)) = self.items.last() else {
            unreachable!("a page ends with its cursor")
        };
        cursor
    }

    /// What the event in the line with this number is about, and the entry at which it is told. `None` for any other line.
    pub fn origin_of_line(&self, number: usize) -> Option<(Scope, Sequence)> {
        if let Item::Event(_, scope, entry) = self.items.get(number)? { Some((*scope, *entry)) } else { None }
    }

    /// Those from number `first` on.
    pub fn lines(&self, first: usize) -> impl ExactSizeIterator<Item = Line<'_>> {
        self.items[first..].iter().map(|item| match item {
            Item::Row { offset, table } => {
                Line::Row(NamedRow { row: Row::at(self.rows.as_bytes(), *offset), table })
            }
            Item::Event(event, ..) => Line::Event(event),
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

    fn name_bytes(&self) -> usize {
        self.tags().map(|it| it.0.len()).chain(self.fields().map(|it| it.0.len())).sum()
    }

    /// What JSON adds to its control characters, if that can make it large.
    fn escape_bytes(&self) -> usize {
        const ADDED: usize = r"\u0000".len() - 1;
        if self.row.size() * ADDED < LARGE_BYTES {
            return 0;
        }
        let texts =
            self.row.fields().filter_map(|it| if let Value::String(text) = it.1 { Some(text) } else { None });
        ADDED * texts.map(|text| text.bytes().filter(u8::is_ascii_control).count()).sum::<usize>()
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
