//! Reading frames and plain rows, one row at a time.

use std::ops::Range;

use windlass_base::cpu::vectorised;
use windlass_base::{ColumnId, DecodeError, Reader, TableId};

use super::columns::{self, ColumnReader, List};
use super::frame::{Form, Frame};
use super::patch::Patches;
use super::words::{self, CellSteps, Coding, QUAD_BYTES, QUAD_WORDS, Quad, TailSteps, WholeCells, Word};
use super::{
    CHECKED, CUT_SHORT, END_OF_KEY, Item, KEY, NEW_TAG, PATCH, RUNS, SAME_PLACE, TABLE, TAIL, TIME, Times,
    WHOLE, fingerprint,
};
use crate::key::take_tag;
use crate::{Cell, MAX_KEY_BYTES, Row};

const BAD_KEY: DecodeError = DecodeError("a series key is not canonical");
/// A tag this short is copied without a call.
const SHORT_TAG_BYTES: usize = 32;

static VALID_FLAGS: [bool; 256] = {
    const fn implies(flags: u8, flag: u8, other: u8) -> bool {
        flags & flag == 0 || flags & other != 0
    }
    let (mut valid, mut index) = ([false; 256], 0);
    while index < valid.len() {
        let flags = index as u8;
        valid[index] = implies(flags, TABLE | PATCH, KEY)
            && implies(flags, RUNS, WHOLE)
            && implies(flags, SAME_PLACE, PATCH);
        index += 1;
    }
    valid
};

/// Gives the rows of a [`Packed`](super::Packed) in turn. Each lasts until the next is asked for.
pub struct Cursor<'a> {
    /// What follows the open frame.
    rest: &'a [u8],
    frame: State<'a>,
}

/// What is left of a frame, and the row that was read last.
#[derive(Default)]
struct State<'a> {
    form: Form,
    whole: &'a [u8],
    rest: &'a [u8],
    /// How much of it follows the last row.
    after_rows: usize,
    /// In a frame of the later forms.
    columns: ColumnReader,
    patches: Patches,
    /// The dictionary: each tag's column, and its place in `whole`.
    tags: Vec<(ColumnId, Range<u32>)>,
    table: TableId,
    /// Its first `key_bytes` hold the key.
    key: Vec<u8>,
    key_bytes: usize,
    runs: Vec<[u8; 8]>,
    times: Times,
    /// Where the row's cells are among the words of `columns`. In the first form it has no others.
    cells: Range<usize>,
    tail: Vec<Word>,
    tail_bytes: usize,
}

/// Also appends each row's fingerprint.
pub(super) fn check(frame: Frame<'_>, fingerprints: &mut Vec<u64>) -> Result<(), DecodeError> {
    vectorised(
        frame.plain_bytes,
        #[inline(always)]
        || {
            let (mut state, mut size, mut hash) = (State::default(), 0, 0);
            state.begin(frame)?;
            while state.has_rows() {
                let (is_first, row) = (state.advance::<true>()?, state.row());
                if !Cell::all_valid(row.cells, row.tail) {
                    return Err(DecodeError("a cell holds no value"));
                }
                (size, hash) = (size + row.size(), if is_first { row.hash() } else { hash });
                fingerprints.push(fingerprint(row.table, hash, row.time));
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
        let is_first = self.frame.advance::<false>().expect(CHECKED);
        Some((self.frame.row(), is_first))
    }
}

impl<'a> State<'a> {
    #[inline(never)]
    fn begin(&mut self, frame: Frame<'a>) -> Result<(), DecodeError> {
        let mut input = Reader::new(frame.rows());
        self.form = frame.form;
        self.after_rows = match frame.form {
            Form::Sorted => {
                self.columns.words.clear();
                QUAD_BYTES
            }
            Form::Numbered | Form::Dense => vectorised(
                frame.plain_bytes,
                #[inline(always)]
                || self.columns.open(frame.form, &mut input),
            )?,
        };
        let rows = input.rest();
        (self.whole, self.rest, self.table, self.times) = (rows, rows, TableId(0), Times::default());
        self.tags.clear();
        self.tags.reserve(rows.len().saturating_sub(self.after_rows) / 16);
        self.runs.clear();
        self.tail.clear();
        (self.patches, self.key_bytes, self.cells) = Default::default();
        let is_whole = self.has_rows() && rows[0] & KEY != 0 && rows.ends_with(&[0; QUAD_BYTES]);
        if is_whole { Ok(()) } else { Err(DecodeError("a frame has no first series, or no end")) }
    }

    #[inline(always)]
    fn has_rows(&self) -> bool {
        self.rest.len() > self.after_rows
    }

    #[inline(always)]
    fn row(&self) -> Row<'_> {
        Row {
            table: self.table,
            time: self.times.last,
            key: &self.key[..self.key_bytes],
            runs: &self.runs,
            cells: &self.columns.words[self.cells.clone()],
            tail: &self.tail.as_flattened()[..self.tail_bytes],
        }
    }

    /// Reads a row, and returns whether it has a key. Without `CHECK` that is taken to be canonical.
    #[inline(always)]
    fn advance<const CHECK: bool>(&mut self) -> Result<bool, DecodeError> {
        let mut input = Reader::new(self.rest);
        let flags = input.u8()?;
        let has = |flag: u8| flags & flag != 0;
        if !VALID_FLAGS[usize::from(flags)] || has(PATCH) && self.form == Form::Sorted {
            return Err(DecodeError("a packed row has unknown flags"));
        }
        if has(TABLE) {
            self.table = TableId(input.varint()?);
        }
        if has(PATCH) {
            self.patches.apply(flags, &mut input, &mut self.key, self.key_bytes)?;
        } else if has(KEY) {
            self.patches = Patches::default();
            self.read_key::<CHECK>(&mut input)?;
        }
        if has(RUNS) {
            input = self.read_runs(input)?;
        }
        let error = if has(TIME) { input.signed()? } else { 0 };
        self.times.note(self.times.expected(has(KEY)).wrapping_add(error), has(KEY));
        match (self.form, has(WHOLE)) {
            (Form::Sorted, true) => unpack::<WholeCells>(&mut input, quads(&mut self.columns.words))?,
            (Form::Sorted, false) => unpack::<CellSteps>(&mut input, quads(&mut self.columns.words))?,
            (_, true) => self.cells = self.columns.take(List::Wholes, self.cells.len())?,
            (form, false) => {
                self.cells = self.columns.take_steps(List::of_steps(form, has(KEY)), self.cells.clone())?;
            }
        }
        self.tail_bytes = 0;
        if has(TAIL) {
            self.tail_bytes = short_varint(&mut input)?;
            self.read_tail(&mut input, has(KEY))?;
        }
        self.rest = input.rest();
        Ok(has(KEY))
    }

    #[inline(always)]
    fn read_tail(&mut self, input: &mut Reader<'a>, is_first: bool) -> Result<(), DecodeError> {
        let count = self.tail_bytes.div_ceil(size_of::<Word>());
        if self.form != Form::Dense {
            make_room(&mut self.tail, count, input)?;
            return unpack::<TailSteps>(input, quads(&mut self.tail));
        }
        let steps = self.columns.take(List::of_tails(is_first), count)?;
        self.tail.resize(count, [0; 4]);
        columns::add(&mut self.tail, &self.columns.words[steps]);
        Ok(())
    }

    #[inline(always)]
    fn read_key<const CHECK: bool>(&mut self, input: &mut Reader<'a>) -> Result<(), DecodeError> {
        let (mut size, mut previous) = (0, None);
        loop {
            let (column, place) = match short_varint(input)? {
                code if code == END_OF_KEY.into() => break,
                code if code == NEW_TAG.into() => self.read_tag(input, CHECK)?,
                code => self.tags.get(code - usize::from(NEW_TAG) - 1).ok_or(BAD_KEY)?.clone(),
            };
            let (start, length) = (place.start as usize, place.len());
            if CHECK && (previous.replace(column) >= Some(column) || size + length > MAX_KEY_BYTES) {
                return Err(BAD_KEY);
            }
            if self.key.len() < size + length + SHORT_TAG_BYTES {
                self.key.resize(2 * (size + length + SHORT_TAG_BYTES), 0);
            }
            match self.whole[start..].first_chunk::<SHORT_TAG_BYTES>() {
                Some(tag) if length <= tag.len() => self.key[size..][..tag.len()].copy_from_slice(tag),
                _ => self.key[size..][..length].copy_from_slice(&self.whole[start..][..length]),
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
        self.cells = 0..cells;
        if self.form == Form::Sorted {
            make_room(&mut self.columns.words, cells, &input)?;
        }
        Ok(input)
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
fn make_room(words: &mut Vec<Word>, count: usize, input: &Reader<'_>) -> Result<(), DecodeError> {
    let quads = count.div_ceil(QUAD_WORDS);
    (quads <= input.rest().len()).then(|| words.resize(quads * QUAD_WORDS, [0; 4])).ok_or(CUT_SHORT)
}

#[inline(always)]
fn quads(words: &mut [Word]) -> &mut [Quad] {
    words.as_flattened_mut().as_chunks_mut().0
}

#[inline(always)]
fn unpack<C: Coding>(input: &mut Reader<'_>, quads: &mut [Quad]) -> Result<(), DecodeError> {
    input.raw(words::unpack::<C>(input.rest(), quads).ok_or(CUT_SHORT)?).map(drop)
}
