//! Writing frames.

use windlass_base::cpu::vectorised;
use windlass_base::{TableId, Writer};

use super::columns::{ColumnWriter, List, sizes_bytes, step_bytes};
use super::dictionary::Dictionary;
use super::frame::{Form, Frame, HEAD_BYTES, Place};
use super::patch::Patches;
use super::words::{self, CellSteps, Coding, QUAD_BYTES, Quad, TailSteps, WholeCells, Word};
use super::{END_OF_KEY, FRAME_BYTES, KEY, NEW_TAG, RUNS, SAME_PLACE, TABLE, TAIL, TIME, Times, WHOLE};
use crate::key::take_tag;
use crate::{Row, Rows, run_columns};

/// Once the steps from one series to the next have been too large, they are not tried for this many series.
const UNTRIED_SERIES: u8 = 15;

/// A frame of the later forms ends with the row that takes it past this size in plain form. Its cells are unpacked
/// all at once, and should stay in the processor's cache.
const NUMBERED_FRAME_BYTES: usize = 256 << 10;

pub(super) struct FrameWriter {
    form: Form,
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
    /// Of the later forms.
    patches: Patches,
    /// The keys that were as long as the one before, since the last that was a patch in a known place.
    unpatched: u32,
    columns: ColumnWriter,
}

impl FrameWriter {
    /// For appending `rows` to `out`.
    pub fn new(form: Form, out: Vec<u8>, rows: &Rows) -> Self {
        let cell_bytes =
            if form == Form::Sorted { 0 } else { rows.as_bytes().len().min(NUMBERED_FRAME_BYTES) };
        Self {
            form,
            out,
            start: 0,
            plain_bytes: 0,
            span: Default::default(),
            dictionary: Dictionary::for_rows(rows.len()),
            table: TableId(0),
            runs: Vec::new(),
            times: Times::default(),
            cells: Vec::new(),
            tail: Vec::new(),
            new: Vec::new(),
            packed: Vec::new(),
            untried: 0,
            patches: Patches::default(),
            unpatched: 0,
            columns: ColumnWriter::with_capacity(cell_bytes),
        }
    }

    /// That of the last row.
    pub fn place(&self) -> Place {
        self.span[1]
    }

    /// A row comes with its place, unless it has the series of the one before. Places do not fall.
    #[inline(always)]
    pub fn push(&mut self, row: Row<'_>, place: Option<Place>) {
        if let Some(place) = place {
            if !(1..FRAME_BYTES).contains(&self.plain_bytes) {
                self.begin_frame([place; 2]);
            }
            self.span[1] = place;
        }
        let (start, mut flags) = self.begin_row(row);
        if place.is_some() {
            flags |= KEY;
            self.put_key(row.key());
        }
        flags |= self.put_runs_and_time(row, place.is_some());
        flags |= self.put_cells(row.cell_bytes(), flags);
        self.end_row(row, start, flags);
    }

    /// Adds a row to a frame of the later forms. `before` was added last, and has the same series unless this `is_first`.
    #[inline(always)]
    pub fn push_numbered(&mut self, row: Row<'_>, mut before: Option<Row<'_>>, mut is_first: bool) {
        let [low, high] = Place::all_of(row.table());
        if !(1..NUMBERED_FRAME_BYTES).contains(&self.plain_bytes) {
            self.begin_frame([low, high]);
            self.out.resize(self.out.len() + sizes_bytes(self.form), 0);
            (before, is_first) = (None, true);
        }
        let (start, mut flags) = self.begin_row(row);
        if flags & TABLE != 0 {
            self.span = [self.span[0].min(low), self.span[1].max(high)];
        }
        if is_first {
            flags |= KEY;
            let old = before.map_or(&[][..], |before| before.key);
            match self.patches.put(old, row.key, &mut self.out).or_else(|| self.put_digits(old, row.key)) {
                Some(patched) => {
                    flags |= patched;
                    self.unpatched *= u32::from(patched & SAME_PLACE == 0);
                }
                None => {
                    self.patches = Patches::default();
                    self.put_key(row.key);
                }
            }
        }
        flags |= self.put_runs_and_time(row, is_first);
        let old = before.map_or(&[][..], |before| before.cells);
        if self.may_step(flags) && (!is_first || self.steps_pay(step_bytes(old, row.cells), row.cell_bytes()))
        {
            self.columns.put_steps(List::of_steps(self.form, is_first), row.table, old, row.cells);
        } else {
            flags |= WHOLE;
            self.columns.put_whole(row.table, row.cells);
        }
        self.end_row(row, start, flags);
    }

    /// It is tried ever less often while it does not last, since finding the digits takes a while.
    #[inline(always)]
    fn put_digits(&mut self, old: &[u8], new: &[u8]) -> Option<u8> {
        if self.form != Form::Dense || old.len() != new.len() {
            return None;
        }
        self.unpatched += 1;
        let is_due = self.unpatched.is_power_of_two() || self.unpatched.is_multiple_of(256);
        is_due.then(|| self.patches.put_digits(old, new, &mut self.out))?
    }

    /// Writes the table. Returns where the flags go, and those so far.
    #[inline(always)]
    fn begin_row(&mut self, row: Row<'_>) -> (usize, u8) {
        let start = self.out.len();
        self.out.push(0);
        self.plain_bytes += row.size();
        if row.table() == self.table {
            return (start, 0);
        }
        self.table = row.table();
        self.out.put_varint(row.table().0);
        (start, TABLE)
    }

    #[inline(always)]
    fn put_runs_and_time(&mut self, row: Row<'_>, is_first: bool) -> u8 {
        let mut flags = 0;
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
        flags
    }

    #[inline(always)]
    fn end_row(&mut self, row: Row<'_>, start: usize, mut flags: u8) {
        if !row.tail().is_empty() {
            flags |= TAIL;
            self.put_tail(row.tail(), flags & KEY != 0);
        }
        self.out[start] = flags;
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.end_frame();
        self.out
    }

    #[inline(never)]
    fn begin_frame(&mut self, span: [Place; 2]) {
        self.end_frame();
        (self.start, self.span, self.table, self.times) =
            (self.out.len(), span, TableId(0), Times::default());
        self.out.put_raw(&[0; HEAD_BYTES]);
        self.dictionary.begin_frame();
        (self.patches, self.unpatched) = Default::default();
        self.runs.clear();
        self.cells.clear();
        self.tail.clear();
    }

    fn end_frame(&mut self) {
        if self.plain_bytes > 0 {
            if self.form != Form::Sorted {
                vectorised(
                    self.plain_bytes,
                    #[inline(always)]
                    || self.columns.finish(self.form, &mut self.out, self.start + HEAD_BYTES),
                );
            }
            self.out.put_raw(&[0; QUAD_BYTES]);
            Frame::close(
                self.form,
                &mut self.out[self.start..],
                std::mem::take(&mut self.plain_bytes),
                self.span,
            );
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
        if self.may_step(flags) {
            let size = pack::<CellSteps>(&self.new, &self.cells, &mut self.packed);
            if flags & KEY == 0 || self.steps_pay(size, cells) {
                self.out.put_raw(&self.packed[..size]);
                return 0;
            }
        }
        let size = pack::<WholeCells>(&self.cells, &self.cells, &mut self.packed);
        self.out.put_raw(&self.packed[..size]);
        WHOLE
    }

    /// Another series of the same columns may have values that are alike, such as percentages.
    #[inline(always)]
    fn may_step(&mut self, flags: u8) -> bool {
        let is_untried = flags & KEY != 0 && self.untried > 0;
        self.untried -= u8::from(is_untried);
        flags & WHOLE == 0 && !is_untried
    }

    /// Whether steps of this size from another series are better than the whole cells.
    #[inline(always)]
    fn steps_pay(&mut self, size: usize, cells: &[u8]) -> bool {
        self.untried = if size <= cells.len() * 5 / 8 { 0 } else { UNTRIED_SERIES };
        self.untried == 0
    }

    #[inline(always)]
    fn put_tail(&mut self, tail: &[u8], is_first: bool) {
        self.out.put_count(tail.len());
        words::load(&mut self.new, tail);
        self.tail.resize(self.new.len(), [0; QUAD_BYTES]);
        if self.form == Form::Dense {
            let [old, new] = [&self.tail, &self.new].map(|quads| quads.as_flattened().as_chunks().0);
            let count = tail.len().div_ceil(size_of::<Word>());
            self.columns.put_steps(List::of_tails(is_first), self.table, old, &new[..count]);
        } else {
            let size = pack::<TailSteps>(&self.tail, &self.new, &mut self.packed);
            self.out.put_raw(&self.packed[..size]);
        }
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
