//! Whether this node's tasks wait for a core.
//!
//! It goes by how late a task wakes. That counts its own threads' queues, a quota and other programs alike. It does not
//! count flushes and merges, which take only the cores that requests leave.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use windlass_base::{Env, step_aside};

/// A probe sleeps so long. A timer may fire up to one tick late on an idle machine.
const PROBE_SLEEPS: Duration = Duration::from_millis(10);
const TIMER_TICK: Duration = Duration::from_millis(1);
/// The lag is the median of so many probes, so one stall is not taken for a lack of cores.
const PROBES: usize = 5;
/// Probes go on for so long after the last question. Writes end in bursts, and the moments between those count too.
const PROBING_LASTS: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub(super) struct Lag(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// How late each woke. The oldest is first.
    probes: VecDeque<Duration>,
    /// While probes run: when the lag was last asked for, and whether for a large body.
    asked: Option<(Instant, bool)>,
}

impl Lag {
    /// `None` at first, since no probe runs while nobody asks. They take the way of large bodies if this `is_large`.
    pub fn get(&self, env: &Env, is_large: bool) -> Option<Duration> {
        let mut state = self.0.lock();
        if state.asked.replace((Instant::now(), is_large)).is_none() {
            env.detach(self.clone().probe());
        }
        let mut lags: [Duration; PROBES] = state.probes.make_contiguous().try_into().ok()?;
        lags.sort_unstable();
        Some(lags[PROBES / 2])
    }

    async fn probe(self) {
        loop {
            let is_large = {
                let mut state = self.0.lock();
                match state.asked {
                    Some((at, is_large)) if at.elapsed() < PROBING_LASTS => is_large,
                    _ => return *state = State::default(),
                }
            };
            let due = Instant::now() + PROBE_SLEEPS;
            sleep_until(due).await;
            let _aside = if is_large { Some(step_aside().await) } else { None };
            let probes = &mut self.0.lock().probes;
            if probes.len() == PROBES {
                probes.pop_front();
            }
            probes.push_back(due.elapsed().saturating_sub(TIMER_TICK));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_lasting_lag_counts_and_probes_end_when_nobody_asks() {
    let (env, lag) = (Env::seeded(0), Lag::default());
    let mut seen = Vec::new();
    for late in [0, 300, 0, 0, 0, 0, 0, 21, 21, 21, 0, 0, 0, 600] {
        lag.get(&env, false);
        tokio::task::yield_now().await;
        tokio::time::advance(PROBE_SLEEPS + Duration::from_millis(late)).await;
        tokio::task::yield_now().await;
        seen.push(lag.get(&env, false).map_or(-1, |it| it.as_millis() as i64));
    }
    assert_eq!(seen, [-1, -1, -1, -1, 0, 0, 0, 0, 0, 20, 20, 20, 0, -1]);
}
