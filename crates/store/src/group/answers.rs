//! What a replica answers to the messages of other store processes.

use super::Group;
use super::log::Rejected;
use super::storage::blocking;
use crate::body::Body;
use crate::peer::message::{Ask, Reply, ToGroup};
use crate::peer::{Disk, Sender};
use crate::raft::{Append, Vote};
use crate::state::State;

impl Group {
    pub async fn answer(&self, from: Sender, message: ToGroup) -> Reply {
        let needs_a_seat = message.needs_a_seat();
        let counts = || !needs_a_seat || self.listens_to(from);
        let reply = match message {
            ToGroup::Meet(theirs) => return Reply::Met(self.welcome(from.slot, &theirs).into()),
            _ if !counts() => None,
            ToGroup::Survey => {
                self.note_survey();
                self.answers_surveys().then(|| self.standing())
            }
            ToGroup::Ask(ask @ (Ask::Keep(..) | Ask::Vouch(_))) => self.answer_as_keeper(from.slot, &ask),
            ToGroup::Ask(ask) => Some(Box::pin(self.tell(ask)).await),
            ToGroup::Execute(operation) => {
                Some(self.execute(operation).await.map_or_else(Reply::Refused, Reply::Outcome))
            }
            ToGroup::Fetch { .. } if self.storage.is_of_an_earlier_era() => None,
            ToGroup::Fetch { chunk, start, end } => Some(Reply::Chunk(
                self.storage.read(chunk, start as usize..end as usize).await.map(Body::new),
            )),
            _ if !self.takes_part() => None,
            // A leader that cannot reach its followers, or its disk, must not talk them out of an election.
            ToGroup::Confirm
                if self.leader() == Some(self.peers.me)
                    && (!self.peers.reach_majority(&self.replicas()) || self.peers.disk() == Disk::Hung) =>
            {
                None
            }
            ToGroup::Confirm => Some(self.standing()),
            ToGroup::Append(request) => self.take_entries(request).await,
            ToGroup::Vote { request, trial } => self.vote(request, trial).await,
            ToGroup::Snapshot { vote, state } => Box::pin(self.take_snapshot(vote, *state)).await,
            ToGroup::HandOver { from, to, last } => {
                Box::pin(self.take_over(from, to, last)).await;
                Some(Reply::Done)
            }
        };
        // Meanwhile, another thread may have promised a later run not to listen to this one.
        reply.filter(|_| counts()).unwrap_or(Reply::Declined)
    }

    fn standing(&self) -> Reply {
        let (vote, last) = self.storage.standing();
        Reply::Standing { vote, last }
    }

    async fn take_entries(&self, request: Append) -> Option<Reply> {
        let before = self.storage.vote();
        if request.vote.leader_id >= before.leader_id {
            self.silence.hear(request.vote.leader_id.node_id);
        }
        if !self.should_take(&request) {
            return None;
        }
        request.entries.iter().flat_map(|entry| &entry.proposal).for_each(|it| self.peers.wal.note(it));
        let (taken, durable_at, is_new_leader) = {
            let mut log = self.storage.log.lock();
            let is_new_leader = request.vote > log.vote();
            let taken = log.takes_part.then(|| log.accept(request))?;
            let matched = taken.as_ref().ok().copied().flatten();
            (taken, log.end_of(matched.map_or(0, |id| id.index)), is_new_leader)
        };
        if is_new_leader {
            self.role_changed.notify_one();
        }
        Some(match taken {
            Ok(matched) => {
                self.storage.synced(durable_at).await;
                self.storage.apply_committed();
                Reply::Matched(matched)
            }
            Err(Rejected::Conflict(id)) => Reply::Conflict { id, hint: None },
            Err(Rejected::HigherVote(_)) => self.standing(),
        })
    }

    async fn take_snapshot(&self, vote: Vote, mut state: State) -> Option<Reply> {
        let _one_at_a_time = self.installing.lock().await;
        self.storage.salvage(&state).await;
        let (mut durable_at, is_needed) = loop {
            let prepare = self.storage.applied.lock().prepare(state);
            // With millions of keys this takes seconds, in which the serving thread must go on answering greetings.
            let mut successor = blocking(prepare).await;
            let applied = &mut *self.storage.applied.lock();
            let log = &mut *self.storage.log.lock();
            if log.takes_part.then(|| log.follow(vote))?.is_err() {
                return Some(Reply::Standing { vote: log.vote(), last: log.last() });
            }
            if !applied.fits(&successor) {
                state = successor.state;
                continue;
            }
            let (id, is_needed) = (successor.state.applied, log.skip_to(successor.state.applied));
            if is_needed {
                log.takes_part = false;
                applied.replace_state(&mut successor);
                self.storage.forget_recent_reads();
            }
            tokio::task::spawn_blocking(move || drop(successor));
            break (log.end_of(id.index), is_needed);
        };
        self.role_changed.notify_one();
        if is_needed {
            crate::metrics::METRICS.snapshots_received.inc();
            if let Err(error) = self.storage.checkpoint().await {
                crate::halt(format_args!(
                    "cannot write a checkpoint in {}: {error}",
                    self.storage.dir.display()
                ));
            }
            let mut log = self.storage.log.lock();
            log.takes_part = true;
            // The memo follows the log's syncs.
            durable_at = log.repeat_vote();
        }
        self.storage.synced(durable_at).await;
        self.storage.apply_committed();
        self.silence.hear(vote.leader_id.node_id);
        Some(self.standing())
    }
}
