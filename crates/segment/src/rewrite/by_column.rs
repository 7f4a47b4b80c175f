//! Rewriting a stretch that has too much text to decode at once, a few columns at a time.
//!
//! Lines of one series and time merge field by field, so no limit bounds a row, and no cut in time makes it smaller.

use windlass_base::{ColumnId, DecodeError, HashSet, TableId};

use super::{Columns, Rewriter};
use crate::cells::Sheet;
use crate::format::for_each_chunk_of;
use crate::timeline::Piece;

/// Which columns go into one sheet: those that are met before it is full, and that no earlier sheet had.
#[derive(Default)]
pub(super) struct Selection {
    /// For text, in bytes.
    room: usize,
    done: HashSet<ColumnId>,
    /// The sheet's columns, once it is full.
    taken: Option<HashSet<ColumnId>>,
    pub has_left_some: bool,
}

impl Selection {
    pub fn new(room: usize) -> Self {
        Self { room, ..Self::default() }
    }

    #[inline(always)]
    pub fn takes(&mut self, column: ColumnId) -> bool {
        (self.taken.is_none() && self.done.is_empty()) || self.still_takes(column)
    }

    #[cold]
    fn still_takes(&mut self, column: ColumnId) -> bool {
        let is_due = !self.done.contains(&column);
        let has_room = self.taken.as_ref().is_none_or(|taken| taken.contains(&column));
        self.has_left_some |= is_due && !has_room;
        is_due && has_room
    }

    /// Notes that `sheet` has gained `bytes` of text.
    pub fn spend(&mut self, bytes: usize, sheet: &Sheet) {
        self.room = self.room.saturating_sub(bytes);
        if self.room == 0 {
            self.taken.get_or_insert_with(|| sheet.columns().iter().map(|column| column.0).collect());
        }
    }
}

impl Rewriter {
    /// Writes the stretch that the timeline is of. It is decoded twice: to learn its rows and size, and to encode it.
    pub(super) fn rewrite_by_column<P: Copy, C: Columns>(
        &mut self,
        series: (TableId, &[u8]),
        pieces: &[Piece<P>],
        at: &impl Fn(P) -> C,
    ) -> Result<(), DecodeError> {
        let (mut has_value, mut text_bytes) = (vec![false; self.timeline.times.len()], 0);
        self.for_each_sheet(pieces, at, |this| {
            for (_, cells) in this.sheet.columns() {
                cells.rows.iter().for_each(|&row| has_value[row as usize] = true);
                text_bytes += cells.texts.data.len();
            }
        })?;
        let mut new_rows = Vec::new();
        self.timeline.retain(&has_value, &mut new_rows);

        let mut chunks = Vec::new();
        for (writer, rows) in self.rows_by_writer().into_iter().enumerate().filter(|it| !it.1.is_empty()) {
            for_each_chunk_of(&self.timeline.times, rows, text_bytes, |rows, weight| {
                chunks.push((writer, rows, weight, Vec::new()));
            });
        }
        self.for_each_sheet(pieces, at, |this| {
            this.sheet.cells_mut().for_each(|cells| cells.renumber(0, |row| new_rows[row as usize]));
            for (writer, rows, _, runs) in &mut chunks {
                for (column, cells) in this.sheet.columns() {
                    let run = this.writers[*writer].encode_run(cells, rows.clone());
                    runs.extend(run.map(|(bytes, points)| (*column, cells.kind, bytes.to_vec(), points)));
                }
            }
        })?;
        for (writer, rows, weight, runs) in chunks {
            let writer = &mut self.writers[writer];
            writer.start_encoded_chunk(series.0, series.1, &self.timeline.times[rows], weight);
            runs.into_iter()
                .for_each(|(column, kind, bytes, points)| writer.copy_run(column, kind, &bytes, points));
        }
        Ok(())
    }

    fn for_each_sheet<P: Copy, C: Columns>(
        &mut self,
        pieces: &[Piece<P>],
        at: &impl Fn(P) -> C,
        mut visit: impl FnMut(&mut Self),
    ) -> Result<(), DecodeError> {
        let mut done = HashSet::default();
        loop {
            let mut selection = Selection { done, ..Selection::new(self.sheet_bytes) };
            // A sheet keeps the buffers of its columns, and the long strings are in other ones each time.
            self.sheet = Sheet::default();
            self.fill_sheet(pieces, at, &mut selection)?;
            visit(self);
            if !selection.has_left_some {
                return Ok(());
            }
            done = selection.done;
            done.extend(self.sheet.columns().iter().map(|column| column.0));
        }
    }
}
