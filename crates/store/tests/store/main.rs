//! The store, tested from outside as real processes.

mod access;
mod backup;
mod cluster;
mod conformance;
mod damage;
mod disks;
#[cfg(target_os = "linux")]
mod full;
mod healing;
mod histories;
mod in_turn;
mod linearizability;
mod lookups;
mod membership;
mod minio;
mod moving;
mod outsiders;
mod relay;
mod secrets;
#[cfg(target_os = "linux")]
mod stalls;
mod writes;

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use windlass_blob::Bucket;

/// For a test that this machine cannot run. CI allows none.
fn skip(reason: &str) {
    assert!(std::env::var_os("WINDLASS_NO_SKIPS").is_none(), "this test cannot run: {reason}");
    eprintln!("skipped: {reason}");
}

/// `len` bytes that depend only on `seed`.
fn noise(seed: u64, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}

/// The `n`th of a series of objects that covers every group, and sizes from a few bytes to several chunks.
fn sample(n: u64) -> (String, Bytes) {
    let directory = ["catalog/log", "wal/0", "wal/1", "wal/2"][n as usize % 4];
    let len = if n.is_multiple_of(23) { 5 << 20 } else { [9, 3000, 70_000][n as usize % 3] };
    (format!("{directory}/{n}"), noise(n, len))
}

async fn put_samples(bucket: &Bucket, samples: Range<u64>) {
    let put = async |(key, body): (String, Bytes)| bucket.put(&key, body).await.unwrap();
    stream::iter(samples.map(sample)).for_each_concurrent(4, put).await;
}

async fn check_samples(bucket: &Bucket, samples: Range<u64>) {
    for (key, body) in samples.map(sample) {
        assert!(bucket.get(&key).await.unwrap().is_some_and(|found| found.body == body), "{key} was lost");
    }
}
