//! The rows and columns of a step that some use needs. Conditions that all uses share still reach the owners.

use std::collections::BTreeSet;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, LogicalPlan, LogicalPlanBuilder, Operator, TableScan, binary_expr, lit,
};

use crate::mend::{columns_of, subquery_of, unaliased};

/// The places of the columns that `scan` gives.
pub(super) fn read(scan: &TableScan) -> Vec<usize> {
    scan.projection.clone().unwrap_or_else(|| (0..scan.source.schema().fields().len()).collect())
}

/// `step` with no more than these `uses` need, and the places that its columns had.
pub(super) fn narrowed(step: LogicalPlan, uses: &[TableScan]) -> Result<(LogicalPlan, Vec<usize>)> {
    let (all, places) = (columns_of(&step), BTreeSet::from_iter(uses.iter().flat_map(read)));
    let keys = Vec::from_iter(places.iter().copied().filter(|&at| is_key(&step, at)));
    let of_each = |wanted: &[usize]| {
        uses.iter().map(|scan| tests_of(scan, wanted, &keys, &all)).collect::<Result<Vec<_>>>()
    };
    let any_of =
        |each: &[Vec<Expr>]| disjunction(each.iter().cloned().map(conjunction).collect::<Option<Vec<_>>>()?);
    let mut tests = Vec::from_iter(any_of(&of_each(&keys)?));
    // Owners can take more of these.
    for &at in &places {
        let each = of_each(&[at])?;
        tests.extend(any_of(&each).filter(|it| !tests.contains(it)));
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

/// Whether the optimiser would put a condition on this column of `step` below it.
fn is_key(step: &LogicalPlan, at: usize) -> bool {
    let column = Column::from(step.schema().qualified_field(at));
    let divides = |call: &Expr| matches!(unaliased(call), Expr::WindowFunction(it) if it.params.partition_by.iter().any(|it| it.try_as_col() == Some(&column)));
    match step {
        LogicalPlan::Aggregate(by) => at < by.group_expr.len(),
        LogicalPlan::Window(window) => window.window_expr.iter().all(divides),
        LogicalPlan::Distinct(Distinct::On(on)) => on.on_expr.contains(unaliased(&on.select_expr[at])),
        LogicalPlan::AsOfJoin(join) => join.left.schema().has_column(&column),
        LogicalPlan::Projection(select) => !select.expr[at].is_volatile(),
        LogicalPlan::Extension(it) => !it.node.prevent_predicate_push_down_columns().contains(&column.name),
        _ => matches!(step, LogicalPlan::Filter(_)),
    }
}

/// The conditions of `scan` on the `wanted` columns alone, as ones of `all`. But for those on `keys`, they only compare with
/// constants, since others might fail for a row that another condition keeps from them.
fn tests_of(scan: &TableScan, wanted: &[usize], keys: &[usize], all: &[Expr]) -> Result<Vec<Expr>> {
    let place = |column: &Column| column.name.parse::<usize>().expect("columns are named by their places");
    let may_fail = |part: &Expr| {
        Ok(match part {
            Expr::BinaryExpr(it) => !it.op.is_logic_operator() && it.op.negate().is_none(),
            _ => !matches!(
                part,
                Expr::Column(_) | Expr::Literal(..) | Expr::InList(_) | Expr::IsNull(_) | Expr::IsNotNull(_)
            ),
        })
    };
    let suits = |test: &&Expr| {
        let is_among = |some: &[usize]| test.column_refs().into_iter().all(|it| some.contains(&place(it)));
        let is_open =
            |part: &Expr| Ok(subquery_of(part).is_some() || matches!(part, Expr::OuterReferenceColumn(..)));
        is_among(wanted)
            && !test.is_volatile()
            && matches!(test.exists(is_open), Ok(false))
            && (is_among(keys) || matches!(test.exists(may_fail), Ok(false)))
    };
    let rename = |part| {
        Ok(if let Expr::Column(it) = &part {
            Transformed::yes(all[place(it)].clone())
        } else {
            Transformed::no(part)
        })
    };
    let tests = scan.filters.iter().flat_map(split_conjunction).filter(suits);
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
