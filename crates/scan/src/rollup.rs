//! Which scans a rollup can answer exactly.

use windlass_base::ColumnKind;

use crate::{Aggregate, Column, Formula, Output, Scan, Step, TimeBucket};

/// Why a rollup does not hold the answer to a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Inexact {
    #[error("it keeps figures for each bucket, and no single rows")]
    Rows,
    #[error("it cannot pick rows by the value of a field, only by tags and time")]
    FieldFilter,
    #[error("it keeps figures for each field alone, and none of arithmetic on fields")]
    Formula,
    #[error("it keeps figures for each field alone, and none of two fields together")]
    TwoFields,
    #[error("each time bucket of the query must be made of whole buckets of the rollup")]
    Bucket,
    #[error("the query's time range must begin at the start of a bucket of the rollup, as in time >= START")]
    Start,
    #[error("the query's time range must end just before a bucket of the rollup, as in time < STOP")]
    End,
}

impl Scan {
    /// Checks that figures for buckets of `width` hold the answer for each such bucket that is wholly in range.
    pub fn fits_buckets_of(&self, width: i64) -> Result<(), Inexact> {
        let Output::Aggregate { bucket, aggregates, .. } = &self.output else { return Err(Inexact::Rows) };
        let mut by_tags = true;
        for filter in &self.filters {
            filter.for_each_column(&mut |column| by_tags &= column.kind == ColumnKind::Tag);
        }
        if !by_tags {
            return Err(Inexact::FieldFilter);
        }
        for aggregate in aggregates {
            match *aggregate {
                _ if aggregate.inputs().any(|input| self.stored(input).is_none()) => {
                    return Err(Inexact::Formula);
                }
                Aggregate::Moments(x, y) if x != y => return Err(Inexact::TwoFields),
                Aggregate::Course { by_point: true, .. }
                | Aggregate::Key(_)
                | Aggregate::Distinct(_)
                | Aggregate::Sketch(_)
                | Aggregate::Pieces(..) => return Err(Inexact::Rows),
                _ => {}
            }
        }
        let divides = |TimeBucket { width: wider, origin }| wider % width == 0 && origin % width == 0;
        bucket.is_none_or(divides).then_some(()).ok_or(Inexact::Bucket)
    }

    /// The stored column whose values `input` has: itself, or the field that a formula only makes a float of.
    pub fn stored(&self, input: Column) -> Option<Column> {
        let Some(index) = input.formula() else { return Some(input) };
        match self.formulas.get(index) {
            Some(Formula(steps)) if let [Step::Field(field)] = steps[..] => Some(field),
            _ => None,
        }
    }
}
