//! CSV, by Arrow's writer. That refuses lists and structs, so those are made text first, as are guarded cells.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::csv::{QuoteStyle, WriterBuilder};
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
        if columns.is_empty() {
            return Ok(());
        }
        let columns = columns.iter().map(|column| Ok(("", self.writable(column)?)));
        let batch = RecordBatch::try_from_iter(columns.collect::<Result<Vec<_>>>()?)?;
        let mut texts = batch.columns().iter().filter_map(AsArray::as_string_opt::<i32>).flatten().flatten();
        let quotes = match self.for_spreadsheet && texts.any(|text| text.contains(OTHER_SEPARATORS)) {
            true => QuoteStyle::NonNumeric,
            false => QuoteStyle::Necessary,
        };
        Ok(WriterBuilder::new().with_header(false).with_quote_style(quotes).build(out).write(&batch)?)
    }

    fn writable(self, column: &ArrayRef) -> Result<ArrayRef> {
        let kind = column.data_type();
        let is_guarded = self.for_spreadsheet && !kind.is_numeric();
        if !is_guarded && !kind.is_nested() {
            return Ok(column.clone());
        }
        let mut cells = Cells::of(column)?;
        let text = |row| {
            let mut cell = String::new();
            cells.write(row, &mut cell)?;
            Ok(Some(if is_guarded { kept_as_text(cell) } else { cell }))
        };
        Ok(Arc::new((0..column.len()).map(text).collect::<Result<StringArray>>()?))
    }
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
