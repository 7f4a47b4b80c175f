//! Telling an endpoint that has stopped from one that is busy.
//!
//! A fixed time-out would have to allow for the largest body on the slowest disk, so a waiting request has its
//! endpoint probed instead. Giving up closes connections and resends bodies, which makes an overload worse. So
//! any response counts as life, and each verdict of silence doubles the wait for the next, on every endpoint.
//! That longer wait is for a store that is slow as a whole, and is cut short if another endpoint answers promptly.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// A request that has waited this long, with nothing else heard from its endpoint, causes a probe.
const PROBE_AFTER: Duration = Duration::from_millis(250);
const FIRST_TIMEOUT: Duration = Duration::from_millis(500);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(8);

/// The most that an endpoint is given while another answers promptly.
const SINGLED_OUT_AFTER: Duration = Duration::from_secs(1);

/// Where requests take a few milliseconds and there has been no verdict lately, a probe comes this soon, and is
/// given as long again if another endpoint answers.
const QUICK_STEP: Duration = Duration::from_millis(90);

/// The time-out returns to its first value after this long without a verdict.
const CALM_AFTER: Duration = Duration::from_secs(3);

struct Endpoint {
    heard: Mutex<Instant>,
    /// When it was last found silent. Held during a probe, so that waiting requests share one.
    silent_at: tokio::sync::Mutex<Option<Instant>>,
}

pub struct Liveness {
    endpoints: Vec<Endpoint>,
    /// The time-out for a probe, and until when it applies.
    raised: Mutex<(Duration, Instant)>,
}

impl Liveness {
    pub fn new(endpoints: usize) -> Self {
        let endpoint = |_| Endpoint { heard: Mutex::new(Instant::now()), silent_at: None.into() };
        Self {
            endpoints: (0..endpoints).map(endpoint).collect(),
            raised: Mutex::new((FIRST_TIMEOUT, Instant::now())),
        }
    }

    pub fn heard(&self, endpoint: usize) {
        *self.endpoints[endpoint].heard.lock() = Instant::now();
    }

    pub fn quiet_for(&self, endpoint: usize) -> Duration {
        self.endpoints[endpoint].heard.lock().elapsed()
    }

    /// Returns once the endpoint is found silent. `probe` says whether it got any response from an endpoint.
    pub async fn silence<F: Future<Output = bool>>(
        &self,
        at: usize,
        is_nearby: bool,
        probe: impl Fn(usize) -> F,
    ) {
        let (endpoint, began) = (&self.endpoints[at], Instant::now());
        loop {
            let is_quick = is_nearby && self.raised.lock().1 <= Instant::now();
            let (step, grace) = if is_quick {
                (QUICK_STEP, Duration::ZERO)
            } else {
                (PROBE_AFTER, SINGLED_OUT_AFTER - PROBE_AFTER)
            };
            sleep(step).await;
            let mut silent_at = endpoint.silent_at.lock().await;
            if *silent_at >= Some(began) {
                return;
            }
            if self.quiet_for(at) < step {
                continue;
            }
            let (raised, until) = *self.raised.lock();
            let (allowed, sent) =
                (if Instant::now() < until { raised } else { FIRST_TIMEOUT }, Instant::now());
            let answers = async {
                tokio::select! {
                    biased;
                    answered = probe(at) => answered,
                    () = self.single_out(at, grace, step, &probe) => false,
                }
            };
            if timeout(allowed, Box::pin(answers)).await == Ok(true) {
                self.heard(at);
            } else if *endpoint.heard.lock() < sent {
                let doubled = LONGEST_TIMEOUT.min(2 * allowed);
                *self.raised.lock() = (doubled, Instant::now() + doubled + CALM_AFTER);
                *silent_at = Some(Instant::now());
                return;
            }
        }
    }

    /// Returns once one of the other endpoints has shown that the trouble is not general.
    async fn single_out<F: Future<Output = bool>>(
        &self,
        at: usize,
        grace: Duration,
        step: Duration,
        probe: impl Fn(usize) -> F,
    ) {
        sleep(grace).await;
        for other in (0..self.endpoints.len()).filter(|other| *other != at).cycle() {
            // Always waited out, so that endpoints which wake together all get to answer.
            let (answer, ()) = tokio::join!(timeout(step, probe(other)), sleep(step));
            if answer == Ok(true) {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn other_responses_count_as_life_and_each_verdict_doubles_the_wait() {
        let liveness = Liveness::new(2);
        let verdict_takes = async |endpoint| {
            let start = Instant::now();
            liveness.silence(endpoint, false, |_| pending()).await;
            start.elapsed().as_millis()
        };
        let busy = async {
            for _ in 0..20 {
                sleep(Duration::from_millis(400)).await;
                liveness.heard(0);
            }
        };
        assert!(tokio::join!(verdict_takes(0), busy).0 > 8000);
        assert_eq!((verdict_takes(1).await, verdict_takes(0).await), (1250, 2250));
        sleep(LONGEST_TIMEOUT + CALM_AFTER).await;
        assert_eq!(tokio::join!(verdict_takes(1), verdict_takes(1)), (750, 750));
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_of_all_does_not_excuse_a_later_one_of_one() {
        let liveness = Liveness::new(3);
        for endpoint in [0, 1, 2, 0] {
            liveness.silence(endpoint, false, |_| pending()).await;
        }
        let start = Instant::now();
        liveness.silence(1, true, |endpoint| async move { endpoint != 1 || pending().await }).await;
        assert_eq!(start.elapsed(), PROBE_AFTER + SINGLED_OUT_AFTER);
    }

    #[tokio::test(start_paused = true)]
    async fn a_nearby_endpoint_is_left_quickly_only_if_another_answers() {
        for (others_answer, takes) in [(true, 2 * QUICK_STEP), (false, QUICK_STEP + FIRST_TIMEOUT)] {
            let start = Instant::now();
            let probe = |endpoint| async move { (others_answer && endpoint != 1) || pending().await };
            Liveness::new(3).silence(1, true, probe).await;
            assert_eq!(start.elapsed(), takes);
        }
    }
}
