//! From text to rows: the only code that runs for every point on its way in.

use windlass_base::cpu::prefetch;
use windlass_base::{ColumnKind, TableId};
use windlass_batch::{Fields, RowsBuilder, SeriesKey};

use crate::head::LastHead;
use crate::line::field_value;
use crate::short::{self, Key, Next, Place};
#[cfg(target_arch = "x86_64")]
use crate::stretch::{Read, Stretcher};
use crate::text::{Token, byte, ends_value, skip_spaces};
use crate::time::LastEnding;
use crate::window::{self, Baseline, Vectors};
use crate::{Clock, Layout, MAX_LINE_BYTES, MAX_LINE_COLUMNS, MAX_TAG_BYTES, TAG_OVERHEAD_BYTES};

/// How many wrong guesses of one line correct the layout. A client that shuffles its fields has no
/// order to learn, and must not keep other cores' copies of the layout out of their caches.
const LESSONS_PER_LINE: u32 = 3;
/// The room that a key is given for the short tags that may follow.
const SPARE_KEY_BYTES: usize = 192;
/// A large body has left the cache by the time that it has arrived, and is fetched this far ahead.
const PREFETCH_BYTES: usize = 2048;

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
    key: Key,
    text: Vec<u8>,
    spelling: Vec<u8>,
    head: LastHead,
    ending: LastEnding,
    /// Made when it is first needed, if the processor allows.
    #[cfg(target_arch = "x86_64")]
    stretcher: Option<Option<Box<Stretcher>>>,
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
        #[cfg(target_arch = "x86_64")]
        if let Some(wide) = window::Avx2::detect() {
            return wide.run(
                #[inline(always)]
                || self.encode_by(wide, body, start, clock, layouts, out),
            );
        }
        self.encode_by(Baseline, body, start, clock, layouts, out)
    }

    #[inline(always)]
    fn encode_by(
        &mut self,
        vectors: impl Vectors,
        body: &[u8],
        start: usize,
        clock: Clock,
        layouts: &mut impl Layouts,
        out: &mut RowsBuilder,
    ) -> Option<usize> {
        let (table, at) = Token::Table.read(body, start, &mut self.text).ok()?;
        let layout = layouts.get(table)?;
        let columns = &*layout.columns;
        let mut place = Place { layout: columns, slot: columns.slot(0), at, lessons: LESSONS_PER_LINE };
        if !self.head.follow(vectors, &mut place, body, &mut self.key)
            && self.tags(vectors, &mut place, body)?
        {
            self.head.note(&layout.columns, body, at, &place);
        }
        place.at = skip_spaces(body, place.at);
        self.fields(vectors, &mut place, body)?;
        let (time, end) = self.ending.finish_line(vectors, clock, body, place.at)?;
        if end - start > MAX_LINE_BYTES || self.key.tags + self.fields.len() > MAX_LINE_COLUMNS {
            return None;
        }
        (start..end.min(start + PREFETCH_BYTES))
            .step_by(64)
            .for_each(|at| prefetch(body, at + PREFETCH_BYTES));
        let table = layout.table();
        if !layouts.keeps(table, time) {
            return None;
        }
        out.push_fields(table, &self.key.bytes[..self.key.length], time, &self.fields);
        self.points += self.fields.len() as u64;
        Some(end)
    }

    /// How many field values it has encoded.
    pub fn points(&self) -> u64 {
        self.points
    }

    /// Builds the series key, and moves on to the space after it. Returns whether the tags were short and in order.
    #[inline(always)]
    fn tags(&mut self, vectors: impl Vectors, place: &mut Place<'_>, body: &[u8]) -> Option<bool> {
        let (key, mut are_short) = (&mut self.key, true);
        (key.length, key.tags, key.value_bytes, key.is_sorted) = (0, 0, 0, true);
        loop {
            short::tags(vectors, place, body, &mut self.key);
            if self.key.value_bytes + self.key.tags * TAG_OVERHEAD_BYTES > MAX_TAG_BYTES {
                return None;
            }
            if byte(body, place.at) != b',' {
                break;
            }
            self.any_tag(place, body)?;
            are_short = false;
        }
        if !self.key.is_sorted {
            self.text.clear();
            SeriesKey::sort(&self.key.bytes[..self.key.length], &mut self.text)?;
            self.key.bytes[..self.key.length].copy_from_slice(&self.text);
        }
        (byte(body, place.at) == b' ').then_some(are_short && self.key.is_sorted)
    }

    #[inline(never)]
    fn any_tag(&mut self, place: &mut Place<'_>, body: &[u8]) -> Option<()> {
        let previous = place.slot.column;
        place.at += 1;
        self.column(place, body)?;
        let ((value, end), key) = (Token::TagValue.read(body, place.at, &mut self.text).ok()?, &mut self.key);
        let utf8 = value.is_ascii() || str::from_utf8(value).is_ok();
        if place.slot.kind != ColumnKind::Tag || value.is_empty() || value.len() > MAX_TAG_BYTES || !utf8 {
            return None;
        }
        let (column, room) = (place.slot.column, key.bytes.len());
        key.is_sorted &= key.length == 0 || previous < column;
        key.bytes.truncate(key.length);
        SeriesKey::append(&mut key.bytes, column, value);
        (key.length, key.tags, key.value_bytes) =
            (key.bytes.len(), key.tags + 1, key.value_bytes + value.len());
        key.bytes.resize((key.length + SPARE_KEY_BYTES).max(room.min(2 * SPARE_KEY_BYTES)), 0);
        place.at = end;
        Some(())
    }

    /// Fills `self.fields`, and moves past the last value.
    #[inline(always)]
    fn fields(&mut self, vectors: impl Vectors, place: &mut Place<'_>, body: &[u8]) -> Option<()> {
        self.fields.clear();
        // Cutting the body bounds the row. A line that reaches the cut is too long anyway.
        let body = &body[..body.len().min(place.at + MAX_LINE_BYTES)];
        #[cfg(target_arch = "x86_64")]
        let mut is_in_order = true;
        loop {
            #[cfg(target_arch = "x86_64")]
            while is_in_order
                && let Some((stretch, first)) = place.layout.stretch_after(place.slot)
                && let Some(stretcher) = self.stretcher.get_or_insert_with(Stretcher::new)
            {
                let Read { count, bytes } = stretcher.read(&body[place.at..], stretch, &mut self.fields)?;
                is_in_order = count >= crate::layout::MIN_STRETCH.into();
                if count > 0 {
                    (place.slot, place.at) = (place.layout.slot(first + count as u32 - 1), place.at + bytes);
                    if body[place.at - 1] == b' ' {
                        place.at -= 1;
                        return Some(());
                    }
                }
            }
            match short::fields(vectors, place, body, &mut self.fields) {
                Next::End => return Some(()),
                Next::Name => self.column(place, body)?,
                Next::Value => {}
            }
            let (value, end) = field_value(body, place.at, &mut self.text).ok()?;
            if value.kind() != place.slot.kind || !self.fields.set(place.slot.column, value) {
                return None;
            }
            if byte(body, end) != b',' {
                return ends_value(body, end).then(|| place.at = end);
            }
            place.at = end + 1;
        }
    }

    /// Recognises any column's name, and moves on to its value.
    #[inline(never)]
    fn column(&mut self, place: &mut Place<'_>, body: &[u8]) -> Option<()> {
        let Place { layout, slot, at, lessons } = place;
        let known = window::at(body, *at).and_then(|text| layout.recognise(Baseline, slot, text, lessons));
        if let Some((next, length)) = known.or_else(|| layout.guess(slot, body.get(*at..)?)) {
            (*slot, *at) = (next, *at + length);
            return Some(());
        }
        let (name, end) = Token::ColumnName.read(body, *at, &mut self.text).ok()?;
        let number = (byte(body, end) == b'=').then(|| layout.find_name(name, &mut self.spelling))??;
        slot.learn(number, lessons);
        (*slot, *at) = (layout.slot(number), end + 1);
        Some(())
    }
}
