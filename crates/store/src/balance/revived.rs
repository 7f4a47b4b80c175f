//! Deleted keys that a loss has brought back in slices which the map gives their group.
//!
//! They moved away and were deleted, their directory left the map, and it has been placed anew. Only another group's
//! receipt shows that. A delete has no condition, so no client may put while its keys are chosen.
//!
//! | Who deletes them | When | Clients are kept out by |
//! |---|---|---|
//! | The group's leader | Before it first serves after the loss | `group::fence` |
//! | The root group's leader | Later, if that leader ran 0.8.1 | A freeze |

use futures::future::try_join_all;

use super::Balancer;
use super::remap::{Groups, contents, recent_contents};
use super::transfer::objects;
use crate::command::{Command, Object, Outcome, Refusal};
use crate::group::Group;
use crate::layout::GroupId;
use crate::router::Router;
use crate::state::gate::GateStep;
use crate::state::routes::{Edition, Part};

/// The parts that a move took from `group`, each with the edition of that move, and of which no other group has a key left.
fn suspects(groups: &Groups, group: GroupId) -> Vec<(Part, Edition)> {
    let (own, mut found) = (&groups[&group], Vec::new());
    let others = groups.iter().filter(|(other, _)| **other != group).map(|(_, it)| it);
    for directory in own.sizes.keys() {
        let shared = others.clone().fold(0, |all, it| all | it.slices_of(directory));
        for receipt in others.clone().flat_map(|it| it.receipts.of(directory)).filter(|it| it.from == group) {
            // A later move may have brought objects back, with their old editions.
            let later = own.receipts.of(directory).iter().filter(|it| it.before > receipt.before);
            let spared = later.fold(shared, |all, it| all | it.slices);
            let slices = receipt.slices & own.slices_of(directory) & !spared;
            found.extend(
                (slices != 0).then(|| (Part { directory: directory.clone(), slices }, receipt.before)),
            );
        }
    }
    found
}

async fn revived(
    router: &Router,
    groups: &Groups,
    group: GroupId,
    (part, before): &(Part, Edition),
) -> Result<Vec<String>, Refusal> {
    let is_old = |(_, object): &(String, Object)| {
        object.meta.edition < Some(*before) && !groups[&group].has_taken_since(object)
    };
    Ok(objects(router, group, part).await?.into_iter().filter(is_old).map(|it| it.0).collect())
}

/// For a leader that has served no client yet. Any group may have a receipt, so this fails while one is away.
pub async fn drop_own(router: &Router, group: &Group) -> Result<(), Refusal> {
    let (ballot, roster) = (group.leading()?, router.peers.roster());
    let ask = async |id| match id == group.id {
        true => Ok((id, contents(router, id).await?)),
        false => Ok::<_, Refusal>((id, recent_contents(router, id).await?)),
    };
    let all = roster.layout.groups().filter(|it| *it != GroupId::ROOT && roster.has_started(*it));
    let groups: Groups = try_join_all(all.map(ask).collect::<Vec<_>>()).await?.into_iter().collect();
    let ticket = groups.get(&group.id).ok_or(Refusal::NoMajority)?.gate.ticket;
    for suspect in suspects(&groups, group.id) {
        let keys = revived(router, &groups, group.id, &suspect).await?;
        if keys.is_empty() {
            continue;
        }
        let delete = Command::Gate(ticket, GateStep::Copy(Command::Delete { keys }.into()));
        if group.leading()? != ballot || group.write(delete.into()).await? != Outcome::Done {
            return Err(Refusal::Moving);
        }
    }
    Ok(())
}

impl Balancer {
    /// No move may be under way.
    pub(super) async fn drop_revived(&self, groups: &Groups, group: GroupId) -> Result<(), Refusal> {
        let router = &self.router;
        for suspect @ (part, _) in &suspects(groups, group) {
            if revived(router, groups, group, suspect).await?.is_empty() {
                continue;
            }
            let ticket = contents(router, group).await?.gate.ticket.next();
            self.change_gate(group, ticket, GateStep::Freeze(part.clone())).await?;
            // The delete counts only if the ticket is still the one under which the part was seen to be frozen.
            let gate = contents(router, group).await?.gate;
            if gate.ticket != ticket || gate.frozen.as_ref() != Some(part) {
                return Err(Refusal::Moving);
            }
            let delete = Command::Delete { keys: revived(router, groups, group, suspect).await? };
            self.change_gate(group, ticket, GateStep::Copy(delete.into())).await?;
            self.change_gate(group, ticket.next(), GateStep::Open).await?;
        }
        Ok(())
    }
}
