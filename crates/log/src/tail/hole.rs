//! Telling the log's end from an entry that the store has lost.
//!
//! A node that was away may lack several entries. If the first of them is lost, it would answer by its old catalog, and
//! commit a second entry of that number. So a read that follows a pause also looks past the empty key. A busy node
//! does not: two entries would have to be put, and the first lost, between two of its reads.

use std::time::Duration;

use tokio::time::Instant;
use windlass_base::Sequence;

use crate::history::is_packed;
use crate::replica::Replica;
use crate::stored::{entry_key, hole, last_key_after, read_root};
use crate::{Halt, LogError};

/// After this long without a read, the key after the empty one is tried.
const SHORT_LAPSE: Duration = Duration::from_millis(250);
/// After this long, which an idle node never lets pass, all later keys are listed.
const LONG_LAPSE: Duration = Duration::from_secs(5);
const BETWEEN_ROOT_READS: Duration = Duration::from_secs(1);

impl Replica {
    /// How long ago the last read that found the tail began.
    pub fn lapse(&self) -> Duration {
        self.tail.found_at.lock().elapsed()
    }

    pub(super) fn note_found(&self, began: Instant) {
        let mut found_at = self.tail.found_at.lock();
        *found_at = began.max(*found_at);
    }

    /// A key that lies past the one after `end`, as far as `lapse` calls for a look.
    pub(super) async fn key_beyond(
        &self,
        end: Sequence,
        lapse: Duration,
    ) -> Result<Option<String>, LogError> {
        if lapse >= LONG_LAPSE {
            return last_key_after(&self.bucket, end.next()).await;
        }
        let key = entry_key(end.next().next());
        Ok((lapse >= SHORT_LAPSE && self.bucket.get_range(&key, 0..1).await?.is_some()).then_some(key))
    }

    /// Whether the log goes on past the entry after this node's newest. If that one is lost, this fails, and asks the
    /// members to put it back.
    pub(super) async fn goes_on(&self, lapse: Duration) -> Result<bool, LogError> {
        let end = self.chain.sequence();
        let Some(later) = self.key_beyond(end, lapse).await? else { return Ok(false) };
        if self.bucket.get_range(&entry_key(end.next()), 0..1).await?.is_some()
            || is_packed(&self.bucket, end.next()).await?
        {
            return Ok(true);
        }
        Err(self.survive_next_entry(hole(end.next(), &later).into()).await)
    }

    /// Halts if the checkpoint, which lies past an entry that cannot be read, shows that this node has departed. Its
    /// next log starts from there, and does not need that entry.
    pub async fn look_for_own_departure(&self) {
        let now = Instant::now();
        if self.chain.me().is_none() || *self.tail.root_due.lock() > now {
            return;
        }
        *self.tail.root_due.lock() = now + BETWEEN_ROOT_READS;
        let own = self.chain.current();
        match read_root(&self.bucket, self.config.level).await {
            Ok(Some((root, _)))
                if root.catalog.cluster() == own.cluster() && root.sequence() > own.sequence() =>
            {
                self.chain.follow_membership(&root.catalog);
            }
            Err(LogError::Halted(halt @ Halt::TooOld { .. })) => drop(self.chain.stop(halt)),
            _ => {}
        }
    }
}
