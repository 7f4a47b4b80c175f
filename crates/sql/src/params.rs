//! Values for a query's `$name`, `$1` and `?` placeholders.

use serde_json::{Map, Value};

use crate::{Error, Result};

/// Strings, numbers, booleans and nulls by name, without the `$`. Positions are the names `1`, `2` and so on.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Params(Map<String, Value>);

impl Params {
    /// Reads a JSON object (by name), array (by position) or null (none).
    pub fn from_json(json: &Value) -> Result<Self> {
        Ok(Self(match json {
            Value::Null => Map::new(),
            Value::Object(map) => map.clone(),
            Value::Array(list) => (1..).zip(list).map(|(n, value)| (format!("{n}"), value.clone())).collect(),
            _ => return Err(Error::Invalid("params must be a JSON object or array".into())),
        }))
    }

    pub(crate) fn get(&self, name: &str) -> Result<&Value> {
        self.0
            .get(name)
            .ok_or_else(|| Error::Invalid(format!("no value was given for the parameter ${name}")))
    }
}
