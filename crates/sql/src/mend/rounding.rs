//! Rounding floats.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::compute::binary;
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Expr;
use windlass_base::cpu::vectorised;

use super::times::strictly;
use super::{kernel, type_of};

/// `round` and `trunc` to some places go by the digits that a float is shown with, as a cast to a decimal does. DataFusion
/// multiplies first, which makes 999.4999999999999 of 9.995.
pub(super) fn by_shown_digits(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let (name @ ("round" | "trunc"), [value, _]) = (call.name(), &call.args[..]) else { return Ok(None) };
    let cuts = name == "trunc";
    let run = move |of: &[ArrayRef], _: &DataType| {
        let places = strictly(&of[1], &DataType::Int64)?;
        let (values, places) = (of[0].as_primitive::<Float64Type>(), places.as_primitive::<Int64Type>());
        Ok(Arc::new(binary::<_, _, _, Float64Type>(values, places, |value, places| {
            to_places(value, places, cuts)
        })?) as _)
    };
    Ok((type_of(value, schema) == DataType::Float64)
        .then(|| kernel(name, DataType::Float64, run, call.args.clone())))
}

/// A float is shown as a number of few digits, or as a greater one, just if it is no less than the float nearest to that.
fn to_places(value: f64, places: i64, cuts: bool) -> f64 {
    /// From here on, a float has no fraction.
    const WHOLE: f64 = (1u64 << 52) as f64;
    let (size, scale) = (value.abs(), 10f64.powi(places.unsigned_abs().min(400) as i32));
    let of_units = |units: f64| if places < 0 && units > 0.0 { units * scale } else { units / scale };
    let units = if places < 0 { size / scale } else { size * scale };
    if units >= WHOLE || units.is_nan() || of_units(units.round()) == size {
        return value;
    }
    let whole = match cuts {
        true => units.round() - f64::from(of_units(units.round()) > size),
        false => units.floor() + f64::from(of_units(units.floor() + 0.5) <= size),
    };
    of_units(whole).copysign(value)
}

/// `floor` and `ceil`. A portable build has no instruction for them, and calls the C library for each value.
pub(super) fn by_vectors(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let round: fn(&ArrayRef) -> ArrayRef = match call.name() {
        "floor" => |column| each(column, f64::floor),
        "ceil" => |column| each(column, f64::ceil),
        _ => return Ok(None),
    };
    let applies = matches!(&call.args[..], [value] if type_of(value, schema) == DataType::Float64);
    Ok(applies
        .then(|| kernel(call.name(), DataType::Float64, move |of, _| Ok(round(&of[0])), call.args.clone())))
}

fn each(column: &ArrayRef, round: impl Fn(f64) -> f64) -> ArrayRef {
    let mut values = column.as_primitive::<Float64Type>().values().to_vec();
    vectorised(
        values.len(),
        #[inline(always)]
        || {
            for value in &mut values {
                *value = round(*value);
            }
        },
    );
    Arc::new(Float64Array::new(values.into(), column.nulls().cloned()))
}

#[test]
fn floats_are_rounded_as_their_digits_are() {
    use bigdecimal::{BigDecimal, RoundingMode};
    for thousandths in (-20_000..20_000).chain(999_999_990_000..999_999_999_999i64) {
        let near = thousandths as f64 / 1000.0;
        for (value, places) in
            [(near, 2), (near.next_down(), 2), (near.next_up(), 2), (near, 0), (near, -1), (near, 5)]
        {
            for (mode, cuts) in [(RoundingMode::HalfUp, false), (RoundingMode::Down, true)] {
                let digits =
                    format!("{value:e}").parse::<BigDecimal>().unwrap().with_scale_round(places, mode);
                assert_eq!(
                    Ok(to_places(value, places, cuts)),
                    digits.to_string().parse(),
                    "{value} to {places}"
                );
            }
        }
    }
    assert_eq!([400, -400].map(|places| to_places(1.5, places, false)), [1.5, 0.0]);
    assert!(to_places(f64::NAN, 2, false).is_nan() && to_places(f64::INFINITY, -2, true).is_infinite());
}
