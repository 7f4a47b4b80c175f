//! The sizes of values. Unlike Arrow's own figures, these leave out the rest of a buffer that an array is a slice of.

use arrow::array::{Array, AsArray, GenericListArray, OffsetSizeTrait, UInt32Array};
use arrow::datatypes::DataType;

const OFFSET_BYTES: usize = 4;

/// Of all the values together.
pub(crate) fn bytes(array: &dyn Array) -> usize {
    let rows = array.len();
    if let Some(width) = array.data_type().primitive_width() {
        return width * rows;
    }
    match array.data_type() {
        DataType::Null | DataType::Boolean => rows,
        DataType::Utf8 => {
            let offsets = array.as_string::<i32>().value_offsets();
            (offsets[rows] - offsets[0]) as usize + OFFSET_BYTES * rows
        }
        DataType::Utf8View => array.as_string_view().lengths().map(|bytes| bytes as usize + 16).sum(),
        DataType::List(_) => list_bytes(array.as_list::<i32>()),
        DataType::LargeList(_) => list_bytes(array.as_list::<i64>()),
        DataType::Struct(_) => array.as_struct().columns().iter().map(|column| bytes(column)).sum(),
        _ => array.to_data().get_slice_memory_size().unwrap_or_else(|_| array.get_buffer_memory_size()),
    }
}

fn list_bytes<O: OffsetSizeTrait>(lists: &GenericListArray<O>) -> usize {
    let [start, end] = [0, lists.len()].map(|row| lists.value_offsets()[row].as_usize());
    bytes(&lists.values().slice(start, end - start)) + OFFSET_BYTES * lists.len()
}

/// Of each value.
pub(super) fn sizes(array: &dyn Array) -> Vec<usize> {
    match array.data_type() {
        DataType::Utf8 => array.as_string::<i32>().offsets().lengths().collect(),
        kind if is_fixed(kind) => vec![bytes(array) / array.len().max(1); array.len()],
        _ => (0..array.len()).map(|row| bytes(&array.slice(row, 1))).collect(),
    }
}

/// Of the values at `rows`, each as often as it is named, with a word more for each row.
pub(crate) fn bytes_at(array: &dyn Array, rows: &UInt32Array) -> usize {
    let values = match is_fixed(array.data_type()) {
        true => rows.len() * widest(array),
        false => rows.iter().flatten().map(|row| bytes(&array.slice(row as usize, 1))).sum(),
    };
    values + rows.len() * size_of::<u64>()
}

/// Of the largest value.
pub(crate) fn widest(array: &dyn Array) -> usize {
    match is_fixed(array.data_type()) {
        true => bytes(array) / array.len().max(1),
        false if let Some(texts) = array.as_string_opt::<i32>() => {
            texts.offsets().lengths().max().unwrap_or(0)
        }
        false => sizes(array).into_iter().max().unwrap_or(0),
    }
}

pub(super) fn is_fixed(kind: &DataType) -> bool {
    kind.is_primitive() || matches!(kind, DataType::Null | DataType::Boolean)
}
