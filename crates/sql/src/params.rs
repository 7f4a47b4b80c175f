//! Values for a query's `$name` and `$1` placeholders.

use arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use serde_json::Value;

use crate::{Error, Result};

/// Parameter values by name, without the `$`. Positional ones are named `1`, `2` and so on.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Params(Vec<(String, ScalarValue)>);

impl Params {
    /// Reads a JSON object (by name), array (by position) or null (none).
    pub fn from_json(json: &Value) -> Result<Self> {
        let entry = |name: String, value| Ok((name.clone(), scalar(&name, value)?));
        match json {
            Value::Null => Ok(Self::default()),
            Value::Object(map) => map.iter().map(|(name, value)| entry(name.clone(), value)).collect(),
            Value::Array(list) => (1..).zip(list).map(|(n, value)| entry(format!("{n}"), value)).collect(),
            _ => Err(Error::Invalid("params must be a JSON object or array".into())),
        }
    }

    /// Reads the first row of `batch`. Each value can be had by its column's name or by its position.
    pub fn from_row(batch: &RecordBatch) -> Result<Self> {
        let (mut by_position, mut by_name) = (Vec::new(), Vec::new());
        for (field, column) in
            batch.schema_ref().fields().iter().zip(batch.columns()).filter(|_| batch.num_rows() > 0)
        {
            let value = ScalarValue::try_from_array(column, 0)?;
            by_position.push(((by_position.len() + 1).to_string(), value.clone()));
            by_name.push((field.name().trim_start_matches('$').to_owned(), value));
        }
        // Positions come first because some drivers name their columns 0, 1 and so on.
        Ok(by_position.into_iter().chain(by_name).collect())
    }

    pub(crate) fn get(&self, name: &str) -> Result<&ScalarValue> {
        let found = self.0.iter().find(|(known, _)| known == name).map(|(_, value)| value);
        found.ok_or_else(|| Error::Invalid(format!("no value was given for the parameter ${name}")))
    }
}

impl FromIterator<(String, ScalarValue)> for Params {
    fn from_iter<I: IntoIterator<Item = (String, ScalarValue)>>(entries: I) -> Self {
        Self(entries.into_iter().collect())
    }
}

fn scalar(name: &str, value: &Value) -> Result<ScalarValue> {
    Ok(match value {
        Value::Null => ScalarValue::Null,
        Value::Bool(flag) => (*flag).into(),
        Value::String(text) => text.as_str().into(),
        Value::Number(number) => match (number.as_i64(), number.as_u64()) {
            (Some(signed), _) => signed.into(),
            (None, Some(unsigned)) => unsigned.into(),
            (None, None) => number.as_f64().into(),
        },
        Value::Array(_) | Value::Object(_) => {
            let message = format!("the parameter ${name} must be a string, number, boolean or null");
            return Err(Error::Invalid(message));
        }
    })
}
