//! Rows as line protocol, which can be written to Windlass or InfluxDB again.

use std::io::Write;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Fields, TimestampNanosecondType};
use windlass_base::{ColumnKind, HashSet};
use windlass_line::spell::{self, Unspellable};

use super::text::Cells;
use crate::table::TIME;
use crate::{Answer, Error, Result};

/// A column of this name gives each row's table, as in the results of InfluxQL.
const MEASUREMENT: &str = "iox::measurement";

pub struct Lines {
    /// The one table that the query read, or else the column that names each row's.
    table: std::result::Result<String, usize>,
    time: usize,
    tags: Vec<usize>,
    /// With each one's name and `=`, as a line has them.
    fields: Vec<(usize, Vec<u8>)>,
}

/// The parts of one line.
pub struct Written<'a> {
    pub series: &'a [u8],
    pub values: &'a [u8],
    /// A bit for each column, which is set for the fields that it has.
    pub fields: &'a [u64],
    pub time: i64,
}

impl From<Unspellable> for Error {
    fn from(error: Unspellable) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl Lines {
    /// For rows of `table`, with times and tags at these positions. The other columns are fields.
    pub fn of_table(table: &str, columns: &Fields, time: usize, tags: Vec<usize>) -> Result<Self> {
        let fields = columns.iter().enumerate().filter(|(index, _)| *index != time && !tags.contains(index));
        let fields =
            fields.map(|(index, column)| Ok((index, field_start(column.name())?))).collect::<Result<_>>()?;
        Ok(Self { table: Ok(table.into()), time, tags, fields })
    }

    /// A column is a tag if it has the name of one. The others are fields.
    pub(crate) fn new(answer: &Answer) -> Result<Self> {
        let columns = answer.schema.fields();
        let find = |name, fits: fn(&DataType) -> bool| {
            columns.find(name).filter(|(_, it)| fits(it.data_type())).map(|(index, _)| index)
        };
        let time = find(TIME, |kind| matches!(kind, DataType::Timestamp(..)));
        let time =
            time.ok_or_else(|| Error::Invalid("the format lp needs a column of times called time".into()))?;
        let table = match (find(MEASUREMENT, |kind| *kind == DataType::Utf8), &answer.tables[..]) {
            (Some(column), _) => Err(column),
            (None, [first, others @ ..]) if others.iter().all(|other| other.name == first.name) => {
                Ok(first.name.to_string())
            }
            _ => {
                return Err(Error::Invalid(format!(
                    "the format lp needs a query of one table, or its name in a column \"{MEASUREMENT}\""
                )));
            }
        };
        let (mut tags, mut fields, mut names) = (Vec::new(), Vec::new(), HashSet::default());
        for (index, column) in
            columns.iter().enumerate().filter(|&(index, _)| index != time && table != Err(index))
        {
            let name = column.name();
            let kinds = || answer.tables.iter().filter_map(|table| Some(table.column(name)?.kind));
            if !names.insert(name) {
                return Err(Error::Invalid(format!("the format lp cannot hold two columns called {name}")));
            } else if *column.data_type() == DataType::Utf8
                && kinds().any(|kind| kind == ColumnKind::Tag)
                && kinds().any(|kind| kind != ColumnKind::Tag)
            {
                return Err(Error::Invalid(format!(
                    "{name} is a tag of one table and a field of another: for the format lp, ask for them apart"
                )));
            } else if answer.kind_of(column) == Some(ColumnKind::Tag) {
                tags.push(index);
            } else {
                fields.push((index, field_start(name)?));
            }
        }
        if fields.is_empty() {
            Err(Error::Invalid("the format lp needs a field".into()))
        } else {
            Ok(Self { table, time, tags, fields })
        }
    }

    /// Their positions among the columns.
    pub(super) fn fields(&self) -> impl Iterator<Item = usize> {
        self.fields.iter().map(|(index, _)| *index)
    }

    /// A row whose fields are all NULL gives no line.
    pub fn rows(&self, batch: &RecordBatch, out: &mut Vec<u8>) -> Result<()> {
        self.each_row(batch, out, |_| Ok(()))
    }

    /// The same, and `visit` is shown each line.
    pub fn each_row(
        &self,
        batch: &RecordBatch,
        out: &mut Vec<u8>,
        mut visit: impl FnMut(Written) -> Result<()>,
    ) -> Result<()> {
        let mut cell = String::new();
        let formatters = self.fields.iter().map(|(index, _)| Cells::of(batch.column(*index)));
        let mut formatters = formatters.collect::<Result<Vec<_>>>()?;
        let nulls: Vec<_> = batch.columns().iter().map(|column| column.logical_nulls()).collect();
        let times = batch.column(self.time).as_primitive::<TimestampNanosecondType>();
        let mut fields = vec![0; batch.num_columns().div_ceil(64)];
        for row in 0..batch.num_rows() {
            let has = |index: usize| nulls[index].as_ref().is_none_or(|nulls| nulls.is_valid(row));
            let text = |index: usize| {
                if has(index) { batch.column(index).as_string::<i32>().value(row) } else { "" }
            };
            if !self.fields.iter().any(|(index, _)| has(*index)) {
                continue;
            } else if !has(self.time) {
                return Err(Error::Invalid("line protocol cannot hold a row whose time is NULL".into()));
            }
            let start = out.len();
            spell::table(self.table.as_deref().unwrap_or_else(|&column| text(column)), out)?;
            for &tag in self.tags.iter().filter(|&&tag| !text(tag).is_empty()) {
                spell::tag(batch.schema_ref().field(tag).name(), text(tag), out)?;
            }
            let (series_end, mut separator) = (out.len(), b' ');
            fields.fill(0);
            for ((index, name), formatter) in
                self.fields.iter().zip(&mut formatters).filter(|((index, _), _)| has(*index))
            {
                out.push(std::mem::replace(&mut separator, b','));
                out.extend_from_slice(name);
                fields[index / 64] |= 1 << (index % 64);
                cell.clear();
                formatter.write(row, &mut cell)?;
                append(batch.column(*index).data_type(), &cell, out)?;
            }
            let time = times.value(row);
            visit(Written {
                series: &out[start..series_end],
                values: &out[series_end..],
                fields: &fields,
                time,
            })?;
            _ = writeln!(out, " {time}");
        }
        Ok(())
    }
}

fn field_start(name: &str) -> Result<Vec<u8>> {
    let mut start = Vec::new();
    spell::name(name, &mut start)?;
    start.push(b'=');
    Ok(start)
}

fn append(kind: &DataType, text: &str, out: &mut Vec<u8>) -> Result<()> {
    if kind.is_floating() && !text.ends_with(|last: char| last.is_ascii_digit()) {
        return Err(Error::Invalid(format!("line protocol cannot hold the number {text}")));
    } else if kind.is_numeric() || *kind == DataType::Boolean {
        out.extend_from_slice(text.as_bytes());
        out.extend(kind.is_integer().then_some(if kind.is_signed_integer() { b'i' } else { b'u' }));
    } else {
        spell::string(text, out);
    }
    Ok(())
}
