//! `POST /api/v3/write_table`: the rows of one table, as an Arrow IPC stream or a Parquet file.

use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use serde::Deserialize;
use windlass_door::{Client, Confirm, Door, Error, Kind, Load, Loaded, Refused, in_time};
use windlass_frame::{IpcOrParquet, Naming};
use windlass_ingest::{Precision, Presence};

use super::input::parameters;
use super::write::{detail, flag, precision};
use crate::auth::identify;
use crate::body::{Sent, is_gzipped};
use crate::error::{ApiError, ApiResult};
use crate::listener::{Connection, Exchange};

pub(super) const PATH: &str = "/api/v3/write_table";

pub(super) fn is_for(head: &Parts) -> bool {
    head.uri.path() == PATH && head.method == Method::POST
}

/// A misspelt `tags` must not pass, since it decides what the columns become.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Parameters {
    db: String,
    table: String,
    tags: Option<String>,
    time: Option<String>,
    precision: Option<String>,
    accept_partial: Option<String>,
    overwrite: Option<String>,
}

pub(super) async fn respond(door: &Door, head: &Parts, body: Sent, exchange: &Exchange) -> Response {
    let response = match load(door, head, body, exchange).await {
        Ok(()) => StatusCode::NO_CONTENT.into_response(),
        Err(refusal) => refusal.into_response(),
    };
    door.traffic.answered(Kind::Write, response.status(), exchange.arrived.elapsed());
    response
}

async fn load(door: &Door, head: &Parts, body: Sent, exchange: &Exchange) -> ApiResult<()> {
    let caller = in_time(exchange.arrived.elapsed(), identify(door, head, Confirm::ForChange)).await?;
    let Parameters { db, table, tags, time, precision: unit, accept_partial, overwrite } =
        parameters(&head.uri)?;
    let known = in_time(exchange.arrived.elapsed(), door.columns_to_load(&caller, &db, &table)).await?;
    let naming = Naming {
        table,
        time: time.unwrap_or("time".into()),
        precision: precision(unit.as_deref(), Precision::Auto)?,
        tags: tags.map(|names| names.split(',').filter(|it| !it.is_empty()).map(Into::into).collect()),
        known: known.unwrap_or_default(),
    };
    let load = Load {
        caller: &caller,
        database: &db,
        naming,
        decoder: Box::new(IpcOrParquet::new(door.bodies.max_bytes)),
        accept_partial: flag("accept_partial", accept_partial.as_deref(), true)?,
        may_overwrite: flag("overwrite", overwrite.as_deref(), false)?,
        tells_count: false,
    };
    let client = Uploader { connection: &exchange.connection, unread: body.can_wait(head.version) };
    let cut = |error| Error::unavailable(format!("the body was cut short: {error}"));
    let body = match is_gzipped(&head.headers)? {
        true => stream::once(door.bodies.read(true, body)).left_stream(),
        false => body.into_data_stream().map_err(cut).right_stream(),
    };
    verdict(door.load(load, exchange.connection.by_progress(std::pin::pin!(body)), &client).await)
}

fn verdict(loaded: Loaded) -> ApiResult<()> {
    let saved = loaded.saved();
    let mut refusal = match (loaded.failure, &loaded.refused) {
        (Some(failure), _) => failure.into(),
        (None, Some(Refused { lines, count })) => {
            let more = if *count > 1 { format!(" (and {} more)", count - 1) } else { String::new() };
            ApiError::invalid(format!(
                "partial write: row {}{more}: {}: {}",
                lines[0].number, lines[0].reason, lines[0].text
            ))
        }
        (None, None) if loaded.rows == 0 => ApiError::invalid("the body holds no rows"),
        (None, None) => return Ok(()),
    };
    refusal.details.push(("saved_rows", saved.into()));
    if let Some(Refused { lines, count }) = loaded.refused {
        refusal
            .details
            .extend([("data", lines.iter().map(detail).collect()), ("refused_lines", count.into())]);
    }
    Err(refusal)
}

struct Uploader<'a> {
    connection: &'a Connection,
    unread: Option<usize>,
}

impl Client for Uploader<'_> {
    fn can_wait(&self) -> Option<usize> {
        self.unread
    }

    fn presence(&self) -> Presence {
        self.connection.presence.clone()
    }

    fn is_abandoned(&self, has_turn: bool) -> impl Future<Output = bool> {
        self.connection.is_abandoned(has_turn)
    }
}
