//! Waking when a request is due.
//!
//! Latency counts from that moment. Tokio's timers are a millisecond late on average and often two, which is much of
//! a query's gate. So a thread of its own times the last stretch.

use std::collections::BTreeMap;
use std::sync::Once;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;
use tokio::time::Instant;

static WAITING: Mutex<BTreeMap<Instant, Vec<oneshot::Sender<()>>>> = Mutex::new(BTreeMap::new());
static SOONER: Condvar = Condvar::new();
const LAST_STRETCH: Duration = Duration::from_millis(4);

pub(super) async fn sleep_until(due: Instant) {
    static STARTED: Once = Once::new();
    if due > Instant::now() + LAST_STRETCH {
        tokio::time::sleep_until(due - LAST_STRETCH).await;
    }
    if due <= Instant::now() {
        return;
    }
    STARTED.call_once(|| drop(std::thread::spawn(wake_each_in_turn)));
    let (wake, woken) = oneshot::channel();
    {
        let mut waiting = WAITING.lock();
        if waiting.first_key_value().is_none_or(|(&first, _)| due < first) {
            SOONER.notify_one();
        }
        waiting.entry(due).or_default().push(wake);
    }
    woken.await.expect("the thread wakes all that wait");
}

fn wake_each_in_turn() {
    let mut waiting = WAITING.lock();
    loop {
        match waiting.first_entry().map(|first| (*first.key(), first)) {
            Some((due, first)) if due <= Instant::now() => {
                first.remove().into_iter().for_each(|wake| _ = wake.send(()));
            }
            Some((due, _)) => _ = SOONER.wait_until(&mut waiting, due.into_std()),
            None => SOONER.wait(&mut waiting),
        }
    }
}

#[tokio::test]
async fn nobody_is_woken_early_or_forgotten() {
    let start = Instant::now();
    let wait = async |micros| {
        let due = start + Duration::from_micros(micros);
        sleep_until(due).await;
        assert!(Instant::now() >= due);
    };
    futures::future::join_all([9_000, 3_000, 0, 3_000, 500, 20_000].map(wait)).await;
}
