//! Making values fit the column that they go to. Nothing is cut off or guessed at, but a decimal is rounded to its places.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, new_null_array};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Float64Type};
use arrow::error::ArrowError;
use arrow::util::display::array_value_to_string;
use windlass_catalog::AssetType;

use crate::zones::with_certain_zones;
use crate::{Error, Result};

/// A float of this size or more may have been rounded from the integer that was meant.
const INEXACT_FROM: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// Every value that a statement saves, in either sort of table, passes through here.
pub fn to_type(values: &ArrayRef, wanted: &DataType, column: &str) -> Result<ArrayRef> {
    convert(values, wanted).map_err(|error| {
        let why = if let ArrowError::CastError(why) = error { why } else { error.to_string() };
        Error::Invalid(format!("column '{column}' is {wanted}: {why:.300}"))
    })
}

fn cast(values: &dyn Array, wanted: &DataType) -> Result<ArrayRef, ArrowError> {
    cast_with_options(values, wanted, &CastOptions { safe: false, ..CastOptions::default() })
}

fn convert(values: &ArrayRef, wanted: &DataType) -> Result<ArrayRef, ArrowError> {
    use DataType::{Boolean, Date32, Date64, Float64, Timestamp, Utf8};
    match (values.data_type(), wanted) {
        (given, _) if given == wanted => Ok(values.clone()),
        _ if values.logical_null_count() == values.len() => Ok(new_null_array(wanted, values.len())),
        (given, _) if given.is_string() && *given != Utf8 || given.is_numeric() && *wanted == Boolean => {
            convert(&cast(values, &Utf8)?, wanted)
        }
        (Utf8, _) if wanted.is_integer() => {
            let whole = values.as_string::<i32>().iter().map(|text| text.map(without_zero_fraction));
            cast(&StringArray::from_iter(whole), wanted)
        }
        (Utf8, Date32) => {
            let has_time = |text: &&str| text.contains(':');
            let times: ArrayRef = Arc::new(StringArray::from_iter(
                values.as_string::<i32>().iter().map(|it| it.filter(has_time)),
            ));
            convert(&cast(&times, &crate::data_type(AssetType::Timestamp))?, wanted)?;
            cast(values, wanted)
        }
        (given, _) if given.is_floating() && wanted.is_integer() => {
            let floats = cast(values, &Float64)?;
            let is_unfit = |float: &f64| float.fract() != 0.0 || float.abs() >= INEXACT_FROM;
            match floats.as_primitive::<Float64Type>().iter().flatten().find(is_unfit) {
                Some(float) => Err(inexact(float)),
                None => cast(values, wanted),
            }
        }
        (given, _) if given.is_numeric() && wanted.is_integer() => exactly(values, wanted),
        (Utf8, Float64) => {
            let floats = cast(values, wanted)?;
            let mut pairs =
                values.as_string::<i32>().iter().zip(floats.as_primitive::<Float64Type>().values());
            let changed = pairs.find_map(|(text, &float)| text.filter(|text| !is_kept(text.trim(), float)));
            changed.map_or(Ok(floats), |text| Err(inexact(text)))
        }
        (given, Float64) if given.is_integer() => exactly(values, wanted),
        // Arrow would scale by a power of ten as a float, and make 1.00 of 1.005.
        (given, _)
            if given.is_decimal() && wanted.is_floating() || given.is_floating() && wanted.is_decimal() =>
        {
            convert(&cast(values, &Utf8)?, wanted)
        }
        (Timestamp(..) | Date64, Date32) => exactly(values, wanted),
        (Utf8, Timestamp(..)) if let Some(texts) = with_certain_zones(values)? => cast(&texts, wanted),
        (Utf8, _) | (Timestamp(..) | Date32 | Date64, Timestamp(..)) => cast(values, wanted),
        (given, _) if given.is_numeric() && wanted.is_numeric() => cast(values, wanted),
        (given, Utf8) if !given.is_nested() => cast(values, wanted),
        (given, _) => Err(ArrowError::CastError(format!("it cannot take {given} without a cast"))),
    }
}

/// Whether some float is exactly this integer.
pub fn is_exact_float(integer: &str) -> bool {
    let digits = integer.trim_start_matches(['-', '+', '0']);
    digits.is_empty() || digits.parse::<f64>().is_ok_and(|float| format!("{float:.0}") == digits)
}

/// Whether `float` stands for `text`. A fraction may be rounded, and so may a number with an exponent.
fn is_kept(text: &str, float: f64) -> bool {
    if !float.is_finite() {
        return !text.contains(|each: char| each.is_ascii_digit());
    }
    float.abs() < INEXACT_FROM
        || text.contains(['e', 'E'])
        || is_exact_float(text.split_once('.').map_or(text, |(whole, _)| whole))
        // No integer column could hold it, and programs print large floats so.
        || float.abs() > u64::MAX as f64 && float.to_string() == without_zero_fraction(text)
}

fn without_zero_fraction(number: &str) -> &str {
    number
        .split_once('.')
        .filter(|(_, fraction)| fraction.bytes().all(|digit| digit == b'0'))
        .map_or(number, |it| it.0)
}

/// Refuses a value that would not be the same if it were cast back.
fn exactly(values: &ArrayRef, wanted: &DataType) -> Result<ArrayRef, ArrowError> {
    let converted = cast(values, wanted)?;
    match distinct(&cast(&converted, values.data_type())?, values)?.values().set_indices().next() {
        Some(row) => Err(inexact(array_value_to_string(values, row)?)),
        None => Ok(converted),
    }
}

fn inexact(value: impl std::fmt::Display) -> ArrowError {
    ArrowError::CastError(format!("{value} would not be kept exactly; round or cast it"))
}
