//! How far the load is behind its schedule.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct Backlog(Arc<Mutex<Open>>);

#[derive(Default)]
struct Open {
    /// Each due time has a serial number, since requests can share one.
    dues: BTreeSet<(Instant, u64)>,
    serial: u64,
}

/// Keeps a request in the backlog until dropped.
pub(super) struct Owed(Arc<Mutex<Open>>, (Instant, u64));

impl Backlog {
    pub fn owe(&self, due: Instant) -> Owed {
        let mut open = self.0.lock();
        open.serial += 1;
        let key = (due, open.serial);
        open.dues.insert(key);
        Owed(self.0.clone(), key)
    }

    /// How long ago the oldest unfinished request was due.
    pub fn age(&self) -> Duration {
        self.0.lock().dues.first().map_or(Duration::ZERO, |(due, _)| due.elapsed())
    }
}

impl Drop for Owed {
    fn drop(&mut self) {
        self.0.lock().dues.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_age_is_that_of_the_oldest_request_still_open() {
        let (backlog, second) = (Backlog::default(), Duration::from_secs(1));
        let past = Instant::now() - second;
        let [first, twin, _future] = [past, past, past + 3600 * second].map(|due| backlog.owe(due));
        drop(first);
        assert!(backlog.age() >= second);
        drop(twin);
        assert_eq!(backlog.age(), Duration::ZERO);
    }
}
