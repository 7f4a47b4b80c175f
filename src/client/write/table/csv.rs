//! The rows of a CSV file, each told to be data, a comment or bad by its layout.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::OnceLock;

use anyhow::Result;
use indicatif::ProgressBar;

use super::later::Around;
use super::layout::{Layout, is_hashed, names};
use super::notation::Census;
use super::records::{NOT_TEXT, Records, outer_lines};
use super::row::{Fate, Row};
use super::time::AnyOrder;
use super::{Args, Header, Known, Sheet, Visitor, input};

const OTHER_HEADER: &str = "a header with other columns: load its rows as a file of their own";

pub struct Csv<'a> {
    path: &'a Path,
    args: &'a Args,
    layout: Layout,
    header: Header,
    /// The doubtful lines that are taken for headers. Few files have any, so these are found when one is met.
    later_headers: OnceLock<BTreeSet<u64>>,
}

/// What a line is by its own words.
#[derive(Clone, Copy)]
enum Line {
    /// It has a time.
    Row,
    /// The header again.
    Repeat,
    /// It has the shape of a header, and what the columns hold must decide.
    Doubtful {
        has_had_rows: bool,
    },
    Other,
}

impl<'a> Csv<'a> {
    pub fn open(path: &'a Path, args: &'a Args, known: &Known) -> Result<Self> {
        let layout = Layout::find(path, args)?;
        let written = names(&layout.header);
        // Blanks in quotes make no second column beside one that the table has without them.
        let as_known = |name: &String| {
            let bare = name.trim().to_owned();
            let is_meant = known.contains_key(&bare) && !known.contains_key(name) && !written.contains(&bare);
            if is_meant { bare } else { name.clone() }
        };
        let header = Header {
            kinds: vec![None; layout.header.width()],
            names: written.iter().map(as_known).collect(),
            has_semicolons: layout.delimiter == b';',
            preamble: layout.preamble,
        };
        Ok(Self { path, args, layout, header, later_headers: OnceLock::new() })
    }

    /// Two stray quotes can enclose whole rows, and so make good CSV. But lines of text may start with dates too, so
    /// the lines of both quotes must be rows by themselves, spell their times alike, and agree in some other column.
    fn is_one_row(&self, row: &Row, text: &[u8], times: &mut AnyOrder) -> bool {
        let layout = &self.layout;
        let Some([first, last]) = outer_lines(text, layout.delimiter) else { return layout.fits(row) };
        let agree = |at: usize| !layout.time.contains(&at) && first.agrees_with(&last, at);
        let are_rows =
            [&first, &last].iter().all(|line| layout.fits(line) && times.reads(&line.time(&layout.time)));
        layout.fits(row)
            && !(are_rows
                && layout.spelling(&first) == layout.spelling(&last)
                && (0..first.width()).any(agree))
    }

    /// Whether a line without a time is a comment, and not a row in which a spreadsheet put `#REF!` or the like for it.
    fn is_comment(&self, row: &Row) -> bool {
        let is_error = |word: &str| {
            let is_shouted = !word.contains(|letter: char| letter.is_lowercase() || letter == ' ');
            word.starts_with('#') && is_shouted && word.ends_with(['!', '?'])
                || word == "#N/A"
                || word.len() > 2 && word.bytes().all(|byte| byte == b'#')
        };
        let has_lost_time = self.layout.fits(row)
            && self.layout.time.iter().any(|&at| is_error(row.word(at)))
            && row.words().skip(1).any(|word| !word.is_empty());
        is_hashed(row) && !has_lost_time && row.fate != Fate::Bad(NOT_TEXT.into())
    }

    /// Reads what follows the header. The fates take no doubtful line for a header.
    fn lines(
        &self,
        progress: &ProgressBar,
        mut visit: impl FnMut(&mut Row, Line) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let (layout, input) = (&self.layout, input::open(self.path, progress)?);
        let mut records = Records::new(input, self.args.table.encoding, layout.delimiter);
        let (mut row, mut times) = (Row::default(), AnyOrder::new(self.args.precision()));
        while row.line < layout.header.line && records.next(&mut row, |_, _| true)? {}
        // Why rows are bad, while they are under another header.
        let (mut other_header, mut has_had_rows) = (None, false);
        while records.next(&mut row, |row, text| self.is_one_row(row, text, &mut times))? {
            if layout.quotes_freely {
                row.drop_empty_texts();
            }
            let mut line = Line::Other;
            if row.is_blank() {
                continue;
            } else if times.reads(&row.time(&layout.time)) {
                (line, has_had_rows) = (Line::Row, true);
            } else if layout.is_repeated_by(&row) {
                (line, row.fate, other_header, has_had_rows) = (Line::Repeat, Fate::Comment, None, false);
            } else if layout.is_replaced_by(&row, has_had_rows) {
                other_header = Some(format!("line {} is {OTHER_HEADER}", row.line));
            } else if self.is_comment(&row) {
                row.fate = Fate::Comment;
            } else if !self.args.table.one_header && layout.may_be_replaced_by(&row, has_had_rows) {
                line = Line::Doubtful { has_had_rows };
            }
            if let (Fate::Data, Some(reason)) = (&row.fate, &other_header) {
                row.fate = Fate::Bad(reason.clone().into());
            } else if row.fate == Fate::Data && !layout.fits(&row) {
                let reason = format!("the row has {} cells, and should have {}", row.width(), layout.width);
                row.fate = Fate::Bad(reason.into());
            }
            if visit(&mut row, line)?.is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Reads the file to learn what its columns hold, and again up to the last doubtful line, to judge each.
    fn find_later_headers(&self) -> Result<BTreeSet<u64>> {
        let (layout, mut scratch) = (&self.layout, Default::default());
        let mut count = |columns: &mut [Census], row: &Row| {
            for (at, census) in columns.iter_mut().enumerate().filter(|_| row.fate == Fate::Data) {
                census.add(row.word(at), &mut scratch);
            }
        };
        let mut above = vec![Census::default(); layout.named];
        let (mut whole, mut last_doubtful) = (above.clone(), 0);
        self.lines(&ProgressBar::hidden(), |row, line| {
            match line {
                Line::Row => count(&mut whole, row),
                Line::Doubtful { .. } => last_doubtful = row.line,
                Line::Repeat | Line::Other => {}
            }
            Ok(ControlFlow::Continue(()))
        })?;
        // Of several such lines between two rows, the first that cannot be a row decides.
        let (mut headers, mut is_decided) = (BTreeSet::new(), false);
        self.lines(&ProgressBar::hidden(), |row, line| {
            match line {
                Line::Doubtful { has_had_rows } if !is_decided => {
                    let around = Around { above: &above, whole: &whole };
                    is_decided = !layout.may_be_a_row(row, &around);
                    headers.extend(layout.is_header(row, has_had_rows, &around).then_some(row.line));
                }
                Line::Row => {
                    count(&mut above, row);
                    is_decided = false;
                }
                Line::Repeat => is_decided = false,
                Line::Doubtful { .. } | Line::Other => {}
            }
            Ok(if row.line < last_doubtful { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        Ok(headers)
    }

    fn is_later_header(&self, line: u64) -> Result<bool> {
        if self.later_headers.get().is_none() {
            _ = self.later_headers.set(self.find_later_headers()?);
        }
        Ok(self.later_headers.get().is_some_and(|lines| lines.contains(&line)))
    }
}

fn in_doubt(line: u64) -> String {
    format!("line {line} may be {OTHER_HEADER}, or pass --one-header if it is units or a note")
}

impl Sheet for Csv<'_> {
    fn header(&self) -> &Header {
        &self.header
    }

    fn rows(&self, progress: &ProgressBar, visit: Visitor) -> Result<()> {
        let mut under = None;
        self.lines(progress, |row, line| {
            match (line, under) {
                (Line::Repeat, _) => under = None,
                (Line::Doubtful { .. }, None) if self.is_later_header(row.line)? => under = Some(row.line),
                (Line::Row, Some(header)) if row.fate == Fate::Data => {
                    row.fate = Fate::Bad(in_doubt(header).into())
                }
                _ => {}
            }
            Ok(visit(row))
        })
    }
}
