//! Rows as they travel from a receiver, through a stream, to their owner.
//!
//! On that path every byte is copied about a dozen times, so a batch is packed once into frames. Its rows are
//! grouped by series, each key is spelt with a dictionary of the frame's tags, and each row is its difference from
//! the one before. Frames and plain rows may follow one another, since a slot joins the batches of many receivers.
//! No frame refers to anything outside itself.
//!
//! ```text
//! frame   head | rows | 16 zeros
//! head    form u32 | length of the rest u32 | CRC-32 of all that follows u32 | size in plain form u32 | span
//! span    the lowest and the highest series, each as the top half of its hash u32 | table u32
//! row     flags u8 | table | key | runs | time | cells | tail, of which the flags say what is there
//! key     for each tag: its number in the dictionary, from 2; or 1 and the tag, which gets the next | 0
//! runs    count | for each: the columns passed over since the one before, and its own
//! time    signed distance from the expected one
//! cells   words
//! tail    length | words
//! ```
//!
//! In the second [`Form`], a row has no cells of its own, a key may be a [patch], and the span has whole tables. The
//! checksum has its lowest bit turned.
//!
//! ```text
//! frame   head | length of the rows u32 | whole cells u32 | steps u32 | rows | words | words | 16 zeros
//! ```
//!
//! In the third, a patch may be of [digits], tails have left the rows too, and each list is in [grids].
//! The checksum has its second bit turned.
//!
//! ```text
//! frame   head | length of the rows u32 | rows | five lists | 16 zeros
//! ```
//!
//! A plain row starts with its length, which is at least 20. So the lower numbers are free for forms of frame.
//! Numbers with no stated width are varints. `journal/packed-rows.md` and `journal/series-numbers.md` have the measurements.

mod columns;
mod dictionary;
mod digits;
mod frame;
mod grids;
mod number;
mod patch;
mod read;
mod words;
mod write;

use std::borrow::Cow;

use bytes::Bytes;
use windlass_base::cpu::{prefetch, vectorised};
use windlass_base::{DecodeError, TableId};

pub use self::frame::Form;
use self::frame::{Frame, Place};
use self::number::write_numbered;
pub use self::read::Cursor;
use self::write::FrameWriter;
use crate::{Row, Rows, RowsBuilder};

const CHECKED: &str = "packed rows have been checked";
const CUT_SHORT: DecodeError = DecodeError("a row is cut short");

/// A frame ends with the series that takes its rows past this size in plain form. So each piece of a shard that has
/// been split can pass over most frames of a large batch.
const FRAME_BYTES: usize = 64 << 10;
/// Fewer rows than this have too little in common.
const MIN_ROWS: usize = 4;
/// Those that find no company in their slot are packed all the same if they are this large, since their cells are seldom full.
const WIDE_BYTES: usize = 1 << 10;

/// The row begins a series, and a key follows.
const KEY: u8 = 1;
const TABLE: u8 = 1 << 1;
const RUNS: u8 = 1 << 2;
const TIME: u8 = 1 << 3;
/// The cells are not steps from those of the row before.
const WHOLE: u8 = 1 << 4;
const TAIL: u8 = 1 << 5;
/// The key is a patch of the one before.
const PATCH: u8 = 1 << 6;
const SAME_PLACE: u8 = 1 << 7;

const END_OF_KEY: u8 = 0;
const NEW_TAG: u8 = 1;

/// Frames and plain rows, known to be well formed.
///
/// Of the rows of one series, the later wins. Those of different series are in no order.
#[derive(Clone, Debug, Default, Eq)]
pub struct Packed {
    bytes: Bytes,
    /// Of the same rows in plain form.
    plain_bytes: usize,
    /// Of every row, or none: packing and checking come by them cheaply.
    fingerprints: Vec<u64>,
}

impl PartialEq for Packed {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

/// Leaves the rows plain, which every release can read.
impl From<&Rows> for Packed {
    fn from(rows: &Rows) -> Self {
        Self { bytes: rows.as_bytes().clone(), plain_bytes: rows.as_bytes().len(), fingerprints: Vec::new() }
    }
}

impl Packed {
    /// Frames of the form that every level reads, if they are smaller.
    pub fn new(rows: &Rows) -> Self {
        Self::in_form(Form::Sorted, rows)
    }

    /// Frames, if they are smaller.
    pub fn in_form(form: Form, rows: &Rows) -> Self {
        if rows.len() < MIN_ROWS { rows.into() } else { Self::pack(form, rows) }
    }

    fn pack(form: Form, rows: &Rows) -> Self {
        let plain_bytes = rows.as_bytes().len();
        let (bytes, fingerprints) = write(form, rows, Vec::with_capacity(plain_bytes / 2));
        if bytes.len() < plain_bytes {
            Self { bytes: bytes.into(), plain_bytes, fingerprints }
        } else {
            rows.into()
        }
    }

    /// The same rows for a slot of this `form`, with each run of plain ones in frames. A batch of one row is too small to
    /// be packed, but has much in common with its neighbours.
    pub fn join<'a>(form: Form, batches: &[&'a Self]) -> Vec<Cow<'a, Self>> {
        let runs = batches.chunk_by(|a, b| a.is_plain() && b.is_plain());
        Vec::from_iter(runs.map(|run| match run {
            &[only] if !only.is_plain() || only.bytes.len() < WIDE_BYTES => only.no_newer_than(form),
            _ => {
                let rows = Rows::join(run.iter().map(|it| &it.bytes[..]));
                let is_wide = rows.as_bytes().len() >= WIDE_BYTES;
                Cow::Owned(if is_wide { Self::pack(form, &rows) } else { Self::in_form(form, &rows) })
            }
        }))
    }

    fn is_plain(&self) -> bool {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(|| Item::take(&mut rest).ok()).all(|item| matches!(item, Item::Row(_)))
    }

    /// The same rows in the same order. Frames of the third form become ones of the second, unless that is the `form`.
    pub fn no_newer_than(&self, form: Form) -> Cow<'_, Self> {
        if form == Form::Dense || Form::newest_in(&self.bytes) < Form::Dense {
            return Cow::Borrowed(self);
        }
        let (mut rest, mut bytes) = (&self.bytes[..], Vec::new());
        while !rest.is_empty() {
            let before = rest;
            match Item::take(&mut rest).expect(CHECKED) {
                Item::Frame(frame) if frame.form == Form::Dense => bytes = write_again(frame, bytes),
                _ => bytes.extend_from_slice(&before[..before.len() - rest.len()]),
            }
        }
        Cow::Owned(Self { bytes: bytes.into(), plain_bytes: self.plain_bytes, fingerprints: Vec::new() })
    }

    /// Checks `bytes` completely, without copying them.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        Self::open(bytes, true)
    }

    /// For bytes that [`Self::decode`] has accepted elsewhere. Of a frame, only the checksum is tested.
    pub fn reopen(bytes: Bytes) -> Result<Self, DecodeError> {
        Self::open(bytes, false)
    }

    fn open(bytes: Bytes, check: bool) -> Result<Self, DecodeError> {
        let (mut rest, mut plain_bytes, mut fingerprints) = (&bytes[..], 0, Vec::new());
        while !rest.is_empty() {
            plain_bytes += match Item::take(&mut rest)? {
                Item::Row(row) => {
                    fingerprints.extend(check.then(|| fingerprint(row.table, row.hash(), row.time)));
                    row.validate().map(|()| row.size())?
                }
                Item::Frame(frame) if !frame.is_intact() => {
                    return Err(DecodeError("the checksum of a frame of rows does not match"));
                }
                Item::Frame(frame) if check => {
                    read::check(frame, &mut fingerprints).map(|()| frame.plain_bytes)?
                }
                Item::Frame(frame) => frame.plain_bytes,
            };
        }
        Ok(Self { bytes, plain_bytes, fingerprints })
    }

    /// A hash of each row's table, series and time, in no order. It is the same in every form, and is never stored or sent.
    pub fn fingerprints(&self) -> Cow<'_, [u64]> {
        if !self.fingerprints.is_empty() {
            return Cow::Borrowed(&self.fingerprints);
        }
        let mut all = Vec::new();
        self.any(|row| {
            all.push(fingerprint(row.table, row.hash(), row.time));
            false
        });
        all.into()
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The size of the same rows in plain form, which tells the work of applying them.
    pub fn plain_bytes(&self) -> usize {
        self.plain_bytes
    }

    /// Its size, or more if it is packed very tightly. A bound on this also bounds what unpacking takes.
    pub fn weight(&self) -> usize {
        self.bytes.len().max(self.plain_bytes / 4)
    }

    pub fn is_empty(&self) -> bool {
        self.plain_bytes == 0
    }

    pub fn cursor(&self) -> Cursor<'_> {
        Cursor::new(&self.bytes)
    }

    pub fn any(&self, mut test: impl FnMut(Row<'_>) -> bool) -> bool {
        let mut cursor = self.cursor();
        std::iter::from_fn(|| cursor.next_row().map(|(row, _)| test(row))).any(|passes| passes)
    }

    /// The rows whose tables and series hashes lie from `start` to just before `end`. Plain ones stay plain.
    #[must_use]
    pub fn within(&self, start: (TableId, u64), end: Option<(TableId, u64)>) -> Self {
        let is_past = |series| end.is_some_and(|end| end <= series);
        let of_span = |(low, high)| match high < start || is_past(low) {
            true => Some(false),
            false => (start <= low && !is_past(high)).then_some(true),
        };
        self.sift(of_span, |row| {
            Some((row.table(), row.hash())).is_some_and(|it| start <= it && !is_past(it))
        })
    }

    /// The rows of the series that pass a test of their table and key.
    #[must_use]
    pub fn of_series(&self, holds: impl Fn(TableId, &[u8]) -> bool) -> Self {
        self.sift(|_| None, |row| holds(row.table(), row.key()))
    }

    /// `of_span` may give the verdict on a whole frame, from its least and greatest table and series hash.
    fn sift(
        &self,
        of_span: impl Fn(((TableId, u64), (TableId, u64))) -> Option<bool>,
        holds: impl Fn(Row<'_>) -> bool + Copy,
    ) -> Self {
        let (mut rest, mut kept, mut plain_bytes) = (&self.bytes[..], Vec::new(), 0);
        while !rest.is_empty() {
            let before = rest;
            plain_bytes += match Item::take(&mut rest).expect(CHECKED) {
                Item::Row(row) if !holds(row) => continue,
                Item::Row(row) => row.size(),
                Item::Frame(frame) => match of_span(frame.span()) {
                    Some(false) => continue,
                    Some(true) => frame.plain_bytes,
                    None => {
                        plain_bytes += write_some(frame, holds, &mut kept);
                        continue;
                    }
                },
            };
            kept.extend_from_slice(&before[..before.len() - rest.len()]);
        }
        Self { bytes: kept.into(), plain_bytes, fingerprints: Vec::new() }
    }
}

enum Item<'a> {
    Row(Row<'a>),
    Frame(Frame<'a>),
}

impl<'a> Item<'a> {
    #[inline(always)]
    fn take(bytes: &mut &'a [u8]) -> Result<Self, DecodeError> {
        if let Some(form) = Form::of(bytes) {
            let frame = Frame::first_of(form, bytes)?;
            *bytes = &bytes[frame.bytes.len()..];
            return Ok(Self::Frame(frame));
        }
        let (row, rest) = Row::split(bytes).ok_or(CUT_SHORT)?;
        *bytes = rest;
        Ok(Self::Row(row))
    }
}

#[inline(always)]
fn fingerprint(table: TableId, hash: u64, time: i64) -> u64 {
    const SCATTER: [u64; 2] = [0x9e37_79b9_7f4a_7c15, 0xbf58_476d_1ce4_e5b9];
    let product = u128::from(time as u64 ^ hash) * u128::from(SCATTER[1]);
    (product as u64 ^ (product >> 64) as u64).wrapping_add(hash ^ u64::from(table.0).wrapping_mul(SCATTER[0]))
}

/// Appends frames to `out`. Also returns the rows' fingerprints.
fn write(form: Form, rows: &Rows, out: Vec<u8>) -> (Vec<u8>, Vec<u64>) {
    vectorised(
        rows.as_bytes().len(),
        #[inline(always)]
        || {
            let mut frames = FrameWriter::new(form, out, rows);
            let fingerprints = match form {
                Form::Sorted => write_sorted(rows, &mut frames),
                Form::Numbered | Form::Dense => write_numbered(rows, &mut frames),
            };
            (frames.finish(), fingerprints)
        },
    )
}

/// The rows of a series keep their order. Those of two that share a place may alternate, which only costs bytes.
#[inline(always)]
fn write_sorted(rows: &Rows, frames: &mut FrameWriter) -> Vec<u64> {
    const PREFETCH_ROWS: usize = 8;
    let bytes = &rows.as_bytes()[..];
    let (mut order, mut fingerprints) = (Vec::with_capacity(rows.len()), Vec::with_capacity(rows.len()));
    for (offset, row) in rows.with_offsets() {
        let hash = row.hash();
        order.push(u128::from(Place::new(row.table, hash).0) << 64 | offset as u128);
        fingerprints.push(fingerprint(row.table, hash, row.time));
    }
    order.sort_unstable();
    let mut last = None::<Row<'_>>;
    for (index, &entry) in order.iter().enumerate() {
        if let Some(&later) = order.get(index + PREFETCH_ROWS) {
            (0..4).for_each(|line| prefetch(bytes, later as usize + line * 64));
        }
        let (place, row) = (Place((entry >> 64) as u64), Row::at(bytes, entry as usize));
        let goes_on = place == frames.place() && last.is_some_and(|last| last.has_series_of(row));
        frames.push(row, (!goes_on).then_some(place));
        last = Some(row);
    }
    fingerprints
}

/// Appends the series of a frame that `holds` picks, and returns their size in plain form.
fn write_some(frame: Frame<'_>, holds: impl Fn(Row<'_>) -> bool, out: &mut Vec<u8>) -> usize {
    let (mut cursor, mut is_kept) = (Cursor::new(frame.bytes), false);
    let mut kept = RowsBuilder::with_capacity(frame.plain_bytes.min(4 * FRAME_BYTES));
    while let Some((row, is_first)) = cursor.next_row() {
        is_kept = if is_first { holds(row) } else { is_kept };
        if is_kept {
            kept.push_row(row);
        }
    }
    let kept = kept.finish();
    (*out, _) = write(frame.form, &kept, std::mem::take(out));
    kept.as_bytes().len()
}

/// Appends a frame's rows in the second form, in their order.
fn write_again(frame: Frame<'_>, out: Vec<u8>) -> Vec<u8> {
    let (mut cursor, mut rows) = (Cursor::new(frame.bytes), RowsBuilder::default());
    while let Some((row, _)) = cursor.next_row() {
        rows.push_row(row);
    }
    let rows = rows.finish();
    let (mut frames, mut before) = (FrameWriter::new(Form::Numbered, out, &rows), None::<Row<'_>>);
    for row in rows.iter() {
        frames.push_numbered(row, before, !before.is_some_and(|it| it.has_series_of(row)));
        before = Some(row);
    }
    frames.finish()
}

/// Foresees the time of the next row, alike for the writer of a frame and its readers.
#[derive(Default)]
struct Times {
    /// Of the latest series' first row.
    first: i64,
    last: i64,
    /// Between the latest two rows that had one series.
    interval: i64,
}

impl Times {
    #[inline(always)]
    fn expected(&self, is_first: bool) -> i64 {
        if is_first { self.first } else { self.last.wrapping_add(self.interval) }
    }

    #[inline(always)]
    fn note(&mut self, time: i64, is_first: bool) {
        if is_first {
            self.first = time;
        } else {
            self.interval = time.wrapping_sub(self.last);
        }
        self.last = time;
    }
}
