//! Making the map true again after `--accept-loss` has taken the root group back.
//!
//! The other groups may then hold directories that the map has lost, slices that have moved since, and half a move. Their
//! fences and tickets are indexes that the root's log has yet to reach. The keys are the truth, so the map is made to
//! follow them, by entries that every binary of level 2 knows. Until each directory has been looked at, the root group gives
//! no route. One whose keys must be merged, which can wait for room, holds up only itself.
//!
//! Each step can be repeated, by whoever leads next. The seating's version records how far they have got.

use std::collections::BTreeMap;
use std::time::Instant;

use futures::future::{join_all, try_join_all};

use super::sizes::{self, Sizes};
use super::{Balancer, COUNT_EVERY};
use crate::command::{ChunkId, Command, Operation, Outcome, Query, Refusal};
use crate::group::Group;
use crate::group::storage::blocking;
use crate::layout::GroupId;
use crate::peer::message::{Ask, Reply};
use crate::router::Router;
use crate::seating::Seating;
use crate::state::State;
use crate::state::gate::{Gate, GateStep, Ticket};
use crate::state::receipts::Receipts;
use crate::state::routes::{Map, MapStep, Part, SLICES};

/// Blank entries that are in flight at once.
const PADDING: u64 = 1024;

/// What one group holds.
pub struct Contents {
    pub gate: Gate,
    pub receipts: Receipts,
    has_room: bool,
    pub sizes: Sizes,
    /// The first entry of its log since it last accepted a loss, if it has.
    pub went_back_at: Option<ChunkId>,
    /// Whether the map is known to be true, so that this group has forgotten the moves that took its stray keys.
    pub is_behind_map: bool,
    /// Rises with the root group's era in which it was last [attested](super::attest), and is 0 if it never was.
    pub attested: u64,
}

impl Contents {
    /// Whether it has never accepted a loss, and so cannot have got back keys that it gave away or deleted.
    pub fn is_sound(&self) -> bool {
        self.went_back_at.is_none()
    }

    /// The slices of `directory` that have keys.
    pub fn slices_of(&self, directory: &str) -> u128 {
        self.sizes.get(directory).map_or(0, |size| size.slices.keys().fold(0, |all, slice| all | 1 << slice))
    }

    /// The directories in which `group`, whose contents these are, has keys that `map` does not lead to.
    pub fn strays<'a>(&'a self, group: GroupId, map: &'a Map) -> impl Iterator<Item = &'a String> {
        self.sizes.keys().filter(move |directory| {
            map.route(directory, 0).is_none_or(|it| it.groups_of(self.slices_of(directory)) != [group])
        })
    }

    /// The latest index of the root's log that the group has heard of.
    pub fn horizon(&self) -> u64 {
        self.gate.fence.max(self.gate.ticket.id)
    }

    /// Of the groups that have keys in a slice, the highest keeps it. This only decides which way they are copied: see
    /// `merge`.
    fn rank(&self, directory: &str, slice: usize) -> Option<(bool, bool, u64)> {
        let size = self.sizes.get(directory).filter(|size| size.slices.contains_key(&(slice as u8)))?;
        Some((self.has_room, self.is_sound(), size.bytes_in(slice)))
    }
}

pub type Groups = BTreeMap<GroupId, Contents>;

impl Balancer {
    /// Takes the next step, and returns whether there may be more to do at once.
    pub(super) async fn remap(&mut self, root: &Group) -> Result<bool, Refusal> {
        let State { applied, seating, map, .. } = root.storage.applied.lock().state.clone();
        let (era, peers) = (applied.leader_id.era(), &self.router.peers);
        let announce = async |version| {
            let next = root.storage.applied.lock().state.seating.announced_at(version);
            if root.write(Command::Seat(next.clone()).into()).await? == Outcome::Done {
                peers.follow_root(peers.level(), &next);
            }
            Ok(true)
        };
        if seating.era() < era {
            return announce(Seating::first_version_of(era)).await;
        }
        // A process that has heard of the era uses no route from before it.
        if !peers.have_all_heard_of(era) || Instant::now() < self.merge_at {
            return Ok(false);
        }
        let mut groups = Groups::new();
        for group in peers.groups_that_may_have_run().into_iter().filter(|group| *group != GroupId::ROOT) {
            groups.insert(group, contents(&self.router, group).await?);
        }
        let needed = groups.values().map(Contents::horizon).max().unwrap_or(0);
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
        for group in groups.keys() {
            if self.drop_outlived(root, &groups, *group).await? {
                return Ok(true);
            }
        }
        for (group, contents) in &groups {
            for directory in contents.sizes.keys() {
                claim(root, &groups, *group, directory).await?;
            }
        }
        let map = root.storage.applied.lock().state.map.clone();
        let disputed: Vec<&String> = groups.iter().flat_map(|(group, it)| it.strays(*group, &map)).collect();
        root.doubt_only(applied.leader_id, disputed.iter().copied().cloned().collect());
        for group in groups.keys() {
            if self.give_up(root, &groups, *group).await? {
                return Ok(true);
            }
        }
        if !disputed.is_empty() {
            tracing::warn!(
                "no room to merge the keys of {disputed:?}: delete other data, or give the disks more"
            );
            self.merge_at = Instant::now() + COUNT_EVERY;
            return Ok(false);
        }
        tracing::info!("the map of directories has been made again from the groups' keys");
        announce(Seating::first_sound_version_of(era)).await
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

    pub(super) async fn change_gate(
        &self,
        group: GroupId,
        ticket: Ticket,
        step: GateStep,
    ) -> Result<(), Refusal> {
        self.router.execute(group, Operation::Write(Command::Gate(ticket, step).into())).await.map(drop)
    }
}

pub async fn contents(router: &Router, group: GroupId) -> Result<Contents, Refusal> {
    let position = router.execute(group, Operation::Read(Query::Position)).await?;
    let leader = router.leader(group).ok_or(Refusal::NoMajority)?;
    let (Outcome::Position(index), Some(Reply::Remains(state, _))) =
        (position, router.ask(leader, group, Ask::Remains).await)
    else {
        return Err(Refusal::Unknown);
    };
    if state.applied.index < index {
        return Err(Refusal::NotLeader(None));
    }
    Ok(count(state, router.peers.have_room(leader, &router.peers.replicas(group))).await)
}

/// As the furthest of most replicas has them. They may be a moment old, but need no link to the leader.
pub async fn recent_contents(router: &Router, group: GroupId) -> Result<Contents, Refusal> {
    let replicas = router.peers.replicas(group);
    let state = async |slot| match router.ask(slot, group, Ask::Remains).await? {
        Reply::Remains(state, _) => Some(state),
        _ => None,
    };
    let keepers = replicas.iter().copied().filter(|slot| router.peers.keeps(*slot, group));
    let states: Vec<_> =
        join_all(keepers.map(state).collect::<Vec<_>>()).await.into_iter().flatten().collect();
    let is_most = 2 * states.len() > replicas.len();
    let latest = states.into_iter().max_by_key(|it| it.applied).filter(|_| is_most);
    Ok(count(latest.ok_or(Refusal::NoMajority)?, false).await)
}

async fn count(state: Box<State>, has_room: bool) -> Contents {
    let count = move || Contents {
        sizes: sizes::count(&state),
        went_back_at: state.era_began().map(ChunkId),
        has_room,
        gate: state.gate,
        receipts: state.receipts,
        is_behind_map: false,
        attested: state.seating.version,
    };
    blocking(count).await
}

pub fn slices_where(holds: impl Fn(usize) -> bool) -> u128 {
    (0..SLICES).filter(|slice| holds(*slice)).fold(0, |all, slice| all | 1 << slice)
}

pub fn position(root: &Group) -> u64 {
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
