//! The last step of logical planning: each read of a table, with as much of the plan above it as the shard
//! owners can compute, becomes a [`ScanNode`].

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result, internal_datafusion_err};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Expr, Extension, LogicalPlan, LogicalPlanBuilder, Sort, TableProviderFilterPushDown,
    TableScan, TableSource, UserDefinedLogicalNodeCore,
};
use windlass_base::{ColumnKind, DatabaseId, RollupId};
use windlass_catalog::TableSchema;
use windlass_scan::{Output, Scan};

use super::{distinct, ends, latest, partial, several_distinct};
use crate::fetch::Fetch;
use crate::mend::unaliased;
use crate::push::{Constants, Formulas, Order, Pick, Pusher, Wanted};
use crate::table::data_type;

/// One of the database's tables, as the planner sees it.
#[derive(Clone)]
pub(super) struct Source {
    pub table: Arc<TableSchema>,
    pub schema: SchemaRef,
    pub constants: Constants,
    /// False only for comparing answers: DataFusion then computes everything from whole rows.
    pub push_down: bool,
    pub formulas: Arc<Formulas>,
    pub rollup: Option<RollupId>,
}

impl Source {
    pub fn pusher(&self) -> Pusher<'_> {
        Pusher { table: &self.table, constants: self.constants, formulas: Some(&self.formulas) }
    }
}

impl TableSource for Source {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        let support = |&filter| match self.push_down && self.pusher().filtered([filter]).is_some() {
            true => TableProviderFilterPushDown::Exact,
            false => TableProviderFilterPushDown::Unsupported,
        };
        Ok(filters.iter().map(support).collect())
    }
}

/// With `must_spill`, no scan counts on a field having few values, or on a group having few series.
pub(super) fn rewrite(plan: LogicalPlan, must_spill: bool) -> Result<LogicalPlan> {
    let rewritten = plan.transform_down_with_subqueries(|plan| {
        let pushed = match &plan {
            LogicalPlan::TableScan(scan) => match Read::of(&plan) {
                Some(read) => Some(read.rows().map_or_else(|| take_filters_back(scan, read.source), Ok)?),
                None => None,
            },
            LogicalPlan::Aggregate(aggregate) => latest::under_aggregate(aggregate, must_spill)
                .or_else(|| groups(aggregate, must_spill))
                .or_else(|| groups(&distinct::in_one_step(aggregate)?, must_spill))
                .or_else(|| partial::split(aggregate, !must_spill))
                .or_else(|| ends::of_each_series(aggregate))
                .or_else(|| several_distinct::as_groups(aggregate)),
            LogicalPlan::Sort(sort) => top(sort),
            LogicalPlan::Filter(filter) => {
                latest::under_row_number(filter).or_else(|| latest::at_latest_time(filter))
            }
            _ => None,
        };
        Ok(pushed.map_or(Transformed::no(plan), Transformed::yes))
    });
    Ok(rewritten?.data)
}

/// The optimiser may simplify a filter that a scan has taken into one that owners cannot apply.
fn take_filters_back(scan: &TableScan, source: &Source) -> Result<LogicalPlan> {
    let is_pushed = |filter: &Expr| source.pusher().filtered([filter]).is_some();
    let (filters, others): (Vec<_>, Vec<_>) = scan.filters.iter().cloned().partition(is_pushed);
    let others = conjunction(others).ok_or_else(|| internal_datafusion_err!("cannot scan {scan:?}"))?;
    let projected_schema =
        DFSchema::try_from_qualified_schema(scan.table_name.clone(), &source.schema)?.into();
    let all = TableScan { filters, projection: None, projected_schema, fetch: None, ..scan.clone() };
    let rows = LogicalPlanBuilder::new(LogicalPlan::TableScan(all));
    rows.filter(others)?.project(scan.projected_schema.columns().into_iter().map(Expr::Column))?.build()
}

/// The scans of `plan` that read a rollup.
pub(super) fn of_rollups(plan: &LogicalPlan) -> Vec<Arc<Fetch>> {
    let mut found = Vec::new();
    let _ = plan.apply_with_subqueries(|plan| {
        if let LogicalPlan::Extension(Extension { node }) = plan
            && let Some(ScanNode { fetch, .. }) = node.as_any().downcast_ref()
        {
            found.extend(fetch.scan.rollup.map(|_| fetch.clone()));
        }
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

fn groups(aggregate: &Aggregate, must_spill: bool) -> Option<LogicalPlan> {
    let read = Read::whole(&aggregate.input)?;
    let in_table = |exprs: &[Expr]| exprs.iter().map(|expr| read.in_table(expr)).collect::<Option<Vec<_>>>();
    let (keys, values) = (in_table(&aggregate.group_expr)?, in_table(&aggregate.aggr_expr)?);
    // Stored sums give these without reading the rows.
    if values.iter().any(|call| partial::without_scale(unaliased(call), &read).is_some()) {
        return None;
    }
    let mut wanted = Wanted::groups(read.source.pusher(), &keys)?;
    let picks: Vec<_> = keys.iter().chain(&values).map(|expr| wanted.add(expr)).collect::<Option<_>>()?;
    let fetch = Fetch::new(read.source.table.clone(), read.scan()?, wanted, picks);
    // A rollup has no rows to go back to.
    let may_guess = !must_spill && read.source.rollup.is_none();
    (may_guess || !fetch.is_a_guess()).then(|| ScanNode::plan(fetch, &aggregate.schema))?
}

/// The sort stays, and finds its few rows among those that the scan has left.
fn top(sort: &Sort) -> Option<LogicalPlan> {
    let (limit, first, read) = (sort.fetch?, sort.expr.first()?, Read::whole(&sort.input)?);
    let (pusher, key, mut fetch) = (read.source.pusher(), read.in_table(&first.expr)?, read.fetch_rows()?);
    let by = match (pusher.stored(&key), &mut fetch.scan.output) {
        (Some(key), _) => {
            let columns = read.table_scan.projected_schema.columns().into_iter().map(Expr::Column);
            *columns.zip(&fetch.picks).find(|(column, _)| pusher.stored(column) == Some(key))?.1
        }
        (None, Output::Rows(columns)) => {
            columns.push(pusher.float(&key)?);
            let by = Pick::Vector(columns.len() - 1);
            pusher.list_formulas(&mut fetch.scan);
            by
        }
        _ => return None,
    };
    fetch.first_rows(
        Order { by, descending: !first.asc, nulls_first: first.nulls_first },
        sort.expr.len(),
        limit,
    );
    read.replace(&LogicalPlan::Sort(sort.clone()), fetch)
}

/// A read of a table under steps that only compute and rename columns.
pub(super) struct Read<'a> {
    pub source: &'a Source,
    pub table_scan: &'a TableScan,
    top: &'a LogicalPlan,
}

impl<'a> Read<'a> {
    fn of(top: &'a LogicalPlan) -> Option<Self> {
        let mut plan = top;
        loop {
            plan = match plan {
                LogicalPlan::Projection(step) => &step.input,
                LogicalPlan::SubqueryAlias(step) => &step.input,
                LogicalPlan::TableScan(table_scan) => {
                    let source: &dyn std::any::Any = &*table_scan.source;
                    return Some(Self { source: source.downcast_ref()?, table_scan, top });
                }
                _ => return None,
            }
        }
    }

    /// As [`Self::of`], if more of the plan may be pushed into it.
    pub fn whole(top: &'a LogicalPlan) -> Option<Self> {
        Self::of(top).filter(|read| read.source.push_down && read.table_scan.fetch.is_none())
    }

    /// `expr`, which is over the output of the steps, in terms of the table's columns.
    pub fn in_table(&self, expr: &Expr) -> Option<Expr> {
        let (mut expr, mut plan) = (expr.clone(), self.top);
        while let [input] = plan.inputs()[..] {
            (expr, plan) = (lower(expr, plan, input)?, input);
        }
        Some(expr)
    }

    pub fn scan(&self) -> Option<Scan> {
        Some(Scan { rollup: self.source.rollup, ..self.source.pusher().filtered(&self.table_scan.filters)? })
    }

    /// Equal for two reads only if they have the same rows. A bare scan names its formulas by their places in a list.
    pub fn identity(&self) -> Option<(DatabaseId, Scan)> {
        let mut scan = self.scan()?;
        self.source.pusher().list_formulas(&mut scan);
        Some((self.source.table.database, scan))
    }

    fn fetch_rows(&self) -> Option<Fetch> {
        let (pusher, columns) = (self.source.pusher(), self.table_scan.projected_schema.columns());
        let stored: Vec<_> =
            columns.into_iter().map(|c| pusher.stored(&Expr::Column(c))).collect::<Option<_>>()?;
        let (wanted, picks) = Wanted::rows_of(pusher, stored.into_iter());
        Some(Fetch::new(self.source.table.clone(), self.scan()?, wanted, picks))
    }

    fn rows(&self) -> Option<LogicalPlan> {
        ScanNode::plan(self.fetch_rows()?, &self.table_scan.projected_schema)
    }

    /// `plan`, which is a chain of steps that ends in this read, with `fetch` in place of the table.
    pub fn replace(&self, plan: &LogicalPlan, fetch: Fetch) -> Option<LogicalPlan> {
        let mut node = Some(ScanNode::plan(fetch, &self.table_scan.projected_schema)?);
        let swap = |plan| match plan {
            LogicalPlan::TableScan(_) => Ok(Transformed::yes(node.take().expect("a chain has one end"))),
            other => Ok(Transformed::no(other)),
        };
        Some(plan.clone().transform_up(swap).ok()?.data)
    }
}

/// `expr`, which is over the output of `plan`, in terms of one of its inputs. `plan` is a projection, or else
/// passes its input's columns on in order.
pub(crate) fn lower(expr: Expr, plan: &LogicalPlan, input: &LogicalPlan) -> Option<Expr> {
    let swap = |expr: Expr| {
        let Expr::Column(column) = &expr else { return Ok(Transformed::no(expr)) };
        let index = plan.schema().index_of_column(column)?;
        Ok(Transformed::yes(match plan {
            LogicalPlan::Projection(step) => step.expr[index].clone().unalias(),
            _ => Expr::Column(input.schema().qualified_field(index).into()),
        }))
    };
    expr.transform_up(swap).ok().map(|lowered| lowered.data)
}

/// Whether `expr` names a field of one of the database's tables, which `scan` reads.
pub(crate) fn names_field(scan: &TableScan, expr: &Expr) -> bool {
    let source: &dyn std::any::Any = &*scan.source;
    let is_field = |column: &Column| {
        Some(source.downcast_ref::<Source>()?.table.column(&column.name)?.kind != ColumnKind::Tag)
    };
    expr.column_refs().into_iter().any(|column| is_field(column) == Some(true))
}

/// `scan` with a column for each tag, and those, if it reads a time series.
pub(crate) fn with_every_tag(scan: &TableScan) -> Result<Option<(LogicalPlan, Vec<Column>)>> {
    let Some(source) = (&*scan.source as &dyn std::any::Any).downcast_ref::<Source>() else {
        return Ok(None);
    };
    let tags = || source.table.columns().filter(|it| it.kind == ColumnKind::Tag).map(|it| it.name);
    let unnamed = tags().filter(|name| source.schema.index_of(name).is_err());
    let added = unnamed.map(|name| Arc::new(Field::new(name, data_type(ColumnKind::Tag), true)));
    let schema = Schema::new(Vec::from_iter(source.schema.fields().iter().cloned().chain(added))).into();
    let rows = LogicalPlanBuilder::scan(
        scan.table_name.clone(),
        Arc::new(Source { schema, ..source.clone() }),
        None,
    )?;
    Ok(Some((rows.build()?, tags().map(|name| Column::new(Some(scan.table_name.clone()), name)).collect())))
}

/// A leaf of the plan that stands for one [`Fetch`].
#[derive(Debug, Clone)]
pub(super) struct ScanNode {
    pub fetch: Arc<Fetch>,
    pub schema: DFSchemaRef,
}

impl ScanNode {
    /// Fails unless `fetch` gives the types that the plan above expects.
    pub fn plan(fetch: Fetch, schema: &DFSchemaRef) -> Option<LogicalPlan> {
        let kinds = fetch.kinds();
        let given = fetch.picks.iter().map(|pick| pick.data_type(&kinds));
        let fits = given.eq(schema.fields().iter().map(|field| field.data_type().clone()));
        let node = Arc::new(Self { fetch: Arc::new(fetch), schema: schema.clone() });
        fits.then_some(LogicalPlan::Extension(Extension { node }))
    }
}

// Nodes are made after optimisation, so nothing gains by finding two of them equal.
impl PartialEq for ScanNode {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.fetch, &other.fetch)
    }
}

impl Eq for ScanNode {}

impl PartialOrd for ScanNode {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Arc::as_ptr(&self.fetch).partial_cmp(&Arc::as_ptr(&other.fetch))
    }
}

impl Hash for ScanNode {
    fn hash<H: Hasher>(&self, state: &mut H) {
        Arc::as_ptr(&self.fetch).hash(state);
    }
}

impl UserDefinedLogicalNodeCore for ScanNode {
    fn name(&self) -> &str {
        "Scan"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        Vec::new()
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Scan: {}", self.fetch)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, _: Vec<LogicalPlan>) -> Result<Self> {
        Ok(self.clone())
    }
}
