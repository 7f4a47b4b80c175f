//! The types of a result whose client was told of them on another connection, as happens behind a pooler.

use std::sync::Arc;

use arrow::datatypes::Schema;
use windlass_sql::{Descriptions, Source};
use xxhash_rust::xxh3::Xxh3Default;

use super::Session;
use crate::error::{Error, Result};
use crate::rows::Columns;
use crate::types::{Formats, Type};

/// The types that a client may take a result to have.
pub(super) enum Expected {
    OneOf(Descriptions),
    /// No node remembers. It has had its portal described, which gives the result's own types, or its statement, which gives these.
    OwnOr(Vec<u32>),
}

impl Expected {
    /// The columns to send. Where a client could misread them, it is told to prepare the statement again.
    pub fn settle(self, own: Arc<Columns>, schema: &Schema, formats: &Formats) -> Result<Arc<Columns>> {
        let (chosen, others) = match self {
            Self::OwnOr(statements) => (own, vec![statements]),
            Self::OneOf(known) => {
                // The others are of a table that has changed since.
                let mut fitting = known.iter().filter_map(|oids| own.retyped(schema, oids));
                let first = fitting.next().ok_or_else(Error::changed_result)?;
                (Arc::new(first), fitting.map(|it| it.oids()).collect())
            }
        };
        // As text, a number reads the same whatever its type.
        let oids = chosen.oids();
        let differs = |other: &Vec<u32>| {
            oids.iter().zip(other).enumerate().any(|(at, (a, b))| a != b && formats.is_binary(at))
        };
        if others.iter().any(differs) { Err(Error::changed_result()) } else { Ok(chosen) }
    }
}

impl Session<'_> {
    /// Nodes of two releases must agree on it.
    pub(super) fn hash_of(&self, sql: &str, types: &[Option<Type>]) -> u64 {
        let mut hash = Xxh3Default::new();
        hash.update(&self.reading.origin().token.map(|token| token.hash).unwrap_or_default());
        for text in [&self.settings.database, sql] {
            hash.update(text.as_bytes());
            hash.update(&[0]);
        }
        types.iter().for_each(|kind| hash.update(&kind.map_or(0, Type::oid).to_le_bytes()));
        hash.digest()
    }
}
