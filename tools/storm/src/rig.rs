//! A running cluster with a large catalog behind it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use tokio::time::{Instant, sleep};
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_blob::s3::{S3, S3Args};
use windlass_harness::{Cluster, Options, Role};
use windlass_load::client::{Nodes, WRITE_TIMEOUT, send};
use windlass_load::local::ClusterArgs;

use crate::estate::Estate;
use crate::history::History;
use crate::seed::assign_homes;
use crate::traffic::{Mix, Traffic};

/// How many nodes are launched at a time while the cluster is set up.
const LAUNCHES: usize = 25;

#[derive(clap::Args)]
pub struct RigArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    #[command(flatten)]
    history: History,
    /// How long the nodes are given to share the shards out
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    settle: Duration,
}

pub struct Rig {
    pub cluster: Cluster,
    pub estate: Arc<Estate>,
    pub bucket: Bucket,
    pub seed: u64,
}

impl Rig {
    /// Starts the store, replaces the bucket's contents with a long history, and starts the nodes on that.
    /// There is room for `newcomers` more.
    pub async fn start(args: &RigArgs, newcomers: u16) -> Result<Self> {
        ensure!(args.cluster.minio.is_none(), "these benchmarks run on the bundled store");
        let (options, _) = args.cluster.options().await?;
        let later_nodes = options.nodes + newcomers;
        let cluster =
            Cluster::start(Options { nodes: 1, later_nodes, store_latency: None, ..options.clone() }).await?;
        cluster.kill("node1").await?;
        cluster.wipe("node1")?;
        // The history is of another cluster than the one that `up` has noted.
        cluster.edit("node1", |process| _ = process.env.remove("WINDLASS_CLUSTER_ID"))?;
        let bucket = bucket_of(&cluster)?;
        for object in bucket.list("", None).await? {
            bucket.delete(&object.key).await?;
        }
        let began = Instant::now();
        args.history.put_into(&bucket).await?;
        assign_homes(&Env::system(), &bucket, options.nodes).await?;
        eprintln!("wrote the history in {:.0?}", began.elapsed());
        if let Some((put, get)) = options.store_latency {
            for store in cluster.names(Role::Store) {
                cluster.edit(&store, |process| process.set_flag("--latency", format!("{put},{get}")))?;
                cluster.restart(&store).await?;
            }
        }
        (1..options.nodes).try_for_each(|_| cluster.define_node().map(drop))?;
        let names = cluster.names(Role::Node);
        let launches = stream::iter(&names).map(|name| cluster.launch(name)).buffer_unordered(LAUNCHES);
        launches.try_collect::<()>().await?;
        sleep(args.settle).await;
        Ok(Self { cluster, estate: Arc::new(args.history.estate()), bucket, seed: args.history.seed })
    }

    pub fn traffic(&self, mix: Mix) -> Arc<Traffic> {
        Traffic::new(nodes_of(&self.cluster), self.estate.clone(), self.seed, mix, None)
    }

    pub fn running_nodes(&self) -> Vec<String> {
        self.cluster.names(Role::Node).into_iter().filter(|name| self.cluster.is_running(name)).collect()
    }

    pub async fn coordinator(&self) -> Result<String> {
        Ok(self.status("node1").await?["coordinator"].as_str().context("no coordinator is named")?.into())
    }

    /// A node's `/api/cluster`.
    pub async fn status(&self, node: &str) -> Result<Value> {
        Ok(serde_json::from_str(&get(&self.cluster, node, "/api/cluster").await?)?)
    }
}

pub fn nodes_of(cluster: &Cluster) -> Nodes {
    Nodes::new(cluster.urls(), cluster.token())
}

async fn get(cluster: &Cluster, node: &str, path: &str) -> Result<String> {
    let url = format!("{}{path}", cluster.process(node)?.url);
    let answer = cluster.client().get(url).bearer_auth(cluster.token()).send().await?;
    Ok(answer.error_for_status()?.text().await?)
}

/// Values by metric and node.
pub struct Metrics(BTreeMap<(String, usize), f64>);

impl Metrics {
    /// The metrics of every node that answers.
    pub async fn read(nodes: &Nodes) -> Self {
        let read = |node| send(nodes.get(node, "/metrics").timeout(WRITE_TIMEOUT), 200);
        let mut values = BTreeMap::new();
        for (node, text) in join_all((0..nodes.urls.len()).map(read)).await.into_iter().enumerate() {
            let text = String::from_utf8_lossy(text.as_deref().unwrap_or_default());
            let samples = text.lines().filter_map(|line| line.strip_prefix("windlass_")?.split_once(' '));
            values
                .extend(samples.filter_map(|(name, value)| Some(((name.into(), node), value.parse().ok()?))));
        }
        Self(values)
    }

    /// Each node's value.
    pub fn each(&self, gauge: &str) -> Vec<f64> {
        self.0.iter().filter(|((name, _), _)| name == gauge).map(|(_, &value)| value).collect()
    }

    pub fn sum(&self, gauge: &str) -> f64 {
        self.each(gauge).iter().sum()
    }

    /// How much a counter has grown since `before`, on each node that is still running.
    pub fn growth(&self, before: &Self, counter: &str) -> Vec<f64> {
        let now = self.0.iter().filter(|((name, _), _)| name == counter);
        // A node that was restarted counts from zero again.
        now.map(|(key, value)| value - before.0.get(key).filter(|&before| before <= value).unwrap_or(&0.0))
            .collect()
    }
}

fn bucket_of(cluster: &Cluster) -> Result<Bucket> {
    let stores: Vec<_> =
        cluster.processes().into_iter().filter(|process| process.role == Role::Store).collect();
    let key = |name: &str| stores[0].env.get(name).with_context(|| format!("the store has no {name}"));
    let urls = stores.iter().map(|store| store.url.clone()).collect();
    let args = S3Args::new(urls, key("WINDLASS_STORE_ACCESS_KEY")?, key("WINDLASS_STORE_SECRET_KEY")?);
    Ok(Bucket::new(&Env::system(), Arc::new(S3::new(&args)?)))
}
