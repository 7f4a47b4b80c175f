//! What the steps of all of a node's shards share.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_files::merging::Turns;

/// A node rests so many times as long as it has done paced work. That bounds what scattered late rows can cost it, each of
/// which has its whole bucket of a rollup computed again.
const REST: u32 = 8;
/// It may work for this long without resting.
const BURST: Duration = Duration::from_secs(10);

pub(crate) struct Budget {
    /// The work on the past takes these too.
    pub turns: Arc<Turns>,
    /// When it will have rested for all of its paced work, and when it need rest no more.
    rest: Mutex<(Instant, Instant)>,
}

impl Budget {
    pub(super) fn new(turns: Arc<Turns>) -> Self {
        Self { turns, rest: Mutex::new((Instant::now(), Instant::now())) }
    }

    /// Paced jobs wait until then.
    pub(super) fn rested_at(&self) -> Instant {
        self.rest.lock().1
    }

    /// A step of a paced job has just worked for this long.
    pub fn charge(&self, work: Duration) {
        let (mut rest, now) = (self.rest.lock(), Instant::now());
        let whole = rest.0.max(now) + work * REST;
        *rest = (whole, now + (whole - now).saturating_sub(BURST * REST));
    }
}
