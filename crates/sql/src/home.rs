//! The database that a name belongs to, and the reader's right to it.

use std::sync::Arc;

use datafusion::common::TableReference;
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use windlass_catalog::{Database, TableSchema};

use crate::session::Session;
use crate::table::{CATALOG, PUBLIC};
use crate::{Error, MAX_SQL_BYTES, Result, fold_case};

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
        admitted.opens_to_read(&catalog, name, &session.engine.tenants)?;
        let database = catalog.database_meant(name).ok_or_else(|| Error::DatabaseNotFound(name.into()))?;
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
pub(crate) fn databases_mentioned(sql: &str) -> Vec<String> {
    let (sql, mut tokens) = (&sql[..sql.floor_char_boundary(MAX_SQL_BYTES)], Vec::new());
    // A text that cannot be read to its end is of another language, or is about to be refused.
    _ = Tokenizer::new(&GenericDialect, sql).tokenize_with_location_into_buf(&mut tokens);
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    let names = tokens.windows(4).filter(|it| it[1].token == Token::Period && it[3].token == Token::Period);
    let first_part = |name: &[TokenWithSpan]| match &name[0].token {
        Token::Word(word) => Some(fold_case(&word.to_ident(name[0].span))),
        Token::SingleQuotedString(text) | Token::DoubleQuotedString(text) => Some(text.clone()),
        _ => None,
    };
    names.filter_map(first_part).collect()
}

#[test]
fn databases_are_found_in_any_spelling() {
    let sql = r#"SELECT t.a, 1.5 FROM North.public.t, "a.b/c" . "public"."x" JOIN ten.u"#;
    assert_eq!(databases_mentioned(sql), ["north", "a.b/c"]);
    let sql = "SELECT * FROM a /* EU */.public.t, 'B'.public -- old\n.t, \"12\"\"\".'public'.t, `d`.public.t";
    assert_eq!(databases_mentioned(sql), ["a", "B", "12\"", "d"]);
}
