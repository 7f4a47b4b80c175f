//! Making values fit a column of a table without time.

use arrow::array::{ArrayRef, AsArray};
use windlass_assets::to_type;
use windlass_catalog::{AssetColumn, AssetType};
use windlass_sql::Result;
use windlass_sql::numeric::shown;

use crate::invalid;

pub fn to_column(values: &ArrayRef, column: &AssetColumn) -> Result<ArrayRef> {
    let values = to_type(&shown(values), &windlass_assets::data_type(column.kind), &column.name)?;
    if let AssetType::Text { max_chars: Some(limit) } = column.kind
        && let Some(text) =
            values.as_string::<i32>().iter().flatten().find(|it| it.chars().nth(limit as usize).is_some())
    {
        return invalid(format!(
            "column '{}' takes {limit} characters, and '{text:.100}' has more",
            column.name
        ));
    }
    Ok(values)
}
