//! What database nodes see while a store process is killed, paused or restarted.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::future::join_all;
use nix::sys::signal::Signal;
use tokio::time::sleep;
use windlass_blob::Bucket;

use crate::cluster::Cluster;
use crate::summary;

const NODES: usize = 12;

/// Puts `key` and reads the tail, as for an acknowledgement, with retries. Returns how long each pair took.
async fn work(bucket: &Bucket, key: String, done: &AtomicBool) -> Vec<Duration> {
    let mut latencies = Vec::new();
    while !done.load(Ordering::Relaxed) {
        let sent = Instant::now();
        bucket.put(&key, vec![7; 20_000].into()).await.unwrap();
        bucket.get("catalog/log/absent").await.unwrap();
        latencies.push(sent.elapsed());
        sleep(Duration::from_millis(20)).await;
    }
    latencies
}

async fn inject(cluster: &mut Cluster, at: usize, signal: Signal) {
    sleep(Duration::from_millis(700)).await;
    cluster.signal(at, signal);
    if signal != Signal::SIGTERM {
        sleep(Duration::from_millis(2500)).await;
    }
    match signal {
        Signal::SIGSTOP => cluster.signal(at, Signal::SIGCONT),
        _ => _ = cluster.exited(at).await,
    }
    cluster.start_all().await;
    // Long enough for it to get its groups back.
    sleep(Duration::from_millis(1200)).await;
}

pub async fn run(signals: &[Signal]) {
    let mut cluster = Cluster::running(6).await;
    for &signal in signals {
        // Process 0 leads the catalog, and 1 is its first follower.
        for at in [0, 1, 0] {
            let (buckets, done): (Vec<_>, _) =
                ((0..=NODES).map(|_| cluster.bucket()).collect(), AtomicBool::new(false));
            let keys = (0..NODES).map(|node| format!("wal/{node}/x")).chain(["catalog/log/x".into()]);
            let nodes = join_all(buckets.iter().zip(keys).map(|(bucket, key)| work(bucket, key, &done)));
            let fault = async {
                inject(&mut cluster, at, signal).await;
                done.store(true, Ordering::Relaxed);
            };
            let (latencies, ()) = tokio::join!(nodes, fault);
            println!("{signal} to process {at}: {}", summary(latencies.into_iter().flatten()));
        }
    }
}
