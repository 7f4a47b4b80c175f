//! The four queries of the comparison, one at a time on an idle server.
//!
//! SQL answers are checked value by value. PromQL aligns its windows differently, so its answers only have
//! to hold the right number of series.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::RequestBuilder;
use tokio::time::Instant;

use super::target::{Dialect, Target};
use crate::answer::{Total, compare, row, time_text};
use crate::client::{QUERY_TIMEOUT, Row, rows, send};
use crate::data::{PEER_FIELDS, PEER_INTERVAL_SECONDS, PeerData, Rng, SECOND};
use crate::mix::Latency;

/// The queries run on the data set of this many tables.
pub(super) const TABLES: usize = 10;
const REPEATS: usize = 21;
/// A database that takes seconds for each is asked fewer times.
const TIME_PER_KIND: Duration = Duration::from_secs(8);
const KINDS: [(&str, Kind); 4] = [
    ("latest reading of a device", Kind::Latest),
    ("one field of one device", Kind::OneField),
    ("average per minute, one table", Kind::Average(1)),
    ("average per minute, all tables", Kind::Average(TABLES)),
];

#[derive(Clone, Copy)]
enum Kind {
    Latest,
    OneField,
    /// The average per minute over this many tables.
    Average(usize),
}

struct Query<'a> {
    data: &'a PeerData,
    samples: usize,
    kind: Kind,
    device: usize,
    field: usize,
}

/// The median time of each kind, in milliseconds. Every query is about another device or field. Every database
/// gets the same queries of the same data, and each `round` has new ones, which no cache has seen.
pub(super) async fn time_all(
    target: &Arc<Target>,
    data: &Arc<PeerData>,
    samples: usize,
    round: u64,
) -> Result<Vec<(&'static str, f64)>> {
    let (target, data) = (target.clone(), data.clone());
    // On the main thread, each request would also wait for two hand-overs to the thread with its connection.
    tokio::spawn(async move { ask_and_check(&target, &data, samples, round).await }).await?
}

/// Answers are checked only at the end. That takes seconds, in which fresh data would settle.
async fn ask_and_check(
    target: &Target,
    data: &PeerData,
    samples: usize,
    round: u64,
) -> Result<Vec<(&'static str, f64)>> {
    let (mut medians, mut answers, mut rng) = (Vec::new(), Vec::new(), Rng::new(data.origin as u64, round));
    for (name, kind) in KINDS {
        let (mut latency, began) = (Latency::default(), Instant::now());
        let picks = [(); REPEATS].map(|()| (rng.below(data.tables.len()), rng.below(PEER_FIELDS)));
        for (device, field) in picks.into_iter().take_while(|_| began.elapsed() < TIME_PER_KIND) {
            let query = Query { data, samples, kind, device, field };
            let (request, start) = (query.request(target), Instant::now());
            answers.push((query, send(request.timeout(QUERY_TIMEOUT), 200).await.context(name)?));
            latency.record(start.elapsed());
        }
        medians.push((name, latency.millis(0.5)));
    }
    medians.push(("/health, for comparison", floor(target).await?));
    for (query, answer) in answers {
        match target.dialect {
            Dialect::Sql => query.check_sql(&answer).with_context(|| query.sql())?,
            Dialect::PromQl => query.check_promql(&answer).with_context(|| query.promql().0)?,
        }
    }
    Ok(medians)
}

/// What a request takes that asks the database for nothing.
async fn floor(target: &Target) -> Result<f64> {
    let mut latency = Latency::default();
    for _ in 0..REPEATS {
        let (request, start) = (target.nodes.get(target.nodes.pick(), "/health"), Instant::now());
        send(request.timeout(QUERY_TIMEOUT), 200).await?;
        latency.record(start.elapsed());
    }
    Ok(latency.millis(0.5))
}

impl Query<'_> {
    fn request(&self, target: &Target) -> RequestBuilder {
        let node = target.nodes.pick();
        match target.dialect {
            Dialect::Sql => {
                let body = serde_json::json!({ "db": target.database, "q": self.sql(), "format": "json" });
                target.nodes.post(node, "/api/v3/query_sql").json(&body)
            }
            Dialect::PromQl => {
                let ((query, start, step), end) = (self.promql(), self.second(self.samples - 1));
                let request = target.nodes.get(node, "/api/v1/query_range").query(&[("query", &query)]);
                request.query(&[("start", start), ("end", end), ("step", step), ("nocache", 1)])
            }
        }
    }

    fn sql(&self) -> String {
        let (device, table, field) =
            (self.device, self.data.tables[self.device], &self.data.field_names[self.field]);
        match self.kind {
            Kind::Latest => {
                format!("SELECT * FROM t{table} WHERE device = 'd{device}' ORDER BY time DESC LIMIT 1")
            }
            Kind::OneField => {
                format!("SELECT time, {field} FROM t{table} WHERE device = 'd{device}' ORDER BY time")
            }
            Kind::Average(tables) => {
                let parts: Vec<_> =
                    (0..tables).map(|table| format!("SELECT time, {field} FROM t{table}")).collect();
                let from = if tables == 1 { "t0".into() } else { format!("({})", parts.join(" UNION ALL ")) };
                format!(
                    "SELECT date_bin(interval '1 minute', time) AS time, avg({field}) AS mean FROM {from} GROUP BY 1 ORDER BY 1"
                )
            }
        }
    }

    fn check_sql(&self, answer: &[u8]) -> Result<()> {
        let mut actual = rows(answer)?;
        for tag in ["device", "model", "region", "site"] {
            actual.iter_mut().for_each(|row| drop(row.remove(tag)));
        }
        compare(&actual, &self.expected())
    }

    fn expected(&self) -> Vec<Row> {
        let Self { data, samples, device, field, .. } = *self;
        let time = |sample: usize| ("time", time_text(self.second(sample) * SECOND).into());
        match self.kind {
            Kind::Latest => {
                let last = |field| data.readings(device, field).nth(samples - 1).into();
                let fields =
                    data.field_names.iter().enumerate().map(|(field, name)| (name.as_str(), last(field)));
                vec![row(fields.chain([time(samples - 1)]))]
            }
            Kind::OneField => {
                let to_row =
                    |(n, value): (usize, f64)| row([time(n), (&data.field_names[field], value.into())]);
                data.readings(device, field).take(samples).enumerate().map(to_row).collect()
            }
            Kind::Average(tables) => {
                let per_minute = (60 / PEER_INTERVAL_SECONDS) as usize;
                let mut minutes = vec![Total::default(); samples.div_ceil(per_minute)];
                for device in (0..data.tables.len()).filter(|&device| data.tables[device] < tables) {
                    let readings = data.readings(device, field).take(samples).enumerate();
                    readings.for_each(|(sample, value)| minutes[sample / per_minute].add(value));
                }
                minutes
                    .iter()
                    .enumerate()
                    .map(|(n, total)| row([time(n * per_minute), ("mean", total.average())]))
                    .collect()
            }
        }
    }

    /// The expression, its first second and its step.
    fn promql(&self) -> (String, i64, i64) {
        let (device, table, field) =
            (self.device, self.data.tables[self.device], &self.data.field_names[self.field]);
        let (first, last) = (self.second(0), self.second(self.samples - 1));
        match self.kind {
            Kind::Latest => (format!("{{device=\"d{device}\"}}"), last, PEER_INTERVAL_SECONDS),
            Kind::OneField => {
                (format!("t{table}_{field}{{device=\"d{device}\"}}"), first, PEER_INTERVAL_SECONDS)
            }
            Kind::Average(1) => (format!("avg(avg_over_time(t0_{field}[1m]))"), first, 60),
            Kind::Average(_) => {
                (format!("avg(avg_over_time({{__name__=~\"t[0-9]_{field}\"}}[1m]))"), first, 60)
            }
        }
    }

    fn check_promql(&self, answer: &[u8]) -> Result<()> {
        let answer: serde_json::Value = serde_json::from_slice(answer)?;
        let found = answer["data"]["result"].as_array().map_or(0, Vec::len);
        let series = if matches!(self.kind, Kind::Latest) { PEER_FIELDS } else { 1 };
        ensure!(found == series, "{found} series came, not {series}");
        Ok(())
    }

    fn second(&self, sample: usize) -> i64 {
        self.data.origin + sample as i64 * PEER_INTERVAL_SECONDS
    }
}
