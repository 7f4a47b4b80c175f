//! A replica's background work on Raft's side: catching up, trimming the log and placing the lead.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::bail;
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use super::adapter::ENTRY_OVERHEAD;
use super::space::Space;
use super::{Group, Raft};
use crate::command::{ChunkId, Command, Operation, Outcome, Query};
use crate::peer::Unfetched;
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

/// A usual leader gets its group back once it is within this many entries.
const CLOSE_ENOUGH: u64 = 64;

/// Spaces out hand-overs, so that a successor which keeps failing does not stall writes often.
const HAND_BACK_EVERY: Duration = Duration::from_secs(3);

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
            result = Space::new(self).run() => result,
        }
    }

    async fn catch_up(&self, raft: &Raft) -> anyhow::Result<()> {
        // Spares a store that starts as a whole the election timeout. A trial vote comes first, which
        // fails harmlessly if the group has a leader.
        for _ in 0..5 {
            if self.storage.replicas[0] == self.peers.me && self.leader().is_none() {
                raft.trigger().elect(self.storage.replicas.len() > 1).await?;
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
        while self.lacks_obtainable_chunks().await {
            sleep(CATCH_UP_POLL).await;
        }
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
    async fn lacks_obtainable_chunks(&self) -> bool {
        let mut next = ChunkId::default();
        loop {
            let wanted = self.storage.applied.lock().chunks.wanted_from(next).next();
            let Some(chunk) = wanted.filter(|chunk| chunk.id >= next) else { return false };
            if self.peers.fetch(self.id, chunk.id, 0..1).await != Err(Unfetched::Nowhere) {
                return true;
            }
            next = ChunkId(chunk.id.0 + 1);
        }
    }

    async fn trim(&self, raft: &Raft) -> anyhow::Result<()> {
        loop {
            self.storage.grown.notified().await;
            let followers = self.others().filter(|slot| self.peers.is_up(*slot));
            let slowest = followers.filter_map(|slot| self.matched(slot)).min().unwrap_or(u64::MAX);
            let upto =
                self.last_beyond(KEEP_BYTES).min(slowest).max(self.last_beyond(KEEP_FOR_FOLLOWER_BYTES));
            let upto = upto.min(self.storage.applied.lock().state.applied.index);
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
            sleep(TICK).await;
            if let Err(fatal) = raft.metrics().borrow_watched().running_state.clone() {
                bail!("group {} stopped: {fatal}", self.id);
            }
            if self.place_lead().await {
                sleep(HAND_BACK_EVERY).await;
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

    /// Moves the lead off this process if it is unfit, or back to the group's usual leader, which keeps
    /// the work spread evenly. Returns whether it tried the latter.
    async fn place_lead(&self) -> bool {
        if self.leading().is_err() {
            return false;
        }
        if self.is_caught_up() && self.peers.should_not_lead() {
            self.step_down().await;
            return false;
        }
        let usual = self.storage.replicas[0];
        let last = self.storage.log.lock().last().index;
        let due = usual != self.peers.me
            && self.peers.can_lead(usual)
            && self.peers.is_ready(usual)
            && self.matched(usual).is_some_and(|matched| matched + CLOSE_ENOUGH >= last);
        if due {
            self.hand_over(usual).await;
        }
        due
    }
}
