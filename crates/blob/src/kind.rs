//! Which kind of store a bucket is in, for those who decide how often to use it. No promise rests on this.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

/// No cloud store's standard class answers a put this fast, and any nearby store often does.
const NEARBY_PUT: Duration = Duration::from_millis(15);
/// The time of a larger put says more about the link than about the store.
const SMALL_PUT_BYTES: usize = 1 << 20;
/// A store is distant once this many puts in a row have been slow, from the start or later on.
const SLOW_FROM_START: u32 = 12;
const SLOW_LATER: u32 = 64;
/// It is nearby again once this many of the last 64 were fast, so a lucky few change nothing.
const FAST_TO_RETURN: u32 = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreKind {
    /// `windlass store`, by its own word, with what it adds to S3 turned on.
    Bundled,
    /// Any other store that answers within a few milliseconds, such as MinIO on the same network.
    Nearby,
    /// As slow as S3, and taken to charge for each request.
    Distant,
}

impl StoreKind {
    pub fn is_billed(self) -> bool {
        self == Self::Distant
    }
}

/// Tells a nearby store from a distant one by the time of its puts.
#[derive(Default)]
pub(crate) struct Distance {
    is_distant: AtomicBool,
    /// How many puts there have been, and a bit for each of the latest that is set if it was fast.
    history: Mutex<(u32, u64)>,
}

impl Distance {
    pub fn kind(&self) -> StoreKind {
        if self.is_distant.load(Ordering::Relaxed) { StoreKind::Distant } else { StoreKind::Nearby }
    }

    pub fn note_put(&self, bytes: usize, took: Duration) {
        if bytes > SMALL_PUT_BYTES {
            return;
        }
        let (puts, fast) = &mut *self.history.lock();
        (*puts, *fast) = (puts.saturating_add(1), *fast << 1 | u64::from(took < NEARBY_PUT));
        if *puts >= SLOW_FROM_START && fast.trailing_zeros() >= SLOW_LATER {
            self.is_distant.store(true, Ordering::Relaxed);
        } else if fast.count_ones() >= FAST_TO_RETURN {
            self.is_distant.store(false, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_odd_puts_do_not_change_the_verdict_and_a_lasting_change_does() {
        let distance = Distance::default();
        let after = |count: u32, millis: &[u64]| {
            for millis in (0..count).flat_map(|_| millis) {
                distance.note_put(100, Duration::from_millis(*millis));
            }
            distance.kind()
        };
        assert_eq!(after(SLOW_FROM_START, &[50]), StoreKind::Distant);
        assert_eq!(after(100, &[3, 50, 50, 50, 50]), StoreKind::Distant);
        assert_eq!(after(FAST_TO_RETURN, &[3]), StoreKind::Nearby);
        assert_eq!(after(SLOW_LATER - 1, &[50]), StoreKind::Nearby);
        assert_eq!(after(1, &[50]), StoreKind::Distant);
    }
}
