//! The one physical operator that Windlass adds to DataFusion: a named step that yields streams of rows.
//! Scans, parts, gap filling, the start of a join and system tables are all instances of it.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties, execute_stream,
};
use futures::stream::BoxStream;

pub(crate) type Batches = BoxStream<'static, Result<RecordBatch>>;
type Run = dyn Fn(usize, Vec<SendableRecordBatchStream>) -> Batches + Send + Sync;

#[derive(Clone)]
pub(crate) struct Operator {
    name: &'static str,
    /// What `EXPLAIN` prints after the name.
    detail: Arc<dyn fmt::Display + Send + Sync>,
    inputs: Vec<Arc<dyn ExecutionPlan>>,
    properties: Arc<PlanProperties>,
    /// Whether it reads the partition of its inputs that it is asked for, or else all of them as one stream.
    is_by_partition: bool,
    run: Arc<Run>,
}

impl Operator {
    /// `run` is given one stream for each input. A recursive query calls it more than once.
    pub fn plan(
        name: &'static str,
        detail: Arc<dyn fmt::Display + Send + Sync>,
        schema: SchemaRef,
        inputs: Vec<Arc<dyn ExecutionPlan>>,
        run: impl Fn(Vec<SendableRecordBatchStream>) -> Batches + Send + Sync + 'static,
    ) -> Arc<dyn ExecutionPlan> {
        Self::with_properties(name, detail, properties(schema, 1), inputs, run)
    }

    /// All the partitions of `input` as one stream, of which nothing more is known.
    pub fn merging(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        Self::plan("Merge", Arc::new(""), input.schema(), vec![input], |mut all| Box::pin(all.remove(0)))
    }

    /// One without inputs, whose `run` is given the number of a partition.
    pub fn partitioned(
        name: &'static str,
        detail: Arc<dyn fmt::Display + Send + Sync>,
        schema: SchemaRef,
        partitions: usize,
        run: impl Fn(usize) -> Batches + Send + Sync + 'static,
    ) -> Arc<dyn ExecutionPlan> {
        let (properties, run) =
            (properties(schema, partitions), Arc::new(move |partition, _| run(partition)));
        Arc::new(Self { name, detail, inputs: Vec::new(), properties, is_by_partition: true, run })
    }

    /// In the place of an operator with these `properties`, which makes a partition of each of its input's.
    pub fn each_partition(
        name: &'static str,
        detail: Arc<dyn fmt::Display + Send + Sync>,
        properties: Arc<PlanProperties>,
        input: &Arc<dyn ExecutionPlan>,
        run: impl Fn(SendableRecordBatchStream) -> Batches + Send + Sync + 'static,
    ) -> Arc<dyn ExecutionPlan> {
        let run = Arc::new(move |_, mut inputs: Vec<_>| run(inputs.remove(0)));
        Arc::new(Self { name, detail, inputs: vec![input.clone()], properties, is_by_partition: true, run })
    }

    /// As [`Self::plan`], in the place of an operator with these `properties`, which must include having one partition.
    pub fn with_properties(
        name: &'static str,
        detail: Arc<dyn fmt::Display + Send + Sync>,
        properties: Arc<PlanProperties>,
        inputs: Vec<Arc<dyn ExecutionPlan>>,
        run: impl Fn(Vec<SendableRecordBatchStream>) -> Batches + Send + Sync + 'static,
    ) -> Arc<dyn ExecutionPlan> {
        Arc::new(Self {
            name,
            detail,
            inputs,
            properties,
            is_by_partition: false,
            run: Arc::new(move |_, inputs| run(inputs)),
        })
    }
}

fn properties(schema: SchemaRef, partitions: usize) -> Arc<PlanProperties> {
    let partitioning = Partitioning::UnknownPartitioning(partitions);
    let (emission, boundedness) = (EmissionType::Incremental, Boundedness::Bounded);
    Arc::new(PlanProperties::new(EquivalenceProperties::new(schema), partitioning, emission, boundedness))
}

impl fmt::Debug for Operator {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.name, self.detail)
    }
}

impl DisplayAs for Operator {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{self:?}")
    }
}

impl ExecutionPlan for Operator {
    fn name(&self) -> &str {
        self.name
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        self.inputs.iter().collect()
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false; self.inputs.len()]
    }

    fn with_new_children(
        self: Arc<Self>,
        inputs: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self { inputs, ..Self::clone(&self) }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let inputs = self.inputs.iter().map(|input| match self.is_by_partition {
            true => input.execute(partition, context.clone()),
            false => execute_stream(input.clone(), context.clone()),
        });
        let inputs = inputs.collect::<Result<_>>()?;
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), (self.run)(partition, inputs))))
    }
}
