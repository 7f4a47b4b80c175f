//! The types of the parameters that a client has left open, by what they meet in the engine's plan.

use std::sync::Arc;

use windlass_base::HashMap;
use windlass_door::{Reading, StatusCode};
use windlass_sql::{Dialect, FILLED_BY_NAME, Param, Probed};

use super::places::{Clue, Role};
use super::question::{Question, Target};
use super::{Bound, sample, with_some_text};
use crate::catalog::ask;
use crate::error::{Error, Result};
use crate::settings::Settings;
use crate::types::{SCALARS, Scalar, Type};

#[derive(Clone, Copy)]
pub(crate) struct Inferred {
    pub kind: Type,
    /// It is only compared with integers or floats, or chosen among them, where the engine reads a number in quotes by what it meets.
    pub may_stay_quoted: bool,
    /// If it is `numeric`, that is only because it meets unsigned integers.
    pub may_be_integer: bool,
}

impl Inferred {
    /// A number that was sent without a type, if [`Self::kind`] would give it another type than what it meets has.
    pub(super) fn plain_number(&self, bytes: &[u8]) -> Option<Param> {
        let text = str::from_utf8(bytes).ok()?;
        match (self.kind.scalar, text.parse::<i64>()) {
            _ if self.kind.is_array => None,
            (Scalar::Float4, _) if self.may_stay_quoted => Some(Param::Text(text.trim().into())),
            (Scalar::Numeric, Ok(whole @ 0..)) if self.may_stay_quoted => {
                Some(Param::Text(whole.to_string()))
            }
            (Scalar::Numeric, Ok(whole)) if self.may_be_integer => Some(Param::Number(whole.into())),
            _ => None,
        }
    }
}

/// `declared`, with each gap filled. What nothing speaks for is text, which the engine reads by what it meets.
/// A client that is not `told` of the types sends its times as they would be written, so their zones are left to the engine.
pub(crate) async fn infer(
    reading: &Reading,
    settings: &Settings,
    sql: &Arc<str>,
    declared: &Arc<[Option<Type>]>,
    is_told: bool,
) -> Result<Vec<Inferred>> {
    let (mut types, mut are_alike) = (declared.to_vec(), vec![true; declared.len()]);
    let mut are_whole = are_alike.clone();
    let (engine, open) = (reading.door.engine.uncounted(), declared.clone());
    // The parser needs a value in `extract($1 FROM …)`.
    let request = with_samples(sql, declared, &Param::Text("day".into())).request(&settings.database);
    let question = engine.inspect(reading, request, move |mut tree| Question::of(&mut tree, &open));
    if types.contains(&None)
        && let Some(Question { clues, target }) = unless_refused(question.await)?
    {
        let Findings { met, decimals, fractions } =
            match clues.iter().any(|(_, clue)| matches!(clue, Clue::Meets { .. })) {
                true => probe(reading, settings, sql, declared).await?,
                false => Default::default(),
            };
        let columns = match target {
            Some(target) => columns(reading, &settings.database, target).await?,
            None => Vec::new(),
        };
        for (index, clue) in clues {
            are_alike[index] &=
                matches!(clue, Clue::Meets { tag, role: Role::Alike, .. } if !decimals.contains(&tag));
            are_whole[index] &= matches!(clue, Clue::Meets { tag, .. } if !decimals.contains(&tag) && !fractions.contains(&tag));
            let kind = match clue {
                Clue::Is(kind) => Some(kind),
                Clue::LocalOrigin => {
                    Some(if is_told { Scalar::Timestamp } else { Scalar::Timestamptz }.into())
                }
                Clue::Instant => is_told.then_some(Scalar::Timestamptz.into()),
                Clue::Fills(column) => columns.get(column).copied().flatten(),
                Clue::Meets { tag, role } => beside(met.get(&tag).copied(), role, fractions.contains(&tag)),
            };
            // As in PostgreSQL its first place settles it, but a number loses nothing that a later one could use.
            types[index] = match (types[index], kind) {
                (Some(first), Some(next)) if first.scalar.is_number() && next.scalar.is_number() => {
                    Some(wider(first, next))
                }
                (Some(first), Some(next))
                    if !is_told
                        && matches!(
                            (first.scalar, next.scalar),
                            (Scalar::Timestamp, Scalar::Timestamptz | Scalar::Date)
                        ) =>
                {
                    Some(Type { scalar: Scalar::Timestamptz, ..first })
                }
                (first, next) => first.or(next),
            };
        }
    }
    let each = types.into_iter().map(or_text).zip(are_alike).zip(are_whole);
    Ok(each
        .map(|((kind, may_stay_quoted), may_be_integer)| Inferred { kind, may_stay_quoted, may_be_integer })
        .collect())
}

fn or_text(kind: Option<Type>) -> Type {
    kind.unwrap_or(Scalar::Text.into())
}

fn with_samples(sql: &Arc<str>, declared: &[Option<Type>], text: &Param) -> Bound {
    Bound::with_samples(sql, &Vec::from_iter(declared.iter().copied().map(or_text)), text)
}

/// What is wrong with a statement is said when it is planned as it was written.
fn unless_refused<T>(outcome: Result<T, impl Into<Error>>) -> Result<Option<T>> {
    match outcome.map_err(Into::into) {
        Err(Error { status: StatusCode::BAD_REQUEST | StatusCode::FORBIDDEN, .. }) => Ok(None),
        other => other.map(Some),
    }
}

#[derive(Default)]
struct Findings {
    /// For each tag, the widest type of what has it.
    met: HashMap<u64, Type>,
    /// The tags that a decimal has.
    decimals: Vec<u64>,
    /// Those of what would have a fraction in PostgreSQL.
    fractions: Vec<u64>,
}

async fn probe(
    reading: &Reading,
    settings: &Settings,
    sql: &Arc<str>,
    declared: &Arc<[Option<Type>]>,
) -> Result<Findings> {
    let (engine, open) = (&reading.door.engine.uncounted().for_drivers(), declared.clone());
    let as_question = Dialect::new(move |tree| {
        Question::of(tree, &open);
        Ok(())
    });
    let attempt = |text: Param| {
        let mut bound = Bound { first_step: Some(as_question.clone()), ..with_samples(sql, declared, &text) };
        bound.values.extend(SCALARS.iter().map(|it| (it.name.into(), sample(it.scalar, &text))));
        ask(reading, settings, bound, move |request| engine.probe(reading, request))
    };
    let Findings { mut met, mut decimals, mut fractions } = Findings::default();
    for Probed { tag, kind, may_have_fraction } in
        unless_refused(with_some_text(attempt).await)?.unwrap_or_default()
    {
        decimals.extend(kind.is_decimal().then_some(tag));
        fractions.extend(may_have_fraction.then_some(tag));
        if !kind.is_null() {
            let kind = Type::of(&kind);
            met.entry(tag).and_modify(|known| *known = wider(*known, kind)).or_insert(kind);
        }
    }
    Ok(Findings { met, decimals, fractions })
}

/// The types of the columns that an `INSERT` fills, as far as they exist.
async fn columns(
    reading: &Reading,
    database: &str,
    Target { table, listed, aliases }: Target,
) -> Result<Vec<Option<Type>>> {
    let schema = unless_refused(reading.columns_to_write(database, &table).await)?.flatten();
    let fields =
        schema.iter().flat_map(|it| it.fields()).map(|it| (it.name().as_str(), Type::of(it.data_type())));
    if listed.is_empty() && schema.as_ref().is_some_and(|it| !it.metadata().contains_key(FILLED_BY_NAME)) {
        return Ok(fields.map(|(_, kind)| Some(kind)).collect());
    }
    let names = if listed.is_empty() { aliases } else { listed };
    let by_name: HashMap<_, _> = [("time", Scalar::Timestamp.into())].into_iter().chain(fields).collect();
    Ok(names.iter().map(|name| by_name.get(name.as_str()).copied()).collect())
}

/// The type of a parameter that has this role beside a value of the type `met`.
fn beside(met: Option<Type>, role: Role, may_have_fraction: bool) -> Option<Type> {
    use Scalar::*;
    let Some(mut met) = met else { return matches!(role, Role::ArrayOf).then_some(Text.array()) };
    // asyncpg cuts off the fraction of what it is told is an integer.
    if may_have_fraction && matches!(met.scalar, Int2 | Int4 | Int8) {
        met.scalar = Numeric;
    }
    Some(match (role, met.scalar) {
        (Role::ArrayOf, item) => item.array(),
        (Role::ItemOf, item) => item.into(),
        (Role::Added | Role::Subtracted, Timestamp | Timestamptz | Time) => Interval.into(),
        (Role::Added, Date) => Int8.into(),
        (Role::Factor, Interval) => Float8.into(),
        _ => met,
    })
}

/// One that holds the values of both.
fn wider(first: Type, second: Type) -> Type {
    use Scalar::*;
    const RISING: [Scalar; 10] =
        [Text, Int2, Int4, Int8, Float4, Numeric, Float8, Date, Timestamp, Timestamptz];
    let rank = |kind: Type| RISING.iter().position(|it| *it == kind.scalar).unwrap_or(RISING.len());
    let (low, high) = if rank(second) > rank(first) { (first, second) } else { (second, first) };
    match (low.scalar, high.scalar) {
        (Int4 | Int8, Float4) => Type { scalar: Numeric, ..high },
        _ => high,
    }
}
