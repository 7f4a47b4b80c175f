//! Making the map true again after `--accept-loss` has taken the root group back.
//!
//! The other groups may then hold directories that the map has lost, slices that have moved since, and half a move. Their
//! fences and tickets are indexes that the root's log has yet to reach. The keys are the truth, so the map is made to
//! follow them, by entries that every binary of level 2 knows. Until then the root group gives no route.
//!
//! Each step can be repeated, by whoever leads next. The seating's version records how far they have got.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::Balancer;
use super::sizes::{self, Sizes};
use super::transfer::{CONCURRENT_COPIES, copy_object, objects};
use crate::command::{ChunkId, Command, Condition, Object, Operation, Outcome, Query, Refusal};
use crate::group::Group;
use crate::group::storage::blocking;
use crate::layout::GroupId;
use crate::peer::Unfetched;
use crate::peer::message::{Ask, Reply};
use crate::seating::Seating;
use crate::state::State;
use crate::state::gate::{Gate, GateStep, Ticket};
use crate::state::routes::{MapStep, Part, SLICES};

/// Blank entries that are in flight at once.
const PADDING: u64 = 1024;

/// What one group holds.
struct Contents {
    gate: Gate,
    /// Whether it has never accepted a loss, and so cannot have got back keys that it gave away or deleted.
    is_sound: bool,
    sizes: Sizes,
}

impl Contents {
    /// The slices of `directory` that have keys.
    fn slices_of(&self, directory: &str) -> u128 {
        self.sizes.get(directory).map_or(0, |size| size.slices.keys().fold(0, |all, slice| all | 1 << slice))
    }

    /// Of the groups that have keys in a slice, the highest keeps it. This only spares copying: see `give_up`.
    fn rank(&self, directory: &str, slice: usize) -> Option<(bool, u64)> {
        let size = self.sizes.get(directory).filter(|size| size.slices.contains_key(&(slice as u8)))?;
        Some((self.is_sound, size.bytes_in(slice)))
    }

    /// Whether `other` may have lost a move to this group. Nothing proves it: a ticket is of a group's last move of
    /// any directory, a placement gives none, and a map can forget keys on a sound group.
    fn may_supersede(&self, other: &Self) -> bool {
        self.is_sound && !other.is_sound && self.gate.ticket.id > other.gate.ticket.id
    }

    /// Of two values of one key, the higher stays. Either group may have taken the last put.
    fn weight(&self, object: &Object) -> (u64, bool) {
        (object.meta.modified, self.is_sound)
    }
}

type Groups = BTreeMap<GroupId, Contents>;

impl Balancer {
    /// Takes the next step, and returns whether there may be more to do at once.
    pub(super) async fn remap(&self, root: &Group) -> Result<bool, Refusal> {
        let State { applied, seating, map, .. } = root.storage.applied.lock().state.clone();
        let (era, peers) = (applied.leader_id.era(), &self.router.peers);
        let announce = async |version| {
            let next = Seating { version, ..root.storage.applied.lock().state.seating.clone() };
            if root.write(Command::Seat(next.clone()).into()).await? == Outcome::Done {
                peers.follow_root(peers.level(), &next);
            }
            Ok(true)
        };
        if seating.era() < era {
            return announce(Seating::first_version_of(era)).await;
        }
        // A process that has heard of the era uses no route from before it.
        let has_heard =
            |slot| peers.profile(slot).is_some_and(|it| it.seating >= Seating::first_version_of(era));
        if !peers.roster().serving().all(|slot| has_heard(slot) || !peers.is_up(slot)) {
            return Ok(false);
        }
        let mut groups = Groups::new();
        for group in peers.groups_that_may_have_run().into_iter().filter(|group| *group != GroupId::ROOT) {
            groups.insert(group, self.contents(group).await?);
        }
        let needed = groups.values().map(|it| it.gate.fence.max(it.gate.ticket.id)).max().unwrap_or(0);
        while position(root) <= needed {
            let blank = |_| root.write(Command::Abandon { before: ChunkId(0) }.into());
            try_join_all((0..PADDING.min(needed.saturating_sub(position(root)) + 1)).map(blank)).await?;
        }
        if let Some(moving) = map.moving {
            end_move(root, moving.id, false).await?;
        }
        if self.end_half_moves(root, &groups).await? {
            return Ok(true);
        }
        for (group, contents) in &groups {
            for directory in contents.sizes.keys() {
                claim(root, &groups, *group, directory).await?;
            }
        }
        for group in groups.keys() {
            if self.give_up(root, &groups, *group).await? {
                return Ok(true);
            }
        }
        tracing::info!("the map of directories has been made again from the groups' keys");
        announce(Seating::first_sound_version_of(era)).await
    }

    async fn contents(&self, group: GroupId) -> Result<Contents, Refusal> {
        let position = self.router.execute(group, Operation::Read(Query::Position)).await?;
        let leader = self.router.leader(group).ok_or(Refusal::NoMajority)?;
        let (Outcome::Position(index), Some(Reply::Remains(state, _))) =
            (position, self.ask(leader, group, Ask::Remains).await)
        else {
            return Err(Refusal::Unknown);
        };
        if state.applied.index < index {
            return Err(Refusal::NotLeader(None));
        }
        let is_sound = state.applied.leader_id.era() == 0;
        let count = move || Contents { sizes: sizes::count(&state), is_sound, gate: state.gate };
        Ok(blocking(count).await)
    }

    /// Hidden copies are incomplete, and go. A frozen source gives way to the target of that very move if it shows the
    /// keys, since it may have taken puts and deletes. Returns whether there was any of these.
    async fn end_half_moves(&self, root: &Group, groups: &Groups) -> Result<bool, Refusal> {
        for (group, own @ Contents { gate, .. }) in groups {
            let is_shown = |part: &Part, by: &Contents| {
                by.gate.ticket.id == gate.ticket.id
                    && by.gate.hidden.is_none()
                    && by.gate.frozen.is_none()
                    && by.slices_of(&part.directory) & own.slices_of(&part.directory) & part.slices != 0
            };
            let step = match (gate.hidden.clone(), gate.frozen.clone()) {
                (Some(part), _) => GateStep::Drop { part, fence: 0 },
                (_, Some(part)) if groups.values().any(|it| is_shown(&part, it)) => {
                    GateStep::Drop { part, fence: position(root) }
                }
                (_, Some(_)) => GateStep::Open,
                _ => continue,
            };
            return self.change_gate(*group, gate.ticket.next(), step).await.map(|()| true);
        }
        Ok(false)
    }

    /// Takes from `group` its keys in slices that are another's, which lists and snapshots would show. That group
    /// first gets those that it lacks. Returns whether there were any.
    async fn give_up(&self, root: &Group, groups: &Groups, group: GroupId) -> Result<bool, Refusal> {
        let (map, own) = (root.storage.applied.lock().state.map.clone(), &groups[&group]);
        let mut ticket = own.gate.ticket;
        for directory in own.sizes.keys() {
            let route = map.route(directory, 0).ok_or(Refusal::Moving)?;
            let held = own.slices_of(directory);
            for holder in route.groups_of(held).into_iter().filter(|holder| *holder != group) {
                let slices = held & slices_where(|slice| route.group_of_slice(slice) == holder);
                let part = Part { directory: directory.clone(), slices };
                self.merge(groups, &part, group, holder).await?;
                ticket = ticket.next();
                self.change_gate(group, ticket, GateStep::Drop { part, fence: position(root) }).await?;
            }
        }
        Ok(ticket != own.gate.ticket)
    }

    /// Copies the objects of `part` that `to` lacks, or has an earlier value of.
    async fn merge(&self, groups: &Groups, part: &Part, from: GroupId, to: GroupId) -> Result<(), Refusal> {
        let (router, source, target) =
            (&*self.router, &groups[&from], groups.get(&to).ok_or(Refusal::Moving)?);
        let (offered, held) = tokio::try_join!(objects(router, from, part), objects(router, to, part))?;
        // A key that a move brought and that is gone was deleted since. No move brought what is newer than all it has.
        let newest = held.values().map(|object| object.meta.modified).max();
        let moved_until = newest.filter(|_| target.may_supersede(source));
        let mut due = Vec::new();
        for (key, object) in offered {
            match held.get(&key) {
                None if Some(object.meta.modified) < moved_until => {}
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

    async fn change_gate(&self, group: GroupId, ticket: Ticket, step: GateStep) -> Result<(), Refusal> {
        self.router.execute(group, Operation::Write(Command::Gate(ticket, step).into())).await.map(drop)
    }
}

fn slices_where(holds: impl Fn(usize) -> bool) -> u128 {
    (0..SLICES).filter(|slice| holds(*slice)).fold(0, |all, slice| all | 1 << slice)
}

fn position(root: &Group) -> u64 {
    root.storage.applied.lock().state.applied.index
}

/// Gives `group` the slices of `directory` that it has keys in.
async fn claim(root: &Group, groups: &Groups, group: GroupId, directory: &str) -> Result<(), Refusal> {
    let route = root.storage.applied.lock().state.map.route(directory, 0);
    let Some(route) = route else {
        let place = Command::Place { directory: directory.into(), candidates: vec![group] };
        return root.write(place.into()).await.map(drop);
    };
    let rank = |group, slice| groups.get(&group).and_then(|it| it.rank(directory, slice));
    let is_due = |slice| rank(group, slice) > rank(route.group_of_slice(slice), slice);
    let slices = slices_where(is_due);
    let begin = MapStep::Begin { part: Part { directory: directory.into(), slices }, to: Some(group) };
    if slices != 0 {
        let Outcome::Move(moving) = root.write(Command::Map(begin).into()).await? else {
            return Err(Refusal::Moving);
        };
        end_move(root, moving.id, true).await?;
    }
    Ok(())
}

/// In the map alone.
async fn end_move(root: &Group, id: u64, is_done: bool) -> Result<(), Refusal> {
    for step in [MapStep::Decide { id, is_done }, MapStep::Forget { id }] {
        root.write(Command::Map(step).into()).await?;
    }
    Ok(())
}
