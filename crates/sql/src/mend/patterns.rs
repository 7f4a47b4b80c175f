//! Patterns by which times are read. Where their fields make no whole time of day, DataFusion gives the date's midnight.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::DataType;
use chrono::format::{Parsed, StrftimeItems, parse};
use chrono::{DateTime, Utc};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, Operator, binary_expr, cast, lit};

use super::{kernel, type_of, with_arguments};

/// Goes before the text, for a pattern to read the fields from that it lacks.
const ZEROS: &str = "00:00|";

/// A pattern that begins so reads no text. The next one is tried, or the error shows this.
const UNFIT: &str = "(no time of day: each field needs the larger ones, and an hour of 12 needs AM or PM) ";

pub(super) fn with_every_field(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let [text, patterns @ ..] = &call.args[..] else { return Ok(None) };
    let is_whole = |pattern: &Expr| {
        pattern
            .as_literal()
            .is_some_and(|it| it.try_as_str().flatten().is_none_or(|it| start_of(it) == Some(ZEROS)))
    };
    let reads_time = call.name().starts_with("to_timestamp") || call.name() == "to_unixtime";
    if !reads_time || patterns.iter().all(is_whole) || !type_of(text, schema).is_string() {
        return Ok(None);
    }
    let whole = |it: &Expr| {
        kernel("whole_pattern", DataType::Utf8, completed, vec![cast(it.clone(), DataType::Utf8)])
    };
    let text = binary_expr(lit(ZEROS), Operator::StringConcat, cast(text.clone(), DataType::Utf8));
    Ok(Some(with_arguments(expr, [text].into_iter().chain(patterns.iter().map(whole)).collect())))
}

fn completed(patterns: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let complete = |pattern: &str| format!("{}{pattern}", start_of(pattern).unwrap_or(UNFIT));
    Ok(Arc::new(StringArray::from_iter(patterns[0].as_string::<i32>().iter().map(|it| it.map(complete)))))
}

/// What must stand before `pattern` to read [`ZEROS`]. `None` if zeros cannot make its time whole.
fn start_of(pattern: &str) -> Option<&'static str> {
    // Its fields are those that it reads back from a time which it has printed.
    let (sample, mut fields) =
        (DateTime::<Utc>::from_timestamp_nanos(1_740_839_405_500_000_000), Parsed::new());
    for item in StrftimeItems::new(pattern) {
        let (item, mut text) = ([item], String::new());
        _ = sample.format_with_items(item.iter()).write_to(&mut text);
        _ = parse(&mut fields, &text, item.iter());
    }
    let has_zone = fields.offset().is_some() || ["%Z", "%#z"].iter().any(|zone| pattern.contains(zone));
    let given =
        [fields.hour_div_12(), fields.hour_mod_12(), fields.minute(), fields.second(), fields.nanosecond()];
    match given.map(|field| field.is_some()) {
        _ if fields.timestamp().is_some() => Some(ZEROS),
        [false, false, false, false, false] => Some(if has_zone { "%H:%M|" } else { ZEROS }),
        [true, true, false, false, false] => Some("00:%M|"),
        [true, true, true, true, _] | [true, true, true, false, false] => Some(ZEROS),
        _ => None,
    }
}
