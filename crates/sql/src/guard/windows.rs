//! Window functions that can give each row a copy of another, and a guard inside those that can give it all the others.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, LogicalPlan, Signature, WindowFunctionDefinition,
};
use datafusion::physical_expr::window::{StandardWindowExpr, WindowExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec, WindowUDFExpr};

use super::claim;
use super::size::{bytes, is_fixed};

const COLLECTING: [&str; 2] = ["array_agg", "string_agg"];
const SHIFTING: [&str; 2] = ["lag", "lead"];

/// Those of `operator`'s window functions that can put one long value in many rows.
pub(super) fn repeating_functions(operator: &dyn ExecutionPlan) -> Result<Vec<&dyn WindowExpr>> {
    let whole = operator.downcast_ref().map(WindowAggExec::window_expr);
    let functions = whole.or(operator.downcast_ref().map(BoundedWindowAggExec::window_expr));
    let mut repeating = Vec::new();
    for function in functions.unwrap_or_default() {
        if !is_fixed(function.field()?.data_type()) && !only_shifts(&**function) {
            repeating.push(&**function);
        }
    }
    Ok(repeating)
}

/// With `IGNORE NULLS`, a value fills the whole gap that follows it.
fn only_shifts(function: &dyn WindowExpr) -> bool {
    let standard = function.as_any().downcast_ref::<StandardWindowExpr>();
    let call = standard.and_then(|it| it.get_standard_func_expr().as_any().downcast_ref::<WindowUDFExpr>());
    call.is_some_and(|call| SHIFTING.contains(&call.fun().name()) && !call.ignore_nulls())
}

/// For a plan that has been optimised, since the guard hides a function from the optimiser.
pub(crate) fn guard_windows(plan: LogicalPlan) -> Result<LogicalPlan> {
    let guard = |mut expr: Expr| {
        if let Expr::WindowFunction(window) = &mut expr
            && let WindowFunctionDefinition::AggregateUDF(function) = &mut window.fun
            && COLLECTING.contains(&function.name())
        {
            *function = Arc::new(Guarded(function.clone()).into());
        }
        Ok(Transformed::yes(expr))
    };
    let guarded = plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Window(_) => node.map_expressions(|expr| expr.transform_up(guard)),
        _ => Ok(Transformed::no(node)),
    });
    Ok(guarded?.data)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Guarded(Arc<AggregateUDF>);

impl AggregateUDFImpl for Guarded {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(given)
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        self.0.return_type(given)
    }

    fn return_field(&self, given: &[FieldRef]) -> Result<FieldRef> {
        self.0.return_field(given)
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Claiming(self.0.accumulator(args)?, 0)))
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Claiming(self.0.create_sliding_accumulator(args)?, 0)))
    }
}

/// An accumulator, and the bytes of all its results so far.
#[derive(Debug)]
struct Claiming(Box<dyn Accumulator>, usize);

impl Accumulator for Claiming {
    /// The rows' results are joined into one array at the end, and may share their memory until then.
    fn evaluate(&mut self) -> Result<ScalarValue> {
        let value = self.0.evaluate()?;
        self.1 += bytes(&value.to_array()?);
        claim(self.1)?;
        Ok(value)
    }

    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.0.supports_retract_batch()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.0.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states)
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}
