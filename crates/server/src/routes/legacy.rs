//! `/query`, of InfluxDB 1, and what its names for databases mean.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use windlass_catalog::{AUTOGEN, Catalog, Change, Refusal, policy_database};
use windlass_influxql::{Failure, Host, InfluxQl, Outcome, Parameters};
use windlass_ingest::{Outcome as Written, Precision, Target, WriteOptions};

use super::Shared;
use super::audit::on_behalf_of;
use super::configure::retention::{self, Period};
use super::configure::undo::destroy;
use super::input::{parameters, small_body};
use crate::Server;
use crate::access::{Caller, Reading};
use crate::error::{ApiError, ApiResult};
use crate::traffic::Kind;

pub(super) async fn query(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Response {
    let (started, address) = (Instant::now(), request.extensions().get().copied());
    let response =
        answer(Arc::new(Reading { server: server.clone(), caller, address }), request).await.into_response();
    server.traffic.answered(Kind::Query, response.status(), started.elapsed());
    response
}

async fn answer(reading: Arc<Reading>, request: Request) -> ApiResult {
    let (mut given, is_post) = (parameters::<Parameters>(request.uri())?, request.method() == Method::POST);
    let content_type = request.headers().get(header::CONTENT_TYPE);
    if content_type.is_some_and(|kind| kind.as_bytes().starts_with(b"application/x-www-form-urlencoded")) {
        let form = serde_urlencoded::from_bytes::<Parameters>(&small_body(&reading.server, request).await?);
        given = form.map_err(ApiError::invalid)?.or(given);
    }
    let influxql = InfluxQl { engine: reading.server.engine.clone(), source: reading.clone() };
    let body = influxql.json(reading, given, is_post).await.map_err(|Failure { status, message }| {
        ApiError::new(StatusCode::from_u16(status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR), message)
    })?;
    Ok(super::query::respond("application/json", body))
}

/// Which policy a write names.
#[derive(Clone, Copy)]
pub(super) enum Policy<'a> {
    /// Its API has only the names of databases.
    InName,
    Default,
    Named(&'a str),
}

impl<'a> Policy<'a> {
    pub fn of(rp: Option<&'a str>) -> Self {
        rp.filter(|name| !name.is_empty()).map_or(Self::Default, Self::Named)
    }
}

/// The database that a write goes to, if the caller may write there. A grant on a database covers its default policy.
pub(super) async fn write_target(
    server: &Server,
    caller: &Caller,
    database: &str,
    policy: Policy<'_>,
) -> ApiResult<String> {
    let resolve = |catalog: &Catalog| {
        let name = match policy {
            Policy::InName => database.to_owned(),
            Policy::Default => policy_database(database, catalog.default_policy(database).unwrap_or(AUTOGEN)),
            Policy::Named(policy) => policy_database(database, policy),
        };
        catalog
            .alias_of(&name)
            .filter(|alias| caller.check_write(alias).is_ok())
            .map_or(name.clone(), String::from)
    };
    let mut catalog = server.session().await?.log.current();
    let mut name = resolve(&catalog);
    // Another node may just have made this database, or changed its default.
    let has_default = matches!(policy, Policy::Default) && catalog.default_policy(database).is_some();
    if has_default || catalog.database_named(&name).is_none() {
        catalog = server.fresh().await?.1;
        name = resolve(&catalog);
    }
    if catalog.defaulting_to(&name).is_none_or(|database| caller.check_write(database).is_err()) {
        caller.check_write(&name)?;
    }
    match catalog.check_new_database(&name) {
        Err(gate @ Refusal::Gated(_)) => Err(ApiError::unavailable(gate)),
        checked => checked.map(|()| name).map_err(ApiError::invalid),
    }
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        Self { status: error.status.as_u16(), message: error.message }
    }
}

#[async_trait]
impl Host for Reading {
    fn may_read(&self, database: &str) -> bool {
        self.caller.may_read(database)
    }

    fn check_write(&self, database: &str) -> Outcome<()> {
        Ok(self.caller.check_write(database)?)
    }

    fn check_operator(&self) -> Outcome<()> {
        Ok(self.caller.check_operator()?)
    }

    async fn catalog(&self) -> Outcome<Arc<Catalog>> {
        Ok(self.server.fresh().await?.1)
    }

    async fn commit(&self, changes: Vec<Change>) -> Outcome<()> {
        let session = self.server.session().await?;
        let work = destroy(&self.server, &session, changes, false);
        Ok(on_behalf_of(&self.server, &self.caller, self.address, work).await.map(drop)?)
    }

    async fn present_time(&self) -> Outcome<i64> {
        let session = self.server.session().await?;
        Ok(retention::confirmed(session.shards.present_time()).await?)
    }

    async fn set_retention(&self, database: &str, period: Duration) -> Outcome<()> {
        let work = retention::set(&self.server, database, None, Some(Period(period)), false);
        Ok(on_behalf_of(&self.server, &self.caller, self.address, work).await.map(drop)?)
    }

    async fn write_target(&self, database: &str, policy: Option<&str>) -> Outcome<String> {
        Ok(write_target(&self.server, &self.caller, database, Policy::of(policy)).await?)
    }

    async fn write(&self, target: &str, lines: Bytes) -> Outcome<()> {
        let options = WriteOptions { precision: Precision::Nanoseconds, accept_partial: true };
        let refusal = match self
            .server
            .session()
            .await?
            .receiver
            .write_after(Duration::ZERO, Target::Database(target), lines, options)
            .await
        {
            Written::Saved => return Ok(()),
            Written::Refused { lines, count } => {
                ApiError::invalid(format!("partial write: {count} rows were refused: {}", lines[0].reason))
            }
            Written::Invalid(message) => ApiError::invalid(message),
            Written::Unavailable(message) => ApiError::unavailable(message),
            Written::Unknown(message) => ApiError::unknown_outcome(message),
        };
        Err(refusal.into())
    }
}
