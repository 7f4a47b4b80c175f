//! A scan in words, for `EXPLAIN`.

use std::fmt;

use chrono::DateTime;
use windlass_base::ColumnId;
use windlass_scan::{Aggregate, Column, Output, Predicate, SortKey, Step, TimeRange};

use super::Fetch;

impl fmt::Display for Fetch {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "table={}", self.table.name)?;
        if self.scan.rollup.is_some() {
            f.write_str(" through a rollup")?;
        }
        let TimeRange { min, max } = self.scan.time;
        for (label, time) in
            [("from", min), ("to", max)].into_iter().filter(|(_, t)| ![i64::MIN, i64::MAX].contains(t))
        {
            write!(f, ", {label}={:?}", DateTime::from_timestamp_nanos(time))?;
        }
        if !self.scan.filters.is_empty() {
            write!(f, ", filters=[{}]", join(&self.scan.filters, ", ", |filter| self.predicate(filter)))?;
        }
        let names = |columns: &[Column]| join(columns, ", ", |column| self.name(column.id));
        match &self.scan.output {
            Output::Rows(columns) => write!(f, ", rows=[{}]", names(columns)),
            Output::Top(top) => {
                let key = match top.key {
                    SortKey::Time => "time".into(),
                    SortKey::Column { index, .. } => self.name(top.columns[index as usize].id),
                };
                let direction = if top.descending { "DESC" } else { "ASC" };
                write!(f, ", top={} by {key} {direction}, rows=[{}]", top.limit, names(&top.columns))
            }
            Output::Aggregate { group_by, bucket, aggregates } => {
                write!(f, ", group_by=[{}]", join(group_by, ", ", |&tag| self.name(tag)))?;
                if let Some(bucket) = bucket {
                    write!(f, ", bucket={:?}", std::time::Duration::from_nanos(bucket.width.unsigned_abs()))?;
                }
                let describe = |aggregate: &Aggregate| match aggregate {
                    Aggregate::Of(function, column) => format!("{function:?}({})", self.name(column.id)),
                    Aggregate::Moments(x, y) => format!("Moments({}, {})", self.name(x.id), self.name(y.id)),
                    Aggregate::Course { column, .. } => format!("Course({})", self.name(column.id)),
                    Aggregate::Key(column) => format!("Key({})", self.name(column.id)),
                    Aggregate::Distinct(column) => format!("Distinct({})", self.name(column.id)),
                    Aggregate::Sketch(column) => format!("Sketch({})", self.name(column.id)),
                    Aggregate::Pieces(column, _) => format!("Pieces({})", self.name(column.id)),
                    other => format!("{other:?}"),
                };
                write!(f, ", aggregates=[{}]", join(aggregates, ", ", describe))
            }
        }
    }
}

impl Fetch {
    fn name(&self, id: ColumnId) -> String {
        let step = |step: &Step| match step {
            Step::Field(field) => self.name(field.id),
            Step::Constant(constant) => format!("{constant:?}"),
            Step::Apply(operation) => format!("{operation:?}"),
        };
        match Column::tag(id).formula() {
            Some(index) => format!("[{}]", join(&self.scan.formulas[index].0, " ", step)),
            None => self.table.column_by_id(id).map_or("?", |column| column.name).to_owned(),
        }
    }

    fn predicate(&self, predicate: &Predicate) -> String {
        match predicate {
            Predicate::Test(column, test) => format!("{} {test:?}", self.name(column.id)),
            Predicate::And(parts) => format!("({})", join(parts, " AND ", |part| self.predicate(part))),
            Predicate::Or(parts) => format!("({})", join(parts, " OR ", |part| self.predicate(part))),
        }
    }
}

fn join<T>(items: &[T], between: &str, describe: impl Fn(&T) -> String) -> String {
    items.iter().map(describe).collect::<Vec<_>>().join(between)
}
