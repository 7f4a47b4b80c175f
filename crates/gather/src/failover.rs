//! Waiting for a shard to have an owner that answers.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use windlass_base::{Backoff, HashMap, ShardId};
use windlass_catalog::{Catalog, Shard};
use windlass_log::{Log, LogError};

use crate::{Error, Reader};

/// How long a shard's owner is looked for after the first setback.
const FAILOVER_PATIENCE: Duration = Duration::from_secs(10);
/// The pauses between tries. News of a move ends one early.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_millis(250);

/// Why a scan was refused by an owner that has no place for it.
pub(crate) const BUSY: &str = "its owner is running too many scans";

/// The scans that wait for such owners. Each try costs an owner that is full already, so they take turns.
#[derive(Default)]
pub(crate) struct Lines(Mutex<HashMap<ShardId, Weak<tokio::sync::Mutex<()>>>>);

impl Lines {
    /// Lets one scan of a shard go in each [`FIRST_PAUSE`], in the order in which they came.
    async fn wait(&self, shard: ShardId) {
        let line = {
            let mut lines = self.0.lock();
            lines.retain(|_, line| line.strong_count() > 0);
            let line = lines.get(&shard).and_then(Weak::upgrade).unwrap_or_default();
            lines.insert(shard, Arc::downgrade(&line));
            line
        };
        let _first = line.lock().await;
        sleep(FIRST_PAUSE).await;
    }
}

/// The tries at one shard.
pub(crate) struct Failover {
    backoff: Backoff,
    deadline: Option<Instant>,
}

impl Failover {
    pub fn new() -> Self {
        Self { backoff: Backoff::new(FIRST_PAUSE, MAX_PAUSE), deadline: None }
    }

    /// After a try that failed for `reason`, gives the catalog for the next, unless it is time to give up.
    pub async fn next_catalog(
        &mut self,
        reader: &Reader,
        shard: &Shard,
        reason: &str,
    ) -> Result<Arc<Catalog>, Error> {
        // An incarnation that has ended hears of no other owner.
        if let Some(halt) = reader.log.halt() {
            return Err(LogError::from(halt).into());
        }
        let deadline = *self.deadline.get_or_insert(Instant::now() + FAILOVER_PATIENCE);
        if Instant::now() >= deadline {
            return Err(Error::Unavailable(format!("shard {} cannot be read: {reason}", shard.id)));
        }
        if reason == BUSY {
            tokio::select! {
                biased;
                () = reassigned(&reader.log, shard) => {}
                _ = timeout_at(deadline, reader.lines.wait(shard.id)) => {}
            }
        } else if timeout(self.backoff.next_pause(&reader.env), reassigned(&reader.log, shard)).await.is_err()
        {
            // The entry that says so may not have been pushed here.
            let _ = timeout(MAX_PAUSE, reader.log.fresh()).await;
        }
        Ok(reader.log.current())
    }
}

/// Waits until this node's catalog shows the shard with another owner or epoch, or not at all.
pub(crate) async fn reassigned(log: &Log, shard: &Shard) {
    let differs = |catalog: &Arc<Catalog>| {
        catalog.sequence().0 >= shard.epoch.0
            && catalog.shard(shard.id).is_none_or(|now| (now.owner, now.epoch) != (shard.owner, shard.epoch))
    };
    if log.subscribe_topology().wait_for(differs).await.is_err() {
        std::future::pending::<()>().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_scans_of_a_busy_shard_try_in_turn_and_hold_up_no_other() {
    let (lines, began) = (Lines::default(), Instant::now());
    let wait = async |shard| {
        lines.wait(ShardId(shard)).await;
        began.elapsed()
    };
    let waits = futures::future::join_all([1, 1, 2, 1].map(wait)).await;
    assert_eq!(waits, [1, 2, 1, 3].map(|turns| FIRST_PAUSE * turns));
}
