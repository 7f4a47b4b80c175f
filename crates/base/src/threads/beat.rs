//! Waking less often, on a node that serves a crowd.
//!
//! Each message for a sleeping loop interrupts an idle core, and is then served with cold caches. A loop that sleeps to a beat
//! is woken by nobody, and finds several. A few clients that each wait for their answers would only be slowed by that, so it
//! takes a crowd. A loop that is idle or full is not affected either way.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};

const BEAT: Duration = Duration::from_millis(2);
/// So many clients are a crowd.
pub(super) const CROWD: usize = 1024;
/// A loop that is less busy than this would seldom find two messages.
pub(super) const BUSY: f64 = 0.3;

thread_local! {
    /// Whether this thread's loop keeps to the beat.
    pub(super) static KEEPS_BEAT: Cell<bool> = const { Cell::new(false) };
    /// When it first woke after its last rest.
    static WOKE: Cell<Option<Instant>> = const { Cell::new(None) };
    /// Just before its timers began to count.
    pub(super) static BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// The runtime for one of a node's event loops.
pub fn event_loop() -> io::Result<Runtime> {
    let wake = || WOKE.set(WOKE.get().or_else(|| KEEPS_BEAT.get().then(Instant::now)));
    let rest =
        || WOKE.take().into_iter().for_each(|woke| std::thread::sleep(BEAT.saturating_sub(woke.elapsed())));
    BEGAN.set(Some(Instant::now()));
    Builder::new_current_thread().enable_all().on_thread_unpark(wake).on_thread_park(rest).build()
}

#[test]
fn a_loop_that_keeps_the_beat_wakes_once_in_each() {
    let runtime = event_loop().unwrap();
    KEEPS_BEAT.set(true);
    let (began, parks) = (Instant::now(), || runtime.metrics().worker_park_count(0) as u32);
    runtime.block_on(async {
        while parks() < 50 {
            tokio::time::sleep(Duration::from_micros(1)).await;
        }
    });
    assert!(began.elapsed() >= BEAT * 49);
}
