//! The read of the catalog's tail: a get of the entry that does not exist yet, and beside it of the start of
//! the last one that does.

use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::sleep;
use windlass_blob::Bucket;

use crate::cluster::Cluster;
use crate::{ROUNDS, cpu, pids, summary};

const LENGTH: Duration = Duration::from_secs(3);

async fn keep_reading(bucket: Bucket, pause: Duration) -> Vec<Duration> {
    let (start, mut latencies) = (Instant::now(), Vec::new());
    while start.elapsed() < LENGTH {
        let sent = Instant::now();
        let read = tokio::try_join!(bucket.get("catalog/log/2"), bucket.get_range("catalog/log/1", 0..26));
        assert!(matches!(read, Ok((None, Some(_)))), "{read:?}");
        latencies.push(sent.elapsed());
        if !pause.is_zero() {
            sleep(pause).await;
        }
    }
    latencies
}

pub async fn run() {
    let cluster = Cluster::running(3).await;
    let (pids, own) = (pids(&cluster), [std::process::id()]);
    cluster.bucket().put("catalog/log/1", vec![7; 500].into()).await.unwrap();
    for (clients, pause) in [(1, Duration::from_millis(2)), (1, Duration::ZERO), (150, Duration::ZERO)] {
        // Each has connections of its own, as a node has.
        let buckets: Vec<Bucket> = (0..clients).map(|_| cluster.bucket()).collect();
        for _ in 0..ROUNDS {
            let (start, before) = (Instant::now(), (cpu(&pids), cpu(&own)));
            let readers = buckets.iter().map(|bucket| tokio::spawn(keep_reading(bucket.clone(), pause)));
            let latencies: Vec<_> = join_all(readers).await.into_iter().flat_map(Result::unwrap).collect();
            let count = latencies.len() as f64;
            println!(
                "{clients} clients, {pause:?} apart: {:.0} tail reads/s, CPU a read {:.0} µs in the store and {:.0} µs in the client, {}",
                count / start.elapsed().as_secs_f64(),
                (cpu(&pids) - before.0) / count * 1e6,
                (cpu(&own) - before.1) / count * 1e6,
                summary(latencies)
            );
        }
    }
}
