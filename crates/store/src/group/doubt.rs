//! What the root group answers while `balance::remap` makes its map of directories again.

use std::collections::BTreeSet;

use super::Group;
use crate::command::{Command, Operation};
use crate::layout::GroupId;
use crate::raft::Ballot;

/// The directories that have keys on a group which the map does not give them, as the leader of a ballot found.
pub type Disputed = Option<(Ballot, BTreeSet<String>)>;

impl Group {
    /// Whether this is the root group, and `balance::remap` has work to do.
    pub fn doubts_map(&self) -> bool {
        self.id == GroupId::ROOT && self.peers.level() > 1 && self.storage.applied.lock().state.doubts_map()
    }

    /// Has the map made again, by a new era as after a loss.
    pub fn doubt_map(&self) {
        if let Some(ballot) = self.as_leader() {
            self.yield_to(ballot.in_era_after(self.peers.era(), self.peers.me));
        }
    }

    /// From now on gives routes to all other directories, for as long as `ballot` leads.
    pub fn doubt_only(&self, ballot: Ballot, directories: BTreeSet<String>) {
        *self.disputed.lock() = Some((ballot, directories));
    }

    /// Whether a client's write would begin a history that the rosters do not show yet. A ring that was away during the loss
    /// can tell the two apart only by those, and would serve without the write.
    pub(super) fn must_wait_for_rosters(&self, ballot: Ballot, command: &Command) -> bool {
        matches!(command.unrouted().1, Command::Put { .. } | Command::Delete { .. })
            && self.doubts_map()
            && !self.peers.have_all_heard_of(ballot.era())
    }

    pub(super) fn must_wait_for_map(&self, operation: &Operation) -> bool {
        let is_settled = |directory| {
            let leading = self.as_leader();
            let disputed = self.disputed.lock();
            disputed
                .as_ref()
                .is_some_and(|(ballot, all)| Some(*ballot) == leading && !all.contains(directory))
        };
        operation.uses_map() && self.doubts_map() && !operation.directory().is_some_and(is_settled)
    }
}
