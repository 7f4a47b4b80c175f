//! Aligned tables. Arrow's printer builds a string for every value; this appends to one buffer.

use arrow::array::{Array, ArrayRef, AsArray, Decimal256Array, RecordBatch};
use arrow::datatypes::Schema;
use arrow::json::writer::Encoder;
use arrow::util::display::{ArrayFormatter, FormatOptions, array_value_to_string};

use super::time::Times;
use crate::Result;
use crate::numeric::{NUMERIC, is_in, shown, text};

/// The values of one column as text. NULL is empty.
pub(super) enum Cells<'a> {
    Times(&'a ArrayRef, Times<'a>),
    Numerics(&'a Decimal256Array),
    /// Lists or structs with `NUMERIC`s in them, which have become text.
    Shown(ArrayRef),
    Other(ArrayFormatter<'a>),
}

impl<'a> Cells<'a> {
    pub fn of(column: &'a ArrayRef) -> Result<Self> {
        Ok(match Times::of(column) {
            Some(times) => Self::Times(column, times),
            None if *column.data_type() == NUMERIC => Self::Numerics(column.as_primitive()),
            None if is_in(column.data_type()) => Self::Shown(shown(column)),
            None => Self::Other(ArrayFormatter::try_new(column, &FormatOptions::new())?),
        })
    }

    pub fn write(&mut self, row: usize, out: &mut String) -> Result<()> {
        match self {
            Self::Times(column, _) if column.is_null(row) => {}
            Self::Times(_, times) => times.write(row, |part| out.push_str(part)),
            Self::Numerics(column) => out.extend(column.is_valid(row).then(|| text(column.value(row)))),
            Self::Shown(values) => out.push_str(&array_value_to_string(values, row)?),
            Self::Other(values) => values.value(row).write(out)?,
        }
        Ok(())
    }
}

/// For JSON.
pub(super) struct Numerics<'a>(pub &'a Decimal256Array);

impl Encoder for Numerics<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.extend_from_slice(text(self.0.value(row)).as_bytes());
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
        let mut columns = batch.columns().iter().map(Cells::of).collect::<Result<Vec<_>>>()?;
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
