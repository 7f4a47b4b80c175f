//! The binary format. Its values carry no types, only lengths.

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
const NEGATIVE: usize = 0x4000;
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

pub(super) fn integer(mut bytes: &[u8]) -> Option<i64> {
    matches!(bytes.len(), 2 | 4 | 8).then(|| bytes.get_int(bytes.len()))
}

pub(super) fn float(mut bytes: &[u8]) -> Option<f64> {
    match bytes.len() {
        4 => Some(bytes.get_f32().into()),
        8 => Some(bytes.get_f64()),
        _ => None,
    }
}

/// A whole `numeric`: groups of four digits, of which the first counts 10,000 to the power of `weight`.
fn whole<T: TryFrom<i128>>(mut bytes: &[u8]) -> Option<T> {
    let [count, weight, sign, places] = [(); 4].map(|()| bytes.try_get_u16().ok().map(usize::from));
    let (count, weight) = (count?, weight?);
    // Eight bytes that are not all zero are likelier a `bigint`.
    let is_whole = if count == 0 { weight + places? + sign? == 0 } else { count <= weight + 1 };
    (is_whole && matches!(sign?, 0 | NEGATIVE) && bytes.len() == 2 * count).then_some(())?;
    let mut groups = (0..=weight).map(|_| bytes.try_get_u16().unwrap_or(0));
    let size = groups.try_fold(0u64, |sum, group| {
        sum.checked_mul(10_000)?.checked_add(group.into()).filter(|_| group < 10_000)
    })?;
    (i128::from(size) * if sign? == NEGATIVE { -1 } else { 1 }).try_into().ok()
}

/// Whether an integer field's values have come as `numeric`, which ADBC's driver is told to send. Its zero is any type's.
pub(super) fn are_numerics(cells: &BinaryArray) -> bool {
    cells.iter().flatten().all(|bytes| bytes.len() > size_of::<i64>() || bytes == [0; 8])
}

/// For no `kind`, those of the time. `None` if one is of another type, or out of range.
pub(super) fn values(cells: &BinaryArray, kind: Option<ColumnKind>) -> Option<ArrayRef> {
    let micros = |bytes: &[u8]| i64::from_be_bytes(bytes.try_into().ok()?).checked_add(EPOCH_MICROS);
    let flag = |bytes: &[u8]| (bytes.len() == 1).then(|| bytes[0] != 0);
    Some(match kind {
        None => Arc::new(each::<_, TimestampMicrosecondArray>(cells, micros)?),
        Some(ColumnKind::Float) => Arc::new(each::<_, Float64Array>(cells, float)?),
        Some(ColumnKind::Integer) if are_numerics(cells) => Arc::new(each::<_, Int64Array>(cells, whole)?),
        Some(ColumnKind::Integer) => Arc::new(each::<_, Int64Array>(cells, integer)?),
        Some(ColumnKind::Unsigned) => Arc::new(each::<_, UInt64Array>(cells, whole)?),
        Some(_) => Arc::new(each::<_, BooleanArray>(cells, flag)?),
    })
}

pub(super) fn type_name(kind: Option<ColumnKind>) -> &'static str {
    match kind {
        None => "timestamp",
        Some(ColumnKind::Float) => "double precision",
        Some(ColumnKind::Integer) => "bigint",
        Some(ColumnKind::Unsigned) => "numeric",
        Some(_) => "boolean",
    }
}
