//! A small tenant, which writes and queries at a steady rate and never resends.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Result;
use nix::libc;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::Stress;
use super::agents::{Agents, Layout};
use super::timeline::Timeline;
use crate::client::{Failure, Nodes, WRITE_TIMEOUT};

/// It writes once and queries once in each.
const GAP: Duration = Duration::from_millis(20);
/// Enough that none has a write open when its next is due.
const AGENTS: usize = 300;

/// On the threads and connections of a flood, the small tenant would wait for this tool and not for the cluster.
static THREAD: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(1).enable_all().build().expect("a thread can be started")
});

/// Has this tool's other threads give way to the small tenant's, whose requests would otherwise be late by the time
/// that a flood takes to make. Call it only if the cluster has other cores, or it would starve the flood.
pub fn favour_small_tenant() -> Result<()> {
    let others = crate::local::own_threads()?;
    LazyLock::force(&THREAD);
    for thread in others {
        // SAFETY: the kernel only reads the parameter.
        unsafe {
            libc::sched_setscheduler(thread, libc::SCHED_IDLE, &libc::sched_param { sched_priority: 0 })
        };
    }
    Ok(())
}

#[derive(Clone)]
pub(super) struct Probe {
    nodes: Arc<Nodes>,
    agents: Arc<Agents>,
}

pub(super) struct Probed {
    pub writes: Arc<Timeline>,
    pub queries: Arc<Timeline>,
}

impl Stress {
    pub(super) async fn probe(&self) -> Result<Probe> {
        let nodes = Arc::new(self.nodes.another_client());
        let probe =
            Probe { agents: Agents::new(nodes.clone(), "small", Layout::Small, AGENTS, false), nodes };
        THREAD.spawn(async { probe.agents.introduce().await.map(|()| probe) }).await?
    }
}

impl Probe {
    pub async fn run(&self, duration: Duration) -> Probed {
        THREAD.spawn(self.clone().send_for(duration)).await.expect("the probe does not panic")
    }

    async fn send_for(self, duration: Duration) -> Probed {
        let (writes, queries, mut open) = (Timeline::begin(), Timeline::begin(), JoinSet::new());
        for turn in 0..duration.div_duration_f64(GAP) as u32 {
            let due = queries.start + GAP * turn;
            sleep_until(due).await;
            let (agents, timeline) = (self.agents.clone(), writes.clone());
            open.spawn(async move { _ = agents.attempt(turn as usize % AGENTS, due, &timeline).await });
            open.spawn(latest_reading(self.nodes.clone(), self.agents.clone(), due, queries.clone()));
        }
        open.join_all().await;
        Probed { writes, queries }
    }
}

async fn latest_reading(nodes: Arc<Nodes>, agents: Arc<Agents>, due: Instant, timeline: Arc<Timeline>) {
    let (database, table) = agents.first_table();
    let sql = format!("SELECT * FROM {table} WHERE device = 'd0' ORDER BY time DESC LIMIT 1");
    let late = Failure { status: None, retry_after: None, detail: String::new() };
    match tokio::time::timeout(WRITE_TIMEOUT, nodes.query(nodes.pick(), database, &sql))
        .await
        .unwrap_or(Err(late))
    {
        Ok(_) => timeline.succeeded(due),
        Err(failure) => timeline.failed(due, &failure),
    }
}
