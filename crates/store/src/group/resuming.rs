//! Why a replica that has crashed can start while one of the others is down. `models/restarts.pml` checks this.
//!
//! Before anybody hears of a sync, the replica notes where it stands in a [`Memo`]. A disk that has got as far has forgotten
//! nothing, provided that no other process has had a say in that seat since. One on this machine has removed the memo. One
//! elsewhere has surveyed both others, which changes their [tickets](super::parting), and the memo has those.
//!
//! A restart of the machine leaves no memo. Then only the operator can know that the disk is no old copy.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures::future::join_all;

use super::Group;
use super::survey::Survey;
use crate::beat::next_beat;
use crate::disk::memo::{self, Company, Memo};
use crate::layout::Slot;
use crate::peer::message::{Ask, Reply, Word};

/// Tickets change when a replica starts, which is news in any case.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// Binaries below this level give no tickets.
const TICKETS_LEVEL: u16 = 3;

fn reaches(word: Word, &Memo { standing: (ballot, last), .. }: &Memo) -> bool {
    word.ballot >= ballot && word.last >= last
}

impl Group {
    /// The tickets of the other replicas that answer.
    pub(super) async fn tickets(&self) -> Vec<(Slot, u64)> {
        let ask = |slot| async move {
            self.peers.health(slot).filter(|health| health.level >= TICKETS_LEVEL)?;
            let Reply::Ticket(ticket) = self.peers.ask(slot, self.id, Ask::Ticket).await? else {
                return None;
            };
            Some((slot, ticket))
        };
        join_all(self.others().map(ask)).await.into_iter().flatten().collect()
    }

    /// Whether the memo shows this disk to be current. This must come before any survey or claim.
    pub(super) async fn agrees_with_memo(&self) -> bool {
        let Some((memo, word)) = self.storage.stamp().and_then(Memo::read).zip(self.word()) else {
            return false;
        };
        let company = &memo.company;
        reaches(word, &memo)
            && (word.members, word.seating) == (company.members, company.seating)
            && self.tickets().await.iter().any(|ticket| company.tickets.contains(ticket))
    }

    /// Whether nothing shows this disk to have lost anything.
    pub fn could_be_trusted(&self) -> bool {
        let memo = self.storage.stamp().and_then(Memo::read);
        self.word().is_some_and(|word| memo.is_none_or(|memo| reaches(word, &memo)))
    }

    pub(super) fn remove_memo(&self) -> io::Result<()> {
        self.storage.stamp().map_or(Ok(()), memo::remove)
    }

    /// What is survey enough for a disk that is known to be current, and whole.
    pub(super) async fn survey_of_one(&self) -> Option<Survey> {
        self.word()?;
        let ask = |slot| async move {
            self.standing_of(slot).await?;
            Some(Survey { others: vec![(slot, self.account_of(slot).await?)], witness: None })
        };
        join_all(self.others().map(ask)).await.into_iter().flatten().next()
    }

    pub(super) async fn keep_memo(&self) -> ! {
        let (mut tickets, mut has_warned) = (BTreeMap::new(), false);
        let mut unsurveyed = Vec::from_iter(self.others().filter(|_| self.peers.is_disk_trusted()));
        loop {
            // Until it is surveyed, the replica that was away bears out an earlier run's word or memo.
            for slot in std::mem::take(&mut unsurveyed) {
                if self.standing_of(slot).await.is_none() {
                    unsurveyed.push(slot);
                }
            }
            tickets.extend(self.tickets().await);
            tickets.retain(|slot, _| self.replicas().contains(slot));
            // A replica that stops holds this lock from before it removes its memo.
            let no_parting = self.installing.lock().await;
            if let Some((stamp, word)) = self.storage.stamp().zip(self.word()).filter(|_| !tickets.is_empty())
            {
                let company = Company {
                    members: word.members,
                    seating: word.seating,
                    tickets: Vec::from_iter(tickets.clone()),
                };
                if let Err(error) = self.storage.memo.note_company(stamp, company)
                    && !std::mem::replace(&mut has_warned, true)
                {
                    tracing::warn!(
                        "cannot write in /dev/shm, so after a crash this process needs both peers: {error}"
                    );
                }
            }
            drop(no_parting);
            tokio::select! {
                () = self.peers.news() => {}
                () = next_beat(ASK_EVERY) => {}
            }
        }
    }
}
