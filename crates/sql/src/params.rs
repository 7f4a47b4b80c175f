//! Values for a query's `$name`, `$1` and `?` placeholders.

use std::collections::BTreeMap;
use std::fmt;

use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use serde::de::{self, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Number;
use serde_json::value::RawValue;

use crate::{Dialect, Error, Result};

/// How many a query may name.
pub(crate) const MAX_PARAMETERS: usize = 5_000;
/// How many it may be given. Flight gives each by its name and by its position.
const MAX_GIVEN: usize = 2 * MAX_PARAMETERS;

/// Values by name, without the `$`. Positions are the names `1`, `2` and so on.
///
/// In JSON they are an object (by name), an array (by position) or null (none), or a string that holds one of those.
/// They are read before their query has a quota, so reading keeps little more than the bytes that it is given.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
#[serde(transparent)]
pub struct Params {
    values: BTreeMap<String, Param>,
    /// That of the text which they go into, unless it is the engine's own.
    #[serde(skip)]
    pub dialect: Option<Dialect>,
}

/// One value.
#[derive(Debug, Clone, PartialEq)]
pub enum Param {
    Null,
    Boolean(bool),
    Number(Number),
    Text(String),
    /// One that JSON has no type for. There it is only its text.
    Typed(String, ParamType),
    /// An array that a driver has bound. JSON gives none.
    List(Vec<Param>),
    /// An array or an object of JSON, which no query can use.
    Nested,
}

/// What the text of a parameter stands for. Flight's tickets hold these, so they are only ever added to.
#[derive(Debug, Clone, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ParamType {
    Text,
    Float,
    Decimal {
        digits: u8,
        places: u8,
    },
    Time {
        zone: Option<String>,
    },
    Date,
    TimeOfDay,
    Interval,
    /// In hexadecimal.
    Bytes,
    /// A float of 32 bits. No ticket has one.
    Real,
}

impl Param {
    pub fn text(&self) -> Option<&str> {
        if let Self::Text(text) | Self::Typed(text, _) = self { Some(text) } else { None }
    }

    /// Those of a list, or else itself.
    pub fn items(&self) -> &[Self] {
        if let Self::List(items) = self { items } else { std::slice::from_ref(self) }
    }

    fn of(json: &RawValue) -> serde_json::Result<Self> {
        let json = json.get();
        Ok(match json.as_bytes()[0] {
            b'[' | b'{' => Self::Nested,
            b'n' => Self::Null,
            b't' | b'f' => Self::Boolean(json == "true"),
            b'"' => Self::Text(serde_json::from_str(json)?),
            _ if let Some(kind) = long_decimal(json) => Self::Typed(json.into(), kind),
            _ => Self::Number(serde_json::from_str(json)?),
        })
    }
}

/// The decimal that holds a number which is too long for an integer or a float.
fn long_decimal(number: &str) -> Option<ParamType> {
    /// The most that a float is printed with.
    const FLOAT_DIGITS: usize = 17;
    let unsigned = number.strip_prefix('-').unwrap_or(number);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let digits = whole.trim_start_matches('0').len() + fraction.len();
    let is_long = match fraction.is_empty() {
        true => number.parse::<i64>().is_err() && number.parse::<u64>().is_err(),
        false => [whole, fraction].concat().trim_matches('0').len() > FLOAT_DIGITS,
    };
    (is_long && digits <= DECIMAL128_MAX_PRECISION.into() && !number.contains(char::is_alphabetic))
        .then_some(ParamType::Decimal { digits: digits as u8, places: fraction.len() as u8 })
}

impl Params {
    pub fn from_json(json: &str) -> Result<Self> {
        serde_json::from_str(json).map_err(|error| {
            let lead = if error.is_data() { "" } else { "params is not JSON: " };
            Error::Invalid(format!("{lead}{error}"))
        })
    }

    /// Whether the text alone says what its statement means.
    pub fn is_empty(&self) -> bool {
        self.values.is_empty() && self.dialect.is_none()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&String, &Param)> {
        self.values.iter()
    }

    pub fn get(&self, name: &str) -> Result<&Param> {
        match self.values.get(name) {
            None => Err(Error::Invalid(format!("no value was given for the parameter ${name}"))),
            Some(Param::Nested) => Err(Error::Invalid(format!(
                "the parameter ${name} must be a string, number, boolean or null"
            ))),
            Some(value) => Ok(value),
        }
    }

    /// What their JSON leaves out.
    pub fn types(&self) -> BTreeMap<String, ParamType> {
        let typed = self.values.iter().filter_map(|(name, value)| match value {
            Param::Typed(_, kind) => Some((name.clone(), kind.clone())),
            _ => None,
        });
        typed.collect()
    }

    /// Gives texts their [`Self::types`] back.
    #[must_use]
    pub fn with_types(mut self, types: BTreeMap<String, ParamType>) -> Self {
        for (name, kind) in types {
            if let Some(value) = self.values.get_mut(&name)
                && let Param::Text(text) = value
            {
                *value = Param::Typed(std::mem::take(text), kind);
            }
        }
        self
    }

    fn read<E: de::Error>(
        mut next: impl FnMut() -> Result<Option<(String, Box<RawValue>)>, E>,
    ) -> Result<Self, E> {
        let mut params = Self::default();
        while let Some((name, json)) = next()? {
            params.values.insert(name, Param::of(&json).map_err(E::custom)?);
            if params.values.len() > MAX_GIVEN {
                return Err(E::custom(format!("a query can be given at most {MAX_GIVEN} parameters")));
            }
        }
        Ok(params)
    }
}

impl<N: Into<String>> FromIterator<(N, Param)> for Params {
    fn from_iter<I: IntoIterator<Item = (N, Param)>>(values: I) -> Self {
        Self { values: values.into_iter().map(|(name, value)| (name.into(), value)).collect(), dialect: None }
    }
}

impl Serialize for Param {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Null => to.serialize_none(),
            Self::Boolean(flag) => flag.serialize(to),
            Self::Number(number) => number.serialize(to),
            Self::Text(text) | Self::Typed(text, _) => text.serialize(to),
            Self::List(items) => to.collect_seq(items),
            Self::Nested => to.collect_seq([(); 0]),
        }
    }
}

impl<'de> Deserialize<'de> for Params {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(Reader)
    }
}

struct Reader;

impl<'de> Visitor<'de> for Reader {
    type Value = Params;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("params to be a JSON object or array")
    }

    fn visit_unit<E: de::Error>(self) -> Result<Params, E> {
        Ok(Params::default())
    }

    fn visit_str<E: de::Error>(self, json: &str) -> Result<Params, E> {
        Params::from_json(json).map_err(E::custom)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut values: A) -> Result<Params, A::Error> {
        Params::read(|| values.next_entry())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut values: A) -> Result<Params, A::Error> {
        let mut names = (1..).map(|position: usize| position.to_string());
        Params::read(|| Ok(names.next().zip(values.next_element()?)))
    }
}
