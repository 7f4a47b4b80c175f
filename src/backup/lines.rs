//! Rows of a table, as the line protocol that saves exactly them.

use std::io::Write;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{Float64Type, Int64Type, TimestampNanosecondType, UInt64Type};
use windlass_base::ColumnKind;
use windlass_catalog::{Column, TableSchema};
use windlass_line::spell::{self, Unspellable};

/// A row may be wider than a line can be, so it takes another line after this many fields or bytes.
const FIELDS_PER_LINE: usize = 1000;
const BYTES_PER_LINE: usize = 1 << 20;

type Spelt<T> = Result<T, Unspellable>;

fn spelt(spell: fn(&str, &mut Vec<u8>) -> Spelt<()>, text: &str) -> Spelt<Vec<u8>> {
    let mut out = Vec::new();
    spell(text, &mut out).map(|()| out)
}

/// A request that gives a table these columns, by rows at time 0. `field` is any of its fields.
pub fn declaring(table: &TableSchema, columns: &[Column], field: &Column) -> Spelt<Vec<u8>> {
    let mut out = Vec::new();
    for column in columns {
        spell::table(&table.name, &mut out)?;
        let field = match column.kind {
            ColumnKind::Tag => spell::tag(column.name, "0", &mut out).map(|()| field)?,
            _ => column,
        };
        let value = match field.kind {
            ColumnKind::Tag | ColumnKind::Float => "0",
            ColumnKind::Integer => "0i",
            ColumnKind::Unsigned => "0u",
            ColumnKind::Boolean => "false",
            ColumnKind::String => "\"\"",
        };
        out.push(b' ');
        spell::name(field.name, &mut out)?;
        _ = writeln!(out, "={value} 0");
    }
    Ok(out)
}

/// A column with its name as a line has it.
type Named<'a> = (Vec<u8>, ColumnKind, &'a dyn Array);

/// A batch with the time, the tags and some fields of a table.
pub struct Rows<'a> {
    table: Vec<u8>,
    tags: Vec<Named<'a>>,
    fields: Vec<Named<'a>>,
    times: &'a [i64],
}

impl<'a> Rows<'a> {
    pub fn new(table: &TableSchema, batch: &'a RecordBatch) -> Spelt<Self> {
        let columns =
            batch.schema_ref().fields().iter().zip(batch.columns()).filter_map(|(field, values)| {
                let column = table.column(field.name()).filter(|_| values.null_count() < values.len())?;
                Some(spelt(spell::name, column.name).map(|name| (name, column.kind, values.as_ref())))
            });
        let columns: Vec<_> = columns.collect::<Spelt<_>>()?;
        let (tags, fields) = columns.into_iter().partition(|(_, kind, _)| *kind == ColumnKind::Tag);
        let times = batch["time"].as_primitive::<TimestampNanosecondType>().values();
        Ok(Self { table: spelt(spell::table, &table.name)?, tags, fields, times })
    }

    /// Appends the next line of a row, whose fields before `first` have theirs. Returns false if none was left.
    pub fn append(&self, out: &mut Vec<u8>, row: usize, first: &mut usize) -> Spelt<bool> {
        let all = self.fields.iter().enumerate().skip(*first);
        let mut present = all.filter(|(_, (.., values))| values.is_valid(row)).peekable();
        if present.peek().is_none() {
            return Ok(false);
        }
        let start = out.len();
        out.extend(&self.table);
        for (name, _, values) in self.tags.iter().filter(|(.., values)| values.is_valid(row)) {
            out.extend([b",", &name[..], b"="].into_iter().flatten());
            spell::name(values.as_string::<i32>().value(row), out)?;
        }
        for (count, (at, (name, kind, values))) in present.take(FIELDS_PER_LINE).enumerate() {
            *first = at + 1;
            out.extend([if count == 0 { b" " } else { b"," }, &name[..], b"="].into_iter().flatten());
            append_value(out, *kind, *values, row);
            if out.len() - start > BYTES_PER_LINE {
                break;
            }
        }
        _ = writeln!(out, " {}", self.times[row]);
        Ok(true)
    }
}

fn append_value(out: &mut Vec<u8>, kind: ColumnKind, values: &dyn Array, row: usize) {
    _ = match kind {
        // The shortest text that reads back as the same number.
        ColumnKind::Float => write!(out, "{:?}", values.as_primitive::<Float64Type>().value(row)),
        ColumnKind::Integer => write!(out, "{}i", values.as_primitive::<Int64Type>().value(row)),
        ColumnKind::Unsigned => write!(out, "{}u", values.as_primitive::<UInt64Type>().value(row)),
        ColumnKind::Boolean => write!(out, "{}", values.as_boolean().value(row)),
        ColumnKind::String | ColumnKind::Tag => {
            return spell::string(values.as_string::<i32>().value(row), out);
        }
    };
}
