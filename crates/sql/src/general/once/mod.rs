//! A `WITH` query or a view that is used more than once is one table.
//!
//! The planner puts a copy of it at each use. Copies that only pick and join rows give the same ones, and each gains from its
//! own conditions. But two runs of a `LIMIT` or a window may break ties otherwise, and two of a sum add in other orders.
//! So such a step is taken out of the plan, computed once, and its [rows](rows) are handed to each use:
//!
//! ```text
//! Filter: drawn = (Aggregate: max(drawn)            Filter: drawn = (Aggregate: max(drawn)
//!                    Aggregate: sum(kw) …)    ->                       Once: 0)
//!   Aggregate: sum(kw) …                              Once: 0, of Aggregate: sum(kw) …
//! ```
//!
//! While the plan is optimised a table stands for it, which learns what the uses [need](needs) of it.

mod needs;
mod rows;

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::datasource::DefaultTableSource;
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::logical_expr::{
    Distinct, Expr, LogicalPlan, LogicalPlanBuilder, TableProviderFilterPushDown, TableScan, TableSource,
};
use windlass_base::HashMap;

pub(super) use self::rows::{Once, Use, all_in};
use super::orders::is_numbering;
use super::parts::Leaf;
use crate::mend::{columns_of, unaliased, upwards};

/// Gives what `finish` makes of `plan`, and of each step that it has once. `named` has all `WITH` queries and views.
pub(super) fn finished(
    plan: LogicalPlan,
    named: &BTreeSet<String>,
    finish: &dyn Fn(LogicalPlan) -> crate::Result<LogicalPlan>,
) -> crate::Result<LogicalPlan> {
    // The statement, and then each step, with the name that it is in. Only earlier ones use a later one.
    let mut plans = vec![(None, plan)];
    while let Some(step) = largest_repeated(&plans, named)? {
        let table = Arc::new(Table::of(plans.len(), &step.plan));
        let mut replace =
            |found: Step| if found == step { table.read(&found.plan).map(Some) } else { Ok(None) };
        for (name, plan) in &mut plans {
            *plan = Walk::new(named, name).below(std::mem::take(plan), &mut replace)?;
        }
        plans.push((Some(step.name), step.plan));
    }
    let mut done: Vec<(LogicalPlan, Vec<usize>)> = Vec::new();
    for (number, (_, plan)) in plans.into_iter().enumerate() {
        let mut uses = Vec::new();
        for (user, _) in &done {
            user.apply_with_subqueries(|node| {
                uses.extend(Table::read_by(node).filter(|it| it.0 == number).map(|it| it.1.clone()));
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        let (plan, columns) = if number == 0 { (plan, Vec::new()) } else { needs::narrowed(plan, &uses)? };
        done.push((finish(plan)?, columns));
    }
    Ok(linked(done)?)
}

/// The first of `done`, with the later ones in the places of their tables. Each has those of its table's columns that are read.
fn linked(mut done: Vec<(LogicalPlan, Vec<usize>)>) -> Result<LogicalPlan> {
    let mut later: HashMap<usize, (Arc<Once>, Vec<usize>)> = HashMap::default();
    loop {
        let (plan, columns) = done.pop().expect("the statement is the first");
        let link = &mut |node: LogicalPlan| {
            let Some((number, scan)) = Table::read_by(&node) else { return Ok(Transformed::no(node)) };
            let (once, has) = &later[&number];
            let picks = needs::read(scan).into_iter().map(|at| has.partition_point(|&it| it < at)).collect();
            Ok(Transformed::yes(Leaf::Once(Arc::new(once.used(picks, node.schema()))).plan()))
        };
        let plan = if later.is_empty() { plan } else { upwards(plan, link)?.data };
        match done.len() {
            0 => return Ok(plan),
            number => later.insert(number, (Once::new(number, plan), columns)),
        };
    }
}

/// One that may differ between runs. Its copies are equal, and those that are only spelled alike are not.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Step {
    /// Of the innermost `WITH` query or view that it is in, without its schema.
    name: String,
    plan: LogicalPlan,
    /// How many equal ones that has before it.
    twins: usize,
}

fn largest_repeated(
    plans: &[(Option<String>, LogicalPlan)],
    named: &BTreeSet<String>,
) -> Result<Option<Step>> {
    if named.is_empty() {
        return Ok(None);
    }
    let (mut seen, mut largest) = (HashMap::default(), None::<(usize, Step)>);
    let mut count = |step: Step| {
        crate::guard::check()?;
        if seen.insert(step.clone(), ()).is_some()
            && let Some(size) = size_if_alone(&step.plan)?
            && largest.as_ref().is_none_or(|it| it.0 < size)
        {
            largest = Some((size, step));
        }
        Ok(None)
    };
    for (name, plan) in plans {
        Walk::new(named, name).below(plan.clone(), &mut count)?;
    }
    Ok(largest.map(|it| it.1))
}

/// The number of its nodes, unless it needs an outer row or the last round of a recursion.
fn size_if_alone(plan: &LogicalPlan) -> Result<Option<usize>> {
    let (mut size, mut rounds, mut recursions) = (0, 0, 0);
    plan.apply_with_subqueries(|node| {
        size += 1;
        recursions += usize::from(matches!(node, LogicalPlan::RecursiveQuery(_)));
        if let LogicalPlan::TableScan(scan) = node {
            let source = (&*scan.source as &dyn std::any::Any).downcast_ref::<DefaultTableSource>();
            rounds += usize::from(source.is_some_and(|it| it.table_provider.is::<CteWorkTable>()));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok((rounds <= recursions && plan.all_out_ref_exprs().is_empty()).then_some(size))
}

/// Through one use of a `WITH` query or a view, or through the statement.
struct Walk<'a> {
    named: &'a BTreeSet<String>,
    name: Option<String>,
    seen: Vec<LogicalPlan>,
}

type Replace<'a> = dyn FnMut(Step) -> Result<Option<LogicalPlan>> + 'a;

impl<'a> Walk<'a> {
    fn new(named: &'a BTreeSet<String>, name: &Option<String>) -> Self {
        Self { named, name: name.clone(), seen: Vec::new() }
    }

    /// Offers each [`Step`] to `replace`, from the top down.
    fn steps(&mut self, plan: LogicalPlan, replace: &mut Replace) -> Result<LogicalPlan> {
        if let LogicalPlan::SubqueryAlias(it) = &plan
            && self.named.contains(it.alias.table())
        {
            return Self::new(self.named, &Some(it.alias.table().into())).below(plan, replace);
        }
        if let Some(name) = self.name.clone().filter(|_| may_differ(&plan)) {
            let twins = self.seen.iter().filter(|it| **it == plan).count();
            self.seen.push(plan.clone());
            if let Some(other) = replace(Step { name, plan: plan.clone(), twins })? {
                return Ok(other);
            }
        }
        self.below(plan, replace)
    }

    fn below(&mut self, plan: LogicalPlan, replace: &mut Replace) -> Result<LogicalPlan> {
        let mut each = |it| self.steps(it, replace).map(Transformed::yes);
        Ok(plan.map_subqueries(&mut each)?.data.map_children(each)?.data)
    }
}

/// Whether `node` may give other rows for the same ones in another order.
fn may_differ(node: &LogicalPlan) -> bool {
    let is_exact = |call: &Expr, sums_floats: bool| match unaliased(call) {
        Expr::AggregateFunction(call) => match call.func.name() {
            "sum" => !sums_floats,
            name => {
                matches!(name, "count" | "min" | "max" | "bool_and" | "bool_or")
                    || name.starts_with("selector_")
            }
        },
        _ => false,
    };
    is_volatile(node)
        || match node {
            LogicalPlan::Limit(_) | LogicalPlan::Distinct(Distinct::On(_)) => true,
            LogicalPlan::Sort(sort) => sort.fetch.is_some(),
            LogicalPlan::Window(window) => !is_numbering(window),
            LogicalPlan::Aggregate(by) => {
                let mut calls = by.aggr_expr.iter().rev().zip(by.schema.fields().iter().rev());
                !calls.all(|(call, field)| is_exact(call, field.data_type().is_floating()))
            }
            // Of rows that tie in time it takes any.
            LogicalPlan::AsOfJoin(_) => true,
            // Gaps are filled, and courses joined, from such aggregates.
            LogicalPlan::Extension(_) => true,
            _ => false,
        }
}

pub(super) fn is_volatile(node: &LogicalPlan) -> bool {
    let stop = |expr: &Expr| {
        Ok(if expr.is_volatile() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    node.apply_expressions(stop).is_ok_and(|end| end == TreeNodeRecursion::Stop)
}

/// What stands for a step while the plan is optimised. Its columns are named by their places.
struct Table {
    number: usize,
    schema: SchemaRef,
}

impl Table {
    fn of(number: usize, plan: &LogicalPlan) -> Self {
        let fields = plan.schema().fields().iter().enumerate();
        let fields = fields.map(|(at, it)| Field::clone(it).with_name(at.to_string()).with_nullable(true));
        Self { number, schema: Schema::new(Vec::from_iter(fields)).into() }
    }

    /// A plan with the columns of `step`.
    fn read(self: &Arc<Self>, step: &LogicalPlan) -> Result<LogicalPlan> {
        let rows =
            LogicalPlanBuilder::scan(format!("__once_{}", self.number), self.clone(), None)?.build()?;
        let names = columns_of(&rows).into_iter().zip(step.schema().columns());
        LogicalPlanBuilder::new(rows)
            .project(names.map(|(it, to)| it.alias_qualified(to.relation, to.name)))?
            .build()
    }

    fn read_by(node: &LogicalPlan) -> Option<(usize, &TableScan)> {
        let LogicalPlan::TableScan(scan) = node else { return None };
        Some(((&*scan.source as &dyn std::any::Any).downcast_ref::<Self>()?.number, scan))
    }
}

impl TableSource for Table {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }
}
