//! Rows of a table, as the line protocol that saves exactly them.

use std::collections::HashMap;
use std::fmt::Write;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{Float64Type, Int64Type, TimestampNanosecondType, UInt64Type};
use windlass_base::ColumnKind;
use windlass_catalog::{Column, TableSchema};

/// A row may be wider than a line can be, so it takes another line after this many fields or bytes.
const FIELDS_PER_LINE: usize = 1000;
const BYTES_PER_LINE: usize = 1 << 20;

/// What a request begins with, since a byte-order mark there would be skipped, even as part of a name.
pub const START: &str = "\n";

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

fn escaped(text: &str, special: &str) -> String {
    let mut out = String::new();
    escape(&mut out, text, special);
    out
}

/// A request that gives a table these columns, by rows at time 0. `field` is any of its fields.
pub fn declaring(table: &TableSchema, columns: &[Column], field: &Column) -> String {
    let pair = |column: &Column| {
        let value = match column.kind {
            ColumnKind::Tag | ColumnKind::Float => "0",
            ColumnKind::Integer => "0i",
            ColumnKind::Unsigned => "0u",
            ColumnKind::Boolean => "false",
            ColumnKind::String => "\"\"",
        };
        format!("{}={value}", escaped(column.name, IN_NAME))
    };
    let table = escaped(&table.name, IN_TABLE);
    let line = |column: &Column| match column.kind {
        ColumnKind::Tag => format!("{table},{} {} 0\n", pair(column), pair(field)),
        _ => format!("{table} {} 0\n", pair(column)),
    };
    START.to_owned() + &String::from_iter(columns.iter().map(line))
}

/// A column with its name as a line has it.
type Named<'a> = (String, ColumnKind, &'a dyn Array);

/// A batch of `SELECT *` from a table.
pub struct Rows<'a> {
    table: String,
    tags: Vec<Named<'a>>,
    fields: Vec<Named<'a>>,
    times: &'a [i64],
}

impl<'a> Rows<'a> {
    pub fn new(table: &TableSchema, batch: &'a RecordBatch) -> Self {
        let by_name: HashMap<_, _> =
            batch.schema_ref().fields().iter().map(|it| it.name().as_str()).zip(batch.columns()).collect();
        let columns = table.columns().filter_map(|column| {
            let values = by_name.get(column.name).filter(|values| values.null_count() < values.len())?;
            Some((escaped(column.name, IN_NAME), column.kind, (*values).as_ref()))
        });
        let (tags, fields) = columns.partition(|(_, kind, _)| *kind == ColumnKind::Tag);
        let times = batch["time"].as_primitive::<TimestampNanosecondType>().values();
        Self { table: escaped(&table.name, IN_TABLE), tags, fields, times }
    }

    /// Returns how many lines the row took.
    pub fn append(&self, out: &mut String, row: usize) -> u64 {
        let (mut series, mut lines) = (self.table.clone(), 0);
        for (name, _, values) in self.tags.iter().filter(|(.., values)| values.is_valid(row)) {
            _ = write!(series, ",{name}=");
            escape(&mut series, values.as_string::<i32>().value(row), IN_NAME);
        }
        let mut present = self.fields.iter().filter(|(.., values)| values.is_valid(row)).peekable();
        while present.peek().is_some() {
            let start = out.len();
            out.push_str(&series);
            for (count, (name, kind, values)) in present.by_ref().take(FIELDS_PER_LINE).enumerate() {
                _ = write!(out, "{}{name}=", if count == 0 { ' ' } else { ',' });
                append_value(out, *kind, *values, row);
                if out.len() - start > BYTES_PER_LINE {
                    break;
                }
            }
            _ = writeln!(out, " {}", self.times[row]);
            lines += 1;
        }
        lines
    }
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
