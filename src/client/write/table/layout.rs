//! Finding the header and the delimiter of a CSV file, and the shape that each of its rows must then have.

use std::cmp::Reverse;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;

use super::number::is_number;
use super::records::{NOT_TEXT, Records};
use super::row::{Fate, Row};
use super::time::AnyOrder;
use super::{Args, Header, input};

pub const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be within this much of the file, and within this many lines. As many more show its rows.
const HEAD_BYTES: u64 = 2 << 20;
const HEAD_LINES: usize = 200;

#[derive(Clone)]
pub struct Layout {
    pub delimiter: u8,
    pub header: Row,
    pub time: Vec<usize>,
    /// The cells up to the header's last name.
    pub named: usize,
    /// The cells of a row. Some programs end each row with a delimiter and not the header, or the reverse.
    pub width: usize,
    /// How many lines that are not empty come before the header.
    pub preamble: usize,
    pub quotes_freely: bool,
}

impl Layout {
    /// The header is above the first row, which is the first line that has a time where an earlier one names the column.
    /// A title block has no rows.
    pub fn find(path: &Path, args: &Args) -> Result<Self> {
        let heads = DELIMITERS.map(|delimiter| head(path, args, delimiter));
        let heads = heads.into_iter().collect::<Result<Vec<_>>>()?;
        let (mut times, mut candidates) = (AnyOrder::new(args.precision()), Vec::new());
        for (delimiter, rows) in DELIMITERS.into_iter().zip(&heads) {
            for (preamble, header) in rows.iter().enumerate().take(HEAD_LINES) {
                let Some(time) = Header::time_columns(&names(header), &args.table.time) else { continue };
                let named = header.filled();
                let mut layout = Self {
                    delimiter,
                    header: header.clone(),
                    time,
                    named,
                    width: header.width(),
                    preamble,
                    quotes_freely: quotes_freely(rows),
                };
                let below: Vec<_> = rows[preamble + 1..]
                    .iter()
                    .filter(|row| named > 1 && layout.covers(row) && times.reads(&row.time(&layout.time)))
                    .collect();
                let count = |width| below.iter().filter(|row| row.width() == width).count();
                let widths = below.iter().map(|row| row.width()).chain([header.width()]);
                layout.width = widths.max_by_key(|&width| count(width)).unwrap_or(named);
                candidates.push((below, layout));
            }
        }
        let is_title = |(rows, block): &(Vec<_>, Self)| {
            let later = candidates.iter().map(|(_, table)| table.header.line);
            let Some(end) = later.filter(|&line| line > block.header.line).min() else { return false };
            let [row] = rows[..rows.partition_point(|row: &&Row| row.line < end)] else { return false };
            let mut tables = candidates.iter().filter(|(below, it)| below.len() > 1 && it.header.line >= end);
            tables.any(|(below, table)| block.is_title_of(table, below[0], row, row.line + 1 < end))
        };
        let tables = candidates.iter().filter(|candidate| !is_title(candidate));
        let tables = tables.map(|(below, layout)| (below.first().map_or(u64::MAX, |row| row.line), layout));
        let best = tables.min_by_key(|(first_row, layout)| {
            let names = layout.header.words().filter(|name| !name.is_empty()).count();
            // Where no row can be read, the wider line may well be one of them.
            let place = (*first_row == u64::MAX).then_some(layout.header.line);
            (*first_row, is_hashed(&layout.header), place, Reverse(names), layout.header.line)
        });
        let Some((_, layout)) = best else {
            let first = heads[0].first().context("the file is empty")?;
            let text = names(first).join(",");
            let is_foreign = text.contains('\0') || first.fate == Fate::Bad(NOT_TEXT.into());
            bail!(
                "no line near the top has a column {:?}: name it with --time{}. The file begins {text:.200}",
                args.table.time,
                match () {
                    () if is_foreign => ", or --encoding",
                    () if first.word(0).is_empty() => ", or pass --time '' if it has no name",
                    () => "",
                },
            )
        };
        if let Fate::Bad(reason) = &layout.header.fate {
            bail!("line {}: {reason}", layout.header.line);
        }
        Ok(layout.clone())
    }

    /// Whether this is a block such as `Date,Operator` over a wider table, and not an earlier table. Its one `row` may have a
    /// column of the table's besides the time only if that is text and the block stands apart.
    fn is_title_of(&self, table: &Self, first: &Row, row: &Row, stands_apart: bool) -> bool {
        let is_shared = |&at: &usize| !self.time.contains(&at) && table.has_name(self.header.word(at));
        let shared: Vec<_> = (0..self.named).filter(is_shared).collect();
        let is_like_a_reading =
            self.others(row).any(is_number) && self.spelling(row) == table.spelling(first);
        self.named < table.named
            && shared.iter().all(|&at| stands_apart && !is_number(row.word(at)))
            && (!is_like_a_reading || stands_apart && shared.is_empty())
    }

    /// The punctuation of a row's time.
    pub fn spelling(&self, row: &Row) -> String {
        row.time(&self.time).replace(char::is_alphanumeric, "")
    }

    /// The cells that are not empty, outside the columns of the time.
    pub fn others<'a>(&self, row: &'a Row) -> impl Iterator<Item = &'a str> {
        let others = (0..row.width()).filter(|at| !self.time.contains(at));
        others.map(|at| row.word(at)).filter(|word| !word.is_empty())
    }

    pub fn has_name(&self, word: &str) -> bool {
        !word.is_empty() && self.header.words().any(|name| name == word)
    }

    /// Whether the row has a cell for each name, and no value past the header.
    pub fn covers(&self, row: &Row) -> bool {
        row.width() >= self.named && (self.header.width()..row.width()).all(|at| row.word(at).is_empty())
    }

    /// A cell too many or too few may have moved the others into the wrong columns, even if the last is empty.
    pub fn fits(&self, row: &Row) -> bool {
        let ends_with_last_name = row.width() == self.named && !row.word(self.named - 1).is_empty();
        self.covers(row) && (row.width() == self.width || ends_with_last_name)
    }
}

pub fn names(header: &Row) -> Vec<String> {
    let name = |at| if header.word(at).is_empty() { "" } else { header.cell(at).0 };
    (0..header.width()).map(|at| name(at).into()).collect()
}

/// Whether a file has quotes that it could do without. Its writer then puts them round a missing value too.
pub fn quotes_freely(head: &[Row]) -> bool {
    head.iter().any(|row| row.has_spare_quotes)
}

pub fn is_hashed(row: &Row) -> bool {
    row.word(0).starts_with('#')
}

/// The first rows that are not empty, if this is the delimiter.
pub fn head(path: &Path, args: &Args, delimiter: u8) -> Result<Vec<Row>> {
    let input = input::open(path, &ProgressBar::hidden())?.take(HEAD_BYTES);
    let mut records = Records::new(input, args.table.encoding, delimiter);
    let (mut rows, mut row) = (Vec::new(), Row::default());
    while rows.len() < 2 * HEAD_LINES && records.next(&mut row, |_, _| true)? {
        rows.extend((!row.is_blank()).then(|| row.clone()));
    }
    Ok(rows)
}
