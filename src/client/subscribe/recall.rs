//! Showing the reader of JSON what earlier runs have saved.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use reqwest::{Method, StatusCode};
use serde_json::json;
use tokio::time::timeout;
use windlass_statements::quoted;

use super::json::Json;
use crate::client::write::table::Known;
use crate::client::{Client, reason};

/// Of one query, unless those are too many for its memory.
const PAGE_ROWS: usize = 50_000;
/// The broker's queue fills meanwhile.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(250);

/// From the latest row back. `columns` are those that the table has.
pub async fn recall(
    json: &mut Json,
    client: &Client,
    (database, table): (&str, &str),
    columns: &Known,
) -> Result<()> {
    let (names, mut left) = json.to_recall();
    let names = String::from_iter(
        names.iter().filter(|it| columns.contains_key(*it)).map(|it| format!(", {}", quoted(it))),
    );
    let (mut page, mut until, mut failure) = (PAGE_ROWS, None, String::new());
    let read = async {
        while left > 0 && !names.is_empty() {
            let range =
                until.map_or(String::new(), |until| format!("WHERE time <= to_timestamp_nanos({until})"));
            let rows =
                format!("SELECT time{names} FROM {} {range} ORDER BY time DESC LIMIT {page}", quoted(table));
            let query = format!("SELECT CAST(time AS BIGINT) AS time{names} FROM ({rows})");
            let request = client.request(Method::POST, "/api/v3/query_sql");
            let request = request.json(&json!({"db": database, "q": query, "format": "jsonl"}));
            let mut response = request.send().await.map_err(|error| client.unreachable(error))?;
            let status = response.status();
            if !status.is_success() {
                failure = reason(response).await.0;
                match status {
                    StatusCode::BAD_REQUEST if page > 1 => page = page.div_ceil(4),
                    _ if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS => {
                        tokio::time::sleep(PAUSE).await
                    }
                    _ => bail!("{failure}"),
                }
                continue;
            }
            let (mut text, mut count, mut earliest) = (Vec::new(), 0, i64::MAX);
            while let Some(chunk) = response.chunk().await? {
                text.extend(chunk);
                let whole = memchr::memrchr(b'\n', &text).map_or(0, |at| at + 1);
                for row in str::from_utf8(text.drain(..whole).as_slice())?.lines() {
                    (count, earliest) = (count + 1, earliest.min(json.recall(row)?));
                }
            }
            left = if count < page { 0 } else { left.saturating_sub(count) };
            // The rows of its earliest time may go on in the next page, unless they fill this one.
            until = Some(earliest.saturating_sub((until == Some(earliest)).into()));
        }
        Ok(())
    };
    timeout(PATIENCE, read).await.with_context(|| format!("that takes over {PATIENCE:?}. {failure}"))?
}
