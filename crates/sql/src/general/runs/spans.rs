//! The start and the end that a join's condition gives each held row, as `r.time >= s.start AND r.time < s.stop` does.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr, conjunction_opt, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;

use super::evaluate;
use super::sides::{Origin, Sides};
use crate::guard::IN_TIME;

type Value = Arc<dyn PhysicalExpr>;

pub(super) struct Spans {
    /// The held row's start is before the streamed row's value, and its end is after another.
    bounds: [Bound; 2],
    /// The other conditions.
    pub rest: Option<Value>,
}

struct Bound {
    held: Value,
    streamed: Value,
    is_strict: bool,
}

impl Spans {
    pub fn of(sides: &Sides) -> Option<Self> {
        let filter = sides.filter.as_ref().map(|it| it.expression()).filter(|it| !is_volatile(it))?;
        let guarded = filter.downcast_ref::<ScalarFunctionExpr>().filter(|call| call.name() == IN_TIME);
        let (mut bounds, mut rest) = ([None, None], Vec::new());
        for term in split_conjunction(guarded.map_or(filter, |call| &call.args()[0])) {
            match Bound::of(term, sides) {
                Some((end, bound)) if bounds[end].is_none() => bounds[end] = Some(bound),
                _ => rest.push(term.clone()),
            }
        }
        let [start, end] = bounds;
        Some(Self { bounds: [start?, end?], rest: conjunction_opt(rest) })
    }

    /// The first and the last value that each held row matches. With a NULL it matches none.
    pub fn of_held(&self, sides: &Sides, rows: &RecordBatch) -> Result<[Int64Array; 2]> {
        let values = values(self.bounds.each_ref().map(|it| &it.held), sides, true, rows)?;
        Ok([(0, 1), (1, -1)].map(|(end, step)| {
            values[end].unary_opt(|value| value.checked_add(step * i64::from(self.bounds[end].is_strict)))
        }))
    }

    /// What each streamed row compares with a start, and with an end.
    pub fn of_streamed(&self, sides: &Sides, rows: &RecordBatch) -> Result<[Int64Array; 2]> {
        values(self.bounds.each_ref().map(|it| &it.streamed), sides, false, rows)
    }
}

impl Bound {
    /// Also gives 0 for a start, and 1 for an end.
    fn of(term: &Value, sides: &Sides) -> Option<(usize, Self)> {
        let (term, schema) = (term.downcast_ref::<BinaryExpr>()?, sides.filter.as_ref()?.schema());
        let is_held = |value: &Value| {
            let mut each = collect_columns(value).into_iter().map(|it| sides.tested[it.index()].is_held);
            each.next().filter(|&first| each.all(|other| other == first))
        };
        let (held, op, streamed) = match (is_held(term.left())?, is_held(term.right())?) {
            (true, false) => (term.left(), *term.op(), term.right()),
            (false, true) => (term.right(), term.op().swap()?, term.left()),
            _ => return None,
        };
        let kind = held.data_type(schema).ok()?;
        let end = match op {
            _ if !matches!(kind, DataType::Timestamp(..) | DataType::Int64 | DataType::Date32) => {
                return None;
            }
            _ if streamed.data_type(schema).ok()? != kind => return None,
            Operator::Lt | Operator::LtEq => 0,
            Operator::Gt | Operator::GtEq => 1,
            _ => return None,
        };
        let is_strict = matches!(op, Operator::Lt | Operator::Gt);
        Some((end, Self { held: held.clone(), streamed: streamed.clone(), is_strict }))
    }
}

/// `exprs` are over the filter's columns, of which they name only those of one side.
fn values(exprs: [&Value; 2], sides: &Sides, is_held: bool, rows: &RecordBatch) -> Result<[Int64Array; 2]> {
    let column = |origin: &Origin| match origin.is_held == is_held {
        true => ("", rows.column(origin.index).clone()),
        false => ("", new_null_array(&DataType::Null, rows.num_rows())),
    };
    let values = evaluate(exprs, &RecordBatch::try_from_iter(sides.tested.iter().map(column))?)?;
    let integers =
        |values: &ArrayRef| cast(values, &DataType::Int64).map(|it| Int64Array::from(it.to_data()));
    Ok([integers(&values[0])?, integers(&values[1])?])
}
