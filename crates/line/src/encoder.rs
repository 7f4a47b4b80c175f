//! From text to rows: the only code that runs for every point on its way in.

use std::ops::Range;

use windlass_base::{ColumnId, ColumnKind, TableId};
use windlass_batch::{Fields, RowsBuilder, SeriesKey, Value};

use crate::layout::{Columns, Slot};
use crate::line::field_value;
use crate::number;
use crate::text::{Token, byte, ends_value, skip_spaces};
use crate::window::{self, WINDOW};
use crate::{Clock, Layout, MAX_LINE_BYTES, MAX_LINE_COLUMNS, MAX_TAG_BYTES, TAG_OVERHEAD_BYTES};

/// How many wrong guesses of one line correct the layout. A client that shuffles its fields has no
/// order to learn, and must not keep other cores' copies of the layout out of their caches.
const LESSONS_PER_LINE: u32 = 3;

/// Finds the layouts of one database's tables.
pub trait Layouts {
    /// `table` is unescaped and may not be UTF-8.
    fn get(&mut self, table: &[u8]) -> Option<&Layout>;

    /// Whether `table` takes a line at `time`.
    fn keeps(&self, _table: TableId, _time: i64) -> bool {
        true
    }
}

/// Scratch space for encoding lines.
#[derive(Debug, Default)]
pub struct Encoder {
    fields: Fields,
    /// Each tag's entry in `key`.
    tags: Vec<(ColumnId, Range<usize>)>,
    key: Vec<u8>,
    text: Vec<u8>,
    spelling: Vec<u8>,
    lessons: u32,
    points: u64,
}

impl Encoder {
    /// Appends the line that begins at `start` to `out`, and returns the offset after it.
    ///
    /// Returns `None` and appends nothing if the line is malformed, names a table or column that
    /// `layouts` lacks, gives a column another kind, or has a time that its table does not keep.
    /// [`Line::parse`](crate::Line::parse) tells which.
    pub fn encode(
        &mut self,
        body: &[u8],
        start: usize,
        clock: Clock,
        layouts: &mut impl Layouts,
        out: &mut RowsBuilder,
    ) -> Option<usize> {
        let (table, at) = Token::Table.read(body, start, &mut self.text).ok()?;
        let layout = layouts.get(table)?;
        self.lessons = LESSONS_PER_LINE;
        let (last_tag, at) = self.tags(&layout.columns, body, at)?;
        let at = self.fields(&layout.columns, last_tag, body, at)?;
        let (time, end) = clock.finish_line(body, at).ok()?;
        if end - start > MAX_LINE_BYTES || self.tags.len() + self.fields.len() > MAX_LINE_COLUMNS {
            return None;
        }
        let table = layout.table();
        if !layouts.keeps(table, time) {
            return None;
        }
        out.push_fields(table, &self.key, time, &self.fields);
        self.points += self.fields.len() as u64;
        Some(end)
    }

    /// How many field values it has encoded.
    pub fn points(&self) -> u64 {
        self.points
    }

    /// Builds the series key. Returns the last tag's slot and where the fields start.
    fn tags<'a>(&mut self, layout: &'a Columns, body: &[u8], mut at: usize) -> Option<(&'a Slot, usize)> {
        self.key.clear();
        self.tags.clear();
        let (mut slot, mut size) = (layout.slot(0), 0);
        while byte(body, at) == b',' {
            (slot, at) = self.column(layout, slot, body, at + 1)?;
            let (value, end) = Token::TagValue.read(body, at, &mut self.text).ok()?;
            size += value.len() + TAG_OVERHEAD_BYTES;
            let utf8 = value.is_ascii() || str::from_utf8(value).is_ok();
            if slot.kind != ColumnKind::Tag || value.is_empty() || size > MAX_TAG_BYTES || !utf8 {
                return None;
            }
            let entry = self.key.len();
            SeriesKey::append(&mut self.key, slot.column, value);
            self.tags.push((slot.column, entry..self.key.len()));
            at = end;
        }
        if !self.tags.is_sorted_by(|a, b| a.0 < b.0) {
            self.sort_key()?;
        }
        (byte(body, at) == b' ').then(|| (slot, skip_spaces(body, at)))
    }

    /// Puts the key's entries in order of column ID. Fails if a tag is repeated.
    fn sort_key(&mut self) -> Option<()> {
        self.tags.sort_unstable_by_key(|tag| tag.0);
        self.text.clear();
        for (_, entry) in &self.tags {
            self.text.extend_from_slice(&self.key[entry.clone()]);
        }
        std::mem::swap(&mut self.key, &mut self.text);
        self.tags.is_sorted_by(|a, b| a.0 < b.0).then_some(())
    }

    /// Fills `self.fields`. Returns the offset after the last value.
    fn fields<'a>(
        &mut self,
        layout: &'a Columns,
        mut slot: &'a Slot,
        body: &[u8],
        mut at: usize,
    ) -> Option<usize> {
        self.fields.clear();
        // Cutting the body bounds the row. A line that reaches the cut is too long anyway.
        let body = &body[..body.len().min(at + MAX_LINE_BYTES)];
        loop {
            let named;
            (slot, at, named) = short_fields(layout, slot, body, at, &mut self.fields, &mut self.lessons);
            if !named {
                (slot, at) = self.column(layout, slot, body, at)?;
            }
            let (value, end) = field_value(body, at, &mut self.text).ok()?;
            set(&mut self.fields, slot, value)?;
            if byte(body, end) != b',' {
                return ends_value(body, end).then_some(end);
            }
            at = end + 1;
        }
    }

    /// Recognises the column named at `at`. Returns its slot and where its value starts.
    #[inline(always)]
    fn column<'a>(
        &mut self,
        layout: &'a Columns,
        previous: &'a Slot,
        body: &[u8],
        at: usize,
    ) -> Option<(&'a Slot, usize)> {
        match window::at(body, at).and_then(|text| layout.recognise(previous, text, &mut self.lessons)) {
            Some((slot, length)) => Some((slot, at + length)),
            None => self.any_column(layout, previous, body, at),
        }
    }

    /// [`Self::column`], for a name that is long, is spelt unusually or is near the end of the body.
    #[inline(never)]
    fn any_column<'a>(
        &mut self,
        layout: &'a Columns,
        previous: &Slot,
        body: &[u8],
        at: usize,
    ) -> Option<(&'a Slot, usize)> {
        if let Some((slot, length)) = layout.guess(previous, body.get(at..)?) {
            return Some((slot, at + length));
        }
        let (name, end) = Token::ColumnName.read(body, at, &mut self.text).ok()?;
        let number = (byte(body, end) == b'=').then(|| layout.find_name(name, &mut self.spelling))??;
        previous.learn(number, &mut self.lessons);
        Some((layout.slot(number), end + 1))
    }
}

/// Reads fields for as long as they have short names and short values, which is nearly all the parser's work.
/// Returns the last column that it recognised, where it stopped, and whether that is at the column's value.
///
/// It is kept apart from everything that calls or allocates, so that a wrong guess costs no call either.
#[inline(never)]
fn short_fields<'a>(
    layout: &'a Columns,
    mut slot: &'a Slot,
    body: &[u8],
    mut at: usize,
    fields: &mut Fields,
    lessons: &mut u32,
) -> (&'a Slot, usize, bool) {
    while let Some(text) = body.get(at..).and_then(<[u8]>::first_chunk::<{ WINDOW + number::SHORT_BYTES }>) {
        let Some(found) = layout.recognise(slot, text.first_chunk().expect("it is longer"), lessons) else {
            break;
        };
        let length = found.1;
        slot = found.0;
        let value = number::short(text[length..].first_chunk().expect("a short name leaves room"));
        let set = |&(value, _): &(Value<'_>, usize)| {
            value.kind() == slot.kind && fields.try_set_short(slot.column, value).is_some()
        };
        let Some((_, size)) = value.filter(set) else { return (slot, at + length, true) };
        at += length + size;
    }
    (slot, at, false)
}

/// Fails if the column has another kind, or was already set.
#[inline(always)]
fn set(fields: &mut Fields, slot: &Slot, value: Value<'_>) -> Option<()> {
    (value.kind() == slot.kind && fields.set(slot.column, value)).then_some(())
}
