//! Encoding columns of short numbers many rows at a time, which lets the processor use its vectors.

use std::ops::Range;

use windlass_base::ColumnId;
use windlass_base::cpu::vectorised;
use windlass_batch::{Cell, Fields};

use crate::encoder::{MANTISSA_LIMIT, POWERS_OF_TEN};
use crate::frame::{Columns, Values};

const ROWS: usize = 64;
/// Adding it rounds a float to an integer, which is then in its low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;

/// The cells of some rows of a frame.
pub(crate) struct Cells {
    /// From the lowest of the fields' IDs to the highest.
    ids: Range<u32>,
    rows: Range<usize>,
    /// Whether every value of those rows fits a cell.
    are_short: bool,
    /// Row by row.
    cells: Vec<[u8; 4]>,
}

impl Cells {
    /// For `fields` whose IDs are known and close together.
    pub fn new(fields: &[(Option<ColumnId>, u8)]) -> Option<Self> {
        let ids = || fields.iter().map(|it| it.0);
        let ids = ids().min()??.0..ids().max()??.0 + 1;
        (ids.len() <= 2 * fields.len()).then(|| Self { ids, rows: 0..0, are_short: false, cells: Vec::new() })
    }

    /// Gives a row's values to `out`, which is empty, if its neighbours and it have none that is NULL, long, or with other decimal
    /// places than `fields` say.
    #[inline(always)]
    pub fn give(
        &mut self,
        columns: &Columns,
        fields: &[(Option<ColumnId>, u8)],
        row: usize,
        out: &mut Fields,
    ) -> bool {
        if !self.rows.contains(&row) {
            self.rows = row..columns.times.len().min(row + ROWS);
            self.are_short = vectorised(
                ROWS,
                #[inline(always)]
                || self.fill(columns, fields),
            )
            .is_some();
        }
        let (width, first) = (self.ids.len(), ColumnId(self.ids.start));
        self.are_short
            && out.try_append(
                first,
                &self.cells[(row - self.rows.start) * width..][..width],
                width - fields.len(),
            )
    }

    #[inline(always)]
    fn fill(&mut self, columns: &Columns, fields: &[(Option<ColumnId>, u8)]) -> Option<()> {
        let (width, mut column) = (self.ids.len(), [0; ROWS]);
        self.cells.resize(self.rows.len() * width, Cell::ABSENT.bits().to_le_bytes());
        for ((nulls, values), &(id, places)) in columns.fields.iter().zip(fields) {
            let (mut are_short, rows) = (nulls.is_none(), self.rows.clone());
            let zero = match values {
                Values::Float(floats) => {
                    let power = POWERS_OF_TEN[usize::from(places)];
                    for (mantissa, &float) in column.iter_mut().zip(&floats[rows]) {
                        let rounded = float * power + ROUNDER;
                        let is_exact = ((rounded - ROUNDER) / power).to_bits() == float.to_bits();
                        are_short &= is_exact & ((float * power).abs() < MANTISSA_LIMIT);
                        *mantissa = rounded.to_bits() as u32;
                    }
                    Cell::number(false, false, 0, places.into())
                }
                Values::Integer(integers) => {
                    for (low, &integer) in column.iter_mut().zip(&integers[rows]) {
                        are_short &= integer.unsigned_abs() < MANTISSA_LIMIT as u64;
                        *low = integer as u32;
                    }
                    Cell::number(true, false, 0, 0)
                }
                _ => return None,
            };
            are_short.then_some(())?;
            let at = (id?.0 - self.ids.start) as usize;
            for (row, payload) in self.cells.chunks_exact_mut(width).zip(column) {
                row[at] = (payload << Cell::TYPE_BITS | zero.bits()).to_le_bytes();
            }
        }
        Some(())
    }
}
