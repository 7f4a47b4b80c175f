//! The values that a client binds, as the engine's parameters.

mod decode;
mod infer;
mod places;
mod question;

use std::sync::Arc;

use bytes::Bytes;
pub(crate) use infer::{Inferred, infer};
use windlass_door::StatusCode;
use windlass_sql::{Dialect, Param, ParamType, Params};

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
    pub sql: Arc<str>,
    pub values: Vec<(String, Param)>,
    /// What is done to its tree before that is translated.
    pub first_step: Option<Dialect>,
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

/// Whether a value that is sent without a type could be anything but text.
pub(crate) fn needs_types(declared: &[Option<Type>], formats: &Formats, sent: &[Option<Bytes>]) -> bool {
    let open = declared.iter().zip(sent).enumerate().filter(|(_, (kind, _))| kind.is_none());
    open.filter_map(|(index, (_, bytes))| Some((index, bytes.as_ref()?)))
        .any(|(index, bytes)| formats.is_binary(index) || !decode::is_only_text(bytes))
}

fn as_real(value: Param) -> Param {
    match value {
        Param::Number(number) => Param::Typed(number.to_string(), ParamType::Real),
        Param::List(items) => Param::List(items.into_iter().map(as_real).collect()),
        other => other,
    }
}

/// A value that stands for any of its type, by which a statement can be planned.
fn sample(scalar: Scalar, text: &Param) -> Param {
    let typed = |text: &str, kind| Param::Typed(text.into(), kind);
    match scalar {
        Scalar::Bool => Param::Boolean(true),
        Scalar::Int2 | Scalar::Int4 | Scalar::Int8 | Scalar::Oid => Param::Number(1.into()),
        Scalar::Float4 | Scalar::Float8 => decode::float(0.5),
        // No float holds it, so a result that can be exact is described as such.
        Scalar::Numeric => typed("0.5000000000000001", ParamType::Decimal { digits: 16, places: 16 }),
        Scalar::Bytea => typed("00", ParamType::Bytes),
        Scalar::Date => typed("2000-01-01", ParamType::Date),
        Scalar::Time => typed("00:00:00", ParamType::TimeOfDay),
        Scalar::Timestamp | Scalar::Timestamptz => decode::time("2000-01-01T00:00:00Z".into(), scalar),
        Scalar::Interval => typed("1 day", ParamType::Interval),
        _ => text.clone(),
    }
}

/// Plans with one sample of text after another. Some functions look at theirs while they are planned: a unit, a zone, a time.
pub(crate) async fn with_some_text<T, F: Future<Output = Result<T>>>(plan: impl Fn(Param) -> F) -> Result<T> {
    let is_refused =
        |outcome: &Result<T>| outcome.as_ref().is_err_and(|it| it.status == StatusCode::BAD_REQUEST);
    let first = plan(Param::Null).await;
    if is_refused(&first) {
        // Of the parts of a date, the first has the widest type.
        for text in ["epoch", "day", "UTC", "1 day", "2000-01-01", "1"] {
            let outcome = plan(Param::Text(text.into())).await;
            if !is_refused(&outcome) {
                return outcome;
            }
        }
    }
    first
}

impl Bound {
    pub fn plain(sql: impl Into<Arc<str>>) -> Self {
        Self::with(&sql.into(), Vec::new())
    }

    fn with(sql: &Arc<str>, values: Vec<Param>) -> Self {
        let names = (1..).map(|number: usize| number.to_string());
        Self { sql: sql.clone(), values: names.zip(values).collect(), first_step: None }
    }

    /// The client knows the types that are `declared`, and has `named` some itself. The others are as `inferred`, or else text.
    pub fn new(
        sql: &Arc<str>,
        (named, declared, inferred): (&[Option<Type>], &[Option<Type>], &[Inferred]),
        formats: &Formats,
        sent: &[Option<Bytes>],
    ) -> Result<Self> {
        if sent.len() != declared.len() || !formats.fit(sent.len()) {
            return Err(Error::new(
                "22023",
                format!("the statement takes {} values, each as text or binary", declared.len()),
            ));
        }
        let mut count = 0;
        let read = |(index, bytes): (usize, &Option<Bytes>)| {
            let Some(bytes) = bytes else { return Ok(Param::Null) };
            let inferred = inferred.get(index);
            let kind = declared[index].or(inferred.map(|it| it.kind)).unwrap_or(Scalar::Text.into());
            let value = match (declared[index], formats.is_binary(index)) {
                (None, false) => inferred
                    .and_then(|it| it.plain_number(bytes))
                    .or_else(|| decode::untyped(bytes, kind, MAX_PARAMETERS))
                    .map(|value| if kind == Scalar::Float4.array() { as_real(value) } else { value }),
                (_, is_binary) => {
                    decode::value(bytes, kind, is_binary, MAX_PARAMETERS).map(|value| match value {
                        // In bare quotes, it would be an array beside another.
                        Param::Text(text) if text.trim_start().starts_with('{') && sql.contains("||") => {
                            Param::Typed(text, ParamType::Text)
                        }
                        // It has this type since it meets a `real`, which a longer float would not equal.
                        other if named[index].is_none() && kind.scalar == Scalar::Float4 => as_real(other),
                        other => other,
                    })
                }
            };
            let value = value.ok_or_else(|| {
                let (name, brackets) = (
                    kind.scalar.facts().sql_name,
                    if kind.is_array { "[] of one dimension and up to 5,000 items" } else { "" },
                );
                Error::new("22P02", format!("the value of ${} is no {name}{brackets}", index + 1))
            })?;
            count += value.items().len();
            check_count(count).map(|()| value)
        };
        Ok(Self::with(sql, sent.iter().enumerate().map(read).collect::<Result<_>>()?))
    }

    /// With a [`sample`] for each value.
    pub fn with_samples(sql: &Arc<str>, types: &[Type], text: &Param) -> Self {
        let value = |kind: &Type| match sample(kind.scalar, text) {
            one if kind.is_array => Param::List(vec![one]),
            one => one,
        };
        Self::with(sql, types.iter().map(value).collect())
    }

    pub fn bytes(&self) -> usize {
        let items = self.values.iter().flat_map(|(_, value)| value.items());
        self.sql.len() + items.map(|value| 128 + value.text().map_or(0, str::len)).sum::<usize>()
    }

    pub fn request(self, database: &str) -> windlass_sql::Request {
        let mut params = Params::from_iter(self.values);
        params.dialect = self.first_step;
        windlass_sql::Request { database: database.into(), sql: self.sql.to_string(), params }
    }
}
