//! What is asked of both releases: the views, the rollups, the operator's queries, and some of its own about the tables.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use chrono::{DateTime, NaiveDateTime};
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use reqwest::Method;
use serde::Deserialize;
use serde_json::Value;

use super::answer::{Row, look_up};
use super::inputs::{self, OfCluster};
use super::rows::Floats;
use crate::client::Client;
use crate::upgrade::questions::{quoted, schema_of, stamp};

const AT_ONCE: usize = 4;
/// Of a table's columns, so many are looked at, and so many of those fields are read.
const MOST_COLUMNS: usize = 2000;
const MOST_FIELDS: usize = 32;
const AGGREGATED_FIELDS: usize = 2;
/// The rows at each end of a table that are read. Their times are found by widening a second by this factor.
const MOST_ROWS: u64 = 5000;
const WIDENING: i64 = 16;
const TABLES_PER_ROLLUP: usize = 2;
const BUCKETS: i64 = 200;

#[derive(Clone)]
pub struct Probe {
    pub kind: &'static str,
    pub name: String,
    pub database: String,
    pub sql: String,
    pub params: Value,
    /// The text of the view that it reads whole.
    pub definition: Option<String>,
    pub floats: Floats,
}

impl Probe {
    pub fn new(kind: &'static str, name: &str, database: &str, sql: String) -> Self {
        Self {
            kind,
            name: name.into(),
            database: database.into(),
            sql,
            params: Value::Null,
            definition: None,
            floats: Floats::Computed,
        }
    }

    /// The query, or the view that it reads.
    pub fn text(&self) -> &str {
        self.definition.as_ref().unwrap_or(&self.sql)
    }

    /// The same with another [text](Self::text).
    pub fn restated(&self, text: String) -> Self {
        Self { definition: self.definition.as_ref().map(|_| text.clone()), sql: text, ..self.clone() }
    }

    pub fn of_cluster(&self) -> OfCluster {
        match ["view", "query", "recent query"].contains(&self.kind) {
            true => inputs::of_cluster(self.text()),
            false => OfCluster::Nothing,
        }
    }
}

/// Reads JSON lines.
pub fn from_file(path: &Path) -> Result<Vec<Probe>> {
    #[derive(Deserialize)]
    struct Line {
        name: String,
        db: String,
        q: String,
        #[serde(default)]
        params: Value,
    }
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let probe = |(at, line): (usize, &str)| {
        let place = || format!("line {} of {}", at + 1, path.display());
        let Line { name, db, q, params } =
            serde_json::from_str(line).with_context(|| format!("{} needs a name, a db and a q", place()))?;
        ensure!(
            !windlass_sql::is_change(&q),
            "{} changes something, and only queries can be compared",
            place()
        );
        Ok(Probe { params, ..Probe::new("query", &name, &db, q) })
    };
    text.trim_start_matches('\u{feff}')
        .lines()
        .enumerate()
        .filter(|it| !it.1.trim().is_empty())
        .map(probe)
        .collect()
}

/// What a fork holds.
#[derive(Default)]
pub struct Survey {
    pub probes: Vec<Probe>,
    pub databases: Vec<String>,
    /// Those that the probes are about, and all.
    pub tables: [u64; 2],
    /// Each database or table that could not be looked at, and why.
    pub failures: Vec<(String, String)>,
}

fn texts(rows: &[Row], column: &str) -> Vec<String> {
    rows.iter().filter_map(|row| Some(row.get(column)?.as_str()?.into())).collect()
}

fn shuffled<T>(mut all: Vec<T>) -> Vec<T> {
    all.shuffle(&mut rand::rng());
    all
}

/// Takes every view and rollup, and up to `most_tables` tables at random, from as many databases as can be.
pub async fn survey(client: &Client, most_tables: usize) -> Result<Survey> {
    let listed: Vec<Row> = shuffled(client.get("/api/v3/configure/database?format=json").await?);
    let mut survey = Survey { databases: texts(&listed, "iox::database"), ..Survey::default() };
    let count =
        |row: &Row| ["tables", "other_tables"].iter().filter_map(|it| row.get(*it)?.as_u64()).sum::<u64>();
    let listed = Vec::from_iter(listed.into_iter().filter(|it| count(it) > 0));
    survey.tables[1] = listed.iter().map(count).sum();
    let look =
        async |(at, name): (usize, String)| (about_database(client, &name, at < most_tables).await, name);
    let mut found =
        stream::iter(texts(&listed, "iox::database").into_iter().enumerate()).map(look).buffered(AT_ONCE);
    let mut tables = Vec::new();
    while let Some((about, database)) = found.next().await {
        match about {
            Ok((probes, names)) => {
                survey.tables[1] -= probes.iter().filter(|it| it.kind == "view").count() as u64;
                survey.probes.extend(probes);
                tables.extend(
                    names
                        .into_iter()
                        .take(most_tables)
                        .enumerate()
                        .map(|(turn, it)| (turn, database.clone(), it)),
                );
            }
            Err(why) => survey.failures.push((database, format!("{why:#}"))),
        }
    }
    tables.sort_by_key(|it| it.0);
    let look = async |(_, database, table): (usize, String, String)| {
        (about_table(client, &database, &table).await, format!("{database}.{table}"))
    };
    for (probes, name) in
        stream::iter(tables).take(most_tables).map(look).buffered(AT_ONCE).collect::<Vec<_>>().await
    {
        match probes {
            Ok(probes) => (_, survey.tables[0]) = (survey.probes.extend(probes), survey.tables[0] + 1),
            Err(why) => survey.failures.push((name, format!("{why:#}"))),
        }
    }
    Ok(survey)
}

/// Its views and rollups and, if `lists_tables`, the names of its tables in random order.
async fn about_database(
    client: &Client,
    database: &str,
    lists_tables: bool,
) -> Result<(Vec<Probe>, Vec<String>)> {
    let views =
        look_up(client, database, "SELECT table_name, view_definition FROM information_schema.views").await?;
    let view = |(name, text): (String, String)| Probe {
        definition: Some(text),
        ..Probe::new("view", &name, database, format!("SELECT * FROM {}", quoted(&name)))
    };
    let mut probes = Vec::from_iter(
        texts(&views, "table_name").into_iter().zip(texts(&views, "view_definition")).map(view),
    );
    let rollups: Vec<Row> = client
        .json(client.request(Method::GET, "/api/v3/configure/rollup").query(&[("db", database)]))
        .await?;
    if !lists_tables && rollups.is_empty() {
        return Ok((probes, Vec::new()));
    }
    let sql = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'iox' AND table_type = 'BASE TABLE'";
    let tables =
        shuffled(texts(&look_up(client, database, &format!("{sql} LIMIT 50000")).await?, "table_name"));
    for rollup in &rollups {
        probes.extend(about_rollup(client, database, rollup, &tables).await?);
    }
    probes.push(Probe::new("schema", database, database, sql.into()));
    Ok((probes, if lists_tables { tables } else { Vec::new() }))
}

struct Columns {
    tags: Vec<String>,
    /// In random order, each with whether it is a number.
    fields: Vec<(String, bool)>,
    has_time: bool,
}

async fn columns(client: &Client, database: &str, table: &str) -> Result<Columns> {
    let sql = format!(
        "SELECT column_name, column_kind, data_type {} LIMIT {MOST_COLUMNS}",
        schema_of("columns", table)
    );
    let rows = look_up(client, database, &sql).await?;
    let text = |row: &Row, name: &str| row.get(name).and_then(Value::as_str).unwrap_or_default().to_owned();
    let of = |kind| rows.iter().filter(move |it| text(it, "column_kind") == kind);
    let field = |it| {
        (quoted(&text(it, "column_name")), ["Float64", "Int64", "UInt64"].contains(&&*text(it, "data_type")))
    };
    Ok(Columns {
        tags: of("tag").map(|it| quoted(&text(it, "column_name"))).collect(),
        fields: shuffled(of("field").map(field).collect()),
        has_time: of("key").next().is_none(),
    })
}

/// Its first and last time in nanoseconds, unless it has no rows.
async fn times(client: &Client, database: &str, from: &str) -> Result<Option<[i64; 2]>> {
    let rows =
        look_up(client, database, &format!("SELECT min(time) AS first, max(time) AS last FROM {from}"))
            .await?;
    let time = |name| {
        texts(&rows, name)
            .pop()?
            .trim_end_matches('Z')
            .parse::<NaiveDateTime>()
            .ok()?
            .and_utc()
            .timestamp_nanos_opt()
    };
    Ok(time("first").zip(time("last")).map(Into::into))
}

fn moment(nanos: i64) -> String {
    stamp(DateTime::from_timestamp_nanos(nanos).naive_utc())
}

fn figures(field: &str) -> String {
    format!(
        "count({field}) AS n, min({field}) AS least, max({field}) AS most, sum({field}) AS total, avg({field}) AS mean"
    )
}

async fn about_rollup(client: &Client, database: &str, rollup: &Row, all: &[String]) -> Result<Vec<Probe>> {
    let text =
        |key: &str| rollup.get(key).and_then(Value::as_str).context("a rollup is not listed as expected");
    let (name, width) = (text("name")?, humantime::parse_duration(text("every")?)?.as_nanos() as i64);
    let own: Option<Vec<String>> = serde_json::from_value(rollup.get("tables").cloned().unwrap_or_default())?;
    let (mut probes, mut taken) = (Vec::new(), 0);
    for table in own.as_deref().unwrap_or(all).iter().take(MOST_FIELDS) {
        let (Columns { tags, fields, .. }, from) =
            (columns(client, database, table).await?, format!("{}.{}", quoted(name), quoted(table)));
        let Some((field, is_number)) =
            fields.iter().max_by_key(|it| it.1).filter(|_| taken < TABLES_PER_ROLLUP)
        else {
            continue;
        };
        let Some([_, last]) = times(client, database, &from).await? else { continue };
        let start = moment((last.div_euclid(width) - BUCKETS).max(i64::MIN / width) * width);
        let what = if *is_number { figures(field) } else { format!("count({field}) AS n") };
        for group in [format!("date_bin(interval '{} seconds', time)", width / 1_000_000_000)]
            .iter()
            .chain(tags.first())
        {
            let sql =
                format!("SELECT {group} AS \"group\", {what} FROM {from} WHERE time >= {start} GROUP BY 1");
            probes.push(Probe { floats: Floats::Figures, ..Probe::new("rollup", name, database, sql) });
        }
        taken += 1;
    }
    Ok(probes)
}

/// The widest range at one end of a table that has few rows, or else a second of it.
async fn span(
    client: &Client,
    database: &str,
    from: &str,
    [first, last]: [i64; 2],
    is_newest: bool,
) -> Result<[i64; 2]> {
    let (mut width, mut best) = (1_000_000_000_i64, None);
    loop {
        let range = match is_newest {
            true => [last.saturating_sub(width).max(first), last],
            false => [first, first.saturating_add(width).min(last)],
        };
        let counted =
            look_up(client, database, &format!("SELECT count(*) AS n FROM {from} {}", within(range))).await?;
        if counted.first().and_then(|it| it.get("n")?.as_u64()).is_none_or(|it| it > MOST_ROWS) {
            return Ok(best.unwrap_or(range));
        } else if range == [first, last] || width == i64::MAX {
            return Ok(range);
        }
        (width, best) = (width.saturating_mul(WIDENING), Some(range));
    }
}

fn within([first, last]: [i64; 2]) -> String {
    format!("WHERE time >= {} AND time <= {}", moment(first), moment(last))
}

async fn about_table(client: &Client, database: &str, table: &str) -> Result<Vec<Probe>> {
    let (columns, from) = (columns(client, database, table).await?, quoted(table));
    let probe = |sql, floats| Probe { floats, ..Probe::new("table", table, database, sql) };
    let mut probes = vec![probe(schema_query(table), Floats::Exact)];
    if !columns.has_time {
        probes.push(probe(format!("SELECT * FROM {from}"), Floats::Exact));
        return Ok(probes);
    }
    let Some(all) = times(client, database, &from).await? else { return Ok(probes) };
    let newest = span(client, database, &from, all, true).await?;
    let oldest = if newest == all { None } else { Some(span(client, database, &from, all, false).await?) };
    for range in [newest].into_iter().chain(oldest) {
        probes.extend(
            queries(&columns, &format!("{from} {}", within(range)))
                .into_iter()
                .map(|(sql, floats)| probe(sql, floats)),
        );
    }
    Ok(probes)
}

pub fn schema_query(table: &str) -> String {
    format!("SELECT column_name, column_kind, data_type, unit, description {}", schema_of("columns", table))
}

/// The same for a table whose columns are known.
pub fn queries_of(tags: &[&str], numbers: &[&str], from: &str) -> Vec<(String, Floats)> {
    let of = |number: &&str| Columns {
        tags: tags.iter().map(|it| quoted(it)).collect(),
        fields: vec![(quoted(number), true)],
        has_time: true,
    };
    numbers.iter().flat_map(|it| queries(&of(it), from).into_iter().skip(1)).collect()
}

/// First the rows, and then figures by tag, by time and by series.
fn queries(Columns { tags, fields, .. }: &Columns, from: &str) -> Vec<(String, Floats)> {
    let read = tags.iter().chain(fields.iter().take(MOST_FIELDS).map(|it| &it.0));
    let mut all = vec![(
        format!("SELECT time{} FROM {from}", String::from_iter(read.map(|it| format!(", {it}")))),
        Floats::Exact,
    )];
    for (field, _) in fields.iter().filter(|it| it.1).take(AGGREGATED_FIELDS) {
        let (figures, tag) = (figures(field), tags.first().map_or("'all'", String::as_str));
        let more = format!(
            "stddev({field}) AS deviation, median({field}) AS middle, count(DISTINCT {field}) AS kinds"
        );
        let ends =
            format!("first_value({field} ORDER BY time) AS first, last_value({field} ORDER BY time) AS last");
        let series = if tags.is_empty() { "'all'".into() } else { tags.join(", ") };
        let sql = [
            format!("SELECT {figures} FROM {from}"),
            format!("SELECT {tag} AS \"group\", {figures}, {more} FROM {from} GROUP BY 1"),
            format!("SELECT date_bin(interval '1 minute', time) AS minute, {figures} FROM {from} GROUP BY 1"),
            format!("SELECT {series}, {ends} FROM {from} GROUP BY {series}"),
        ];
        all.extend(sql.map(|sql| (sql, Floats::Figures)));
    }
    all
}

#[test]
fn a_file_of_queries_is_refused_by_its_line() {
    let read = |text: &str| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        from_file(file.path()).map(|it| it.len()).map_err(|it| it.to_string())
    };
    let good = r#"{"name": "n", "db": "d", "q": "SELECT 1"}"#;
    assert_eq!(read(&format!("\u{feff}{good}\r\n\n{good}")), Ok(2));
    for bad in ["SELECT 1", r#"{"name": "n"}"#, &good.replace("SELECT 1", "/* old */ drop table t")] {
        assert!(read(&format!("{good}\n{bad}")).unwrap_err().starts_with("line 2 of"), "{bad}");
    }
}
