//! Load that comes all at once: a backlog after an outage, and a step.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep};
use windlass_harness::Role;

use super::Stress;
use super::agents::Layout;

/// The share of the capacity that agents make before, during and after an outage.
const STEADY_SHARE: f64 = 0.3;
/// A step goes from a tenth of this share of the capacity to all of it.
const STEP_SHARE: f64 = 0.6;
const BEFORE: Duration = Duration::from_secs(5);
const CALM_WITHIN_SECONDS: f64 = 5.0;

impl Stress {
    pub(super) async fn outage(&mut self) -> Result<()> {
        let cluster = self.cluster.clone().context("an outage needs a cluster on this machine")?;
        let (agents, probe) = (self.agents("outage", Layout::Uneven), self.probe().await?);
        let rate = STEADY_SHARE * self.capacity(&agents).await?;
        let (capacity, back, stores) =
            (rate / STEADY_SHARE, BEFORE + self.args.outage, cluster.names(Role::Store));
        let (total, began, before) =
            (back + self.args.duration.max(self.args.outage), Instant::now(), agents.points());
        let owed = || rate * began.elapsed().as_secs_f64() - (agents.points() - before) as f64;
        let operate = async {
            sleep(BEFORE).await;
            stores.iter().try_for_each(|store| cluster.pause(store))?;
            sleep(self.args.outage).await;
            stores.iter().try_for_each(|store| cluster.resume(store))?;
            let (resumed, points, backlog) = (Instant::now(), agents.points(), owed());
            // The last of it waits for `Retry-After`, and not for the cluster.
            while owed() > backlog / 10.0 && began.elapsed() < total {
                sleep(Duration::from_millis(100)).await;
            }
            anyhow::Ok(((agents.points() - points) as f64, resumed.elapsed().as_secs_f64()))
        };
        let (offered, small, drained) = tokio::join!(agents.offer(rate, total), probe.run(total), operate);
        let (points, seconds) = drained?;
        self.show(&[("agents", &offered), ("writes", &small.writes), ("queries", &small.queries)]);
        agents.audit().await?;
        let figures = &mut self.figures;
        figures.note("seconds to drain nine tenths of the backlog", seconds);
        figures.at_least("saved meanwhile, % of capacity", 100.0 * points / seconds / capacity, 85.0);
        let later = small.writes.during(back + Duration::from_secs_f64(CALM_WITHIN_SECONDS)..);
        figures.note("a database with no backlog: p99 from 5 s on, ms", later.latency.millis(0.99));
        figures.note("seconds until its writes no longer fail", small.writes.calm_after(back, f64::INFINITY));
        figures.at_most(
            "seconds until they meet the gate",
            small.writes.calm_after(back, self.args.gate),
            CALM_WITHIN_SECONDS,
        );
        Ok(())
    }

    pub(super) async fn step(&mut self, layout: Layout) -> Result<()> {
        // On databases of its own, so that those of the step have not been split beforehand.
        let high = STEP_SHARE * self.capacity(&self.agents("capacity", layout)).await?;
        let agents = self.agents("step", layout);
        agents.introduce().await?;
        let calm = agents.offer(high / 10.0, self.args.duration / 2).await.during(..);
        let (goodput, after) = self.goodput(&agents, agents.offer(high, self.args.duration)).await?;
        self.show(&[("agents", &after)]);
        let (figures, all) = (&mut self.figures, after.during(..));
        figures.note("p99 before the step, ms", calm.latency.millis(0.99));
        figures.note("offered after it, million points a second", high / 1e6);
        figures.note("goodput, % of that", 100.0 * goodput / high);
        figures.note("slowest acknowledgement, ms", all.latency.millis(1.0));
        let later = after.during(Duration::from_secs_f64(CALM_WITHIN_SECONDS)..);
        figures.note("p99 from 5 s on, ms", later.latency.millis(0.99));
        figures.at_most("failed attempts", all.failures(), 0.0);
        figures.at_most(
            "seconds until the gate is met",
            after.calm_after(Duration::ZERO, self.args.gate),
            CALM_WITHIN_SECONDS,
        );
        Ok(())
    }
}
