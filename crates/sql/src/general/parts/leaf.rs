//! What stands in a plan for a piece of it that DataFusion is not to look into.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::common::{DFSchemaRef, Result};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};
use datafusion::physical_plan::ExecutionPlan;
use windlass_catalog::TableSchema;

use super::node::Parts;
use super::small::Found;
use crate::general::once::Use;
use crate::session::Session;

/// These are made after optimisation, so nothing gains by finding two of them equal.
#[derive(Clone, Debug)]
pub(in crate::general) enum Leaf {
    Parts(Arc<Parts>),
    Found(Arc<Found>),
    Once(Arc<Use>),
}

impl Leaf {
    pub fn of(plan: &LogicalPlan) -> Option<&Self> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }

    pub fn plan(self) -> LogicalPlan {
        LogicalPlan::Extension(Extension { node: Arc::new(self) })
    }

    pub fn tables(&self) -> Vec<Arc<TableSchema>> {
        match self {
            Self::Parts(parts) => tables_of(&parts.plan),
            Self::Found(found) => tables_of(&found.plan),
            // The statement lists those of each such step once.
            Self::Once(_) => Vec::new(),
        }
    }

    pub fn physical(&self, session: &Arc<Session>) -> Result<Arc<dyn ExecutionPlan>> {
        match self {
            Self::Parts(parts) => parts.physical(session),
            Self::Found(found) => Ok(found.physical()),
            Self::Once(rows) => Ok(rows.physical(session)),
        }
    }

    fn address(&self) -> usize {
        match self {
            Self::Parts(parts) => Arc::as_ptr(parts).addr(),
            Self::Found(found) => Arc::as_ptr(found).addr(),
            Self::Once(rows) => Arc::as_ptr(rows).addr(),
        }
    }
}

fn tables_of(plan: &LogicalPlan) -> Vec<Arc<TableSchema>> {
    match (Leaf::of(plan), super::keys::scan_of(plan)) {
        (Some(leaf), _) => leaf.tables(),
        (_, Some(scan)) => vec![scan.fetch.table.clone()],
        _ => plan.inputs().into_iter().flat_map(tables_of).collect(),
    }
}

impl PartialEq for Leaf {
    fn eq(&self, other: &Self) -> bool {
        self.address() == other.address()
    }
}

impl Eq for Leaf {}

impl PartialOrd for Leaf {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        (self == other).then_some(Ordering::Equal)
    }
}

impl Hash for Leaf {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name().hash(state);
    }
}

impl UserDefinedLogicalNodeCore for Leaf {
    fn name(&self) -> &str {
        match self {
            Self::Parts(_) => "Parts",
            Self::Found(_) => "Found",
            Self::Once(_) => "Once",
        }
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        Vec::new()
    }

    fn schema(&self) -> &DFSchemaRef {
        match self {
            Self::Parts(parts) => parts.plan.schema(),
            Self::Found(found) => found.plan.schema(),
            Self::Once(rows) => &rows.schema,
        }
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Parts(parts) => write!(f, "Parts: {parts}"),
            Self::Found(found) => write!(f, "Found: {found}"),
            Self::Once(rows) => write!(f, "Once: {rows}"),
        }
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, _: Vec<LogicalPlan>) -> Result<Self> {
        Ok(self.clone())
    }
}
