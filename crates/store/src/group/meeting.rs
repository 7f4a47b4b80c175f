//! Replicas tell each other their [runs](super::runs) and tickets, and act on what they hear.

use futures::future::join_all;

use super::Group;
use super::runs::Stage;
use crate::layout::Slot;
use crate::peer::message::{Introduction, Reply, Request, ToGroup};
use crate::peer::{CallError, Sender};

impl Group {
    pub(super) fn listens_to(&self, sender: Sender) -> bool {
        self.runs.lock().listens_to(sender.slot, sender.run)
    }

    /// Calls the run that has the say in another seat.
    pub(super) async fn call(&self, slot: Slot, message: ToGroup) -> Result<Reply, CallError> {
        self.peers.call_if(slot, Request::Group(self.id, message), |sender| self.listens_to(sender)).await
    }

    /// The digest of the disks that hold the group, by the roster.
    pub(super) fn members(&self) -> u128 {
        self.peers.members_digest(&self.peers.replicas(self.id))
    }

    /// Returns whether the other listens to this run.
    pub(super) async fn meet(&self, slot: Slot) -> Option<bool> {
        let (stage, ours) = {
            let mut runs = self.runs.lock();
            (runs.stage, runs.introduction(slot, self.members()))
        };
        let theirs = match self.peers.call(slot, Request::Group(self.id, ToGroup::Meet(ours.into()))).await {
            Ok(Reply::Met(theirs)) => theirs,
            _ => return None,
        };
        self.hear(slot, &theirs);
        let listens = self.runs.lock().is_named_in(&theirs);
        if !listens && stage == Stage::Settled {
            crate::halt(format_args!(
                "another process has taken --index {}, on a copy of this disk; run only one of the two",
                self.peers.me
            ));
        }
        Some(listens)
    }

    /// The other end of [`Self::meet`].
    pub(super) fn welcome(&self, from: Slot, theirs: &Introduction) -> Introduction {
        self.hear(from, theirs);
        self.runs.lock().introduction(from, self.members())
    }

    fn hear(&self, from: Slot, theirs: &Introduction) {
        let runs = &mut *self.runs.lock();
        for slot in runs.hear(from, theirs) {
            self.strike_tickets(|_, giver| giver == slot);
            let ballot = self.storage.vote().leader_id;
            if ballot.node_id == slot {
                *self.outlived.lock() = Some(ballot);
            }
        }
        self.write_memo(runs);
    }

    /// The asker may be new in its seat, so what was vouched for among other members ends here.
    pub(super) fn note_survey(&self) {
        let runs = &mut *self.runs.lock();
        let members = self.members();
        runs.note_members(members);
        self.strike_tickets(|company, _| company.members != members);
    }

    /// Meets the other replicas, and returns those that answered. Their tickets are then up to date.
    pub(super) async fn meet_all(&self) -> Vec<Slot> {
        let meet = |slot| async move { self.meet(slot).await.map(|_| slot) };
        join_all(self.others().map(meet)).await.into_iter().flatten().collect()
    }
}
