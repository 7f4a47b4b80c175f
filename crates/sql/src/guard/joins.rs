//! A join compares pairs of rows until it has a batch of matches, and does not yield meanwhile. So its condition
//! asks whether the query is still wanted.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::LogicalPlan;

use super::check;
use crate::mend::kernel;

/// The function that stands around each condition, and gives its value.
pub(crate) const IN_TIME: &str = "in_time";

pub(crate) fn guard_joins(plan: LogicalPlan) -> Result<LogicalPlan> {
    let pass_on = |matches: &[ArrayRef], _: &DataType| Ok(check().map(|()| matches[0].clone())?);
    let guarded = crate::mend::upwards(plan, &mut |node| match node {
        LogicalPlan::Join(mut join) if join.filter.is_some() => {
            join.filter = join.filter.map(|on| kernel(IN_TIME, DataType::Boolean, pass_on, vec![on]));
            Ok(Transformed::yes(LogicalPlan::Join(join)))
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(guarded?.data)
}
