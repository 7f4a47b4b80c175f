//! Noting in each group that it has been found to hold only what the map gives it. That matters for the objects from before
//! store level 3, which outlast the raise.
//!
//! A group without an era may still have gone back under 0.5.0, and have keys that it had given away. One that has been
//! attested has none, so `merge` can prefer its values without looking at dates.
//!
//! The note is the version of the group's own seating. Every release of level 2 keeps that, and reads only the root group's.

use super::Balancer;
use crate::command::{Command, Operation, Outcome, Query, Refusal};
use crate::group::Group;
use crate::layout::GroupId;
use crate::seating::Seating;

impl Balancer {
    /// Does so once in each era of the root group. No move may be under way.
    pub(super) async fn attest(&self, root: &Group, group: GroupId, root_era: u64) -> Result<(), Refusal> {
        let note = Seating { version: Seating::first_sound_version_of(root_era), ..Seating::default() };
        let found = self.router.execute(group, Operation::Read(Query::Seating)).await?;
        if found != Outcome::Seating(note.clone()) && self.map_has_all_of(root, group).await? {
            self.router.execute(group, Operation::Write(Command::Seat(note).into())).await?;
        }
        Ok(())
    }
}
