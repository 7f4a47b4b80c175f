//! A replica's background work on Raft's side: catching up, trimming the log, dropping stale uploads.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::bail;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{sleep, timeout};

use super::adapter::ENTRY_OVERHEAD;
use super::{Group, Raft};
use crate::beat::next_beat;
use crate::command::{ChunkId, Command, Operation, Outcome, Query};
use crate::layout::Slot;
use crate::peer::message::{Reply, Request, ToGroup};
use crate::raft::LogId;

/// The log in memory is trimmed to this size,
const KEEP_BYTES: usize = 8 << 20;
/// or to this while a follower that is up still needs it.
const KEEP_FOR_FOLLOWER_BYTES: usize = 128 << 20;

const TICK: Duration = Duration::from_millis(250);
const CATCH_UP_POLL: Duration = Duration::from_millis(20);

/// The parts of an upload are dropped if its put has not come within one to two of these.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(600);

/// This often, a follower whose disk is too full for the log is sent a snapshot instead.
const PASS_OVER_EVERY: Duration = Duration::from_secs(2);

impl Group {
    pub(super) async fn keep_up(&self, raft: &Raft) -> anyhow::Result<()> {
        let catch_up = async {
            self.catch_up(raft).await?;
            std::future::pending().await
        };
        tokio::select! {
            result = catch_up => result,
            result = self.trim(raft) => result,
            result = self.tend(raft) => result,
            result = self.succeed_the_dead(raft) => result,
            result = self.succeed_the_silent(raft) => result,
            never = self.place_lead() => never,
        }
    }

    async fn catch_up(&self, raft: &Raft) -> anyhow::Result<()> {
        // Spares a store that starts as a whole the election timeout. A trial vote comes first, which
        // fails harmlessly if the group has a leader.
        for _ in 0..5 {
            if self.replicas()[0] == self.peers.me && self.leader().is_none() {
                raft.trigger().elect(self.replicas().len() > 1).await?;
                sleep(2 * CATCH_UP_POLL).await;
            }
        }
        self.reach_floor().await;
        let target = loop {
            match self.leader_position().await {
                Some(index) => break index,
                None => sleep(CATCH_UP_POLL).await,
            }
        };
        while self.storage.applied.lock().state.applied.index < target {
            sleep(CATCH_UP_POLL).await;
        }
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
            leader if leader == self.peers.me => self.answer(ToGroup::Execute(ask)).await,
            leader => self.peers.call(leader, Request::Group(self.id, ToGroup::Execute(ask))).await.ok()?,
        };
        if let Reply::Outcome(Outcome::Position(index)) = reply { Some(index) } else { None }
    }

    /// A chunk that no replica has must not keep this one from ever being ready.
    fn lacks_obtainable_chunks(&self) -> bool {
        let chunks = &self.storage.applied.lock().chunks;
        chunks.wanted_count() > chunks.lost_count()
    }

    async fn trim(&self, raft: &Raft) -> anyhow::Result<()> {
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
            // openraft purges only what a snapshot covers. Ours is a clone of a few pointers.
            raft.trigger().snapshot().await?;
            let covered = |metrics: &openraft::RaftMetrics<_>| {
                metrics.snapshot.is_some_and(|id: LogId| id.index >= upto)
            };
            if raft.wait(Some(TICK)).metrics(covered, "snapshot").await.is_ok() {
                raft.trigger().purge_log(upto).await?;
            }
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

    async fn tend(&self, raft: &Raft) -> anyhow::Result<()> {
        let mut uploads_from = (Instant::now(), ChunkId::default());
        loop {
            next_beat(TICK).await;
            if let Err(fatal) = raft.metrics().borrow_watched().running_state.clone() {
                bail!("group {} stopped: {fatal}", self.id);
            }
            if uploads_from.0.elapsed() > UPLOAD_TIMEOUT {
                let (before, oldest, now) = {
                    let state = &self.storage.applied.lock().state;
                    (uploads_from.1, state.oldest_staged(), ChunkId(state.applied.index))
                };
                if oldest.is_some_and(|oldest| oldest < before) {
                    // Refused on followers; a failure is made up for next time.
                    _ = self.execute(Operation::Write(Command::Abandon { before }.into())).await;
                }
                uploads_from = (Instant::now(), now);
            }
        }
    }
}
