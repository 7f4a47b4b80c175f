//! Choosing a leader. A trial vote comes first, which changes nothing, so a replica that is cut off or slow never
//! unseats a leader that the other one still hears. No time here bears on safety.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::Group;
use super::silence::SILENT_AFTER;
use crate::beat::next_beat;
use crate::layout::Slot;
use crate::peer::message::{Reply, ToGroup};
use crate::raft::{Ballot, LogId, Vote, VoteRequest, VoteResponse};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A replica campaigns once it has heard nothing for this long, or for half as long if it knows of no leader.
const LEADER_TIMEOUT: Duration = Duration::from_millis(600);
/// It waits for a random part of this first, so that two seldom do so at once.
const SPREAD: Duration = Duration::from_millis(150);
/// The usual wait for a trial vote.
pub const TRIAL_TIMEOUT: Duration = Duration::from_millis(500);
/// A real vote waits for a sync. A disk that takes longer than this counts as hung.
const VOTE_TIMEOUT: Duration = Duration::from_millis(2500);
/// How long a successor waits for the last entries of the leader that hands over.
const LAST_ENTRIES_TIMEOUT: Duration = Duration::from_millis(200);

impl Group {
    /// Leads whenever this replica has been elected, and otherwise campaigns when its leader is gone.
    pub(super) async fn lead_or_follow(self: &Arc<Self>) -> ! {
        loop {
            let ballot = self.storage.log.lock().ballot();
            let changed = async {
                while self.storage.log.lock().ballot() == ballot {
                    self.role_changed.notified().await;
                }
            };
            let act = async {
                match ballot {
                    Some(ballot) => self.lead(ballot).await,
                    None => self.watch_leader().await,
                }
            };
            tokio::select! {
                biased;
                () = changed => {}
                never = act => never,
            }
        }
    }

    async fn watch_leader(&self) -> ! {
        let is_due = || self.silence.length() >= LEADER_TIMEOUT / if self.leader().is_some() { 1 } else { 2 };
        sleep(LEADER_TIMEOUT / 2).await;
        loop {
            next_beat(LOOK_EVERY).await;
            if is_due() {
                sleep(SPREAD.mul_f64(rand::random())).await;
                if is_due() && !self.leader_is_only_slow().await {
                    self.campaign(TRIAL_TIMEOUT, None).await;
                }
            }
        }
    }

    /// Under overload heartbeats come late, and an election then only adds to the trouble. So a follower
    /// first asks its leader, for as long as that process counts as up. One that has restarted answers too, but no longer leads.
    pub(super) async fn leader_is_only_slow(&self) -> bool {
        let Some(leader) = self.leader().filter(|leader| *leader != self.peers.me) else { return false };
        let reply = self.call(leader, ToGroup::Confirm).await;
        matches!(reply, Ok(Reply::Standing { vote, .. }) if vote == self.storage.vote())
    }

    /// Stands for election once, and returns whether this replica won.
    pub(super) async fn campaign(&self, trial_timeout: Duration, handed_over_by: Option<Vote>) -> bool {
        let (seen, last) = self.storage.standing();
        let (heard, replicas) = (self.silence.heard_at(), self.replicas());
        let mut request = VoteRequest { vote: self.next_vote(seen), last: Some(last), handed_over_by };
        // Asking implies this replica's own vote, which the floor forbids as it does any other.
        if !self.reaches_floor(request.last) {
            return false;
        }
        let passes_trial = async move {
            timeout(trial_timeout, self.canvass(request, true)).await == Ok(true)
                && self.silence.heard_at() == heard
        };
        if handed_over_by.is_none() && !passes_trial.await {
            return false;
        }
        let voted = {
            let mut log = self.storage.log.lock();
            request.last = Some(log.last());
            if !log.takes_part
                || log.vote() != seen
                || log.ballot().is_some()
                || !self.reaches_floor(request.last)
            {
                return false;
            }
            log.set_vote(request.vote)
        };
        self.silence.reset();
        self.storage.synced(voted).await;
        let has_won = timeout(VOTE_TIMEOUT, self.canvass(request, false)).await == Ok(true) && {
            let mut log = self.storage.log.lock();
            Arc::ptr_eq(&replicas, &self.replicas())
                && log.begin_to_lead(request.vote.leader_id, replicas.len() == 1)
        };
        if has_won {
            tracing::debug!(group = %self.id, term = request.vote.leader_id.term, "elected");
            self.silence.hear(self.peers.me);
            self.role_changed.notify_one();
        }
        has_won
    }

    fn next_vote(&self, own: Vote) -> Vote {
        let term = own.leader_id.term.max(*self.highest_term.lock()) + 1;
        Vote { leader_id: Ballot { term, node_id: self.peers.me }, committed: false }
    }

    /// Whether another replica grants the vote, which with this one's is a majority.
    async fn canvass(&self, request: VoteRequest, trial: bool) -> bool {
        let ask = |slot| self.call(slot, ToGroup::Vote { request, trial });
        let mut answers: FuturesUnordered<_> = self.others().map(ask).collect();
        let is_alone = answers.is_empty();
        while let Some(answer) = answers.next().await {
            let Ok(Reply::Voted(response)) = answer else { continue };
            if response.is_granted && (trial || response.vote == request.vote) {
                return true;
            }
            let mut highest = self.highest_term.lock();
            *highest = response.vote.leader_id.term.max(*highest);
        }
        is_alone
    }

    /// Answers a candidate. It is refused while a leader is heard from, unless that one has stepped aside.
    pub(super) async fn vote(&self, request: VoteRequest, trial: bool) -> Option<Reply> {
        let (own, is_heard) = (self.storage.vote(), self.silence.length() < SILENT_AFTER);
        let holder = own.leader_id.node_id;
        let is_held = match own.committed {
            true => holder == self.peers.me || (is_heard && self.peers.is_up(holder)),
            // A candidate that has just been given this vote gets time to win.
            false => trial && is_heard,
        };
        let is_free =
            !is_held || holder == request.vote.leader_id.node_id || request.handed_over_by == Some(own);
        if trial {
            self.need_leader();
        }
        let (response, durable_at) = {
            let mut log = self.storage.log.lock();
            if !log.takes_part || !self.reaches_floor(request.last) {
                return None;
            }
            let is_granted = is_free && log.would_grant(&request);
            let durable_at = (is_granted && !trial).then(|| log.grant(&request)).flatten();
            (VoteResponse { vote: log.vote(), is_granted, last: Some(log.last()) }, durable_at)
        };
        if let Some(position) = durable_at {
            self.silence.reset();
            self.role_changed.notify_one();
            self.storage.synced(position).await;
        }
        Some(Reply::Voted(response))
    }

    /// Acts on a leader's word that `to` is to succeed it, once that has the log up to `last`.
    pub(super) async fn take_over(&self, from: Vote, to: Slot, last: Option<LogId>) {
        let has_all = async {
            while Some(self.storage.standing().1) < last {
                sleep(Duration::from_millis(1)).await;
            }
        };
        if to == self.peers.me
            && timeout(LAST_ENTRIES_TIMEOUT, has_all).await.is_ok()
            && self.storage.vote() == from
        {
            self.campaign(TRIAL_TIMEOUT, Some(from)).await;
        }
    }

    pub(super) fn yield_to(&self, ballot: Ballot) {
        self.storage.log.lock().yield_to(ballot);
        self.role_changed.notify_one();
    }
}
