//! One rhythm for all periodic chores.
//!
//! A process has about eighty a second, and waking its thread costs more than any of them. Left to drift apart,
//! each is a wake-up of its own.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Waits for the next multiple of `period`, which is also when every chore of a period that divides it runs.
pub async fn next_beat(period: Duration) {
    let now = Instant::now();
    let since_last = now.saturating_duration_since(*ORIGIN).as_nanos() % period.as_nanos();
    sleep_until(now + period - Duration::from_nanos(since_last as u64)).await;
}
