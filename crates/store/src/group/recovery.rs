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
//! crash, `runs` those for a copy whose original still runs, and `rivals` those for a disk that an accepted loss has given up.

use std::io;
use std::time::{Duration, SystemTime};

use anyhow::bail;

use super::Group;
use super::survey::{Account, Survey};
use crate::layout::{GroupId, Slot};
use crate::peer::message::Run;
use crate::raft::{LogId, ORIGIN, Vote};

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

    /// Whether this replica, which need not have forgotten anything itself, is about to have a say after a loss that the
    /// seating may not show yet.
    fn goes_on_from_a_loss(&self, survey: &Survey, era: u64) -> bool {
        let known =
            if self.id == GroupId::ROOT { self.peers.era() } else { self.storage.vote().leader_id.era() };
        // An empty replica finds every era new.
        let can_tell =
            self.id == GroupId::ROOT || !self.own_account().forgetful || self.most_have_forgotten(survey);
        can_tell && era > known || survey.accounts().filter(|it| it.forgetful).count() > 1
    }

    /// Whether most have forgotten, and this one was not told to go on.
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
                None if self.peers.is_up(slot) => return false,
                None => {}
            }
        }
        !self.must_wait(&Survey { others, witness: self.witness_account().await })
    }

    /// Returns the replicas that it has done without.
    pub(super) async fn recover(&self) -> anyhow::Result<Vec<Slot>> {
        if self.own_account().forgetful {
            self.storage.change_mark(|mark| mark.forgetful = true).await?;
        }
        let vouched_after = self.find_voucher().await?;
        self.runs.lock().begin_to_claim(self.peers.generation());
        self.store_run().await?;
        while self.peers.waits_for_seats() || !self.has_current_seats() {
            tokio::time::sleep(ASK_EVERY).await;
        }
        let (survey, has_heard_all, is_vouched_for) = loop {
            let forerunner = self.runs.lock().forerunner();
            let (mut survey, is_vouched_for) = (self.survey().await, vouched_after == Some(forerunner));
            let has_heard_all = survey.is_some();
            if !has_heard_all && (is_vouched_for || self.peers.is_disk_trusted()) {
                survey = self.survey_of_one().await;
            }
            let Some(survey) = survey else {
                tokio::time::sleep(ASK_EVERY).await;
                continue;
            };
            if !self.must_wait(&survey) && self.mend(&survey).await? && self.settle_rivalry(&survey).await? {
                if self.runs.lock().settle(forerunner) {
                    break (survey, has_heard_all, is_vouched_for);
                }
                continue;
            }
            if let Some(trouble) = self.trouble().filter(|_| survey.others.is_empty()) {
                bail!("there is no other replica, and in {trouble}");
            }
            tokio::time::sleep(RETRY_EVERY).await;
        };
        *self.trouble.lock() = None;
        self.store_run().await?;
        let (found, inherited) = (self.floor_given(&survey), self.inherited_floor());
        let floor = if has_heard_all { found } else { found.max(inherited) };
        *self.floor.lock() = floor;
        // The disk that last ran has forgotten no more than it had then, however far behind it is.
        self.store_floor(if is_vouched_for { floor.min(inherited) } else { floor }).await?;
        if !is_vouched_for {
            _ = self.remove_memo();
        }
        let accounts = survey.accounts().chain(survey.witness).chain([self.own_account()]);
        let ballot = accounts.map(|account| account.vote.leader_id).fold(floor.leader_id, Ord::max);
        let ballot = if self.most_have_forgotten(&survey) {
            ballot.in_era_after(self.peers.era().max(era_by_the_clock()), self.peers.me)
        } else {
            ballot
        };
        let follows_a_loss = self.goes_on_from_a_loss(&survey, ballot.era());
        if follows_a_loss {
            self.peers.set_untold_loss(true);
        }
        // One that comes late to a loss cannot tell it from an earlier one, but for its flag.
        let is_owed = self.storage.mark.lock().may_hold_revived;
        self.set_may_hold_revived(
            is_owed || self.peers.level() > 2 && (follows_a_loss || self.peers.accepts_loss),
        )
        .await?;
        // Not committed: if that ballot made this replica the leader, it must not resume as one, since it
        // may have forgotten entries that it sent out.
        let voted = self.storage.log.lock().set_vote(Vote { leader_id: ballot, committed: false });
        self.storage.synced(voted).await;
        Ok(self.others().filter(|slot| survey.others.iter().all(|(heard, _)| heard != slot)).collect())
    }

    /// Whether a memo or a parting word shows this disk to be the one that last ran, and the latest run that this holds for.
    async fn find_voucher(&self) -> io::Result<Option<Run>> {
        let has_ticket = || self.others().any(|slot| self.runs.lock().ticket_of(slot).is_some());
        while self.replicas().len() > 1 && self.meet_all().await.is_empty() && !has_ticket() {
            tokio::time::sleep(ASK_EVERY).await;
        }
        let forerunner = self.runs.lock().forerunner();
        self.store_floor(self.inherited_floor()).await?;
        // A memo that this run could not replace would vouch for a copy of today's disk later.
        if self.take_over_memo() {
            return Ok(Some(forerunner));
        }
        Ok(self.claim_word().await.then_some(forerunner).inspect(|_| _ = self.remove_memo()))
    }

    async fn store_run(&self) -> io::Result<()> {
        let run = self.runs.lock().number();
        if run == self.storage.mark.lock().run {
            return Ok(());
        }
        self.storage.change_mark(|mark| mark.run = run).await
    }

    /// Leaves `floor` to the next run, unless the log has reached it.
    async fn store_floor(&self, floor: LogId) -> io::Result<()> {
        let floor = if floor > self.storage.standing().1 { floor } else { ORIGIN };
        if floor == self.storage.mark.lock().floor {
            return Ok(());
        }
        self.storage.change_mark(|mark| mark.floor = floor).await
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
    pub(super) async fn reach_floor(&self) -> io::Result<()> {
        while !self.reaches_floor(Some(self.storage.log.lock().last())) {
            tokio::time::sleep(ASK_EVERY).await;
            if let Some(survey) = self.survey().await.filter(|survey| !self.must_wait(survey)) {
                let latest = self.floor_given(&survey);
                let mut floor = self.floor.lock();
                *floor = latest.min(*floor);
            }
        }
        *self.trouble.lock() = None;
        self.store_floor(ORIGIN).await?;
        self.write_memo(&self.runs.lock());
        Ok(())
    }
}
