//! What an operator may tune, and the timers of a stream. No promise depends on any of them.

use std::sync::Arc;
use std::time::Duration;

use windlass_catalog::Catalog;

use crate::spare::Spares;

/// The settings of the streams that one node writes.
#[derive(Clone, Debug)]
pub struct Config {
    /// How long a busy writer gathers batches for one slot.
    pub linger: Duration,
    /// How many slots a second each stream may put, in the long run.
    pub budget: PutBudget,
    /// Memory for batches that wait for a slot. The writer refuses more.
    pub queue_bytes: usize,
    /// Memory for recent slots, from which owners fetch. They read older ones from the store.
    pub cache_bytes: usize,
    /// How often the floor is raised, and the slots below it deleted.
    pub trim_interval: Duration,
    /// Shards that keep more than this much of a stream from being deleted are told to flush.
    pub kept_bytes: u64,
    /// What pins may keep in the store, of this node's slots and segments together.
    pub pinned: windlass_base::Budget,
    /// `None` on a node without a folder.
    pub spares: Option<Arc<dyn Spares>>,
}

/// A limit on the puts of a log, which are most of the bill on a store that charges by the request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PutBudget {
    /// The log's own default on such a store, and no limit on any other.
    Automatic,
    Unlimited,
    PerSecond(f64),
}

impl Config {
    /// The defaults for writers that may use `bytes` of memory in all.
    pub fn with_memory(bytes: usize) -> Self {
        Self {
            linger: Duration::from_millis(5),
            budget: PutBudget::Automatic,
            queue_bytes: bytes / 4,
            cache_bytes: bytes / 2,
            trim_interval: Duration::from_secs(5),
            kept_bytes: 3 << 29,
            pinned: windlass_base::Budget::new(usize::MAX),
            spares: None,
        }
    }
}

impl Default for Config {
    fn default() -> Self {
        Self::with_memory(256 << 20)
    }
}

/// On a store that charges by the request, a stream puts this many slots a second: $130 a month on S3 Standard.
pub(crate) const BILLED_PUTS_PER_SECOND: f64 = 10.0;
/// If the load opens more streams there, they share the puts of this many, down to a least rate.
pub(crate) const BILLED_STREAMS: u32 = 4;
pub(crate) const LEAST_BILLED_PUTS_PER_SECOND: f64 = 4.0;

/// No slot is cut while an earlier one has been unsettled this long: it would have to wait for that one, and a
/// batch that has no slot can still be refused cleanly.
pub(crate) const STALLED: Duration = Duration::from_millis(750);
/// A batch that has waited this long for a slot is refused.
pub(crate) const MAX_QUEUED: Duration = Duration::from_secs(1);

/// An owner is told of rows that have waited this long, however few they are. A larger cluster has more owners to tell,
/// and waits this much for each member.
pub(crate) const ROWS_WAIT: Duration = Duration::from_millis(1500);
const ROWS_WAIT_PER_MEMBER: Duration = Duration::from_millis(125);
const MAX_ROWS_WAIT: Duration = Duration::from_secs(10);
/// How long a writer holds an owner's question about what is due, if nothing is, in a small cluster.
const DUE_HELD: Duration = Duration::from_secs(4);
/// How long a slot stays in its writer's memory, if there is room. A new owner gets its rows from there.
pub(crate) const CACHED_FOR: Duration = Duration::from_secs(90);

impl Config {
    /// How long rows wait for their owner to be told, and how long its question is held.
    pub(crate) fn waits(&self, catalog: &Catalog) -> (Duration, Duration) {
        let members = catalog.members().len();
        let wait = (ROWS_WAIT_PER_MEMBER * members as u32).min(MAX_ROWS_WAIT).min(self.trim_interval * 2);
        (
            wait.max(ROWS_WAIT),
            DUE_HELD.min(self.trim_interval).max(if wait > ROWS_WAIT {
                wait * 3 / 2
            } else {
                Duration::ZERO
            }),
        )
    }
}

/// How long an owner waits for the answer to that question.
pub(crate) fn due_patience(config: &Config, catalog: &Catalog) -> Duration {
    config.waits(catalog).1.max(DUE_HELD) * 2
}

/// A call that has been unanswered for this long may need another way.
pub(crate) const QUIET: Duration = Duration::from_millis(50);
/// How long a generation that has ended still answers from its memory, and keeps its stream open if it was sealed.
pub(crate) const AFTERLIFE: Duration = Duration::from_secs(15);

// Rows that are announced in time must still be in memory.
const _: () = assert!(2 * MAX_ROWS_WAIT.as_millis() < CACHED_FOR.as_millis());
const _: () = assert!(ROWS_WAIT.as_millis() < DUE_HELD.as_millis());
const _: () = assert!(STALLED.as_millis() < MAX_QUEUED.as_millis());
