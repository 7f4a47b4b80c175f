//! Asking a fork one query, and holding its answer within a bound.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use anyhow::{Result, bail};
use arrow::datatypes::DataType;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use reqwest::{Method, Response};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::probes::Probe;
use crate::client::{Client, reason};

/// Of an answer's text. A longer one is held only as its digest.
const KEPT_BYTES: usize = 8 << 20;
/// A node ends a query after two minutes by default.
const PATIENCE: Duration = Duration::from_secs(180);
/// For so long, a query that gets 503 is sent again. A fork's node may still be taking its shards over.
const BUSY_PATIENCE: Duration = Duration::from_secs(30);
const BUSY_PAUSE: Duration = Duration::from_millis(200);

pub type Row = BTreeMap<String, Value>;

#[derive(Clone, Debug)]
pub enum Answer {
    Rows(Rows),
    Refused(u16, String),
    /// It says nothing of the query.
    Failed(String),
}

#[derive(Clone, Debug, Default)]
pub struct Rows {
    /// Names and types, where the query can be asked for those.
    pub columns: Vec<(String, String)>,
    pub count: usize,
    /// `None` if they are too many.
    pub kept: Option<Vec<Row>>,
    /// Of the rows in any order: with their floats, and without.
    pub digests: [u64; 2],
    /// Of each column's values, in their order.
    pub sequences: BTreeMap<String, u64>,
    pub took: Duration,
}

impl Rows {
    pub fn of(rows: impl IntoIterator<Item = Row>) -> Self {
        let mut all = Self { kept: Some(Vec::new()), ..Self::default() };
        rows.into_iter().for_each(|row| all.push(row));
        all
    }

    fn push(&mut self, row: Row) {
        for (digest, has_floats) in self.digests.iter_mut().zip([true, false]) {
            let mut hasher = DefaultHasher::new();
            for (name, value) in &row {
                (name, (has_floats || !value.is_f64()).then(|| value.to_string())).hash(&mut hasher);
            }
            *digest = digest.wrapping_add(hasher.finish());
        }
        for (name, value) in &row {
            let mut hasher = DefaultHasher::new();
            (self.count, value).hash(&mut hasher);
            let sequence = self.sequences.entry(name.clone()).or_default();
            *sequence = sequence.wrapping_add(hasher.finish());
        }
        self.count += 1;
        self.kept.iter_mut().for_each(|kept| kept.push(row.clone()));
    }
}

/// A database, a text and its parameters.
type Query<'a> = (&'a str, &'a str, &'a Value);

async fn send(client: &Client, (database, sql, params): Query<'_>, format: &str) -> Result<Response, Answer> {
    let (body, began) =
        (json!({"db": database, "q": sql, "params": params, "format": format}), Instant::now());
    loop {
        let request = client.request(Method::POST, "/api/v3/query_sql").json(&body).timeout(PATIENCE);
        let response = request
            .send()
            .await
            .map_err(|error| Answer::Failed(format!("{:#}", anyhow::Error::from(error))))?;
        match response.status().as_u16() {
            200 => return Ok(response),
            status => match (status, reason(response).await.0) {
                (503, why) if began.elapsed() < BUSY_PATIENCE && !why.contains("is missing") => {
                    sleep(BUSY_PAUSE).await
                }
                (400..500, why) => return Err(Answer::Refused(status, why)),
                (_, why) => return Err(Answer::Failed(format!("{status}: {why}"))),
            },
        }
    }
}

async fn read(mut response: Response) -> Result<Rows> {
    let (mut rows, mut rest, mut bytes) = (Rows::of([]), Vec::new(), 0);
    while let Some(chunk) = response.chunk().await? {
        bytes += chunk.len();
        rows.kept.take_if(|_| bytes > KEPT_BYTES);
        rest.extend_from_slice(&chunk);
        let Some(last) = memchr::memrchr(b'\n', &chunk) else { continue };
        let whole = rest.len() - chunk.len() + last + 1;
        for row in serde_json::Deserializer::from_slice(&rest[..whole]).into_iter() {
            rows.push(row?);
        }
        rest.drain(..whole);
    }
    serde_json::Deserializer::from_slice(&rest)
        .into_iter()
        .try_for_each(|row| row.map(|row| rows.push(row)))?;
    Ok(rows)
}

async fn ask_for_rows(client: &Client, query: Query<'_>) -> Result<Rows, Answer> {
    let began = Instant::now();
    let rows = read(send(client, query, "jsonl").await?).await;
    Ok(Rows {
        took: began.elapsed(),
        ..rows.map_err(|why| Answer::Failed(format!("the answer broke off: {why:#}")))?
    })
}

/// Rows do not show their types, nor a column that is always NULL.
async fn columns(
    client: &Client,
    (database, sql, params): Query<'_>,
) -> Result<Vec<(String, String)>, Answer> {
    let empty = format!("SELECT * FROM ({}\n) LIMIT 0", sql.trim_end().trim_end_matches(';'));
    let body = async |format| {
        send(client, (database, &empty, params), format)
            .await?
            .bytes()
            .await
            .map_err(|it| Answer::Failed(it.to_string()))
    };
    if let Ok(Ok(file)) = body("parquet").await.map(ParquetRecordBatchReaderBuilder::try_new) {
        return Ok(file
            .schema()
            .fields()
            .iter()
            .map(|it| (it.name().clone(), type_name(it.data_type())))
            .collect());
    }
    // Parquet lacks some types, and a statement such as `SHOW` cannot be a subquery.
    match body("csv").await {
        Ok(header) => Ok(String::from_utf8_lossy(&header)
            .trim_end()
            .split(',')
            .map(|it| (it.into(), String::new()))
            .collect()),
        Err(Answer::Refused(..)) => Ok(Vec::new()),
        Err(failure) => Err(failure),
    }
}

/// Which of Arrow's layouts holds a text is no part of an answer.
fn type_name(kind: &DataType) -> String {
    match kind {
        DataType::Dictionary(_, values) => type_name(values),
        DataType::LargeUtf8 | DataType::Utf8View => "Utf8".into(),
        other => other.to_string(),
    }
}

pub async fn ask(client: &Client, probe: &Probe) -> Answer {
    let query = (&*probe.database, &*probe.sql, &probe.params);
    let whole = async {
        let rows = ask_for_rows(client, query).await?;
        Ok(Answer::Rows(Rows { columns: columns(client, query).await?, ..rows }))
    };
    whole.await.unwrap_or_else(|other| other)
}

/// For finding out what to compare.
pub async fn look_up(client: &Client, database: &str, sql: &str) -> Result<Vec<Row>> {
    match ask_for_rows(client, (database, sql, &Value::Null)).await {
        Ok(Rows { kept: Some(rows), .. }) => Ok(rows),
        Err(Answer::Refused(_, why) | Answer::Failed(why)) => bail!("{why}"),
        _ => bail!("the list is too long"),
    }
}
