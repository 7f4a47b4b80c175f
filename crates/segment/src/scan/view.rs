//! A stretch of one series with overwrites applied, decoded a column at a time as it is asked for.

use std::borrow::Cow;

use smallvec::SmallVec;
use windlass_base::{ColumnKind, DecodeError};
use windlass_scan::{Datum, Formula, Output, TimeRange};

use super::pages::Pages;
use super::query::Query;
use crate::cells::{Cells, DROPPED};
use crate::codec::run::{Run, Statistics};
use crate::cpu::vectorised;
use crate::format::Chunk;
use crate::memtable::BlockView;
use crate::rewrite::Columns;
use crate::tags::tag;
use crate::timeline::{Piece, Timeline};

/// A row may pass the limit on its text by that limit over this before it is noticed.
const CHECKS_PER_LIMIT: usize = 4;

/// Where a piece is. Sorts in write order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Stored(StoredChunk),
    /// The position in [`View::blocks`].
    Memory(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StoredChunk {
    /// The position in [`View::pages`].
    pub part: u32,
    pub chunk: u32,
    /// See [`Pages::slot_of`].
    pub slot: u32,
    /// See [`Pages::is_doubtful`].
    pub doubtful: bool,
}

/// Columns are named by position in [`Query::columns`].
pub struct View<'a> {
    pub query: &'a Query,
    /// For each segment of the slice, oldest first.
    pub pages: Vec<Pages>,
    pub key: &'a [u8],
    /// The series' blocks in all memtables, in write order.
    pub blocks: Vec<BlockView<'a>>,
    places: Vec<Place>,
    timeline: Timeline,
    /// For each of the timeline's rows, its row now. Empty if all are kept.
    kept_rows: Vec<u32>,
    columns: Vec<Cells>,
    loaded: Vec<bool>,
    spare: Cells,
    /// Scratch space for formulas and filters. A short series would spend much of its time on allocating it.
    stack: Vec<f64>,
    new_rows: Vec<u32>,
    pub passing: Vec<bool>,
    /// The most text that may be loaded of one row.
    pub row_bytes: usize,
    /// How much more may be loaded before that is looked into.
    unchecked_bytes: usize,
    /// Once a row is found to have more, every column is left empty, and the slice's result is void.
    pub has_too_large_row: bool,
}

impl<'a> View<'a> {
    pub fn new(query: &'a Query, pages: Vec<Pages>, row_bytes: usize) -> Self {
        Self {
            query,
            pages,
            key: &[],
            blocks: Vec::new(),
            places: Vec::new(),
            timeline: Timeline::default(),
            kept_rows: Vec::new(),
            columns: query.columns.iter().map(|column| Cells::new(column.kind)).collect(),
            loaded: vec![false; query.columns.len()],
            spare: Cells::new(ColumnKind::Float),
            stack: Vec::new(),
            new_rows: Vec::new(),
            passing: Vec::new(),
            row_bytes,
            unchecked_bytes: row_bytes,
            has_too_large_row: false,
        }
    }

    #[inline]
    pub fn chunk(&self, at: StoredChunk) -> Chunk {
        self.pages[at.part as usize].chunk(at.chunk as usize)
    }

    /// What a chunk's run says about itself, whether or not the chunk is in view. A formula has no run.
    #[inline]
    pub fn statistics(&mut self, at: StoredChunk, column: usize) -> Result<Option<Statistics>, DecodeError> {
        if self.query.columns[column].formula().is_some() {
            return Ok(None);
        }
        let rows = self.chunk(at).rows.into();
        let bytes = self.pages[at.part as usize].run(column, at.slot, at.chunk as usize)?;
        bytes.map_or(Ok(Statistics::default()), |bytes| Run { bytes, rows }.statistics()).map(Some)
    }

    /// Brings into view the rows in `stretch` of `pieces`, as [`crate::timeline::for_each_stretch`] gives them.
    pub fn show(&mut self, stretch: TimeRange, pieces: &[Piece<Place>]) -> Result<(), DecodeError> {
        self.places.clear();
        self.kept_rows.clear();
        self.loaded.fill(false);
        self.unchecked_bytes = self.row_bytes;
        self.timeline.clear();
        for piece in pieces {
            self.places.push(piece.place);
            self.timeline.add(stretch.intersect(piece.time), |times| match piece.place {
                Place::Stored(at) => self.pages[at.part as usize].times(at.slot, at.chunk as usize, times),
                Place::Memory(block) => self.blocks[block as usize].append_times(times),
            })?;
        }
        self.timeline.merge();
        if self.places.iter().any(|place| matches!(place, Place::Stored(at) if at.doubtful)) {
            let existing = self.existing_rows()?;
            self.retain(&existing);
        }
        Ok(())
    }

    /// For each row, whether any piece gives it a field that has not been dropped.
    fn existing_rows(&mut self) -> Result<Vec<bool>, DecodeError> {
        let (mut existing, mut cells) = (vec![false; self.times().len()], Cells::new(ColumnKind::Integer));
        for (piece, &place) in self.places.iter().enumerate() {
            let mut mark = |cells: &mut Cells| {
                self.timeline.place(piece, cells, 0);
                cells.rows.iter().for_each(|&row| existing[row as usize] = true);
                cells.clear();
            };
            let Place::Stored(at @ StoredChunk { doubtful: true, .. }) = place else {
                cells.rows.extend(self.timeline.inside(piece));
                mark(&mut cells);
                continue;
            };
            let pages = &mut self.pages[at.part as usize];
            let rows = pages.chunk(at.chunk as usize).rows.into();
            for (column, kind) in pages.other_fields() {
                if let Some(bytes) = pages.run(column, at.slot, at.chunk as usize)? {
                    cells.kind = kind;
                    Run { bytes, rows }.decode(self.timeline.inside(piece), &mut cells)?;
                    mark(&mut cells);
                }
            }
        }
        Ok(existing)
    }

    /// Rising.
    #[inline]
    pub fn times(&self) -> &[i64] {
        &self.timeline.times
    }

    /// A column that has been loaded.
    #[inline]
    pub fn cells(&self, column: usize) -> &Cells {
        &self.columns[column]
    }

    /// Decodes a column, unless that has been done.
    #[inline]
    pub fn load(&mut self, column: usize) -> Result<(), DecodeError> {
        if std::mem::replace(&mut self.loaded[column], true) { Ok(()) } else { self.decode(column) }
    }

    /// A column's value, when one row is in view.
    #[inline]
    pub fn only_value(&mut self, column: usize) -> Result<Datum<'_>, DecodeError> {
        let wanted = self.query.columns[column];
        if wanted.kind == ColumnKind::Tag {
            return Ok(tag(self.key, wanted.id));
        }
        // Strings count towards the limit on a row's text, and so must be loaded.
        let is_stored_number = wanted.kind != ColumnKind::String && wanted.formula().is_none();
        if let [Place::Memory(block)] = self.places[..]
            && is_stored_number
            && !self.query.erasures.is_dropped(wanted.id)
            && let inside = self.timeline.inside(0)
            && inside.len() == 1
            && let Some(value) = self.blocks[block as usize].number_at_hand(wanted, inside.start as usize)
        {
            return Ok(value);
        }
        if !is_stored_number || self.loaded[column] {
            self.load(column)?;
            return Ok(self.columns[column].at_row(0));
        }
        // One pair of buffers serves all the columns of a wide row.
        self.columns[column].swap_buffers(&mut self.spare);
        let word = self.decode(column).map(|()| self.columns[column].words.first().copied());
        self.columns[column].swap_buffers(&mut self.spare);
        Ok(word?.map_or(Datum::Null, Datum::Word))
    }

    fn compute(&mut self, column: usize, formula: &Formula) -> Result<(), DecodeError> {
        let inputs: SmallVec<[_; 4]> = formula.fields().map(|field| self.query.position(field)).collect();
        inputs.iter().try_for_each(|&input| self.load(input))?;
        let mut cells = std::mem::replace(&mut self.columns[column], Cells::new(ColumnKind::Float));
        cells.clear();
        {
            let (rows, words) = in_common(inputs.iter().map(|&input| &self.columns[input]));
            let words: SmallVec<[_; 4]> = words.iter().map(|words| &**words).collect();
            cells.rows.extend_from_slice(&rows);
            let (stack, out) = (&mut self.stack, &mut cells.words);
            vectorised(
                rows.len(),
                #[inline(always)]
                || formula.evaluate(rows.len(), &words, stack, out),
            );
        }
        self.columns[column] = cells;
        Ok(())
    }

    fn decode(&mut self, column: usize) -> Result<(), DecodeError> {
        if let Some(index) = self.query.columns[column].formula() {
            return self.compute(column, &self.query.formulas[index]);
        }
        let (cells, id) = (&mut self.columns[column], self.query.columns[column].id);
        cells.clear();
        if cells.kind == ColumnKind::Tag {
            if let Datum::Text(value) = tag(self.key, id) {
                cells.rows.extend(0..self.timeline.times.len() as u32);
                cells.words.resize(cells.rows.len(), cells.texts.push(value));
            }
            return Ok(());
        }
        if self.query.erasures.is_dropped(id) || self.has_too_large_row {
            return Ok(());
        }
        for (piece, &place) in self.places.iter().enumerate() {
            let (inside, from) = (self.timeline.inside(piece), cells.rows.len());
            match place {
                _ if inside.is_empty() => continue,
                Place::Stored(at) => {
                    let pages = &mut self.pages[at.part as usize];
                    let rows = pages.chunk(at.chunk as usize).rows.into();
                    let Some(bytes) = pages.run(column, at.slot, at.chunk as usize)? else { continue };
                    Run { bytes, rows }.decode(inside, cells)?;
                }
                Place::Memory(block) => self.blocks[block as usize].decode(id, inside, cells),
            }
            self.timeline.place(piece, cells, from);
        }
        if self.timeline.is_interleaved() {
            cells.settle();
        }
        if !self.kept_rows.is_empty() {
            cells.renumber(0, |row| self.kept_rows[row as usize]);
        }
        self.unchecked_bytes = self.unchecked_bytes.saturating_sub(cells.texts.data.len());
        if self.unchecked_bytes == 0 {
            self.has_too_large_row = self.widest_row() > self.row_bytes;
            self.unchecked_bytes = self.row_bytes / CHECKS_PER_LIMIT;
        }
        Ok(())
    }

    /// The most text that the loaded columns have in one row.
    #[cold]
    fn widest_row(&self) -> usize {
        let mut widths = vec![0; self.times().len()];
        for (cells, _) in
            self.columns.iter().zip(&self.loaded).filter(|(cells, loaded)| **loaded && cells.is_text())
        {
            for (&row, &word) in cells.rows.iter().zip(&cells.words) {
                widths[row as usize] += cells.texts.get(word).len();
            }
        }
        widths.into_iter().max().unwrap_or(0)
    }

    /// Drops the columns that only filters read, so that [`Self::retain`] need not renumber them.
    pub fn unload_filter_columns(&mut self) {
        let query = self.query;
        if let Output::Aggregate { .. } | Output::Rows(_) = query.output {
            for (column, loaded) in self.loaded.iter_mut().enumerate() {
                *loaded &= query.inputs.contains(&Some(column));
            }
        }
    }

    /// Leaves in view only the rows for which `keep` is true.
    pub fn retain(&mut self, keep: &[bool]) {
        if !keep.contains(&false) {
            return;
        }
        if !keep.contains(&true) {
            return self.timeline.times.clear();
        }
        let new_rows = &mut self.new_rows;
        self.timeline.retain(keep, new_rows);
        for (cells, _) in self.columns.iter_mut().zip(&self.loaded).filter(|(_, loaded)| **loaded) {
            cells.renumber(0, |row| new_rows[row as usize]);
        }
        if self.kept_rows.is_empty() {
            std::mem::swap(&mut self.kept_rows, new_rows);
        } else {
            self.kept_rows
                .iter_mut()
                .filter(|row| **row != DROPPED)
                .for_each(|row| *row = new_rows[*row as usize]);
        }
    }
}

/// Some columns' words, with those of each in the same rows.
type Aligned<'c> = SmallVec<[Cow<'c, [u64]>; 4]>;

/// The rows in which all of `columns` have a value, and those values. Mostly they all have the same rows.
pub fn in_common<'c>(columns: impl Iterator<Item = &'c Cells> + Clone) -> (Cow<'c, [u32]>, Aligned<'c>) {
    let mut all = columns.clone().map(|cells| Cow::from(&cells.rows));
    let first = all.next().unwrap_or_default();
    let rows = all.fold(first, |rows, others| match rows == others {
        true => rows,
        false => positions(&others, &rows).map(|at| others[at]).collect(),
    });
    let words = |cells: &'c Cells| match cells.rows.len() == rows.len() {
        true => Cow::from(&cells.words),
        false => positions(&cells.rows, &rows).map(|at| cells.words[at]).collect(),
    };
    let words = columns.map(words).collect();
    (rows, words)
}

/// Where in `rows` those are that are also `wanted`. Both rise.
fn positions(rows: &[u32], wanted: &[u32]) -> impl Iterator<Item = usize> {
    let mut wanted = wanted.iter().peekable();
    (0..rows.len()).filter(move |&at| {
        while wanted.next_if(|&&row| row < rows[at]).is_some() {}
        wanted.peek() == Some(&&rows[at])
    })
}
