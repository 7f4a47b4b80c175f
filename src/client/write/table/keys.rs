//! The primary keys of a file for a table without time.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, bail};
use arrow::array::{ArrayRef, StringArray};
use arrow::row::{RowConverter, Rows, SortField};
use serde_json::Value;
use windlass_catalog::{AssetColumn, AssetSchema};
use windlass_statements::to_column;

pub struct Keys {
    pub database: String,
    table: String,
    columns: Vec<AssetColumn>,
    /// A column that a new row needs, and the file lacks.
    pub lacking: Option<String>,
    lines: HashMap<Box<[u8]>, u64>,
}

fn as_bytes(columns: &[ArrayRef]) -> Result<Rows> {
    let fields = columns.iter().map(|it| SortField::new(it.data_type().clone()));
    Ok(RowConverter::new(fields.collect())?.convert_columns(columns)?)
}

impl Keys {
    /// `schema` has the file's columns, and `whole` the table's.
    pub fn new(database: &str, table: &str, schema: &AssetSchema, whole: &AssetSchema) -> Self {
        let lacking = whole.columns.iter().find(|it| it.is_required && schema.position(&it.name).is_none());
        Self {
            database: database.into(),
            table: table.into(),
            columns: schema.key_positions().map(|at| schema.columns[at].clone()).collect(),
            lacking: lacking.map(|it| it.name.clone()),
            lines: HashMap::new(),
        }
    }

    /// Refuses a key that the file has had before.
    pub fn add(&mut self, lines: &[u64], columns: &[ArrayRef]) -> Result<()> {
        for (key, &line) in as_bytes(columns)?.iter().zip(lines) {
            if let Some(earlier) = self.lines.insert(key.data().into(), line) {
                bail!("line {line} has the same primary key as line {earlier}");
            }
        }
        Ok(())
    }

    /// It gives the table's keys, as text.
    pub fn query(&self) -> String {
        let quoted = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
        let texts = self.columns.iter().map(|it| format!("CAST({0} AS TEXT) AS {0}", quoted(&it.name)));
        format!("SELECT {} FROM {}", Vec::from_iter(texts).join(", "), quoted(&self.table))
    }

    /// Refuses a key that is not among the rows of [`Self::query`].
    pub fn check_among(mut self, stored: &[Value]) -> Result<()> {
        let values = |column: &AssetColumn| {
            let texts = StringArray::from_iter(stored.iter().map(|row| row[&column.name].as_str()));
            to_column(&(Arc::new(texts) as ArrayRef), column)
        };
        for key in &as_bytes(&self.columns.iter().map(values).collect::<Result<Vec<_>, _>>()?)? {
            self.lines.remove(key.data());
        }
        match self.lines.values().min().zip(self.lacking) {
            Some((line, column)) => bail!("line {line} has a new key, so the file needs the column {column}"),
            None => Ok(()),
        }
    }
}
