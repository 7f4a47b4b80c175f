//! Runs of tags and fields that have short names and short values, which is nearly all the parser's work.
//!
//! The loops make no call and allocate nothing. They stop at anything unusual, which the encoder then reads the
//! general way before it comes back here.

use windlass_base::ColumnKind;
use windlass_batch::{Cell, Fields};

use crate::layout::{Columns, Slot};
use crate::number::{self, SHORT_BYTES, Short};
use crate::window::{Vectors, WINDOW, Window};

/// How far a line has been read.
pub(crate) struct Place<'a> {
    pub layout: &'a Columns,
    /// The last column that was recognised.
    pub slot: &'a Slot,
    pub at: usize,
    /// How many more wrong guesses may correct the layout.
    pub lessons: u32,
}

/// What stands at the place where a run of fields has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Next {
    Name,
    /// That of the last column.
    Value,
    /// The space after the last value.
    End,
}

/// A series key in the making, whose tags may be out of order.
#[derive(Debug, Default)]
pub(crate) struct Key {
    /// Its first `length` hold the key.
    pub bytes: Vec<u8>,
    pub length: usize,
    pub tags: usize,
    pub value_bytes: usize,
    pub is_sorted: bool,
}

/// Reads tags from a comma on, and stops at a comma or after the last.
#[inline(always)]
pub(crate) fn tags(vectors: impl Vectors, place: &mut Place<'_>, body: &[u8], key: &mut Key) {
    let Place { layout, mut slot, mut at, mut lessons } = *place;
    let (mut length, mut count) = (key.length, 0);
    while let Some([b',', text @ ..]) = body.get(at..).and_then(<[u8]>::first_chunk::<{ 1 + 2 * WINDOW }>)
        && let Some(entry) = key.bytes.get_mut(length..).and_then(<[u8]>::first_chunk_mut::<{ 2 + WINDOW }>)
        && let Some((next, name)) = layout.recognise(vectors, slot, first_window(text), &mut lessons)
    {
        let value = first_window(&text[name..]);
        let size = vectors.tag_stops(value).trailing_zeros() as usize;
        let is_short = size > 0 && matches!(value.get(size), Some(b',' | b' '));
        if !is_short || next.kind != ColumnKind::Tag || next.column.0 >= 0x80 {
            break;
        }
        (entry[0], entry[1]) = (next.column.0 as u8, size as u8);
        entry[2..].copy_from_slice(value);
        key.is_sorted &= (length == 0) | (slot.column < next.column);
        (slot, length, at, count) = (next, length + 2 + size, at + 1 + name + size, count + 1);
    }
    key.value_bytes += length - key.length - 2 * count;
    (key.length, key.tags) = (length, key.tags + count);
    *place = Place { layout, slot, at, lessons };
}

/// Reads fields from a name on.
#[inline(always)]
pub(crate) fn fields(vectors: impl Vectors, place: &mut Place<'_>, body: &[u8], fields: &mut Fields) -> Next {
    let Place { layout, mut slot, mut at, mut lessons } = *place;
    let mut cells = fields.near();
    let next = loop {
        let Some(text) = body.get(at..).and_then(<[u8]>::first_chunk::<{ WINDOW + SHORT_BYTES }>) else {
            break Next::Name;
        };
        let Some((next, name)) = layout.recognise(vectors, slot, first_window(text), &mut lessons) else {
            break Next::Name;
        };
        (slot, at) = (next, at + name);
        let text = text[name..].first_chunk().expect("a short name leaves room");
        let Some((cell, size)) = value(vectors, slot.kind, text) else { break Next::Value };
        let delimiter = text[size];
        if !matches!(delimiter, b',' | b' ') || !cells.try_set(slot.column, cell) {
            break Next::Value;
        }
        at += size;
        if delimiter == b' ' {
            break Next::End;
        }
        at += 1;
    };
    *place = Place { layout, slot, at, lessons };
    next
}

/// A value of `kind` that fits a cell, and its length. The caller checks what follows it.
#[inline(always)]
fn value(vectors: impl Vectors, kind: ColumnKind, text: &[u8; SHORT_BYTES]) -> Option<(Cell, usize)> {
    if !matches!(kind, ColumnKind::Float | ColumnKind::Integer) {
        std::hint::cold_path();
        let (boolean, size) = number::boolean(u64::from_le_bytes(*text.first_chunk()?))?;
        return (kind == ColumnKind::Boolean).then(|| (Cell::boolean(boolean), size));
    }
    let Short { negative, magnitude, fraction, size } = vectors.number(text)?;
    let is_integer = kind == ColumnKind::Integer;
    // Integers and floats alternate in no pattern, so nothing here branches on which it is.
    let is_right = ((text[size] == b'i') & (fraction == 0)) | !is_integer;
    // A mantissa has no negative zero.
    let has_sign = magnitude >= u32::from(negative);
    let cell = Cell::number(is_integer, negative, magnitude, fraction.saturating_sub(1));
    (is_right & has_sign).then_some((cell, size + usize::from(is_integer)))
}

#[inline(always)]
fn first_window(text: &[u8]) -> &Window {
    text.first_chunk().expect("a short name leaves room")
}
