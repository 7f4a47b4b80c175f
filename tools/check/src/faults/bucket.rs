//! A bucket that is not the cluster's own must be noticed, and not read as "nothing new".

use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};
use windlass_harness::{Cluster, Role};
use windlass_load::client::Body;
use windlass_load::local::ClusterArgs;

use super::Driver;
use crate::event::Promise;
use crate::rig::{Harm, STORE_FLAGS, STORE_KEYS};

/// Longer than a node waits before it takes a silent cluster for dead.
pub(super) const WATCH: Duration = Duration::from_secs(10);

impl Driver {
    /// Restarts a node, with its disk, on the bucket of another cluster whose nodes are stopped.
    pub(super) async fn wrong_bucket(&mut self, victim: &str) -> Result<Vec<String>> {
        let args = ClusterArgs { nodes: 1, store_nodes: 1, dir: None, port: None, ..self.rig.args.clone() };
        let (options, _minio) = args.options().await?;
        let other = Cluster::start(options).await?;
        let stranger = other.process(&other.names(Role::Node)[0])?;
        other.drain(&stranger.name).await?;

        self.inflict("WrongBucket", &[Harm::Kill(victim.into())]).await?;
        let cluster = &self.rig.cluster;
        let original = cluster.process(victim)?;
        cluster.edit(victim, |process| {
            STORE_FLAGS
                .iter()
                .for_each(|flag| process.set_flag(flag, stranger.flag(flag).unwrap_or_default()));
            process.env.extend(STORE_KEYS.map(|key| (key.to_owned(), stranger.env[key].clone())));
        })?;
        cluster.spawn(victim)?;
        self.expect_refusal(&[victim.into()]).await;
        self.rig.inflict(&[Harm::Kill(victim.into())]).await?;
        cluster.edit(victim, |process| (process.argv, process.env) = (original.argv, original.env))?;
        Ok(vec![victim.into()])
    }

    /// Swaps the store's disks for empty ones under the running nodes, restarts one node, and swaps them back.
    pub(super) async fn emptied_bucket(&mut self) -> Result<Vec<String>> {
        let kills: Vec<Harm> = self.rig.stores.iter().cloned().map(Harm::Kill).collect();
        self.inflict("EmptiedBucket", &kills).await?;
        let (cluster, nodes) = (&self.rig.cluster, &self.rig.nodes);
        let stores = self.rig.stores.iter().map(|name| cluster.process(name)).collect::<Result<Vec<_>>>()?;
        for store in &stores {
            std::fs::rename(&store.dir, store.dir.with_extension("kept"))?;
        }
        cluster.found_store()?;
        self.expect_refusal(nodes).await;
        self.begin("EmptiedBucket, restarting a node on it".into(), (0..nodes.len()).collect());
        self.rig.inflict(&[Harm::Kill(nodes[0].clone())]).await?;
        cluster.spawn(&nodes[0])?;
        self.expect_refusal(nodes).await;

        self.rig.inflict(&kills).await?;
        for store in &stores {
            cluster.wipe(&store.name)?;
            std::fs::rename(store.dir.with_extension("kept"), &store.dir)?;
        }
        // Exiting is one way to refuse, so it is not held against them.
        let exited = nodes.iter().filter(|node| !cluster.is_running(node));
        self.rig.inflict(&exited.cloned().map(Harm::Kill).collect::<Vec<_>>()).await?;
        Ok(nodes.clone())
    }

    /// The workload's queries go on meanwhile, so a wrong answer shows as a lost point.
    async fn expect_refusal(&self, names: &[String]) {
        let (workload, end) = (&self.workload, Instant::now() + WATCH);
        let body = Body::plain("probe value=1");
        while Instant::now() < end {
            for name in names {
                let node = self.rig.node_number(name).expect("it is a node");
                if workload.nodes.write(node, "bucket_probe", &body, Duration::from_secs(1)).await.is_ok() {
                    return workload.history.broken(Promise::Bucket, format!("{name} acknowledged a write"));
                }
            }
            sleep(Duration::from_millis(200)).await;
        }
    }
}
