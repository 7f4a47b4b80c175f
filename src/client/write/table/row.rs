//! One row of a file, as its reader hands it over.

use std::borrow::Cow;

/// What the file itself says that a cell is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Form {
    Null,
    /// Whoever wants a number of it must know how the file spells numbers.
    Text,
    /// An integer or a decimal, whose text has all of its digits and no mark but the point.
    Exact,
    Float(f64),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Fate {
    #[default]
    Data,
    /// A comment, or a repeat of the header.
    Comment,
    Bad(Cow<'static, str>),
}

#[derive(Clone, Default)]
pub struct Row {
    /// The line on which it begins or, in Parquet, its number.
    pub line: u64,
    pub fate: Fate,
    text: String,
    /// Where in `text` each cell ends.
    cells: Vec<(usize, Form)>,
}

impl Row {
    pub fn begin(&mut self, line: u64) {
        (self.line, self.fate) = (line, Fate::Data);
        self.text.clear();
        self.cells.clear();
    }

    pub fn push(&mut self, text: &str, form: Form) {
        self.text.push_str(text);
        self.cells.push((self.text.len(), form));
    }

    /// Becomes `other`, in the memory that it has unless a long row would leave that here for good.
    pub fn copy(&mut self, other: &Self) {
        self.begin(other.line);
        self.fate.clone_from(&other.fate);
        self.text.shrink_to(4 * other.text.len());
        self.text.push_str(&other.text);
        self.cells.extend(&other.cells);
    }

    pub fn width(&self) -> usize {
        self.cells.len()
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.text.len() + size_of_val(&self.cells[..])
    }

    /// Those past its end are null.
    #[inline]
    pub fn cell(&self, index: usize) -> (&str, Form) {
        let Some(&(end, form)) = self.cells.get(index) else { return ("", Form::Null) };
        (&self.text[index.checked_sub(1).map_or(0, |before| self.cells[before].0)..end], form)
    }

    /// A cell that is wanted as a name, a time or a number, of which blanks are no part.
    #[inline]
    pub fn word(&self, index: usize) -> &str {
        self.cell(index).0.trim()
    }

    pub fn words(&self) -> impl Iterator<Item = &str> {
        (0..self.width()).map(|index| self.word(index))
    }

    pub fn is_blank(&self) -> bool {
        self.text.trim_start().is_empty()
    }

    /// The text of its time. Empty if a part is, since a date alone would pass for midnight.
    pub fn time(&self, columns: &[usize]) -> Cow<'_, str> {
        match columns {
            [only] => self.word(*only).into(),
            _ if columns.iter().any(|&index| self.word(index).is_empty()) => "".into(),
            _ => columns.iter().map(|&index| self.word(index)).collect::<Vec<_>>().join(" ").into(),
        }
    }
}
