//! The plan node that fills gaps.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use datafusion::common::{DFSchemaRef, Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, UserDefinedLogicalNodeCore};
use datafusion::physical_plan::ExecutionPlan;
use futures::{StreamExt, TryStreamExt, stream};

use super::fill;
use crate::operator::Operator;
use crate::session::Session;

/// What a column of the input is, and so what it holds in a row that is added.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) enum Role {
    /// Part of what names a series.
    Key,
    Bucket,
    /// An aggregate, with its value over no rows.
    Aggregate(ScalarValue),
    /// These two have the most nanoseconds that they may reach across.
    Locf(u64),
    Interpolate(u64),
    /// The first or the last time asked for, in nanoseconds, as a subquery gives it. It is the same in every row.
    From,
    To,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Spec {
    pub width: ScalarValue,
    pub origin: i64,
    /// The zone whose clocks the buckets follow.
    pub zone: Option<Arc<str>>,
    /// The first and last time asked for. Where the query gives none, the data does.
    pub from: Option<i64>,
    pub to: Option<i64>,
    pub roles: Vec<Role>,
}

impl Spec {
    /// Of the columns that have `role`.
    pub fn places_of(&self, role: Role) -> impl Iterator<Item = usize> {
        (0..self.roles.len()).filter(move |&at| self.roles[at] == role)
    }
}

impl fmt::Display for Spec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "from={:?}, to={:?}, columns={:?}", self.from, self.to, self.roles)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct GapFill {
    pub(super) input: LogicalPlan,
    pub(super) spec: Arc<Spec>,
    /// The input's columns, all nullable.
    pub(super) schema: DFSchemaRef,
}

impl GapFill {
    pub fn physical(
        &self,
        inputs: &[Arc<dyn ExecutionPlan>],
        session: &Arc<Session>,
    ) -> Arc<dyn ExecutionPlan> {
        let (spec, schema, session) = (self.spec.clone(), self.schema.inner().clone(), session.clone());
        Operator::plan("GapFill", spec.clone(), schema.clone(), inputs.to_vec(), move |mut inputs| {
            let filled = fill::run(spec.clone(), schema.clone(), inputs.remove(0), session.clone());
            stream::once(filled).try_flatten().boxed()
        })
    }
}

impl PartialOrd for GapFill {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        (self == other).then_some(Ordering::Equal)
    }
}

// The defaults keep filters, limits and projections from moving below this node, as they must.
impl UserDefinedLogicalNodeCore for GapFill {
    fn name(&self) -> &str {
        "GapFill"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn necessary_children_exprs(&self, _: &[usize]) -> Option<Vec<Vec<usize>>> {
        Some(vec![(0..self.spec.roles.len()).collect()])
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "GapFill: {}", self.spec)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        Ok(Self { input: inputs.remove(0), spec: self.spec.clone(), schema: self.schema.clone() })
    }
}
