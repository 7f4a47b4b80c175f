//! One row of a file, as its reader hands it over.

use std::borrow::Cow;

use super::number::is_number;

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
    /// Its first cell has quotes, so it is no comment.
    pub starts_quoted: bool,
    /// A cell has quotes that it could do without.
    pub has_spare_quotes: bool,
    text: String,
    /// Where in `text` each cell ends.
    cells: Vec<(usize, Form)>,
}

impl Row {
    pub fn begin(&mut self, line: u64) {
        (self.line, self.fate) = (line, Fate::Data);
        (self.starts_quoted, self.has_spare_quotes) = (false, false);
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
        (self.starts_quoted, self.has_spare_quotes) = (other.starts_quoted, other.has_spare_quotes);
        self.text.shrink_to(4 * other.text.len());
        self.text.push_str(&other.text);
        self.cells.extend(&other.cells);
    }

    /// Keeps its first cells.
    pub fn truncate(&mut self, width: usize) {
        self.cells.truncate(width);
        self.text.truncate(self.cells.last().map_or(0, |&(end, _)| end));
    }

    pub fn width(&self) -> usize {
        self.cells.len()
    }

    /// How many cells it has, up to the last that is not empty.
    pub fn filled(&self) -> usize {
        (0..self.width()).rfind(|&at| !self.word(at).is_empty()).map_or(0, |at| at + 1)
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

    /// Whether both have a number in this column, or the same text.
    pub fn agrees_with(&self, other: &Self, column: usize) -> bool {
        let (one, other) = (self.word(column), other.word(column));
        !one.is_empty() && one == other || is_number(one) && is_number(other)
    }

    /// Takes each empty text for no value.
    pub fn drop_empty_texts(&mut self) {
        let mut start = 0;
        for (end, form) in &mut self.cells {
            if std::mem::replace(&mut start, *end) == *end {
                *form = Form::Null;
            }
        }
    }

    pub fn has_line_break(&self) -> bool {
        self.text.contains(['\r', '\n'])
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
