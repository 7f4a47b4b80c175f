//! Making the map true again after `--accept-loss` has taken the root group back.
//!
//! The other groups may then hold directories that the map has lost, slices that have moved since, and half a move. Their
//! fences and tickets are indexes that the root's log has yet to reach. The keys are the truth, so the map is made to
//! follow them, by entries that every binary of level 2 knows. Until then the root group gives no route.
//!
//! Each step can be repeated, by whoever leads next. The seating's version records how far they have got.

use std::collections::BTreeMap;

use futures::future::try_join_all;

use super::Balancer;
use super::sizes;
use crate::command::{ChunkId, Command, Operation, Outcome, Query, Refusal};
use crate::group::Group;
use crate::group::storage::blocking;
use crate::layout::GroupId;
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
    /// For each directory, the slices that have keys.
    slices: BTreeMap<String, u128>,
}

impl Contents {
    fn slices_of(&self, directory: &str) -> u128 {
        self.slices.get(directory).copied().unwrap_or(0)
    }

    /// If two groups have keys in one slice, one has lost the move between them. It is the one with the earlier ticket.
    fn outranks(&self, other: &Self) -> bool {
        self.gate.ticket.id > other.gate.ticket.id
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
        for group in peers.roster().layout.groups().filter(|group| *group != GroupId::ROOT) {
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
            for directory in contents.slices.keys() {
                claim(root, &groups, *group, directory).await?;
            }
        }
        for group in groups.keys() {
            self.drop_stale(root, &groups, *group).await?;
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
        let bits = |size: sizes::Size| size.slices.keys().fold(0, |all, slice| all | 1 << slice);
        let count = move || {
            let slices = sizes::count(&state).into_iter().map(|(name, size)| (name, bits(size))).collect();
            Contents { gate: state.gate, slices }
        };
        Ok(blocking(count).await)
    }

    /// Hidden copies are incomplete, and go. A frozen source gives way to a target that shows the keys, which may have
    /// taken puts since. Returns whether there was any of these.
    async fn end_half_moves(&self, root: &Group, groups: &Groups) -> Result<bool, Refusal> {
        let is_shown = |part: &Part, by: &Contents| {
            by.gate.hidden.is_none()
                && by.gate.frozen.is_none()
                && by.slices_of(&part.directory) & part.slices != 0
        };
        for (group, Contents { gate, .. }) in groups {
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

    /// A group that has lost a move still has the keys that it gave away. Lists and snapshots would show them.
    async fn drop_stale(&self, root: &Group, groups: &Groups, group: GroupId) -> Result<(), Refusal> {
        let (map, own) = (root.storage.applied.lock().state.map.clone(), &groups[&group]);
        let mut ticket = own.gate.ticket;
        for (directory, held) in &own.slices {
            let Some(route) = map.route(directory, 0) else { continue };
            let has_lost =
                |slice| groups.get(&route.group_of_slice(slice)).is_some_and(|it| it.outranks(own));
            let part = Part { directory: directory.clone(), slices: held & slices_where(has_lost) };
            if part.slices != 0 {
                ticket = ticket.next();
                self.change_gate(group, ticket, GateStep::Drop { part, fence: position(root) }).await?;
            }
        }
        Ok(())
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
    let own = &groups[&group];
    let is_due = |slice: usize| {
        let holds = |it: &&Contents| it.slices_of(directory) >> slice & 1 == 1;
        let rival = groups.get(&route.group_of_slice(slice)).filter(holds);
        holds(&own) && rival.is_none_or(|it| own.outranks(it))
    };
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
