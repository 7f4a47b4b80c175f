//! What six database nodes ask of the store under the Brightwater mix, offered on a fixed schedule.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};
use windlass_blob::Bucket;

use crate::cluster::Cluster;
use crate::{ROUNDS, cpu, pids, summary};

/// Deletes trail puts by this long. A minute or two, as in a real cluster, would only take more disk.
const WAL_LIFE: u64 = 8;
const WARM_UP: Duration = Duration::from_secs(WAL_LIFE + 6);
const ROUND: Duration = Duration::from_secs(8);

/// Runs `request` at `rate` a second until the end, and returns the latencies after the warm-up.
async fn offer<F>(start: Instant, rate: f64, request: impl Fn(u64) -> F) -> Vec<Duration>
where
    F: Future<Output = ()> + Send + 'static,
{
    let mut tasks = Vec::new();
    for n in 0..((WARM_UP + ROUND * ROUNDS as u32).as_secs_f64() * rate) as u64 {
        let due = start + Duration::from_secs_f64(n as f64 / rate);
        sleep_until(due).await;
        let (work, sent) = (request(n), Instant::now());
        tasks.push(tokio::spawn(async move {
            work.await;
            (due >= start + WARM_UP).then(|| sent.elapsed())
        }));
    }
    join_all(tasks).await.into_iter().filter_map(Result::unwrap).collect()
}

async fn wal(bucket: Arc<Bucket>, data: Bytes, n: u64) {
    // 67 kB on average: 20 MB/s.
    let size = if n.is_multiple_of(53) { 1_000_000 } else { 10_000 + n as usize * 7919 % 80_000 };
    bucket.create(&format!("wal/{}/{n:09}", n % 6), data.slice(..size)).await.unwrap();
}

async fn delete(bucket: Arc<Bucket>, n: u64) {
    if let Some(old) = n.checked_sub(300 * WAL_LIFE) {
        bucket.delete(&format!("wal/{}/{old:09}", old % 6)).await.unwrap();
    }
}

async fn manifest(bucket: Arc<Bucket>, data: Bytes, n: u64) {
    let (key, body) = (format!("shard/{}/manifest", n % 40), data.slice(n as usize..n as usize + 2000));
    match bucket.get(&key).await.unwrap() {
        Some(old) => drop(bucket.swap(&key, &old.version, body).await.unwrap()),
        None => drop(bucket.create(&key, body).await.unwrap()),
    }
}

pub async fn run() {
    let cluster = Cluster::running(3).await;
    let (bucket, pids) = (Arc::new(cluster.bucket()), pids(&cluster));
    let data = Bytes::from_iter((0..20u32 << 20).map(|n| (n.wrapping_mul(2_654_435_761) >> 24) as u8));
    bucket.put("shard/0/old", data.clone()).await.unwrap();
    let idle = cpu(&pids);
    sleep(Duration::from_secs(5)).await;
    println!("idle: {:.3} cores", (cpu(&pids) - idle) / 5.0);

    let start = Instant::now();
    let both = || (bucket.clone(), data.clone());
    let measure = async {
        sleep(WARM_UP).await;
        for _ in 0..ROUNDS {
            let before = cpu(&pids);
            sleep(ROUND).await;
            println!("mix: {:.3} cores", (cpu(&pids) - before) / ROUND.as_secs_f64());
        }
    };
    let (wal, deletes, tail, ranges, manifests, segments, lists, ()) = tokio::join!(
        offer(start, 300.0, |n| wal(bucket.clone(), data.clone(), n)),
        offer(start, 300.0, |n| delete(bucket.clone(), n)),
        offer(start, 1000.0, |_| {
            let bucket = bucket.clone();
            async move { assert!(bucket.get("catalog/log/1").await.unwrap().is_none()) }
        }),
        offer(start, 100.0, |n| {
            let (bucket, at) = (bucket.clone(), n * 104_729 % (19 << 20));
            async move { assert!(bucket.get_range("shard/0/old", at..at + 65_536).await.unwrap().is_some()) }
        }),
        offer(start, 10.0, |n| manifest(bucket.clone(), data.clone(), n)),
        offer(start, 0.25, |n| {
            let (bucket, data) = both();
            async move { bucket.put(&format!("shard/{}/segment", n % 3), data).await.unwrap() }
        }),
        offer(start, 1.0, |n| {
            let bucket = bucket.clone();
            async move { drop(bucket.list(&format!("wal/{}/", n % 6), None).await.unwrap()) }
        }),
        measure,
    );
    for (name, latencies) in [
        ("WAL put", wal),
        ("WAL delete", deletes),
        ("tail read", tail),
        ("64 KiB range", ranges),
        ("manifest get and swap", manifests),
        ("20 MiB put", segments),
        ("list", lists),
    ] {
        println!("{name}: {}", summary(latencies));
    }
}
