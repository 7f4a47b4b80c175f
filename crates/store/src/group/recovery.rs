//! Why a replica may come back with an old, damaged or empty disk.
//!
//! Raft assumes that a replica remembers its votes and its log. Ours cannot tell whether it does, so
//! after every start it asks *both* other replicas, and makes up for what it may have forgotten:
//!
//! - Any vote it gave went to one of them, or was for itself and mattered only if one of them joined
//!   in. So it adopts the highest of the three votes.
//! - Any committed entry it held is also held by one of them. So the later of their two logs is its
//!   *floor*: it supports no candidate, itself included, whose log ends before the floor. That is how it
//!   would vote had it copied that log, and the copy then comes by ordinary replication.
//!
//! Replicas answer while they are recovering themselves, so three that lost power together all start.

use std::time::Duration;

use futures::future::try_join_all;

use super::Group;
use crate::peer::message::{Reply, Request, ToGroup};
use crate::raft::{LogId, ORIGIN, Vote};

const ASK_EVERY: Duration = Duration::from_millis(25);

impl Group {
    /// The highest vote and the latest log end among the other replicas, if all of them answer.
    async fn survey(&self) -> Option<(Vec<Vote>, LogId)> {
        let answers = try_join_all(self.others().map(|slot| async move {
            match self.peers.call(slot, Request::Group(self.id, ToGroup::Survey)).await {
                Ok(Reply::Standing { vote, last }) => Ok((vote, last)),
                _ => Err(()),
            }
        }));
        let (votes, ends): (Vec<Vote>, Vec<LogId>) = answers.await.ok()?.into_iter().unzip();
        Some((votes, ends.into_iter().max().unwrap_or(ORIGIN)))
    }

    pub(super) async fn recover(&self) {
        let (votes, floor) = loop {
            match self.survey().await {
                Some(survey) => break survey,
                None => tokio::time::sleep(ASK_EVERY).await,
            }
        };
        *self.floor.lock() = floor;
        let ballot = votes.iter().map(|vote| vote.leader_id).fold(self.storage.vote().leader_id, Ord::max);
        // Not committed: if that ballot made this replica the leader, it must not resume as one, since it
        // may have forgotten entries that it sent out.
        self.storage.save_vote(Vote { leader_id: ballot, committed: false }).await;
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
            if let Some((_, latest)) = self.survey().await {
                let mut floor = self.floor.lock();
                *floor = latest.min(*floor);
            }
        }
    }
}
