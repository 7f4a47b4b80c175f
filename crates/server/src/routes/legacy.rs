//! `/query`, of InfluxDB 1: statements on databases are answered here, and the rest is InfluxQL.

use axum::extract::{Request, State};
use axum::http::{Method, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde_json::json;
use windlass_catalog::Change;
use windlass_influxql::{InfluxQl, Parameters};

use super::input::{parameters, small_body};
use super::{Shared, commit};
use crate::access::{Caller, Reading};
use crate::error::{ApiError, ApiResult};

#[derive(Debug, PartialEq, Eq)]
enum Statement {
    Create(String),
    Drop(String),
    Show,
    CreateWithOptions,
}

pub(super) async fn query(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> ApiResult<Response> {
    let mut given = parameters::<Parameters>(request.uri())?;
    let address = request.extensions().get().copied();
    let is_post = request.method() == Method::POST;
    let content_type = request.headers().get(header::CONTENT_TYPE);
    if content_type.is_some_and(|kind| kind.as_bytes().starts_with(b"application/x-www-form-urlencoded")) {
        let form = serde_urlencoded::from_bytes::<Parameters>(&small_body(&server, request).await?);
        given = form.map_err(ApiError::invalid)?.or(given);
    }
    let text = given.q.as_deref().ok_or_else(|| ApiError::invalid("the parameter q is missing"))?;
    let Some(statement) = parse(text) else {
        let reading = Reading { server, caller, address };
        let body = InfluxQl { engine: &reading.server.engine, source: &reading }.json(&given).await?;
        return Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response());
    };

    let (session, catalog) = server.fresh().await?;
    let mut result = json!({"statement_id": 0});
    match statement {
        Statement::Create(name) => {
            // Its first write would create it just the same.
            caller.check_write(&name)?;
            if catalog.database_named(&name).is_none() {
                commit(&session, Change::EnsureDatabase { name }).await?;
            }
        }
        Statement::Drop(_) if !is_post => return Err(ApiError::invalid("DROP DATABASE needs POST")),
        Statement::Drop(name) => {
            caller.check_operator()?;
            if let Some(database) = catalog.database_named(&name) {
                commit(&session, Change::drop_database(&catalog, database.id)).await?;
            }
        }
        Statement::CreateWithOptions => {
            return Err(ApiError::invalid(
                "CREATE DATABASE takes no WITH: use `windlass database create --retention`",
            ));
        }
        Statement::Show => {
            let mut names: Vec<_> = catalog.databases().map(|database| [&database.name]).collect();
            names.retain(|[name]| caller.may_read(name));
            names.sort();
            result["series"] = json!([{"name": "databases", "columns": ["name"], "values": names}]);
        }
    }
    Ok(Json(json!({"results": [result]})).into_response())
}

/// No valid database name holds a space or a quote, so words are enough.
fn parse(text: &str) -> Option<Statement> {
    let words: Vec<_> = text.trim().trim_end_matches(';').split_whitespace().collect();
    let is = |word: &str, keyword| word.eq_ignore_ascii_case(keyword);
    let unquoted = |name: &str| {
        name.strip_prefix('"').and_then(|name| name.strip_suffix('"')).unwrap_or(name).to_owned()
    };
    match words[..] {
        [verb, noun] if is(verb, "show") && is(noun, "databases") => Some(Statement::Show),
        [verb, noun, name] if is(verb, "create") && is(noun, "database") => {
            Some(Statement::Create(unquoted(name)))
        }
        [verb, noun, name] if is(verb, "drop") && is(noun, "database") => {
            Some(Statement::Drop(unquoted(name)))
        }
        [verb, noun, _, with, ..] if is(verb, "create") && is(noun, "database") && is(with, "with") => {
            Some(Statement::CreateWithOptions)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_the_statements_that_writers_send() {
        assert_eq!(parse("CREATE DATABASE \"tele-graf\""), Some(Statement::Create("tele-graf".into())));
        assert_eq!(parse(" drop database x ; "), Some(Statement::Drop("x".into())));
        assert_eq!(parse("SHOW DATABASES"), Some(Statement::Show));
        // Ignoring the duration would keep data that its owner believes gone.
        assert_eq!(parse("CREATE DATABASE x WITH DURATION 1d"), Some(Statement::CreateWithOptions));
    }
}
