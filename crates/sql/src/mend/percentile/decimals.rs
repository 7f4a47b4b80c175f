//! Percentiles of decimals. DataFusion cuts them to the places of their values.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, Decimal256Array};
use arrow::compute::cast;
use arrow::compute::kernels::cast_utils::parse_decimal;
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, Decimal128Type, Decimal256Type, i256,
};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::array_agg::array_agg_udaf;
use datafusion::logical_expr::{self as logical, Expr, LogicalPlan};

use crate::mend::{aggregate_call, kernel, replace_calls, type_of, with_arguments};
use crate::numeric::NUMERIC;
use crate::push::Constants;

/// A share is rounded to this many places.
const MAX_PLACES: usize = 18;

/// Each is picked from the list of its values, and has as many more places as its share has.
pub(in crate::mend) fn of_decimals(
    node: LogicalPlan,
    constants: Constants,
) -> Result<Transformed<LogicalPlan>> {
    replace_calls(node, |call, schema, calls| {
        let ("median" | "percentile_cont", [value, rest @ ..]) = aggregate_call(call)? else { return None };
        let (DataType::Decimal128(digits, places) | DataType::Decimal256(digits, places)) =
            type_of(value, schema)
        else {
            return None;
        };
        let share = rest.first().map_or(Some(0.5.into()), |it| constants.value(it))?;
        let ScalarValue::Float64(Some(share @ 0.0..=1.0)) = share.cast_to(&DataType::Float64).ok()? else {
            return None;
        };
        let share = share.abs().to_string();
        let more = share.len().saturating_sub("0.".len()).min(MAX_PLACES) as u8;
        let whole = 10i128.pow(more.into());
        let mut part = parse_decimal::<Decimal128Type>(&share, more + 1, more as i8).ok()?;
        let (digits, places) = (DECIMAL256_MAX_PRECISION.min(digits + more), places + more as i8);
        let wide = DataType::Decimal256(digits, places);
        let kind = if type_of(value, schema) == NUMERIC {
            NUMERIC
        } else if digits > DECIMAL128_MAX_PRECISION {
            wide.clone()
        } else {
            DataType::Decimal128(digits, places)
        };
        let Expr::AggregateFunction(mut list) = with_arguments(call, vec![value.clone()]) else {
            // A window would make a list for each row, so DataFusion's own is given the places that it needs.
            let widened = logical::cast(value.clone(), kind);
            return Some(calls.add(with_arguments(call, [&[widened], rest].concat())));
        };
        let order = std::mem::take(&mut list.params.order_by);
        if list.func.supports_within_group_clause() && order.first().is_some_and(|key| !key.asc) {
            part = whole - part;
        }
        list.func = array_agg_udaf();
        let run = move |lists: &[ArrayRef], kind: &DataType| {
            let each = lists[0]
                .as_list::<i32>()
                .iter()
                .map(|it| it.map_or(Ok(None), |it| percentile(&it, part, whole)));
            let results: ArrayRef =
                Arc::new(each.collect::<Result<Decimal256Array>>()?.with_data_type(wide.clone()));
            Ok(cast(&results, kind)?)
        };
        Some(kernel(
            format!("percentile_{part}_of_{whole}"),
            kind,
            run,
            vec![calls.add(Expr::AggregateFunction(list))],
        ))
    })
}

/// The one at `part / whole`, times `whole`.
fn percentile(values: &ArrayRef, part: i128, whole: i128) -> Result<Option<i256>> {
    let mut values = match values.as_primitive_opt::<Decimal128Type>() {
        Some(narrow) => Vec::from_iter(narrow.iter().flatten().map(i256::from_i128)),
        None => Vec::from_iter(values.as_primitive::<Decimal256Type>().iter().flatten()),
    };
    let Some(last) = values.len().checked_sub(1) else { return Ok(None) };
    let place = last as i128 * part;
    let (_, &mut below, above) = values.select_nth_unstable((place / whole) as usize);
    let (above, weight) = (above.iter().copied().min().unwrap_or(below), place % whole);
    let weighed = |value: i256, weight| value.mul_checked(i256::from_i128(weight));
    Ok(Some(weighed(below, whole - weight)?.add_checked(weighed(above, weight)?)?))
}
