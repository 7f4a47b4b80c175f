//! Putting a damaged log together again, record by record, from what every replica has left.
//!
//! Each entry names the one before it, and an ID means the same entry everywhere. So from the last entry that a
//! replica had there is one way back to a checkpoint, and each step may come from any disk. A replica that takes
//! such a log is as safe as one that never lost it: the log is one that some replica had, and no older than its own.
//!
//! This runs before Raft starts, and only if no other replica has a whole log that is as long. A log that only the
//! witness of a change of seats has is taken over in the same way.

use std::collections::BTreeMap;
use std::io;

use futures::future::join_all;

use super::Group;
use super::rivals::History;
use super::storage::blocking;
use super::survey::{Account, Survey};
use crate::balance::sizes;
use crate::body::Body;
use crate::command::Proposal;
use crate::disk::replay::EntryHead;
use crate::layout::Slot;
use crate::metrics::METRICS;
use crate::peer::message::{Ask, Reply};
use crate::raft::{Entry, LogId};
use crate::state::State;

/// The latest state that any replica has, and the entries after it that any replica knows of.
struct Remains {
    state: State,
    heads: BTreeMap<(u64, LogId), EntryHead>,
}

impl Remains {
    /// The entries that lead from the state to `end`, if none is missing.
    fn chain(&self, mut end: LogId) -> Option<Vec<&EntryHead>> {
        if end <= self.state.applied {
            return Some(Vec::new());
        }
        let mut chain = Vec::new();
        while end != self.state.applied {
            let head = self.heads.get(&(end.index, end)).filter(|_| end.index > self.state.applied.index)?;
            chain.push(head);
            end = head.previous;
        }
        chain.reverse();
        Some(chain)
    }

    /// The state at `end`, leaving out the entries that are missing. Every replica arrives at the same one.
    fn state_despite_gaps(&self, end: LogId) -> State {
        let (mut chain, mut wanted) = (Vec::new(), end);
        for head in self.heads.values().rev().take_while(|head| head.id.index > self.state.applied.index) {
            if head.id == wanted || (head.id.index < wanted.index && head.id < wanted) {
                chain.push(head);
                wanted = head.previous;
            }
        }
        let mut state = self.state.clone();
        for head in chain.into_iter().rev() {
            state.skip_to(head.previous);
            state.apply_head(head, &mut Vec::new());
        }
        state.skip_to(end);
        state.note_gaps();
        state
    }
}

impl Group {
    /// Returns whether the replica can start.
    pub(super) async fn mend(&self, survey: &Survey) -> io::Result<bool> {
        let others: Vec<Account> = survey.accounts().chain(survey.witness).collect();
        Ok(self.mend_own(&others).await? && self.copy_witness(survey).await?)
    }

    /// A witness cannot lead, so a log that no seat has must be fetched from it. Returns false if that failed.
    async fn copy_witness(&self, survey: &Survey) -> io::Result<bool> {
        let own = self.storage.account();
        let is_needed = |it: &Account| survey.accounts().chain([own]).all(|seat| seat.last < it.last);
        let Some(witness) = survey.witness.filter(is_needed) else { return Ok(true) };
        let Some(remains) = self.gather_remains().await else { return Ok(false) };
        let Some((state, entries)) = self.assemble(&remains, witness.committed, witness.last).await else {
            return Ok(false);
        };
        let history = History::new(state.clone(), entries.iter().map(|it| it.log_id), witness.committed);
        let mut seats = survey.others.iter().copied().chain([(self.peers.me, own)]);
        if let Some(((slot, _), change)) =
            seats.find(|(_, account)| history.overrules(account)).zip(self.peers.change_of(self.id))
        {
            self.hold_up_for_rivals(change.from, slot);
            return Ok(false);
        }
        tracing::info!(group = %self.id, "took the log up to entry {} from a former holder", witness.last.index);
        self.storage.rebuild(state, entries).await.map(|()| true)
    }

    async fn mend_own(&self, others: &[Account]) -> io::Result<bool> {
        let own = self.storage.account();
        if own.had == own.last || others.iter().any(|other| other.last >= own.had) {
            return Ok(true);
        }
        let committed = others.iter().map(|other| other.committed).fold(own.committed, Ord::max);
        // A committed entry was on two disks. What the others never had was torn, or at least never acknowledged.
        let vouched = match others.iter().map(|other| other.had).max() {
            Some(theirs) if !others.iter().any(|other| other.forgetful) => own.had.min(theirs).max(committed),
            _ => own.had,
        };
        if let Some(remains) = self.gather_remains().await {
            for end in [own.had, vouched] {
                if let Some((state, entries)) = self.assemble(&remains, committed, end.max(own.last)).await {
                    tracing::info!(group = %self.id, "mended the log up to entry {}", end.index);
                    METRICS.mended_logs.inc();
                    return self.storage.rebuild(state, entries).await.map(|()| true);
                }
            }
            if self.peers.accepts_loss && others.iter().all(|other| other.last < vouched) {
                tracing::warn!(group = %self.id, "going on without the entries that no replica has");
                let ballot = self.storage.vote().leader_id.in_era_after(self.peers.era(), self.peers.me);
                self.storage.log.lock().yield_to(ballot);
                let end = others.iter().map(|other| other.had).fold(own.had, Ord::max);
                return self
                    .storage
                    .rebuild(remains.state_despite_gaps(end), Vec::new())
                    .await
                    .map(|()| true);
            }
        }
        if vouched <= own.last || others.iter().any(|other| other.last >= vouched) {
            self.storage.lower_had(vouched);
            return Ok(true);
        }
        self.hold_up("no replica has the checkpoint or a part of the log intact");
        Ok(false)
    }

    /// The other processes that have files of the group.
    fn sources(&self) -> impl Iterator<Item = Slot> {
        self.others().chain(self.peers.change_of(self.id).map(|change| change.from))
    }

    /// `None` if a replica that could tell did not answer.
    async fn gather_remains(&self) -> Option<Remains> {
        let (mut state, mut heads) = self.storage.remains();
        let ask = |slot| self.peers.ask(slot, self.id, Ask::Remains);
        for reply in join_all(self.sources().filter(|slot| self.peers.is_up(*slot)).map(ask)).await {
            let (theirs, more) = match reply? {
                Reply::Remains(theirs, more) => (theirs, more),
                // It has no replica of the group.
                _ => continue,
            };
            heads.extend(more);
            if theirs.applied > state.applied {
                state = *theirs;
            }
        }
        Some(Remains {
            state,
            heads: heads.into_iter().map(|head| ((head.id.index, head.id), head)).collect(),
        })
    }

    /// A state and the entries after it, which end at `end`. An entry that is known to be committed goes into the
    /// state and needs no body, so a body that is damaged everywhere costs only its own object.
    async fn assemble(&self, remains: &Remains, committed: LogId, end: LogId) -> Option<(State, Vec<Entry>)> {
        let (mut state, mut entries) = (remains.state.clone(), Vec::new());
        let chain = remains.chain(end.max(committed))?;
        if committed > state.applied && !chain.iter().any(|head| head.id == committed) {
            return None;
        }
        for head in chain {
            if head.id.index <= committed.index {
                state.apply_head(head, &mut Vec::new());
                continue;
            }
            let body = if head.len == 0 { Body::default() } else { self.find_body(head.id).await? };
            let proposal = head.command.clone().map(|command| Proposal { command, body });
            entries.push(Entry { log_id: head.id, proposal });
        }
        Some((state, entries))
    }

    pub(super) async fn find_body(&self, id: LogId) -> Option<Body> {
        if let Some(body) = self.storage.body_of(id).await {
            return Some(body);
        }
        for slot in self.sources() {
            if let Some(Reply::Chunk(Some(body))) = self.peers.ask(slot, self.id, Ask::Body(id)).await {
                return Some(body);
            }
        }
        None
    }

    pub async fn tell(&self, ask: Ask) -> Reply {
        match ask {
            Ask::Account => Reply::Account(self.storage.account()),
            Ask::Remains => {
                let (state, heads) = self.storage.remains();
                Reply::Remains(state.into(), heads)
            }
            Ask::Sizes => {
                let state = self.storage.applied.lock().state.clone();
                Reply::Sizes(blocking(move || sizes::count(&state)).await)
            }
            Ask::Body(id) => Reply::Chunk(self.storage.body_of(id).await),
            Ask::Keep(..) | Ask::Vouch(_) => Reply::Declined,
        }
    }
}
