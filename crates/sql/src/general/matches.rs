//! `IN` and `EXISTS` only ask whether a key is there, but a join looks at every pair of rows that have it. So it is given
//! each key of a table's rows once, which owners can often see to.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::{Aggregate, Expr, Join, LogicalPlan};

use super::scans::Read;
use crate::mend::{columns_of, upwards};
use crate::push::Stored;

pub(super) fn each_key_once(plan: LogicalPlan) -> Result<LogicalPlan> {
    let group = &mut |node| match node {
        LogicalPlan::Join(mut join) if may_repeat_keys(&join) => {
            join.right = LogicalPlan::Aggregate(Aggregate::try_new(
                join.right.clone(),
                columns_of(&join.right),
                Vec::new(),
            )?)
            .into();
            Ok(Transformed::yes(LogicalPlan::Join(join)))
        }
        _ => Ok(Transformed::no(node)),
    };
    Ok(upwards(plan, group)?.data)
}

/// A time with another key is likely to name one row.
fn may_repeat_keys(join: &Join) -> bool {
    let asks = matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark);
    let Some(read) =
        (asks && !join.on.is_empty() && join.filter.is_none()).then(|| Read::whole(&join.right)).flatten()
    else {
        return false;
    };
    let is_time =
        |key: &Expr| read.in_table(key).and_then(|it| read.source.pusher().stored(&it)) == Some(Stored::Time);
    let keys = columns_of(&join.right);
    keys.len() == 1 || !keys.is_empty() && !keys.iter().any(is_time)
}
