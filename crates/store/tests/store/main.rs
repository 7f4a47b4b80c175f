//! The store, tested from outside as real processes.

#[allow(dead_code)]
mod cluster;
mod conformance;
mod minio;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// `len` bytes that depend only on `seed`.
fn noise(seed: u64, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}
