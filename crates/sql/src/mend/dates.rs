//! How a [bound](super::bound) date or time is read among the values that it is compared with, or chosen from.
//!
//! As a literal, it would have all text read as dates, which fails at the first tag value that is none.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::kernels::cast_utils::string_to_timestamp_nanos;
use arrow::compute::kernels::{cmp, zip::zip};
use arrow::compute::{is_not_null, is_null, nullif, or_kleene};
use arrow::datatypes::{DataType, TimestampNanosecondType};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, cast, lit};
use windlass_base::HashMap;

use super::bound::marked;
use super::kernel;
use super::lineage::{Lineage, Origin};
use super::meetings::{self, Purpose, first_choice};
use crate::table::TIME_TYPE;

const ONE_SPELLING: &str = "one_spelling";
const UNLESS_SAME_TIME: &str = "unless_same_time";
const LATEST_TEXT: &str = "latest_text";
const EARLIEST_TEXT: &str = "earliest_text";

/// A time stays one after it has become text, since it has several spellings.
pub(super) const BOUND: Origin = Origin {
    holds: |kind| kind.is_string() || matches!(kind, DataType::Date32 | DataType::Timestamp(..)),
    makes: |expr, _| match expr {
        _ if direct(expr).is_some() => Some(true),
        Expr::Cast(text) => Some(
            text.field.data_type().is_string()
                && matches!(&*text.expr, Expr::Cast(inner) if inner.field.data_type().is_string()),
        ),
        Expr::ScalarFunction(call) => match call.name() {
            ONE_SPELLING | UNLESS_SAME_TIME | LATEST_TEXT | EARLIEST_TEXT => Some(true),
            name => first_choice(name).is_none().then_some(false),
        },
        Expr::Case(_) | Expr::AggregateFunction(_) | Expr::WindowFunction(_) => None,
        _ => Some(false),
    },
    presumes: &|_, _| false,
};

/// The text of such a value where it stands, which for a time may be in its zone.
fn direct(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::ScalarFunction(call) if call.name() == "tz" => {
            marked(call.args.first()?).filter(|(_, kind)| **kind == TIME_TYPE).map(|(text, _)| text)
        }
        _ => marked(expr).map(|(text, _)| text),
    }
}

/// One of the values that meet.
struct Operand<'e> {
    value: &'e mut Expr,
    kind: DataType,
    is_bound: bool,
}

impl Operand<'_> {
    fn is_date(&self) -> bool {
        self.is_bound && self.kind == DataType::Date32
    }

    fn quoted(&self) -> Option<&str> {
        self.value.as_literal()?.try_as_str()?
    }

    fn wrap(&mut self, around: impl FnOnce(Expr) -> Expr) {
        *self.value = around(std::mem::take(self.value));
    }

    fn make_text(&mut self) {
        if self.is_bound && !self.kind.is_string() {
            let text = direct(self.value).map(lit);
            self.wrap(|value| text.unwrap_or(value));
            // The second cast is what `BOUND` knows a time by.
            let casts = if self.is_date() { 1 } else { 2 };
            (0..casts).for_each(|_| self.wrap(|value| cast(value, DataType::Utf8)));
        }
    }
}

/// What a bound value and those beside it have been made.
#[derive(Clone, Copy, PartialEq)]
enum Reading {
    Unchanged,
    Alike,
    /// Text, of which some spells a time.
    Spellings,
}

/// The rule. The first operand is the one that the others are tested against, if there is such a one.
fn meet(operands: &mut Vec<Operand>) -> Reading {
    operands.retain(|it| !it.kind.is_null());
    if !operands.iter().any(|it| it.is_bound) {
        return Reading::Unchanged;
    }
    let is_time = |it: &&Operand| matches!(it.kind, DataType::Timestamp(..));
    let time = operands.iter().find(is_time).map(|it| it.kind.clone());
    let has_text = operands.iter().any(|it| it.kind.is_string());
    if !has_text || !operands.iter().all(|it| it.is_bound || it.kind.is_string()) {
        return Reading::Unchanged;
    }
    // Beside times in quotes, it keeps its type, unless a date would cut their hours off.
    let fits = |text: &str| string_to_timestamp_nanos(text).is_ok();
    let is_typed = |it: &Operand| match it.kind.is_string() {
        true => it.quoted().is_some_and(fits),
        false => it.is_date() || direct(it.value).is_none_or(fits),
    };
    let are_times = operands.iter().all(is_typed);
    let has_clock = operands.iter().filter_map(Operand::quoted).any(|text| text.contains(':'));
    if let Some(kind) = time.or((!has_clock).then_some(DataType::Date32))
        && are_times
    {
        operands
            .iter_mut()
            .filter(|it| it.kind.is_string())
            .for_each(|it| it.wrap(|text| cast(text, kind.clone())));
        return Reading::Alike;
    }
    // Beside other text, it is text.
    let has_time = are_times || operands.iter().any(|it| it.is_bound && !it.is_date());
    operands.iter_mut().for_each(Operand::make_text);
    if has_time { Reading::Spellings } else { Reading::Alike }
}

/// Applies the rule at one meeting. Text that is only compared is given one spelling.
fn read(
    purpose: Purpose,
    values: Vec<meetings::Operand>,
    is_bound: &dyn Fn(&meetings::Operand) -> bool,
) -> Reading {
    let operands = values.into_iter().map(|it| Operand {
        is_bound: (BOUND.holds)(&it.kind) && is_bound(&it),
        kind: it.kind,
        value: it.value,
    });
    let mut operands = operands.collect();
    let reading = meet(&mut operands);
    for operand in
        operands.iter_mut().filter(|_| (purpose, reading) == (Purpose::Compared, Reading::Spellings))
    {
        operand.wrap(|text| kernel(ONE_SPELLING, DataType::Utf8, |of, _| one_spelling(&of[0]), vec![text]));
    }
    reading
}

/// Text that is a time is spelled in UTC, so that it sorts as times do. Other text stays.
fn one_spelling(texts: &ArrayRef) -> Result<ArrayRef> {
    use arrow::compute::cast;
    let times = cast(texts, &TIME_TYPE)?;
    let is_time = is_not_null(times.as_primitive::<TimestampNanosecondType>())?;
    Ok(zip(&is_time, &cast(&times, &DataType::Utf8)?, &cast(texts, &DataType::Utf8)?)?)
}

/// `nullif`, which leaves the spelling of what it gives.
fn unless_same_time(of: &[ArrayRef], kind: &DataType) -> Result<ArrayRef> {
    let is_same = cmp::eq(&one_spelling(&of[0])?, &one_spelling(&of[1])?)?;
    Ok(nullif(&arrow::compute::cast(&of[0], kind)?, &is_same)?)
}

/// `greatest` or `least`, which leaves the spelling of what it gives.
fn extreme_text(of: &[ArrayRef], kind: &DataType, is_greatest: bool) -> Result<ArrayRef> {
    let beats = if is_greatest { cmp::gt } else { cmp::lt };
    let (mut best, mut rank) = (arrow::compute::cast(&of[0], kind)?, one_spelling(&of[0])?);
    for texts in &of[1..] {
        let own = one_spelling(texts)?;
        let wins = or_kleene(&is_null(&rank)?, &beats(&own, &rank)?)?;
        (best, rank) = (zip(&wins, &arrow::compute::cast(texts, kind)?, &best)?, zip(&wins, &own, &rank)?);
    }
    Ok(best)
}

pub(super) fn in_expr(expr: &Expr, schema: &DFSchema, bound: &Lineage) -> Result<Option<Expr>> {
    let is_bound = |it: &meetings::Operand| match it.side {
        Some(rows) => Lineage::new(bound.origin, &[rows]).gives(it.value, rows.schema()),
        None => bound.gives(it.value, schema),
    };
    let mut reading = Reading::Unchanged;
    let mended = meetings::in_expr(expr, schema, &mut |purpose, operands| {
        reading = read(purpose, operands, &is_bound);
        reading != Reading::Unchanged
    })?;
    let (Some(Expr::ScalarFunction(call)), Reading::Spellings) = (&mended, reading) else {
        return Ok(mended);
    };
    Ok(match call.name() {
        function @ ("greatest" | "least") => {
            let is_greatest = function == "greatest";
            let name = if is_greatest { LATEST_TEXT } else { EARLIEST_TEXT };
            let pick = move |of: &[ArrayRef], kind: &DataType| extreme_text(of, kind, is_greatest);
            Some(kernel(name, DataType::Utf8, pick, call.args.clone()))
        }
        "nullif" => {
            // The last argument says that the result can be NULL.
            let arguments = [&call.args[..], &[lit(ScalarValue::Null)]].concat();
            Some(kernel(UNLESS_SAME_TIME, DataType::Utf8, unless_same_time, arguments))
        }
        _ => mended,
    })
}

pub(super) fn between_inputs(node: LogicalPlan, origin: Origin) -> Result<Transformed<LogicalPlan>> {
    // Every meeting of a node has the same sides, and each is followed once.
    let mut lineages = HashMap::default();
    meetings::between_inputs(node, &mut |purpose, operands| {
        for side in operands.iter().filter_map(|it| it.side) {
            lineages.entry(std::ptr::from_ref(side)).or_insert_with(|| Lineage::new(origin, &[side]));
        }
        let is_bound = |it: &meetings::Operand| {
            it.side.is_some_and(|side| lineages[&std::ptr::from_ref(side)].gives(it.value, side.schema()))
        };
        read(purpose, operands, &is_bound) != Reading::Unchanged
    })
}
