//! The three write endpoints. They differ only in their parameters, a few escapes, and how they word a refusal.

use std::net::SocketAddr;

use axum::http::request::Parts;
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::{Value, json};
use windlass_door::body::{Limits, Share, Unread};
use windlass_door::{Confirm, Content, Door, Kind, Meter, Policy, Refused, Sender, Write, in_time};
use windlass_ingest::{Precision, Presence, RefusedLine, WriteOptions};

use super::input::parameters;
use crate::auth::{identify, presented};
use crate::body::{Sent, is_gzipped};
use crate::error::{ApiError, ApiResult};
use crate::listener::{Connection, Exchange};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Api {
    V1,
    V2,
    V3,
}

impl Api {
    pub fn of(head: &Parts) -> Option<Self> {
        Self::at(head.uri.path()).filter(|_| head.method == Method::POST)
    }

    pub fn at(path: &str) -> Option<Self> {
        match path {
            "/write" => Some(Self::V1),
            "/api/v2/write" => Some(Self::V2),
            "/api/v3/write_lp" => Some(Self::V3),
            _ => None,
        }
    }
}

/// Others, such as `org`, `consistency` and `no_sync`, are ignored: every write is synced.
#[derive(Deserialize)]
struct Parameters {
    db: Option<String>,
    bucket: Option<String>,
    rp: Option<String>,
    precision: Option<String>,
    accept_partial: Option<String>,
    escapes: Option<String>,
}

pub(super) async fn respond(
    door: &Door,
    api: Api,
    (head, client): (&Parts, SocketAddr),
    body: Sent,
    exchange: &Exchange,
    meter: &Meter,
) -> Response {
    let written = async {
        let caller = in_time(exchange.arrived.elapsed(), identify(door, head, Confirm::ForChange)).await?;
        let given: Parameters = parameters(&head.uri)?;
        let (database, options) = target(api, head, &given)?;
        let write = Write {
            caller: &caller,
            address: Some(client),
            database,
            policy: if api == Api::V1 { Policy::of(given.rp.as_deref()) } else { Policy::InName },
            options,
            // InfluxDB 2 has them too. With `escapes=v3`, which earlier releases ignore, a line means the same in any cluster.
            has_influx1_escapes: (api != Api::V3 || is_telegraf(head))
                && given.escapes.as_deref() != Some("v3"),
            may_be_empty: api == Api::V1,
            arrived: exchange.arrived,
        };
        let sender = Upload { head, body, connection: &exchange.connection };
        match door.write(write, sender, meter).await? {
            None => Ok(()),
            Some(Refused { lines, count }) => Err(refusal(api, options, &lines, count)),
        }
    };
    let response = match written.await {
        Ok(()) => StatusCode::NO_CONTENT.into_response(),
        Err(refusal) => {
            super::visits::note_failed_write(door, head, client, &refusal);
            if let (Some(token), Ok(given)) = (presented(&head.headers, &head.uri), parameters(&head.uri))
                && let Ok((database, _)) = target(api, head, &given)
            {
                door.count_turned_away(&token, database);
            }
            word(api, refusal)
        }
    };
    door.traffic.answered(Kind::Write, response.status(), exchange.arrived.elapsed());
    response
}

struct Upload<'a> {
    head: &'a Parts,
    body: Sent,
    connection: &'a Connection,
}

impl Sender for Upload<'_> {
    fn can_wait(&self) -> Option<usize> {
        self.body.can_wait(self.head.version)
    }

    async fn receive(&mut self, limits: &Limits, share: &Share) -> Result<Content, Unread> {
        limits.receive(is_gzipped(&self.head.headers)?, &mut self.body, Some(share)).await.map(Content::Lines)
    }

    fn presence(&self) -> Presence {
        self.connection.presence.clone()
    }

    fn is_abandoned(&self, has_turn: bool) -> impl Future<Output = bool> {
        self.connection.is_abandoned(has_turn)
    }
}

fn word(api: Api, mut refusal: ApiError) -> Response {
    // Telegraf's `influxdb` output takes these words for ours, even in a quoted line, and resends for ever.
    refusal.message = refusal.message.replace("database not found", "database_not_found");
    if api == Api::V2 { refusal.into_v2_response() } else { refusal.into_response() }
}

/// Each of its outputs sends nanoseconds and escapes no backslash in a name, and none says so.
/// It calls itself `Telegraf/VERSION Go/VERSION`, or `telegraf` as in its sample settings.
fn is_telegraf(head: &Parts) -> bool {
    let agent = head.headers.get(header::USER_AGENT).and_then(|it| it.to_str().ok());
    agent.and_then(|it| it.split(['/', ' ']).next()).is_some_and(|it| it.eq_ignore_ascii_case("telegraf"))
}

fn target<'a>(api: Api, head: &Parts, given: &'a Parameters) -> ApiResult<(&'a str, WriteOptions)> {
    let (name, database) = if api == Api::V2 { ("bucket", &given.bucket) } else { ("db", &given.db) };
    let database =
        database.as_deref().ok_or_else(|| ApiError::invalid(format!("name the database with ?{name}=")))?;
    let usual = if api == Api::V3 && !is_telegraf(head) { Precision::Auto } else { Precision::Nanoseconds };
    let precision = precision(given.precision.as_deref(), usual)?;
    let accept_partial = flag("accept_partial", given.accept_partial.as_deref(), true)?;
    Ok((database, WriteOptions { precision, accept_partial }))
}

pub(super) fn precision(given: Option<&str>, usual: Precision) -> ApiResult<Precision> {
    match given {
        None | Some("") => Ok(usual),
        Some(name) => Precision::from_name(name).ok_or_else(|| {
            ApiError::invalid(format!("unknown precision {name:?}: use auto, h, m, s, ms, us or ns"))
        }),
    }
}

pub(super) fn flag(name: &str, given: Option<&str>, usual: bool) -> ApiResult<bool> {
    let given = given.map_or(Ok(usual), |flag| flag.to_ascii_lowercase().parse());
    given.map_err(|_| ApiError::invalid(format!("{name} is true or false")))
}

pub(super) fn detail(line: &RefusedLine) -> Value {
    json!({"error_message": line.reason, "line_number": line.number, "original_line": line.text})
}

fn refusal(api: Api, options: WriteOptions, lines: &[RefusedLine], count: usize) -> ApiError {
    let all = || lines.iter().map(detail).collect::<Value>();
    // Clients of v1 and v2 log only the message, so it has to identify the device by itself.
    let summary = || {
        let RefusedLine { number, text, reason } = &lines[0];
        let more = if count > 1 { format!(" (and {} more)", count - 1) } else { String::new() };
        let lead = if options.accept_partial { "partial write" } else { "nothing was written" };
        format!("{lead}: line {number}{more}: {reason}: {text}")
    };
    let (message, data): (String, _) = match api {
        Api::V3 if options.accept_partial => ("partial write of line protocol occurred".into(), all()),
        Api::V3 => ("line protocol parsing error".into(), detail(&lines[0])),
        Api::V2 => (summary(), all()),
        Api::V1 => (summary(), detail(&lines[0])),
    };
    let details = [("data", data), ("refused_lines", count.into())];
    ApiError { details: details.into(), ..ApiError::invalid(message) }
}
