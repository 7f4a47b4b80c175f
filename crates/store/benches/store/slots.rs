//! What a stream's writer asks of the store: a read of the tail and a put of 100 kB every 6 ms, and bulk deletes.
//! It runs on one thread, whose CPU is reported too.

use std::fs;
use std::time::Duration;

use bytes::Bytes;
use nix::sys::signal::Signal;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use windlass_blob::Bucket;

use crate::cluster::Cluster;
use crate::{ROUNDS, pids, summary};

const GAP: Duration = Duration::from_millis(6);
const SLOT_BYTES: usize = 100_000;
const SLOTS_PER_ROUND: u32 = 800;

/// Microseconds of CPU, and context switches, of all threads of these processes so far.
fn usage(pids: &[u32]) -> [f64; 2] {
    let threads = pids.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task")).unwrap());
    threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("schedstat")).ok()).fold(
        [0.0; 2],
        |[cpu, switches], line| {
            let numbers: Vec<f64> = line.split_whitespace().map(|it| it.parse().unwrap()).collect();
            [cpu + numbers[0] / 1e3, switches + numbers[2]]
        },
    )
}

struct Writer {
    bucket: Bucket,
    body: Bytes,
    next: u64,
    trimmed: u64,
}

impl Writer {
    fn new(cluster: &Cluster) -> Self {
        let body =
            Bytes::from_iter((0..SLOT_BYTES as u32).map(|n| (n.wrapping_mul(2_654_435_761) >> 24) as u8));
        Self { bucket: cluster.bucket(), body, next: 0, trimmed: 0 }
    }

    fn key(slot: u64) -> String {
        format!("wal/s1/1-{slot:012}")
    }

    /// Returns the times of the reads and of the puts. The slots of the round before are deleted at the end.
    async fn round(&mut self, reads_tail: bool) -> [Vec<Duration>; 2] {
        let (mut ticks, mut times, first) = (interval(GAP), [Vec::new(), Vec::new()], self.next);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        for _ in 0..SLOTS_PER_ROUND {
            ticks.tick().await;
            let began = Instant::now();
            if reads_tail {
                assert!(self.bucket.get("catalog/log/absent").await.unwrap().is_none());
            }
            let read = Instant::now();
            self.bucket.create(&Self::key(self.next), self.body.clone()).await.unwrap();
            self.next += 1;
            times[0].push(read - began);
            times[1].push(read.elapsed());
        }
        self.bucket.delete_all(&(self.trimmed..first).map(Self::key).collect::<Vec<_>>()).await.unwrap();
        self.trimmed = first;
        times
    }
}

async fn cost() {
    let cluster = Cluster::running(3).await;
    let (mut writer, stores, own) = (Writer::new(&cluster), pids(&cluster), [std::process::id()]);
    let syncs = async || {
        futures::future::join_all((0..3).map(|at| cluster.metric(at, "syncs"))).await.iter().sum::<f64>()
    };
    writer.round(true).await;
    let before = usage(&stores);
    sleep(GAP * SLOTS_PER_ROUND).await;
    let each = |now: [f64; 2], before: [f64; 2]| {
        let [cpu, switches] = [0, 1].map(|at| (now[at] - before[at]) / f64::from(SLOTS_PER_ROUND));
        format!("{cpu:.0} µs and {switches:.1} switches")
    };
    println!("idle, for the time of a slot: {}", each(usage(&stores), before));
    for reads_tail in [false, true].repeat(ROUNDS) {
        let before = (syncs().await, usage(&stores), usage(&own));
        let [reads, puts] = writer.round(reads_tail).await;
        let (client, store) = (each(usage(&own), before.2), each(usage(&stores), before.1));
        let syncs = (syncs().await - before.0) / f64::from(SLOTS_PER_ROUND);
        let read = if reads_tail { format!("; read {}", summary(reads)) } else { String::new() };
        println!("store {store}, {syncs:.2} syncs; client {client}; put {}{read}", summary(puts));
    }
}

/// Process 0 leads both the catalog and the stream, and 1 is the follower that they wait for.
async fn pauses() {
    for at in [1, 2, 0].repeat(2) {
        let cluster = Cluster::running(3).await;
        let mut writer = Writer::new(&cluster);
        let pause = async {
            sleep(Duration::from_secs(2)).await;
            cluster.signal(at, Signal::SIGSTOP);
            sleep(Duration::from_secs(2)).await;
            cluster.signal(at, Signal::SIGCONT);
        };
        let ([reads, puts], ()) = tokio::join!(writer.round(true), pause);
        let slots = reads.into_iter().zip(puts).map(|(read, put)| read + put);
        println!("process {at} paused for 2 s: {}", summary(slots.skip(100)));
    }
}

/// Slots while other clients put 8 MiB segments into every group: twelve at once, and 40 MB a second in all.
async fn beside_segments() {
    let cluster = Cluster::running(3).await;
    let (mut writer, bucket) = (Writer::new(&cluster), cluster.bucket());
    let segment = Bytes::from(writer.body.repeat(84));
    let put_segments = async move {
        let mut ticks = interval(Duration::from_millis(2400));
        loop {
            let (began, keys) = (ticks.tick().await, (0..12).map(|n| format!("shard/{}/1/{n}", n % 3)));
            let put = async |key: String| bucket.put(&key, segment.clone()).await.unwrap();
            futures::future::join_all(keys.map(put)).await;
            print!("{} ms, ", began.elapsed().as_millis());
        }
    };
    let other_thread =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    other_thread.spawn(put_segments);
    for _ in 0..ROUNDS {
        let [_, puts] = writer.round(true).await;
        println!("for the segments; beside them: put {}", summary(puts));
    }
    other_thread.shutdown_background();
}

pub fn run(name: &str) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(move || match name {
            "pauses" => runtime.block_on(pauses()),
            "beside" => runtime.block_on(beside_segments()),
            _ => runtime.block_on(cost()),
        });
    });
}
