//! The rows of one write, and what is wrong with any of them.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringViewArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::{Float64Type, Int64Type, UInt64Type};
use chrono::DateTime;
use windlass_base::ColumnKind;
use windlass_line::{
    Column, Line, MAX_LINE_BYTES, MAX_STRING_BYTES, MAX_TAG_BYTES, SyntaxError, TAG_OVERHEAD_BYTES, spell,
};

use crate::plan::Plan;
use crate::tags::Tags;

/// It is cheap to clone.
#[derive(Clone)]
pub struct Frame(pub(crate) Arc<Columns>, Arc<[State]>);

pub(crate) struct Columns {
    pub plan: Arc<Plan>,
    /// The others are views of these.
    pub arrays: Vec<ArrayRef>,
    pub times: Int64Array,
    pub tags: Vec<Tags>,
    pub fields: Vec<(Option<NullBuffer>, Values)>,
    bytes: usize,
}

pub(crate) enum Values {
    Float(ScalarBuffer<f64>),
    Integer(ScalarBuffer<i64>),
    Unsigned(ScalarBuffer<u64>),
    Boolean(BooleanBuffer),
    String(StringViewArray),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Sound,
    Faulty,
    /// It has no field, or is saved already.
    LeftOut,
}

/// What tells whether one row would overwrite another.
pub struct Point<'a> {
    pub row: usize,
    /// A hash of its tags.
    pub series: u64,
    pub time: i64,
    /// A bit for each field that it has.
    pub fields: &'a [u64],
}

#[inline(always)]
pub(crate) fn has(nulls: &Option<NullBuffer>, row: usize) -> bool {
    nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))
}

impl Frame {
    /// `columns` are those of [`Plan::convert`].
    pub(crate) fn new(plan: Arc<Plan>, columns: &[ArrayRef], bytes: usize) -> Self {
        let field = |(values, kind): (&ArrayRef, ColumnKind)| {
            let plain = match kind {
                ColumnKind::Float => Values::Float(values.as_primitive::<Float64Type>().values().clone()),
                ColumnKind::Integer => Values::Integer(values.as_primitive::<Int64Type>().values().clone()),
                ColumnKind::Unsigned => {
                    Values::Unsigned(values.as_primitive::<UInt64Type>().values().clone())
                }
                ColumnKind::Boolean => Values::Boolean(values.as_boolean().values().clone()),
                ColumnKind::Tag | ColumnKind::String => Values::String(values.as_string_view().clone()),
            };
            (values.nulls().filter(|it| it.null_count() > 0).cloned(), plain)
        };
        let kinds = plan.columns.iter().map(|column| column.kind);
        let columns = Columns {
            arrays: columns.into(),
            times: columns[0].as_primitive().clone(),
            tags: columns[1..][..plan.tags].iter().map(|it| Tags(it.as_string_view().clone())).collect(),
            fields: columns[1..].iter().zip(kinds).skip(plan.tags).map(field).collect(),
            plan,
            bytes,
        };
        let states = columns.states();
        Self(Arc::new(columns), states)
    }

    /// How many rows of its load it stands for, those without a field included.
    pub fn len(&self) -> usize {
        self.1.len()
    }

    pub fn is_empty(&self) -> bool {
        self.1.is_empty()
    }

    /// About the size of its rows as lines with short names, and more than that of their binary form.
    pub fn bytes(&self) -> usize {
        self.0.bytes
    }

    pub fn table(&self) -> &str {
        &self.0.plan.table
    }

    /// The name and the kind of each tag and field.
    pub fn columns(&self) -> impl Iterator<Item = (&str, ColumnKind)> {
        self.0.plan.columns.iter().map(|it| (it.name.as_str(), it.kind))
    }

    /// The rows that are passed over although they have a tag, each with its [`Point::series`].
    pub fn without_field(&self, hasher: &impl BuildHasher) -> impl Iterator<Item = (usize, u64)> {
        let series = if self.1.contains(&State::LeftOut) { self.series(hasher) } else { Vec::new() };
        let rows = series.into_iter().enumerate();
        rows.filter(|&(row, _)| self.1[row] == State::LeftOut && self.tags(row).next().is_some())
    }

    fn series(&self, hasher: &impl BuildHasher) -> Vec<u64> {
        let mut series = vec![0; self.len()];
        self.0.tags.iter().for_each(|values| values.hash(hasher, &mut series));
        series
    }

    /// The rows that are to be saved or refused.
    pub fn rows(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.len()).filter(|&row| self.1[row] != State::LeftOut)
    }

    /// `None` for a row that is refused whatever its table is like.
    #[inline(always)]
    pub fn time(&self, row: usize) -> Option<i64> {
        (self.1[row] == State::Sound).then(|| self.0.times.value(row))
    }

    /// How long before `now` its last row is.
    pub fn age(&self, now: i64) -> Duration {
        let time = (0..self.len()).rev().find_map(|row| self.time(row)).unwrap_or(now);
        Duration::from_nanos(now.saturating_sub(time).max(0) as u64)
    }

    /// The same frame, in which only these `rows` are left to do.
    #[must_use]
    pub fn only(&self, rows: impl Iterator<Item = usize>) -> Self {
        let mut states = vec![State::LeftOut; self.len()];
        rows.for_each(|row| states[row] = self.1[row]);
        Self(self.0.clone(), states.into())
    }

    /// The schema that a row needs, or what is wrong with it.
    pub fn line(&self, row: usize) -> Result<Line<'_>, String> {
        let Columns { plan, tags, fields, .. } = &*self.0;
        let time = self.time(row).ok_or_else(|| self.0.fault(row).unwrap_or_default())?;
        let present =
            tags.iter().map(|it| !it.text(row).is_empty()).chain(fields.iter().map(|it| has(&it.0, row)));
        let columns = plan.columns.iter().zip(present).filter(|it| it.1);
        let columns =
            columns.map(|(it, _)| Column { name: it.name.as_str().into(), kind: it.kind, end: row });
        Ok(Line { table: self.table().into(), columns: columns.collect(), time, end: row + 1 })
    }

    /// The names and values of the tags that a row has.
    pub fn tags(&self, row: usize) -> impl Iterator<Item = (&str, &str)> {
        let tags = self.0.plan.columns.iter().zip(&self.0.tags);
        tags.map(move |(column, values)| (column.name.as_str(), values.text(row)))
            .filter(|it| !it.1.is_empty())
    }

    /// The field values of all its rows.
    pub fn points(&self) -> u64 {
        let nulls = self.0.fields.iter().map(|it| it.0.as_ref().map_or(0, NullBuffer::null_count));
        nulls.map(|it| self.len().saturating_sub(it) as u64).sum()
    }

    /// A row's table, tags and time, by which its sender can find it.
    pub fn quote(&self, row: usize) -> String {
        let Columns { plan, tags, times, .. } = &*self.0;
        let tags = plan.columns.iter().zip(tags).map(|(column, values)| (&column.name, values.text(row)));
        let tags = tags
            .filter(|it| !it.1.is_empty())
            .take(16)
            .map(|(name, value)| format!(",{name:.60}={value:.60}"));
        let time = times
            .is_valid(row)
            .then(|| format!(" at {:?}", DateTime::from_timestamp_nanos(times.value(row))));
        format!("{}{}{}", plan.table, String::from_iter(tags), time.unwrap_or_default())
    }

    /// Visits each sound row, until `visit` fails.
    pub fn each_point<E>(
        &self,
        hasher: &impl BuildHasher,
        mut visit: impl FnMut(Point<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let (fields, series) = (&self.0.fields, self.series(hasher));
        let mut bits = vec![u64::MAX; fields.len().div_ceil(64)];
        let spare = bits.len() * 64 - fields.len();
        *bits.last_mut().expect("a plan has a field") >>= spare;
        let sparse =
            Vec::from_iter(fields.iter().enumerate().filter_map(|(at, it)| Some((at, it.0.as_ref()?))));
        for (row, &series) in series.iter().enumerate() {
            let Some(time) = self.time(row) else { continue };
            for (at, nulls) in &sparse {
                bits[at / 64] =
                    bits[at / 64] & !(1 << (at % 64)) | u64::from(nulls.is_valid(row)) << (at % 64);
            }
            visit(Point { row, series, time, fields: &bits })?;
        }
        Ok(())
    }
}

impl Columns {
    /// Each column is looked through for what may be a fault, and only such rows are judged one by one.
    fn states(&self) -> Arc<[State]> {
        let rows = self.times.len();
        let (mut doubts, mut text_bytes) =
            (Vec::from_iter((0..rows).map(|row| self.times.is_null(row))), vec![0; rows]);
        let mut count = |values: &StringViewArray| {
            let lengths = text_bytes.iter_mut().zip(values.lengths());
            lengths.for_each(|(sum, length)| *sum += length as usize + TAG_OVERHEAD_BYTES);
        };
        for values in &self.tags {
            count(&values.0);
            values.doubt(&mut doubts);
        }
        for (_, values) in &self.fields {
            match values {
                Values::Float(floats) => {
                    doubts.iter_mut().zip(floats).for_each(|(doubt, it)| *doubt |= !it.is_finite())
                }
                Values::String(texts) => count(texts),
                Values::Integer(_) | Values::Unsigned(_) | Values::Boolean(_) => {}
            }
        }
        let is_dense = self.fields.iter().any(|field| field.0.is_none());
        let state = |row: usize| match doubts[row] || text_bytes[row] > MAX_TAG_BYTES {
            _ if !is_dense && !self.has_field(row) => {
                self.guessed_tag(row).map_or(State::LeftOut, |_| State::Faulty)
            }
            true if self.fault(row).is_some() => State::Faulty,
            _ => State::Sound,
        };
        (0..rows).map(state).collect()
    }

    fn has_field(&self, row: usize) -> bool {
        self.fields.iter().any(|field| has(&field.0, row))
    }

    /// The name of one that the row has. It may be the row's reading, so the row cannot be passed over as empty.
    fn guessed_tag(&self, row: usize) -> Option<&str> {
        let mut tags = self.plan.columns.iter().zip(&self.tags);
        tags.find(|(column, values)| column.is_guessed_tag && !values.text(row).is_empty())
            .map(|it| &*it.0.name)
    }

    /// What would have the same row refused as a line.
    fn fault(&self, row: usize) -> Option<String> {
        if let Some(name) = self.guessed_tag(row).filter(|_| !self.has_field(row)) {
            return Some(format!(
                "it has no field, since the new text in '{name}' is taken for a tag: name the tags, create the table \
                 first, or leave out the rows without a reading"
            ));
        }
        if self.times.is_null(row) {
            return Some("its time is NULL".into());
        }
        let mut bytes = 0;
        for value in self.tags.iter().map(|values| values.text(row)).filter(|it| !it.is_empty()) {
            bytes += value.len() + TAG_OVERHEAD_BYTES;
            if bytes > MAX_TAG_BYTES {
                return Some(SyntaxError::TagsTooLong.to_string());
            } else if let Err(why) = spell::name(value, &mut Vec::new()) {
                return Some(why.to_string());
            }
        }
        let fields = self.fields.iter().zip(&self.plan.columns[self.plan.tags..]);
        for ((_, values), column) in fields.filter(|((nulls, _), _)| has(nulls, row)) {
            match values {
                Values::Float(floats) if !floats[row].is_finite() => {
                    return Some(format!(
                        "field '{}' is {}: send NULL for no value",
                        column.name, floats[row]
                    ));
                }
                Values::String(texts) if texts.value(row).len() > MAX_STRING_BYTES => {
                    return Some(SyntaxError::StringTooLong(column.name.clone()).to_string());
                }
                Values::String(texts) => bytes += texts.value(row).len(),
                _ => {}
            }
        }
        (bytes > MAX_LINE_BYTES).then(|| SyntaxError::LineTooLong.to_string())
    }
}
