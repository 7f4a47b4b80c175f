//! Whether this node's tasks wait for a core.
//!
//! It goes by how late a task wakes. That counts its own threads' queues, a quota and other programs alike. It does not
//! count flushes and merges, which take only the cores that requests leave.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use windlass_base::metrics::Histogram;
use windlass_base::{Env, step_aside};

/// A probe sleeps so long. A timer may fire up to one tick late on an idle machine.
const PROBE_SLEEPS: Duration = Duration::from_millis(10);
const TIMER_TICK: Duration = Duration::from_millis(1);
/// The lag is the median of so many probes, so one stall is not taken for a lack of cores.
const PROBES: usize = 5;
/// Cores keep up while tasks wake no later than this. A write waits for a core some twenty times, here and in other processes.
/// At twice the lag they are said to after every fourth probe, and so on: other programs may cause it, whatever this node does.
const MOST_LAG: Duration = Duration::from_millis(4);
/// From this lag on they never do.
const HOPELESS_LAG: Duration = Duration::from_millis(20);
/// Probes go on for so long after they were last needed. Writes come in bursts, and the moments between those count too.
const PROBING_LASTS: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(super) struct Lag {
    /// While probes run: when they were last needed, and whether for a large body.
    needed: Arc<Mutex<Option<(Instant, bool)>>>,
    tell: Arc<dyn Fn(bool) -> bool + Send + Sync>,
    lags: Histogram,
}

impl Lag {
    /// `tell` is told after each probe whether the cores have kept up, and says whether more are needed.
    pub fn new(env: &Env, tell: impl Fn(bool) -> bool + Send + Sync + 'static) -> Self {
        let lags = env
            .metrics()
            .seconds("write_lag_seconds", "How late tasks wake, while the window of writes is in full use");
        Self { needed: Arc::default(), tell: Arc::new(tell), lags }
    }

    /// No probe runs until this is called. They take the way of large bodies if this `is_large`.
    pub fn watch(&self, env: &Env, is_large: bool) {
        if self.needed.lock().replace((Instant::now(), is_large)).is_none() {
            env.detach(self.clone().probe());
        }
    }

    async fn probe(self) {
        let (mut probes, mut progress) = (VecDeque::new(), 0.0);
        loop {
            let is_large = {
                let mut needed = self.needed.lock();
                needed.take_if(|(at, _)| at.elapsed() >= PROBING_LASTS);
                let Some((_, is_large)) = *needed else { return };
                is_large
            };
            let due = Instant::now() + PROBE_SLEEPS;
            sleep_until(due).await;
            let _aside = if is_large { Some(step_aside().await) } else { None };
            probes.truncate(PROBES - 1);
            probes.push_front(due.elapsed().saturating_sub(TIMER_TICK));
            let mut lags = Vec::from(probes.clone());
            lags.sort_unstable();
            let lag = lags[lags.len() / 2];
            self.lags.observe(lag.as_secs_f64());
            if lag < HOPELESS_LAG {
                progress += MOST_LAG.div_duration_f64(lag.max(MOST_LAG)).powi(2);
            }
            let have_kept_up = progress >= 1.0;
            progress %= 1.0;
            if (self.tell)(have_kept_up) {
                self.needed.lock().iter_mut().for_each(|(at, _)| *at = Instant::now());
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_lasting_lag_counts_and_probes_end_when_nobody_needs_them() {
    let (env, seen) = (Env::seeded(0), Arc::new(Mutex::new(String::new())));
    let noted = seen.clone();
    let lag = Lag::new(&env, move |have_kept_up| {
        noted.lock().push(if have_kept_up { '+' } else { '-' });
        noted.lock().len() < 18
    });
    lag.watch(&env, false);
    for late in [0, 0, 300, 0, 0, 0, 0, 9, 9, 9, 9, 9, 9, 9, 9, 0, 0, 0, 600, 0, 0] {
        tokio::task::yield_now().await;
        tokio::time::advance(PROBE_SLEEPS + Duration::from_millis(late)).await;
        tokio::task::yield_now().await;
    }
    assert_eq!(*seen.lock(), "+++++++++---+---+++");
}
