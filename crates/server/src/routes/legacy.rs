//! `/query`, of InfluxDB 1, and what its names for databases mean.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::timeout;
use windlass_base::DatabaseId;
use windlass_catalog::records::CUTS;
use windlass_catalog::{Catalog, Change, Sought, SoughtRows};
use windlass_door::{
    Activity, CATALOG_PATIENCE, Caller, Entry, Kind, Policy, Reading, note, on_behalf_of, write_target,
};
use windlass_influxql::{Failure, Host, InfluxQl, Outcome, Parameters, RefusedRows, WriteTarget};
use windlass_ingest::Target;
use windlass_node::Session;
use windlass_sql::Source;

use super::Shared;
use super::configure::databases::drop_family;
use super::configure::{create, retention};
use super::input::{form, parameters, small_body};
use crate::Server;
use crate::error::{ApiError, ApiResult};
use crate::listener::Connection;

pub(super) const PATH: &str = "/query";

/// Long enough for a writer to fail over.
const FENCE_PATIENCE: Duration = Duration::from_secs(10);

pub(super) async fn query(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
) -> Response {
    let (started, address) = (Instant::now(), request.extensions().get().copied());
    let response =
        answer(&server, Reading { door: server.door.clone(), caller, address }, connection, request)
            .await
            .into_response();
    server.door.traffic.answered(Kind::Query, response.status(), started.elapsed());
    response
}

async fn answer(
    server: &Arc<Server>,
    reading: Reading,
    connection: Arc<Connection>,
    request: Request,
) -> ApiResult {
    let (mut given, is_post) = (parameters::<Parameters>(request.uri())?, request.method() == Method::POST);
    let content_type = request.headers().get(header::CONTENT_TYPE);
    if content_type.is_some_and(|kind| kind.as_bytes().starts_with(b"application/x-www-form-urlencoded")) {
        given = form::<Parameters>(&small_body(server, request).await?).map_err(ApiError::invalid)?.or(given);
    }
    let influxql = InfluxQl { engine: server.door.engine.clone(), source: Arc::new(reading.clone()) };
    let host = Arc::new(Managing {
        server: server.clone(),
        reading: reading.for_statement(),
        connection,
        nonce: Mutex::default(),
        has_written: AtomicBool::default(),
    });
    let body = influxql.json(host, given, is_post).await.map_err(|Failure { status, message }| {
        ApiError::new(StatusCode::from_u16(status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR), message)
    })?;
    Ok(super::query::respond("application/json", body))
}

fn failure(error: impl Into<ApiError>) -> Failure {
    let ApiError { status, message, .. } = error.into();
    Failure { status: status.as_u16(), message }
}

/// Waits until each of these deletions could be taken back, and gives the change that holds every node to that.
async fn offer_of_undo(session: &Session, changes: &[Change]) -> ApiResult<Option<Change>> {
    let deleted_from = |it: &Change| {
        if let Change::DeleteRows { database, table, .. } = *it { Some((database, table)) } else { None }
    };
    let tables = Vec::from_iter(BTreeSet::from_iter(changes.iter().filter_map(deleted_from)));
    if tables.is_empty() || session.undo_window.is_zero() || session.log.current().level() < CUTS.level() {
        return Ok(None);
    }
    Ok(Some(session.shards.past().offer_undo(&tables).await.map_err(ApiError::unavailable)?.1))
}

/// What one caller's statements may change.
struct Managing {
    server: Arc<Server>,
    reading: Reading,
    connection: Arc<Connection>,
    /// That of the last deletes, until their statement has been noted.
    nonce: Mutex<Option<u64>>,
    has_written: AtomicBool,
}

impl Managing {
    async fn note(&self, sought: Vec<Sought>) -> Outcome<()> {
        let notes = Vec::from_iter(sought.into_iter().map(Sought::note));
        let commit = async { self.server.door.session().await.ok()?.log.commit(notes).await.ok() };
        match timeout(CATALOG_PATIENCE, commit).await {
            Ok(Some(_)) => Ok(()),
            _ => Err(failure(ApiError::unknown_outcome("the statement could not be noted: send it again"))),
        }
    }
}

#[async_trait]
impl Host for Managing {
    fn check_write(&self, catalog: &Catalog, database: &str) -> Outcome<()> {
        Ok(self.reading.origin().token.iter().try_for_each(|permit| permit.write(catalog, database))?)
    }

    fn check_operator(&self) -> Outcome<()> {
        note(|entry| entry.asks_for_change = true);
        self.reading.caller.check_operator().map_err(failure)
    }

    async fn check_awaited(&self) -> Outcome<()> {
        note(|entry| entry.asks_for_change = true);
        super::query::check_awaited(&self.connection).await.map_err(failure)
    }

    async fn catalog(&self) -> Outcome<Arc<Catalog>> {
        let (session, catalog) = self.server.door.before_change().await.map_err(failure)?;
        self.reading.caller.confirm(&session, &catalog).map_err(failure)?;
        Ok(catalog)
    }

    async fn fence(&self, databases: &[DatabaseId]) -> Outcome<()> {
        let session = self.server.door.session().await.map_err(failure)?;
        let silent =
            |_| ApiError::unavailable("nothing was deleted: a writer of the database does not answer");
        timeout(FENCE_PATIENCE, session.shards.streams().fence(databases))
            .await
            .map_err(silent)
            .map_err(failure)
    }

    async fn commit(&self, mut changes: Vec<Change>) -> Outcome<()> {
        let (session, _) = self.server.door.before_change().await.map_err(failure)?;
        changes.extend(offer_of_undo(&session, &changes).await.map_err(failure)?);
        *self.nonce.lock() = changes
            .iter()
            .find_map(|it| if let Change::DeleteRows { nonce, .. } = *it { Some(nonce) } else { None });
        let work = create::commit(&self.server, &session, changes);
        on_behalf_of(&self.server.door, &self.reading.caller, self.reading.address, work)
            .await
            .map_err(failure)
    }

    fn may_lack_stranded_rows(&self) -> bool {
        self.server.door.node.session().is_none_or(|it| it.log.current().may_lack_stranded_rows())
    }

    async fn note_sought(&self, rows: Vec<SoughtRows>) -> Outcome<()> {
        let nonce = self.nonce.lock().take();
        self.note(rows.into_iter().map(|rows| Sought::Rows(SoughtRows { nonce, ..rows })).collect()).await
    }

    async fn note_copy(&self, sources: &[DatabaseId]) -> Outcome<()> {
        Ok(windlass_statements::Host::note_copy(&self.reading, sources).await?)
    }

    async fn present_time(&self) -> Outcome<i64> {
        let session = self.server.door.session().await.map_err(failure)?;
        retention::confirmed(session.shards.present_time()).await.map_err(failure)
    }

    async fn settled_time(&self) -> Outcome<i64> {
        retention::settled_time(&*self.server.door.session().await.map_err(failure)?).await.map_err(failure)
    }

    async fn drop_database(&self, name: &str) -> Outcome<()> {
        let before = self.server.door.session().await.map_err(failure)?.log.current();
        let work = drop_family(&self.server, name, false, false);
        on_behalf_of(&self.server.door, &self.reading.caller, self.reading.address, work)
            .await
            .map_err(failure)?;
        if before.may_lack_stranded_rows() && before.family(name).next().is_none() {
            self.note(vec![Sought::Database(name.into())]).await?;
        }
        Ok(())
    }

    async fn write_target(&self, database: &str, policy: Option<&str>) -> Outcome<WriteTarget> {
        let policy = Policy::of(policy);
        let (name, id) =
            write_target(&self.server.door, &self.reading.caller, database, policy).await.map_err(failure)?;
        let Reading { door, caller, address } = &self.reading;
        // It may run while the answer is already going out, so it has a line of its own.
        let entry = || Entry {
            who: caller.name().into(),
            database: name.clone(),
            ..Entry::new(Activity::Write, "begin select into", "http")
        };
        door.log.visit(*address, entry).end(StatusCode::OK);
        Ok(WriteTarget { is_default: matches!(policy, Policy::Default) && name != database, name, id })
    }

    async fn write(&self, target: &WriteTarget, lines: Bytes) -> Outcome<Option<RefusedRows>> {
        let WriteTarget { ref name, id, is_default } = *target;
        let place = if is_default { Target::UntilDropped(name, id) } else { Target::Database(name) };
        let is_first = !self.has_written.load(Relaxed);
        let refused = self.reading.write_lines(place, lines, is_first).await.map_err(failure)?;
        self.has_written.store(true, Relaxed);
        Ok(refused.map(|it| RefusedRows { count: it.count as u64, reason: it.lines[0].reason.clone() }))
    }
}
