//! Replacing a leader that has stopped without closing its connections, as soon as somebody needs it.
//!
//! Its process counts as down only after most of a second, and openraft's followers refuse to vote for almost
//! half of one. Both are that slow so that an overload starts no elections. Here each follower must have missed
//! a heartbeat, and the candidate a direct question too, which a leader that is only busy answers. Raft keeps
//! it safe: no read relies on a lease.

use std::time::{Duration, Instant};

use openraft::raft::{VoteRequest, VoteResponse};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{Group, Raft};
use crate::layout::Slot;
use crate::peer::message::{Reply, Request, ToGroup};
use crate::raft::Types;

/// A leader that is well sends each follower something every 100 ms.
const SILENT_AFTER: Duration = Duration::from_millis(150);
const QUESTION_TIMEOUT: Duration = Duration::from_millis(60);
const CAMPAIGN_EVERY: Duration = Duration::from_millis(20);

/// After a leader has been replaced in this way, its successor is left to the slow way for this long. On a machine
/// that stalls all the time, that bounds the elections.
const REST: Duration = Duration::from_secs(3);

pub struct Silence {
    /// When a leader last sent this replica anything.
    heard: Mutex<Instant>,
    /// The sender of the last entries or heartbeat that this replica took.
    sender: watch::Sender<Option<Slot>>,
}

impl Default for Silence {
    fn default() -> Self {
        Self { heard: Mutex::new(Instant::now()), sender: watch::Sender::default() }
    }
}

impl Silence {
    pub fn hear(&self, leader: Slot) {
        *self.heard.lock() = Instant::now();
        self.sender.send_if_modified(|sender| sender.replace(leader) != Some(leader));
    }

    fn length(&self) -> Duration {
        self.heard.lock().elapsed()
    }
}

impl Group {
    /// Says that somebody is waiting for this group's leader.
    pub fn need_leader(&self) {
        self.peers.leader_needed.send_replace(());
    }

    /// Returns once `leader` has been replaced for its silence, so that a request to it can be given up.
    pub async fn until_replaced(&self, leader: Slot) {
        let mut senders = self.silence.sender.subscribe();
        _ = senders.wait_for(|sender| sender.is_some_and(|sender| sender != leader)).await;
        // One that handed over is still there, and answers for itself.
        while self.answers(leader).await {
            sleep(SILENT_AFTER).await;
        }
    }

    async fn answers(&self, slot: Slot) -> bool {
        let question = self.peers.call(slot, Request::Group(self.id, ToGroup::Confirm));
        matches!(timeout(QUESTION_TIMEOUT, question).await, Ok(Ok(_)))
    }

    /// The leader, if it is another process and has missed a heartbeat.
    pub fn silent_leader(&self) -> Option<Slot> {
        self.leader().filter(|leader| *leader != self.peers.me && self.silence.length() >= SILENT_AFTER)
    }

    pub(super) async fn succeed_the_silent(&self, raft: &Raft) -> anyhow::Result<()> {
        let mut needed = self.peers.leader_needed.subscribe();
        loop {
            _ = needed.changed().await;
            sleep(SILENT_AFTER.saturating_sub(self.silence.length())).await;
            let Some(leader) = self.silent_leader() else { continue };
            if self.answers(leader).await {
                self.silence.hear(leader);
                continue;
            }
            while self.silent_leader() == Some(leader) && self.peers.is_up(leader) {
                if self.would_be_elected(leader).await {
                    tracing::info!(group = %self.id, %leader, "campaigning, since the leader is silent");
                    raft.trigger().elect(false).await?;
                    let won =
                        raft.wait(Some(SILENT_AFTER)).current_leader(self.peers.me, "the election").await;
                    if won.is_ok() {
                        self.silence.hear(self.peers.me);
                    }
                    break;
                }
                sleep(CAMPAIGN_EVERY).await;
            }
            if self.leader() != Some(leader) {
                sleep(REST).await;
            }
        }
    }

    /// A trial vote, which openraft would not hold yet. It also has the other follower look at the leader, since
    /// that one may have the longer log.
    async fn would_be_elected(&self, leader: Slot) -> bool {
        let Some(other) = self.others().find(|slot| *slot != leader) else { return false };
        let (term, last) = (self.storage.vote().leader_id.term, Some(self.storage.log.lock().last()));
        let request = VoteRequest::new(crate::raft::Vote::new(term + 1, self.peers.me), last);
        let ask = self.peers.call(other, Request::Group(self.id, ToGroup::Vote { request, trial: true }));
        let is_fit = self.reaches_floor(last) && self.peers.can_lead(self.peers.me);
        matches!(timeout(QUESTION_TIMEOUT, ask).await, Ok(Ok(Reply::Voted(vote))) if vote.vote_granted)
            && is_fit
            && self.silent_leader() == Some(leader)
    }

    /// Answers a candidate. If our leader is silent, its lease is not held against that one.
    pub(super) async fn vote(
        &self,
        raft: &Raft,
        mut request: VoteRequest<Types>,
        trial: bool,
    ) -> Option<Reply> {
        let (own, is_free) = (self.storage.vote(), self.silent_leader().is_some());
        if trial {
            self.need_leader();
        }
        Some(Reply::Voted(match (trial, is_free) {
            (true, true) => {
                let last = Some(self.storage.log.lock().last());
                VoteResponse::new(
                    own,
                    last,
                    request.last_log_id >= last && request.vote.leader_id > own.leader_id,
                )
            }
            (true, false) => raft.pre_vote(request).await.ok()?,
            (false, _) => {
                if is_free {
                    request.leadership_transfer_from = Some(own);
                }
                raft.vote(request).await.ok()?
            }
        }))
    }
}
