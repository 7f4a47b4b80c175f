//! The utility's final audit: for every sender, the number of its lines and the sum of each field.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};

use super::Supply;
use crate::answer::{Total, compare, row};
use crate::client::{Row, rows};
use crate::mix::{Run, background};

/// Every part of a run reads a whole fleet at once. A node allows a query this long.
const PATIENCE: Duration = Duration::from_secs(120);

impl Run {
    /// Audits one region of a fleet, and returns the number of points found.
    pub(in crate::mix) async fn audit_region(
        self: Arc<Self>,
        supply: Arc<Supply>,
        region: usize,
    ) -> Result<u64> {
        let (table, fields) = (supply.data.kind.name, supply.data.fields.len() as u64);
        let sums: String = supply.data.fields.iter().map(|it| format!(", sum({0}) AS {0}", it.0)).collect();
        let sql = format!(
            "SELECT feeder, count(*) AS lines{sums} FROM {table} WHERE region = 'r{region:02}' \
             GROUP BY feeder ORDER BY feeder"
        );
        let totals = move || supply.senders_in(region).map(|sender| supply.totals(sender)).unzip();
        let (expected, lines): (Vec<_>, Vec<_>) = background::run(totals).await;
        let verdict = async {
            compare(
                &rows(&self.nodes.query_within(PATIENCE, self.nodes.pick(), table, &sql).await?)?,
                &expected,
            )
        };
        verdict.await.with_context(|| format!("region {region} of {table}"))?;
        Ok(lines.iter().sum::<u64>() * fields)
    }
}

impl Supply {
    /// The row that the audit should get for a sender, and the number of its lines.
    fn totals(&self, sender: usize) -> (Row, u64) {
        let (data, mut totals) = (&self.data, vec![Total::default(); self.data.fields.len()]);
        for device in self.devices_of(sender) {
            for sample in data.history(device).chain(self.replayed(device)).chain(self.acknowledged(device)) {
                totals
                    .iter_mut()
                    .enumerate()
                    .for_each(|(field, it)| it.add(data.number(device, sample, field)));
            }
        }
        let lines = totals[0].count;
        let sums = data.fields.iter().zip(totals).map(|((name, _), total)| (name.as_str(), total.sum.into()));
        (
            row([("feeder", format!("f{sender:05}").into()), ("lines", lines.into())]
                .into_iter()
                .chain(sums)),
            lines,
        )
    }
}
