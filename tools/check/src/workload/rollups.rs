//! A rollup must equal its raw rows at every moment, and outlive them.
//!
//! Every other database of the ledger gets one, which [`super::derived`] compares with recorded reads. So do half of the
//! rounds of [`super::erase`], which compare theirs with a model.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value as Json, json};
use windlass_load::answer::time_text;
use windlass_load::client::{QUERY_TIMEOUT, Row, send};
use windlass_load::data::SECOND;

use super::Workload;

/// Of every rollup that the checker makes.
pub(super) const NAME: &str = "summary";
/// Of a round's rollup. Its rows come in pairs that share a bucket, which its deletion cuts.
pub(super) const ROUND_SECONDS: i64 = 2;

impl Workload {
    /// Whether `database` is now known to have the rollup. Faults and the level can keep it from that.
    pub(super) async fn ensure_rollup(&self, database: &str, seconds: i64) -> bool {
        let body = json!({ "db": database, "name": NAME, "every": format!("{seconds}s") });
        let request = self.nodes.post(self.nodes.pick(), "/api/v3/configure/rollup");
        send(request.json(&body).timeout(QUERY_TIMEOUT), 200).await.is_ok()
    }
}

/// A query of the rollup of a round's table, which has had `rows` by series and second, and its answer.
pub(super) fn query_of_round(table: &str, rows: &BTreeMap<(usize, i64), Row>) -> (String, Json) {
    let fields: BTreeSet<_> = rows.values().flat_map(Row::keys).collect();
    let figures: String =
        fields.iter().map(|it| format!(", count({it}) AS n_{it}, max({it}) AS max_{it}")).collect();
    let bucket = format!("date_bin(INTERVAL '{ROUND_SECONDS} seconds', time)");
    let sql = format!(
        "SELECT series, {bucket} AS start, count(*) AS n{figures} FROM {NAME}.{table} GROUP BY 1, 2 ORDER BY 1, 2"
    );
    let mut buckets = BTreeMap::<_, Vec<&Row>>::new();
    for (&(series, time), row) in rows {
        buckets.entry((series, time - time % ROUND_SECONDS)).or_default().push(row);
    }
    let answer = buckets.into_iter().map(|((series, start), rows)| {
        let mut figures =
            json!({ "series": format!("s{series}"), "start": time_text(start * SECOND), "n": rows.len() });
        for field in &fields {
            let values = || rows.iter().filter_map(|row| row.get(*field));
            figures[format!("n_{field}")] = values().count().into();
            // A field's values are all numbers, or all one text.
            if let Some(max) = values().max_by_key(|value| value.as_i64()) {
                figures[format!("max_{field}")] = max.clone();
            }
        }
        figures
    });
    (sql, answer.collect())
}
