//! From the history's lines to requests, and from answers to the history's terms.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::{Value as Json, json};
use windlass_load::answer::{parse_time, time_text};
use windlass_load::client::{Nodes, rows};

use crate::event::{Answer, Line, Outcome, Row};
use crate::keys::{Table, database_name, series_of, slot_at, time_of};

/// Longer than any pause, so that what a node answers on waking is heard.
const PATIENCE: Duration = Duration::from_secs(150);
const QUOTED_CHARACTERS: usize = 300;

pub(super) fn line_text(database: u8, line: &Line) -> String {
    let Line { id, slot, .. } = *line;
    let (table, series, time) = (Table::of(database, slot).name(), series_of(slot), time_of(slot));
    match (line.bad, line.new_column) {
        (true, _) if id % 2 == 0 => {
            format!("{table},series={series} ghost_{id}={id}i,b={id}i,a=\"text\" {time}\n")
        }
        (true, _) => format!("ghost_{id},series={series} a={id}i,a={id}i {time}\n"),
        (false, true) => format!("{table},series={series} a={id}i,c{id}={id}i,b={id}i {time}\n"),
        (false, false) => format!("{table},series={series} a={id}i,b={id}i {time}\n"),
    }
}

/// The answer and its body, or why there is none.
pub(super) async fn exchange(request: reqwest::RequestBuilder) -> Result<(Answer, Vec<u8>), Answer> {
    let lost = |error: reqwest::Error| match error.is_connect() {
        true => Answer::NotSent,
        false => Answer::Lost(format!("{:#}", anyhow::Error::from(error.without_url()))),
    };
    let response = request.timeout(PATIENCE).send().await.map_err(lost)?;
    let (code, retry_after) = (response.status().as_u16(), response.headers().contains_key("retry-after"));
    let body = Vec::from(response.bytes().await.map_err(lost)?);
    let (mut bad_lines, mut text) = (Vec::new(), String::new());
    if code >= 300 {
        text = String::from_utf8_lossy(&body).chars().take(QUOTED_CHARACTERS).collect();
        let error: Json = serde_json::from_slice(&body).unwrap_or_default();
        let listed = error["data"].as_array().map_or(std::slice::from_ref(&error["data"]), Vec::as_slice);
        bad_lines.extend(listed.iter().filter_map(|line| Some(line["line_number"].as_u64()? as usize)));
    }
    Ok((Answer::Status { code, retry_after, bad_lines, text }, body))
}

pub(super) fn time_range(slots: &Range<u32>) -> String {
    let [from, to] = [slots.start, slots.end].map(|slot| time_text(time_of(slot)));
    format!("time >= '{from}Z' AND time < '{to}Z'")
}

pub(super) async fn select(nodes: &Nodes, node: usize, table: Table, slots: &Range<u32>) -> Outcome {
    let sql = format!("SELECT * FROM {} WHERE {}", table.name(), time_range(slots));
    let request = json!({ "db": database_name(table.database), "q": sql, "format": "json" });
    match exchange(nodes.post(node, "/api/v3/query_sql").json(&request)).await {
        Ok((Answer::Status { code: 200, .. }, body)) => {
            parse_rows(&body).map_or_else(|error| Outcome::Garbled(format!("{error:#}")), Outcome::Rows)
        }
        Ok((Answer::Status { code: 400 | 404, text, .. }, _)) => Outcome::Unknown(text),
        Ok((answer, _)) | Err(answer) => Outcome::Failed(answer),
    }
}

pub(super) fn parse_row(cells: &windlass_load::client::Row) -> Option<Row> {
    let slot = slot_at(parse_time(cells.get("time")?)?)?;
    let mut row = Row(slot, None, None, Vec::new());
    for (name, cell) in cells.iter().filter(|(name, _)| !["time", "series"].contains(&name.as_str())) {
        match (name.as_str(), cell.as_u64()?) {
            ("a", id) => row.1 = Some(id),
            ("b", id) => row.2 = Some(id),
            (name, id) => row.3.push((name == format!("c{id}")).then_some(id)?),
        }
    }
    (*cells.get("series")? == series_of(slot)).then_some(row)
}

fn parse_rows(body: &[u8]) -> Result<Vec<Row>> {
    rows(body)?
        .into_iter()
        .map(|cells| parse_row(&cells).with_context(|| Json::Object(cells).to_string()))
        .collect()
}
