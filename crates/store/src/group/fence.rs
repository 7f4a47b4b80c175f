//! Turning away old routes in a group that has accepted a loss.
//!
//! Its state may be from before keys moved away, and then lacks the fence that the move left. A put that it took by an old
//! route would have a rival on the key's true group, and nothing but clocks would say which came later. So each replica
//! asks how far the root group's log has got, and as the leader takes no route from before that. This is checked before
//! an entry is logged, so that replicas of any release still apply the log alike.

use std::io;

use super::Group;
use crate::command::{Operation, Query};
use crate::layout::GroupId;
use crate::state::gate::Gate;

#[derive(Default)]
pub struct Fence {
    /// The group's era when the root group was asked.
    era: u64,
    version: u64,
    /// Whether it has turned a request away since. It may be too high, if the root group has gone back too.
    is_in_doubt: bool,
    /// Whether this replica must look for deleted keys that have come back (`balance::revived`) before it serves as the leader.
    may_hold_revived: bool,
}

impl Group {
    /// The era, unless this group cannot have forgotten a move.
    fn era_after_loss(&self) -> Option<u64> {
        let era = self.storage.applied.lock().state.applied.leader_id.era();
        (era > 0 && self.id != GroupId::ROOT && self.peers.level() > 1).then_some(era)
    }

    /// The era for which the root group should now be asked, if it should.
    pub fn wants_fence(&self) -> Option<u64> {
        let (era, fence) = (self.era_after_loss()?, self.fence.lock());
        (fence.era != era || fence.is_in_doubt).then_some(era)
    }

    /// Takes an index that the root group had committed after `era` began.
    pub fn set_fence(&self, era: u64, index: u64) {
        let mut fence = self.fence.lock();
        let version = if fence.era == era { fence.version.min(index) } else { index };
        *fence = Fence { era, version, is_in_doubt: false, ..*fence };
    }

    /// It may be set only before the replica takes part, and outlasts this run.
    pub async fn set_may_hold_revived(&self, is_so: bool) -> io::Result<()> {
        if self.storage.mark.lock().may_hold_revived != is_so {
            self.storage.change_mark(|mark| mark.may_hold_revived = is_so).await?;
        }
        self.fence.lock().may_hold_revived = is_so;
        Ok(())
    }

    pub fn must_drop_revived(&self) -> bool {
        self.era_after_loss().is_some() && self.leads() && self.fence.lock().may_hold_revived
    }

    pub(super) fn has_old_route(&self, operation: &Operation) -> bool {
        let Some(era) = self.era_after_loss() else { return false };
        let mut fence = self.fence.lock();
        let is_open = fence.era == era && !fence.may_hold_revived;
        let gate = Gate { fence: if is_open { fence.version } else { u64::MAX }, ..Gate::default() };
        let is_admitted = match operation {
            Operation::Write(proposal) => {
                let (version, command) = proposal.command.unrouted();
                gate.admits(version, command)
            }
            Operation::Read(Query::Routed(version, query)) => gate.admits_query(*version, query),
            Operation::Read(query) => gate.admits_query(0, query),
            _ => true,
        };
        fence.is_in_doubt |= !is_admitted;
        !is_admitted
    }
}
