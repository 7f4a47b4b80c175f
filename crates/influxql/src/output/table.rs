//! Series as one table, which is how InfluxDB 3's clients get them: the measurement, the time, the tags that name a
//! series, and the values.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, PrimitiveArray, RecordBatch, StringArray, TimestampNanosecondArray,
};
use arrow::datatypes::{ArrowPrimitiveType, Field, Float64Type, Int64Type, Schema, UInt64Type};
use windlass_base::ColumnKind;
use windlass_sql::Result;

use super::{Column, Encoder, Layout, Series};
use crate::invalid;
use crate::value::Value;

const MEASUREMENT: &str = "iox::measurement";
const BATCH_VALUES: usize = 65_536;
const BATCH_TEXT_BYTES: usize = 2 << 20;

pub(crate) struct Batches {
    layout: Layout,
    /// The positions of the tags that are not also among the columns.
    tags: Vec<usize>,
    /// For each of the layout's columns, the tag of the series that it shows. An empty bucket has that too.
    shown_tags: Vec<Option<usize>>,
    times: Vec<i64>,
    /// Each column but the times, with its name and kind.
    columns: Vec<(String, ColumnKind, Vec<Value>)>,
    text_bytes: usize,
}

impl Batches {
    pub fn new(layout: Layout) -> Self {
        let tag_in =
            |column: &Column| layout.tags.binary_search(&column.name).ok().filter(|_| column.is_own_tag);
        let shown_tags: Vec<_> = layout.columns.iter().map(tag_in).collect();
        let tags: Vec<_> =
            (0..layout.tags.len()).filter(|&index| !shown_tags.contains(&Some(index))).collect();
        let is_taken = |name: &str| layout.columns.iter().any(|it| *it.name == name);
        let free_name = |tag: &str| {
            let numbered = (1..).map(|number| format!("{tag}_{number}"));
            let mut names = numbered.filter(|name| !layout.tags.iter().any(|tag| **tag == *name));
            if is_taken(tag) {
                names.find(|name| !is_taken(name)).expect("there are always more")
            } else {
                tag.into()
            }
        };
        let keys =
            [MEASUREMENT.into()].into_iter().chain(tags.iter().map(|&index| free_name(&layout.tags[index])));
        let values = layout
            .columns
            .iter()
            .map(|column| (column.name.to_string(), column.kind.unwrap_or(ColumnKind::Float)));
        let columns = keys.map(|name| (name, ColumnKind::Tag)).chain(values);
        let columns = columns.map(|(name, kind)| (name, kind, Vec::new())).collect();
        Self { layout, tags, shown_tags, times: Vec::new(), columns, text_bytes: 0 }
    }
}

impl Encoder for Batches {
    type Piece = RecordBatch;

    fn push(&mut self, series: &Series) -> Result<bool> {
        let (keys, values) = self.columns.split_at_mut(1 + self.tags.len());
        let texts =
            [&series.key.name].into_iter().chain(self.tags.iter().map(|&index| &series.key.tags[index]));
        for (index, (column, text)) in keys.iter_mut().zip(texts).enumerate() {
            let value = if text.is_empty() && index > 0 { Value::Null } else { Value::Text(text.clone()) };
            column.2.extend(std::iter::repeat_n(value, series.times.len()));
        }
        for (time, row) in series.rows() {
            self.times.push(time);
            for ((column, value), tag) in values.iter_mut().zip(row).zip(&self.shown_tags) {
                let tag = tag.map(|index| &series.key.tags[index]).filter(|tag| !tag.is_empty());
                column.2.push(tag.map_or_else(|| value.clone(), |tag| Value::Text(tag.clone())));
            }
        }
        self.text_bytes += series.text_bytes();
        Ok(self.times.len() * self.columns.len() >= BATCH_VALUES || self.text_bytes >= BATCH_TEXT_BYTES)
    }

    fn piece(&mut self, _: bool) -> Result<RecordBatch> {
        let mut arrays = Vec::new();
        for (name, kind, values) in &mut self.columns {
            let problem = || {
                invalid(format!("{name} has values of several types, or one outside the range of its type"))
            };
            arrays.push((name.as_str(), array(*kind, &std::mem::take(values)).ok_or_else(problem)?));
        }
        let times = TimestampNanosecondArray::from(std::mem::take(&mut self.times));
        if let Some(name) = &self.layout.time {
            arrays.insert(
                1,
                (name, Arc::new(times.with_timezone_opt(self.layout.zone.map(|zone| zone.name())))),
            );
        }
        self.text_bytes = 0;
        let fields: Vec<_> =
            arrays.iter().map(|(name, array)| Field::new(*name, array.data_type().clone(), true)).collect();
        Ok(RecordBatch::try_new(
            Schema::new(fields).into(),
            arrays.into_iter().map(|(_, array)| array).collect(),
        )?)
    }
}

/// `None` if some value cannot be one of `kind`.
fn array(kind: ColumnKind, values: &[Value]) -> Option<ArrayRef> {
    fn each<'a, T, A: FromIterator<Option<T>>>(
        values: &'a [Value],
        read: impl Fn(&'a Value) -> Option<T>,
    ) -> Option<A> {
        values.iter().map(|value| if value.is_null() { Some(None) } else { read(value).map(Some) }).collect()
    }
    fn numbers<T: ArrowPrimitiveType>(
        values: &[Value],
        read: impl Fn(&Value) -> Option<T::Native>,
    ) -> Option<ArrayRef> {
        Some(Arc::new(each::<_, PrimitiveArray<T>>(values, read)?))
    }
    match kind {
        ColumnKind::Float => numbers::<Float64Type>(values, Value::float),
        ColumnKind::Integer => numbers::<Int64Type>(values, |value| value.whole()?.try_into().ok()),
        ColumnKind::Unsigned => numbers::<UInt64Type>(values, |value| value.whole()?.try_into().ok()),
        ColumnKind::Boolean => {
            let flag = |value: &Value| if let Value::Boolean(flag) = value { Some(*flag) } else { None };
            Some(Arc::new(each::<_, BooleanArray>(values, flag)?))
        }
        ColumnKind::String | ColumnKind::Tag => {
            Some(Arc::new(each::<_, StringArray>(values, Value::as_text)?))
        }
    }
}
