//! Reading frames and plain rows, one row at a time.

use std::ops::Range;

use windlass_base::cpu::vectorised;
use windlass_base::{ColumnId, DecodeError, Reader, TableId};

use super::frame::Frame;
use super::words::{self, CellSteps, Coding, QUAD_BYTES, Quad, TailSteps, WholeCells};
use super::{CHECKED, CUT_SHORT, END_OF_KEY, Item, KEY, NEW_TAG, RUNS, TABLE, TAIL, TIME, Times, WHOLE};
use crate::key::take_tag;
use crate::row::HEADER_BYTES;
use crate::{Cell, MAX_KEY_BYTES, Row};

const BAD_KEY: DecodeError = DecodeError("a series key is not canonical");
/// A tag this short is copied without a call.
const SHORT_TAG_BYTES: usize = 32;

/// Gives the rows of a [`Packed`](super::Packed) in turn. Each lasts until the next is asked for.
pub struct Cursor<'a> {
    /// What follows the open frame.
    rest: &'a [u8],
    frame: State<'a>,
}

/// What is left of a frame, and the row that was read last.
#[derive(Default)]
struct State<'a> {
    whole: &'a [u8],
    rest: &'a [u8],
    /// The dictionary: each tag's column, and its place in `whole`.
    tags: Vec<(ColumnId, Range<u32>)>,
    table: TableId,
    /// Its first `key_bytes` hold the key.
    key: Vec<u8>,
    key_bytes: usize,
    runs: Vec<[u8; 8]>,
    times: Times,
    cells: Vec<Quad>,
    cell_count: usize,
    tail: Vec<Quad>,
    tail_bytes: usize,
}

pub(super) fn check(frame: Frame<'_>) -> Result<(), DecodeError> {
    let (mut state, mut size) = (State::default(), 0);
    state.begin(frame)?;
    vectorised(
        frame.plain_bytes,
        #[inline(always)]
        || {
            while state.has_rows() {
                state.advance::<false>()?;
                let (cells, tail) = (&state.cells, &state.tail.as_flattened()[..state.tail_bytes]);
                let is_valid = match tail {
                    [] => Cell::all_short(cells),
                    _ => Cell::all_valid(cells.as_flattened().as_chunks().0, tail),
                };
                if !is_valid {
                    return Err(DecodeError("a cell holds no value"));
                }
                size +=
                    HEADER_BYTES + state.key_bytes + state.runs.len() * 8 + state.cell_count * 4 + tail.len();
            }
            (size == frame.plain_bytes)
                .then_some(())
                .ok_or(DecodeError("a frame is not of the size that it states"))
        },
    )
}

impl<'a> Cursor<'a> {
    pub(super) fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes, frame: State::default() }
    }

    /// Also says whether the row may be of another series than the one before.
    #[inline(always)]
    pub fn next_row(&mut self) -> Option<(Row<'_>, bool)> {
        if !self.frame.has_rows() {
            if self.rest.is_empty() {
                return None;
            }
            match Item::take(&mut self.rest).expect(CHECKED) {
                Item::Row(row) => return Some((row, true)),
                Item::Frame(frame) => self.frame.begin(frame).expect(CHECKED),
            }
        }
        let is_first = self.frame.advance::<true>().expect(CHECKED);
        let State { table, key, key_bytes, runs, times, cells, cell_count, tail, tail_bytes, .. } =
            &self.frame;
        let (cells, tail) =
            (&cells.as_flattened().as_chunks().0[..*cell_count], &tail.as_flattened()[..*tail_bytes]);
        Some((Row { table: *table, time: times.last, key: &key[..*key_bytes], runs, cells, tail }, is_first))
    }
}

impl<'a> State<'a> {
    #[inline(never)]
    fn begin(&mut self, frame: Frame<'a>) -> Result<(), DecodeError> {
        let rows = frame.rows();
        (self.whole, self.rest, self.table, self.times) = (rows, rows, TableId(0), Times::default());
        self.tags.clear();
        self.tags.reserve(rows.len() / 16);
        self.runs.clear();
        self.cells.clear();
        self.tail.clear();
        self.cell_count = 0;
        let is_whole = self.has_rows() && rows[0] & KEY != 0 && rows.ends_with(&[0; QUAD_BYTES]);
        if is_whole { Ok(()) } else { Err(DecodeError("a frame has no first series, or no end")) }
    }

    #[inline(always)]
    fn has_rows(&self) -> bool {
        self.rest.len() > QUAD_BYTES
    }

    /// Reads a row, and returns whether it has a key. Without `SPELL` the key is only checked and measured.
    #[inline(always)]
    fn advance<const SPELL: bool>(&mut self) -> Result<bool, DecodeError> {
        let mut input = Reader::new(self.rest);
        let flags = input.u8()?;
        let has = |flag: u8| flags & flag != 0;
        if flags >= TAIL << 1 || has(TABLE) & !has(KEY) || has(RUNS) & !has(WHOLE) {
            return Err(DecodeError("a packed row has unknown flags"));
        }
        if has(TABLE) {
            self.table = TableId(input.varint()?);
        }
        if has(KEY) {
            self.read_key::<SPELL>(&mut input)?;
        }
        if has(RUNS) {
            input = self.read_runs(input)?;
        }
        let error = if has(TIME) { input.signed()? } else { 0 };
        self.times.note(self.times.expected(has(KEY)).wrapping_add(error), has(KEY));
        if has(WHOLE) {
            unpack::<WholeCells>(&mut input, &mut self.cells)?;
        } else {
            unpack::<CellSteps>(&mut input, &mut self.cells)?;
        }
        self.tail_bytes = 0;
        if has(TAIL) {
            self.tail_bytes = short_varint(&mut input)?;
            make_room(&mut self.tail, self.tail_bytes, &input)?;
            unpack::<TailSteps>(&mut input, &mut self.tail)?;
        }
        self.rest = input.rest();
        Ok(has(KEY))
    }

    #[inline(always)]
    fn read_key<const SPELL: bool>(&mut self, input: &mut Reader<'a>) -> Result<(), DecodeError> {
        let (mut size, mut previous) = (0, None);
        loop {
            let (column, place) = match short_varint(input)? {
                code if code == END_OF_KEY.into() => break,
                code if code == NEW_TAG.into() => self.read_tag(input, !SPELL)?,
                code => self.tags.get(code - usize::from(NEW_TAG) - 1).ok_or(BAD_KEY)?.clone(),
            };
            let (start, length) = (place.start as usize, place.len());
            if SPELL {
                if self.key.len() < size + length + SHORT_TAG_BYTES {
                    self.key.resize(2 * (size + length + SHORT_TAG_BYTES), 0);
                }
                match self.whole[start..].first_chunk::<SHORT_TAG_BYTES>() {
                    Some(tag) if length <= tag.len() => self.key[size..][..tag.len()].copy_from_slice(tag),
                    _ => self.key[size..][..length].copy_from_slice(&self.whole[start..][..length]),
                }
            } else if previous.replace(column) >= Some(column) || size + length > MAX_KEY_BYTES {
                return Err(BAD_KEY);
            }
            size += length;
        }
        self.key_bytes = size;
        Ok(())
    }

    /// Adds a tag to the dictionary.
    #[inline(always)]
    fn read_tag(
        &mut self,
        input: &mut Reader<'a>,
        check: bool,
    ) -> Result<(ColumnId, Range<u32>), DecodeError> {
        let (start, mut rest) = (self.whole.len() - input.rest().len(), input.rest());
        let (column, value) = take_tag(&mut rest).ok_or(BAD_KEY)?;
        if check && !value.is_ascii() && str::from_utf8(value).is_err() {
            return Err(BAD_KEY);
        }
        *input = Reader::new(rest);
        let tag = (column, start as u32..(self.whole.len() - rest.len()) as u32);
        self.tags.push(tag.clone());
        Ok(tag)
    }

    #[inline(never)]
    fn read_runs(&mut self, mut input: Reader<'a>) -> Result<Reader<'a>, DecodeError> {
        const DISORDER: DecodeError = DecodeError("a row's columns are out of order");
        self.runs.clear();
        let (mut end, mut cells) = (0u32, 0);
        for _ in 0..input.varint::<u16>()? {
            let (first, count) = (end.checked_add(input.varint()?).ok_or(DISORDER)?, input.varint::<u32>()?);
            end = first.checked_add(count).ok_or(DISORDER)?;
            cells += count as usize;
            self.runs.push((u64::from(first) | u64::from(count) << 32).to_le_bytes());
        }
        self.cell_count = cells;
        make_room(&mut self.cells, cells * 4, &input).map(|()| input)
    }
}

/// Whether a number takes one byte or two follows no pattern, so this does not branch on it.
#[inline(always)]
fn short_varint(input: &mut Reader<'_>) -> Result<usize, DecodeError> {
    match *input.rest() {
        [low, high, ..] if low & high < 0x80 => {
            let is_long = usize::from(low >> 7);
            input.raw(1 + is_long)?;
            Ok(usize::from(low & 0x7f) | (usize::from(high) << 7) & is_long.wrapping_neg())
        }
        _ => {
            let mut copy = *input;
            let number = copy.varint();
            *input = copy;
            number
        }
    }
}

/// Each quad has a control byte, so nothing is allocated out of proportion to the input.
#[inline(always)]
fn make_room(quads: &mut Vec<Quad>, bytes: usize, input: &Reader<'_>) -> Result<(), DecodeError> {
    let count = bytes.div_ceil(QUAD_BYTES);
    (count <= input.rest().len()).then(|| quads.resize(count, [0; QUAD_BYTES])).ok_or(CUT_SHORT)
}

#[inline(always)]
fn unpack<C: Coding>(input: &mut Reader<'_>, quads: &mut [Quad]) -> Result<(), DecodeError> {
    input.raw(words::unpack::<C>(input.rest(), quads).ok_or(CUT_SHORT)?).map(drop)
}
