//! Decoded values of one series, by column.
//!
//! A column lists only the rows at which it has a value, so work follows points rather than rows
//! times columns. Flushes, compactions and scans all resolve overwrites here: values are appended
//! in write order, and [`Cells::settle`] keeps the last for each row.

use windlass_base::{ColumnId, ColumnKind, HashMap};
use windlass_batch::{Cell, Value};
use windlass_scan::{Datum, Texts};

use crate::codec::decimal;

/// In a renumbering, a row that is left out.
pub const DROPPED: u32 = u32::MAX;

/// With a value in one of this many rows, or more, passing over all rows is quicker than sorting.
const DENSE: usize = 8;
/// Less text than this is not worth a search for what was overwritten.
const SPARE_TEXT_BYTES: usize = 4 << 20;

/// The values of one column.
#[derive(Clone, Debug)]
pub struct Cells {
    pub kind: ColumnKind,
    /// The row of each word. Rising once settled.
    pub rows: Vec<u32>,
    pub words: Vec<u64>,
    pub texts: Texts,
    /// If set, the words are not floats but their mantissas at this scale. Only a [`Sheet`] allows that,
    /// which spares a flush or a compaction two divisions a point.
    pub scale: Option<u8>,
    may_be_scaled: bool,
    /// How much text was left when unused strings were last dropped.
    used_text_bytes: usize,
}

impl Cells {
    pub fn new(kind: ColumnKind) -> Self {
        Self {
            kind,
            rows: Vec::new(),
            words: Vec::new(),
            texts: Texts::default(),
            scale: None,
            may_be_scaled: false,
            used_text_bytes: 0,
        }
    }

    #[inline]
    pub fn is_text(&self) -> bool {
        matches!(self.kind, ColumnKind::Tag | ColumnKind::String)
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.words.clear();
        self.texts.clear();
        (self.scale, self.used_text_bytes) = (None, 0);
    }

    #[inline]
    pub fn swap_buffers(&mut self, other: &mut Self) {
        std::mem::swap(&mut self.rows, &mut other.rows);
        std::mem::swap(&mut self.words, &mut other.words);
    }

    /// Brings the words from position `start` on, which are mantissas if they have a `scale`, into one
    /// form with those before.
    #[inline]
    pub fn join(&mut self, start: usize, scale: Option<u8>) {
        if start == 0 && self.may_be_scaled {
            self.scale = scale;
        } else if scale != self.scale && start < self.words.len() {
            self.scale.take().inspect(|&scale| decimal::restore(&mut self.words[..start], scale));
            scale.inspect(|&scale| decimal::restore(&mut self.words[start..], scale));
        }
    }

    /// Leaves out the words from position `start` on that are zero, and their rows.
    pub fn remove_zeros(&mut self, start: usize) {
        let (rows, words, mut kept) = (&mut self.rows[start..], &mut self.words[start..], 0);
        for index in 0..rows.len().min(words.len()) {
            (rows[kept], words[kept]) = (rows[index], words[index]);
            kept += usize::from(words[kept] != 0);
        }
        self.rows.truncate(start + kept);
        self.words.truncate(start + kept);
    }

    /// Turns the words from position `start` on, which hold the bits of a row's cells, into their values.
    /// All have the type of `common`, if there is one. `tail` gives a row's.
    #[inline]
    pub fn open<'a>(&mut self, start: usize, common: Option<Cell>, tail: impl Fn(u32) -> &'a [u8]) {
        let cell = |word: u64| Cell::from_bytes((word as u32).to_le_bytes());
        let common = common.filter(|common| common.kind() == Some(self.kind));
        if let Some(common) = common.filter(|common| common.decimal().is_some() || common.is_short_integer())
        {
            self.words[start..].iter_mut().for_each(|word| *word = i64::from(cell(*word).signed()) as u64);
            return self.join(start, common.decimal().map(|(_, scale)| scale));
        }
        let mut kept = start;
        for index in start..self.words.len() {
            let (row, cell) = (self.rows[index], cell(self.words[index]));
            let word = match datum_of(cell, tail(row), self.kind) {
                Datum::Word(word) => word,
                Datum::Text(text) => self.texts.push(text),
                Datum::Null => continue,
            };
            (self.rows[kept], self.words[kept]) = (row, word);
            kept += 1;
        }
        self.rows.truncate(kept);
        self.words.truncate(kept);
        self.join(start, None);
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
        let kept = if (highest as usize) < end * DENSE { self.scatter(end, highest) } else { self.sort(end) };
        self.rows.drain(kept..end);
        self.words.drain(kept..end);
    }

    /// Settles the values and drops the strings that were overwritten, if those may be much.
    #[inline]
    pub fn shed_text(&mut self) {
        if self.texts.data.len() <= 2 * self.used_text_bytes + SPARE_TEXT_BYTES {
            return;
        }
        self.settle();
        let all = std::mem::take(&mut self.texts);
        let mut copies = vec![None; all.len()];
        for word in &mut self.words {
            *word = *copies[*word as usize].get_or_insert_with(|| self.texts.push(all.get(*word)));
        }
        self.used_text_bytes = self.texts.data.len();
    }

    /// Settles the first `end` values, in rows up to `highest`, by putting each in its place. Returns how many are left.
    fn scatter(&mut self, end: usize, highest: u32) -> usize {
        let mut places = vec![(false, 0); highest as usize + 1];
        self.rows[..end]
            .iter()
            .zip(&self.words)
            .for_each(|(&row, &word)| places[row as usize] = (true, word));
        let mut kept = 0;
        for (row, (is_set, word)) in (0..).zip(places) {
            (self.rows[kept], self.words[kept]) = (row, word);
            kept += usize::from(is_set);
        }
        kept
    }

    /// The same, for few values among many rows.
    fn sort(&mut self, end: usize) -> usize {
        let mut pairs: Vec<_> = self.rows[..end].iter().copied().zip(self.words.iter().copied()).collect();
        pairs.sort_by_key(|pair| pair.0);
        let mut kept = 0;
        for same in pairs.chunk_by(|a, b| a.0 == b.0) {
            (self.rows[kept], self.words[kept]) = same[same.len() - 1];
            kept += 1;
        }
        kept
    }
}

/// A value of another kind is left out: the catalog never grants that.
#[inline(always)]
pub fn datum_of(cell: Cell, tail: &[u8], kind: ColumnKind) -> Datum<'_> {
    Datum::Word(match (cell.decode(tail), kind) {
        (Some(Value::Decimal { mantissa, scale }), ColumnKind::Float) => {
            Value::decimal_to_f64(mantissa, scale).to_bits()
        }
        (Some(Value::Float(float)), ColumnKind::Float) => float.to_bits(),
        (Some(Value::Integer(integer)), ColumnKind::Integer) => integer as u64,
        (Some(Value::Unsigned(unsigned)), ColumnKind::Unsigned) => unsigned,
        (Some(Value::Boolean(boolean)), ColumnKind::Boolean) => boolean.into(),
        (Some(Value::String(text)), ColumnKind::String) => return Datum::Text(text),
        _ => return Datum::Null,
    })
}

/// Every field of some rows of one series. Reused from one series to the next.
#[derive(Default)]
pub struct Sheet {
    columns: Vec<(ColumnId, Cells)>,
    /// How many of `columns` are in use; the rest only keep their buffers.
    used: usize,
    /// Of the first so many of the columns in use. The others are entered when a guess fails.
    positions: HashMap<ColumnId, usize>,
    /// The highest ID in use.
    highest: ColumnId,
    /// The position after the last one asked for.
    guess: usize,
}

impl Sheet {
    pub fn clear(&mut self) {
        self.positions.clear();
        (self.used, self.guess) = (0, 0);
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

    #[inline]
    fn look_up(&mut self, id: ColumnId, kind: ColumnKind) -> usize {
        if self.used > 0 && id <= self.highest {
            if self.columns[0].0 == id {
                return 0;
            }
            let unlisted = self.positions.len()..self.used;
            self.positions.extend(unlisted.map(|position| (self.columns[position].0, position)));
            if let Some(&position) = self.positions.get(&id) {
                return position;
            }
        } else {
            self.highest = id;
        }
        if self.used == self.columns.len() {
            self.columns.push((id, Cells { may_be_scaled: true, ..Cells::new(kind) }));
        }
        let (held, cells) = &mut self.columns[self.used];
        (*held, cells.kind) = (id, kind);
        cells.clear();
        self.used += 1;
        self.used - 1
    }

    pub fn cells_mut(&mut self) -> impl Iterator<Item = &mut Cells> {
        self.columns[..self.used].iter_mut().map(|(_, cells)| cells)
    }

    pub fn columns(&self) -> &[(ColumnId, Cells)] {
        &self.columns[..self.used]
    }
}
