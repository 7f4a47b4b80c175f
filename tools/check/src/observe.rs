//! Recording and judging a cluster that somebody else runs and does things to.
//!
//! The checker is not told when faults happen, so it demands nothing of timing or availability here. All
//! rules on data, statuses and the catalog apply.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use windlass_load::client::Nodes;
use windlass_load::mix::unix_now;

use crate::event::Promise;
use crate::history::History;
use crate::judge::{Findings, Judge};
use crate::keys::database_name;
use crate::rig::Rig;
use crate::workload::Workload;

/// Everything is read back from this many nodes at the end.
const FINAL_READERS: usize = 5;
const FINAL_READ_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct ObserveArgs {
    /// The nodes, separated by commas. Messages call them node1, node2 and so on, in this order
    #[arg(long, env = "WINDLASS_URL", value_delimiter = ',', required = true)]
    url: Vec<String>,
    #[arg(long, env = "WINDLASS_TOKEN", hide_env_values = true)]
    token: String,
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Recorded writes a second; there are half as many recorded queries
    #[arg(long, default_value_t = 100.0)]
    rate: f64,
    /// Where the history is saved
    #[arg(long, default_value = "history.jsonl")]
    history: PathBuf,
}

pub async fn observe(args: &ObserveArgs) -> Result<Findings> {
    let nodes = Nodes::new(args.url.clone(), &args.token);
    let earlier = nodes.query(0, &database_name(0), "SELECT * FROM ledger_0 LIMIT 1").await;
    ensure!(earlier.is_err(), "the cluster holds an earlier check's data: drop the databases check_*");
    let history = Arc::new(History::create(&args.history, Judge::new(false))?);
    let workload = Workload::new(nodes, history.clone(), unix_now().subsec_nanos().into());
    workload.seed().await?;
    _ = tokio::time::timeout(args.duration, workload.clone().offer(args.rate)).await;

    for _ in 0..FINAL_READERS {
        let read = async || workload.read_everything(workload.nodes.pick()).await;
        if Rig::until(FINAL_READ_PATIENCE, read).await.is_none() {
            history.broken(Promise::Recovery, "no node can read everything back");
            break;
        }
    }
    workload.finish_feeds().await;
    history.findings()
}
