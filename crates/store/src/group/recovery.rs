//! Why a replica may come back with an old, damaged or empty disk.
//!
//! Raft assumes that a replica remembers its votes and its log. Ours cannot tell whether it does, so
//! after every start it asks *both* other replicas, and makes up for what it may have forgotten:
//!
//! - Any vote it gave went to one of them, or was for itself and mattered only if one of them joined
//!   in. So it adopts the highest of the three votes.
//! - Any committed entry it held is also held by one of them. So the latest entry that any of the three had is
//!   its *floor*: it supports no candidate, itself included, whose log ends before the floor. That is how it
//!   would vote had it copied that log, and the copy then comes by ordinary replication.
//!
//! The second argument fails when two replicas have forgotten, so those that know they have wait for
//! `--accept-loss`, and then begin a new *era* of terms. And if every log that reached the floor is damaged, `mending` must put one together first.
//!
//! Replicas answer while they are recovering themselves, so three that lost power together all start.
//! `survey` has the rules for a group in which a seat passes, `parting` those after a clean stop, `resuming` those after a
//! crash, and `rivals` those for a disk that an accepted loss has given up.

use std::time::{Duration, SystemTime};

use anyhow::bail;

use super::Group;
use super::survey::{Account, Survey};
use crate::layout::Slot;
use crate::raft::{LogId, Vote};

const ASK_EVERY: Duration = Duration::from_millis(25);

/// How often a replica that cannot start looks again. Each look may copy a whole state.
const RETRY_EVERY: Duration = Duration::from_secs(1);

/// The start of 2020, from which [`era_by_the_clock`] counts.
const ERAS_BEGIN: Duration = Duration::from_secs(1_577_836_800);

/// The seconds since 2020. The disks that are given up may have begun eras of which nothing that is left knows, and this one
/// should have another number. `rivals` does not rely on their order, but 0.6.0 and earlier have nothing else to go by.
/// One that is past 2088 counts as 0, which leaves room for later eras.
fn era_by_the_clock() -> u64 {
    let seconds = (SystemTime::UNIX_EPOCH + ERAS_BEGIN).elapsed().unwrap_or_default().as_secs();
    if seconds < 1 << (u32::BITS - 1) { seconds } else { 0 }
}

impl Group {
    /// Whether this replica is one of a majority that has forgotten what it held. A newcomer has forgotten nothing while
    /// the witness remembers for it.
    fn most_have_forgotten(&self, survey: &Survey) -> bool {
        let change = self.peers.change_of(self.id).filter(|_| survey.witness.is_some_and(|it| !it.forgetful));
        let has_forgotten =
            |(slot, account): &(Slot, Account)| account.forgetful && change.is_none_or(|it| it.to != *slot);
        let forgetful = 1 + survey.others.iter().filter(|it| has_forgotten(it)).count();
        has_forgotten(&(self.peers.me, self.own_account())) && 2 * forgetful > self.replicas().len()
    }

    /// Whether it is, and was not told to go on.
    fn must_wait(&self, survey: &Survey) -> bool {
        let waits = self.most_have_forgotten(survey) && !self.peers.accepts_loss;
        if waits {
            self.hold_up("most replicas are empty or have lost the end of their log; put their disks back");
        }
        waits
    }

    /// Whether a process on an empty folder may take over its slot. While it has not, the disk that it was meant
    /// to start on can still come back.
    pub async fn allows_joining(&self) -> bool {
        self.take_seats();
        let mut others = Vec::new();
        for slot in self.others().filter(|_| self.own_account().forgetful) {
            match self.account_of(slot).await {
                Some(account) => others.push((slot, account)),
                None if self.peers.takes_asks(slot) => return false,
                None => {}
            }
        }
        !self.must_wait(&Survey { others, witness: self.witness_account().await })
    }

    pub(super) async fn recover(&self) -> anyhow::Result<()> {
        if self.own_account().forgetful {
            self.storage.change_mark(|mark| mark.forgetful = true).await?;
        }
        self.peers
            .until(|| self.replicas().len() == 1 || self.others().any(|slot| self.peers.is_up(slot)))
            .await;
        // A memo that this run could not replace would vouch for a copy of today's disk later.
        let mut vouched = match self.agrees_with_memo().await && self.remove_memo().is_ok() {
            true => self.survey_of_one().await,
            false => self.claim_word().await,
        };
        while self.peers.waits_for_seats() || !self.has_current_seats() {
            tokio::time::sleep(ASK_EVERY).await;
        }
        let survey = loop {
            let Some(survey) = self.survey().await.or(vouched.take()) else {
                if self.peers.is_disk_trusted() {
                    vouched = self.survey_of_one().await;
                }
                tokio::time::sleep(ASK_EVERY).await;
                continue;
            };
            if !self.must_wait(&survey) && self.mend(&survey).await? && self.settle_rivalry(&survey).await? {
                break survey;
            }
            if let Some(trouble) = self.trouble().filter(|_| survey.others.is_empty()) {
                bail!("there is no other replica, and in {trouble}");
            }
            tokio::time::sleep(RETRY_EVERY).await;
        };
        *self.trouble.lock() = None;
        _ = self.remove_memo();
        let floor = self.floor_given(&survey);
        *self.floor.lock() = floor;
        let accounts = survey.accounts().chain(survey.witness).chain([self.own_account()]);
        let ballot = accounts.map(|account| account.vote.leader_id).fold(floor.leader_id, Ord::max);
        let ballot = if self.most_have_forgotten(&survey) {
            ballot.in_era_after(self.peers.era().max(era_by_the_clock()), self.peers.me)
        } else {
            ballot
        };
        // Not committed: if that ballot made this replica the leader, it must not resume as one, since it
        // may have forgotten entries that it sent out.
        let voted = self.storage.log.lock().set_vote(Vote { leader_id: ballot, committed: false });
        self.storage.synced(voted).await;
        Ok(())
    }

    /// Records why this replica cannot start, for the log and for `/ready`.
    pub(super) fn hold_up(&self, why: &str) {
        let advice = "restore a backup, or start with --accept-loss to go on with what is left";
        self.report_trouble(format!("{why}, {advice}"));
    }

    pub(super) fn report_trouble(&self, why: String) {
        let trouble = format!("group {}, {why}", self.id);
        if self.trouble.lock().replace(trouble.clone()).as_ref() != Some(&trouble) {
            tracing::error!("in {trouble}");
        }
    }

    /// Why this replica cannot start without an operator, if it cannot.
    pub fn trouble(&self) -> Option<String> {
        self.trouble.lock().clone()
    }

    fn floor_given(&self, survey: &Survey) -> LogId {
        survey.latest().max(self.storage.account().had)
    }

    /// Whether a log that ends at `last` holds everything this replica may have acknowledged.
    pub fn reaches_floor(&self, last: Option<LogId>) -> bool {
        last >= Some(*self.floor.lock())
    }

    /// Returns once this replica's own log has reached the floor. The floor may be an entry that was
    /// never committed and that its holder then loses; any later survey is as good, so it is repeated.
    pub(super) async fn reach_floor(&self) {
        while !self.reaches_floor(Some(self.storage.log.lock().last())) {
            tokio::time::sleep(ASK_EVERY).await;
            if let Some(survey) = self.survey().await.filter(|survey| !self.must_wait(survey)) {
                let latest = self.floor_given(&survey);
                let mut floor = self.floor.lock();
                *floor = latest.min(*floor);
            }
        }
        *self.trouble.lock() = None;
    }
}
