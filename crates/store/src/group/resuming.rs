//! Why a replica that has crashed can start while one of the others is down. `models/restarts.pml` checks this.
//!
//! Before anybody hears of a sync, the replica notes where it stands in a [`Memo`], with the floor that it has yet to reach.
//! A disk that has got as far has forgotten no more than that, provided that no other process has had a say in that seat
//! since, and no newcomer in another. One on this machine has removed the memo. Any other has surveyed either the replica
//! that is asked, which changes its [ticket](super::parting), or this one, which strikes the tickets from its memo first.
//!
//! A restart of the machine leaves no memo. Then only the operator can know that the disk is no old copy.

use std::io;
use std::sync::Once;
use std::time::Duration;

use futures::future::join_all;

use super::Group;
use super::parting::ticket_after;
use super::runs::{Runs, Stage};
use super::survey::Survey;
use crate::beat::next_beat;
use crate::disk::memo::{Company, Memo};
use crate::layout::Slot;
use crate::peer::link::THIS_RUN;
use crate::peer::message::Word;
use crate::raft::{LogId, ORIGIN};

/// Tickets change when a replica starts, which is news in any case.
const ASK_EVERY: Duration = Duration::from_secs(2);

impl Group {
    fn memo(&self) -> Option<Memo> {
        self.storage.stamp().and_then(Memo::read)
    }

    /// Where this replica stands, unless the memo shows that it had got further.
    pub(super) fn word_if_not_old(&self) -> Option<Word> {
        let reaches = |word: &Word, (ballot, last)| word.ballot >= ballot && word.last >= last;
        self.word().filter(|word| self.memo().is_none_or(|memo| reaches(word, memo.standing)))
    }

    /// The floor that an earlier run had not reached when it ended.
    pub(super) fn inherited_floor(&self) -> LogId {
        self.memo().map_or(ORIGIN, |memo| memo.company.floor).max(self.storage.mark.lock().floor)
    }

    /// Whether the memo shows this disk to be the one that last ran. This must come before any survey or claim.
    ///
    /// If so it becomes this run's, and holds both before and after its claim, so that a crash in between changes nothing.
    pub(super) fn take_over_memo(&self) -> bool {
        let runs = self.runs.lock();
        let (Some(stamp), Some(Memo { company, .. }), Some(word)) =
            (self.storage.stamp(), self.memo(), self.word_if_not_old())
        else {
            return false;
        };
        let good =
            self.others().filter_map(|slot| runs.ticket_of(slot)).filter(|it| company.tickets.contains(it));
        let tickets: Vec<_> =
            good.flat_map(|(slot, it)| [(slot, it), (slot, ticket_after(it, *THIS_RUN))]).collect();
        word.members == company.members
            && !tickets.is_empty()
            && self.storage.memo.note_company(stamp, Company { tickets, ..company }).is_ok()
    }

    /// Whether nothing shows this disk to have lost anything that the replicas within reach lack too.
    pub async fn could_be_trusted(&self) -> bool {
        let others = join_all(self.others().map(|slot| self.account_of(slot))).await;
        let latest = |word: Word| others.iter().flatten().map(|it| it.last).fold(word.last, Ord::max);
        self.has_recovered()
            || self.word_if_not_old().is_some_and(|word| latest(word) >= self.inherited_floor())
    }

    pub(super) fn remove_memo(&self) -> io::Result<()> {
        self.storage.stamp().map_or(Ok(()), |stamp| self.storage.memo.remove(stamp))
    }

    /// Takes the tickets that are void out of the memo, even if that is an earlier run's.
    pub(super) fn strike_tickets(&self, is_void: impl Fn(&Company, Slot) -> bool) {
        if let Some(Err(error)) = self.storage.stamp().map(|stamp| self.storage.memo.strike(stamp, is_void)) {
            crate::halt(format_args!("cannot write in /dev/shm: {error}"));
        }
    }

    pub(super) fn write_memo(&self, runs: &Runs) {
        static WARNING: Once = Once::new();
        let tickets: Vec<_> = self.others().filter_map(|slot| runs.ticket_of(slot)).collect();
        let Some((stamp, word)) = self.storage.stamp().zip(self.word()) else { return };
        let has_say = self.has_recovered() && runs.stage == Stage::Settled && self.is_seated();
        if !has_say || !self.has_current_seats() || tickets.is_empty() {
            return;
        }
        let floor = self.storage.mark.lock().floor;
        let company = Company { members: word.members, seating: word.seating, tickets, floor };
        if let Err(error) = self.storage.memo.note_company(stamp, company) {
            WARNING.call_once(|| {
                tracing::warn!(
                    "cannot write in /dev/shm, so after a crash this process needs both peers: {error}"
                );
            });
        }
    }

    /// What is survey enough for a disk that is known to be the one that last ran, and whole.
    pub(super) async fn survey_of_one(&self) -> Option<Survey> {
        self.word()?;
        let ask = |slot| async move {
            self.standing_of(slot).await?;
            Some(Survey { others: vec![(slot, self.account_of(slot).await?)], witness: None })
        };
        join_all(self.others().map(ask)).await.into_iter().flatten().next()
    }

    /// Until it is surveyed, a replica of 0.8.0 or earlier that was away bears out an earlier run's word or memo.
    pub(super) async fn keep_memo(&self, mut unsurveyed: Vec<Slot>) -> ! {
        let up = || self.others().filter(|slot| self.peers.is_up(*slot)).collect::<Vec<_>>();
        self.write_memo(&self.runs.lock());
        loop {
            let before = up();
            for slot in std::mem::take(&mut unsurveyed) {
                if self.replicas().contains(&slot) && self.standing_of(slot).await.is_none() {
                    unsurveyed.push(slot);
                }
            }
            self.meet_all().await;
            self.write_memo(&self.runs.lock());
            tokio::select! {
                () = self.peers.until(|| up() != before) => {}
                () = self.peers.news() => {}
                () = next_beat(ASK_EVERY) => {}
            }
        }
    }
}
