//! The console: its files, which are compiled into the binary, and the requests that only it makes.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, FieldRef};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use windlass_base::ColumnKind;
use windlass_door::{Caller, Reading};
use windlass_sql::{Answer, Ask, Encoder, Format, Report};

use super::Shared;
use super::input::Document;
use crate::Server;
use crate::error::{ApiError, ApiResult};

pub(super) const QUERY_PATH: &str = "/api/console/query";

/// Nothing inline and nothing from elsewhere may run. Other nodes are only asked for data.
const POLICY: &str =
    "default-src 'self'; connect-src *; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
/// What a page may ask of a node that did not serve it: each one's traffic, and all the rest once its own has died.
const SHARED_PATHS: [&str; 8] = [
    "/api/traffic",
    "/api/cluster",
    "/api/standby",
    "/api/console/",
    "/api/queries/",
    "/api/v3/configure/database",
    "/api/v3/configure/table",
    "/api/v3/query_sql",
];
/// The most of a result that a page is given. The query is cancelled there.
const MAX_ROWS: usize = 20_000;
const MAX_BYTES: usize = 8 << 20;
/// Rows are taken this many at a time, so that long ones pass the limit by little.
const STEP_ROWS: usize = 16;
/// The key at which the bundled store describes its processes.
const STORE_STATUS: &str = ".store/status";
const STORE_PATIENCE: Duration = Duration::from_secs(2);

macro_rules! files {
    ($($name:literal)*) => { [$((concat!("/console/", $name), include_str!(concat!("../../console/", $name)))),*] };
}

/// They hold no data, so they need no token.
pub(super) fn routes() -> Router<Arc<Server>> {
    let files = files!(
        "logo.svg" "style.css" "activity.js" "api.js" "app.js" "chart.js" "cluster.js" "dom.js" "format.js" "schema.js"
        "sql.js" "standby.js" "store.js" "traffic.js"
    );
    let page = ("/", include_str!("../../console/index.html"));
    files.into_iter().chain([page]).fold(Router::new(), |router, (path, text)| {
        let content_type = match path.rsplit_once('.') {
            Some((_, "js")) => "text/javascript; charset=utf-8",
            Some((_, "css")) => "text/css; charset=utf-8",
            Some((_, "svg")) => "image/svg+xml",
            _ => "text/html; charset=utf-8",
        };
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            // After an upgrade, a cached script would talk to a newer node.
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, text)))
    })
}

/// Allowing all origins gives nothing away, because browsers do not add the token by themselves.
pub(super) async fn allow_other_origins(request: Request, next: Next) -> Response {
    if !SHARED_PATHS.iter().any(|path| request.uri().path().starts_with(path)) {
        return next.run(request).await;
    }
    let is_preflight = request.method() == Method::OPTIONS;
    let mut response =
        if is_preflight { StatusCode::NO_CONTENT.into_response() } else { next.run(request).await };
    let allowed = [
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization"),
        (header::ACCESS_CONTROL_ALLOW_METHODS, "DELETE"),
        (header::ACCESS_CONTROL_MAX_AGE, "600"),
    ];
    response.headers_mut().extend(allowed.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

/// The running queries, and what each database uses.
pub(super) async fn activity(State(server): Shared) -> ApiResult<Json<Report>> {
    let (mut queries, usage) = tokio::try_join!(
        super::queries::ask(&server, Ask::Queries),
        super::queries::ask(&server, Ask::Usage { by_id: true })
    )?;
    queries.usage = usage.named(&server.door.session().await?.log.current()).usage;
    Ok(Json(queries))
}

/// The bundled store's own table of its processes, or null for any other store.
pub(super) async fn store(State(server): Shared) -> ApiResult<Json<Value>> {
    let bucket = server.door.node.bucket();
    if bucket.kind() != windlass_blob::StoreKind::Bundled {
        return Ok(Json(json!({"status": null})));
    }
    match tokio::time::timeout(STORE_PATIENCE, bucket.get(STORE_STATUS)).await {
        Ok(Ok(found)) => {
            Ok(Json(json!({"status": found.as_ref().map(|found| String::from_utf8_lossy(&found.body))})))
        }
        _ => Err(ApiError::unavailable("the store is not answering")),
    }
}

#[derive(Deserialize)]
pub(super) struct Query {
    db: String,
    q: String,
}

/// The start of a result. Unlike JSON objects, lists of texts keep columns that share a name, their order, columns of
/// nulls, NaN and every digit.
#[derive(Serialize)]
struct Page {
    columns: Vec<Value>,
    rows: Vec<Vec<Option<String>>>,
    /// The same rows as a file for spreadsheets, so that a download is what is on the screen.
    sheet: String,
    more: bool,
}

/// Nothing is sent until the page is complete, so a query that fails part-way can still say why.
pub(super) async fn query(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    address: Option<Extension<std::net::SocketAddr>>,
    Document(Query { db, q }): Document<Query>,
) -> ApiResult {
    let reading = Reading { door: server.door.clone(), caller, address: address.map(|address| address.0) };
    let request = windlass_sql::Request { database: db, sql: q, ..Default::default() };
    let answer = server.door.engine.query(&reading, request).await?;
    let mut sheet = Encoder::new(Format::Spreadsheet, &answer)?;
    let column = |field: &FieldRef| {
        let is_field = answer.kind_of(field).is_some_and(|kind| kind != ColumnKind::Tag);
        json!({"name": field.name(), "kind": kind(field.data_type()), "is_field": is_field})
    };
    let columns = answer.schema.fields().iter().map(column).collect();
    let mut page = Page { columns, rows: Vec::new(), sheet: String::new(), more: false };
    let Answer { mut batches, memory: quota, .. } = answer;
    while !page.more
        && let Some(batch) = batches.try_next().await?
    {
        let memory = quota.clone();
        let added;
        (added, page, sheet) =
            server.door.env.compute(move || (memory.run(|| page.add(&batch, &mut sheet)), page, sheet)).await;
        added.map_err(windlass_sql::Error::from)??;
    }
    Ok(server.door.env.compute(move || Json(page).into_response()).await)
}

fn kind(data_type: &DataType) -> &'static str {
    match data_type {
        DataType::Timestamp(..) => "time",
        DataType::Utf8 => "text",
        _ if data_type.is_numeric() => "number",
        _ => "other",
    }
}

impl Page {
    fn add(&mut self, batch: &RecordBatch, sheet: &mut Encoder) -> windlass_sql::Result<()> {
        let (options, mut start) = (FormatOptions::new(), 0);
        while start < batch.num_rows() {
            self.more = self.rows.len() == MAX_ROWS || self.sheet.len() > MAX_BYTES;
            if self.more {
                break;
            }
            let step =
                batch.slice(start, STEP_ROWS.min(batch.num_rows() - start).min(MAX_ROWS - self.rows.len()));
            self.sheet.push_str(&String::from_utf8_lossy(&sheet.push(&step)?));
            let mut rows = vec![Vec::new(); step.num_rows()];
            for column in step.columns().iter().map(windlass_sql::numeric::shown) {
                let (texts, nulls) = (ArrayFormatter::try_new(&column, &options)?, column.logical_nulls());
                for (index, row) in rows.iter_mut().enumerate() {
                    let is_present = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(index));
                    row.push(is_present.then(|| texts.value(index).try_to_string()).transpose()?);
                }
            }
            self.rows.append(&mut rows);
            start += step.num_rows();
        }
        Ok(())
    }
}
