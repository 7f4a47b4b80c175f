//! What the utility's burst asks of the store: six streams of slots, flushes in waves, and the deletion of both.
//! `WINDLASS_STORE_LOAD` multiplies the bytes, to bring a faster disk as near to its limit.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesOrdered;
use rand::RngExt;
use tokio::time::{Instant, sleep, sleep_until};
use windlass_blob::Bucket;

use crate::cluster::Cluster;
use crate::{cpu, pids, summary};

const LENGTH: Duration = Duration::from_secs(14);
const NODES: usize = 6;

/// A stream gets a batch this often. As in a writer, those that find too many slots in flight share the next.
const GAP: Duration = Duration::from_millis(6);
const BATCH_BYTES: f64 = 100e3;
const SLOTS_IN_FLIGHT: usize = 8;
const SLOT_BYTES: usize = 4 << 20;
const TRIM_EVERY: Duration = Duration::from_secs(4);

/// In a wave, each node puts this many bytes, two segments at a time, and deletes those of the wave before.
const WAVE_EVERY: Duration = Duration::from_secs(4);
const WAVE_BYTES: f64 = 32e6;
const SEGMENT_BYTES: [usize; 4] = [300 << 10, 1500 << 10, 6 << 20, 16 << 20];

struct Node {
    id: usize,
    bucket: Bucket,
    noise: Bytes,
    load: f64,
    start: Instant,
}

impl Node {
    /// Returns how long each batch waited, from when it was due.
    async fn write_slots(&self) -> Vec<Duration> {
        let key = |slot: usize| format!("wal/s{}/1-{slot:012}", self.id);
        let (batch_bytes, batches) =
            ((BATCH_BYTES * self.load) as usize, LENGTH.div_duration_f64(GAP) as u32);
        let due = |batch: u32| self.start + GAP * batch + GAP * self.id as u32 / NODES as u32;
        let (mut puts, mut waits) = (FuturesOrdered::new(), Vec::new());
        let (mut next, mut slot, mut trimmed, mut trim_at) = (0, 0, 0, self.start + TRIM_EVERY);
        while next < batches || !puts.is_empty() {
            tokio::select! {
                Some(settled) = puts.next() => waits.extend(Iterator::map(settled, |it| due(it).elapsed())),
                () = sleep_until(due(next)), if next < batches && puts.len() < SLOTS_IN_FLIGHT => {
                    let ready = (next..batches).take_while(|it| due(*it) <= Instant::now());
                    let count = ready.take(SLOT_BYTES / batch_bytes).count();
                    let (key, body) = (key(slot), self.noise.slice(..count * batch_bytes));
                    puts.push_back(async move {
                        self.bucket.create(&key, body).await.unwrap();
                        next..next + count as u32
                    });
                    (next, slot) = (next + count as u32, slot + 1);
                }
                () = sleep_until(trim_at) => {
                    let (bucket, floor) = (self.bucket.clone(), slot - puts.len());
                    let keys: Vec<_> = (trimmed..floor).map(key).collect();
                    tokio::spawn(async move { bucket.delete_all(&keys).await });
                    (trimmed, trim_at) = (floor, trim_at + TRIM_EVERY);
                }
            }
        }
        waits
    }

    /// Returns how long each wave took.
    async fn flush(&self) -> Vec<Duration> {
        let (mut earlier, mut times) = (Vec::new(), Vec::new());
        for wave in 0..LENGTH.div_duration_f64(WAVE_EVERY) as u32 {
            sleep_until(self.start + WAVE_EVERY * wave + WAVE_EVERY / 2).await;
            let (began, mut left) = (Instant::now(), (WAVE_BYTES * self.load) as usize);
            let sizes = std::iter::from_fn(|| {
                let size = left.min(SEGMENT_BYTES[rand::rng().random_range(..SEGMENT_BYTES.len())]);
                left -= size;
                (size > 0).then_some(size)
            });
            let put = async |(number, size): (usize, usize)| {
                let key = format!("shard/{}/{wave}/{number}", self.id);
                self.bucket.put(&key, self.noise.slice(..size)).await.unwrap();
                key
            };
            let keys = futures::stream::iter(sizes.enumerate()).map(put).buffer_unordered(2).collect().await;
            times.push(began.elapsed());
            self.bucket.delete_all(&std::mem::replace(&mut earlier, keys)).await.unwrap();
        }
        times
    }
}

pub async fn run() {
    let load = std::env::var("WINDLASS_STORE_LOAD").map_or(1.0, |it| it.parse().expect("a number"));
    let cluster = Cluster::running(3).await;
    let noise = Bytes::from_iter(rand::random_iter::<u8>().take(16 << 20));
    sleep(Duration::from_secs(1)).await;
    let (start, pids) = (Instant::now(), pids(&cluster));
    let cpu_before = cpu(&pids);
    let play = |id| {
        let node = Node { id, bucket: cluster.bucket(), noise: noise.clone(), load, start };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let both = move || runtime.block_on(async { tokio::join!(node.write_slots(), node.flush()) });
        tokio::task::spawn_blocking(both)
    };
    let (slots, waves): (Vec<_>, Vec<_>) =
        join_all((0..NODES).map(play)).await.into_iter().map(Result::unwrap).unzip();
    let cores = (cpu(&pids) - cpu_before) / start.elapsed().as_secs_f64();
    let syncs: f64 = join_all((0..3).map(|at| cluster.metric(at, "syncs"))).await.iter().sum();
    let hand_overs: usize = (0..3).map(|at| cluster.log(at).matches("handed the lead over").count()).sum();
    println!(
        "burst at {load}: a batch {}; a wave {}; {cores:.2} cores, {:.0} syncs a second, {hand_overs} hand-overs",
        summary(slots.concat()),
        summary(waves.concat()),
        syncs / start.elapsed().as_secs_f64()
    );
}
