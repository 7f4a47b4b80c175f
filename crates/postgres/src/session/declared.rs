//! What a client has shown of the types of its binary `COPY`, which itself carries none.

use windlass_base::{ColumnKind, HashMap};

use super::Session;
use crate::lexer::lexemes;
use crate::types::{Scalar, Type};

type Kinds = HashMap<String, ColumnKind>;

/// The `CREATE TABLE` that ADBC's driver makes of the frame that it copies next.
pub(super) struct Created {
    table: String,
    columns: Vec<(String, Type)>,
}

impl Created {
    /// Only in that driver's spelling. Anybody else's statement says what the table takes, and not what will be sent.
    pub fn by(sql: &str) -> Option<Self> {
        let rest = sql.strip_prefix("CREATE TABLE ")?;
        let rest = rest.strip_prefix("IF NOT EXISTS ").unwrap_or(rest).strip_prefix(r#""public" . "#)?;
        let mut words = lexemes(rest);
        let (table, mut columns) = (words.next()?.value(), Vec::new());
        while words.next()?.text != ")" {
            columns.push((words.next()?.value(), Type::named(words.next()?.text)?));
        }
        Some(Self { table, columns })
    }
}

impl Session<'_> {
    /// The kinds of the values that a binary `COPY` of `names` will have, if the client has shown them.
    pub(super) fn declared_kinds(&mut self, table: &str, names: &[String], known: &Kinds) -> Option<Kinds> {
        if let Some(created) = self.created.take().filter(|it| it.table == table) {
            return kinds_of(created.columns.iter().map(|(name, kind)| (name, *kind)), names, known);
        }
        // asyncpg and pgx go by the description of a query that they never run.
        let mut described = self.statements.values().filter_map(|it| it.only_described());
        described
            .find_map(|columns| kinds_of(columns.each(), names, known).filter(|it| is_as_known(it, known)))
    }
}

fn is_as_known(kinds: &Kinds, known: &Kinds) -> bool {
    kinds.iter().all(|(name, kind)| known.get(name) == Some(kind))
}

fn kinds_of<'a>(
    columns: impl Iterator<Item = (&'a String, Type)> + Clone,
    names: &[String],
    known: &Kinds,
) -> Option<Kinds> {
    let kind = |known: ColumnKind, sent: Type| match (known, sent.scalar) {
        _ if sent.is_array => None,
        // The driver turns integers into a `numeric`, and refuses what else it is given for one.
        (ColumnKind::Unsigned, _) => Some(ColumnKind::Unsigned),
        (text @ (ColumnKind::Tag | ColumnKind::String), Scalar::Text) => Some(text),
        (_, Scalar::Text) => Some(ColumnKind::String),
        (_, Scalar::Int2 | Scalar::Int4 | Scalar::Int8) => Some(ColumnKind::Integer),
        (_, Scalar::Float4 | Scalar::Float8) => Some(ColumnKind::Float),
        (_, Scalar::Bool) => Some(ColumnKind::Boolean),
        _ => None,
    };
    let is_time = |it: Type| !it.is_array && matches!(it.scalar, Scalar::Timestamp | Scalar::Timestamptz);
    columns.clone().map(|it| it.0).eq(names).then_some(())?;
    let others = columns.filter(|&(name, sent)| known.contains_key(name) || !is_time(sent));
    others.map(|(name, sent)| Some((name.clone(), kind(*known.get(name)?, sent)?))).collect()
}
