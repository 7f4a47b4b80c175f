//! InfluxQL, as far as Grafana's query editor and InfluxDB 1's clients use it.
//!
//! Nothing is computed here. Each statement is translated to SQL, one query for each measurement that it
//! reads, so it gets the same push-down, limits and promises. Each query's columns are the measurement's name,
//! the tags that name a series, and then the values; [`InfluxQl::json`] folds such rows into InfluxDB 1's series.

mod ast;
mod condition;
mod fields;
mod json;
mod lexer;
mod parser;
mod select;
mod show;
#[cfg(test)]
mod tests;
mod text;

use std::sync::Arc;

use serde::Deserialize;
use serde_json::Value;
use windlass_catalog::TableSchema;
use windlass_sql::{Answer, Engine, Error, Request, Result, Source, View};

use crate::ast::{Pattern, Statement};

/// Most measurements that one statement may read.
const MAX_MEASUREMENTS: usize = 200;
/// The first column of every translated query, by the name that InfluxDB 3's clients expect.
const MEASUREMENT: &str = "iox::measurement";

/// What InfluxQL runs on.
#[derive(Clone, Copy)]
pub struct InfluxQl<'a> {
    pub engine: &'a Engine,
    pub source: &'a dyn Source,
}

/// The parameters of `/query`.
#[derive(Debug, Default, Deserialize)]
pub struct Parameters {
    pub q: Option<String>,
    db: Option<String>,
    rp: Option<String>,
    epoch: Option<String>,
    /// A JSON object.
    params: Option<String>,
}

impl Parameters {
    /// These, with any that they lack taken from `other`. Clients divide them between the URL and a form.
    #[must_use]
    pub fn or(self, other: Self) -> Self {
        Self {
            q: self.q.or(other.q),
            db: self.db.or(other.db),
            rp: self.rp.or(other.rp),
            epoch: self.epoch.or(other.epoch),
            params: self.params.or(other.params),
        }
    }
}

/// One SQL query.
struct Part {
    sql: String,
    /// How many columns after the first are the tags that name a series.
    tags: usize,
}

impl InfluxQl<'_> {
    /// The body of the answer to `/query`. As in InfluxDB 1, only bad syntax fails the request: a statement
    /// that can never run gets an `error` in its place, and ends the list.
    pub async fn json(&self, given: &Parameters) -> Result<Vec<u8>> {
        let [text, database, epoch] =
            [&given.q, &given.db, &given.epoch].map(|part| part.as_deref().unwrap_or(""));
        let params = given.params.as_deref().map_or(Ok(Value::Null), serde_json::from_str);
        let params = params.map_err(|error| invalid(format!("params is not JSON: {error}")))?;
        let mut results = json::Results::new(epoch.parse()?);
        for mut statement in parser::parse(text, &params)? {
            statement.retention_policy = statement.retention_policy.or(given.rp.clone());
            results.begin_statement();
            let run = async {
                let (database, parts) = self.translate(database, &statement).await?;
                for Part { sql, tags } in parts {
                    let answer = self.sql(&database, sql).await?;
                    results.add(self.engine.env(), answer, tags).await?;
                }
                Ok(())
            };
            match run.await {
                Ok(()) => results.end_statement(None),
                Err(error @ (Error::Denied(_) | Error::Unavailable(_) | Error::Internal(_))) => {
                    return Err(error);
                }
                Err(error) => {
                    results.end_statement(Some(&error.to_string()));
                    break;
                }
            }
        }
        Ok(results.finish())
    }

    /// One statement's result as a single table, which is how Flight returns it.
    pub async fn table(&self, database: &str, text: &str, params: &Value) -> Result<Answer> {
        let [statement] = &parser::parse(text, params)?[..] else {
            return Err(invalid("send one InfluxQL statement at a time"));
        };
        let (database, parts) = self.translate(database, statement).await?;
        let parts: Vec<_> = parts.into_iter().map(|part| format!("({})", part.sql)).collect();
        let nothing = || format!("SELECT '' AS {} LIMIT 0", text::name(MEASUREMENT));
        self.sql(&database, if parts.is_empty() { nothing() } else { parts.join(" UNION ALL BY NAME ") })
            .await
    }

    async fn sql(&self, database: &str, sql: String) -> Result<Answer> {
        self.engine.query(self.source, Request { database: database.into(), sql, ..Request::default() }).await
    }

    /// The database that `statement` reads, and its queries.
    async fn translate(&self, database: &str, statement: &Statement) -> Result<(String, Vec<Part>)> {
        let database = statement.database.as_deref().unwrap_or(database);
        let database = match statement.retention_policy.as_deref() {
            _ if database.is_empty() => return Err(invalid("database name required")),
            None | Some("" | "autogen" | "default") => database.to_owned(),
            Some(policy) => format!("{}/{policy}", database.split('/').next().unwrap_or(database)),
        };
        let (view, now) = (self.source.open(&database).await?, self.engine.env().wall_nanos());
        let parts = match &statement.body {
            ast::Body::Select(select) => {
                let tables = tables(&*view, &statement.from).await?;
                tables
                    .iter()
                    .filter_map(|table| select::translate(statement, select, table, now).transpose())
                    .collect()
            }
            ast::Body::Show(what) => show::translate(statement, what, &database, &*view, now).await,
        };
        Ok((database, parts?))
    }
}

/// The tables that any of `patterns` match, in order of name.
async fn tables(view: &dyn View, patterns: &[Pattern]) -> Result<Vec<Arc<TableSchema>>> {
    let mut names: Vec<Arc<str>> = match patterns {
        [Pattern::Name(name)] => vec![name.as_str().into()],
        _ => view.table_names().await?,
    };
    names.retain(|name| Pattern::any_matches(patterns, name));
    if names.len() > MAX_MEASUREMENTS {
        return Err(invalid(format!(
            "a statement can read at most {MAX_MEASUREMENTS} measurements: narrow its FROM"
        )));
    }
    let tables = futures::future::try_join_all(names.iter().map(|name| view.table(name))).await?;
    Ok(tables.into_iter().flatten().collect())
}

fn invalid(message: impl Into<String>) -> Error {
    Error::Invalid(message.into())
}
