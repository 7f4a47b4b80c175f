//! Rows of a table, as the line protocol that saves exactly them.

use std::fmt::Write;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{Float64Type, Int64Type, TimestampNanosecondType, UInt64Type};
use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;

/// A row may be wider than a line can be, so it takes another line after this many fields or bytes.
const FIELDS_PER_LINE: usize = 1000;
const BYTES_PER_LINE: usize = 1 << 20;

const IN_TABLE: &str = ", \\";
const IN_NAME: &str = ", =\\";
const IN_STRING: &str = "\"\\";

fn escape(out: &mut String, text: &str, special: &str) {
    for character in text.chars() {
        if special.contains(character) {
            out.push('\\');
        }
        out.push(character);
    }
}

/// Appends the rows of `batch`, which is of `SELECT *` from `table`, and returns how many lines that took.
pub fn append(out: &mut String, table: &TableSchema, batch: &RecordBatch) -> u64 {
    let columns = table.columns().filter_map(|column| {
        let mut name = String::new();
        escape(&mut name, column.name, IN_NAME);
        Some((name, column.kind, batch.column_by_name(column.name)?))
    });
    let (tags, fields): (Vec<_>, Vec<_>) = columns.partition(|(_, kind, _)| *kind == ColumnKind::Tag);
    let (mut series, mut lines) = (String::new(), 0);
    for (row, time) in batch["time"].as_primitive::<TimestampNanosecondType>().values().iter().enumerate() {
        series.clear();
        escape(&mut series, &table.name, IN_TABLE);
        for (name, _, values) in tags.iter().filter(|(.., values)| values.is_valid(row)) {
            _ = write!(series, ",{name}=");
            escape(&mut series, values.as_string::<i32>().value(row), IN_NAME);
        }
        let mut present = fields.iter().filter(|(.., values)| values.is_valid(row)).peekable();
        while present.peek().is_some() {
            let start = out.len();
            out.push_str(&series);
            for (count, (name, kind, values)) in present.by_ref().take(FIELDS_PER_LINE).enumerate() {
                _ = write!(out, "{}{name}=", if count == 0 { ' ' } else { ',' });
                append_value(out, *kind, values, row);
                if out.len() - start > BYTES_PER_LINE {
                    break;
                }
            }
            _ = writeln!(out, " {time}");
            lines += 1;
        }
    }
    lines
}

fn append_value(out: &mut String, kind: ColumnKind, values: &dyn Array, row: usize) {
    _ = match kind {
        // The shortest text that reads back as the same number.
        ColumnKind::Float => write!(out, "{:?}", values.as_primitive::<Float64Type>().value(row)),
        ColumnKind::Integer => write!(out, "{}i", values.as_primitive::<Int64Type>().value(row)),
        ColumnKind::Unsigned => write!(out, "{}u", values.as_primitive::<UInt64Type>().value(row)),
        ColumnKind::Boolean => write!(out, "{}", values.as_boolean().value(row)),
        ColumnKind::String | ColumnKind::Tag => {
            out.push('"');
            escape(out, values.as_string::<i32>().value(row), IN_STRING);
            out.write_char('"')
        }
    };
}
