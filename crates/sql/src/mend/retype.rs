//! Types that the planner has noted down, and that coercion or a rewrite further down makes out of date.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, Union};
use datafusion::optimizer::analyzer::type_coercion::coerce_union_schema;

use super::{apply, each_node, input_schema};

/// Until coercion, a union claims the types of its first branch.
pub(super) fn union(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Union(Union { inputs, schema }) = &node else { return Ok(Transformed::no(node)) };
    let common = coerce_union_schema(inputs)?;
    let fields = schema.iter().zip(common.fields()).map(|((table, field), common)| {
        (table.cloned(), Arc::new((**field).clone().with_data_type(common.data_type().clone())))
    });
    let exact = DFSchema::new_with_metadata(fields.collect(), schema.metadata().clone())?;
    if exact.fields() == schema.fields() {
        return Ok(Transformed::no(node));
    }
    Ok(Transformed::yes(LogicalPlan::Union(Union { inputs: inputs.clone(), schema: Arc::new(exact) })))
}

/// A subquery holds the types of the outer columns that it uses.
pub(super) fn outer_references(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let outer = input_schema(&node);
    let current = |expr: &Expr, _: &DFSchema| {
        let Expr::OuterReferenceColumn(noted, column) = expr else { return Ok(None) };
        let field = outer
            .maybe_index_of_column(column)
            .map(|index| outer.field(index))
            .filter(|it| it.data_type() != noted.data_type());
        Ok(field.map(|field| Expr::OuterReferenceColumn(field.clone(), column.clone())))
    };
    node.map_subqueries(|subquery| each_node(subquery, &|node| apply(node, &[current])))
}
