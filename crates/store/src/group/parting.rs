//! Why a replica that was stopped cleanly can start while one of the others is down.
//!
//! `recovery` asks both others because the disk may be an old copy, which says that it stopped cleanly too. So a replica
//! that stops leaves word of where it stands with exactly one other, which keeps that in memory. A disk that stands just
//! there has forgotten nothing, provided that no process has had a say in that seat since. Any such process has first
//! surveyed the keeper, or has claimed the word, and either makes the keeper forget it.
//!
//! Word that is held up on its way could arrive after that. So it bears a ticket, which the keeper changes as it forgets.
//! A keeper of 0.6.0 or earlier gives none.

use futures::future::join_all;

use super::Group;
use super::survey::Survey;
use crate::layout::Slot;
use crate::peer::message::{Ask, Reply, Word};
use crate::raft::Vote;

/// The keeper's side.
pub struct Parting {
    ticket: u64,
    word: Option<Word>,
}

impl Default for Parting {
    fn default() -> Self {
        Self { ticket: rand::random(), word: None }
    }
}

impl Parting {
    pub fn ticket(&self) -> u64 {
        self.ticket
    }

    pub fn keep(&mut self, ticket: u64, word: Word) {
        if ticket == self.ticket {
            self.word = Some(word);
        }
    }

    pub fn forget(&mut self) -> Option<Word> {
        std::mem::take(self).word
    }
}

impl Group {
    /// Where this replica stands, unless it has lost something or a seat is passing.
    pub(super) fn word(&self) -> Option<Word> {
        let (own, roster) = (self.own_account(), self.peers.roster());
        let is_sure = own.had == own.last && !own.forgetful && self.peers.change_of(self.id).is_none();
        is_sure.then(|| Word {
            slot: self.peers.me,
            ballot: own.vote.leader_id,
            last: own.last,
            members: self.peers.members_digest(&roster.replicas(self.id)),
            seating: roster.seating.version,
        })
    }

    /// Ends this replica's say for good, and leaves word.
    pub(super) async fn part(&self) {
        if self.word().is_none() {
            return;
        }
        // Nothing lets it take part again without this lock.
        std::mem::forget(self.installing.lock().await);
        // Whoever claims the word passes through one replica alone, so the other's ticket would still bear the memo out.
        let keeper = self.tickets().await.into_iter().next();
        let keeper = self.remove_memo().ok().and(keeper);
        let end = {
            let log = &mut *self.storage.log.lock();
            log.takes_part = false;
            // It leads no more, and so adds no entry.
            log.set_vote(Vote { committed: false, ..log.vote() })
        };
        self.storage.synced(end).await;
        if let Some(((slot, ticket), word)) =
            keeper.zip(self.word().filter(|it| self.reaches_floor(Some(it.last))))
        {
            self.peers.ask(slot, self.id, Ask::Keep(ticket, word)).await;
        }
    }

    /// The account of the replica that vouches for this disk, if one does. This must come before any survey.
    pub(super) async fn claim_word(&self) -> Option<Survey> {
        let word = self.word()?;
        let ask = |slot: Slot| async move {
            let Reply::Account(account) = self.peers.ask(slot, self.id, Ask::Vouch(word)).await? else {
                return None;
            };
            Some(Survey { others: vec![(slot, account)], witness: None })
        };
        join_all(self.others().map(ask)).await.into_iter().flatten().next()
    }

    /// As the keeper, answers a claim.
    pub(super) fn vouch(&self, claimed: Word) -> Reply {
        let is_current = |own: Word| (own.members, own.seating) == (claimed.members, claimed.seating);
        match self.parting.lock().forget() == Some(claimed) && self.word().is_some_and(is_current) {
            true => Reply::Account(self.own_account()),
            false => Reply::Declined,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::ORIGIN;

    #[test]
    fn word_is_good_once_and_not_if_it_arrives_after_a_survey() {
        let word = Word { slot: Slot(1), ballot: ORIGIN.leader_id, last: ORIGIN, members: 0, seating: 0 };
        let mut parting = Parting::default();
        let ticket = parting.ticket();
        parting.keep(ticket, word);
        assert_eq!((parting.forget(), parting.forget()), (Some(word), None));
        parting.keep(ticket, word);
        assert_eq!(parting.forget(), None);
    }
}
