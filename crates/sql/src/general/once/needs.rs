//! The rows and columns of a step that some use needs. Conditions that all uses share still reach the owners.

use std::collections::BTreeSet;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Expr, LogicalPlan, LogicalPlanBuilder, Operator, TableScan, binary_expr, lit,
};

use crate::mend::columns_of;

/// The places of the columns that `scan` gives.
pub(super) fn read(scan: &TableScan) -> Vec<usize> {
    scan.projection.clone().unwrap_or_else(|| (0..scan.source.schema().fields().len()).collect())
}

/// `step` with no more than these `uses` need, and the places that its columns had.
pub(super) fn narrowed(step: LogicalPlan, uses: &[TableScan]) -> Result<(LogicalPlan, Vec<usize>)> {
    let (all, places) = (columns_of(&step), BTreeSet::from_iter(uses.iter().flat_map(read)));
    let mut tests = Vec::new();
    for &at in &places {
        let each = uses.iter().map(|scan| tests_of(scan, at, &all[at])).collect::<Result<Vec<_>>>()?;
        tests.extend(each.iter().cloned().map(conjunction).collect::<Option<Vec<_>>>().and_then(disjunction));
        // Owners take no alternatives of time as a range.
        tests.extend([Operator::GtEq, Operator::LtEq].into_iter().filter_map(|op| {
            let bounds = each.iter().map(|tests| tests.iter().find_map(|test| bound(test, op)));
            let bounds = bounds.collect::<Option<Vec<_>>>()?.into_iter();
            let loosest =
                bounds.reduce(|one, other| if (one < other) == (op == Operator::GtEq) { one } else { other });
            Some(binary_expr(all[at].clone(), op, lit(loosest?.clone())))
        }));
    }
    let rows =
        conjunction(tests).into_iter().try_fold(LogicalPlanBuilder::new(step), LogicalPlanBuilder::filter)?;
    Ok((rows.project(places.iter().map(|&at| all[at].clone()))?.build()?, places.into_iter().collect()))
}

/// The conditions of `scan` that compare its column `at` with constants, and so cannot fail, as ones of `column`.
fn tests_of(scan: &TableScan, at: usize, column: &Expr) -> Result<Vec<Expr>> {
    let is_other = |part: &Expr| {
        Ok(match part {
            Expr::Column(it) => it.name != at.to_string(),
            Expr::BinaryExpr(it) => !it.op.is_logic_operator() && it.op.negate().is_none(),
            _ => !matches!(part, Expr::Literal(..) | Expr::InList(_) | Expr::IsNull(_) | Expr::IsNotNull(_)),
        })
    };
    let rename = |part| {
        Ok(if let Expr::Column(_) = part { Transformed::yes(column.clone()) } else { Transformed::no(part) })
    };
    let tests =
        scan.filters.iter().flat_map(split_conjunction).filter(|it| matches!(it.exists(is_other), Ok(false)));
    tests.map(|test| Ok(test.clone().transform_up(rename)?.data)).collect()
}

/// A time or a whole number that `test` keeps its column on the side `op` of.
fn bound(test: &Expr, op: Operator) -> Option<&ScalarValue> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq};
    let Expr::BinaryExpr(BinaryExpr { left, op: own, right }) = test else { return None };
    let applies =
        left.try_as_col().is_some() && matches!((own, op), (Eq, _) | (Gt | GtEq, GtEq) | (Lt | LtEq, LtEq));
    let is_counted = |it: &ScalarValue| {
        it.data_type().is_integer()
            || matches!(it, ScalarValue::TimestampNanosecond(..) | ScalarValue::Date32(_))
    };
    right.as_literal().filter(|it| applies && !it.is_null() && is_counted(it))
}
