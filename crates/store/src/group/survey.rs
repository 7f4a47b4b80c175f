//! Whom a replica must hear before it has a say. `recovery` explains why, and acts on the answers.
//!
//! As a rule that is both other replicas. While a seat passes, what was acknowledged in that seat is on the disk of its
//! former holder, which is therefore a *witness*: it has no vote, but is heard too. `models/seats.pml` checks these rules.
//!
//! | Enough to hear | When |
//! |---|---|
//! | Both others, and then the witness | Always |
//! | Both others | The newcomer's log has taken the witness's place, or neither of the two doubts its own disk |
//! | One other and the witness | For a newcomer that has never had a say, if the witness does not doubt its own disk |

use futures::future::join_all;

use super::Group;
use crate::layout::Slot;
pub use crate::peer::message::Account;
use crate::peer::message::{Ask, Reply, ToGroup};
use crate::raft::{LogId, ORIGIN, Vote, VoteRequest};

impl Account {
    /// An empty replica is new only in the first process that ever filled its slot.
    fn of(self, is_replacement: bool) -> Self {
        Self { forgetful: self.forgetful || (is_replacement && self.had == ORIGIN), ..self }
    }

    /// Whether a newcomer's log has all that was committed before it came. An entry of a leader that it has followed
    /// comes after all of that.
    fn has_taken_over(&self) -> bool {
        self.last > ORIGIN && (!self.forgetful || self.last.leader_id == self.vote.leader_id)
    }
}

#[derive(Default)]
pub struct Survey {
    pub others: Vec<(Slot, Account)>,
    pub witness: Option<Account>,
}

impl Survey {
    pub fn accounts(&self) -> impl Iterator<Item = Account> + Clone {
        self.others.iter().map(|(_, account)| *account)
    }

    /// The latest entry that any of them had. A witness never mends its log, so only what is whole of that counts.
    pub fn latest(&self) -> LogId {
        self.accounts().map(|it| it.had).chain(self.witness.map(|it| it.last)).fold(ORIGIN, Ord::max)
    }
}

impl Group {
    pub(super) fn own_account(&self) -> Account {
        self.storage.account().of(self.peers.is_replacement(self.peers.me))
    }

    pub(super) async fn account_of(&self, slot: Slot) -> Option<Account> {
        // A witness that has restarted claims no seat.
        let counts = |sender| self.listens_to(sender) || !self.replicas().contains(&slot);
        match self.peers.ask_whom(slot, self.id, Ask::Account).await? {
            (sender, Reply::Account(account)) if counts(sender) => {
                Some(account.of(self.peers.is_replacement(slot)))
            }
            _ => None,
        }
    }

    pub(super) async fn witness_account(&self) -> Option<Account> {
        self.account_of(self.peers.change_of(self.id)?.from).await
    }

    /// What the others say, if enough of them answer, and have taken note of this process.
    pub(super) async fn survey(&self) -> Option<Survey> {
        let answering = |slot| async move { self.standing_of(slot).await.map(|_| slot) };
        let answering: Vec<Slot> =
            join_all(self.others().map(answering)).await.into_iter().flatten().collect();
        let change = self.peers.change_of(self.id);
        if answering.len() < self.others().count() {
            let other = *answering.first()?;
            let witness = self.inherit(change?.from, other).await?;
            let others = vec![(other, self.account_of(other).await?)];
            return Some(Survey { others, witness: Some(witness) });
        }
        // One that comes back on an old disk has forgotten its promise. From this second round on, the other reminds it.
        let ask = |slot| async move {
            self.standing_of(slot).await?;
            Some((slot, self.account_of(slot).await?))
        };
        let others = join_all(self.others().map(ask)).await.into_iter().collect::<Option<_>>()?;
        let Some(change) = change else { return Some(Survey { others, witness: None }) };
        // Asked last: until the others had answered, it could still acknowledge entries with one of them.
        let survey = Survey { others, witness: self.witness_account().await };
        let own = [(self.peers.me, self.own_account())];
        let is_enough = survey.witness.is_some()
            || self.peers.accepts_loss
            || survey.others.iter().chain(&own).any(|(slot, it)| *slot == change.to && it.has_taken_over())
            || self.others_vouch_for(&survey).await;
        is_enough.then_some(survey)
    }

    pub(super) async fn standing_of(&self, slot: Slot) -> Option<(Vote, LogId)> {
        self.meet(slot).await.filter(|listens| *listens)?;
        match self.call(slot, ToGroup::Survey).await {
            Ok(Reply::Standing { vote, last }) => Some((vote, last)),
            _ => None,
        }
    }

    /// The vote and the log with which the witness left this replica's seat, if nothing has happened in it since.
    ///
    /// This process may have had a say before it last started, and have forgotten. But for that, two of the group's three
    /// former replicas must have known of the change, and since its start it has heard two that did not.
    async fn inherit(&self, witness: Slot, other: Slot) -> Option<Account> {
        let version = self.seated_at?;
        let knew_nothing = |slot| self.peers.first_seating_of(slot).is_some_and(|heard| heard < version);
        if !knew_nothing(witness) || !knew_nothing(other) {
            return None;
        }
        let (vote, last) = self.standing_of(witness).await?;
        Some(Account { vote, last, had: last, committed: ORIGIN, forgetful: false })
    }

    /// Whether both others have recovered, and miss nothing beyond the logs in the survey.
    async fn others_vouch_for(&self, survey: &Survey) -> bool {
        let last = survey.latest().max(self.storage.account().had);
        let known = survey.accounts().map(|it| it.vote.leader_id).max();
        let votes = join_all(self.others().map(|slot| self.trial_vote_of(slot, last))).await;
        votes.iter().all(|it| it.is_some_and(|vote| Some(vote.leader_id) <= known))
    }

    /// The vote of a replica that has recovered, and misses nothing beyond `last`. Only then does it answer a trial vote
    /// for such a log. Nobody can win with this ballot.
    pub(super) async fn trial_vote_of(&self, slot: Slot, last: LogId) -> Option<Vote> {
        let request =
            VoteRequest { vote: self.storage.blank_account().vote, last: Some(last), handed_over_by: None };
        match self.call(slot, ToGroup::Vote { request, trial: true }).await {
            Ok(Reply::Voted(response)) => Some(response.vote),
            _ => None,
        }
    }

    /// Whether this replica answers a survey. A seat's holder thereby promises not to listen to the asker's forerunner, and
    /// a witness that it has stopped, and has forgotten nothing.
    pub(super) fn answers_surveys(&self) -> bool {
        let is_sure = || self.has_recovered() && self.reaches_floor(Some(self.storage.standing().1));
        self.has_current_seats() && (self.is_seated() || is_sure())
    }
}
