//! A bound on the requests in flight that no caller can block for good.
//!
//! A request keeps its place while nobody polls it, as in a buffered stream whose reader has paused. If that reader
//! waits for another request of the same lane, it would wait for ever. So a lane in which no request has been polled for a
//! while gets new places. A slow store does not cause that, since its requests are still polled.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

/// A request that is polled says so this often.
const BEAT: Duration = Duration::from_millis(500);
const ABANDONED_AFTER: Duration = Duration::from_secs(2);

pub struct Lane {
    width: usize,
    /// The places, and when one of them was last seen in use.
    state: Mutex<(Arc<Semaphore>, Instant)>,
}

pub struct Place<'a> {
    lane: &'a Lane,
    _permit: OwnedSemaphorePermit,
}

impl Lane {
    pub fn new(width: usize) -> Self {
        Self { width, state: Mutex::new((Arc::new(Semaphore::new(width)), Instant::now())) }
    }

    pub async fn enter(&self) -> Place<'_> {
        loop {
            let mut permit = pin!(self.state.lock().0.clone().acquire_owned());
            let permit = loop {
                match timeout(ABANDONED_AFTER, &mut permit).await {
                    Ok(permit) => break permit,
                    Err(_) => self.renew_if_abandoned(),
                }
            };
            if let Ok(permit) = permit {
                self.beat();
                return Place { lane: self, _permit: permit };
            }
        }
    }

    fn beat(&self) {
        self.state.lock().1 = Instant::now();
    }

    /// Those who wait for the old places then ask for the new.
    fn renew_if_abandoned(&self) {
        let mut state = self.state.lock();
        if state.1.elapsed() >= ABANDONED_AFTER {
            tracing::info!("passing by requests to the store whose callers have paused");
            state.0.close();
            *state = (Arc::new(Semaphore::new(self.width)), Instant::now());
        }
    }
}

impl Place<'_> {
    pub async fn hold_for<T>(self, request: impl Future<Output = T>) -> T {
        let mut request = pin!(request);
        loop {
            tokio::select! {
                biased;
                answer = &mut request => return answer,
                () = sleep(BEAT) => self.lane.beat(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::{StreamExt, stream};

    use super::*;

    async fn request(lane: &Lane, seconds: u64) {
        lane.enter().await.hold_for(sleep(Duration::from_secs(seconds))).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_is_not_blocked_by_its_own_paused_reads() {
        let lane = Lane::new(2);
        let mut reads = stream::iter(1..=8).map(|seconds| request(&lane, seconds)).buffered(4);
        let all = async {
            while reads.next().await.is_some() {
                request(&lane, 1).await;
            }
        };
        timeout(Duration::from_secs(100), all).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn slow_requests_keep_their_places() {
        let (lane, began) = (Lane::new(2), Instant::now());
        join_all((0..6).map(|_| request(&lane, 60))).await;
        assert_eq!(began.elapsed().as_secs(), 180);
    }
}
