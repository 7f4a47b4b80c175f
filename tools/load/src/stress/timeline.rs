//! What one kind of client saw in each second.

use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::client::Failure;
use crate::mix::Latency;

/// The requests that were due in some span of time.
#[derive(Clone, Default)]
pub(super) struct Seen {
    /// Of those that succeeded, from when they were due.
    pub latency: Latency,
    /// Of the attempts that got a 503, from when they were sent.
    pub refusals: Latency,
    /// Attempts that failed in any other way, mostly by timing out.
    pub lost: u64,
}

impl Seen {
    pub fn failures(&self) -> f64 {
        (self.refusals.count() + self.lost) as f64
    }
}

pub(super) struct Timeline {
    pub start: Instant,
    seconds: Mutex<Vec<Seen>>,
}

impl Timeline {
    pub fn begin() -> Arc<Self> {
        Arc::new(Self { start: Instant::now(), seconds: Mutex::default() })
    }

    pub fn succeeded(&self, due: Instant) {
        self.note(due, |seen| seen.latency.record(due.elapsed()));
    }

    pub fn failed(&self, sent: Instant, failure: &Failure) {
        self.note(sent, |seen| match failure.status {
            Some(503) => seen.refusals.record(sent.elapsed()),
            _ => seen.lost += 1,
        });
    }

    fn note(&self, at: Instant, change: impl FnOnce(&mut Seen)) {
        let (second, mut seconds) = ((at - self.start).as_secs() as usize, self.seconds.lock());
        if seconds.len() <= second {
            seconds.resize(second + 1, Seen::default());
        }
        change(&mut seconds[second]);
    }

    pub fn during(&self, span: impl RangeBounds<Duration>) -> Seen {
        let mut all = Seen::default();
        for (_, seen) in self.seconds.lock().iter().enumerate().filter(|(at, _)| span.contains(&seconds(*at)))
        {
            all.latency.merge(&seen.latency);
            all.refusals.merge(&seen.refusals);
            all.lost += seen.lost;
        }
        all
    }

    /// The seconds from `from` until requests no longer fail and, all together, have a p99 within `gate_millis`.
    pub fn calm_after(&self, from: Duration, gate_millis: f64) -> f64 {
        let is_calm = |after: &usize| {
            let (next, rest) = (from + seconds(*after), self.during(from + seconds(*after)..));
            let first = self.during(next..next + seconds(1)).latency;
            let is_quick = |latency: &Latency| latency.count() > 0 && latency.millis(0.99) <= gate_millis;
            rest.failures() == 0.0 && is_quick(&first) && is_quick(&rest.latency)
        };
        let length = self.seconds.lock().len();
        (0..length).find(is_calm).map_or(f64::INFINITY, |after| after as f64)
    }
}

/// A line for each second, with the timelines side by side.
pub(super) fn table(timelines: &[(&str, &Timeline)]) -> String {
    let length = timelines.iter().map(|(_, timeline)| timeline.seconds.lock().len()).max().unwrap_or(0);
    let heading = timelines.iter().map(|(name, _)| format!(" |{name:>10}  p50 ms  p99 ms  failed"));
    let line = |second| {
        let cells = timelines.iter().map(|(_, timeline)| {
            let seen = timeline.during(seconds(second)..=seconds(second));
            let [p50, p99] = [0.5, 0.99].map(|quantile| seen.latency.millis(quantile));
            format!(" |{:>10}{p50:>8.0}{p99:>8.0}{:>8}", seen.latency.count(), seen.failures())
        });
        format!("{second:>6}{}\n", String::from_iter(cells))
    };
    format!("second{}\n{}", String::from_iter(heading), String::from_iter((0..length).map(line)))
}

fn seconds(count: usize) -> Duration {
    Duration::from_secs(count as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn calm_returns_after_the_last_failure_and_the_slow_seconds() {
        let timeline = Timeline::begin();
        for (second, millis) in [1, 900, 1, 900, 1, 1].into_iter().enumerate() {
            let due = timeline.start + seconds(second);
            tokio::time::sleep_until(due + Duration::from_millis(millis)).await;
            timeline.succeeded(due);
        }
        assert_eq!(timeline.calm_after(seconds(1), 15.0), 3.0);
        timeline.failed(Instant::now(), &Failure { status: None, retry_after: None, detail: String::new() });
        assert_eq!(timeline.calm_after(seconds(1), 15.0), f64::INFINITY);
    }
}
