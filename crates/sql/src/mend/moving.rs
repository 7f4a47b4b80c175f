//! Moving sums and deviations over a number of rows, in one loop for a whole partition.
//!
//! As an aggregate, each row costs several slices of arrays and calls through traits, which is ten times the sum.
//! As a function of the partition it needs all the rows at once, so this is only for plans that are known to fit.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Accumulator, Expr, PartitionEvaluator, Signature, Volatility, WindowFrameBound, WindowFrameUnits,
    WindowFunctionDefinition, WindowUDFImpl,
};

use super::sliding::{OfMoments, OfSums, Queue, Totals, has_plain_totals};
use super::type_of;
use crate::functions::finisher;

pub(super) fn as_one_loop(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::WindowFunction(call) = expr else { return Ok(None) };
    let (params, frame) = (&call.params, &call.params.window_frame);
    let applies = has_plain_totals(call.fun.name())
        && frame.units == WindowFrameUnits::Rows
        && (params.filter.is_none() && !params.distinct)
        && params.args.iter().all(|value| type_of(value, schema) == DataType::Float64);
    let offset = |bound: &WindowFrameBound| {
        let rows = |rows: &ScalarValue| {
            u64::try_from(rows.clone()).map_or(u32::MAX, |it| it.min(u32::MAX.into()) as u32)
        };
        match bound {
            WindowFrameBound::Preceding(before) => -i64::from(rows(before)),
            WindowFrameBound::CurrentRow => 0,
            WindowFrameBound::Following(after) => rows(after).into(),
        }
    };
    Ok(applies.then(|| {
        let (name, signature) = (call.fun.name().to_owned(), Signature::variadic_any(Volatility::Immutable));
        let moving =
            Moving { name, first: offset(&frame.start_bound), last: offset(&frame.end_bound), signature };
        let mut call = call.clone();
        call.fun = WindowFunctionDefinition::WindowUDF(Arc::new(moving.into()));
        Expr::WindowFunction(call)
    }))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Moving {
    name: String,
    /// The window's first and last row, counted from the current one.
    first: i64,
    last: i64,
    signature: Signature,
}

impl Moving {
    fn slide(&self, totals: impl Totals, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let (mut queue, mut held) = (Queue::new(totals), 0..0);
        let within = |row: i64| row.clamp(0, rows as i64) as usize;
        let results = (0..rows as i64).map(|row| {
            let end = within(row + self.last + 1);
            let start = within(row + self.first).min(end);
            (held.end..end).try_for_each(|row| queue.push(columns, row))?;
            (held.start..start).try_for_each(|_| queue.pop())?;
            held = start..end;
            Ok(if let ScalarValue::Float64(result) = queue.evaluate()? { result } else { None })
        });
        Ok(Arc::new(results.collect::<Result<Float64Array>>()?))
    }
}

impl WindowUDFImpl for Moving {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn field(&self, args: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(args.name(), DataType::Float64, true).into())
    }

    fn partition_evaluator(&self, _: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(self.clone()))
    }
}

impl PartitionEvaluator for Moving {
    fn evaluate_all(&mut self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        match finisher(&self.name) {
            Some(finish) => self.slide(OfMoments(finish), columns, rows),
            None => self.slide(OfSums { averages: self.name == "avg" }, columns, rows),
        }
    }
}
