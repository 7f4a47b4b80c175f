//! The rows of a CSV file for a table without time, where no time tells a row from another line.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;

use super::layout::{DELIMITERS, head, names, quotes_freely};
use super::records::{Records, outer_lines};
use super::row::{Fate, Row};
use super::{Args, Header, Sheet, Visitor, input};

/// A CSV file whose first line is its header.
pub struct Register<'a> {
    path: &'a Path,
    args: &'a Args,
    delimiter: u8,
    header: Header,
    header_line: u64,
    /// The cells of a row. Some programs end each with a delimiter, so there may be more than names.
    width: usize,
    quotes_freely: bool,
}

impl<'a> Register<'a> {
    pub fn open(path: &'a Path, args: &'a Args) -> Result<Self> {
        let mut firsts = Vec::new();
        for delimiter in DELIMITERS.into_iter().rev() {
            firsts.extend(head(path, args, delimiter)?.into_iter().next().map(|first| (delimiter, first)));
        }
        let (delimiter, mut first) =
            firsts.into_iter().max_by_key(|(_, first)| first.width()).context("the file is empty")?;
        check_shape(&first, first.width())?;
        // Only the header can show it. In a row, an empty last cell may have been pushed there by a stray delimiter.
        let width = first.width();
        first.truncate(first.filled());
        let header = Header {
            kinds: vec![None; first.width()],
            names: names(&first),
            has_semicolons: delimiter == b';',
            preamble: 0,
        };
        let quotes_freely = quotes_freely(&head(path, args, delimiter)?);
        Ok(Self { path, args, delimiter, header, header_line: first.line, width, quotes_freely })
    }

    /// Two stray quotes can enclose whole rows. The lines of both are then rows by themselves, and alike in some column.
    fn is_one_row(&self, row: &Row, text: &[u8]) -> bool {
        let width = if row.width() == self.width { self.width } else { self.header.names.len() };
        let are_rows = |[first, last]: [Row; 2]| {
            let are_alike =
                |at| first.agrees_with(&last, at) || are_of_one_series(first.word(at), last.word(at));
            first.width() == width && last.width() == width && (0..width).any(are_alike)
        };
        row.width() == width
            && (self.is_prose(row, text) || !outer_lines(text, self.delimiter).is_some_and(are_rows))
    }

    /// Whether a blank follows each delimiter within the quotes, as in an address, and none that before them.
    fn is_prose(&self, row: &Row, text: &[u8]) -> bool {
        let mut after_each =
            row.words().flat_map(|cell| cell.split(char::from(self.delimiter)).skip(1)).peekable();
        after_each.peek().is_some()
            && after_each.all(|rest| rest.starts_with(' '))
            && !text.windows(3).any(|it| it == [self.delimiter, b' ', b'"'])
    }

    /// In a file of one column, a key may equal its name.
    fn is_header(&self, row: &Row) -> bool {
        let names = &self.header.names;
        names.len() > 1
            && row.width() == names.len()
            && row.words().zip(names).all(|(word, name)| word.eq_ignore_ascii_case(name.trim()))
    }
}

/// A name may well be `#12` or `# 1 pump`.
fn begins_as_comment(row: &Row) -> bool {
    !row.starts_quoted && row.word(0).strip_prefix("# ").is_some_and(|it| !it.starts_with(char::is_numeric))
}

/// Whether they differ only in their digits, as `WT1` and `WT12` do.
fn are_of_one_series(one: &str, other: &str) -> bool {
    let stem = |word: &str| word.replace(|it: char| it.is_ascii_digit(), "");
    !stem(one).is_empty() && stem(one) == stem(other)
}

impl Sheet for Register<'_> {
    fn header(&self) -> &Header {
        &self.header
    }

    fn rows(&self, progress: &ProgressBar, visit: Visitor) -> Result<()> {
        let mut records =
            Records::new(input::open(self.path, progress)?, self.args.table.encoding, self.delimiter);
        let mut row = Row::default();
        while records.next(&mut row, |row, text| self.is_one_row(row, text))? {
            if row.width() == self.width && row.filled() <= self.header.names.len() {
                row.truncate(self.header.names.len());
            }
            if self.is_header(&row)
                || begins_as_comment(&row) && row.width() == 1 && self.header.names.len() > 1
            {
                row.fate = Fate::Comment;
            } else if begins_as_comment(&row) {
                row.fate =
                    Fate::Bad("it may be a comment or a row: remove it, or quote its first cell".into());
            } else if self.quotes_freely {
                row.drop_empty_texts();
            }
            // Quotes that a file uses sparingly make a value of a blank.
            let is_row = !row.is_blank() || row.starts_quoted && !self.quotes_freely;
            if row.line > self.header_line && is_row && visit(&row).is_break() {
                break;
            }
        }
        Ok(())
    }
}

pub fn check_shape(row: &Row, width: usize) -> Result<()> {
    if let Fate::Bad(reason) = &row.fate {
        bail!("line {}: {reason}", row.line);
    }
    ensure!(
        row.width() == width,
        "line {}: the row has {} cells, and should have {width}",
        row.line,
        row.width()
    );
    Ok(())
}
