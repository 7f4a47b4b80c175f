//! The values that a client binds, as the engine's parameters.

mod decode;
mod infer;

use std::fmt::Write;

use bytes::Bytes;
pub(crate) use infer::infer;
use windlass_sql::{Param, ParamType};

use self::decode::Value;
use crate::error::{Error, Result};
use crate::lexer::lexemes;
use crate::types::{Formats, Scalar, Type};

/// As many as the engine takes.
const MAX_PARAMETERS: usize = 5_000;
/// Either leaves a parameter's type to the server.
const UNSPECIFIED: [u32; 2] = [0, 705];

/// A statement with its values.
#[derive(Clone)]
pub(crate) struct Bound {
    pub sql: String,
    pub values: Vec<(String, Param)>,
}

/// The type of each parameter, as far as the client has named them.
pub(crate) fn declared(sql: &str, oids: &[u32]) -> Result<Vec<Option<Type>>> {
    let named = sql.contains('$').then(|| lexemes(sql).filter_map(|it| it.placeholder()).max()).flatten();
    let count = named.unwrap_or(0).max(oids.len());
    check_count(count)?;
    let known = |index| match oids.get(index).filter(|oid| !UNSPECIFIED.contains(oid)) {
        None => Ok(None),
        Some(&oid) => Type::with_oid(oid)
            .map(Some)
            .ok_or_else(|| Error::unsupported(format!("a parameter of the type with OID {oid}"))),
    };
    (0..count).map(known).collect()
}

fn check_count(count: usize) -> Result {
    let refusal = || {
        Error::new(
            "54023",
            format!("a statement may have {MAX_PARAMETERS} parameters, counting the items of arrays"),
        )
    };
    (count <= MAX_PARAMETERS).then_some(()).ok_or_else(refusal)
}

impl Bound {
    pub fn plain(sql: &str) -> Self {
        Self { sql: sql.into(), values: Vec::new() }
    }

    pub fn new(sql: &str, types: &[Option<Type>], formats: &Formats, sent: &[Option<Bytes>]) -> Result<Self> {
        if sent.len() != types.len() || !formats.fit(sent.len()) {
            return Err(Error::new(
                "22023",
                format!("the statement takes {} values, each as text or binary", types.len()),
            ));
        }
        Self::with(sql, types.len(), |index, by_place| {
            let Some(bytes) = &sent[index] else { return Ok(Value::One(Param::Null)) };
            let kind = types[index].unwrap_or(by_place);
            decode::value(bytes, kind, formats.is_binary(index), MAX_PARAMETERS).ok_or_else(|| {
                let (name, brackets) = (
                    kind.scalar.facts().sql_name,
                    if kind.is_array { "[] of one dimension and up to 5,000 items" } else { "" },
                );
                Error::new("22P02", format!("the value of ${} is no {name}{brackets}", index + 1))
            })
        })
    }

    /// With values that stand for any of their types, by which the result's types can be worked out.
    pub fn with_samples(sql: &str, types: &[Type], text: &Param) -> Result<Self> {
        let typed = |text: &str, kind| Param::Typed(text.into(), kind);
        let sample = |scalar| match scalar {
            Scalar::Bool => Param::Boolean(true),
            Scalar::Int2 | Scalar::Int4 | Scalar::Int8 | Scalar::Oid => Param::Number(1.into()),
            Scalar::Float4 | Scalar::Float8 | Scalar::Numeric => decode::float(0.5),
            Scalar::Bytea => typed("00", ParamType::Bytes),
            Scalar::Date => typed("2000-01-01", ParamType::Date),
            Scalar::Time => typed("00:00:00", ParamType::TimeOfDay),
            Scalar::Timestamp | Scalar::Timestamptz => decode::time("2000-01-01T00:00:00Z".into(), scalar),
            Scalar::Interval => typed("1 day", ParamType::Interval),
            _ => text.clone(),
        };
        Self::with(sql, types.len(), |index, _| {
            let one = sample(types[index].scalar);
            Ok(if types[index].is_array { Value::Many(vec![one]) } else { Value::One(one) })
        })
    }

    /// The engine takes no array as a parameter, so each item becomes one. `value` is told the type that the words
    /// before the placeholder call for.
    fn with(sql: &str, count: usize, value: impl Fn(usize, Type) -> Result<Value>) -> Result<Self> {
        if count == 0 {
            return Ok(Self::plain(sql));
        }
        let (mut bound, mut copied, mut before) = (Self::plain(""), 0, ["", ""]);
        let (mut lengths, mut uses) = (vec![None; count], 0);
        for lexeme in lexemes(sql) {
            let [call, last] = before;
            before = [last, lexeme.text];
            let Some(number @ 1..) = lexeme.placeholder() else { continue };
            if lengths[number - 1].is_none() {
                let is_among =
                    |word: &str, words: &[&str]| words.iter().any(|it| it.eq_ignore_ascii_case(word));
                let scalar = if is_among(last, &["LIMIT", "OFFSET"]) { Scalar::Int8 } else { Scalar::Text };
                let by_place =
                    Type { scalar, is_array: last == "(" && is_among(call, &["ANY", "ALL", "SOME"]) };
                lengths[number - 1] = Some(bound.add(number, value(number - 1, by_place)?));
            }
            let length = lengths[number - 1].flatten();
            uses += length.unwrap_or(1);
            check_count(uses)?;
            if let Some(length) = length {
                let items: Vec<_> = (0..length).map(|item| format!("$item_{number}_{item}")).collect();
                _ = write!(bound.sql, "{}ARRAY[{}]", &sql[copied..lexeme.start], items.join(", "));
                copied = lexeme.end();
            }
        }
        bound.sql.push_str(&sql[copied..]);
        Ok(bound)
    }

    /// Gives the length of an array.
    fn add(&mut self, number: usize, value: Value) -> Option<usize> {
        match value {
            Value::One(one) => {
                self.values.push((number.to_string(), one));
                None
            }
            Value::Many(items) => {
                let length = items.len();
                self.values.extend((0..).map(|item| format!("item_{number}_{item}")).zip(items));
                Some(length)
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.sql.len()
            + self.values.iter().map(|(_, value)| 128 + value.text().map_or(0, str::len)).sum::<usize>()
    }

    pub fn request(self, database: &str) -> windlass_sql::Request {
        windlass_sql::Request {
            database: database.into(),
            sql: self.sql,
            params: self.values.into_iter().collect(),
        }
    }
}
