//! Trying again, with pauses that double.

use std::time::Duration;

use crate::Env;

/// The pauses between tries.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    next: Duration,
    longest: Duration,
}

impl Backoff {
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { next: first, longest }
    }

    /// How long to wait now, give or take a half.
    pub fn next_pause(&mut self, env: &Env) -> Duration {
        let pause = self.next;
        self.next = self.longest.min(pause * 2);
        env.jitter(pause)
    }
}

/// Tries until it works or the task's scope ends. `what` completes "cannot ... yet".
///
/// This is for work that has no safe alternative: a put that failed may still land, so the only way on is to put the
/// same bytes again. The bucket has already retried for seconds, so the pauses only stop a failure that comes at once
/// from spinning.
pub async fn insist<T, E, F>(env: &Env, what: &str, mut attempt: impl FnMut() -> F) -> T
where
    F: Future<Output = Result<T, E>>,
    E: std::fmt::Display,
{
    let mut backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(2));
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => tracing::warn!(%error, "cannot {what} yet"),
        }
        tokio::time::sleep(backoff.next_pause(env)).await;
    }
}
