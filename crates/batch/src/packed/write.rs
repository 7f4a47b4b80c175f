//! Writing frames.

use windlass_base::{TableId, Writer};

use super::dictionary::Dictionary;
use super::frame::{Frame, HEAD_BYTES, Place};
use super::words::{self, CellSteps, Coding, QUAD_BYTES, Quad, TailSteps, WholeCells};
use super::{END_OF_KEY, FRAME_BYTES, KEY, NEW_TAG, RUNS, TABLE, TAIL, TIME, Times, WHOLE};
use crate::key::take_tag;
use crate::{Row, run_columns};

/// Once the steps from one series to the next have been too large, they are not tried for this many series.
const UNTRIED_SERIES: u8 = 15;

pub(super) struct FrameWriter {
    out: Vec<u8>,
    /// Of the open frame. The size is 0 if there is none.
    start: usize,
    plain_bytes: usize,
    span: [Place; 2],
    dictionary: Dictionary,
    table: TableId,
    runs: Vec<u8>,
    times: Times,
    /// Those of the row before.
    cells: Vec<Quad>,
    tail: Vec<Quad>,
    /// Scratch space.
    new: Vec<Quad>,
    packed: Vec<u8>,
    untried: u8,
}

impl FrameWriter {
    /// Appends about so many rows to `out`.
    pub fn new(out: Vec<u8>, rows: usize) -> Self {
        Self {
            out,
            start: 0,
            plain_bytes: 0,
            span: Default::default(),
            dictionary: Dictionary::for_rows(rows),
            table: TableId(0),
            runs: Vec::new(),
            times: Times::default(),
            cells: Vec::new(),
            tail: Vec::new(),
            new: Vec::new(),
            packed: Vec::new(),
            untried: 0,
        }
    }

    /// That of the last row.
    pub fn place(&self) -> Place {
        self.span[1]
    }

    /// A row comes with its place, unless it has the series of the one before. Places do not fall.
    #[inline(always)]
    pub fn push(&mut self, row: Row<'_>, place: Option<Place>) {
        let is_first = place.is_some();
        if let Some(place) = place {
            if !(1..FRAME_BYTES).contains(&self.plain_bytes) {
                self.begin_frame(place);
            }
            self.span[1] = place;
        }
        let (start, mut flags) = (self.out.len(), 0);
        self.out.push(0);
        self.plain_bytes += row.size();
        if row.table() != self.table {
            (self.table, flags) = (row.table(), flags | TABLE);
            self.out.put_varint(row.table().0);
        }
        if is_first {
            flags |= KEY;
            self.put_key(row.key());
        }
        if !row.run_bytes().as_chunks::<8>().0.iter().eq(self.runs.as_chunks::<8>().0) {
            flags |= RUNS | WHOLE;
            self.put_runs(row.run_bytes());
        }
        let error = row.time().wrapping_sub(self.times.expected(is_first));
        self.times.note(row.time(), is_first);
        if error != 0 {
            flags |= TIME;
            self.out.put_signed(error);
        }
        flags |= self.put_cells(row.cell_bytes(), flags);
        if !row.tail().is_empty() {
            flags |= TAIL;
            self.put_tail(row.tail());
        }
        self.out[start] = flags;
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.end_frame();
        self.out
    }

    #[inline(never)]
    fn begin_frame(&mut self, place: Place) {
        self.end_frame();
        (self.start, self.span, self.table, self.times) =
            (self.out.len(), [place; 2], TableId(0), Times::default());
        self.out.put_raw(&[0; HEAD_BYTES]);
        self.dictionary.begin_frame();
        self.runs.clear();
        self.cells.clear();
        self.tail.clear();
    }

    fn end_frame(&mut self) {
        if self.plain_bytes > 0 {
            self.out.put_raw(&[0; QUAD_BYTES]);
            Frame::close(&mut self.out[self.start..], std::mem::take(&mut self.plain_bytes), self.span);
        }
    }

    #[inline(always)]
    fn put_key(&mut self, mut key: &[u8]) {
        while !key.is_empty() {
            let rest = key;
            take_tag(&mut key).expect("a row's key is well formed");
            let tag = &rest[..rest.len() - key.len()];
            match self.dictionary.find_or_add(tag, &self.out) {
                Some(number) => self.out.put_varint(u32::from(NEW_TAG) + number),
                None => {
                    self.out.push(NEW_TAG);
                    self.out.put_raw(tag);
                }
            }
        }
        self.out.push(END_OF_KEY);
    }

    fn put_runs(&mut self, runs: &[u8]) {
        runs.clone_into(&mut self.runs);
        let mut end = 0;
        self.out.put_list(runs.as_chunks().0.iter().map(run_columns), |out, columns| {
            out.put_varint(columns.start - std::mem::replace(&mut end, columns.end));
            out.put_count(columns.len());
        });
    }

    /// Returns [`WHOLE`] or 0.
    #[inline(always)]
    fn put_cells(&mut self, cells: &[u8], flags: u8) -> u8 {
        words::load(&mut self.new, cells);
        std::mem::swap(&mut self.new, &mut self.cells);
        // Another series of the same columns may have values that are alike, such as percentages.
        let is_untried = flags & KEY != 0 && self.untried > 0;
        self.untried -= u8::from(is_untried);
        if flags & WHOLE == 0 && !is_untried {
            let size = pack::<CellSteps>(&self.new, &self.cells, &mut self.packed);
            if flags & KEY == 0 || size <= cells.len() * 5 / 8 {
                self.out.put_raw(&self.packed[..size]);
                return 0;
            }
            self.untried = UNTRIED_SERIES;
        }
        let size = pack::<WholeCells>(&self.cells, &self.cells, &mut self.packed);
        self.out.put_raw(&self.packed[..size]);
        WHOLE
    }

    #[inline(always)]
    fn put_tail(&mut self, tail: &[u8]) {
        self.out.put_count(tail.len());
        words::load(&mut self.new, tail);
        self.tail.resize(self.new.len(), [0; QUAD_BYTES]);
        let size = pack::<TailSteps>(&self.tail, &self.new, &mut self.packed);
        self.out.put_raw(&self.packed[..size]);
        std::mem::swap(&mut self.new, &mut self.tail);
    }
}

#[inline(always)]
fn pack<C: Coding>(old: &[Quad], new: &[Quad], out: &mut Vec<u8>) -> usize {
    if out.len() < words::room(new.len()) {
        out.resize(words::room(new.len()), 0);
    }
    words::pack::<C>(old, new, out)
}
