//! The plan node that joins pieces.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use datafusion::common::{DFSchemaRef, Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, UserDefinedLogicalNodeCore};
use datafusion::physical_plan::ExecutionPlan;
use futures::{StreamExt, TryStreamExt, stream};

use super::bridge;
use super::call::Call;
use super::grid::TimeKey;
use super::timetable::Timetable;
use crate::operator::Operator;
use crate::session::Session;

/// What a column of the result is.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) enum Role {
    /// Part of what names a device.
    Device,
    Time(TimeKey),
    Course(Call),
    /// Another aggregate, with its value over no rows.
    Other(ScalarValue),
}

/// Of the range.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Side {
    Before,
    Within,
    After,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Spec {
    pub roles: Vec<Role>,
    /// The width and the origin of buckets in which no time key changes.
    pub grid: Option<(i64, i64)>,
    /// For each input after the first, where its points are.
    pub sides: Vec<Side>,
    /// How many columns of those name a series of a device.
    pub series: usize,
    pub timetables: Vec<Timetable>,
    pub now: i64,
}

impl Spec {
    pub fn calls(&self) -> impl Iterator<Item = Call> {
        self.roles.iter().filter_map(|role| if let Role::Course(call) = role { Some(*call) } else { None })
    }
}

impl fmt::Display for Spec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.calls().map(|call| call.course.name()).collect::<Vec<_>>().join(", "))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Bridge {
    /// The first has the columns of the result, with pieces in the place of each course. The others have those that name
    /// a device and a series, and a point for each course. All end with the listing of each timetable, and
    /// the first and the last time of the range, which may be NULL.
    pub(super) inputs: Vec<LogicalPlan>,
    pub(super) spec: Arc<Spec>,
    pub(super) schema: DFSchemaRef,
}

impl Bridge {
    pub fn of(plan: &LogicalPlan) -> Option<&Self> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }

    /// Whether a column helps to name a device. Each input has such a column under the same name.
    pub fn names_device(&self, index: usize) -> bool {
        self.spec.roles[index] == Role::Device
    }

    pub fn physical(
        &self,
        inputs: &[Arc<dyn ExecutionPlan>],
        session: &Arc<Session>,
    ) -> Arc<dyn ExecutionPlan> {
        let (spec, schema, session) = (self.spec.clone(), self.schema.inner().clone(), session.clone());
        Operator::plan("Bridge", spec.clone(), schema.clone(), inputs.to_vec(), move |inputs| {
            stream::once(bridge::run(spec.clone(), schema.clone(), inputs, session.clone()))
                .try_flatten()
                .boxed()
        })
    }
}

impl PartialOrd for Bridge {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        (self == other).then_some(Ordering::Equal)
    }
}

impl UserDefinedLogicalNodeCore for Bridge {
    fn name(&self) -> &str {
        "Bridge"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        self.inputs.iter().collect()
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    /// A device does not depend on the others, but a bucket does.
    fn prevent_predicate_push_down_columns(&self) -> HashSet<String> {
        let fields = self.schema.fields().iter().enumerate();
        fields
            .filter(|(index, _)| !self.names_device(*index))
            .map(|(_, field)| field.name().clone())
            .collect()
    }

    fn necessary_children_exprs(&self, _: &[usize]) -> Option<Vec<Vec<usize>>> {
        Some(self.inputs.iter().map(|input| (0..input.schema().fields().len()).collect()).collect())
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Bridge: {}", self.spec)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, inputs: Vec<LogicalPlan>) -> Result<Self> {
        Ok(Self { inputs, spec: self.spec.clone(), schema: self.schema.clone() })
    }
}
