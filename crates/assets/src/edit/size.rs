//! The bytes of a row, and their limits.

use arrow::array::ArrayRef;
use windlass_catalog::AssetSchema;

use crate::row::{put_cell, put_key_cell, put_taken, value_positions};
use crate::{Error, Result};

const MAX_KEY_BYTES: usize = 1024;
const MAX_ROW_BYTES: usize = 1 << 20;

pub(super) fn check_key(key: &[u8]) -> Result<()> {
    let refusal = || Error::Invalid(format!("a primary key may take {MAX_KEY_BYTES} bytes"));
    (key.len() <= MAX_KEY_BYTES).then_some(()).ok_or_else(refusal)
}

pub(super) fn check_cells(cells: &[u8]) -> Result<()> {
    let refusal = || Error::Invalid(format!("a row may take {} MiB", MAX_ROW_BYTES >> 20));
    (cells.len() <= MAX_ROW_BYTES).then_some(()).ok_or_else(refusal)
}

/// Those outside the key. A column that is left out is NULL.
pub(super) fn put_cells(values: &[Option<&ArrayRef>], row: usize, out: &mut Vec<u8>) {
    for column in values {
        match column {
            Some(column) => put_cell(column, row, out),
            None => put_taken(None, out),
        }
    }
}

/// The first row that [`Edit::push`](super::Edit::push) would be given in vain for its size, and why.
pub fn first_oversized(
    schema: &AssetSchema,
    rows: usize,
    columns: &[Option<ArrayRef>],
) -> Option<(usize, Error)> {
    let values: Vec<_> = value_positions(schema).map(|at| columns[at].as_ref()).collect();
    let (mut key, mut cells) = (Vec::new(), Vec::new());
    (0..rows).find_map(|row| {
        key.clear();
        cells.clear();
        schema.key_positions().flat_map(|at| &columns[at]).for_each(|it| put_key_cell(it, row, &mut key));
        put_cells(&values, row, &mut cells);
        Some((row, check_key(&key).and(check_cells(&cells)).err()?))
    })
}
