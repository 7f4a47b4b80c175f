//! Three ways to commit to one log, from 1 to 150 writers. See `journal/commit-strategy.md`.
//!
//! ```text
//! cargo run --release -- PATH_TO_WINDLASS [s3-like]
//! ```
//!
//! The store is three real processes. The writers are tasks of this process, each with clients that add one
//! column after another. The coordinator's messages do not cross a socket, which flatters it by a round trip.

mod rivals;
mod store;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, timeout_at};
use windlass_base::{ColumnKind, Env};
use windlass_blob::Bucket;
use windlass_catalog::Change;
use windlass_harness::{Cluster, Options};
use windlass_log::{Log, LogConfig};
use windlass_peer::MemoryHub;

use crate::rivals::Rival;
use crate::store::Corner;

const WRITERS: [usize; 6] = [1, 3, 10, 30, 75, 150];
const CLIENTS_PER_WRITER: usize = 8;
const TABLES: u64 = 1000;
const DURATION: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Strategy {
    PlainRetry,
    NodeBatching,
    Coordinator,
}

#[derive(Clone)]
enum Writer {
    Rival(Rival),
    Log(Log),
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let binary = std::fs::canonicalize(args.next().context("give the path of the windlass binary")?)?;
    let store_latency = args.next().map(|_| (50, 15));
    let cluster = Cluster::start(Options { nodes: 1, store_latency, ..Options::new(binary) }).await?;
    println!("| Strategy | Writers | Columns a second | p50 ms | p99 ms | Puts an entry | Writers starved |");
    println!("|---|---|---|---|---|---|---|");
    for strategy in [Strategy::PlainRetry, Strategy::NodeBatching, Strategy::Coordinator] {
        for writers in WRITERS {
            let corner = Corner::new(&cluster, format!("{strategy:?}-{writers}/"))?;
            measure(strategy, writers, Arc::new(corner)).await?;
        }
    }
    Ok(())
}

async fn measure(strategy: Strategy, count: usize, corner: Arc<Corner>) -> Result<()> {
    let (env, hub) = (Env::system(), MemoryHub::default());
    let bucket = Bucket::new(&env, corner.clone());
    let join = async |name: String| {
        let log = Log::open(&env, bucket.clone(), hub.network(&name), LogConfig::default()).await?;
        log.join(&name, "", "").await?;
        anyhow::Ok(Writer::Log(log))
    };
    let writers = match strategy {
        Strategy::Coordinator => try_join_all((0..count).map(|number| join(number.to_string()))).await?,
        _ => {
            let start = rivals::found(&bucket).await?;
            let batching = strategy == Strategy::NodeBatching;
            (0..count).map(|_| Writer::Rival(Rival::start(&env, &bucket, start.clone(), batching))).collect()
        }
    };
    let (puts, wins, end) = (corner.puts.load(Relaxed), corner.wins.load(Relaxed), Instant::now() + DURATION);
    let clients = writers.iter().flat_map(|writer| std::iter::repeat_n(writer, CLIENTS_PER_WRITER));
    let clients = clients.map(|writer| env.spawn(client(env.clone(), writer.clone(), end)));
    let waits: Vec<_> = join_all(clients).await.into_iter().collect::<Result<_, _>>()?;
    env.cancel();

    // Each client's last wait was cut short by the end: it counts as a latency, but not as a column.
    let starved = waits.chunks(CLIENTS_PER_WRITER).filter(|own| own.iter().all(|w| w.len() == 1)).count();
    let mut all = waits.concat();
    all.sort();
    let rate = (all.len() - waits.len()) as f64 / DURATION.as_secs_f64();
    let [p50, p99] = [50, 99].map(|percent| all[(all.len() - 1) * percent / 100].as_millis());
    let cost = (corner.puts.load(Relaxed) - puts) as f64 / (corner.wins.load(Relaxed) - wins) as f64;
    println!("| {strategy:?} | {count} | {rate:.0} | {p50} | {p99} | {cost:.2} | {starved} |");
    Ok(())
}

async fn client(env: Env, writer: Writer, end: Instant) -> Vec<Duration> {
    let mut waits = Vec::new();
    loop {
        let (table, column) = (format!("t{}", env.random() % TABLES), format!("c{:x}", env.random()));
        let change =
            Change::EnsureTable { database: "db".into(), table, columns: vec![(column, ColumnKind::Float)] };
        let commit = async {
            match &writer {
                Writer::Rival(rival) => rival.commit(change.into()).await,
                Writer::Log(log) => drop(log.commit(change).await.expect("the store is up")),
            }
        };
        let began = Instant::now();
        let done = timeout_at(end, commit).await.is_ok();
        waits.push(began.elapsed());
        if !done {
            return waits;
        }
    }
}
