//! The kinds of scan that the benchmark's queries become.

use windlass_base::{ColumnId, ColumnKind};
use windlass_load::data::SECOND;
use windlass_scan::{
    Aggregate, Column, Comparison, Function, Literal, Output, Predicate, SortKey, Test, TimeBucket, Top,
};

/// Field `index` of a table has the column ID `FIRST_FIELD + index`; tags come before.
pub const FIRST_FIELD: u32 = 6;
pub const DEVICE: ColumnId = ColumnId(0);

pub fn float(index: usize) -> Column {
    Column { id: ColumnId(FIRST_FIELD + index as u32), kind: ColumnKind::Float }
}

pub fn tag_is(tag: ColumnId, value: &str) -> Vec<Predicate> {
    vec![Predicate::Test(Column::tag(tag), Test::Compare(Comparison::Equal, Literal::Text(value.into())))]
}

pub fn above(threshold: f64) -> Vec<Predicate> {
    vec![Predicate::Test(float(0), Test::Compare(Comparison::Greater, Literal::Float(threshold)))]
}

pub fn latest(columns: Vec<Column>) -> Output {
    Output::Top(Top { columns, key: SortKey::Time, descending: true, limit: 1 })
}

pub fn averages_per_minute(fields: usize) -> Output {
    let average =
        |field| [Function::FloatSum, Function::Count].map(|function| Aggregate::Of(function, float(field)));
    let bucket = Some(TimeBucket { width: 60 * SECOND, origin: 0 });
    Output::Aggregate { group_by: Vec::new(), bucket, aggregates: (0..fields).flat_map(average).collect() }
}

pub fn by_device(function: Function) -> Output {
    Output::Aggregate {
        group_by: vec![DEVICE],
        bucket: None,
        aggregates: vec![Aggregate::Of(function, float(0))],
    }
}
