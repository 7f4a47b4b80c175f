//! A batch as `DataRow` messages. Each column's type is looked at once, and values go straight into the one buffer.

use std::cell::RefCell;
use std::io::Write as _;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::*;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use bytes::BufMut;
use chrono::{DateTime, NaiveDate, Offset, TimeZone};
use windlass_sql::numeric::{NUMERIC, shown};

use crate::error::{Error, Result};
use crate::types::{DAY_MICROS, EPOCH_DAYS, EPOCH_MICROS, Formats, Scalar, Type};

/// Writes the value of a row that is not NULL.
type Writer = Box<dyn Fn(usize, &mut Vec<u8>)>;

/// The messages, and where each ends.
pub(crate) fn data_rows(
    batch: &RecordBatch,
    types: &[Type],
    formats: &Formats,
) -> Result<(Vec<u8>, Vec<usize>)> {
    let column = |(index, (values, kind)): (usize, (&ArrayRef, &Type))| {
        let write = if kind.is_array { array_writer } else { writer };
        Ok((values.logical_nulls(), write(values, kind.scalar, formats.is_binary(index))?))
    };
    let columns = batch.columns().iter().zip(types).enumerate().map(column).collect::<Result<Vec<_>>>()?;
    let rows = batch.num_rows();
    let (mut out, mut ends) =
        (Vec::with_capacity(rows * (16 + 14 * columns.len())), Vec::with_capacity(rows));
    for row in 0..rows {
        out.push(b'D');
        with_length(&mut out, 4, |out| {
            out.extend_from_slice(&(columns.len() as u16).to_be_bytes());
            for (nulls, write) in &columns {
                put_value(out, nulls.as_ref().is_some_and(|it| it.is_null(row)), |out| write(row, out));
            }
        });
        ends.push(out.len());
    }
    Ok((out, ends))
}

#[inline]
pub(crate) fn with_length(out: &mut Vec<u8>, added: usize, write: impl FnOnce(&mut Vec<u8>)) {
    out.extend_from_slice(&[0; 4]);
    let start = out.len();
    write(out);
    let length = (out.len() - start + added) as u32;
    out[start - 4..start].copy_from_slice(&length.to_be_bytes());
}

#[inline]
fn put_value(out: &mut Vec<u8>, is_null: bool, write: impl FnOnce(&mut Vec<u8>)) {
    if is_null { out.extend_from_slice(&[0xff; 4]) } else { with_length(out, 0, write) }
}

fn cast(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(values, to, &CastOptions { safe: false, ..Default::default() })?)
}

/// Whether floats would give these numbers back.
fn fits_a_float(values: &ArrayRef) -> Result<bool> {
    let kind = values.data_type();
    // A quotient or mean of a choice with a short bound decimal is rounded already, and with a long one it would have been a
    // float.
    Ok(*kind == NUMERIC
        || kind.is_floating()
        || kind.is_null()
        || cast(&cast(values, &DataType::Float64)?, kind).is_ok_and(|it| *it == **values))
}

fn each<T: ArrowPrimitiveType>(
    values: &ArrayRef,
    write: impl Fn(T::Native, &mut Vec<u8>) + 'static,
) -> Result<Writer> {
    let values = cast(values, &T::DATA_TYPE)?.as_primitive::<T>().values().clone();
    Ok(Box::new(move |row, out| write(values[row], out)))
}

fn writer(values: &ArrayRef, scalar: Scalar, is_binary: bool) -> Result<Writer> {
    macro_rules! number {
        ($kind:ty, $text:ident) => {
            match is_binary {
                true => each::<$kind>(values, |value, out| out.extend_from_slice(&value.to_be_bytes())),
                false => each::<$kind>(values, $text),
            }
        };
    }
    match scalar {
        Scalar::Int2 => number!(Int16Type, put_integer),
        Scalar::Int4 => number!(Int32Type, put_integer),
        Scalar::Int8 => number!(Int64Type, put_integer),
        Scalar::Float4 => number!(Float32Type, put_float),
        Scalar::Float8 if !fits_a_float(values)? => Err(Error::changed_result()),
        Scalar::Float8 if *values.data_type() == NUMERIC => {
            writer(&cast(&shown(values), &DataType::Float64)?, scalar, is_binary)
        }
        Scalar::Float8 => number!(Float64Type, put_float),
        Scalar::Numeric if values.data_type().is_floating() => {
            each::<Float64Type>(values, move |value, out| match (is_binary, value.is_finite()) {
                (true, true) => put_numeric(&value.to_string(), out),
                (false, true) => _ = write!(out, "{value}"),
                (false, false) => put_float(value, out),
                (true, false) => {
                    let sign = if value.is_nan() {
                        0xc000
                    } else if value > 0.0 {
                        0xd000
                    } else {
                        0xf000
                    };
                    [0, 0, sign, 0].into_iter().for_each(|word| out.put_u16(word));
                }
            })
        }
        Scalar::Bool => {
            let flags = cast(values, &DataType::Boolean)?.as_boolean().clone();
            let marks = if is_binary { [0, 1] } else { *b"ft" };
            Ok(Box::new(move |row, out| out.push(marks[usize::from(flags.value(row))])))
        }
        Scalar::Bytea => {
            let values = cast(values, &DataType::Binary)?.as_binary::<i32>().clone();
            Ok(Box::new(move |row, out| match is_binary {
                true => out.put_slice(values.value(row)),
                false => _ = write!(out, "\\x{}", hex::encode(values.value(row))),
            }))
        }
        Scalar::Date if is_binary => {
            each::<Date32Type>(values, |day, out| out.put_i32(day.saturating_sub(EPOCH_DAYS)))
        }
        Scalar::Date => each::<Date32Type>(values, put_date),
        Scalar::Time if is_binary => each::<Time64MicrosecondType>(values, |micros, out| out.put_i64(micros)),
        Scalar::Time => each::<Time64MicrosecondType>(values, |micros, out| put_clock(micros as u64, out)),
        Scalar::Timestamp | Scalar::Timestamptz => {
            time_writer(values, scalar == Scalar::Timestamptz, is_binary)
        }
        Scalar::Interval => interval_writer(values, is_binary),
        _ => {
            let (texts, is_numeric) = (as_text(values)?, scalar == Scalar::Numeric && is_binary);
            let texts = texts.as_string::<i32>().clone();
            Ok(Box::new(move |row, out| match is_numeric {
                true => put_numeric(texts.value(row), out),
                false => out.extend_from_slice(texts.value(row).as_bytes()),
            }))
        }
    }
}

fn as_text(values: &ArrayRef) -> Result<ArrayRef> {
    let values = &shown(values);
    if !values.data_type().is_nested() {
        return cast(values, &DataType::Utf8);
    }
    let shown = ArrayFormatter::try_new(values, &FormatOptions::new().with_null("NULL"))?;
    let texts =
        (0..values.len()).map(|row| shown.value(row).try_to_string()).collect::<Result<Vec<_>, _>>()?;
    Ok(std::sync::Arc::new(arrow::array::StringArray::from(texts)))
}

fn time_writer(values: &ArrayRef, has_zone: bool, is_binary: bool) -> Result<Writer> {
    let zone = if let DataType::Timestamp(_, zone) = values.data_type() { zone.clone() } else { None };
    let values = &cast(values, &DataType::Timestamp(TimeUnit::Nanosecond, zone.clone()))?;
    if is_binary {
        return each::<Int64Type>(values, |nanos, out| {
            out.extend_from_slice(&(nanos.div_euclid(1000) - EPOCH_MICROS).to_be_bytes())
        });
    }
    let zone: Option<Tz> = zone.filter(|_| has_zone).map(|name| name.parse()).transpose()?;
    let last_day = RefCell::new((i64::MIN, Vec::new()));
    each::<Int64Type>(values, move |nanos, out| {
        let at = |zone: Tz| {
            zone.offset_from_utc_datetime(&DateTime::from_timestamp_nanos(nanos).naive_utc()).fix()
        };
        let offset = zone.map(at);
        let ahead = offset.map_or(0, |it| i64::from(it.local_minus_utc()));
        let micros = nanos.div_euclid(1000) + ahead * 1_000_000;
        let (day, text) = &mut *last_day.borrow_mut();
        if std::mem::replace(day, micros.div_euclid(DAY_MICROS)) != *day {
            text.clear();
            put_date(*day as i32, text);
            text.push(b' ');
        }
        out.extend_from_slice(text);
        put_clock(micros.rem_euclid(DAY_MICROS) as u64, out);
        match offset {
            Some(offset) if ahead % 3600 != 0 => _ = write!(out, "{offset}"),
            _ if has_zone => _ = write!(out, "{:+03}", ahead / 3600),
            _ => {}
        }
    })
}

fn interval_writer(values: &ArrayRef, is_binary: bool) -> Result<Writer> {
    let is_duration = matches!(values.data_type(), DataType::Duration(_));
    each::<IntervalMonthDayNanoType>(values, move |span, out| {
        let (months, mut days, mut micros) = (span.months, span.days, span.nanoseconds / 1000);
        if is_duration {
            (days, micros) = ((micros / DAY_MICROS) as i32, micros % DAY_MICROS);
        }
        if is_binary {
            out.put_i64(micros);
            out.put_i32(days);
            return out.put_i32(months);
        }
        // A part after a negative one shows its sign.
        let (start, mut plus) = (out.len(), "");
        for (count, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")] {
            if count != 0 {
                let (sign, ending) = (if count > 0 { plus } else { "" }, if count == 1 { "" } else { "s" });
                _ = write!(out, "{sign}{count} {unit}{ending} ");
                plus = if count < 0 { "+" } else { "" };
            }
        }
        if micros == 0 && out.len() > start {
            return out.truncate(out.len() - 1);
        }
        out.put_slice(if micros < 0 { b"-" } else { plus.as_bytes() });
        put_clock(micros.unsigned_abs(), out);
    })
}

fn array_writer(values: &ArrayRef, scalar: Scalar, is_binary: bool) -> Result<Writer> {
    let (DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _)) =
        values.data_type()
    else {
        // All are NULL.
        return writer(values, Scalar::Text, false);
    };
    let lists = cast(values, &DataType::List(item.clone()))?.as_list::<i32>().clone();
    let (write, nulls) = (writer(lists.values(), scalar, is_binary)?, lists.values().logical_nulls());
    Ok(Box::new(move |row, out| {
        let items = lists.offsets()[row] as usize..lists.offsets()[row + 1] as usize;
        let is_null = |item| nulls.as_ref().is_some_and(|it| it.is_null(item));
        if is_binary {
            let (count, has_nulls) = (items.len() as u32, items.clone().any(is_null));
            let head = [count.min(1), has_nulls.into(), scalar.facts().oid, count, 1];
            head[..if count == 0 { 3 } else { 5 }].iter().for_each(|word| out.put_u32(*word));
            return items.for_each(|item| put_value(out, is_null(item), |out| write(item, out)));
        }
        out.push(b'{');
        for item in items.clone() {
            out.extend((item > items.start).then_some(b','));
            if is_null(item) { out.put_slice(b"NULL") } else { put_item(out, |out| write(item, out)) }
        }
        out.push(b'}');
    }))
}

/// An item of an array's text, in quotes if need be.
fn put_item(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    write(out);
    let (text, is_special) =
        (&out[start..], |byte: &u8| b"{},\"\\\x0b".contains(byte) || byte.is_ascii_whitespace());
    if text.is_empty() || text.eq_ignore_ascii_case(b"NULL") || text.iter().any(is_special) {
        let text = out.split_off(start);
        out.push(b'"');
        for byte in text {
            out.extend(matches!(byte, b'"' | b'\\').then_some(b'\\').into_iter().chain([byte]));
        }
        out.push(b'"');
    }
}

fn put_integer(value: impl itoa::Integer, out: &mut Vec<u8>) {
    out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

fn put_float(value: impl ryu::Float, out: &mut Vec<u8>) {
    let mut buffer = ryu::Buffer::new();
    out.extend_from_slice(match buffer.format(value).as_bytes() {
        b"inf" => b"Infinity",
        b"-inf" => b"-Infinity",
        [whole @ .., b'.', b'0'] => whole,
        other => other,
    });
}

fn put_date(day: i32, out: &mut Vec<u8>) {
    match NaiveDate::from_epoch_days(day) {
        Some(date) => _ = write!(out, "{date}"),
        None => out.put_slice(if day < 0 { b"-infinity" } else { &b"infinity"[..] }),
    }
}

fn put_clock(micros: u64, out: &mut Vec<u8>) {
    let (seconds, digit) = (micros / 1_000_000, |value: u64| b'0' + (value % 10) as u8);
    let (hours, minutes, seconds) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
    if hours >= 100 {
        put_integer(hours / 100, out);
    }
    out.extend_from_slice(&[digit(hours / 10), digit(hours), b':', digit(minutes / 10), digit(minutes)]);
    out.extend_from_slice(&[b':', digit(seconds / 10), digit(seconds)]);
    if !micros.is_multiple_of(1_000_000) {
        out.push(b'.');
        out.extend_from_slice(&[100_000, 10_000, 1000, 100, 10, 1].map(|unit| digit(micros / unit)));
        while out.pop_if(|last| *last == b'0').is_some() {}
    }
}

/// From decimal text to groups of four digits.
fn put_numeric(text: &str, out: &mut Vec<u8>) {
    let digits = text.trim_start_matches('-');
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let number = |digits: &[u8]| digits.iter().fold(0, |sum, digit| sum * 10 + i16::from(digit - b'0'));
    let after_point = fraction.as_bytes().chunks(4).map(|it| number(it) * 10i16.pow(4 - it.len() as u32));
    let mut groups: Vec<_> = whole.as_bytes().rchunks(4).rev().map(number).chain(after_point).collect();
    while groups.pop_if(|last| *last == 0).is_some() {}
    let zeros = groups.iter().take_while(|group| **group == 0).count();
    let weight = if groups.is_empty() { 0 } else { whole.len().div_ceil(4) as i16 - 1 - zeros as i16 };
    let sign = if text.starts_with('-') { 0x4000 } else { 0 };
    let head = [(groups.len() - zeros) as i16, weight, sign, fraction.len() as i16];
    head.iter().chain(&groups[zeros..]).for_each(|word| out.put_i16(*word));
}
