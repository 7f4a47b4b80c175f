//! A replica's background work on Raft's side: catching up, trimming the log, dropping stale uploads.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::Group;
use super::election::TRIAL_TIMEOUT;
use super::storage::ENTRY_OVERHEAD;
use crate::command::{ChunkId, Command, Operation, Outcome, Query};
use crate::layout::Slot;
use crate::peer::message::{Reply, ToGroup};

/// The log in memory is trimmed to this size,
const KEEP_BYTES: usize = 8 << 20;
/// or to this while a follower that is up still needs it.
const KEEP_FOR_FOLLOWER_BYTES: usize = 128 << 20;

const CATCH_UP_POLL: Duration = Duration::from_millis(20);

/// The parts of an upload are dropped if its put has not come within one to two of these.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(600);

/// This often, a follower whose disk is too full for the log is sent a snapshot instead.
const PASS_OVER_EVERY: Duration = Duration::from_secs(2);

impl Group {
    pub(super) async fn keep_up(self: &Arc<Self>) -> anyhow::Result<()> {
        let catch_up = async {
            self.catch_up().await?;
            std::future::pending().await
        };
        // Unlike `select!`, this polls only the one that has been woken.
        let chores: [BoxFuture<'_, anyhow::Result<()>>; 7] = [
            Box::pin(catch_up),
            Box::pin(async { self.lead_or_follow().await }),
            Box::pin(async { self.trim().await }),
            Box::pin(async { self.drop_stale_uploads().await }),
            Box::pin(async { self.succeed_the_dead().await }),
            Box::pin(async { self.succeed_the_silent().await }),
            Box::pin(async { self.place_lead().await }),
        ];
        FuturesUnordered::from_iter(chores).next().await.expect("there are chores")
    }

    async fn catch_up(&self) -> anyhow::Result<()> {
        // Spares a store that starts as a whole the election timeout. A trial vote comes first, which
        // fails harmlessly if the group has a leader.
        for _ in 0..5 {
            if self.replicas()[0] == self.peers.me
                && self.leader().is_none()
                && !self.campaign(TRIAL_TIMEOUT, None).await
            {
                sleep(2 * CATCH_UP_POLL).await;
            }
        }
        self.reach_floor().await?;
        let target = loop {
            match self.leader_position().await {
                Some(index) => break index,
                None => sleep(CATCH_UP_POLL).await,
            }
        };
        while self.storage.applied.lock().state.applied.index < target {
            sleep(CATCH_UP_POLL).await;
        }
        self.has_all_keys.store(true, Ordering::Relaxed);
        while self.lacks_obtainable_chunks() {
            sleep(CATCH_UP_POLL).await;
        }
        self.storage.settle().await?;
        self.caught_up.store(true, Ordering::Relaxed);
        Ok(())
    }

    async fn leader_position(&self) -> Option<u64> {
        let ask = Operation::Read(Query::Position);
        let reply = match self.leader()? {
            leader if leader == self.peers.me => Reply::Outcome(self.execute(ask).await.ok()?),
            leader => self.call(leader, ToGroup::Execute(ask)).await.ok()?,
        };
        if let Reply::Outcome(Outcome::Position(index)) = reply { Some(index) } else { None }
    }

    /// A chunk that no replica has must not keep this one from ever being ready.
    pub(super) fn lacks_obtainable_chunks(&self) -> bool {
        let chunks = &self.storage.applied.lock().chunks;
        chunks.wanted_count() > chunks.lost_count()
    }

    async fn trim(&self) -> ! {
        let mut applied = 0;
        loop {
            let grown = timeout(PASS_OVER_EVERY, self.storage.grown.notified()).await.is_ok();
            let applied_before =
                std::mem::replace(&mut applied, self.storage.applied.lock().state.applied.index);
            // Such a follower hears of the deletes that would give it room only if the bodies before them go.
            let is_stuck = |slot: &Slot| {
                self.as_leader().is_some()
                    && self.peers.is_low_on_space(*slot)
                    && self.matched(*slot) < Some(applied_before)
            };
            let (stuck, following): (Vec<Slot>, Vec<Slot>) =
                self.others().filter(|slot| self.peers.is_up(*slot)).partition(is_stuck);
            if !grown && stuck.is_empty() {
                continue;
            }
            let slowest =
                following.into_iter().filter_map(|slot| self.matched(slot)).min().unwrap_or(u64::MAX);
            let unwanted = if stuck.is_empty() { self.last_beyond(KEEP_BYTES) } else { applied };
            let upto = unwanted.min(slowest).max(self.last_beyond(KEEP_FOR_FOLLOWER_BYTES)).min(applied);
            self.storage.log.lock().purge(upto);
        }
    }

    /// The index of the last entry that is not among the log's newest `bytes`.
    fn last_beyond(&self, bytes: usize) -> u64 {
        let log = self.storage.log.lock();
        let mut total = 0;
        let beyond = log.entries.iter().rev().find(|(_, extent)| {
            total += ENTRY_OVERHEAD + extent.len as usize;
            total > bytes
        });
        beyond.map_or(log.purged.index, |(entry, _)| entry.log_id.index)
    }

    async fn drop_stale_uploads(&self) -> ! {
        loop {
            let before = ChunkId(self.storage.applied.lock().state.applied.index);
            sleep(UPLOAD_TIMEOUT).await;
            if self.storage.applied.lock().state.oldest_staged().is_some_and(|oldest| oldest < before) {
                // Refused on followers; a failure is made up for next time.
                _ = self.execute(Operation::Write(Command::Abandon { before }.into())).await;
            }
        }
    }
}
