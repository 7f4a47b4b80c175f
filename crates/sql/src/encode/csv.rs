//! CSV. Arrow's writer does not serve, since it cannot be told to quote a text for the blanks at its ends.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, StringArray};
use arrow::datatypes::Schema;

use super::text::Cells;
use crate::Result;

/// Some spreadsheets split lines at these too.
const OTHER_SEPARATORS: [char; 2] = [';', '\t'];

#[derive(Clone, Copy)]
pub(super) struct Csv {
    pub for_spreadsheet: bool,
}

impl Csv {
    pub fn header(self, schema: &Schema) -> Result<Vec<u8>> {
        // Without the byte-order mark, Excel takes the file for the local code page.
        let mut out = Vec::from(if self.for_spreadsheet { "\u{feff}" } else { "" });
        let names =
            schema.fields().iter().map(|field| Arc::new(StringArray::from(vec![field.name().as_str()])) as _);
        self.rows(&names.collect::<Vec<_>>(), &mut out)?;
        Ok(out)
    }

    pub fn rows(self, columns: &[ArrayRef], out: &mut Vec<u8>) -> Result<()> {
        let mut cells = columns.iter().map(Cells::of).collect::<Result<Vec<_>>>()?;
        let nulls = Vec::from_iter(columns.iter().map(|column| column.logical_nulls()));
        let (quotes_all, mut cell) = (self.for_spreadsheet && has_other_separator(columns)?, String::new());
        for row in 0..columns.first().map_or(0, |column| column.len()) {
            for (at, (cells, column)) in cells.iter_mut().zip(columns).enumerate() {
                cell.clear();
                cells.write(row, &mut cell)?;
                let is_text = !column.data_type().is_numeric();
                if self.for_spreadsheet && is_text {
                    cell = kept_as_text(cell);
                }
                let is_quoted = match nulls[at].as_ref().is_some_and(|nulls| nulls.is_null(row)) {
                    // An empty line would be no row.
                    true => columns.len() == 1,
                    false => is_text && (quotes_all || needs_quotes(&cell, b',')),
                };
                if is_quoted {
                    cell = format!("\"{}\"", cell.replace('"', "\"\""));
                }
                out.extend_from_slice(cell.as_bytes());
                out.push(if at + 1 < columns.len() { b',' } else { b'\n' });
            }
        }
        Ok(())
    }
}

/// Whether a cell without quotes would be read as another text, as no value, or as the start of a comment.
pub(super) fn needs_quotes(text: &str, delimiter: u8) -> bool {
    text.is_empty()
        || text.trim().len() < text.len()
        || text.starts_with('\u{feff}')
        || text.starts_with("# ")
        || text.bytes().any(|byte| matches!(byte, b'"' | b'\r' | b'\n') || byte == delimiter)
}

fn has_other_separator(columns: &[ArrayRef]) -> Result<bool> {
    let mut cell = String::new();
    for column in columns.iter().filter(|column| !column.data_type().is_numeric()) {
        let mut cells = Cells::of(column)?;
        for row in 0..column.len() {
            cell.clear();
            cells.write(row, &mut cell)?;
            if cell.contains(OTHER_SEPARATORS) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Puts an apostrophe before what a spreadsheet would run. One that splits lines at semicolons or tabs does not see
/// our quotes, so a formula after one of those, or after a line break, gets the apostrophe too.
fn kept_as_text(cell: String) -> String {
    const STARTS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
    let is_formula =
        |text: &str| text.trim_start_matches(|it: char| it.is_whitespace() || it == '"').starts_with(STARTS);
    let mut out = String::with_capacity(cell.len());
    for (index, piece) in cell.split_inclusive([';', '\t', '\n', '\r']).enumerate() {
        out.extend(is_formula(if index == 0 { &cell } else { piece }).then_some('\''));
        out.push_str(piece);
    }
    out
}
