//! The four queries of the comparison, one at a time on an idle server.
//!
//! SQL answers are checked value by value. PromQL aligns its windows differently, so its answers only have
//! to hold the right number of series.

use anyhow::{Context, Result, ensure};
use tokio::time::Instant;

use super::target::{Dialect, Target};
use crate::answer::{Total, compare, row, time_text};
use crate::client::{QUERY_TIMEOUT, Row, rows, send};
use crate::data::{PEER_FIELDS, PEER_INTERVAL_SECONDS, PeerData, Rng, SECOND};
use crate::mix::Latency;

/// The queries run on the data set of this many tables.
pub(super) const TABLES: usize = 10;
const REPEATS: usize = 21;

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

/// The median time of each kind, in milliseconds. Every query is about another device or field.
pub(super) async fn time_all(
    target: &Target,
    data: &PeerData,
    samples: usize,
) -> Result<Vec<(&'static str, f64)>> {
    let kinds = [
        ("latest reading of a device", Kind::Latest),
        ("one field of one device", Kind::OneField),
        ("average per minute, one table", Kind::Average(1)),
        ("average per minute, all tables", Kind::Average(TABLES)),
    ];
    let (mut medians, mut rng) = (Vec::new(), Rng::new(crate::mix::unix_now().as_secs(), 0));
    for (name, kind) in kinds {
        let mut latency = Latency::default();
        for _ in 0..REPEATS {
            let (device, field) = (rng.below(data.tables.len()), rng.below(PEER_FIELDS));
            let query = Query { data, samples, kind, device, field };
            let timed = match target.dialect {
                Dialect::Sql => query.ask_sql(target, &mut latency).await,
                Dialect::PromQl => query.ask_promql(target, &mut latency).await,
            };
            timed.context(name)?;
        }
        medians.push((name, latency.millis(0.5)));
    }
    Ok(medians)
}

impl Query<'_> {
    async fn ask_sql(&self, target: &Target, latency: &mut Latency) -> Result<()> {
        let (device, table, field) =
            (self.device, self.data.tables[self.device], &self.data.field_names[self.field]);
        let sql = match self.kind {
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
        };
        let start = Instant::now();
        let result = target.nodes.query(target.nodes.pick(), &target.database, &sql).await?;
        latency.record(start.elapsed());
        let mut actual = rows(&result)?;
        for tag in ["device", "model", "region", "site"] {
            actual.iter_mut().for_each(|row| drop(row.remove(tag)));
        }
        compare(&actual, &self.expected()).context(sql)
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

    async fn ask_promql(&self, target: &Target, latency: &mut Latency) -> Result<()> {
        let (device, table, field) =
            (self.device, self.data.tables[self.device], &self.data.field_names[self.field]);
        let (first, last) = (self.second(0), self.second(self.samples - 1));
        let (query, from, step, series) = match self.kind {
            Kind::Latest => (format!("{{device=\"d{device}\"}}"), last, PEER_INTERVAL_SECONDS, PEER_FIELDS),
            Kind::OneField => {
                (format!("t{table}_{field}{{device=\"d{device}\"}}"), first, PEER_INTERVAL_SECONDS, 1)
            }
            Kind::Average(1) => (format!("avg(avg_over_time(t0_{field}[1m]))"), first, 60, 1),
            Kind::Average(_) => {
                (format!("avg(avg_over_time({{__name__=~\"t[0-9]_{field}\"}}[1m]))"), first, 60, 1)
            }
        };
        let request =
            target.nodes.get(0, "/api/v1/query_range").query(&[("query", &query)]).timeout(QUERY_TIMEOUT);
        let request = request.query(&[("start", from), ("end", last), ("step", step), ("nocache", 1)]);
        let start = Instant::now();
        let result = send(request, 200).await?;
        latency.record(start.elapsed());
        let result: serde_json::Value = serde_json::from_slice(&result)?;
        let found = result["data"]["result"].as_array().map_or(0, Vec::len);
        ensure!(found == series, "{query} gave {found} series, not {series}");
        Ok(())
    }

    fn second(&self, sample: usize) -> i64 {
        self.data.origin + sample as i64 * PEER_INTERVAL_SECONDS
    }
}
