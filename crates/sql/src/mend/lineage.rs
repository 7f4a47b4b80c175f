//! Follows values from where they come about, through expressions, columns and subqueries.

use std::cell::OnceCell;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Operator};
use windlass_base::HashSet;

use super::bound::marked;
use super::local::as_declared;
use super::unsigned::holds_decimals;
use super::{aggregate_call, input_schema, members, type_of};

/// One way in which values come about.
#[derive(Clone, Copy)]
pub(super) struct Origin<'a> {
    /// The types that they can have.
    pub holds: fn(&DataType) -> bool,
    /// Whether an expression of such a type is one, or `None` if that depends on its operands.
    pub makes: fn(&Expr, &DFSchema) -> Option<bool>,
    /// The same for a column that is not followed: of an outer row or of a recursive query.
    pub presumes: &'a dyn Fn(&Column, &Field) -> bool,
}

impl Origin<'_> {
    /// Whether `expr` is such a value. `passed_on` tells that of its columns.
    pub fn gives(self, expr: &Expr, schema: &DFSchema, passed_on: &dyn Fn(&Column) -> bool) -> bool {
        let mut found = false;
        _ = expr.apply(|part| {
            let verdict = match part {
                Expr::Alias(_) => None,
                // The difference of two times is no time, whatever they are made of.
                Expr::BinaryExpr(it)
                    if it.op == Operator::Minus
                        && matches!(
                            type_of(&it.right, schema),
                            DataType::Date32 | DataType::Timestamp(..)
                        ) =>
                {
                    Some(false)
                }
                // A long chain is slow to type.
                Expr::BinaryExpr(it) => (!it.op.is_numerical_operators()).then_some(false),
                _ if !(self.holds)(&type_of(part, schema)) => Some(false),
                Expr::OuterReferenceColumn(field, column) => Some((self.presumes)(column, field)),
                Expr::ScalarSubquery(inner) => Some(!self.columns(&inner.subquery).is_empty()),
                Expr::Column(column) => Some(passed_on(column)),
                _ if let Some((whole, path)) = members::taken(part, schema)
                    && members::item(&type_of(part, schema)).is_temporal() =>
                {
                    Some(self.gives_at(whole, &path, schema, passed_on))
                }
                _ => (self.makes)(part, schema)
                    .or_else(|| Some(sources(part)?.into_iter().any(|it| self.gives(it, schema, passed_on)))),
            };
            found = verdict == Some(true);
            Ok(match verdict {
                Some(true) => TreeNodeRecursion::Stop,
                Some(false) => TreeNodeRecursion::Jump,
                None => TreeNodeRecursion::Continue,
            })
        });
        found
    }

    /// The same for the [member](members) of `whole` at `path`.
    fn gives_at(
        self,
        whole: &Expr,
        path: &[&str],
        schema: &DFSchema,
        passed_on: &dyn Fn(&Column) -> bool,
    ) -> bool {
        let Some((first, rest)) = path.split_first() else { return self.gives(whole, schema, passed_on) };
        let whole_kind = type_of(whole, schema);
        let Some(kind) = members::type_at(&whole_kind, path) else { return false };
        match whole {
            Expr::Column(column) => passed_on(&members::of_column(column, path)),
            Expr::OuterReferenceColumn(_, column) => {
                (self.presumes)(&members::of_column(column, path), &Field::new("", kind.clone(), true))
            }
            Expr::ScalarSubquery(inner) => {
                let only = inner.subquery.schema().qualified_field(0).into();
                self.columns(&inner.subquery).contains(&members::of_column(&only, path))
            }
            _ if let Some((outer, start)) = members::taken(whole, schema) => {
                self.gives_at(outer, &[&start, path].concat(), schema, passed_on)
            }
            _ if let Some(value) = members::given(whole, first, schema) => {
                self.gives_at(value, rest, schema, passed_on)
            }
            _ => {
                let mut operands = Vec::new();
                _ = whole.apply_children(|operand| {
                    operands.push(operand);
                    Ok(TreeNodeRecursion::Continue)
                });
                let mut operands = sources(whole).unwrap_or(operands).into_iter();
                operands.any(|it| self.gives_at(it, path, schema, passed_on))
            }
        }
    }

    /// Where a value of this type may be or have such a one, and the type there.
    fn places_in(self, kind: &DataType) -> impl Iterator<Item = (Vec<&str>, &DataType)> {
        let holds = self.holds;
        [(Vec::new(), kind)].into_iter().chain(members::times_in(kind)).filter(move |(_, kind)| holds(kind))
    }

    pub fn may_be_in(self, plan: &LogicalPlan) -> bool {
        plan.schema().fields().iter().any(|field| self.places_in(field.data_type()).next().is_some())
    }

    /// The columns of `plan` that are such values, and the members of its columns that are.
    pub fn columns(self, plan: &LogicalPlan) -> HashSet<Column> {
        if !self.may_be_in(plan) {
            return HashSet::default();
        }
        let (inputs, schema) = (plan.inputs(), input_schema(plan));
        let of_inputs: Vec<_> = inputs.iter().map(|input| self.columns(input)).collect();
        let passed_on = |column: &Column| of_inputs.iter().any(|such| such.contains(column));
        let width = plan.schema().fields().len();
        let is_such = |index: usize, column: &Column, path: &[&str], kind: &DataType| {
            let computed = |expr: &Expr| self.gives_at(expr, path, &schema, &passed_on);
            let call =
                |calls: &[Expr]| (index + calls.len()).checked_sub(width).map(|at| computed(&calls[at]));
            match plan {
                LogicalPlan::Projection(select) => computed(&select.expr[index]),
                LogicalPlan::Distinct(Distinct::On(on)) => computed(&on.select_expr[index]),
                LogicalPlan::Window(window) => call(&window.window_expr).unwrap_or_else(|| passed_on(column)),
                LogicalPlan::Aggregate(by) => call(&by.aggr_expr).unwrap_or_else(|| {
                    let keys = grouping_set_to_exprlist(&by.group_expr).unwrap_or_default();
                    keys.get(index).is_some_and(|key| computed(key))
                }),
                LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
                    inputs.iter().zip(&of_inputs).any(|(input, such)| {
                        such.contains(&members::of_column(
                            &input.schema().qualified_field(index).into(),
                            path,
                        ))
                    })
                }
                LogicalPlan::Values(rows) => {
                    rows.values.iter().filter_map(|row| as_written(&row[index])).any(computed)
                }
                LogicalPlan::Unnest(unnest) => {
                    let (source, name) =
                        (unnest.dependency_indices[index], plan.schema().field(index).name());
                    let whole = Column::from(schema.qualified_field(source));
                    // A struct's members become columns that are named after it and them.
                    let member = name.strip_prefix(&whole.name).and_then(|rest| rest.strip_prefix('.'));
                    let member = member.filter(|_| unnest.struct_type_columns.contains(&source));
                    match members::type_at(schema.field(source).data_type(), member.as_slice()) {
                        Some(_) if members::item(kind).is_temporal() => {
                            passed_on(&members::of_column(&whole, &[member.as_slice(), path].concat()))
                        }
                        _ => passed_on(&whole),
                    }
                }
                LogicalPlan::TableScan(scan) if let Some(value) = as_declared(scan, &column.name) => {
                    computed(&value)
                }
                _ if inputs.is_empty() => (self.presumes)(
                    column,
                    &plan.schema().field(index).as_ref().clone().with_data_type(kind.clone()),
                ),
                _ => passed_on(column),
            }
        };
        let mut found = HashSet::default();
        for (index, (table, field)) in plan.schema().iter().enumerate() {
            for (path, kind) in self.places_in(field.data_type()) {
                let column = members::of_column(&(table, field).into(), &path);
                found.extend(is_such(index, &column, &path, kind).then_some(column));
            }
        }
        found
    }
}

/// The operands that give `expr` its value, if it also has others, which only pick or sort.
fn sources(expr: &Expr) -> Option<Vec<&Expr>> {
    match expr {
        Expr::Case(case) => {
            Some(case.when_then_expr.iter().map(|it| &*it.1).chain(case.else_expr.as_deref()).collect())
        }
        // A bucket is not made of its origin.
        Expr::ScalarFunction(call) if call.name().starts_with("date_bin") => Some(vec![call.args.get(1)?]),
        _ => Some(aggregate_call(expr)?.1.iter().collect()),
    }
}

/// A cell of `VALUES` before the planner made it a decimal like the rest of its column, unless it is a bare NULL.
fn as_written(cell: &Expr) -> Option<&Expr> {
    match cell {
        Expr::Cast(it) if holds_decimals(it.field.data_type()) && marked(cell).is_none() => Some(&it.expr),
        Expr::Literal(value, _) if value.is_null() => None,
        _ => Some(cell),
    }
}

/// An [`Origin`] as the expressions of one node see it. The node's inputs are followed once, when that is first needed.
pub(super) struct Lineage<'a> {
    pub origin: Origin<'a>,
    inputs: Vec<LogicalPlan>,
    columns: OnceCell<HashSet<Column>>,
}

impl<'a> Lineage<'a> {
    pub fn new(origin: Origin<'a>, inputs: &[&LogicalPlan]) -> Self {
        let inputs = inputs.iter().copied().filter(|input| origin.may_be_in(input)).cloned().collect();
        Self { origin, inputs, columns: OnceCell::new() }
    }

    pub fn gives(&self, expr: &Expr, schema: &DFSchema) -> bool {
        let all = || self.inputs.iter().flat_map(|input| self.origin.columns(input)).collect();
        self.origin.gives(expr, schema, &|column| self.columns.get_or_init(all).contains(column))
    }
}
