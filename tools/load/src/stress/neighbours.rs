//! A small tenant beside a noisy one.

use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Stress;
use super::agents::{Agents, Layout};
use super::probe::{Probe, Probed};
use super::timeline::Timeline;

/// What the heavy queries read.
const HEAVY_POINTS: u64 = 50_000_000;
const HEAVY_AGENTS: usize = 100;
/// One that owners answer, and one that needs every row at the node that was asked.
const HEAVY_QUERIES: [&str; 2] = [
    "SELECT device, avg(sensor_00), max(sensor_01), min(sensor_02) FROM t0 WHERE sensor_03 > 1 GROUP BY device",
    "SELECT site, stddev(sensor_00 * sensor_01), corr(sensor_02, sensor_03) FROM t0 GROUP BY site",
];

impl Stress {
    pub(super) async fn backfill(&mut self) -> Result<()> {
        let (connections, duration) = (self.args.clients.unwrap_or(1000), self.args.duration);
        let flood =
            Agents::new(self.nodes.clone(), "backfill", Layout::Backfill, connections, self.args.impatient);
        flood.introduce().await?;
        let (probe, calm) = self.calm().await?;
        let load = async { tokio::join!(flood.saturate(connections, duration), probe.run(duration)) };
        let (goodput, (flooded, beside)) = self.goodput(&flood, load).await?;
        self.show(&[("backfill", &flooded), ("writes", &beside.writes), ("queries", &beside.queries)]);
        self.figures.note("the backfill, million points a second", goodput / 1e6);
        self.figures.note("its failed attempts", flooded.during(..).failures());
        self.compare(&calm, &beside);
        Ok(())
    }

    pub(super) async fn heavy_queries(&mut self) -> Result<()> {
        let data = Agents::new(self.nodes.clone(), "heavy", Layout::OneTable, HEAVY_AGENTS, false);
        data.introduce().await?;
        while data.points() < HEAVY_POINTS {
            data.saturate(8, Duration::from_secs(1)).await;
        }
        crate::local::flush(&self.nodes).await?;
        let (probe, calm) = self.calm().await?;
        let (heavy, mut askers) = (Timeline::begin(), JoinSet::new());
        for sql in HEAVY_QUERIES.into_iter().cycle().take(self.args.clients.unwrap_or(600)) {
            let (nodes, data, heavy) = (self.nodes.clone(), data.clone(), heavy.clone());
            askers.spawn(async move {
                loop {
                    let sent = Instant::now();
                    match nodes.query(nodes.pick(), data.first_table().0, sql).await {
                        Ok(_) => heavy.succeeded(sent),
                        Err(failure) => {
                            heavy.failed(sent, &failure);
                            sleep(failure.retry_after.unwrap_or(Duration::from_millis(100))).await;
                        }
                    }
                }
            });
        }
        let beside = probe.run(self.args.duration).await;
        askers.shutdown().await;
        self.show(&[("heavy", &heavy), ("writes", &beside.writes), ("queries", &beside.queries)]);
        self.figures.note("heavy queries answered", heavy.during(..).latency.count() as f64);
        self.figures.note("heavy queries that failed", heavy.during(..).failures());
        self.compare(&calm, &beside);
        Ok(())
    }

    async fn calm(&self) -> Result<(Probe, Probed)> {
        let probe = self.probe().await?;
        probe.run(Duration::from_secs(1)).await;
        let calm = probe.run(self.args.duration / 2).await;
        Ok((probe, calm))
    }

    fn compare(&mut self, calm: &Probed, beside: &Probed) {
        for (kind, calm, beside) in
            [("writes", &calm.writes, &beside.writes), ("queries", &calm.queries, &beside.queries)]
        {
            let (calm, beside) = (calm.during(..).latency.millis(0.99), beside.during(..));
            let name = |name| format!("the small tenant's {kind}: {name}");
            self.figures.note(name("calm p99, ms"), calm);
            self.figures.note(name("p50 beside the other, ms"), beside.latency.millis(0.5));
            self.figures.note(name("p99 beside the other, ms"), beside.latency.millis(0.99));
            self.figures.at_most(name("times calm"), beside.latency.millis(0.99) / calm, 2.0);
            self.figures.at_most(name("failed"), beside.failures(), 0.0);
        }
    }
}
