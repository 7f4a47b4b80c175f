//! Keeping large puts out of the way of slots, for which writers wait.
//!
//! A group's log has one order, and all groups of a process share its disk. So a slot waits for every byte that was proposed
//! before it, and a flush or a round of reels is many large puts at once. While slots pass through this process, those
//! take turns, with one part's worth of bytes in flight. See `journal/large-puts.md`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::body::MAX_BODY;
use crate::wal::{self, Traffic};

/// A part of this size costs a slot no more than another slot does.
const SMALL_BYTES: usize = 64 << 10;

/// A part that took longer than this has found the disk busy. Its turn goes on for as long again as it was late, so that
/// the slots behind it get through.
const PROMPT: Duration = Duration::from_millis(10);
/// That only spreads out a burst. Parts that have followed each other for this long need all of the disk that they can get.
const LONGEST_BURST: Duration = Duration::from_secs(5);

/// A turn ends at the latest once the WAL has had this many times its bytes, so that flushes keep up on a disk that is slow
/// throughout. Each of three processes then takes a quarter of what they all log for the WAL.
const WAL_PER_PART: u64 = 4;
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// A group that has stalled holds up the others' parts for this long.
const LONGEST_TURN: Duration = Duration::from_millis(250);
/// Well within a client's patience.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

pub struct Turns {
    wal: Arc<Traffic>,
    bytes: Arc<Semaphore>,
    /// When a part last came while no other had a turn.
    burst_began: Mutex<Instant>,
}

/// Drop this once the part has been committed.
pub struct Turn {
    _done: oneshot::Sender<()>,
}

/// Writes or queries wait for a catalog's entry and a manifest too.
fn is_awaited(key: &str) -> bool {
    wal::has_key(key) || key.starts_with("catalog/log/") || key.ends_with("/manifest")
}

impl Turns {
    pub fn new(wal: Arc<Traffic>) -> Self {
        Self { wal, bytes: Arc::new(Semaphore::new(MAX_BODY)), burst_began: Mutex::new(Instant::now()) }
    }

    /// Waits until so many `bytes` of a put to `key` may be proposed.
    pub async fn take(&self, key: &str, bytes: usize) -> Option<Turn> {
        if bytes <= SMALL_BYTES || is_awaited(key) || !self.wal.is_passing() {
            return None;
        }
        if self.bytes.available_permits() == MAX_BODY {
            *self.burst_began.lock() = Instant::now();
        }
        let turn = self.bytes.clone().acquire_many_owned(bytes.min(MAX_BODY) as u32);
        let turn = timeout(LONGEST_WAIT, turn).await.ok()?;
        let (began, rests) = (Instant::now(), self.burst_began.lock().elapsed() < LONGEST_BURST);
        let (_done, done) = oneshot::channel();
        let rested = async move {
            _ = done.await;
            if rests && began.elapsed() > PROMPT {
                sleep(began.elapsed() - PROMPT).await;
            }
        };
        let (wal, enough) = (self.wal.clone(), self.wal.bytes() + WAL_PER_PART * bytes as u64);
        let outweighed = async move {
            while wal.bytes() < enough && began.elapsed() < LONGEST_TURN {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::spawn(async move {
            tokio::select! { () = rested => {}, () = outweighed => {} }
            drop(turn);
        });
        Some(Turn { _done })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Beside a slot of so many bytes every 10 ms.
    fn beside_slots(bytes: u64) -> Turns {
        let turns = Turns::new(Arc::default());
        let wal = turns.wal.clone();
        wal.note_put(bytes);
        tokio::spawn(async move {
            loop {
                sleep(10 * MS).await;
                wal.note_put(bytes);
            }
        });
        turns
    }

    /// The milliseconds after which each of so many parts began, if all come at once and each `takes` so long.
    async fn starts(turns: &Turns, key: &str, (count, bytes): (usize, usize), takes: Duration) -> Vec<u128> {
        let began = Instant::now();
        let put = async |_| {
            let (_turn, start) = (turns.take(key, bytes).await, began.elapsed());
            sleep(takes).await;
            start.as_millis()
        };
        join_all((0..count).map(put)).await
    }

    #[tokio::test(start_paused = true)]
    async fn only_large_parts_that_nobody_waits_for_take_turns_and_only_beside_slots() {
        assert_eq!(starts(&Turns::new(Arc::default()), "shard/1", (3, MAX_BODY), 5 * MS).await, [0; 3]);
        let turns = beside_slots(1);
        for key in ["wal/s1/1", "catalog/log/1", "shard/1/manifest"] {
            assert_eq!(starts(&turns, key, (3, MAX_BODY), 5 * MS).await, [0; 3]);
        }
        assert_eq!(starts(&turns, "shard/1", (40, SMALL_BYTES), 5 * MS).await, [0; 40]);
        assert_eq!(starts(&turns, "shard/1", (3, MAX_BODY), 5 * MS).await, [0, 5, 10]);
        assert_eq!(starts(&turns, "shard/1", (4, MAX_BODY / 2), 5 * MS).await, [0, 0, 5, 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_parts_rest_in_a_burst_but_not_for_good() {
        let turns = beside_slots(1);
        assert_eq!(starts(&turns, "shard/1", (3, MAX_BODY), 30 * MS).await, [0, 50, 100]);
        let began = Instant::now();
        let keep_putting = async |_| {
            while began.elapsed() < 2 * LONGEST_BURST {
                starts(&turns, "shard/1", (1, MAX_BODY), 30 * MS).await;
            }
        };
        let last = async {
            sleep(LONGEST_BURST + 500 * MS).await;
            starts(&turns, "shard/1", (2, MAX_BODY), 30 * MS).await
        };
        let (_, last) = tokio::join!(join_all((0..2).map(keep_putting)), last);
        assert_eq!(last[1] - last[0], 30);
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_slow_disk_nor_a_stalled_group_starves_the_parts() {
        let (parts, stall) = ((20, MAX_BODY), Duration::from_secs(60));
        let beside_many = starts(&beside_slots(MAX_BODY as u64), "shard/1", parts, stall).await;
        assert!(beside_many.windows(2).all(|it| (30..=50).contains(&(it[1] - it[0]))), "{beside_many:?}");
        let beside_few = starts(&beside_slots(1), "shard/1", parts, stall).await;
        assert_eq!([beside_few[1], beside_few[19]], [LONGEST_TURN.as_millis(), LONGEST_WAIT.as_millis()]);
    }
}
