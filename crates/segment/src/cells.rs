//! Decoded values of one series, by column.
//!
//! A column lists only the rows at which it has a value, so work follows points rather than rows
//! times columns. Flushes, compactions and scans all resolve overwrites here: values are appended
//! in write order, and [`Cells::settle`] keeps the last for each row.

use windlass_base::{ColumnId, ColumnKind, HashMap};
use windlass_batch::{Cell, Row, Value};
use windlass_scan::{Datum, Texts};

/// In a renumbering, a row that is left out.
pub const DROPPED: u32 = u32::MAX;

/// The values of one column.
#[derive(Debug)]
pub struct Cells {
    pub kind: ColumnKind,
    /// The row of each word. Rising once settled.
    pub rows: Vec<u32>,
    pub words: Vec<u64>,
    pub texts: Texts,
}

impl Cells {
    pub fn new(kind: ColumnKind) -> Self {
        Self { kind, rows: Vec::new(), words: Vec::new(), texts: Texts::default() }
    }

    #[inline]
    pub fn is_text(&self) -> bool {
        matches!(self.kind, ColumnKind::Tag | ColumnKind::String)
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.words.clear();
        self.texts.clear();
    }

    /// Appends what `rows` hold in some of their cells, each given with the position of its row.
    /// A value of another kind is left out: the catalog never grants that.
    #[inline]
    pub fn extend(&mut self, cells: &[(u32, Cell)], rows: &[Row<'_>]) {
        let start = self.rows.len();
        self.rows.resize(start + cells.len(), 0);
        self.words.resize(start + cells.len(), 0);
        let (new_rows, new_words, mut count) = (&mut self.rows[start..], &mut self.words[start..], 0);
        for &(row, cell) in cells {
            let word = match (cell.decimal(), self.kind) {
                (Some((mantissa, scale)), ColumnKind::Float) => {
                    Value::decimal_to_f64(mantissa, scale).to_bits()
                }
                _ => match (rows[row as usize].value(cell), self.kind) {
                    (Some(Value::Float(float)), ColumnKind::Float) => float.to_bits(),
                    (Some(Value::Integer(integer)), ColumnKind::Integer) => integer as u64,
                    (Some(Value::Unsigned(unsigned)), ColumnKind::Unsigned) => unsigned,
                    (Some(Value::Boolean(boolean)), ColumnKind::Boolean) => boolean.into(),
                    (Some(Value::String(text)), ColumnKind::String) => self.texts.push(text),
                    _ => continue,
                },
            };
            (new_rows[count], new_words[count]) = (row, word);
            count += 1;
        }
        self.rows.truncate(start + count);
        self.words.truncate(start + count);
    }

    /// The value at a position in `words`.
    #[inline]
    pub fn datum(&self, index: usize) -> Datum<'_> {
        let word = self.words[index];
        if self.is_text() { Datum::Text(self.texts.get(word)) } else { Datum::Word(word) }
    }

    /// The value in a row.
    #[inline]
    pub fn at_row(&self, row: u32) -> Datum<'_> {
        if self.rows.get(row as usize) == Some(&row) {
            return self.datum(row as usize);
        }
        self.rows.binary_search(&row).map_or(Datum::Null, |index| self.datum(index))
    }

    /// Gives the values from position `start` on new rows, leaving out those that are [`DROPPED`].
    #[inline]
    pub fn renumber(&mut self, start: usize, new_row: impl Fn(u32) -> u32) {
        let mut kept = start;
        for index in start..self.rows.len() {
            let row = new_row(self.rows[index]);
            (self.rows[kept], self.words[kept]) = (row, self.words[index]);
            kept += usize::from(row != DROPPED);
        }
        self.rows.truncate(kept);
        self.words.truncate(kept);
    }

    /// Sorts by row, keeping for each the value that was appended last.
    pub fn settle(&mut self) {
        // Late rows come first, so mostly only the start is out of order.
        let Some(last_fall) = self.rows.windows(2).rposition(|pair| pair[0] >= pair[1]) else { return };
        let highest = self.rows[..=last_fall].iter().copied().max().unwrap_or(0);
        let end = last_fall + 1 + self.rows[last_fall + 1..].partition_point(|&row| row <= highest);
        let mut pairs: Vec<_> = self.rows[..end].iter().copied().zip(self.words.iter().copied()).collect();
        pairs.sort_by_key(|pair| pair.0);
        let mut kept = 0;
        for same in pairs.chunk_by(|a, b| a.0 == b.0) {
            (self.rows[kept], self.words[kept]) = same[same.len() - 1];
            kept += 1;
        }
        self.rows.drain(kept..end);
        self.words.drain(kept..end);
    }
}

/// Every field of some rows of one series. Reused from one series to the next.
#[derive(Default)]
pub struct Sheet {
    columns: Vec<(ColumnId, Cells)>,
    /// How many of `columns` are in use; the rest only keep their buffers.
    used: usize,
    positions: HashMap<ColumnId, usize>,
    /// The position after the last one asked for.
    guess: usize,
}

impl Sheet {
    pub fn clear(&mut self) {
        self.positions.clear();
        self.used = 0;
    }

    /// The cells of a column, created with `kind` if this is the first of them.
    #[inline(always)]
    pub fn column(&mut self, id: ColumnId, kind: ColumnKind) -> &mut Cells {
        // Chunks list the same columns in the same order, which mostly spares the hash lookup.
        if self.guess >= self.used || self.columns[self.guess].0 != id {
            self.guess = self.look_up(id, kind);
        }
        self.guess += 1;
        &mut self.columns[self.guess - 1].1
    }

    fn look_up(&mut self, id: ColumnId, kind: ColumnKind) -> usize {
        *self.positions.entry(id).or_insert_with(|| {
            if self.used == self.columns.len() {
                self.columns.push((id, Cells::new(kind)));
            }
            let (held, cells) = &mut self.columns[self.used];
            (*held, cells.kind) = (id, kind);
            cells.clear();
            self.used += 1;
            self.used - 1
        })
    }

    pub fn cells_mut(&mut self) -> impl Iterator<Item = &mut Cells> {
        self.columns[..self.used].iter_mut().map(|(_, cells)| cells)
    }

    pub fn columns(&self) -> &[(ColumnId, Cells)] {
        &self.columns[..self.used]
    }
}
