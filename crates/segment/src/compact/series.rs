//! Merging one series of several segments.

use windlass_base::DecodeError;
use windlass_scan::TimeRange;

use super::input::Table;
use crate::Erasures;
use crate::cells::{Cells, Sheet};
use crate::codec::run::Run;
use crate::format::{Chunk, MAX_CHUNK_ROWS, SegmentWriter};
use crate::timeline::{Piece, Timeline, for_each_by_time, for_each_stretch};

/// A chunk this long gains nothing from being joined with others.
const FULL_CHUNK_WEIGHT: u32 = MAX_CHUNK_ROWS as u32 / 2;

/// An input and a chunk in it.
type Place = (usize, usize);

/// The two segments being written, and scratch space.
#[derive(Default)]
pub struct SeriesMerger {
    /// For the rows before `cut`, and for the rest.
    pub writers: [SegmentWriter; 2],
    pub erasures: Erasures,
    /// The weight of the chunks that have been looked at.
    pub weight: usize,
    cut: i64,
    timeline: Timeline,
    sheet: Sheet,
}

impl SeriesMerger {
    pub fn new(cut: Option<i64>) -> Self {
        Self { cut: cut.unwrap_or(i64::MIN), ..Self::default() }
    }

    /// Writes the series that all of `inputs`, oldest first, are at.
    pub fn merge(&mut self, inputs: &[&Table]) -> Result<(), DecodeError> {
        let (mut pieces, holes) = (Vec::new(), self.erasures.holes(inputs[0].position().1));
        for (input, table) in inputs.iter().enumerate() {
            for position in table.index.chunks_of(table.series) {
                let Chunk { time, weight, .. } = table.index.chunks[position];
                self.weight += weight as usize;
                holes.for_each_remnant(table.stamp, time.intersect(self.erasures.unexpired()), |time| {
                    pieces.push(Piece { time, weight, place: (input, position) });
                });
            }
        }
        let mut waiting = Vec::with_capacity(pieces.len());
        for_each_by_time(&mut pieces, |piece, alone| {
            let (table, position) = (inputs[piece.place.0], piece.place.1);
            if alone && self.is_final(table, position, piece.time) {
                self.rewrite(inputs, &mut waiting)?;
                return self.copy(table, position);
            }
            waiting.push(piece);
            Ok(())
        })?;
        self.rewrite(inputs, &mut waiting)
    }

    /// Whether a chunk, of which `time` is left, would be written again much as it is.
    fn is_final(&self, table: &Table, position: usize, time: TimeRange) -> bool {
        let chunk = &table.index.chunks[position];
        chunk.weight >= FULL_CHUNK_WEIGHT
            && time == chunk.time
            && (time.min < self.cut) == (time.max < self.cut)
            && !table.runs(position).any(|run| self.erasures.is_dropped(run.0))
    }

    fn copy(&mut self, table: &Table, position: usize) -> Result<(), DecodeError> {
        let chunk = table.index.chunks[position];
        let writer = &mut self.writers[usize::from(chunk.time.min >= self.cut)];
        writer.start_copy(table.position(), chunk, table.times(position));
        for (column, kind, bytes, size) in table.runs(position) {
            let points = Run { bytes, rows: chunk.rows.into() }.statistics()?.count;
            writer.copy_run(column, kind, &bytes[..size], points);
        }
        Ok(())
    }

    fn rewrite(&mut self, inputs: &[&Table], pieces: &mut Vec<Piece<Place>>) -> Result<(), DecodeError> {
        for_each_stretch(pieces, |stretch, pieces| {
            self.decode(inputs, stretch, pieces)?;
            if !self.erasures.dropped_columns.is_empty() {
                self.remove_empty_rows();
            }
            let ((table, key), times) = (inputs[0].position(), &self.timeline.times);
            let late = times.partition_point(|&time| time < self.cut);
            for (writer, rows) in self.writers.iter_mut().zip([0..late, late..times.len()]) {
                writer.write(table, key, times, &self.sheet, rows);
            }
            Ok(())
        })
    }

    /// Fills the timeline and the sheet.
    fn decode(
        &mut self,
        inputs: &[&Table],
        stretch: TimeRange,
        pieces: &[Piece<Place>],
    ) -> Result<(), DecodeError> {
        let Self { erasures, timeline, sheet, .. } = self;
        let chunks = || pieces.iter().map(|piece| (inputs[piece.place.0], piece.place.1, piece.time));
        timeline.clear();
        for (table, chunk, time) in chunks() {
            timeline.add(stretch.intersect(time), true, |times| {
                table.index.chunks[chunk].times(table.times(chunk), times)
            })?;
        }
        timeline.merge();

        sheet.clear();
        for (piece, (table, chunk, _)) in
            chunks().enumerate().filter(|(piece, _)| !timeline.inside(*piece).is_empty())
        {
            let rows = table.index.chunks[chunk].rows.into();
            for (column, kind, bytes, _) in table.runs(chunk).filter(|run| !erasures.is_dropped(run.0)) {
                let cells = sheet.column(column, kind);
                let from = cells.rows.len();
                Run { bytes, rows }.decode(timeline.inside(piece), cells)?;
                timeline.place(piece, cells, from);
            }
        }
        if timeline.is_interleaved() {
            sheet.cells_mut().for_each(Cells::settle);
        }
        Ok(())
    }

    fn remove_empty_rows(&mut self) {
        let mut has_value = vec![false; self.timeline.times.len()];
        for cells in self.sheet.cells_mut() {
            if cells.rows.len() == has_value.len() {
                return;
            }
            cells.rows.iter().for_each(|&row| has_value[row as usize] = true);
        }
        let new_rows = self.timeline.retain(&has_value);
        self.sheet.cells_mut().for_each(|cells| cells.renumber(0, |row| new_rows[row as usize]));
    }
}
