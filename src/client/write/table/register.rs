//! The rows of a CSV file for a table without time, where no time tells a row from another line.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;

use super::layout::{DELIMITERS, head, names};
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
}

impl<'a> Register<'a> {
    pub fn open(path: &'a Path, args: &'a Args) -> Result<Self> {
        let mut firsts = Vec::new();
        for delimiter in DELIMITERS.into_iter().rev() {
            firsts.extend(head(path, args, delimiter)?.into_iter().next().map(|first| (delimiter, first)));
        }
        let (delimiter, first) =
            firsts.into_iter().max_by_key(|(_, first)| first.width()).context("the file is empty")?;
        check_shape(&first, first.width())?;
        let header = Header {
            kinds: vec![None; first.width()],
            names: names(&first),
            has_semicolons: delimiter == b';',
            preamble: 0,
        };
        Ok(Self { path, args, delimiter, header, header_line: first.line })
    }

    /// Two stray quotes can enclose whole rows. The lines of both are then rows by themselves, and alike in some column.
    fn is_one_row(&self, row: &Row, text: &[u8]) -> bool {
        let width = self.header.names.len();
        let are_rows = |[first, last]: [Row; 2]| {
            let are_alike =
                |at| first.agrees_with(&last, at) || are_of_one_series(first.word(at), last.word(at));
            first.width() == width && last.width() == width && (0..width).any(are_alike)
        };
        row.width() == width && !outer_lines(text, self.delimiter).is_some_and(are_rows)
    }

    /// A key may begin with `#`, but hardly with a blank after that. In a file of one column, it may equal its name.
    fn is_comment(&self, row: &Row) -> bool {
        let names = &self.header.names;
        let is_header = names.len() > 1
            && row.width() == names.len()
            && row.words().zip(names).all(|(word, name)| word.eq_ignore_ascii_case(name.trim()));
        is_header || !row.starts_quoted && row.word(0).starts_with("# ") && !row.has_line_break()
    }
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
            if self.is_comment(&row) {
                row.fate = Fate::Comment;
            }
            if row.line > self.header_line && !row.is_blank() && visit(&row).is_break() {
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
