//! What the steps of all of a node's shards share.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::Env;
use windlass_files::merging::Turns;

/// A node rests so many times as long as it has done paced work. That bounds what scattered late rows can cost it, each of
/// which has its whole bucket of a rollup computed again.
const REST: u32 = 8;
/// It may work for this long without resting.
const BURST: Duration = Duration::from_secs(10);
/// It has time to spare if its cores, and its event loop, have run or waited for less than this share of about that long.
const SPARE_BELOW: f64 = 0.5;
const WATCHED_FOR: Duration = Duration::from_secs(5);

pub(crate) struct Budget {
    /// The work on the past takes these too.
    pub turns: Arc<Turns>,
    /// When it will have rested for all of its paced work, and when it need rest no more.
    rest: Mutex<(Instant, Instant)>,
    /// Held during a step in spare time.
    watch: tokio::sync::Mutex<Option<Watch>>,
}

/// The demand for the cores and the event loop until a time, and whether it had been low just before.
struct Watch {
    at: Instant,
    demands: [Duration; 2],
    was_low: bool,
}

impl Budget {
    pub(super) fn new(turns: Arc<Turns>) -> Self {
        Self { turns, rest: Mutex::new((Instant::now(), Instant::now())), watch: Default::default() }
    }

    /// Paced jobs wait until then.
    pub(super) fn rested_at(&self) -> Instant {
        self.rest.lock().1
    }

    /// The node's one turn for work that can wait for as long as it takes, or else how long to wait before asking again.
    /// Such work is charged too, and has no burst.
    pub fn spare_time(&self, env: &Env) -> Result<impl Sized, Duration> {
        let (mut turn, now) = (self.watch.try_lock().map_err(|_| WATCHED_FOR)?, Instant::now());
        if turn.as_ref().is_none_or(|it| now >= it.at + WATCHED_FOR / 2) {
            let demands = [env.cpu_demand(), env.loop_demand()];
            // A mean over a long time would hide a peak that has just begun.
            let is_low = |before: &Watch| {
                let most = (now - before.at).mul_f64(SPARE_BELOW);
                now < before.at + WATCHED_FOR * 2
                    && demands.iter().zip(before.demands).all(|(now, then)| now.saturating_sub(then) < most)
            };
            *turn = Some(Watch { at: now, demands, was_low: turn.as_ref().is_some_and(is_low) });
        }
        match self.rest.lock().0.saturating_duration_since(now) {
            _ if env.is_giving_way() || turn.as_ref().is_some_and(|it| !it.was_low) => Err(WATCHED_FOR),
            Duration::ZERO => Ok(turn),
            rest => Err(rest.min(WATCHED_FOR)),
        }
    }

    /// A step of a paced job has just worked for this long.
    pub fn charge(&self, work: Duration) {
        let (mut rest, now) = (self.rest.lock(), Instant::now());
        let whole = rest.0.max(now) + work * REST;
        *rest = (whole, now + (whole - now).saturating_sub(BURST * REST));
    }
}
