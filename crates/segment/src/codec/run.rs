//! A whole run: which rows have a value, statistics, and the values.
//!
//! ```text
//! header      scale (4 bits; 15 means not scaled) | patched | has statistics | presence (2 bits)
//! count       varint, unless every row has a value
//! statistics  signed least, varint distance to the greatest; from 256 values on, the 8-byte sum
//! presence    nothing, a bitmap, or the absent or the present rows as integers
//! values      integers, or strings
//! patches     if patched: a count, then (varint gap, 8 bytes) for each float without a mantissa
//! ```

use std::ops::Range;

use windlass_base::{ColumnKind, DecodeError, Reader, Writer};
use windlass_batch::Value;

use super::decimal::{self, Decimals};

use super::{bits, integers, strings};
use crate::cells::Cells;
use crate::cpu::vectorised;

const UNSCALED: u8 = 15;
const PATCHED: u8 = 1 << 4;
const STATISTICS: u8 = 1 << 5;
const PRESENCE_SHIFT: u8 = 6;
const ALL_ROWS: u8 = 0;
const BITMAP: u8 = 1;
const ABSENT_ROWS: u8 = 2;
const PRESENT_ROWS: u8 = 3;

/// Runs of this many values always have statistics, the sum among them.
pub const LONG_RUN: usize = 256;
/// Shorter runs have statistics if their values take this many times the space.
const STATISTICS_SHARE: usize = 10;

/// What is known about a run without decoding it. Values are words.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub count: usize,
    /// The least and the greatest value.
    pub bounds: Option<(u64, u64)>,
    pub sum: Option<u64>,
}

/// Scratch space for encoding.
#[derive(Default)]
pub struct Encoder {
    integers: integers::Encoder,
    strings: strings::Encoder,
    decimals: Decimals,
    listed: Vec<u64>,
    body: Vec<u8>,
}

impl Encoder {
    /// Appends the run for a chunk made of `rows`, in which lie the `part` of `cells` (not empty).
    pub fn encode(&mut self, cells: &Cells, part: Range<usize>, rows: Range<u32>, out: &mut Vec<u8>) {
        let words = &cells.words[part.clone()];
        self.body.clear();
        let presence = self.put_presence(&cells.rows[part], &rows);
        let converts = cells.kind == ColumnKind::Float && cells.scale.is_none();
        let converted = if converts { self.decimals.convert(words) } else { None };
        let scale = cells.scale.or(converted);
        let patched = converted.is_some() && !self.decimals.patches.is_empty();
        match converted {
            Some(_) => self.integers.encode(&self.decimals.mantissas, &mut self.body),
            None if cells.is_text() => {
                self.strings.encode(words, &cells.texts, &mut self.integers, &mut self.body)
            }
            None => self.integers.encode(words, &mut self.body),
        }
        if patched {
            let mut next = 0;
            self.body.put_list(&self.decimals.patches, |body, &index| {
                body.put_count(index - std::mem::replace(&mut next, index + 1));
                body.put_u64(words[index]);
            });
        }

        let header = out.len();
        out.put_u8(
            scale.unwrap_or(UNSCALED) | if patched { PATCHED } else { 0 } | presence << PRESENCE_SHIFT,
        );
        if presence != ALL_ROWS {
            out.put_count(words.len());
        }
        if !cells.is_text() && self.put_statistics(cells, words, converted.is_some() && !patched, out) {
            out[header] |= STATISTICS;
        }
        out.put_raw(&self.body);
    }

    /// What [`Self::encode`] appends for a chunk of one row, in a fraction of its time. The value is no string.
    #[inline]
    pub fn encode_lone(&mut self, value: Value<'_>, out: &mut Vec<u8>) {
        let (scale, word) = match value {
            Value::Decimal { mantissa, scale } => (scale, i64::from(mantissa) as u64),
            Value::Float(float) => match self.decimals.convert(&[float.to_bits()]) {
                Some(scale) => (scale, self.decimals.mantissas[0]),
                None => (UNSCALED, float.to_bits()),
            },
            Value::Integer(integer) => (UNSCALED, integer as u64),
            Value::Unsigned(unsigned) => (UNSCALED, unsigned),
            Value::Boolean(boolean) => (UNSCALED, boolean.into()),
            Value::String(_) => unreachable!("a string adds to its chunk's weight"),
        };
        out.put_u8(scale);
        integers::put_constant(word, out);
    }

    fn put_presence(&mut self, present: &[u32], rows: &Range<u32>) -> u8 {
        if present.len() == rows.len() {
            return ALL_ROWS;
        }
        self.listed.clear();
        let form = if present.len() * 2 <= rows.len() {
            self.listed.extend(present.iter().map(|row| u64::from(row - rows.start)));
            PRESENT_ROWS
        } else {
            let (mut rest, mut next) = (present, rows.start);
            while let Some(&first) = rest.first() {
                self.listed.extend((next..first).map(|absent| u64::from(absent - rows.start)));
                let length = consecutive(rest);
                (rest, next) = (&rest[length..], first + length as u32);
            }
            self.listed.extend((next..rows.end).map(|absent| u64::from(absent - rows.start)));
            ABSENT_ROWS
        };
        self.integers.encode(&self.listed, &mut self.body);
        if self.body.len() <= rows.len().div_ceil(8) {
            return form;
        }
        self.body.clear();
        self.body.resize(rows.len().div_ceil(8), 0);
        for row in present.iter().map(|row| (row - rows.start) as usize) {
            self.body[row / 8] |= 1 << (row % 8);
        }
        BITMAP
    }

    /// Appends statistics if they are worth their space.
    fn put_statistics(&mut self, cells: &Cells, words: &[u64], converted: bool, out: &mut Vec<u8>) -> bool {
        let (start, long) = (out.len(), words.len() >= LONG_RUN);
        if !long && self.body.len() < 3 * STATISTICS_SHARE {
            return false;
        }
        let (least, greatest) = match cells.scale {
            Some(_) => bounds(ColumnKind::Integer, words),
            None if converted => bounds(ColumnKind::Integer, &self.decimals.mantissas),
            None => bounds(cells.kind, words),
        };
        out.put_signed(least as i64);
        out.put_varint(greatest.wrapping_sub(least));
        if long {
            let floats = cells.scale.map(|scale| {
                words.clone_into(&mut self.listed);
                decimal::restore(&mut self.listed, scale);
                &self.listed[..]
            });
            out.put_u64(sum(cells.kind, floats.unwrap_or(words)));
        } else if (out.len() - start) * STATISTICS_SHARE > self.body.len() {
            out.truncate(start);
        }
        out.len() > start
    }
}

/// How many of `rows`, which rise, follow the first without a gap.
fn consecutive(rows: &[u32]) -> usize {
    const STRIDE: usize = 8;
    let follows = |&index: &usize| rows[index] - rows[0] == index as u32;
    let last = (0..rows.len()).step_by(STRIDE).take_while(follows).last().unwrap_or(0);
    last + (last..rows.len().min(last + STRIDE)).filter(follows).count()
}

/// The least and the greatest of some words, which are not text.
#[inline]
pub fn bounds(kind: ColumnKind, words: &[u64]) -> (u64, u64) {
    // Each kind's words sort as signed integers after a change that is its own inverse.
    fn by(words: &[u64], change: impl Fn(i64) -> i64) -> (u64, u64) {
        let widen = |(low, high): (i64, i64), &word: &u64| {
            (low.min(change(word as i64)), high.max(change(word as i64)))
        };
        let (least, greatest) = vectorised(words.len(), || words.iter().fold((i64::MAX, i64::MIN), widen));
        (change(least) as u64, change(greatest) as u64)
    }
    match kind {
        ColumnKind::Float => by(words, |bits| if bits < 0 { bits ^ i64::MAX } else { bits }),
        ColumnKind::Integer => by(words, |integer| integer),
        _ => by(words, |bits| bits ^ i64::MIN),
    }
}

/// The sum of some words, in their own kind.
#[inline]
pub fn sum(kind: ColumnKind, words: &[u64]) -> u64 {
    if kind != ColumnKind::Float {
        return words.iter().fold(0, |sum, word| sum.wrapping_add(*word));
    }
    // Four sums at once, since each addition must otherwise wait for the one before.
    let (quads, rest) = words.as_chunks::<4>();
    let add =
        |sums: [f64; 4], quad: &[u64; 4]| std::array::from_fn(|lane| sums[lane] + f64::from_bits(quad[lane]));
    let [a, b, c, d] = quads.iter().fold([0.0; 4], add);
    rest.iter().fold((a + b) + (c + d), |sum, word| sum + f64::from_bits(*word)).to_bits()
}

/// Of the items from `start` on, leaves only those at the positions `kept`.
#[inline]
fn keep_only<T: Copy>(items: &mut Vec<T>, start: usize, kept: &Range<usize>) {
    if kept.start > 0 {
        items.copy_within(start + kept.start..start + kept.end, start);
    }
    items.truncate(start + kept.len());
}

/// Where a run's integers start, if only its header comes before them.
#[inline]
pub fn integers_start(run: &[u8], kind: ColumnKind) -> Option<usize> {
    let is_bare = |header: &u8| header >> PRESENCE_SHIFT == ALL_ROWS && header & STATISTICS == 0;
    (kind != ColumnKind::String && run.first().is_some_and(is_bare)).then_some(1)
}

/// An encoded run, in a chunk of `rows` rows. `bytes` may go on past its end.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub bytes: &'a [u8],
    pub rows: usize,
}

impl<'a> Run<'a> {
    pub fn statistics(self) -> Result<Statistics, DecodeError> {
        let (header, mut statistics, _) = self.open()?;
        if let Some((least, greatest)) = statistics.bounds
            && header & UNSCALED != UNSCALED
            && header & PATCHED == 0
        {
            let mut ends = [least, greatest];
            decimal::restore(&mut ends, header & UNSCALED);
            statistics.bounds = Some(ends.into());
        }
        Ok(statistics)
    }

    #[inline]
    fn open(self) -> Result<(u8, Statistics, Reader<'a>), DecodeError> {
        let mut reader = Reader::new(self.bytes);
        let header = reader.u8()?;
        let mut statistics = Statistics { count: self.rows, ..Statistics::default() };
        if header >> PRESENCE_SHIFT != ALL_ROWS {
            statistics.count = reader.varint()?;
            if !(1..self.rows).contains(&statistics.count) {
                return Err(DecodeError("a run's count does not fit its chunk"));
            }
        }
        if header & STATISTICS != 0 {
            let least = reader.signed()? as u64;
            statistics.bounds = Some((least, least.wrapping_add(reader.varint()?)));
            statistics.sum = (statistics.count >= LONG_RUN).then(|| reader.u64()).transpose()?;
        }
        Ok((header, statistics, reader))
    }

    /// Appends the values in the `wanted` rows to `cells`. Rows are counted from the start of the chunk.
    #[inline]
    pub fn decode(self, wanted: Range<u32>, cells: &mut Cells) -> Result<(), DecodeError> {
        let (header, Statistics { count, .. }, mut reader) = self.open()?;
        let start = cells.words.len();
        let kept = match header >> PRESENCE_SHIFT {
            ALL_ROWS => {
                cells.rows.extend(wanted.clone());
                wanted.start as usize..wanted.end as usize
            }
            form => {
                self.decode_presence(&mut reader, form, count, cells)?;
                let position = |row: u32| cells.rows[start..].partition_point(|&held| held < row);
                let kept = if wanted.len() == self.rows {
                    0..count
                } else {
                    position(wanted.start)..position(wanted.end)
                };
                keep_only(&mut cells.rows, start, &kept);
                kept
            }
        };
        if cells.is_text() {
            strings::decode(&mut reader, count, &mut cells.words, &mut cells.texts)?;
        } else {
            integers::decode(&mut reader, count, &mut cells.words)?;
        }
        let mut scale =
            Some(header & UNSCALED).filter(|&scale| scale != UNSCALED && cells.kind == ColumnKind::Float);
        if let Some(scale) = scale.take_if(|_| header & PATCHED != 0) {
            let (words, patches) = (&mut cells.words[start..], reader.varint()?);
            decimal::restore(&mut words[kept.clone()], scale);
            integers::patch(&mut reader, patches, words, |reader| reader.u64())?;
        }
        keep_only(&mut cells.words, start, &kept);
        cells.join(start, scale);
        Ok(())
    }

    /// Uses the end of `cells.words` as scratch space.
    fn decode_presence(
        self,
        reader: &mut Reader<'_>,
        form: u8,
        count: usize,
        cells: &mut Cells,
    ) -> Result<(), DecodeError> {
        const WRONG: DecodeError = DecodeError("a run's rows do not fit its chunk");
        let Cells { rows, words, .. } = cells;
        let start = words.len();
        if form == BITMAP {
            bits::unpack(reader.raw(self.rows.div_ceil(8))?, 1, self.rows, words);
            rows.extend((0..).zip(&words[start..]).filter(|&(_, &bit)| bit != 0).map(|(row, _)| row));
        } else {
            integers::decode(reader, if form == PRESENT_ROWS { count } else { self.rows - count }, words)?;
            let listed = &words[start..];
            if !listed.is_sorted_by(|a, b| a < b) || listed[listed.len() - 1] >= self.rows as u64 {
                return Err(WRONG);
            }
            let listed = listed.iter().map(|&row| row as u32);
            if form == PRESENT_ROWS {
                rows.extend(listed);
            } else {
                listed.chain([self.rows as u32]).fold(0, |next, absent| {
                    rows.extend(next..absent);
                    absent + 1
                });
            }
        }
        words.truncate(start);
        if rows.len() == start + count { Ok(()) } else { Err(WRONG) }
    }
}
