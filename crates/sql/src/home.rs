//! The database that a name belongs to, and the reader's right to it.

use std::sync::Arc;

use datafusion::common::TableReference;
use windlass_catalog::{Database, TableSchema};

use crate::session::Session;
use crate::table::{CATALOG, PUBLIC};
use crate::{Error, Result};

/// The request's own database, or another that the query has a grant on.
#[derive(Clone)]
pub(crate) enum Home {
    /// A stand-in for the cluster need not have it in its catalog.
    Own(Option<Arc<Database>>),
    Other(Arc<Database>),
}

impl Home {
    pub fn own(session: &Session) -> Self {
        Self::Own(session.view.catalog().database_meant(&session.admitted.request.database).cloned())
    }

    /// Files the query under that database, so that it ends if the grant does.
    pub fn named(session: &Session, name: &str) -> Result<Self> {
        let (catalog, admitted) = (session.view.catalog(), &session.admitted);
        if !admitted.origin.may_read(&catalog)(name) {
            return Err(admitted.origin.may_not_read(name));
        }
        let database = catalog.database_meant(name).ok_or_else(|| Error::DatabaseNotFound(name.into()))?;
        admitted.opens(database, &session.engine.tenants);
        let own = Self::own(session);
        Ok(if own.database().is_some_and(|it| it.id == database.id) {
            own
        } else {
            Self::Other(database.clone())
        })
    }

    /// That of a name in a text which belongs to this one.
    pub fn of_name(&self, session: &Session, name: &TableReference) -> Result<Self> {
        let is_rollup = |schema| self.database().is_some_and(|it| it.rollup_named(schema).is_some());
        match name.catalog().zip(name.schema()) {
            None => Ok(self.clone()),
            // As `information_schema` has always spelled it.
            Some((CATALOG, schema)) if schema != PUBLIC || is_rollup(schema) => Ok(self.clone()),
            Some((database, _)) => Self::named(session, database),
        }
    }

    pub fn is_own(&self) -> bool {
        matches!(self, Self::Own(_))
    }

    pub fn database(&self) -> Option<&Arc<Database>> {
        match self {
            Self::Own(database) => database.as_ref(),
            Self::Other(database) => Some(database),
        }
    }

    /// A statement that only writes to the request's database needs no grant to read it.
    pub fn check_readable(&self, session: &Session) -> Result<()> {
        match self.is_own() && !session.may_read_own {
            true => Err(session.admitted.origin.may_not_read(&session.admitted.request.database)),
            false => Ok(()),
        }
    }

    /// A name that no table of another database has.
    pub fn full_name(&self, schema: &str, table: &str) -> TableReference {
        match self {
            Self::Own(_) => TableReference::bare(table),
            Self::Other(database) => TableReference::full(database.name.clone(), schema, table),
        }
    }

    pub async fn table(&self, session: &Session, name: &str) -> Result<Option<Arc<TableSchema>>> {
        match self {
            _ if self.check_readable(session).is_err() => Ok(None),
            Self::Own(_) => session.view.table(name).await,
            Self::Other(database) => session.view.table_in(database.id, name).await,
        }
    }

    /// Of its measurements.
    pub async fn table_names(&self, session: &Session) -> Result<Vec<Arc<str>>> {
        self.check_readable(session)?;
        match self {
            Self::Own(_) => session.view.table_names().await,
            Self::Other(database) => session.view.table_names_in(database.id).await,
        }
    }
}

/// The first part of all that looks like a name of three parts. It needs no parser, so it serves for a query that has yet
/// to be parsed.
pub(crate) fn databases_mentioned(sql: &str) -> impl Iterator<Item = String> {
    let is_letter = |each: char| each.is_alphanumeric() || "_$#@".contains(each);
    sql.match_indices('.').filter_map(move |(at, _)| {
        let (before, after) = (sql[..at].trim_end(), sql[at + 1..].trim_start());
        let rest = match after.strip_prefix(['"', '`']) {
            Some(quoted) => quoted.split_once(['"', '`'])?.1,
            None => after.trim_start_matches(is_letter),
        };
        rest.trim_start().strip_prefix('.')?;
        Some(match before.strip_suffix(['"', '`']) {
            Some(quoted) => quoted.rsplit_once(['"', '`'])?.1.into(),
            None => before[before.trim_end_matches(is_letter).len()..].to_ascii_lowercase(),
        })
    })
}

#[test]
fn databases_are_found_in_any_spelling() {
    let sql = r#"SELECT t.a, 1.5 FROM North.public.t, "a.b/c" . "public"."x" JOIN ten.u"#;
    assert_eq!(Vec::from_iter(databases_mentioned(sql)), ["north", "a.b/c"]);
}
