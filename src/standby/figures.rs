//! Whether the primary has the figures that the old site's rollups keep of erased rows.
//!
//! Nothing records which times the stranded writes touched, once their rows are erased. So each bucket of each series and field
//! is compared. One that the primary has changed since cannot be told from one that it lacks, and counts as that.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Context, Result, bail};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use windlass_server::api::sites::StrandedFigures;
use windlass_statements::quoted;

use super::rest::query;
use crate::client::{Client, reason};

/// One answer has about so many rows at most, each with the figures of so many fields.
const BUCKETS_AT_ONCE: i64 = 10_000;
const FIELDS_AT_ONCE: usize = 16;
/// Deviations depend on the order of adding. They agree to this share of a bucket's largest value.
const DEVIATIONS_AGREE: f64 = 1e-8;

type Row = Map<String, Value>;

#[derive(Deserialize)]
struct Described {
    columns: Vec<Column>,
}

#[derive(Deserialize, PartialEq)]
struct Column {
    name: String,
    r#type: String,
}

/// A table at one site, or its rollup.
struct Source<'a> {
    site: &'a Client,
    database: &'a str,
    from: String,
    tags: Vec<String>,
    fields: Vec<Column>,
}

/// The first field whose figures the primary lacks, and a time from which to look. With `will_erase`, its raw rows do not count.
pub async fn first_lacking(
    old: &Client,
    primary: &Client,
    figures: &StrandedFigures,
    will_erase: bool,
) -> Result<Option<(String, i64)>> {
    let StrandedFigures { database, table, rollup, width, before, .. } = figures;
    let unreadable = || format!("the rollup {rollup} of {database} cannot be read");
    let rolled_up = format!("{}.{}", quoted(rollup), quoted(table));
    let own = Source::of(old, figures, rolled_up.clone()).await?;
    let mut others = vec![Source::of(primary, figures, rolled_up).await?];
    if !will_erase {
        others.push(Source::of(primary, figures, quoted(table)).await?);
    }
    if own.fields.is_empty() {
        return Ok(None);
    }
    let buckets = (BUCKETS_AT_ONCE / own.count_series().await?.with_context(unreadable)?.max(1)).max(1);
    let start_of = |time: i64| time.saturating_sub(time.rem_euclid(*width));
    let (mut from, last) = (i64::MIN, start_of(before - 1));
    while from <= last
        && let Some(first) = own.first_time(from).await?.with_context(unreadable)?
        && first < *before
    {
        let start = start_of(first);
        from = match start < last {
            true => start.saturating_add(width.saturating_mul(buckets)).min(last),
            false => last + width,
        };
        // A site that has sealed the last bucket can give only the whole of it.
        let ends = if from > *before { vec![*before, from] } else { vec![from] };
        for first_field in (0..own.fields.len()).step_by(FIELDS_AT_ONCE) {
            let fields = first_field..own.fields.len().min(first_field + FIELDS_AT_ONCE);
            let mut lacking = None;
            for (other, &end) in others.iter().flat_map(|other| ends.iter().map(move |end| (other, end))) {
                lacking = own.lacking_at(other, fields.clone(), *width, start..end).await?;
                if lacking.is_none() {
                    break;
                }
            }
            if lacking.is_some() {
                return Ok(lacking);
            }
        }
    }
    Ok(None)
}

impl<'a> Source<'a> {
    /// It has no columns if the site lacks the table.
    async fn of(site: &'a Client, figures: &'a StrandedFigures, from: String) -> Result<Self> {
        let StrandedFigures { database, table, .. } = figures;
        let request = site.request(Method::GET, "/api/v3/configure/table");
        let described =
            answer::<Vec<Described>>(request.query(&[("db", database), ("table", table)])).await?;
        let columns = described.into_iter().flatten().flat_map(|it| it.columns);
        let (tags, fields): (Vec<_>, _) = columns.partition(|it| it.r#type == "tag");
        Ok(Self { site, database, from, tags: tags.into_iter().map(|it| it.name).collect(), fields })
    }

    async fn rows(&self, sql: &str) -> Result<Option<Vec<Row>>> {
        answer(query(self.site, self.database, sql, "json")).await
    }

    async fn number(&self, sql: &str) -> Result<Option<Option<i64>>> {
        Ok(self.rows(sql).await?.map(|rows| rows.first()?.get("n")?.as_i64()))
    }

    async fn count_series(&self) -> Result<Option<i64>> {
        if self.tags.is_empty() {
            return Ok(Some(1));
        }
        let tags = Vec::from_iter(self.tags.iter().map(|it| quoted(it))).join(", ");
        let sql = format!("SELECT count(*) AS n FROM (SELECT {tags} FROM {} GROUP BY {tags})", self.from);
        Ok(self.number(&sql).await?.flatten())
    }

    async fn first_time(&self, from: i64) -> Result<Option<Option<i64>>> {
        let times = if from > i64::MIN { format!("WHERE time >= {}", time(from)) } else { String::new() };
        self.number(&format!("SELECT CAST(min(time) AS BIGINT) AS n FROM {} {times}", self.from)).await
    }

    /// Its field for the one of `own` at a place. One that either site has renamed has kept its place.
    fn counterpart(&self, own: &Self, at: usize) -> Option<&Column> {
        let wanted = &own.fields[at];
        let renamed = self.fields.get(at).filter(|it| it.r#type == wanted.r#type && !own.fields.contains(it));
        self.fields.iter().find(|it| *it == wanted).or(renamed)
    }

    /// The buckets of the series that have no other tags than `tags`, by their starts and those tags' values.
    async fn buckets<'f>(
        &self,
        tags: &[String],
        fields: impl Iterator<Item = (usize, &'f Column)>,
        width: i64,
        times: &Range<i64>,
    ) -> Result<Option<HashMap<String, Row>>> {
        let bucket = format!("date_bin(interval '{} seconds', time)", width / 1_000_000_000);
        let (mut keys, mut shown) =
            (vec![bucket.clone()], vec![format!("CAST({bucket} AS BIGINT) AS start")]);
        let mut conditions = vec![format!("time >= {} AND time < {}", time(times.start), time(times.end))];
        for tag in &self.tags {
            match tags.iter().position(|it| it == tag) {
                Some(at) => {
                    keys.push(quoted(tag));
                    shown.push(format!("{} AS tag_{at}", quoted(tag)));
                }
                None => conditions.push(format!("{} IS NULL", quoted(tag))),
            }
        }
        for (at, field) in fields {
            shown.extend(figures_of(field).into_iter().map(|(name, call)| format!("{call} AS {name}_{at}")));
        }
        let (shown, conditions, keys) = (shown.join(", "), conditions.join(" AND "), keys.join(", "));
        let sql = format!("SELECT {shown} FROM {} WHERE {conditions} GROUP BY {keys}", self.from);
        let key_of = |row: &Row| {
            let values = (0..tags.len()).map(|at| figure(row, "tag", at)).chain(row.get("start"));
            Value::from_iter(values.cloned()).to_string()
        };
        Ok(self.rows(&sql).await?.map(|rows| rows.into_iter().map(|it| (key_of(&it), it)).collect()))
    }

    /// The earliest bucket in which `other` does not have the figures of one of these fields.
    async fn lacking_at(
        &self,
        other: &Self,
        fields: Range<usize>,
        width: i64,
        times: Range<i64>,
    ) -> Result<Option<(String, i64)>> {
        let (own, theirs) = (
            fields.clone().map(|at| (at, &self.fields[at])),
            fields.clone().filter_map(|at| Some((at, other.counterpart(self, at)?))),
        );
        let (here, there) = tokio::try_join!(
            self.buckets(&self.tags, own, width, &times),
            other.buckets(&self.tags, theirs, width, &times)
        )?;
        let Some(here) = here else { return Ok(Some((self.fields[fields.start].name.clone(), times.start))) };
        let (there, none) = (there.unwrap_or_default(), Row::new());
        let lacking = here.iter().filter_map(|(key, row)| {
            let at = fields
                .clone()
                .find(|&at| !agree(&self.fields[at], at, row, there.get(key).unwrap_or(&none)))?;
            Some((row.get("start").and_then(Value::as_i64).unwrap_or(times.start), at))
        });
        Ok(lacking.min().map(|(start, at)| (self.fields[at].name.clone(), start)))
    }
}

/// What a rollup tells of one bucket by itself, each with a name.
fn figures_of(field: &Column) -> Vec<(&'static str, String)> {
    let name = quoted(&field.name);
    let mut all = vec![("count", format!("count({name})"))];
    let mut picked = vec![("first", "first_at"), ("last", "last_at")];
    if matches!(&*field.r#type, "float64" | "int64" | "uint64") {
        picked.extend([("min", "min_at"), ("max", "max_at")]);
        let total = if field.r#type == "float64" { "avg" } else { "sum" };
        all.extend([total, "stddev_pop"].map(|it| (it, format!("{it}({name})"))));
    }
    for (pick, when) in picked {
        let part = |part| format!("selector_{pick}({name}, time)['{part}']");
        all.extend([(pick, part("value")), (when, part("time"))]);
    }
    all
}

fn figure<'r>(row: &'r Row, name: &str, at: usize) -> &'r Value {
    row.get(&format!("{name}_{at}")).unwrap_or(&Value::Null)
}

/// Whether `there` has all that `here` has of a field.
fn agree(field: &Column, at: usize, here: &Row, there: &Row) -> bool {
    let size = |name| figure(here, name, at).as_f64().map_or(0.0, f64::abs);
    let is_same = |name| {
        let (here, there) = (figure(here, name, at), figure(there, name, at));
        let share = match name {
            "avg" => size("count") * f64::EPSILON,
            "stddev_pop" => DEVIATIONS_AGREE,
            _ => return here == there,
        };
        let near = |(here, there): (f64, f64)| (here - there).abs() <= share * size("min").max(size("max"));
        here == there || here.as_f64().zip(there.as_f64()).is_some_and(near)
    };
    *figure(here, "count", at) == 0 || figures_of(field).into_iter().all(|it| is_same(it.0))
}

fn time(nanos: i64) -> String {
    format!("to_timestamp_nanos({nanos})")
}

/// `None` if the site lacks that database, table or rollup, or if the rollup cannot answer.
async fn answer<T: DeserializeOwned>(request: RequestBuilder) -> Result<Option<T>> {
    let response = request.send().await?;
    match response.status() {
        StatusCode::OK => Ok(Some(response.json().await?)),
        StatusCode::BAD_REQUEST | StatusCode::NOT_FOUND => Ok(None),
        _ => bail!("the rollups cannot be compared ({}); run this again", reason(response).await.0),
    }
}
