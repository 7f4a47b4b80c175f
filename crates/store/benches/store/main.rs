//! Measures the store: `cargo bench -p windlass-store -- [puts] [bulk] [reads] [mix] [slots] [burst] [pauses] [failover] [restarts] [scale]`.
//!
//! With `WINDLASS_MINIO` set, `puts` alternates between the store and MinIO. With `WINDLASS_STORE_BINARY`
//! set to a `windlass` binary, that is the store.

mod burst;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../../tests/store/cluster.rs"]
mod cluster;
mod failover;
#[path = "../../tests/store/minio.rs"]
mod minio;
mod mix;
mod reads;
mod slots;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use hdrhistogram::Histogram;
use nix::sys::signal::Signal;
use windlass_blob::s3::S3;
use windlass_blob::{Backend, Condition};

use crate::cluster::Cluster;
use crate::minio::Minio;

const ROUNDS: usize = 3;

/// CPU seconds that these processes have used so far.
fn cpu(pids: &[u32]) -> f64 {
    let ticks = pids.iter().map(|pid| {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
        stat.rsplit(") ")
            .next()
            .unwrap()
            .split(' ')
            .skip(11)
            .take(2)
            .map(|it| it.parse::<f64>().unwrap())
            .sum::<f64>()
    });
    ticks.sum::<f64>() / 100.0
}

fn pids(cluster: &Cluster) -> Vec<u32> {
    (0..cluster.processes.len()).map(|at| cluster.pid(at)).collect()
}

fn summary(latencies: impl IntoIterator<Item = Duration>) -> String {
    let mut micros = Histogram::<u64>::new(3).unwrap();
    latencies.into_iter().for_each(|latency| micros.record(latency.as_micros() as u64).unwrap());
    let at = |quantile| micros.value_at_quantile(quantile) as f64 / 1e3;
    format!("p50 {:.3} ms, p99 {:.2} ms, max {:.1} ms", at(0.5), at(0.99), at(1.0))
}

/// Creates objects from `clients` closed loops, each in a directory of its own.
async fn saturate(name: &str, store: &Arc<S3>, pids: &[u32], clients: usize, size: usize) {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    let (start, cpu_before, body) = (Instant::now(), cpu(pids), Bytes::from(vec![7; size]));
    let client = |id: usize| {
        let (store, body) = (store.clone(), body.clone());
        tokio::spawn(async move {
            let mut latencies = Vec::new();
            while start.elapsed() < Duration::from_secs(3) {
                let (key, sent) =
                    (format!("wal/{id}/{}", NEXT.fetch_add(1, Ordering::Relaxed)), Instant::now());
                store.put(&key, body.clone(), Condition::Absent).await.unwrap();
                latencies.push(sent.elapsed());
            }
            latencies
        })
    };
    let latencies: Vec<_> =
        join_all((0..clients).map(client)).await.into_iter().flat_map(Result::unwrap).collect();
    let count = latencies.len() as f64;
    let (rate, cost) = (count / start.elapsed().as_secs_f64(), (cpu(pids) - cpu_before) / count * 1e6);
    println!(
        "{name}, {clients} clients, {size} B: {rate:.0} puts/s, {cost:.0} µs CPU a put, {}",
        summary(latencies)
    );
}

async fn puts() {
    let (cluster, minio) = (Cluster::running(3).await, Minio::start().await);
    let mut stores = vec![("store", cluster.client(), pids(&cluster))];
    stores
        .extend(minio.iter().map(|it| ("MinIO", Arc::new(S3::new(&it.args).unwrap()), vec![it.child.id()])));
    for clients in [1, 32] {
        for (name, store, pids) in stores.iter().cycle().take(ROUNDS * stores.len()) {
            saturate(name, store, pids, clients, 1024).await;
        }
    }
}

/// WAL objects as large as a bulk load makes them. Each round has a new store, to bound the disk that it takes.
async fn bulk() {
    const MIB: usize = 1 << 20;
    const OBJECTS: usize = 200;
    let body = Bytes::from_iter((0..4 * MIB as u32).map(|n| (n.wrapping_mul(2_654_435_761) >> 24) as u8));
    for _ in 0..ROUNDS {
        let cluster = Cluster::running(3).await;
        let (bucket, pids, gigabytes) =
            (&cluster.bucket(), pids(&cluster), (OBJECTS * body.len()) as f64 / 1e9);
        for name in ["put", "get"] {
            let (start, before, body) = (Instant::now(), cpu(&pids), &body);
            let request = async |n: usize| {
                let (key, sent) = (format!("wal/{}/{n}", n % 3), Instant::now());
                match name {
                    "put" => bucket.put(&key, body.clone()).await.unwrap(),
                    _ => assert!(bucket.get(&key).await.unwrap().is_some()),
                }
                sent.elapsed()
            };
            let latencies: Vec<_> = stream::iter(0..OBJECTS).map(request).buffer_unordered(6).collect().await;
            let (rate, cost) = (gigabytes / start.elapsed().as_secs_f64(), (cpu(&pids) - before) / gigabytes);
            println!("4 MiB {name}s: {rate:.2} GB/s, {cost:.2} CPU seconds a GB, {}", summary(latencies));
        }
    }
}

async fn scale() {
    for size in [3, 6, 9].repeat(ROUNDS) {
        let cluster = Cluster::running(size).await;
        saturate(&format!("{size} processes"), &cluster.client(), &pids(&cluster), 32 * size, 1024).await;
    }
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    let chosen: Vec<String> = std::env::args().skip(1).filter(|arg| !arg.starts_with('-')).collect();
    let wanted = |name: &str| chosen.is_empty() || chosen.iter().any(|it| it == name);
    if wanted("puts") {
        puts().await;
    }
    if wanted("bulk") {
        bulk().await;
    }
    if wanted("reads") {
        reads::run().await;
    }
    if wanted("mix") {
        mix::run().await;
    }
    ["slots", "beside", "pauses"].into_iter().filter(|name| wanted(name)).for_each(slots::run);
    if wanted("burst") {
        burst::run().await;
    }
    if wanted("failover") {
        failover::run(&[Signal::SIGKILL, Signal::SIGSTOP]).await;
    }
    if wanted("restarts") {
        failover::run(&[Signal::SIGTERM; 5]).await;
    }
    if wanted("scale") {
        scale().await;
    }
}
