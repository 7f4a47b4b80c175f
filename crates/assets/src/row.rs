//! Rows as bytes, and as Arrow.
//!
//! A key is the cells of its columns, spelled so that bytes sort as values do. Each other cell is a 0 for NULL, or its
//! length plus one and then its bytes.
//!
//! | Type | In a key | Elsewhere |
//! |---|---|---|
//! | Text | Each byte plus one, and then a 0 | Its bytes |
//! | Float | Never | Its bits, little-endian |
//! | The others, as integers | A byte that grows with the number's length and sign, and then as elsewhere | Big-endian, without the bytes that only repeat the sign |

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Float64Array, PrimitiveArray, RecordBatch, StringBuilder,
};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Field, Float64Type, Int64Type, Schema,
    SchemaRef, TimeUnit, TimestampNanosecondType, UInt64Type,
};
use windlass_base::{DecodeError, Reader, Writer};
use windlass_catalog::{AssetSchema, AssetType};

use crate::format::Row;

const BAD_CELL: DecodeError = DecodeError("a cell does not fit its column");
/// Begins the number 0 in a key. Each byte of a greater number adds one, and each of a negative one takes one away.
const ZERO: u8 = 0x80;

pub fn data_type(kind: AssetType) -> DataType {
    match kind {
        AssetType::Text { .. } => DataType::Utf8,
        AssetType::Integer => DataType::Int64,
        AssetType::Unsigned => DataType::UInt64,
        AssetType::Float => DataType::Float64,
        AssetType::Boolean => DataType::Boolean,
        AssetType::Timestamp => DataType::Timestamp(TimeUnit::Nanosecond, None),
        AssetType::Date => DataType::Date32,
        AssetType::Decimal { digits, places } => DataType::Decimal128(digits as u8, places as i8),
    }
}

/// Every column is nullable, since a row is checked only once it is complete.
pub fn arrow_schema(schema: &AssetSchema) -> SchemaRef {
    let fields = schema.columns.iter().map(|column| Field::new(&column.name, data_type(column.kind), true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// The positions of the columns outside the key, in the order of a row's cells.
pub(crate) fn value_positions(schema: &AssetSchema) -> impl Iterator<Item = usize> {
    (0..schema.columns.len()).filter(|&at| !schema.is_in_key(at))
}

fn integer_at(column: &dyn Array, row: usize) -> i128 {
    match column.data_type() {
        DataType::Boolean => column.as_boolean().value(row).into(),
        DataType::Int64 => column.as_primitive::<Int64Type>().value(row).into(),
        DataType::UInt64 => column.as_primitive::<UInt64Type>().value(row).into(),
        DataType::Date32 => column.as_primitive::<Date32Type>().value(row).into(),
        DataType::Timestamp(..) => column.as_primitive::<TimestampNanosecondType>().value(row).into(),
        _ => column.as_primitive::<Decimal128Type>().value(row),
    }
}

fn significant_bytes(number: i128) -> usize {
    let sign_bits = if number < 0 { number.leading_ones() } else { number.leading_zeros() };
    if number == 0 { 0 } else { (i128::BITS + 1 - sign_bits).div_ceil(8) as usize }
}

fn put_integer(number: i128, out: &mut Vec<u8>) {
    out.put_raw(&number.to_be_bytes()[size_of::<i128>() - significant_bytes(number)..]);
}

fn integer_of<T: TryFrom<i128>>(cell: &[u8]) -> Result<T, DecodeError> {
    let sign = cell.first().map_or(0, |&first| i128::from(first as i8 >> 7));
    cell.iter().fold(sign, |number, &byte| number << 8 | i128::from(byte)).try_into().or(Err(BAD_CELL))
}

/// The cell is not NULL, and is of its column's [`data_type`].
pub(crate) fn put_key_cell(column: &dyn Array, row: usize, out: &mut Vec<u8>) {
    if let Some(texts) = column.as_string_opt::<i32>() {
        // No byte of UTF-8 is 255.
        out.extend(texts.value(row).bytes().map(|byte| byte + 1).chain([0]));
    } else {
        let number = integer_at(column, row);
        out.push(ZERO.wrapping_add_signed(significant_bytes(number) as i8 * number.signum() as i8));
        put_integer(number, out);
    }
}

pub(crate) fn put_cell(column: &dyn Array, row: usize, out: &mut Vec<u8>) {
    match column.data_type() {
        _ if column.is_null(row) => put_taken(None, out),
        DataType::Utf8 => put_taken(Some(column.as_string::<i32>().value(row).as_bytes()), out),
        DataType::Float64 => {
            put_taken(Some(&column.as_primitive::<Float64Type>().value(row).to_le_bytes()), out)
        }
        _ => {
            let number = integer_at(column, row);
            out.put_count(significant_bytes(number) + 1);
            put_integer(number, out);
        }
    }
}

/// `None` for NULL.
pub(crate) type Cell<'a> = Option<&'a [u8]>;

pub(crate) fn take_cell<'a>(cells: &mut Reader<'a>) -> Result<Cell<'a>, DecodeError> {
    cells.varint::<usize>()?.checked_sub(1).map(|length| cells.raw(length)).transpose()
}

pub(crate) fn put_taken(cell: Cell, out: &mut Vec<u8>) {
    out.put_count(cell.map_or(0, |bytes| bytes.len() + 1));
    out.put_raw(cell.unwrap_or_default());
}

fn take_key_cell<'a>(kind: AssetType, key: &mut Reader<'a>) -> Result<Cell<'a>, DecodeError> {
    Ok(Some(if let AssetType::Text { .. } = kind {
        let length = key.rest().iter().position(|&byte| byte == 0).ok_or(BAD_CELL)?;
        &key.raw(length + 1)?[..length]
    } else {
        let length = key.u8()?.abs_diff(ZERO);
        key.raw(length.into())?
    }))
}

/// The columns of these keys, in the order of the primary key.
pub(crate) fn decode_keys<'a>(
    schema: &AssetSchema,
    keys: impl Iterator<Item = &'a [u8]>,
) -> Result<Vec<ArrayRef>, DecodeError> {
    let mut keys: Vec<_> = keys.map(Reader::new).collect();
    let column = |position: usize| {
        let kind = schema.columns[position].kind;
        let cells: Vec<_> = keys.iter_mut().map(|key| take_key_cell(kind, key)).collect::<Result<_, _>>()?;
        array(kind, &cells, true)
    };
    schema.key_positions().map(column).collect()
}

pub(crate) fn decode(schema: &AssetSchema, rows: &[Row]) -> Result<RecordBatch, DecodeError> {
    let keys = decode_keys(schema, rows.iter().map(|row| row.0))?;
    let mut columns: Vec<_> = schema.key_positions().zip(keys).collect();
    let mut rest: Vec<_> = rows.iter().map(|row| Reader::new(row.1)).collect();
    for position in value_positions(schema) {
        let cells: Vec<_> = rest.iter_mut().map(take_cell).collect::<Result<_, _>>()?;
        columns.push((position, array(schema.columns[position].kind, &cells, false)?));
    }
    columns.sort_unstable_by_key(|(position, _)| *position);
    RecordBatch::try_new(arrow_schema(schema), columns.into_iter().map(|it| it.1).collect()).or(Err(BAD_CELL))
}

fn array(kind: AssetType, cells: &[Cell], is_key: bool) -> Result<ArrayRef, DecodeError> {
    fn each<T, A: FromIterator<Option<T>>>(
        cells: &[Cell],
        read: impl Fn(&[u8]) -> Result<T, DecodeError>,
    ) -> Result<A, DecodeError> {
        cells.iter().map(|cell| cell.map(&read).transpose()).collect()
    }
    fn integers<T: ArrowPrimitiveType<Native: TryFrom<i128>>>(
        cells: &[Cell],
    ) -> Result<PrimitiveArray<T>, DecodeError> {
        each(cells, integer_of::<T::Native>)
    }
    let float = |cell: &[u8]| cell.try_into().map(f64::from_le_bytes).or(Err(BAD_CELL));
    let mut array: ArrayRef = match kind {
        AssetType::Integer => Arc::new(integers::<Int64Type>(cells)?),
        AssetType::Unsigned => Arc::new(integers::<UInt64Type>(cells)?),
        AssetType::Date => Arc::new(integers::<Date32Type>(cells)?),
        AssetType::Timestamp => Arc::new(integers::<TimestampNanosecondType>(cells)?),
        AssetType::Decimal { .. } => {
            Arc::new(integers::<Decimal128Type>(cells)?.with_data_type(data_type(kind)))
        }
        AssetType::Boolean => Arc::new(each::<_, BooleanArray>(cells, |cell| Ok(!cell.is_empty()))?),
        AssetType::Float => Arc::new(each::<_, Float64Array>(cells, float)?),
        AssetType::Text { .. } => {
            let bytes = cells.iter().flatten().map(|cell| cell.len()).sum();
            let (mut texts, mut plain) = (StringBuilder::with_capacity(cells.len(), bytes), Vec::new());
            for cell in cells {
                plain.clear();
                plain.extend(cell.unwrap_or_default().iter().map(|byte| byte - u8::from(is_key)));
                let text = str::from_utf8(&plain).or(Err(BAD_CELL))?;
                texts.append_option(cell.map(|_| text));
            }
            Arc::new(texts.finish())
        }
    };
    array.shrink_to_fit();
    Ok(array)
}

#[cfg(test)]
mod tests {
    use arrow::array::{Decimal128Array, StringArray};
    use windlass_base::Env;
    use windlass_catalog::AssetColumn;

    use super::*;

    const TEXT: AssetType = AssetType::Text { max_chars: None };
    const WIDE: AssetType = AssetType::Decimal { digits: 38, places: 10 };

    fn schema(kinds: &[AssetType], key: &[u16]) -> AssetSchema {
        let column = |&kind| AssetColumn { name: String::new(), kind, is_required: false };
        AssetSchema { id: 0, columns: kinds.iter().map(column).collect(), key: key.into() }
    }

    #[test]
    fn keys_sort_as_their_values_do_and_read_back() {
        let around =
            |bit: u32| [-1, 0, 1].into_iter().flat_map(move |step| [(1 << bit) + step, step - (1 << bit)]);
        let numbers: std::collections::BTreeSet<i128> =
            (0..127).flat_map(around).chain([i128::MIN, i128::MAX]).collect();
        let texts = ["", "\0", "\0\0", "\u{1}", "a", "a\0", "a\0b", "ab", "é", "\u{10ffff}"];
        let columns: [(_, ArrayRef); 2] = [
            (WIDE, Arc::new(Decimal128Array::from_iter_values(numbers))),
            (TEXT, Arc::new(StringArray::from_iter_values(texts))),
        ];
        for (kind, column) in columns {
            let mut keys = vec![Vec::new(); column.len()];
            keys.iter_mut().enumerate().for_each(|(row, key)| put_key_cell(&column, row, key));
            assert!(keys.is_sorted_by(|a, b| a < b && !b.starts_with(a)));
            assert_eq!(
                decode_keys(&schema(&[kind], &[0]), keys.iter().map(|key| &key[..])),
                Ok(vec![column])
            );
        }
    }

    #[tokio::test]
    async fn no_bytes_make_the_decoder_panic() {
        use AssetType::*;
        let (env, mut sound) = (Env::seeded(1), 0);
        let bytes = || {
            Vec::from_iter(
                (0..env.random() % 20).map(|_| [0, 1, 2, 9, 18, 0x7f, 0x80, 0xff][env.random() as usize % 8]),
            )
        };
        for kind in [TEXT, WIDE, Integer, Unsigned, Float, Boolean, Timestamp, Date].repeat(3000) {
            sound += usize::from(decode(&schema(&[kind, kind], &[1]), &[(&bytes(), &bytes())]).is_ok());
        }
        assert!((1000..23_000).contains(&sound), "{sound}");
    }
}
