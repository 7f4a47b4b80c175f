//! The binary format. Its values carry no types, only lengths.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryArray, BooleanArray, Float64Array, Int64Array, TimestampMicrosecondArray, UInt64Array,
};
use bytes::Buf;
use windlass_base::ColumnKind;

use super::{Cells, Start};
use crate::{Result, invalid};

/// A signature, no flags and no extension.
pub const HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
pub const TRAILER: &[u8] = &[0xff; 2];
/// The signature, and the flags that a reader must know.
const FIXED_BYTES: usize = 13;
/// PostgreSQL counts from the year 2000.
const EPOCH_MICROS: i64 = 946_684_800_000_000;

/// Its length, once all of it is there.
pub(super) fn header(bytes: &[u8]) -> Result<Option<usize>> {
    let Some(mut fixed) = bytes.get(..HEADER.len()) else { return Ok(None) };
    if fixed[..FIXED_BYTES] != HEADER[..FIXED_BYTES] {
        return invalid("the data does not begin as COPY's binary format does");
    }
    fixed.advance(HEADER.len() - size_of::<u32>());
    Ok(Some(HEADER.len() + fixed.get_u32() as usize).filter(|&length| length <= bytes.len()))
}

pub(super) fn row(bytes: &[u8], cells: &mut Cells) -> Start {
    let mut rest = bytes;
    let mut read = || {
        let count = rest.try_get_u16().ok()?;
        if count == u16::MAX {
            return Some(Start::End(TRAILER.len()));
        }
        for _ in 0..count {
            let (length, start) = (rest.try_get_u32().ok()?, cells.bytes.len());
            if length != u32::MAX {
                cells.bytes.extend_from_slice(rest.split_off(..length as usize)?);
            }
            cells.ranges.push((length != u32::MAX).then_some(start..cells.bytes.len()));
        }
        Some(Start::Row(bytes.len() - rest.len()))
    };
    read().unwrap_or(Start::Incomplete)
}

fn each<T, A: FromIterator<Option<T>>>(cells: &BinaryArray, read: impl Fn(&[u8]) -> Option<T>) -> Option<A> {
    cells.iter().map(|cell| cell.map_or(Some(None), |bytes| read(bytes).map(Some))).collect()
}

fn integer(mut bytes: &[u8]) -> Option<i64> {
    matches!(bytes.len(), 2 | 4 | 8).then(|| bytes.get_int(bytes.len()))
}

fn float(mut bytes: &[u8]) -> Option<f64> {
    match bytes.len() {
        4 => Some(bytes.get_f32().into()),
        8 => Some(bytes.get_f64()),
        _ => None,
    }
}

/// A `numeric`: groups of four digits, of which the first counts 10,000 to the power of `weight`.
fn unsigned(mut bytes: &[u8]) -> Option<u64> {
    let [count, weight, sign, places] = [(); 4].map(|()| bytes.try_get_u16().ok().map(usize::from));
    let (count, weight) = (count?, weight?);
    // Eight bytes that are not all zero are likelier a `bigint`.
    let is_whole = if count == 0 { weight + places? == 0 } else { count <= weight + 1 };
    (is_whole && sign? == 0 && bytes.len() == 2 * count).then_some(())?;
    let mut groups = (0..=weight).map(|_| bytes.try_get_u16().unwrap_or(0));
    groups.try_fold(0u64, |sum, group| {
        sum.checked_mul(10_000)?.checked_add(group.into()).filter(|_| group < 10_000)
    })
}

/// Whether some cells are not zero, and all of those are `odd`.
fn all_are(cells: &BinaryArray, odd: impl Fn(&[u8]) -> bool) -> bool {
    let mut given = cells.iter().flatten().filter(|bytes| bytes.iter().any(|&byte| byte != 0)).peekable();
    given.peek().is_some() && given.all(odd)
}

/// As a float, an integer up to 500 million in four bytes or 4e15 in eight is all but zero.
fn is_like_an_integer(bytes: &[u8]) -> bool {
    let least = if bytes.len() == 4 { 1e-20 } else { f64::MIN_POSITIVE };
    float(bytes).is_some_and(|it| it.is_sign_positive() && it < least)
}

fn is_like_a_float(bytes: &[u8]) -> bool {
    float(bytes).is_some_and(|it| (1e-9..1e15).contains(&it.abs()))
}

fn is_like_a_numeral(bytes: &[u8]) -> bool {
    str::from_utf8(bytes).is_ok_and(|text| text.len() > 2 && text.parse::<f64>().is_ok())
}

/// Seconds or milliseconds since 1970 would be odd fractions of a second in the first weeks of the year 2000.
fn is_like_a_count(bytes: &[u8]) -> bool {
    const SECONDS: Range<i64> = 631_152_000..4_102_444_800;
    let is_likely = |count: i64| SECONDS.contains(&count) || SECONDS.contains(&(count / 1000));
    integer(bytes).is_some_and(is_likely)
}

/// For no `kind`, those of the time. The error names the type that they should have had.
///
/// An integer, a float and a time have one length. PostgreSQL would save the one's bits as the other, and drivers do send a
/// frame's columns so, whatever the table's types are. That mostly shows in the values.
pub(super) fn values(cells: &BinaryArray, kind: Option<ColumnKind>) -> Result<ArrayRef, String> {
    let mut widths = cells.iter().flatten().map(<[u8]>::len);
    let is_text =
        widths.next().is_some_and(|first| widths.any(|it| it != first)) || all_are(cells, is_like_a_numeral);
    let are_whole_seconds = || all_are(cells, |bytes| integer(bytes).is_some_and(|it| it % 1_000_000 == 0));
    let (name, values): (_, Option<ArrayRef>) = match kind {
        None if all_are(cells, is_like_a_count) && !are_whole_seconds() => ("timestamp", None),
        None => {
            let micros = |bytes: &[u8]| i64::from_be_bytes(bytes.try_into().ok()?).checked_add(EPOCH_MICROS);
            ("timestamp", each::<_, TimestampMicrosecondArray>(cells, micros).map(|it| Arc::new(it) as _))
        }
        Some(ColumnKind::Float) if is_text || all_are(cells, is_like_an_integer) => {
            ("double precision", None)
        }
        Some(ColumnKind::Float) => {
            ("double precision", each::<_, Float64Array>(cells, float).map(|it| Arc::new(it) as _))
        }
        Some(ColumnKind::Integer) if is_text || all_are(cells, is_like_a_float) => ("bigint", None),
        Some(ColumnKind::Integer) => {
            ("bigint", each::<_, Int64Array>(cells, integer).map(|it| Arc::new(it) as _))
        }
        Some(ColumnKind::Unsigned) => {
            ("numeric", each::<_, UInt64Array>(cells, unsigned).map(|it| Arc::new(it) as _))
        }
        Some(_) => {
            let flag = |bytes: &[u8]| (bytes.len() == 1).then(|| bytes[0] != 0);
            ("boolean", each::<_, BooleanArray>(cells, flag).map(|it| Arc::new(it) as _))
        }
    };
    values.ok_or_else(|| {
        format!("{name}: its binary values are of another type, or out of range. Cast them first")
    })
}
