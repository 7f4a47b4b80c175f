//! What each column of a batch becomes.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, new_null_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, TimeUnit};
use chrono::NaiveDate;
use windlass_assets::to_type;
use windlass_base::{ColumnKind, HashMap, HashSet};
use windlass_line::{MAX_LINE_COLUMNS, MAX_NAME_BYTES, Precision, SyntaxError, spell};

use crate::{Error, Result, invalid};

/// InfluxDB 3 and Windlass's own Flight results mark their columns with it.
const LABEL: &str = "iox::column::type";
const EXTENSION: &str = "ARROW:extension:name";

/// What the sender and the catalog say about the columns of a load.
pub struct Naming {
    pub table: String,
    pub time: String,
    /// Of times that are integers.
    pub precision: Precision,
    /// If these are given, other new columns of text are string fields.
    pub tags: Option<Vec<String>>,
    /// The columns that the table has.
    pub known: HashMap<String, ColumnKind>,
}

pub(crate) struct Plan {
    pub table: String,
    time: usize,
    precision: Precision,
    /// The tags, and then the fields.
    pub columns: Vec<Planned>,
    pub tags: usize,
}

pub(crate) struct Planned {
    pub name: String,
    pub kind: ColumnKind,
    /// Nothing but its being text makes it a tag.
    pub is_guessed_tag: bool,
    source: usize,
}

/// The kind of a new column of this type, if it can have one. Text is a tag: as a field, it would let rows that differ only in
/// it overwrite each other.
pub fn kind_of(values: &DataType) -> Option<ColumnKind> {
    Some(match values {
        DataType::Dictionary(_, values) => return kind_of(values),
        DataType::Boolean => ColumnKind::Boolean,
        _ if values.is_string() => ColumnKind::Tag,
        _ if values.is_signed_integer() => ColumnKind::Integer,
        _ if values.is_unsigned_integer() => ColumnKind::Unsigned,
        _ if values.is_numeric() => ColumnKind::Float,
        _ => return None,
    })
}

/// That of a kind's values in a frame.
pub(crate) fn type_of(kind: ColumnKind) -> DataType {
    match kind {
        ColumnKind::Tag | ColumnKind::String => DataType::Utf8View,
        ColumnKind::Float => DataType::Float64,
        ColumnKind::Integer => DataType::Int64,
        ColumnKind::Unsigned => DataType::UInt64,
        ColumnKind::Boolean => DataType::Boolean,
    }
}

/// Whether a column of `kind` takes values whose own is `given`. A number must also keep its value.
pub fn takes(kind: ColumnKind, given: ColumnKind) -> bool {
    use ColumnKind::*;
    matches!(
        (kind, given),
        (Tag, Tag | Integer | Unsigned)
            | (String, Tag)
            | (Boolean, Boolean)
            | (Float | Integer | Unsigned, Float | Integer | Unsigned)
    )
}

fn check_name(name: &str, spell: fn(&str, &mut Vec<u8>) -> Result<(), spell::Unspellable>) -> Result<()> {
    if name.len() > MAX_NAME_BYTES {
        return invalid(SyntaxError::NameTooLong.to_string());
    }
    spell(name, &mut Vec::new()).or_else(|why| invalid(why.to_string()))
}

/// Only text says by itself what it means. The numbers of an extension may count periods, or stand for true and false.
fn check_extension(field: &Field) -> Result<()> {
    let is_plain = field.data_type().is_null() || kind_of(field.data_type()) == Some(ColumnKind::Tag);
    match field.metadata().get(EXTENSION).filter(|_| !is_plain) {
        Some(extension) => invalid(format!(
            "column '{:.200}' is of the extension type {extension:.100}, whose values cannot be read: cast it",
            field.name()
        )),
        None => Ok(()),
    }
}

/// Whether a number reads as 20250301, with or without a time of day. As a count it would fall in the 1970s.
fn spells_date(number: i64) -> bool {
    let date = match number {
        19_000_101..21_000_000 => number,
        190_001_010_000..210_000_000_000 => number / 10_000,
        19_000_101_000_000..21_000_000_000_000 => number / 1_000_000,
        _ => return false,
    } as u32;
    NaiveDate::from_ymd_opt((date / 10_000) as i32, date / 100 % 100, date % 100).is_some()
}

impl Naming {
    /// `None` for a column that has nothing but NULL by its type.
    fn plan(&self, field: &Field, source: usize) -> Result<Option<Planned>> {
        let (name, values) = (field.name(), field.data_type());
        let is_listed = self.tags.as_ref().map(|tags| tags.contains(name));
        let label = field.metadata().get(LABEL).map(|label| label.ends_with("::tag"));
        let given = match kind_of(values) {
            _ if values.is_null() => return Ok(None),
            None => return invalid(format!("column '{name}' is {values}, which no field can be: cast it")),
            Some(given) => given,
        };
        let kind = match (self.known.get(name), is_listed) {
            (Some(&kind), Some(true)) if kind != ColumnKind::Tag => {
                return invalid(format!(
                    "column '{name}' is named as a tag, and the table has it as a {kind} field"
                ));
            }
            (Some(&kind), _) => kind,
            (None, _) => match is_listed.or(label) {
                Some(true) => ColumnKind::Tag,
                Some(false) if given == ColumnKind::Tag => ColumnKind::String,
                _ => given,
            },
        };
        let is_guessed_tag =
            kind == ColumnKind::Tag && !self.known.contains_key(name) && is_listed.or(label).is_none();
        Ok(Some(Planned { name: name.clone(), kind, is_guessed_tag, source }))
    }
}

impl Plan {
    pub fn new(naming: &Naming, schema: &Schema) -> Result<Self> {
        let (fields, mut seen, mut columns) = (schema.fields(), HashSet::default(), Vec::new());
        check_name(&naming.table, spell::table)?;
        if fields.len() > MAX_LINE_COLUMNS + 1 {
            return invalid(SyntaxError::TooManyColumns.to_string());
        }
        let place = |name: &str| {
            let names = || Vec::from_iter(fields.iter().map(|it| it.name().as_str())).join(", ");
            let missing = || format!("the rows need a column called {name:.200}, and have: {:.500}", names());
            schema.index_of(name).or_else(|_| invalid(missing()))
        };
        let time = place(&naming.time)?;
        if naming.tags.iter().flatten().map(|tag| place(tag)).collect::<Result<Vec<_>>>()?.contains(&time) {
            return invalid("the column of times cannot be a tag");
        }
        for (source, field) in fields.iter().enumerate() {
            let name = field.name();
            check_extension(field)?;
            if !seen.insert(name) {
                return invalid(format!("column '{name:.200}' is named twice"));
            } else if source == time {
                continue;
            } else if name == "time" {
                return invalid(SyntaxError::ReservedName.to_string());
            }
            check_name(name, spell::name)?;
            columns.extend(naming.plan(field, source)?);
        }
        columns.sort_by_key(|column| column.kind != ColumnKind::Tag);
        let tags = columns.partition_point(|column| column.kind == ColumnKind::Tag);
        if tags == columns.len() {
            return invalid(
                "the rows need a field. New columns of text become tags, unless the tags are named: name them, or create a \
                 string field first",
            );
        }
        Ok(Self { table: naming.table.clone(), time, precision: naming.precision, columns, tags })
    }

    /// The nanoseconds, and then each of its columns in the type of that one's kind. Text is in views, so that no dictionary
    /// is spelt out.
    pub fn convert(&self, batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let convert = |column: &Planned| {
            let (values, name) = (batch.column(column.source), &column.name);
            match type_of(column.kind) {
                // pandas gives a column without values any type.
                wanted if values.logical_null_count() == values.len() => {
                    Ok(new_null_array(&wanted, values.len()))
                }
                _ if !kind_of(values.data_type()).is_some_and(|given| takes(column.kind, given)) => {
                    invalid(format!(
                        "column '{name}' is {}: it cannot take {} without a cast",
                        column.kind,
                        values.data_type()
                    ))
                }
                DataType::Utf8View => cast(values, &DataType::Utf8View, name),
                wanted => exactly(values, &wanted, name),
            }
        };
        let times = self.nanoseconds(batch.column(self.time), batch.schema_ref().field(self.time).name());
        [times].into_iter().chain(self.columns.iter().map(convert)).collect()
    }

    fn nanoseconds(&self, times: &ArrayRef, name: &str) -> Result<ArrayRef> {
        if !times.data_type().is_integer() {
            let times = exactly(times, &DataType::Timestamp(TimeUnit::Nanosecond, None), name)?;
            return cast(&times, &DataType::Int64, name);
        }
        let scale = |count: i64| {
            count.checked_mul(self.precision.unit(count)).ok_or(SyntaxError::TimestampOutOfRange)
        };
        let counts = exactly(times, &DataType::Int64, name)?;
        let counts = counts.as_primitive::<Int64Type>();
        if self.precision == Precision::Auto
            && let Some(number) = counts.iter().flatten().find(|it| spells_date(*it))
        {
            return invalid(format!(
                "column '{name}' has {number}, which may be a date or a count since 1970: cast it to a timestamp"
            ));
        }
        let times: Result<Int64Array, _> = counts.try_unary(scale);
        Ok(Arc::new(times.or_else(|why| invalid(why.to_string()))?))
    }
}

pub(crate) fn exactly(values: &ArrayRef, wanted: &DataType, name: &str) -> Result<ArrayRef> {
    match values.data_type() {
        DataType::Dictionary(_, plain) => exactly(&cast(values, plain, name)?, wanted, name),
        _ => to_type(values, wanted, name).map_err(|why| Error::Invalid(why.to_string())),
    }
}

pub(crate) fn cast(values: &ArrayRef, wanted: &DataType, name: &str) -> Result<ArrayRef> {
    cast_with_options(values, wanted, &CastOptions { safe: false, ..CastOptions::default() })
        .or_else(|why| invalid(format!("column '{name}': {:.300}", why.to_string())))
}
