//! Aggregates, field filters, latest rows and rollups take paths of their own, which must merge overwrites as well.
//!
//! Such a query runs between two recorded reads of the same rows. Every write has a value of its own, so if
//! those two agree the rows did not change, and the answer follows from them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::{Value as Json, json};
use tokio::time::sleep;
use windlass_load::answer::time_text;

use super::wire::time_range;
use super::{RECENT_SLOTS, Workload, rollups};
use crate::event::{Event, LineId, Outcome};
use crate::keys::{HOT_SLOTS, Table, database_name, series_of, time_of};

const INTERVAL: Duration = Duration::from_millis(100);
const TOTALS: &str = "count(a) AS n, sum(a) AS total, min(a) AS low, max(b) AS high";
const BUCKET_NANOS: i64 = 60_000_000_000;

/// The slots in a bucket of a rollup. The first slot begins one.
const ROLLUP_SLOTS: u32 = 200;

/// The slot and value of each row, in the order of time.
type Points = Vec<(u32, LineId)>;

impl Workload {
    pub(super) async fn check_derived_queries(self: &Arc<Self>) {
        let rolled_up = Arc::new(Mutex::new(BTreeSet::new()));
        for turn in 0u64.. {
            sleep(INTERVAL).await;
            let (this, database) = (self.clone(), self.choose_database(&mut self.rng.lock()));
            self.tasks.spawn(async move { this.check_derived_query(database, false).await });
            if database % 2 != 0 || turn % 2 != 0 {
                continue;
            }
            let (this, rolled_up) = (self.clone(), rolled_up.clone());
            self.tasks.spawn(async move {
                if rolled_up.lock().contains(&database) {
                    this.check_derived_query(database, true).await;
                } else if this.ensure_rollup(&database_name(database), ROLLUP_SLOTS.into()).await {
                    rolled_up.lock().insert(database);
                }
            });
        }
    }

    async fn check_derived_query(&self, database: u8, of_rollup: bool) -> Option<()> {
        let (table, mut slots, draw) = {
            let mut rng = self.rng.lock();
            let end = self.newest_slot(database).max(HOT_SLOTS) + 1;
            // The hot slots hardly ever stand still.
            let start = end.saturating_sub(RECENT_SLOTS << rng.below(4)).max(HOT_SLOTS);
            (Table::of(database, end - 1), start..end, rng.below(usize::MAX))
        };
        if of_rollup {
            slots = slots.start.next_multiple_of(ROLLUP_SLOTS)..slots.end.next_multiple_of(ROLLUP_SLOTS);
        }
        let points = async || {
            let Outcome::Rows(rows) =
                self.read(self.call(self.nodes.pick(), true), table, slots.clone()).await
            else {
                return None;
            };
            let mut points: Points = rows.iter().filter_map(|row| Some((row.0, row.1?))).collect();
            points.sort_unstable();
            Some(points).filter(|points| !points.is_empty())
        };
        let before = points().await?;
        let source = format!("{} WHERE {}", table.name(), time_range(&slots));
        let (sql, expected) = match of_rollup {
            true => derive_from_rollup(&format!("{}.{source}", rollups::NAME), &before, draw),
            false => derive(&source, &before, draw),
        };
        let actual = match self.nodes.query(self.nodes.pick(), &database_name(table.database), &sql).await {
            Ok(body) => serde_json::from_slice(&body).unwrap_or_default(),
            Err(failure) => failure.is_final().then(|| failure.to_string().into())?,
        };
        if points().await? == before {
            self.history.record(Event::Derived { database: table.database, sql, expected, actual });
        }
        Some(())
    }
}

/// One of several queries of `source`, which holds `points`, and its answer.
fn derive(source: &str, points: &Points, draw: usize) -> (String, Json) {
    let (slot, value) = points[draw / 6 % points.len()];
    let series = series_of(slot);
    let matching = |keep: &dyn Fn(u32, LineId) -> bool| -> Points {
        points.iter().copied().filter(|&(slot, value)| keep(slot, value)).collect()
    };
    let values = |points: Points| points.iter().map(|(_, value)| json!({ "a": value })).collect();
    match draw % 6 {
        0 => (format!("SELECT {TOTALS} FROM {source}"), json!([totals(points)])),
        1 => (
            format!("SELECT {TOTALS} FROM {source} AND b <= {value}"),
            json!([totals(&matching(&|_, other| other <= value))]),
        ),
        2 => (
            format!("SELECT series AS k, {TOTALS} FROM {source} GROUP BY 1 ORDER BY 1"),
            grouped(points, series_of),
        ),
        3 => (
            format!(
                "SELECT date_bin(INTERVAL '1 minute', time) AS k, {TOTALS} FROM {source} GROUP BY 1 ORDER BY 1"
            ),
            grouped(points, |slot| time_text(time_of(slot) - time_of(slot) % BUCKET_NANOS)),
        ),
        4 => (
            format!("SELECT a FROM {source} AND b <= {value} ORDER BY time"),
            values(matching(&|_, other| other <= value)),
        ),
        _ => (
            format!("SELECT a FROM {source} AND series = '{series}' ORDER BY time DESC LIMIT 1"),
            values(matching(&|slot, _| series_of(slot) == series).pop().into_iter().collect()),
        ),
    }
}

/// As [`derive`], of the queries that a rollup answers.
fn derive_from_rollup(source: &str, points: &Points, draw: usize) -> (String, Json) {
    let bucket = format!("date_bin(INTERVAL '{ROLLUP_SLOTS} seconds', time)");
    match draw % 3 {
        0 => derive(source, points, 0),
        1 => derive(source, points, 2),
        _ => (
            format!("SELECT {bucket} AS k, {TOTALS} FROM {source} GROUP BY 1 ORDER BY 1"),
            grouped(points, |slot| time_text(time_of(slot - slot % ROLLUP_SLOTS))),
        ),
    }
}

fn totals(points: &Points) -> Json {
    let values = || points.iter().map(|(_, value)| *value);
    json!({ "n": points.len(), "total": values().sum::<u64>(), "low": values().min(), "high": values().max() })
}

fn grouped(points: &Points, key: impl Fn(u32) -> String) -> Json {
    let mut groups = BTreeMap::<String, Points>::new();
    points.iter().for_each(|point| groups.entry(key(point.0)).or_default().push(*point));
    let row = |(key, points): (String, Points)| {
        let mut row = totals(&points);
        row["k"] = key.into();
        row
    };
    groups.into_iter().map(row).collect()
}
