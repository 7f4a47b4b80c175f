//! How long databases and tables keep their data.

use std::fmt;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;
use windlass_catalog::Change;

use super::undo::destroy;
use super::{DatabaseName, TableRemoval, database_named, find_table};
use crate::error::{ApiError, ApiResult};
use crate::routes::Shared;
use crate::routes::input::{Document, Parameters};
use crate::{CATALOG_PATIENCE, Server};

const FOREVER: &str = "forever";
const DAY_SECONDS: u64 = 24 * 3600;

/// A length of time such as `30d`, or `forever`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub(in crate::routes) struct Period(pub Duration);

impl TryFrom<String> for Period {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        // Whoever writes `6m` for six months would lose all but six minutes.
        if text.split(|character: char| !character.is_alphabetic()).any(|unit| unit.eq_ignore_ascii_case("m"))
        {
            return Err(format!("the retention period {text} is ambiguous: write min or months"));
        }
        match humantime::parse_duration(&text) {
            _ if text == FOREVER => Ok(Self(Duration::MAX)),
            Ok(period) if !period.is_zero() => Ok(Self(period)),
            _ => Err(format!(
                "{text:?} is not a retention period: write one such as 12h, 30d, 2y or {FOREVER}"
            )),
        }
    }
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0.as_secs() {
            u64::MAX => f.write_str(FOREVER),
            seconds @ 1.. if seconds % DAY_SECONDS == 0 => write!(f, "{}d", seconds / DAY_SECONDS),
            seconds @ 1.. if seconds % 3600 == 0 => write!(f, "{}h", seconds / 3600),
            _ => write!(f, "{}s", self.0.as_secs_f64()),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct OnDatabase {
    db: String,
    retention_period: Period,
    #[serde(default)]
    now: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct OnTable {
    db: String,
    table: String,
    retention_period: Period,
    #[serde(default)]
    now: bool,
}

pub(super) async fn set_on_database(
    State(server): Shared,
    Document(order): Document<OnDatabase>,
) -> ApiResult<Json<Value>> {
    set(&server, &order.db, None, Some(order.retention_period), order.now).await
}

pub(super) async fn set_on_table(
    State(server): Shared,
    Document(order): Document<OnTable>,
) -> ApiResult<Json<Value>> {
    set(&server, &order.db, Some(&order.table), Some(order.retention_period), order.now).await
}

pub(super) async fn clear_on_database(
    State(server): Shared,
    Parameters(named): Parameters<DatabaseName>,
) -> ApiResult<Json<Value>> {
    set(&server, &named.db, None, None, false).await
}

pub(super) async fn clear_on_table(
    State(server): Shared,
    Parameters(named): Parameters<TableRemoval>,
) -> ApiResult<Json<Value>> {
    set(&server, &named.db, Some(&named.table), None, named.now).await
}

/// What has expired by this time stays expired for good, so this node's clock alone will not do.
pub(in crate::routes) async fn settled_time(session: &windlass_node::Session) -> ApiResult<i64> {
    confirmed(session.shards.settled_time()).await
}

/// A reading of the cluster's time, or the refusal to go on without one.
pub(in crate::routes) async fn confirmed(
    reading: impl Future<Output = Result<i64, impl std::fmt::Display>>,
) -> ApiResult<i64> {
    let now = timeout(CATALOG_PATIENCE, reading).await;
    now.map_err(|_| ApiError::unavailable("the time cannot be confirmed: the store is not answering"))?
        .map_err(ApiError::unavailable)
}

async fn set(
    server: &Server,
    database: &str,
    table: Option<&str>,
    period: Option<Period>,
    at_once: bool,
) -> ApiResult<Json<Value>> {
    let (session, database, table) = match table {
        Some(table) => {
            let (session, table) = find_table(server, database, table).await?;
            (session, table.database, Some(table.id))
        }
        None => {
            let (session, catalog) = server.fresh().await?;
            (session, database_named(&catalog, database)?.id, None)
        }
    };
    let (now, retention) = (settled_time(&session).await?, period.map(|period| period.0));
    let before = session
        .log
        .current()
        .database(database)
        .filter(|it| it.has_tables() && it.would_remove_rows(table, retention))
        .cloned();
    let earlier = before.map(|before| match table.map(|table| before.rules(table).retention) {
        Some(None) => "inherit".into(),
        own => Period(own.flatten().or(before.retention).unwrap_or(Duration::MAX)).to_string(),
    });
    let change = Change::SetRetention { database, table, retention, now };
    Ok(destroy(server, &session, vec![change], at_once).await?.answer(json!({"shortened_from": earlier})))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_reads_back_as_it_is_printed() {
        for (text, printed) in
            [("30d", "30d"), ("2w", "14d"), ("1y", "8766h"), ("90min", "5400s"), ("forever", "forever")]
        {
            let period = Period::try_from(text.to_owned()).unwrap();
            assert_eq!(
                (period.to_string(), Period::try_from(printed.to_owned())),
                (printed.into(), Ok(period))
            );
        }
        for text in ["6m", "6M", "1h 30m", "0s", "30", ""] {
            assert!(Period::try_from(text.to_owned()).is_err(), "{text}");
        }
    }
}
