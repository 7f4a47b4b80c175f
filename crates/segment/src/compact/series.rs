//! Merging one series of several segments.

use windlass_base::DecodeError;

use super::input::Table;
use crate::cells::{Cells, Sheet};
use crate::codec::run::Run;
use crate::format::{MAX_CHUNK_ROWS, SegmentWriter};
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
        let mut pieces = Vec::new();
        for (input, table) in inputs.iter().enumerate() {
            pieces.extend(table.index.chunks_of(table.series).map(|position| {
                let chunk = &table.index.chunks[position];
                Piece { time: chunk.time, weight: chunk.weight, place: (input, position) }
            }));
        }
        let mut waiting = Vec::with_capacity(pieces.len());
        for_each_by_time(&mut pieces, |piece, alone| {
            let one_side = (piece.time.min < self.cut) == (piece.time.max < self.cut);
            if alone && one_side && piece.weight >= FULL_CHUNK_WEIGHT {
                self.rewrite(inputs, &mut waiting)?;
                return self.copy(inputs[piece.place.0], piece.place.1);
            }
            waiting.push(piece);
            Ok(())
        })?;
        self.rewrite(inputs, &mut waiting)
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
        let Self { writers, cut, timeline, sheet } = self;
        for_each_stretch(pieces, |stretch, pieces| {
            let chunks = || pieces.iter().map(|piece| (inputs[piece.place.0], piece.place.1));
            timeline.clear();
            for (table, chunk) in chunks() {
                timeline
                    .add(stretch, true, |times| table.index.chunks[chunk].times(table.times(chunk), times))?;
            }
            timeline.merge();

            sheet.clear();
            for (piece, (table, chunk)) in
                chunks().enumerate().filter(|(piece, _)| !timeline.inside(*piece).is_empty())
            {
                let rows = table.index.chunks[chunk].rows.into();
                for (column, kind, bytes, _) in table.runs(chunk) {
                    let cells = sheet.column(column, kind);
                    let from = cells.rows.len();
                    Run { bytes, rows }.decode(timeline.inside(piece), cells)?;
                    timeline.place(piece, cells, from);
                }
            }
            if timeline.is_interleaved() {
                sheet.cells_mut().for_each(Cells::settle);
            }

            let ((table, key), times) = (inputs[0].position(), &timeline.times);
            let late = times.partition_point(|time| time < cut);
            for (writer, rows) in writers.iter_mut().zip([0..late, late..times.len()]) {
                writer.write(table, key, times, sheet, rows);
            }
            Ok(())
        })
    }
}
