//! What the log costs its busiest members as the cluster grows, beyond the processes that one machine holds.
//!
//! The logs are the real ones, in one thread and in virtual time, on a bucket and a network in memory. Each
//! node's tasks are timed as they are polled, which needs an idle core. So sockets and the store's client are left out: the calls a
//! second say how much to add for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn, try_join_all};
use tokio::time::{interval, sleep};
use windlass_base::{ColumnKind, Env, Host, Job, SeededHost};
use windlass_blob::{Bucket, MemoryBackend};
use windlass_catalog::Change;
use windlass_load::data::Rng;
use windlass_log::{Log, LogConfig};
use windlass_peer::{Address, CallError, Handler, MemoryHub, Network, Service};

use crate::estate::{Estate, Size};
use crate::seed::{assign_homes, write_history};

const COLUMNS_PER_WRITE: usize = 20;
const ONE_WAY: Duration = Duration::from_millis(1);

#[derive(clap::Args)]
pub struct Args {
    /// The sizes of cluster to compare
    #[arg(long, value_delimiter = ',', default_value = "30,150,500,1000")]
    nodes: Vec<u16>,
    /// New columns a second
    #[arg(long, default_value_t = 5000.0)]
    rate: f64,
    /// Reads of the tail a second, on each node
    #[arg(long, default_value_t = 20.0)]
    reads: f64,
    /// Virtual time, once to warm up and once to be measured
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    size: Size,
}

/// What one node has used.
#[derive(Default)]
struct Meter {
    cpu_nanos: AtomicU64,
    /// Calls made and calls answered.
    calls: AtomicU64,
}

struct MeteredHost(SeededHost, Arc<Meter>);

impl Host for MeteredHost {
    fn wall_nanos(&self) -> i64 {
        self.0.wall_nanos()
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        let meter = self.1.clone();
        tokio::spawn(poll_fn(move |context| {
            let (began, polled) = (Instant::now(), task.poll_unpin(context));
            meter.cpu_nanos.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
            polled
        }));
    }

    fn compute(&self, job: Job) {
        job();
    }
}

struct MeteredNetwork(Arc<dyn Network>, Arc<Meter>);

#[async_trait]
impl Network for MeteredNetwork {
    fn address(&self) -> &Address {
        self.0.address()
    }

    fn serve(&self, env: &Env, service: Service, handler: Arc<dyn Handler>) {
        let meter = self.1.clone();
        let counted = move |request| {
            meter.calls.fetch_add(1, Relaxed);
            let handler = handler.clone();
            async move { handler.handle(request).await }
        };
        self.0.serve(env, service, Arc::new(counted));
    }

    async fn call(&self, to: &Address, service: Service, request: Bytes) -> Result<Bytes, CallError> {
        self.1.calls.fetch_add(1, Relaxed);
        sleep(ONE_WAY).await;
        let reply = self.0.call(to, service, request).await;
        sleep(ONE_WAY).await;
        reply
    }
}

struct Node {
    env: Env,
    log: Log,
    meter: Arc<Meter>,
}

pub fn run(args: &Args) -> Result<()> {
    println!("nodes | coordinator: cores, calls/s | busiest other | median node | gets/s");
    for &nodes in &args.nodes {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true).build()?.block_on(measure(args, nodes))?;
    }
    Ok(())
}

async fn measure(args: &Args, count: u16) -> Result<()> {
    let (env, estate) = (Env::seeded(0), Estate::new(args.size.clone(), 1));
    let (bucket, hub) = (Bucket::new(&env, Arc::new(MemoryBackend::default())), MemoryHub::default());
    write_history(&env, &bucket, &estate).await?;
    assign_homes(&env, &bucket, count).await?;
    let mut nodes = vec![join(&bucket, &hub, 0).await?];
    nodes.extend(try_join_all((1..count).map(|index| join(&bucket, &hub, index))).await?);
    for Node { env, log, .. } in &nodes {
        let (reader, log, gap) = (env.clone(), log.clone(), Duration::from_secs_f64(1.0 / args.reads));
        env.spawn(async move {
            while log.fresh().await.is_ok() {
                sleep(reader.jitter(gap)).await;
            }
        });
    }
    let gets = env.metrics().counter("blob_gets", "");
    let (mut used, mut gets_before, mut rng) = (Vec::new(), 0, Rng::new(1, 1));
    for _ in ["warm-up", "measured"] {
        gets_before = gets.get();
        storm(args, &estate, &nodes, &mut rng).await?;
        let rate = |count: &AtomicU64| count.swap(0, Relaxed) as f64 / args.duration.as_secs_f64();
        used =
            nodes.iter().map(|node| (rate(&node.meter.cpu_nanos) / 1e9, rate(&node.meter.calls))).collect();
    }
    let coordinates = |node: &Node| node.log.current().coordinator() == Some(node.log.incarnation());
    let coordinator = used.remove(nodes.iter().position(coordinates).context("nobody coordinates")?);
    used.sort_by(|a, b| a.0.total_cmp(&b.0));
    let columns = [coordinator, used[used.len() - 1], used[used.len() / 2]];
    let columns = columns.map(|(cores, calls)| format!("{cores:.4}, {calls:.0}")).join(" | ");
    println!("{count} | {columns} | {:.0}", (gets.get() - gets_before) as f64 / args.duration.as_secs_f64());
    Ok(())
}

async fn join(bucket: &Bucket, hub: &MemoryHub, index: u16) -> Result<Node> {
    let (meter, name) = (Arc::<Meter>::default(), format!("node{}", index + 1));
    let env = Env::new(Arc::new(MeteredHost(SeededHost::new(u64::from(index) + 1), meter.clone())));
    let network = Arc::new(MeteredNetwork(hub.network(&name), meter.clone()));
    let log = Log::open(&env, bucket.clone(), network, LogConfig::default()).await?;
    log.join(&name, "", "").await?;
    Ok(Node { env, log, meter })
}

async fn storm(args: &Args, estate: &Estate, nodes: &[Node], rng: &mut Rng) -> Result<()> {
    let writes_per_second = args.rate / COLUMNS_PER_WRITE as f64;
    let (mut ticks, mut commits) = (interval(Duration::from_secs_f64(1.0 / writes_per_second)), Vec::new());
    for _ in 0..(writes_per_second * args.duration.as_secs_f64()) as usize {
        ticks.tick().await;
        let (table, Node { env, log, .. }) = (estate.draw_table(rng), &nodes[rng.below(nodes.len())]);
        let columns = (0..COLUMNS_PER_WRITE).map(|_| (format!("New{:x}", env.random()), ColumnKind::Float));
        let (database, table, log) = (estate.database(table), estate.table(table), log.clone());
        let change = Change::EnsureTable { database, table, columns: columns.collect() };
        commits.push(env.spawn(async move { log.commit(change).await.map(drop) }));
    }
    Ok(try_join_all(commits).await?.into_iter().collect::<Result<(), _>>()?)
}
