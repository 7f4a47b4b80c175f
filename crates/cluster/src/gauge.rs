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

/// A time, and some counts of time until then.
type Reading<const N: usize> = (Instant, [Duration; N]);

/// In thousandths of the time between two readings.
fn shares<const N: usize>(before: Reading<N>, after: Reading<N>) -> [u64; N] {
    let share = |of: usize| after.1[of].saturating_sub(before.1[of]).div_duration_f64(after.0 - before.0);
    std::array::from_fn(|of| (share(of) * 1e3) as u64)
}

fn demands(env: &Env) -> Reading<3> {
    (Instant::now(), [env.cpu_demand(), env.loop_demand(), env.loop_time()])
}

pub(crate) struct Gauge {
    env: Env,
    /// As of the last call of [`Self::pressures`].
    demands: Mutex<Reading<3>>,
    /// The oldest first.
    times: Mutex<VecDeque<Reading<4>>>,
    /// The mean time of its slots between those readings.
    slot_times: Mutex<[Option<Duration>; READINGS - 1]>,
    /// The share of its verdicts between them that reported a queue.
    queued: Mutex<[f64; READINGS - 1]>,
}

impl Gauge {
    pub fn new(env: &Env) -> Self {
        Self {
            env: env.clone(),
            demands: Mutex::new(demands(env)),
            times: Mutex::default(),
            slot_times: Mutex::default(),
            queued: Mutex::default(),
        }
    }

    /// Since the last call: the share of their time in which the cores have been wanted, which only earlier releases go by, and
    /// that in which the event loop has been awake.
    pub fn pressures(&self) -> (u64, u64) {
        let now = demands(&self.env);
        let [cores, wanted, run] = shares(std::mem::replace(&mut *self.demands.lock(), now), now);
        (cores, self.awake(wanted, run))
    }

    /// Under a quota of less than a core, any flush keeps the loop waiting for the rest of that core. That says nothing of its load.
    fn awake(&self, wanted: u64, run: u64) -> u64 {
        wanted.saturating_sub(1000_u64.saturating_sub(self.cores())).max(run)
    }

    fn cores(&self) -> u64 {
        (self.env.cores() * 1e3) as u64
    }

    /// A member that has only just started counts as idle.
    pub fn running(&self) -> Running {
        let times = self.times.lock();
        let [tasks, event_loop, stolen, wanted] =
            times.get(READINGS - 1).map_or([0; 4], |&last| shares(times[0], last));
        Running { tasks, event_loop, stolen, awake: self.awake(wanted, event_loop), cores: self.cores() }
    }

    /// What its slots have taken in the best of the last seconds, so that one stall does not count. `None` if it has put
    /// none in several of them.
    pub fn slot_millis(&self) -> Option<u64> {
        let times =
            Vec::from_iter(self.slot_times.lock().iter().flatten().map(|time| time.as_millis() as u64));
        times.iter().copied().min().filter(|_| times.len() >= READINGS - 2)
    }

    /// The thousandths of its verdicts that reported a queue, also in the best of the last seconds.
    pub fn queued(&self) -> u64 {
        (self.queued.lock().iter().copied().fold(1.0, f64::min) * 1e3) as u64
    }

    /// Takes readings until the member becomes full, having not been.
    pub async fn fills(&self, streams: &Streams) {
        loop {
            let was_full = self.running().is_full();
            self.env.doze(READ_EVERY).await;
            let env = &self.env;
            let reading =
                (Instant::now(), [env.task_time(), env.loop_time(), env.stolen_time(), env.loop_demand()]);
            {
                let (mut times, mut slot_times, mut queued) =
                    (self.times.lock(), self.slot_times.lock(), self.queued.lock());
                queued.rotate_right(1);
                queued[0] = streams.take_queued_share();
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
