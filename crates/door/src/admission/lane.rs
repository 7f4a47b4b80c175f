//! One database's writes of one class, and how many of them may be in progress.
//!
//! That is what the lane has lately saved in the longest time that a write should take. While its homes keep up, it allows
//! several times what is sent. Where one does not, for lack of a core, a link or a disk, it leaves that home a queue of
//! this time. The rest waits at the door, and is in no other database's way.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use super::window::{Charge, Era, Fading, Window};
use crate::body::LARGE_BYTES;

/// Writes end in bursts, as far apart as slots take.
const RATE_SPAN: Duration = Duration::from_millis(500);
/// A lane is slow if its last write took this share of the longest time.
const SLOW: f64 = 0.75;
/// One that is not may have this many times as much in progress, so that it follows a step in a few round trips.
const QUICK_TIMES: usize = 2;
/// A loader fills any room. It is taken to be far from its homes only once none of its bodies has been saved within the first
/// of these for as long as the second, and with no pause as long as the third.
const FAR: [Duration; 3] = [Duration::from_millis(30), Duration::from_millis(400), Duration::from_secs(2)];

pub(super) struct Waiter {
    pub charge: Charge,
    pub wake: oneshot::Sender<Era>,
}

/// Writes whose bodies have been read.
pub(super) struct Lane {
    /// By their order of arrival.
    pub waiters: BTreeMap<u64, Waiter>,
    pub waiting_bytes: usize,
    pub running_bytes: usize,
    /// Its place in line: the clock when it came, and every byte that it has been served since.
    pub place: u64,
    saved: Fading,
    pub is_slow: bool,
    /// When the first and the last of an unbroken run of slow large bodies were saved.
    slow_run: Option<(Instant, Instant)>,
}

impl Lane {
    pub fn new(now: Instant) -> Self {
        let (waiters, waiting_bytes, running_bytes, place, is_slow, slow_run) = Default::default();
        let saved = Fading::new(RATE_SPAN, now);
        Self { waiters, waiting_bytes, running_bytes, place, saved, is_slow, slow_run }
    }

    /// Whether it may start another write, while so many `lanes` have `all_bytes` in progress.
    pub fn has_room(&self, window: &Window, (lanes, all_bytes): (usize, usize), now: Instant) -> bool {
        // A lane is only known to be slow once a write has ended. Until then many together must not take all the memory.
        let (least, times) = match self.is_slow || all_bytes > window.widest() / 2 {
            true => (window.bytes().div_ceil(lanes.max(1)), 1),
            false => (window.bytes(), QUICK_TIMES),
        };
        let most = || least + times * (self.saved.rate(now) * window.longest_write().as_secs_f64()) as usize;
        self.running_bytes < least || self.running_bytes < most().min(window.widest() / 4 * 3)
    }

    /// Whether its rate may still be doubling with each round trip. It is not if this node's cores are what is short.
    pub fn may_be_growing(&self, window_bytes: usize) -> bool {
        self.running_bytes > 2 * window_bytes || self.is_far()
    }

    pub fn is_far(&self) -> bool {
        self.slow_run.is_some_and(|(first, last)| last - first >= FAR[1])
    }

    /// `took` is `None` if the write's speed says nothing.
    pub fn note_saved(&mut self, bytes: usize, took: Option<Duration>, window: &Window, now: Instant) {
        // Writes that began together end together, and look like a high rate however long they took.
        let share = took.unwrap_or_default().div_duration_f64(window.longest_write());
        self.saved.add((bytes as f64 / share.max(1.0)) as usize, now);
        let Some(took) = took else { return };
        self.is_slow = share > SLOW;
        if bytes >= LARGE_BYTES {
            let first = self.slow_run.filter(|&(_, last)| now - last < FAR[2]).map_or(now, |run| run.0);
            self.slow_run = (took >= FAR[0]).then_some((first, now));
        }
    }
}
