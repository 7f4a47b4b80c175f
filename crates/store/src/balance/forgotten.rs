//! Keys that a group has got back by `--accept-loss`, though the map, which has lost nothing, had taken them from it.
//!
//! A move carried each of them over, or it was deleted before its directory left the map. So what the present holder lacks
//! has been deleted, unless that has accepted a loss too. This needs no receipt, and those go with their directory.

use std::collections::BTreeMap;

use super::Balancer;
use super::remap::slices_where;
use super::transfer::objects;
use crate::command::{Command, Object, Refusal};
use crate::group::Group;
use crate::layout::GroupId;
use crate::state::gate::GateStep;
use crate::state::routes::{Part, slice_of};

impl Balancer {
    /// Deletes such keys from `group`. The map must have lost none that were put in the root group's era `since`, or later.
    pub(super) async fn drop_forgotten(
        &self,
        root: &Group,
        group: GroupId,
        since: u64,
    ) -> Result<(), Refusal> {
        let own = self.contents_beside_map(root, group).await?;
        if own.gate.hidden.is_some() || own.gate.is_frozen() {
            return Ok(());
        }
        let map = || root.storage.applied.lock().state.map.clone();
        let (before, mut sound, mut ticket) = (map(), BTreeMap::new(), own.gate.ticket);
        // Without an edition it may be from a map that 0.5.0 took back, which left no era.
        let is_old = |object: &Object| {
            object.meta.edition.is_some_and(|it| it.era() >= since) && !own.has_taken_since(object)
        };
        for directory in own.strays(group, &before) {
            let found = before.route(directory, 0);
            let slices =
                slices_where(|slice| found.as_ref().is_none_or(|it| it.group_of_slice(slice) != group));
            let strays = objects(&self.router, group, &Part { directory: directory.clone(), slices }).await?;
            let mut keys: Vec<String> =
                strays.into_iter().filter(|(_, it)| is_old(it)).map(|(key, _)| key).collect();
            if keys.is_empty() {
                continue;
            }
            if found.is_none() {
                // Otherwise a client could have it placed on this group, and put a key that is then deleted.
                let all = self.router.peers.groups_that_may_have_run().into_iter();
                let is_fit = |it: &GroupId| {
                    ![group, GroupId::ROOT].contains(it) && self.router.peers.has_majority(*it)
                };
                let place =
                    Command::Place { directory: directory.clone(), candidates: all.filter(is_fit).collect() };
                root.write(place.into()).await?;
            }
            // A lone process has no other group.
            let Some(route) = map().route(directory, 0) else { continue };
            for holder in route.groups_of(slices & own.slices_of(directory)) {
                let may_have_lost_them = found.is_some() && !self.is_sound(holder, &mut sound).await?;
                if holder == group || may_have_lost_them {
                    keys.retain(|key| route.group_of(key) != holder);
                }
            }
            // Its receipts would have these keys deleted on the holder too, should that go back.
            let slices = keys.iter().fold(0, |all, key| all | 1 << slice_of(key));
            let emptied = Part { directory: directory.clone(), slices };
            if !own.receipts.within(&emptied).is_empty() {
                ticket = ticket.next();
                self.change_gate(group, ticket, GateStep::Receive(emptied, Vec::new())).await?;
            }
            self.change_gate(group, ticket, GateStep::Copy(Command::Delete { keys }.into())).await?;
        }
        Ok(())
    }

    async fn is_sound(&self, group: GroupId, known: &mut BTreeMap<GroupId, bool>) -> Result<bool, Refusal> {
        let is_sound = match known.get(&group) {
            Some(is_sound) => *is_sound,
            None => self.contents(group).await?.is_sound(),
        };
        known.insert(group, is_sound);
        Ok(is_sound)
    }
}
