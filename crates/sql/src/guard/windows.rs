//! Window functions that can give each row a copy of another, and a guard inside those that can give it all the others.

use std::sync::Arc;

use arrow::array::ArrayRef;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, Expr, LogicalPlan, WindowFunctionDefinition};
use datafusion::physical_expr::window::{StandardWindowExpr, WindowExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec, WindowUDFExpr};

use super::size::{bytes, is_fixed};
use super::{check, claim};
use crate::mend::Wrapped;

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
            *function = Arc::new(Wrapped(function.clone(), claiming).into());
        }
        Ok(Transformed::yes(expr))
    };
    let guarded = crate::mend::upwards(plan, &mut |node| match node {
        LogicalPlan::Window(_) => node.map_expressions(|expr| expr.transform_up(guard)),
        _ => Ok(Transformed::no(node)),
    });
    Ok(guarded?.data)
}

fn claiming(
    function: &Arc<AggregateUDF>,
    args: AccumulatorArgs,
    slides: bool,
) -> Result<Box<dyn Accumulator>> {
    let inner = if slides { function.create_sliding_accumulator(args) } else { function.accumulator(args) };
    Ok(Box::new(Claiming(inner?, 0)))
}

/// An accumulator, and the bytes of all its results so far.
#[derive(Debug)]
struct Claiming(Box<dyn Accumulator>, usize);

impl Accumulator for Claiming {
    /// The rows' results are joined into one array at the end, and may share their memory until then.
    fn evaluate(&mut self) -> Result<ScalarValue> {
        check()?;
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
