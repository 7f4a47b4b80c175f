//! Rules that are taken over as they are, with their sequences.

use std::time::Duration;

use super::rules::invalidate;
use super::{Effect, Event, WRONG_SCOPE};
use crate::rules::Expiry;
use crate::{Catalog, Scope, TableRules, wire_enum};

/// Replaces the rules of the table or the database of its scope, and has everybody look at that again.
#[derive(Debug)]
pub(crate) enum SetRules {
    Table(TableRules),
    Database { retention: Option<Duration>, expiries: Vec<Expiry> },
}

wire_enum!(SetRules { 1 => Table(rules), 2 => Database { retention, expiries } });

impl Event for SetRules {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        match (self, scope) {
            (Self::Table(new), Scope::Table(..)) => {
                invalidate(catalog, scope, |rules, invalidated| *rules = TableRules { invalidated, ..new })
            }
            (Self::Database { retention, expiries }, Scope::Database(id)) => {
                let (sequence, database) = (catalog.sequence, catalog.database_mut(id)?);
                (database.retention, database.expiries, database.invalidated) =
                    (retention, expiries, sequence);
                Ok(())
            }
            _ => Err(WRONG_SCOPE),
        }
    }
}
