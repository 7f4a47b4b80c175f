//! Bringing together the keys of a slice that two groups hold, as they can after `--accept-loss`.
//!
//! From level 3 on this needs no clock. A [`Receipt`] shows which of a group's objects a move has taken away since, and
//! those go. Of two values that are left, the one with the later [`Edition`] stays. Objects and moves from before level 3
//! have neither. For those an [attested](super::attest) group that has lost nothing has the later value, or else the dates decide.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};

use super::Balancer;
use super::remap::{Contents, Groups, position, slices_where};
use super::transfer::{CONCURRENT_COPIES, copy_object, objects};
use crate::command::{Command, Condition, Object, Outcome, Refusal};
use crate::group::Group;
use crate::layout::GroupId;
use crate::peer::Unfetched;
use crate::state::gate::GateStep;
use crate::state::receipts::Receipt;
use crate::state::routes::{Edition, Part};

impl Contents {
    /// Whether an object was put after the loss, as a leader of 0.6.0 or earlier allows by an old route. No move has
    /// carried such a one. A chunk's ID is the index of its entry, so an empty object cannot tell.
    pub(super) fn has_taken_since(&self, object: &Object) -> bool {
        self.went_back_at.is_some_and(|first| object.chunks.iter().any(|chunk| chunk.id >= first))
    }

    pub(super) fn is_heir_of(&self, group: GroupId, directory: &str) -> bool {
        self.receipts.of(directory).iter().any(|it| it.from == group)
    }

    /// Whether `other` may have lost a move to this group. Nothing proves it: a ticket is of a group's last move of
    /// any directory, a placement gives none, and a map can forget keys on a sound group.
    fn may_supersede(&self, other: &Self) -> bool {
        self.is_sound() && !other.is_sound() && self.gate.ticket.id > other.gate.ticket.id
    }

    /// Tells which of `other`'s objects this group, which holds `own` of the same part, has deleted or replaced since a
    /// move brought them. If the map is true, a move brought all that are from before the loss. Otherwise it is a guess,
    /// for objects with no edition, by which none brought what is newer than all that this group has.
    fn has_outlived<'a>(
        &self,
        own: &'a BTreeMap<String, Object>,
        other: &'a Self,
    ) -> impl Fn(&(&String, &Object)) -> bool + use<'a> {
        let moved_until = own.values().map(|it| it.meta.modified).max().filter(|_| self.may_supersede(other));
        let is_current = self.is_sound() && !other.is_sound() && self.attested >= other.attested.max(1);
        move |(key, object)| match moved_until {
            _ if other.has_taken_since(object) => false,
            _ if is_current
                && own.contains_key(*key)
                && object.meta.edition.is_none()
                && !object.chunks.is_empty() =>
            {
                true
            }
            None => false,
            Some(_) if other.is_behind_map => true,
            Some(_) if object.meta.edition.is_some() => false,
            Some(until) => !own.contains_key(*key) && object.meta.modified < until,
        }
    }

    /// Of two values of one key, the higher stays. Either group may have taken the last put.
    fn weight(&self, object: &Object) -> (Option<Edition>, u64, bool) {
        (object.meta.edition, object.meta.modified, self.is_sound())
    }
}

impl Balancer {
    /// Deletes those of `group`'s objects that, by another's receipt, have since been deleted or replaced. Returns whether
    /// the group has changed.
    pub(super) async fn drop_outlived(
        &self,
        root: &Group,
        groups: &Groups,
        group: GroupId,
    ) -> Result<bool, Refusal> {
        let (router, own, mut keys) = (&self.router, &groups[&group], Vec::new());
        let map = root.storage.applied.lock().state.map.clone();
        for directory in own.sizes.keys() {
            // By a map that is true, clients may be writing to the group's own slices.
            let route = map.route(directory, 0).filter(|_| own.is_behind_map);
            let is_idle = |slice| route.as_ref().is_none_or(|it| it.group_of_slice(slice) != group);
            let idle = own.slices_of(directory) & slices_where(is_idle);
            for (heir, contents) in groups {
                for Receipt { slices, before, .. } in
                    contents.receipts.of(directory).iter().filter(|it| it.from == group)
                {
                    let part = Part { directory: directory.clone(), slices: slices & idle };
                    if part.slices == 0 {
                        continue;
                    }
                    let (old, new) =
                        tokio::try_join!(objects(router, group, &part), objects(router, *heir, &part))?;
                    let is_outlived = |(key, object): &(String, Object)| {
                        object.meta.edition < Some(*before)
                            && new.get(key).is_none_or(|it| it.meta != object.meta)
                    };
                    let outlived: Vec<String> = old.into_iter().filter(is_outlived).map(|it| it.0).collect();
                    // Its own receipts from before that move go first. They would have the keys that it drops here
                    // deleted on the heir too, should that go back to before it replaced them.
                    let (stale, later): (Vec<_>, _) =
                        own.receipts.within(&part).into_iter().partition(|it| it.before < *before);
                    if !outlived.is_empty() && !stale.is_empty() {
                        let step = GateStep::Receive(part, later);
                        return self.change_gate(group, own.gate.ticket.next(), step).await.map(|()| true);
                    }
                    keys.extend(outlived);
                }
            }
        }
        if keys.is_empty() {
            return Ok(false);
        }
        let delete = GateStep::Copy(Command::Delete { keys }.into());
        self.change_gate(group, own.gate.ticket, delete).await.map(|()| true)
    }

    /// Takes from `group` its keys in slices that are another's, which lists and snapshots would show. That group
    /// first gets those that it lacks, if it has room. Returns whether any were taken.
    pub(super) async fn give_up(
        &self,
        root: &Group,
        groups: &Groups,
        group: GroupId,
    ) -> Result<bool, Refusal> {
        let (map, own) = (root.storage.applied.lock().state.map.clone(), &groups[&group]);
        let mut ticket = own.gate.ticket;
        for directory in own.sizes.keys() {
            let route = map.route(directory, 0).ok_or(Refusal::Moving)?;
            let held = own.slices_of(directory);
            for holder in route.groups_of(held).into_iter().filter(|holder| *holder != group) {
                let slices = held & slices_where(|slice| route.group_of_slice(slice) == holder);
                let part = Part { directory: directory.clone(), slices };
                match self.merge(groups, &part, group, holder).await {
                    Err(Refusal::Full) => continue,
                    merged => merged?,
                }
                ticket = ticket.next();
                self.change_gate(group, ticket, GateStep::Drop { part, fence: position(root) }).await?;
            }
        }
        Ok(ticket != own.gate.ticket)
    }

    /// Copies the objects of `part` that `to` lacks, or has an earlier value of.
    async fn merge(&self, groups: &Groups, part: &Part, from: GroupId, to: GroupId) -> Result<(), Refusal> {
        let (router, source, target) =
            (&self.router, &groups[&from], groups.get(&to).ok_or(Refusal::Moving)?);
        let (offered, held) = tokio::try_join!(objects(router, from, part), objects(router, to, part))?;
        let deleted = held.iter().filter(source.has_outlived(&offered, target));
        let keys: Vec<String> = deleted.map(|(key, _)| key.clone()).collect();
        if !keys.is_empty() {
            self.change_gate(to, target.gate.ticket, GateStep::Copy(Command::Delete { keys }.into())).await?;
        }
        let (is_outlived, mut due) = (target.has_outlived(&held, source), Vec::new());
        for (key, object) in offered {
            match held.get(&key) {
                _ if is_outlived(&(&key, &object)) => {}
                None => due.push((key, Condition::Absent, object)),
                Some(rival) if source.weight(&object) > target.weight(rival) => {
                    due.push((key, Condition::Matches(rival.meta.etag), object));
                }
                Some(_) => {}
            }
        }
        // Oldest first and one at a time, or a merge that is taken up again would pass over what is left.
        due.sort_by_key(|(_, _, object)| object.meta.modified);
        let at_once = if target.may_supersede(source) { 1 } else { CONCURRENT_COPIES };
        let copy = |(key, condition, object): (String, Condition, Object)| async move {
            match copy_object(router, from, (to, target.gate.ticket), key.clone(), condition, object).await? {
                Ok(Outcome::Done) => {}
                Err(Unfetched::Nowhere) => {
                    tracing::error!("{key:?} is damaged on every disk of group {from}, and is given up")
                }
                _ => return Err(Refusal::Moving),
            }
            Ok(())
        };
        stream::iter(due).map(copy).buffer_unordered(at_once).try_collect().await
    }
}
