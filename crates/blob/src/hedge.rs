//! When to send a slow request a second time.
//!
//! A copy usually gets past whatever holds it up. But if the store is
//! slow because it is overloaded, copies make that worse. So a request must be slow compared with recent ones,
//! and only one in ten may be copied.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const REQUESTS_PER_COPY: u32 = 10;
/// Enough saved up to copy all that is in flight when a store process hangs.
const MAX_CREDIT: u32 = 8 * REQUESTS_PER_COPY;

pub struct Hedge {
    min_delay: Duration,
    times_usual: u32,
    /// A moving average of the time that a request takes.
    usual: Duration,
    credit: u32,
}

impl Hedge {
    /// A request is copied once it has taken both `min_delay` and this many times the usual.
    pub fn new(min_delay: Duration, times_usual: u32) -> Self {
        Self { min_delay, times_usual, usual: Duration::ZERO, credit: MAX_CREDIT }
    }

    /// Makes a request, and a second if the first is slow. Gives the answer that comes first.
    pub async fn run<F: Future>(hedge: &Mutex<Self>, request: impl Fn() -> F) -> F::Output {
        let (began, delay) = (Instant::now(), hedge.lock().delay());
        let copy = async {
            sleep(delay).await;
            let allowed = hedge.lock().spend();
            if allowed { request().await } else { std::future::pending().await }
        };
        let answer = tokio::select! {
            biased;
            answer = request() => answer,
            answer = copy => answer,
        };
        hedge.lock().landed(began.elapsed());
        answer
    }

    /// Starts `copy` beside `first` once that has stood still for the delay, by the time at which it last `moved`, if it has.
    pub(crate) async fn run_while_still<T>(
        hedge: &Mutex<Self>,
        moved: impl Fn() -> Option<Instant>,
        first: impl Future<Output = T>,
        copy: impl Future<Output = T>,
    ) -> T {
        let delay = hedge.lock().delay();
        let copy = async {
            while let left = delay.saturating_sub(moved().map_or(Duration::ZERO, |at| at.elapsed()))
                && !left.is_zero()
            {
                sleep(left).await;
            }
            let allowed = hedge.lock().spend();
            if allowed { copy.await } else { std::future::pending().await }
        };
        let answer = tokio::select! {
            biased;
            answer = first => answer,
            answer = copy => answer,
        };
        hedge.lock().landed(Duration::ZERO);
        answer
    }

    fn delay(&self) -> Duration {
        self.min_delay.max(self.usual * self.times_usual)
    }

    /// Whether a copy may be sent now.
    fn spend(&mut self) -> bool {
        self.credit.checked_sub(REQUESTS_PER_COPY).map(|left| self.credit = left).is_some()
    }

    fn landed(&mut self, took: Duration) {
        self.usual = (self.usual * 7 + took) / 8;
        self.credit = MAX_CREDIT.min(self.credit + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_is_slow_throughout_gets_few_copies() {
        let mut hedge = Hedge::new(Duration::from_millis(400), 4);
        let mut copies = 0;
        for _ in 0..1000 {
            copies += u32::from(hedge.spend());
            hedge.landed(Duration::from_secs(1));
        }
        assert!((100..=108).contains(&copies), "{copies}");
        assert!(hedge.delay() > Duration::from_secs(3));
    }
}
