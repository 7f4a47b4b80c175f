//! Whether followers would save a shard's scans more work than they add.
//!
//! An asker sees only that it waits, which it also does for an owner that is paused or swamped with writes. Each follower
//! applies all the rows again, so there followers would add to the cause. Only the node that answers can tell the two apart.
//! It counts work and not time, since a crowded machine stretches all times.
//!
//! A follower also fetches the segments that it reads, and again after each merge, whereas the owner caches what it writes. An
//! owner that only waits for the store would so get rivals that wait for it too.

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::POINTS_PER_SCAN;
use crate::meter::Rate;

/// Work is counted in points. Applying one takes about as long as decoding this many values, and it has this many plain bytes.
const VALUES_PER_POINT: usize = 16;
const BYTES_PER_POINT: usize = 10;
/// Up to seven followers each apply the rows, but none flushes them.
const OVER_WRITES: f64 = 4.0;
/// A follower has only its share of the scans, and goes on until that has halved.
const FOLLOWER_SHARE: f64 = 1.0 / 16.0;
/// A follower is taken to fetch a shard's newest segments, up to this much of them, this often.
const MAX_FETCHED_BYTES: u64 = 512 << 20;
const FETCHED_EVERY_SECONDS: f64 = 30.0;

pub(crate) struct Burden {
    share: f64,
    /// The work of the scans, and of the rows.
    rates: Mutex<[Rate; 2]>,
}

impl Burden {
    pub fn new(follows: bool) -> Self {
        let rates = [(); 2].map(|()| Rate::new(Instant::now()));
        Self { share: if follows { FOLLOWER_SHARE } else { 1.0 }, rates: Mutex::new(rates) }
    }

    pub fn note_scan(&self, values: usize) {
        self.rates.lock()[0].add(Instant::now(), POINTS_PER_SCAN as usize + values / VALUES_PER_POINT);
    }

    pub fn note_rows(&self, plain_bytes: usize) {
        self.rates.lock()[1].add(Instant::now(), plain_bytes / BYTES_PER_POINT);
    }

    /// With the parts of one long scan, of which each follower fetches only its own.
    pub fn is_worth_sharing(&self) -> bool {
        self.is_worth_following(0)
    }

    /// For a shard that has `stored_bytes` in segments.
    pub fn is_worth_following(&self, stored_bytes: u64) -> bool {
        let fetches =
            stored_bytes.min(MAX_FETCHED_BYTES) as f64 / BYTES_PER_POINT as f64 / FETCHED_EVERY_SECONDS;
        let now = Instant::now();
        let [scans, rows] = self.rates.lock().each_ref().map(|rate| rate.at(now));
        scans > self.share * (OVER_WRITES * rows + fetches)
    }
}

#[tokio::test(start_paused = true)]
async fn only_scans_that_outweigh_the_writes_are_worth_sharing() {
    let is_worth = async |follows, scans: usize, values, points: usize| {
        let burden = Burden::new(follows);
        for _ in 0..20 {
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            (0..scans).for_each(|_| burden.note_scan(values));
            burden.note_rows(points * BYTES_PER_POINT);
        }
        burden.is_worth_sharing()
    };
    assert!(is_worth(false, 2000, 100, 100_000).await, "dashboards");
    assert!(is_worth(false, 4, 10_000_000, 100_000).await, "an analyst");
    assert!(is_worth(true, 2000 / 8, 100, 100_000).await, "a follower's part of the dashboards");
    assert!(!is_worth(false, 2000, 100, 3_000_000).await, "a flood of writes");
    assert!(!is_worth(true, 2000 / 8, 100, 3_000_000).await, "the same at a follower");
    assert!(!is_worth(false, 50, 100, 100_000).await, "a few queries");
}

#[tokio::test(start_paused = true)]
async fn a_large_shard_is_worth_following_only_for_scans_that_outweigh_its_fetching() {
    let is_worth = async |scans: usize, stored_bytes| {
        let burden = Burden::new(false);
        for _ in 0..20 {
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            (0..scans).for_each(|_| burden.note_scan(100));
        }
        burden.is_worth_following(stored_bytes)
    };
    assert!(!is_worth(1100, 600 << 20).await, "lookups among millions of meters");
    assert!(is_worth(1100, 60 << 20).await, "the same in a small shard");
    assert!(is_worth(3000, 1 << 40).await, "dashboards over a long history");
}
