//! Values of the type `NUMERIC`, which has 38 whole digits and 38 places. It is that of quotients and means of decimals, and
//! holds every integer and every decimal that a table can. `mend::numbers` puts it in a plan; `docs/reference/numbers.md` has the rules.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Decimal256Array, ListArray, RecordBatch, StringArray, StructArray, make_array,
};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DataType, Decimal128Type, Decimal256Type, DecimalType, FieldRef, Float64Type, Int64Type, Schema,
    SchemaRef, i256,
};
use arrow::error::ArrowError;
use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, RoundingMode, Signed, Zero};
use datafusion::common::{DataFusionError, Result, exec_datafusion_err, exec_err};
use futures::StreamExt;

use crate::Answer;

pub const NUMERIC: DataType = DataType::Decimal256(DIGITS as u8, PLACES as i8);
const DIGITS: i64 = 76;
const PLACES: i64 = 38;
/// A quotient has so many significant digits, and at least so many places.
const QUOTIENT_DIGITS: i64 = 20;
const QUOTIENT_PLACES: i64 = 10;
/// A value is refused if rounding it to [`PLACES`] would leave it fewer digits.
const LEAST_DIGITS: i64 = 10;
/// Of the decimal that stands for it in Arrow and Parquet, since few programs read one of 256 bits.
pub(crate) const SENT_PLACES: i8 = 18;
/// What a column is sent as: the first of these that holds its first rows.
const SENT_TYPES: [DataType; 3] =
    [DataType::Decimal128(38, SENT_PLACES), DataType::Decimal128(38, QUOTIENT_PLACES as i8), NUMERIC];
/// Reading text takes time by its length and its exponent. No float needs more of either.
const MAX_TEXT: usize = 1_100;

fn strictly(values: &dyn Array, kind: &DataType) -> Result<ArrayRef, ArrowError> {
    cast_with_options(values, kind, &CastOptions { safe: false, ..CastOptions::default() })
}

fn ten(power: i64) -> BigInt {
    BigInt::from(10).pow(power as u32)
}

fn long(number: i256) -> BigInt {
    BigInt::from_signed_bytes_le(&number.to_le_bytes())
}

/// Exactly. A float counts by the digits that it is shown with.
fn read(values: &ArrayRef) -> Result<Vec<Option<BigDecimal>>> {
    let parse = |text: &str| {
        let number = Some(text.trim()).filter(|it| it.len() <= MAX_TEXT && !it.contains('_'));
        let number = number.and_then(|it| it.parse::<BigDecimal>().ok());
        number
            .filter(|it| it.fractional_digit_count().unsigned_abs() <= MAX_TEXT as u64)
            .ok_or_else(|| exec_datafusion_err!("'{text:.100}' cannot be a NUMERIC"))
    };
    match *values.data_type() {
        DataType::Decimal128(_, places) => {
            let each = values.as_primitive::<Decimal128Type>().iter();
            Ok(each.map(|it| Some(BigDecimal::new(it?.into(), places.into()))).collect())
        }
        DataType::Decimal256(_, places) => {
            let each = values.as_primitive::<Decimal256Type>().iter();
            Ok(each.map(|it| Some(BigDecimal::new(long(it?), places.into()))).collect())
        }
        DataType::Utf8 => values.as_string::<i32>().iter().map(|it| it.map(parse).transpose()).collect(),
        ref kind if kind.is_floating() || kind.is_string() => read(&strictly(values, &DataType::Utf8)?),
        ref kind if kind.is_integer() => read(&strictly(values, &DataType::Decimal128(20, 0))?),
        _ => read(&strictly(values, &NUMERIC)?),
    }
}

/// `digits` without their last `count`, rounded half away from zero.
fn shortened(digits: &BigInt, count: i64) -> BigInt {
    (digits + ten(count - 1) * 5 * digits.signum()) / ten(count)
}

/// With `may_vanish`, it is rounded however small it is.
fn stored(number: BigDecimal, may_vanish: bool) -> Result<i256> {
    let (exact, places) = number.into_bigint_and_scale();
    let extra = places - PLACES;
    let digits = if extra > 0 { shortened(&exact, extra) } else { &exact * ten(-extra) };
    if extra > 0 && !may_vanish && digits.abs() < ten(LEAST_DIGITS - 1) && &digits * ten(extra) != exact {
        return exec_err!(
            "{} is too small for the {PLACES} places of a NUMERIC: cast to DOUBLE, or to DECIMAL(38, 18) to round it",
            BigDecimal::new(exact, places).with_prec(3).to_scientific_notation()
        );
    }
    let (mut bytes, own) =
        ([if digits.is_negative() { u8::MAX } else { 0 }; 32], digits.to_signed_bytes_le());
    let fitted = bytes.get_mut(..own.len()).map(|low| low.copy_from_slice(&own));
    fitted.map(|()| i256::from_le_bytes(bytes)).filter(|&it| fits(it)).ok_or_else(too_large)
}

fn fits(number: i256) -> bool {
    Decimal256Type::is_valid_decimal_precision(number, DIGITS as u8)
}

fn too_large() -> DataFusionError {
    exec_datafusion_err!("a NUMERIC overflows its {} whole digits: cast to DOUBLE", DIGITS - PLACES)
}

fn collected(numbers: impl Iterator<Item = Option<Result<i256>>>) -> Result<ArrayRef> {
    Ok(Arc::new(numbers.map(Option::transpose).collect::<Result<Decimal256Array>>()?.with_data_type(NUMERIC)))
}

/// Numbers or text as this type. `may_vanish` is for those that the query goes on to round.
pub(crate) fn converted(values: &ArrayRef, may_vanish: bool) -> Result<ArrayRef> {
    collected(read(values)?.into_iter().map(|it| Some(stored(it?, may_vanish))))
}

/// `sign` is one of `+-*/%`.
pub(crate) fn computed(left: &ArrayRef, sign: char, right: &ArrayRef) -> Result<ArrayRef> {
    let each = |left: BigDecimal, right: BigDecimal| {
        let exact = match sign {
            '+' => left + right,
            '-' => left - right,
            '*' => left * right,
            _ if right.is_zero() => return Err(ArrowError::DivideByZero.into()),
            '%' => left % right,
            _ => quotient(left, right),
        };
        stored(exact, false)
    };
    collected(read(left)?.into_iter().zip(read(right)?).map(|(left, right)| Some(each(left?, right?))))
}

fn quotient(dividend: BigDecimal, divisor: BigDecimal) -> BigDecimal {
    let ((above, needed), (below, places)) =
        (dividend.normalized().into_bigint_and_scale(), divisor.into_bigint_and_scale());
    let (cut_at, shift) = (PLACES + 1, PLACES + 1 + places - needed);
    let (above, below) = (above * ten(shift.max(0)), below * ten((-shift).max(0)));
    let cut = BigDecimal::new(&above / &below, cut_at);
    let places = (cut_at + QUOTIENT_DIGITS - cut.digits() as i64).max(QUOTIENT_PLACES).max(needed);
    let cut = cut.into_bigint_and_scale().0;
    match places < PLACES {
        true => BigDecimal::new(shortened(&cut, cut_at - places), places),
        // One more digit says whether there was a remainder.
        false => BigDecimal::new(cut * 10 + (above % &below).signum() * below.signum(), cut_at + 1),
    }
}

/// To so many `places`, which may be below zero. `kind` must have those.
pub(crate) fn rounded(
    values: &ArrayRef,
    places: &ArrayRef,
    mode: RoundingMode,
    kind: &DataType,
) -> Result<ArrayRef> {
    let each = |value: BigDecimal, places: i64| {
        stored(value.with_scale_round(places.clamp(-DIGITS, PLACES), mode), true)
    };
    let pairs = read(values)?.into_iter().zip(places.as_primitive::<Int64Type>());
    Ok(strictly(&collected(pairs.map(|(value, places)| Some(each(value?, places?))))?, kind)?)
}

/// The value at `part / whole` of the way from `low` to `high`.
pub(crate) fn between(low: i256, high: i256, part: u64, whole: u64) -> Option<i256> {
    let weighted = BigDecimal::new(long(low) * (whole - part) + long(high) * part, PLACES);
    stored(quotient(weighted, whole.into()), true).ok()
}

/// Sums, which wrap unnoticed. `rough` are the same in floats.
pub(crate) fn checked_totals(totals: &ArrayRef, rough: &ArrayRef) -> Result<ArrayRef> {
    let limit = 2.0 * 10f64.powi((DIGITS - PLACES) as i32);
    let is_sound = totals.as_primitive::<Decimal256Type>().iter().flatten().all(fits)
        && rough.as_primitive::<Float64Type>().iter().flatten().all(|it| it.abs() < limit);
    is_sound.then(|| totals.clone()).ok_or_else(too_large)
}

/// Without zeros after its last digit.
pub(crate) fn text(number: i256) -> String {
    let digits = format!("{:0>1$}", number.wrapping_abs().to_string(), PLACES as usize + 1);
    let (whole, fraction) = digits.split_at(digits.len() - PLACES as usize);
    let (sign, fraction) = (if number.is_negative() { "-" } else { "" }, fraction.trim_end_matches('0'));
    format!("{sign}{whole}{}{fraction}", if fraction.is_empty() { "" } else { "." })
}

/// Values of this type as their text, which is also their way to a float. So are those in lists and structs. Others stay as they are.
pub fn shown(values: &ArrayRef) -> ArrayRef {
    let as_text = |field: &FieldRef| retyped(field, &NUMERIC, &DataType::Utf8);
    match values.data_type() {
        kind if !is_in(kind) => values.clone(),
        DataType::List(item) => {
            let (_, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            Arc::new(ListArray::new(as_text(item), offsets, shown(&items), nulls))
        }
        DataType::Struct(fields) => {
            let parts = values.as_struct().columns().iter().map(shown).collect();
            Arc::new(StructArray::new(fields.iter().map(as_text).collect(), parts, values.nulls().cloned()))
        }
        _ => Arc::new(StringArray::from_iter(
            values.as_primitive::<Decimal256Type>().iter().map(|it| it.map(text)),
        )),
    }
}

/// Whether `kind` is this type, or has it in its lists and structs.
pub(crate) fn is_in(kind: &DataType) -> bool {
    match kind {
        DataType::List(item) => is_in(item.data_type()),
        DataType::Struct(parts) => parts.iter().any(|it| is_in(it.data_type())),
        _ => *kind == NUMERIC,
    }
}

/// `field` with `to` wherever it has `from`.
pub(crate) fn retyped(field: &FieldRef, from: &DataType, to: &DataType) -> FieldRef {
    let kind = match field.data_type() {
        kind if kind == from => to.clone(),
        DataType::List(item) => DataType::List(retyped(item, from, to)),
        DataType::Struct(parts) => DataType::Struct(parts.iter().map(|it| retyped(it, from, to)).collect()),
        _ => return field.clone(),
    };
    Arc::new((**field).clone().with_data_type(kind))
}

/// The columns of a result as Arrow and Parquet have them, unless [`Answer::narrow_numerics`] finds values that need more.
pub fn sent_schema(schema: &SchemaRef) -> SchemaRef {
    let fields = Vec::from_iter(schema.fields().iter().map(|it| retyped(it, &NUMERIC, &SENT_TYPES[0])));
    Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()))
}

/// A value that would overflow `sent`, or become 0.
fn lost_in(sent: &DataType, values: &ArrayRef) -> Option<i256> {
    let &DataType::Decimal128(digits, places) = sent else { return None };
    if *values.data_type() != NUMERIC {
        return values.to_data().child_data().iter().find_map(|it| lost_in(sent, &make_array(it.clone())));
    }
    let unit = i256::from_i128(10).wrapping_pow((PLACES - i64::from(places)) as u32);
    let (least, limit) = (unit / i256::from_i128(2), unit * i256::from_i128(10).wrapping_pow(digits.into()));
    let is_lost = |it: &i256| *it != i256::ZERO && !(least..limit - least).contains(&it.wrapping_abs());
    values.as_primitive::<Decimal256Type>().iter().flatten().find(is_lost)
}

impl Answer {
    /// Gives each `NUMERIC` the type that it has in Arrow and Parquet.
    pub async fn narrow_numerics(&mut self) -> crate::Result<()> {
        if sent_schema(&self.schema) == self.schema {
            return Ok(());
        }
        let head = self.first_rows().await?;
        let holds = |at, sent: &DataType| head.iter().all(|rows| lost_in(sent, rows.column(at)).is_none());
        let choose = |at| SENT_TYPES.into_iter().find(|sent| holds(at, sent)).unwrap_or(NUMERIC);
        let sent = Vec::from_iter((0..self.schema.fields().len()).map(choose));
        let fields = self.schema.fields().iter().zip(&sent).map(|(it, sent)| retyped(it, &NUMERIC, sent));
        let schema =
            Arc::new(Schema::new_with_metadata(Vec::from_iter(fields), self.schema.metadata().clone()));
        self.schema = schema.clone();
        let narrow = move |rows: crate::Result<RecordBatch>| {
            let each = |((values, field), sent): ((&ArrayRef, &FieldRef), &DataType)| match lost_in(
                sent, values,
            ) {
                None => Ok(strictly(values, field.data_type())?),
                Some(lost) => Err(crate::Error::Invalid(format!(
                    "by its first rows, the column {:.200} is sent as {sent}, which cannot hold {}: cast it to DOUBLE, or to a \
                     DECIMAL with other places",
                    field.name(),
                    text(lost)
                ))),
            };
            let columns = rows?
                .columns()
                .iter()
                .zip(schema.fields())
                .zip(&sent)
                .map(each)
                .collect::<crate::Result<_>>()?;
            Ok(RecordBatch::try_new(schema.clone(), columns)?)
        };
        self.batches =
            std::mem::replace(&mut self.batches, futures::stream::empty().boxed()).map(narrow).boxed();
        Ok(())
    }
}
