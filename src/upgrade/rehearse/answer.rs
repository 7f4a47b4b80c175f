//! Asking a fork one query, and holding its answer within a bound.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use anyhow::{Result, bail};
use arrow::datatypes::DataType;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use reqwest::{Method, Response};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::probes::Probe;
use crate::client::{Client, reason};
use crate::upgrade::questions::quoted;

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
    /// The columns that have a null, and how many of those are NaN or infinite.
    pub with_nulls: BTreeSet<String>,
    pub unspelt: Row,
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
            self.with_nulls.extend(value.is_null().then(|| name.clone()));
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

/// A row of an answer with these `columns`. A decimal becomes its text, which has all its digits and gets no allowance for rounding.
fn typed(row: BTreeMap<String, &RawValue>, columns: &[(String, String)]) -> serde_json::Result<Row> {
    let value = |(name, raw): (String, &RawValue)| {
        let value: Value = serde_json::from_str(raw.get())?;
        let is_decimal =
            value.is_f64() && columns.iter().any(|it| it.0 == name && it.1.starts_with("Decimal"));
        Ok((name, if is_decimal { raw.get().into() } else { value }))
    };
    row.into_iter().map(value).collect()
}

async fn read(mut response: Response, columns: &[(String, String)]) -> Result<Rows> {
    let (mut rows, mut rest, mut bytes) = (Rows::of([]), Vec::new(), 0);
    while let Some(chunk) = response.chunk().await? {
        bytes += chunk.len();
        rows.kept.take_if(|_| bytes > KEPT_BYTES);
        rest.extend_from_slice(&chunk);
        let Some(last) = memchr::memrchr(b'\n', &chunk) else { continue };
        let whole = rest.len() - chunk.len() + last + 1;
        for row in serde_json::Deserializer::from_slice(&rest[..whole]).into_iter() {
            rows.push(typed(row?, columns)?);
        }
        rest.drain(..whole);
    }
    for row in serde_json::Deserializer::from_slice(&rest).into_iter() {
        rows.push(typed(row?, columns)?);
    }
    Ok(rows)
}

async fn ask_for_rows(
    client: &Client,
    query: Query<'_>,
    columns: &[(String, String)],
) -> Result<Rows, Answer> {
    let began = Instant::now();
    let rows = read(send(client, query, "jsonl").await?, columns).await;
    Ok(Rows {
        took: began.elapsed(),
        ..rows.map_err(|why| Answer::Failed(format!("the answer broke off: {why:#}")))?
    })
}

/// Rows do not show their types, nor a column that is always NULL.
async fn columns(client: &Client, query: Query<'_>) -> Result<Vec<(String, String)>, Answer> {
    let (database, _, params) = query;
    let empty = format!("SELECT * FROM {} LIMIT 0", subquery(query));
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
    let header = match body("csv").await {
        Err(Answer::Refused(..)) => return Ok(Vec::new()),
        header => header?,
    };
    let names = arrow::csv::reader::Format::default().with_header(true).infer_schema(&*header, Some(0));
    let names =
        names.map(|it| Vec::from_iter(it.0.fields().iter().map(|it| it.name().clone()))).unwrap_or_default();
    let types = Vec::from_iter(names.iter().map(|it| format!("arrow_typeof(q.{0}) AS {0}", quoted(it))));
    let sql = format!("SELECT {} FROM (SELECT 1) LEFT JOIN ({empty}) AS q ON true", types.join(", "));
    let types = first_row(client, (database, &sql, params)).await?;
    let type_of = |name| types.get(name)?.as_str()?.parse().ok().map(|it| type_name(&it));
    Ok(names.iter().map(|name| (name.clone(), type_of(name).unwrap_or_default())).collect())
}

fn subquery((_, sql, _): Query<'_>) -> String {
    format!("({}\n)", sql.trim_end().trim_end_matches(';'))
}

/// It is empty if the query is refused.
async fn first_row(client: &Client, query: Query<'_>) -> Result<Row, Answer> {
    match ask_for_rows(client, query, &[]).await {
        Err(Answer::Refused(..)) => Ok(Row::new()),
        rows => Ok(rows?.kept.into_iter().flatten().next().unwrap_or_default()),
    }
}

/// JSON spells NaN and both infinities as null. This counts them, in the columns of floats that have a null.
async fn unspelt(client: &Client, query: Query<'_>, rows: &Rows) -> Result<Row, Answer> {
    let floats =
        rows.columns.iter().filter(|it| it.1.starts_with("Float") && rows.with_nulls.contains(&it.0));
    let count = |(name, _): &(String, _)| {
        ["NaN", "inf", "-inf"].map(|value| {
            let (column, alias) = (quoted(name), quoted(&format!("{value} in {name}")));
            format!("count(*) FILTER (WHERE CAST({column} AS TEXT) = '{value}') AS {alias}")
        })
    };
    let counts = Vec::from_iter(floats.flat_map(count));
    let sql = format!("SELECT {} FROM {}", counts.join(", "), subquery(query));
    if counts.is_empty() { Ok(Row::new()) } else { first_row(client, (query.0, &sql, query.2)).await }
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
        let columns = columns(client, query).await?;
        let rows = ask_for_rows(client, query, &columns).await?;
        let rows = Rows { columns, ..rows };
        Ok(Answer::Rows(Rows { unspelt: unspelt(client, query, &rows).await?, ..rows }))
    };
    whole.await.unwrap_or_else(|other| other)
}

/// For finding out what to compare.
pub async fn look_up(client: &Client, database: &str, sql: &str) -> Result<Vec<Row>> {
    match ask_for_rows(client, (database, sql, &Value::Null), &[]).await {
        Ok(Rows { kept: Some(rows), .. }) => Ok(rows),
        Err(Answer::Refused(_, why) | Answer::Failed(why)) => bail!("{why}"),
        _ => bail!("the list is too long"),
    }
}
