//! The test queries: cheap ones about the cluster's own newest rows, which every release must answer alike.

use std::collections::BTreeSet;
use std::future::ready;
use std::time::Duration;

use chrono::{DateTime, NaiveDateTime, SecondsFormat, TimeDelta, Utc};
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use windlass_roll::Question;

use crate::client::Client;

/// A request that takes longer has failed.
pub const PATIENCE: Duration = Duration::from_secs(3);
/// A query that takes longer would be a burden to ask many times a second.
const CHEAP: Duration = Duration::from_millis(250);
/// Questions about more values than this are narrowed. All of a window's then take a small share of one core.
const MOST_VALUES: u64 = 10_000;
const FEW_SERIES: usize = 16;
const DATABASES: &str = "/api/v3/configure/database?format=json";
/// How many databases are looked at to find those with shards on given nodes.
const MOST_SEARCHED: usize = 256;
const AT_ONCE: usize = 8;
const NAMES_AT_ONCE: usize = 1000;
/// For tables that have rows, among however many that have none.
const LONGEST_SEARCH: Duration = Duration::from_secs(30);
/// The queries cover this many seconds, which end at least this long before a table's newest row, where writes still arrive.
pub const SPAN_SECONDS: i64 = 10;
const SETTLED_SECONDS: i64 = 5;
/// Floats are summed in another order by each node, so they may differ by this share of the largest in their row.
const FLOAT_TOLERANCE: f64 = 1e-6;
const MOST_QUOTED: usize = 200;
/// The cluster's clock may be this far ahead of ours.
const CLOCK_SLACK_SECONDS: i64 = 60;

/// What came of one request.
pub struct Reply {
    /// `None` if there was no whole answer in time.
    pub status: Option<u16>,
    pub seconds: f64,
    /// The JSON of a successful one. Anything else that it held is a string.
    pub rows: Option<Value>,
}

impl Reply {
    pub fn is_refusal(&self) -> bool {
        matches!(self.status, Some(400..500))
    }
}

pub async fn timed(request: RequestBuilder) -> Reply {
    let began = Instant::now();
    let answer = async {
        let response = request.timeout(PATIENCE).send().await.ok()?;
        Some((response.status(), response.bytes().await.ok()?))
    };
    let (answer, seconds) = (answer.await, began.elapsed().as_secs_f64());
    let rows = answer.as_ref().filter(|(status, _)| status.is_success()).map(|(_, body)| {
        serde_json::from_slice(body).unwrap_or_else(|_| String::from_utf8_lossy(body).into_owned().into())
    });
    Reply { status: answer.map(|(status, _)| status.as_u16()), seconds, rows }
}

pub async fn ask(client: &Client, database: &str, sql: &str) -> Reply {
    timed(client.request(Method::POST, "/api/v3/query_sql").json(&json!({"db": database, "q": sql}))).await
}

/// The texts in one column of an answer.
pub fn column(reply: &Reply, name: &str) -> Vec<String> {
    let rows = reply.rows.iter().filter_map(Value::as_array).flatten();
    rows.filter_map(|row| Some(row[name].as_str()?.into())).collect()
}

/// Stands in for the test queries in a cluster that has no rows.
pub async fn list_databases(client: &Client) -> Reply {
    timed(client.request(Method::GET, DATABASES)).await
}

/// Some databases in random order, each with the owners of its shards.
pub async fn databases(client: &Client) -> Vec<(String, Vec<String>)> {
    let mut names = shuffled(column(&list_databases(client).await, "iox::database"));
    names.truncate(MOST_SEARCHED);
    let with_owners = async |name: String| {
        let owners = owners(client, &name).await;
        (name, owners)
    };
    stream::iter(names).map(with_owners).buffered(AT_ONCE).collect().await
}

pub async fn owners(client: &Client, database: &str) -> Vec<String> {
    column(&ask(client, database, "SELECT owner FROM system.shards").await, "owner")
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub fn stamp(time: NaiveDateTime) -> String {
    time.format("'%Y-%m-%dT%H:%M:%S%.9fZ'").to_string()
}

/// The rest of a query of `information_schema` about one table.
pub fn schema_of(view: &str, table: &str) -> String {
    format!("FROM information_schema.{view} WHERE table_schema = 'iox' AND table_name = {}", literal(table))
}

/// Questions about `count` of the databases, tried in their order, or about as many as are found to have rows.
pub async fn about_first(client: &Client, databases: Vec<String>, count: usize) -> Vec<Question> {
    let searches = stream::iter(databases).map(async |database| about(client, &database).await);
    let found = searches.buffer_unordered(count).filter_map(ready).take(count);
    found.take_until(sleep(LONGEST_SEARCH)).concat().await
}

/// Tries the names in random order, since any may be that of a view, a table without time or an empty one.
async fn about(client: &Client, database: &str) -> Option<Vec<Question>> {
    let tables = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'iox'";
    for first in (0..).step_by(NAMES_AT_ONCE) {
        let page = format!("{tables} LIMIT {NAMES_AT_ONCE} OFFSET {first}");
        let names = shuffled(column(&ask(client, database, &page).await, "table_name"));
        for table in &names {
            if let Some(questions) = about_table(client, database, table).await {
                return Some(questions);
            }
        }
        if names.len() < NAMES_AT_ONCE {
            break;
        }
    }
    None
}

fn shuffled(mut names: Vec<String>) -> Vec<String> {
    names.shuffle(&mut rand::rng());
    names
}

/// The cheap ones about a field that has values, if it can be a float.
async fn about_table(client: &Client, database: &str, table: &str) -> Option<Vec<Question>> {
    let columns = async |kind: &str| {
        let sql = format!("SELECT column_name {} AND {kind}", schema_of("columns", table));
        shuffled(column(&ask(client, database, &sql).await, "column_name"))
    };
    // A view has no fields, and may be dear to ask.
    columns("column_kind = 'field'").await.pop()?;
    let newest = time_of(client, database, "max", &quoted(table)).await?;
    for (is_float, test) in [(true, "="), (false, "<>")] {
        for field in columns(&format!("column_kind = 'field' AND data_type {test} 'Float64'")).await {
            let Some(end) = end_of_span(client, database, table, &field, newest).await else { continue };
            let tags = columns("column_kind = 'tag'").await;
            let (lists, span) = (Vec::new(), TimeDelta::seconds(SPAN_SECONDS));
            let mut subject = Subject { database, table, field, is_float, tags, lists, span, end };
            subject.narrow(client).await;
            return Some(cheap_ones(client, compose(&subject)).await).filter(|it| !it.is_empty());
        }
    }
    None
}

async fn cheap_ones(client: &Client, questions: Vec<Question>) -> Vec<Question> {
    let mut cheap = Vec::new();
    for question in questions {
        // The first asking fills the caches.
        if put(client, &question).await.rows.is_some()
            && put(client, &question).await.seconds < CHEAP.as_secs_f64()
        {
            cheap.push(question);
        }
    }
    cheap
}

struct Subject<'a> {
    database: &'a str,
    table: &'a str,
    field: String,
    is_float: bool,
    tags: Vec<String>,
    /// Some of the tags, each with the values that are asked about.
    lists: Vec<(String, BTreeSet<String>)>,
    span: TimeDelta,
    end: NaiveDateTime,
}

impl Subject<'_> {
    /// The end of a query of its rows.
    fn rows(&self) -> String {
        let [first, last] = [self.end - self.span, self.end].map(stamp);
        let lists = self.lists.iter().map(|(tag, values)| {
            format!(
                " AND {} IN ({})",
                quoted(tag),
                Vec::from_iter(values.iter().map(|it| literal(it))).join(", ")
            )
        });
        format!(
            "FROM {} WHERE time >= {first} AND time <= {last}{}",
            quoted(self.table),
            String::from_iter(lists)
        )
    }

    /// If it has too many values: first to a few series, and then to a shorter span.
    async fn narrow(&mut self, client: &Client) {
        let values = async |it: &Self| put(client, &compose(it)[0]).await.rows.as_ref().and_then(counted);
        if values(self).await.is_some_and(|it| it <= MOST_VALUES) {
            return;
        }
        if !self.tags.is_empty() {
            self.lists = self.lists_of_a_few(client).await;
        }
        let parts = values(self).await.unwrap_or(0).div_ceil(MOST_VALUES).max(1);
        self.span = self.span / i32::try_from(parts).unwrap_or(i32::MAX);
    }

    /// For series that have a value in the span's last second, and the same tags. They are in no tag's order, so that they
    /// lie in many shards.
    async fn lists_of_a_few(&self, client: &Client) -> Vec<(String, BTreeSet<String>)> {
        let tags = Vec::from_iter(self.tags.iter().map(|it| quoted(it))).join(", ");
        let sql = format!(
            "SELECT {tags} {} AND time > {} AND {} IS NOT NULL GROUP BY {tags} \
             ORDER BY reverse(concat({tags})) LIMIT {FEW_SERIES}",
            self.rows(),
            stamp(self.end - TimeDelta::seconds(1)),
            quoted(&self.field)
        );
        let reply = ask(client, self.database, &sql).await;
        let rows = Vec::from_iter(reply.rows.iter().filter_map(Value::as_array).flatten());
        let tags_of = |row: &Value| Vec::from_iter(self.tags.iter().filter(|tag| row[tag].is_string()));
        let most = rows.iter().map(|row| tags_of(row)).max_by_key(Vec::len).unwrap_or_default();
        let alike = Vec::from_iter(rows.into_iter().filter(|row| tags_of(row) == most));
        let list = |tag: &String| alike.iter().filter_map(|row| Some(row[tag].as_str()?.into())).collect();
        most.into_iter().map(|tag| (tag.clone(), list(tag))).collect()
    }
}

/// Aggregates, groups and plain rows.
fn compose(subject: &Subject<'_>) -> Vec<Question> {
    let &Subject { database, table, field: ref name, is_float, ref tags, end, .. } = subject;
    let (rows, field, start) = (subject.rows(), quoted(name), end - TimeDelta::seconds(SPAN_SECONDS));
    let narrowed = Vec::from_iter(subject.lists.iter().map(|it| it.0.clone()));
    let mean = if is_float { format!(", avg({field}) AS mean") } else { String::new() };
    let aggregates = format!("count({field}) AS n, min({field}) AS least, max({field}) AS most{mean}");
    let question = |sql: String, tag: Option<&String>| Question {
        database: database.into(),
        table: table.into(),
        columns: [name]
            .into_iter()
            .chain(&narrowed)
            .chain(tag.filter(|it| !narrowed.contains(it)))
            .cloned()
            .collect(),
        from: start.and_utc().timestamp(),
        sql,
    };
    let plain =
        format!("SELECT time, {field} {rows} AND {field} IS NOT NULL ORDER BY time DESC, {field} LIMIT 20");
    let mut questions = vec![question(format!("SELECT {aggregates} {rows}"), None), question(plain, None)];
    if let Some(tag) = tags.last() {
        let sql = format!(
            "SELECT {} AS \"group\", {aggregates} {rows} GROUP BY 1 ORDER BY 1 LIMIT 20",
            quoted(tag)
        );
        questions.push(question(sql, Some(tag)));
    }
    questions
}

/// The time of the newest settled value of `field`. All releases agree on a span that holds none.
async fn end_of_span(
    client: &Client,
    database: &str,
    table: &str,
    field: &str,
    newest: NaiveDateTime,
) -> Option<NaiveDateTime> {
    let settled = newest - TimeDelta::seconds(SETTLED_SECONDS);
    let has_value = format!("{} WHERE {} IS NOT NULL", quoted(table), quoted(field));
    let older = format!("{has_value} AND time <= {}", stamp(settled));
    // The search of the whole table is left to those that need it.
    let near = format!("{older} AND time >= {}", stamp(settled - TimeDelta::seconds(SPAN_SECONDS)));
    for (aggregate, rows) in [("max", near), ("max", older), ("min", has_value)] {
        if let Some(time) = time_of(client, database, aggregate, &rows).await {
            return Some(time);
        }
    }
    None
}

async fn time_of(client: &Client, database: &str, aggregate: &str, rows: &str) -> Option<NaiveDateTime> {
    let reply = ask(client, database, &format!("SELECT {aggregate}(time) AS t FROM {rows}")).await;
    column(&reply, "t").pop()?.trim_end_matches('Z').parse().ok()
}

pub async fn put(client: &Client, question: &Question) -> Reply {
    ask(client, &question.database, &question.sql).await
}

/// A write of no lines, which stores nothing. Only InfluxDB 1's endpoint takes one for a success.
pub async fn write_nothing(client: &Client, database: &str) -> Reply {
    timed(client.request(Method::POST, "/write").query(&[("db", database)])).await
}

/// Whether the schema shows that something that the question names has been dropped or renamed.
pub async fn is_outdated(client: &Client, Question { database, table, columns, .. }: &Question) -> bool {
    let databases = list_databases(client).await;
    if databases.rows.is_some() && !column(&databases, "iox::database").contains(database) {
        return true;
    }
    let names: Vec<_> = columns.iter().map(|name| literal(name)).collect();
    let sql = format!(
        "SELECT column_name {} AND column_name IN ({})",
        schema_of("columns", table),
        names.join(", ")
    );
    let found = ask(client, database, &sql).await;
    found.rows.is_some() && column(&found, "column_name").len() < columns.len()
}

/// When something that the question names was last dropped or renamed, or rows of its span were deleted or undeleted, if
/// the audit trail says. Writes bring a name back at once.
pub async fn last_erasure(
    client: &Client,
    Question { database, table, columns, from, .. }: &Question,
) -> Option<String> {
    // A list that was cut short may have had any name.
    let lists = |list: &str, name: &str| {
        let word = literal(&format!(" {name} "));
        format!("(strpos(' ' || replace({list}, ', ', ' ') || ' ', {word}) > 0 OR {list} LIKE '%…')")
    };
    // A drop of many gives only their number.
    let fields: Vec<_> =
        columns.iter().map(String::as_str).chain(["fields"]).map(|name| lists("detail", name)).collect();
    // A deletion's detail is "from FIRST to LAST tagged VALUE", with times in whole seconds. Any part may be missing.
    let second = |at| Some(DateTime::from_timestamp(at, 0)?.to_rfc3339_opts(SecondsFormat::Secs, true));
    let (first, last) = (second(*from)?, second(from + SPAN_SECONDS)?);
    let meets_span = format!(
        "(detail !~ '^from ' OR split_part(detail, ' ', 2) <= '{last}') \
         AND (detail !~ '^(from [^ ]+ )?to ' OR split_part(detail, 'to ', 2) >= '{first}')"
    );
    let sql = format!(
        "SELECT max(time) AS t FROM system.audit WHERE {} AND (action ~ 'drop database' OR {} AND (action ~ 'drop table' \
         OR action ~ 'delete rows' AND {meets_span} OR action ~ '(drop|rename) field' AND ({})))",
        lists("\"database\"", database),
        lists("table_name", table),
        fields.join(" OR ")
    );
    column(&ask(client, database, &sql).await, "t").pop()
}

/// Whether the table's retention has reached the rows that the question covers.
pub async fn has_expired(client: &Client, Question { database, table, from, .. }: &Question) -> bool {
    let reply =
        ask(client, database, &format!("SELECT retention_seconds {}", schema_of("tables", table))).await;
    let kept = reply.rows.and_then(|rows| rows[0]["retention_seconds"].as_i64());
    kept.is_some_and(|kept| from.saturating_add(kept) <= Utc::now().timestamp() + CLOCK_SLACK_SECONDS)
}

/// How many values an answer has counted. More than before means that late rows have arrived.
pub fn counted(rows: &Value) -> Option<u64> {
    rows.as_array()?.iter().map(|row| row["n"].as_u64()).sum()
}

/// Short enough for a sentence.
pub fn quote(value: &Value) -> String {
    let text = value.to_string();
    text[..text.floor_char_boundary(MOST_QUOTED)].to_owned()
}

/// The first rows in which two answers differ, short enough to quote.
pub fn difference(one: &Value, other: &Value) -> Option<[String; 2]> {
    let (Some(ones), Some(others)) = (one.as_array(), other.as_array()) else {
        return (one != other).then(|| [one, other].map(quote));
    };
    let unequal = ones.iter().zip(others).find(|(one, other)| !is_same_row(one, other));
    let lengths =
        (ones.len() != others.len()).then(|| [ones, others].map(|rows| format!("{} rows", rows.len())));
    unequal.map(|(one, other)| [one, other].map(quote)).or(lengths)
}

fn is_same_row(one: &Value, other: &Value) -> bool {
    let (Some(one), Some(other)) = (one.as_object(), other.as_object()) else { return one == other };
    let float = |value: &Value| value.as_f64().filter(|_| value.is_f64());
    let scale = one.values().filter_map(float).fold(0.0, |scale: f64, it| scale.max(it.abs()));
    let is_same = |name: &String| {
        let [one, other] = [one, other].map(|row| row.get(name).unwrap_or(&Value::Null));
        let gap = float(one).zip(float(other)).filter(|_| name == "mean").map(|(a, b)| (a - b).abs());
        gap.map_or(one == other, |gap| gap <= scale * FLOAT_TOLERANCE)
    };
    one.keys().chain(other.keys()).all(is_same)
}

#[test]
fn only_a_mean_may_differ_and_only_by_rounding() {
    let rows = |n: u64, most: f64, mean: f64| json!([{"n": n, "most": most, "mean": mean}]);
    let differs = |other: Value| difference(&rows(3, 100.0, 0.0), &other).is_some();
    assert!(!differs(rows(3, 100.0, 1e-12)));
    assert!(
        [rows(4, 100.0, 0.0), rows(3, 100.000_001, 0.0), rows(3, 100.0, 0.01), json!([]), json!("x")]
            .map(differs)
            == [true; 5]
    );
}
