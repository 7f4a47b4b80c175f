//! What a cluster does when it is pushed: by overload, a noisy tenant, a resent backlog or a step in load.
//!
//! Each scenario first measures the cluster at ease, and gives its figures as ratios to that. Points count only
//! once they are acknowledged, flushed, and found again by a query.

mod agents;
mod figures;
mod neighbours;
mod overload;
mod probe;
mod surges;
mod timeline;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use windlass_harness::Cluster;

use self::agents::{Agents, Layout};
pub use self::figures::Figures;
pub use self::probe::favour_small_tenant;
use self::timeline::Timeline;
use crate::client::Nodes;
use crate::local::flush;
use crate::mix::metric_sum;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Scenario {
    /// Several times what the cluster can take, from clients that time out at 5 s and resend
    Overload,
    /// A small tenant beside another's backfill on 1,000 connections
    Backfill,
    /// A small tenant beside another's 600 heavy queries
    HeavyQueries,
    /// Every agent resends its backlog at once after the store was away
    Outage,
    /// An unannounced tenfold step, on databases and tables of uneven sizes
    Step,
    /// The same step on one table
    HotTable,
}

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Load")]
pub struct StressArgs {
    pub scenario: Scenario,
    /// How long each part of the scenario lasts
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// The points a second that the cluster can take [default: measured first]
    #[arg(long)]
    pub capacity: Option<f64>,
    /// The connections that measure the capacity [default: 24 for each node]
    #[arg(long)]
    pub connections: Option<usize>,
    /// Agents, connections of the backfill, or heavy queries at once [default: 4,000, 1,000 or 600]
    #[arg(long)]
    pub clients: Option<usize>,
    /// How many times the capacity an overload offers
    #[arg(long, value_delimiter = ',', default_value = "3,5")]
    pub times: Vec<f64>,
    /// How long the store is away
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub outage: Duration,
    /// Resend after 0.1 s, and twice as long each further time, whatever Retry-After says
    #[arg(long)]
    pub impatient: bool,
    /// The p99 of acknowledgements, in milliseconds, that counts as calm again
    #[arg(long, default_value_t = 15.0)]
    pub gate: f64,
    /// Also print what the clients saw in each second
    #[arg(long)]
    pub seconds: bool,
}

/// What every scenario works with.
struct Stress {
    args: StressArgs,
    nodes: Arc<Nodes>,
    /// There if this tool can stop the processes.
    cluster: Option<Arc<Cluster>>,
    figures: Figures,
}

/// Runs one scenario on a cluster that holds none of its databases.
pub async fn run(args: StressArgs, nodes: Nodes, cluster: Option<Arc<Cluster>>) -> Result<Figures> {
    let mut stress = Stress { args, nodes: Arc::new(nodes), cluster, figures: Figures::default() };
    let nodes = stress.nodes.clone();
    let _probes = AbortOnDropHandle::new(tokio::spawn(async move { nodes.watch_readiness().await }));
    let evictions = async |nodes: &Nodes| metric_sum(nodes, "windlass_evictions_total").await;
    let before = evictions(&stress.nodes).await;
    match stress.args.scenario {
        Scenario::Overload => stress.overload().await,
        Scenario::Backfill => stress.backfill().await,
        Scenario::HeavyQueries => stress.heavy_queries().await,
        Scenario::Outage => stress.outage().await,
        Scenario::Step => stress.step(Layout::Uneven).await,
        Scenario::HotTable => stress.step(Layout::OneTable).await,
    }?;
    let evicted =
        evictions(&stress.nodes).await.zip(before).map_or(f64::NAN, |(after, before)| after - before);
    stress.figures.at_most("nodes evicted", evicted, 0.0);
    Ok(stress.figures)
}

impl Stress {
    fn show(&self, timelines: &[(&str, &Timeline)]) {
        if self.args.seconds {
            eprint!("{}", timeline::table(timelines));
        }
    }

    fn agents(&self, name: &str, layout: Layout) -> Arc<Agents> {
        Agents::new(self.nodes.clone(), name, layout, self.args.clients.unwrap_or(4000), self.args.impatient)
    }

    /// The points a second that are saved for a few clients who each wait for their answer.
    async fn capacity(&mut self, agents: &Arc<Agents>) -> Result<f64> {
        let connections = self.args.connections.unwrap_or(24 * self.nodes.urls.len());
        agents.introduce().await?;
        let capacity = match self.args.capacity {
            Some(given) => given,
            None => {
                // Shards split meanwhile.
                agents.saturate(connections, self.args.duration / 2).await;
                self.goodput(agents, agents.saturate(connections, self.args.duration)).await?.0
            }
        };
        self.figures.note("capacity, million points a second", capacity / 1e6);
        Ok(capacity)
    }

    /// Points a second, over the time from one flush of everything to the next, with `load` between them. So work
    /// that the cluster put off counts against it.
    async fn goodput<T>(&self, agents: &Agents, load: impl Future<Output = T>) -> Result<(f64, T)> {
        flush(&self.nodes).await?;
        let (began, before) = (Instant::now(), agents.points());
        let outcome = load.await;
        let points = agents.points() - before;
        // A query waits until its shards have applied all that was acknowledged.
        agents.audit().await?;
        flush(&self.nodes).await?;
        Ok((points as f64 / began.elapsed().as_secs_f64(), outcome))
    }
}
