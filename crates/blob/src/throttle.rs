//! Sending less while the store asks for less.
//!
//! Backing off each request is not enough: new ones keep coming, and each is then sent several times. So a
//! throttled bucket spaces out all its attempts, first ones included.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// The gap between attempts doubles from the first of these to the second, and each answer takes a quarter off.
const SHORTEST_GAP: Duration = Duration::from_millis(2);
const LONGEST_GAP: Duration = Duration::from_millis(100);
/// Complaints that come closer together are about attempts that were in flight together, and count once.
const ONE_COMPLAINT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Throttle {
    /// The gap, if there is one, and when it was last widened.
    gap: Mutex<Option<(Duration, Instant)>>,
    /// Held for one gap by each attempt in turn.
    turn: tokio::sync::Mutex<()>,
}

impl Throttle {
    fn gap(&self) -> Option<Duration> {
        self.gap.lock().map(|(gap, _)| gap)
    }

    /// Waits until an attempt may be made, and returns false if the queue ahead outlasts `patience`.
    pub async fn wait_turn(&self, patience: Duration) -> bool {
        if self.gap().is_none() {
            return true;
        }
        let Ok(_turn) = timeout(patience, self.turn.lock()).await else { return false };
        if let Some(gap) = self.gap() {
            sleep(gap).await;
        }
        true
    }

    pub fn slow_down(&self) {
        let mut gap = self.gap.lock();
        *gap = match *gap {
            Some((_, widened)) if widened.elapsed() < ONE_COMPLAINT => return,
            Some((gap, _)) => Some((LONGEST_GAP.min(2 * gap), Instant::now())),
            None => Some((SHORTEST_GAP, Instant::now())),
        };
    }

    pub fn speed_up(&self) {
        let mut gap = self.gap.lock();
        *gap = gap.map(|(gap, widened)| (gap * 3 / 4, widened)).filter(|(gap, _)| *gap >= SHORTEST_GAP / 2);
    }
}
