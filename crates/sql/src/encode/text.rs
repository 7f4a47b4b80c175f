//! CSV and aligned tables. Arrow's writers for both build a string for every value; these append to one buffer.

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::datatypes::Schema;
use arrow::util::display::{ArrayFormatter, FormatOptions};

use super::time::Times;
use crate::Result;

/// The values of one column as text. NULL is empty.
enum Cells<'a> {
    Times(&'a ArrayRef, Times<'a>),
    Other(ArrayFormatter<'a>),
}

impl<'a> Cells<'a> {
    fn of(batch: &'a RecordBatch) -> Result<Vec<Self>> {
        let cells = |column| match Times::of(column as &ArrayRef) {
            Some(times) => Ok(Self::Times(column, times)),
            None => Ok(Self::Other(ArrayFormatter::try_new(column, &FormatOptions::new())?)),
        };
        batch.columns().iter().map(cells).collect()
    }

    fn write(&mut self, row: usize, out: &mut String) -> Result<()> {
        match self {
            Self::Times(column, _) if column.is_null(row) => {}
            Self::Times(_, times) => times.write(row, |part| out.push_str(part)),
            Self::Other(values) => values.value(row).write(out)?,
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub(super) struct Csv {
    pub for_spreadsheet: bool,
}

impl Csv {
    pub fn header(self, schema: &Schema) -> String {
        // Without the byte-order mark, Excel takes the file for the local code page.
        let mut out = String::from(if self.for_spreadsheet { "\u{feff}" } else { "" });
        for (index, field) in schema.fields().iter().enumerate() {
            let start = out.len();
            out.push_str(field.name());
            end_csv_cell(&mut out, start, self.for_spreadsheet, index, schema.fields().len());
        }
        out
    }

    pub fn rows(self, batch: &RecordBatch, out: &mut String) -> Result<()> {
        let mut columns = Cells::of(batch)?;
        let is_guarded = |column: &ArrayRef| self.for_spreadsheet && !column.data_type().is_numeric();
        let guarded: Vec<_> = batch.columns().iter().map(is_guarded).collect();
        for row in 0..batch.num_rows() {
            for (index, cells) in columns.iter_mut().enumerate() {
                let start = out.len();
                cells.write(row, out)?;
                end_csv_cell(out, start, guarded[index], index, batch.num_columns());
            }
        }
        Ok(())
    }
}

/// Quotes the cell that begins at `start` if it needs it. A lone empty cell does, or its line would be blank.
fn end_csv_cell(out: &mut String, start: usize, guard: bool, index: usize, columns: usize) {
    if guard {
        keep_as_text(out, start);
    }
    let cell = &out[start..];
    let is_special =
        |byte| matches!(byte, b',' | b'"' | b'\n' | b'\r') || guard && matches!(byte, b';' | b'\t');
    if cell.bytes().any(is_special) || cell.is_empty() && columns == 1 {
        let quoted = format!("\"{}\"", cell.replace('"', "\"\""));
        out.replace_range(start.., &quoted);
    }
    out.push(if index + 1 == columns { '\n' } else { ',' });
}

/// Puts an apostrophe before what a spreadsheet would run. One that splits lines at semicolons or tabs does not see
/// our quotes, so a formula after one of those, or after a line break, gets the apostrophe too.
fn keep_as_text(out: &mut String, start: usize) {
    const STARTS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
    let is_formula =
        |text: &str| text.trim_start_matches(|it: char| it.is_whitespace() || it == '"').starts_with(STARTS);
    if out[start..].contains(STARTS) {
        let cell = out.split_off(start);
        for (index, piece) in cell.split_inclusive([';', '\t', '\n', '\r']).enumerate() {
            out.extend(is_formula(if index == 0 { &cell } else { piece }).then_some('\''));
            out.push_str(piece);
        }
    }
}

/// The cells of a table, row by row from its header, while its widths are being found.
pub(super) struct Table {
    text: String,
    /// Where each cell ends in `text`.
    cells: Vec<usize>,
    widths: Vec<usize>,
}

impl Table {
    /// A value is padded to at most this many characters, so that one long string does not swell every row.
    const MAX_WIDTH: usize = 400;

    pub fn new(schema: &Schema) -> Self {
        let mut table =
            Self { text: String::new(), cells: Vec::new(), widths: vec![0; schema.fields().len()] };
        for (index, field) in schema.fields().iter().enumerate() {
            table.text.push_str(field.name());
            table.end_cell(index);
        }
        table
    }

    pub fn rows(&self) -> usize {
        (self.cells.len() / self.widths.len().max(1)).saturating_sub(1)
    }

    pub fn bytes(&self) -> usize {
        self.text.len() + size_of_val(&self.cells[..])
    }

    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        let mut columns = Cells::of(batch)?;
        for row in 0..batch.num_rows() {
            for (index, cells) in columns.iter_mut().enumerate() {
                cells.write(row, &mut self.text)?;
                self.end_cell(index);
            }
        }
        Ok(())
    }

    fn end_cell(&mut self, column: usize) {
        let cell = &self.text[self.cells.last().map_or(0, |&end| end)..];
        let width = match cell.contains('\n') {
            true => cell.lines().map(|line| line.chars().count()).max().unwrap_or(0),
            false => cell.chars().count(),
        };
        self.widths[column] = self.widths[column].max(width.min(Self::MAX_WIDTH));
        self.cells.push(self.text.len());
    }

    pub fn print(&self) -> Vec<u8> {
        let rule =
            self.widths.iter().map(|width| format!("+{}", "-".repeat(width + 2))).collect::<String>() + "+\n";
        let (mut out, mut start, mut cells) = (rule.clone().into_bytes(), 0, Vec::new());
        for (number, row) in self.cells.chunks(self.widths.len().max(1)).enumerate() {
            cells.clear();
            cells.extend(row.iter().map(|&end| Some(&self.text[std::mem::replace(&mut start, end)..end])));
            while cells.iter().any(Option::is_some) {
                self.print_line(&mut cells, &mut out);
            }
            if number == 0 {
                out.extend_from_slice(rule.as_bytes());
            }
        }
        out.extend_from_slice(rule.as_bytes());
        out
    }

    /// Prints the first line of each cell, and leaves the rest.
    fn print_line(&self, cells: &mut [Option<&str>], out: &mut Vec<u8>) {
        for (cell, width) in cells.iter_mut().zip(&self.widths) {
            let whole = cell.unwrap_or("");
            let (line, rest) =
                whole.split_once('\n').map_or((whole, None), |(line, rest)| (line, Some(rest)));
            *cell = rest;
            out.extend_from_slice(b"| ");
            out.extend_from_slice(line.as_bytes());
            out.resize(out.len() + 1 + width.saturating_sub(line.chars().count()), b' ');
        }
        out.extend_from_slice(b"|\n");
    }
}
