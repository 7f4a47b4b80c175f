//! More load than the cluster can take.

use anyhow::Result;

use super::Stress;
use super::agents::Layout;

impl Stress {
    pub(super) async fn overload(&mut self) -> Result<()> {
        let (agents, probe) = (self.agents("overload", Layout::Uneven), self.probe().await?);
        let (capacity, duration) = (self.capacity(&agents).await?, self.args.duration);
        for times in self.args.times.clone() {
            let load = async { tokio::join!(agents.offer(times * capacity, duration), probe.run(duration)) };
            let (goodput, (offered, small)) = self.goodput(&agents, load).await?;
            self.show(&[("agents", &offered), ("writes", &small.writes), ("queries", &small.queries)]);
            let (seen, writes, queries) =
                (offered.during(..), small.writes.during(..), small.queries.during(..));
            let attempts = seen.latency.count() as f64 + seen.failures();
            let sent = attempts * agents.batch_points() as f64 / duration.as_secs_f64();
            let (figures, name) = (&mut self.figures, |name| format!("at {times} times: {name}"));
            figures.note(name("sent with resends, times the capacity"), sent / capacity);
            figures.at_least(
                name("goodput, % of capacity"),
                100.0 * goodput / capacity,
                if times > 3.0 { 75.0 } else { 85.0 },
            );
            figures.note(name("503s"), seen.refusals.count() as f64);
            figures.note(name("time to a 503, p50 ms"), seen.refusals.millis(0.5));
            figures.note(name("time to a 503, p99 ms"), seen.refusals.millis(0.99));
            figures.at_most(name("attempts that timed out or got 504"), seen.lost as f64, 0.0);
            figures.note(name("a small tenant's writes, p99 ms"), writes.latency.millis(0.99));
            figures.note(name("its queries, p99 ms"), queries.latency.millis(0.99));
            figures.at_most(name("its failed requests"), writes.failures() + queries.failures(), 0.0);
        }
        Ok(())
    }
}
