//! Why a replica that was stopped cleanly can start while one of the others is down.
//!
//! `recovery` asks both others because the disk may be an old copy, which says that it stopped cleanly too. So a replica
//! that stops leaves word of where it stands with exactly one other, which keeps that in memory. A disk that stands just
//! there has forgotten nothing, provided that no process has had a say in that seat since, and no newcomer in another. Any
//! such process has first surveyed the keeper, or has claimed the word, and either makes the keeper forget it. One that
//! started on the operator's word has done neither, and the keeper hears of it from whichever replica it [meets](super::meeting) first.
//!
//! Word that is held up on its way could arrive after that. So it bears a ticket, which the keeper changes as it forgets.

use futures::future::join_all;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Group;
use super::runs::Stage;
use crate::layout::Slot;
use crate::peer::message::{Ask, Reply, RunId, Word};
use crate::raft::Vote;

/// What a keeper has for one other seat.
pub struct Parting {
    pub members: u128,
    ticket: u64,
    word: Option<Word>,
}

/// The ticket that follows `ticket` if the next to claim the seat is `run`, which can so note it before it claims.
pub fn ticket_after(ticket: u64, run: RunId) -> u64 {
    xxh3_64_with_seed(&ticket.to_le_bytes(), run.0)
}

impl Parting {
    pub fn among(members: u128) -> Self {
        Self { members, ticket: rand::random(), word: None }
    }

    pub fn ticket(&self) -> u64 {
        self.ticket
    }

    pub fn keep(&mut self, ticket: u64, word: Word) {
        if ticket == self.ticket {
            self.word = Some(word);
        }
    }

    pub fn pass_to(&mut self, run: RunId) {
        (self.ticket, self.word) = (ticket_after(self.ticket, run), None);
    }

    pub fn forget(&mut self) -> Option<Word> {
        std::mem::replace(self, Self::among(self.members)).word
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
        self.runs.lock().stage = Stage::Parted;
        let met = self.meet_all().await;
        let keeper = met.iter().find_map(|&slot| self.runs.lock().ticket_of(slot));
        // Whoever claims the word passes through the keeper alone, so no other's ticket may still bear the memo out.
        self.strike_tickets(|_, giver| keeper.is_some_and(|it| it.0 != giver));
        let end = {
            let log = &mut *self.storage.log.lock();
            log.takes_part = false;
            // It leads no more, and so adds no entry.
            log.set_vote(Vote { committed: false, ..log.vote() })
        };
        self.storage.synced(end).await;
        let Some(word) = self.word().filter(|it| self.reaches_floor(Some(it.last))) else {
            _ = self.remove_memo();
            return;
        };
        if let Some((slot, ticket)) = keeper {
            let is_kept =
                matches!(self.peers.ask(slot, self.id, Ask::Keep(ticket, word)).await, Some(Reply::Done));
            // A word is spent by its claim, and a memo is not. So beside a peer that is away, that stays for a start that crashes.
            if is_kept && met.len() == self.others().count() {
                _ = self.remove_memo();
            }
        }
    }

    /// Whether a replica vouches for this disk. This must come before any survey.
    pub(super) async fn claim_word(&self) -> bool {
        let Some(word) = self.word_if_not_old() else { return false };
        let ask = |slot| self.peers.ask(slot, self.id, Ask::Vouch(word));
        join_all(self.others().map(ask)).await.iter().any(|it| matches!(it, Some(Reply::Account(_))))
    }

    pub(super) fn answer_as_keeper(&self, from: Slot, ask: &Ask) -> Option<Reply> {
        let mut runs = self.runs.lock();
        let parting = runs.parting(from, self.members());
        match *ask {
            Ask::Keep(ticket, word) => {
                parting.keep(ticket, word);
                Some(Reply::Done)
            }
            // Seats may have passed in other groups since.
            Ask::Vouch(claimed) => {
                let kept = Word { seating: claimed.seating, ..parting.forget()? };
                (kept == claimed && self.word()?.members == claimed.members)
                    .then(|| Reply::Account(self.own_account()))
            }
            _ => None,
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
        let mut parting = Parting::among(0);
        let ticket = parting.ticket();
        parting.keep(ticket, word);
        assert_eq!((parting.forget(), parting.forget()), (Some(word), None));
        parting.keep(ticket, word);
        assert_eq!(parting.forget(), None);
    }
}
