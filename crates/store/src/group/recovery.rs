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
//! `--accept-loss`. And if every log that reached the floor is damaged, `mending` must put one together first.
//!
//! Replicas answer while they are recovering themselves, so three that lost power together all start.

use std::time::Duration;

use anyhow::bail;
use futures::future::try_join_all;

use super::Group;
use crate::codec::codec;
use crate::layout::Slot;
use crate::peer::message::{Ask, Reply, Request, ToGroup};
use crate::raft::{LogId, ORIGIN, Vote};

const ASK_EVERY: Duration = Duration::from_millis(25);

/// How often a replica that cannot start looks again. Each look may copy a whole state.
const RETRY_EVERY: Duration = Duration::from_secs(1);

/// What a replica says of its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    pub vote: Vote,
    /// The end of its log.
    pub last: LogId,
    /// The latest entry that it knows it had. This is past `last` if its log is damaged.
    pub had: LogId,
    /// The latest entry that it knows to be committed.
    pub committed: LogId,
    /// Whether it may have acknowledged entries past `had`.
    pub forgetful: bool,
}
codec!(struct Account { vote, last, had, committed, forgetful });

impl Account {
    /// An empty replica is new only in the first process that ever filled its slot.
    fn of(self, is_replacement: bool) -> Self {
        Self { forgetful: self.forgetful || (is_replacement && self.had == ORIGIN), ..self }
    }
}

impl Group {
    fn own_account(&self) -> Account {
        self.storage.account().of(self.peers.is_replacement(self.peers.me))
    }

    async fn account_of(&self, slot: Slot) -> Option<Account> {
        let account = match self.peers.ask(slot, self.id, Ask::Account).await {
            Some(Reply::Account(account)) => account,
            _ if self.peers.takes_asks(slot) => return None,
            // A binary of level 1 tells only where its log ends, and only a process that has joined.
            _ if !self.peers.has_joined(slot) && self.peers.is_up(slot) => self.storage.blank_account(),
            _ => match self.peers.call(slot, Request::Group(self.id, ToGroup::Survey)).await {
                Ok(Reply::Standing { vote, last }) => {
                    Account { vote, last, had: last, committed: ORIGIN, forgetful: false }
                }
                _ => return None,
            },
        };
        Some(account.of(self.peers.is_replacement(slot)))
    }

    /// The accounts of the other replicas, if all of them answer, and have taken note of this process.
    async fn survey(&self) -> Option<Vec<Account>> {
        let ask = |slot| async move {
            let is_known = self.peers.call(slot, Request::Group(self.id, ToGroup::Survey)).await;
            let account = self.account_of(slot).await;
            account.filter(|_| matches!(is_known, Ok(Reply::Standing { .. }))).ok_or(())
        };
        try_join_all(self.others().map(ask)).await.ok()
    }

    /// Whether this replica is one of a majority that has forgotten what it held, and was not told to go on.
    fn must_wait(&self, others: &[Account]) -> bool {
        let forgetful = 1 + others.iter().filter(|account| account.forgetful).count();
        let waits = self.own_account().forgetful && 2 * forgetful > self.replicas().len();
        if waits && !self.peers.accepts_loss {
            self.hold_up("most replicas are empty or have lost the end of their log; put their disks back");
        }
        waits && !self.peers.accepts_loss
    }

    /// Whether a process on an empty folder may take over its slot. While it has not, the disk that it was meant
    /// to start on can still come back.
    pub async fn allows_joining(&self) -> bool {
        self.take_seats();
        let mut others = Vec::new();
        for slot in self.others().filter(|_| self.own_account().forgetful) {
            match self.account_of(slot).await {
                Some(account) => others.push(account),
                None if self.peers.takes_asks(slot) => return false,
                None => {}
            }
        }
        !self.must_wait(&others)
    }

    pub(super) async fn recover(&self) -> anyhow::Result<()> {
        if self.own_account().forgetful {
            self.storage.change_mark(|mark| mark.forgetful = true).await?;
        }
        let others = loop {
            let Some(others) = self.survey().await else {
                tokio::time::sleep(ASK_EVERY).await;
                continue;
            };
            if !self.must_wait(&others) && self.mend(&others).await? {
                break others;
            }
            if let Some(trouble) = self.trouble().filter(|_| others.is_empty()) {
                bail!("there is no other replica, and in {trouble}");
            }
            tokio::time::sleep(RETRY_EVERY).await;
        };
        *self.trouble.lock() = None;
        let accounts = [&others[..], &[self.own_account()]].concat();
        let floor = self.floor_given(&others);
        *self.floor.lock() = floor;
        let ballot = accounts.iter().map(|account| account.vote.leader_id).fold(floor.leader_id, Ord::max);
        // Not committed: if that ballot made this replica the leader, it must not resume as one, since it
        // may have forgotten entries that it sent out.
        let voted = self.storage.log.lock().set_vote(Vote { leader_id: ballot, committed: false });
        self.storage.synced(voted).await;
        Ok(())
    }

    /// Records why this replica cannot start, for the log and for `/ready`.
    pub(super) fn hold_up(&self, why: &str) {
        let advice = "restore a backup, or start with --accept-loss to go on with what is left";
        let trouble = format!("group {}, {why}, {advice}", self.id);
        if self.trouble.lock().replace(trouble.clone()).as_ref() != Some(&trouble) {
            tracing::error!("in {trouble}");
        }
    }

    /// Why this replica cannot start without an operator, if it cannot.
    pub fn trouble(&self) -> Option<String> {
        self.trouble.lock().clone()
    }

    fn floor_given(&self, others: &[Account]) -> LogId {
        others.iter().map(|account| account.had).fold(self.storage.account().had, Ord::max)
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
            if let Some(others) = self.survey().await.filter(|others| !self.must_wait(others)) {
                let latest = self.floor_given(&others);
                let mut floor = self.floor.lock();
                *floor = latest.min(*floor);
            }
        }
        *self.trouble.lock() = None;
    }
}
