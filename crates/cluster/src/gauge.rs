//! What a member measures of itself for the steward.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::Env;
use windlass_stream::Streams;

use crate::strain::Running;

const READ_EVERY: Duration = Duration::from_secs(1);
/// [`Running`] spans the time between this many readings. A batch, or the backlog of a short stall, fills less of it.
const READINGS: usize = 4;

/// A time, and two counts of time until then.
type Reading = (Instant, [Duration; 2]);

/// In thousandths of the time between two readings.
fn shares(before: Reading, after: Reading) -> [u64; 2] {
    let share = |of: usize| after.1[of].saturating_sub(before.1[of]).div_duration_f64(after.0 - before.0);
    [0, 1].map(|of| (share(of) * 1e3) as u64)
}

fn demands(env: &Env) -> Reading {
    (Instant::now(), [env.cpu_demand(), env.loop_demand()])
}

pub(crate) struct Gauge {
    env: Env,
    /// As of the last call of [`Self::pressures`].
    demands: Mutex<Reading>,
    /// The oldest first.
    times: Mutex<VecDeque<Reading>>,
    /// The mean time of its slots between those readings.
    slot_times: Mutex<[Option<Duration>; READINGS - 1]>,
}

impl Gauge {
    pub fn new(env: &Env) -> Self {
        Self {
            env: env.clone(),
            demands: Mutex::new(demands(env)),
            times: Mutex::default(),
            slot_times: Mutex::default(),
        }
    }

    /// The shares of their time that the cores and the event loop have run or waited to, since the last call.
    pub fn pressures(&self) -> (u64, u64) {
        let now = demands(&self.env);
        shares(std::mem::replace(&mut *self.demands.lock(), now), now).into()
    }

    /// A member that has only just started counts as idle.
    pub fn running(&self) -> Running {
        let times = self.times.lock();
        let [tasks, event_loop] = times.get(READINGS - 1).map_or([0; 2], |&last| shares(times[0], last));
        Running { tasks, event_loop }
    }

    /// What its slots have taken in the best of the last seconds, so that one stall does not count. `None` if it has put
    /// none in several of them.
    pub fn slot_millis(&self) -> Option<u64> {
        let times =
            Vec::from_iter(self.slot_times.lock().iter().flatten().map(|time| time.as_millis() as u64));
        times.iter().copied().min().filter(|_| times.len() >= READINGS - 2)
    }

    /// Takes readings until the member becomes full, having not been.
    pub async fn fills(&self, streams: &Streams) {
        loop {
            let was_full = self.running().is_full();
            self.env.doze(READ_EVERY).await;
            let reading = (Instant::now(), [self.env.task_time(), self.env.loop_time()]);
            {
                let (mut times, mut slot_times) = (self.times.lock(), self.slot_times.lock());
                slot_times.rotate_right(1);
                slot_times[0] = streams.take_slot_time();
                times.push_back(reading);
                if times.len() > READINGS {
                    times.pop_front();
                }
            }
            if !was_full && self.running().is_full() {
                return;
            }
        }
    }
}
