//! Replicas tell each other their [runs](super::runs) and tickets, and act on what they hear.

use futures::future::join_all;

use super::Group;
use super::runs::Stage;
use crate::layout::Slot;
use crate::peer::message::{Ask, Introduction, Reply, Request, ToGroup};
use crate::peer::{CallError, Sender};

/// Binaries below this level give no tickets.
const TICKETS_LEVEL: u16 = 3;

/// How a replica took this one's introduction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Met {
    Listens,
    Declines,
    /// It is of 0.8.0 or earlier, and listens to any run.
    TooOld,
}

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

    pub(super) async fn meet(&self, slot: Slot) -> Option<Met> {
        let (stage, ours) = {
            let mut runs = self.runs.lock();
            (runs.stage, runs.introduction(slot, self.members()))
        };
        let theirs = match self.peers.call(slot, Request::Group(self.id, ToGroup::Meet(ours.into()))).await {
            Ok(Reply::Met(theirs)) => theirs,
            Err(CallError::TooOld) => return Some(Met::TooOld),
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
        Some(if listens { Met::Listens } else { Met::Declines })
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

    /// The asker may be new in its seat, so what was vouched for among other members ends here. A process that names no
    /// run shows only by this that it has started.
    pub(super) fn note_survey(&self, from: Sender) {
        let runs = &mut *self.runs.lock();
        let (members, started) = (self.members(), from.run.is_none().then_some(from.slot));
        runs.note_members(members);
        started.into_iter().for_each(|slot| runs.forget_tickets(slot));
        self.strike_tickets(|company, giver| company.members != members || Some(giver) == started);
    }

    /// Meets the other replicas, and returns those that answered. Their tickets are then up to date.
    pub(super) async fn meet_all(&self) -> Vec<Slot> {
        let meet = |slot| async move {
            if self.meet(slot).await? == Met::TooOld && self.peers.health(slot)?.level >= TICKETS_LEVEL {
                let Reply::Ticket(ticket) = self.peers.ask(slot, self.id, Ask::Ticket).await? else {
                    return None;
                };
                self.runs.lock().note_ticket(slot, ticket);
            }
            Some(slot)
        };
        join_all(self.others().map(meet)).await.into_iter().flatten().collect()
    }
}
