//! Noticing that a group and the map disagree, as they can after `--accept-loss`.
//!
//! If the root group has gone back, its lost disks may be the only ones that knew of a ring. When that ring turns up, the
//! keys are the truth, and `remap` makes the map again. If another group has gone back, it may have forgotten moves, or be
//! in the middle of one that is long over. Then the map is the truth, and the group is made to follow it.

use std::time::{Duration, Instant};

use futures::future::join_all;

use super::remap::{Contents, Groups, contents, position, slices_where};
use super::{Balancer, COUNT_EVERY};
use crate::command::{Command, Operation, Query, Refusal};
use crate::group::Group;
use crate::layout::{GroupId, ROOT_PREFIX};
use crate::peer::message::{Ask, Reply};
use crate::state::gate::GateStep;
use crate::state::routes::Part;

const COMPARE_EVERY: Duration = Duration::from_secs(1);

impl Balancer {
    /// Looks at each group of which this process has not, since it or the root group last accepted a loss. No move may be
    /// under way. Returns false if the map is to be made again.
    pub(super) async fn compare_groups(&mut self, root: &Group) -> bool {
        if Instant::now() < self.compare_at {
            return true;
        }
        self.compare_at = Instant::now() + COMPARE_EVERY;
        let root_era = root.storage.applied.lock().state.applied.leader_id.era();
        let groups = self.router.peers.roster().layout.groups().filter(|group| *group != GroupId::ROOT);
        let era_of = async |group| Some((group, self.era_of(group).await?));
        for (group, era) in join_all(groups.map(era_of).collect::<Vec<_>>()).await.into_iter().flatten() {
            let (known_root_era, known_era) = self.compared.get(&group).copied().unwrap_or_default();
            let compared = async {
                if known_root_era != root_era && !self.map_has_all_of(root, group).await? {
                    return Ok(false);
                }
                if known_era != era {
                    self.realign(root, group).await?;
                }
                if self.router.peers.level() >= 2 && self.compared.get(&group) != Some(&(root_era, era)) {
                    self.attest(root, group, root_era).await?;
                }
                Ok::<_, Refusal>(true)
            };
            match compared.await {
                Ok(true) => _ = self.compared.insert(group, (root_era, era)),
                Ok(false) => {
                    tracing::warn!(
                        "group {group} holds what the map of directories has lost; making that again"
                    );
                    root.doubt_map();
                    return false;
                }
                Err(refusal) => {
                    tracing::warn!("cannot bring group {group} in line with the map yet: {refusal}");
                    self.compare_at = Instant::now() + COUNT_EVERY;
                }
            }
        }
        true
    }

    /// `None` unless most of the group's processes take part in it.
    async fn era_of(&self, group: GroupId) -> Option<u64> {
        let peers = &self.router.peers;
        let is_caught_up = |slot: &_| peers.health(*slot).is_some_and(|it| it.caught_up);
        let slot = peers.replicas(group).into_iter().find(is_caught_up).or(self.router.leader(group))?;
        peers.has_majority(group).then_some(())?;
        let Reply::Account(account) = self.router.ask(slot, group, Ask::Account).await? else { return None };
        Some(account.committed.leader_id.era())
    }

    /// The contents of a group, after which this process is known to have had the true map.
    async fn contents_beside_map(&self, root: &Group, group: GroupId) -> Result<Contents, Refusal> {
        let contents = contents(&self.router, group).await?;
        root.execute(Operation::Read(Query::Position)).await?;
        let is_moving = root.storage.applied.lock().state.map.moving.is_some();
        if is_moving { Err(Refusal::Moving) } else { Ok(contents) }
    }

    pub(super) async fn map_has_all_of(&self, root: &Group, group: GroupId) -> Result<bool, Refusal> {
        let own = self.contents_beside_map(root, group).await?;
        let map = root.storage.applied.lock().state.map.clone();
        let is_moving = own.gate.hidden.is_some() || own.gate.is_frozen();
        Ok(!is_moving && own.horizon() <= position(root) && own.strays(group, &map).next().is_none())
    }

    async fn realign(&self, root: &Group, group: GroupId) -> Result<(), Refusal> {
        // This step ends any half of a move, and turns away the routes from before the moves that the group has forgotten.
        // Hidden copies stay if the move was carried out, since nothing else is left of those keys.
        let gate = self.contents_beside_map(root, group).await?.gate;
        let mut part = gate.hidden.unwrap_or(Part { directory: ROOT_PREFIX.into(), slices: 0 });
        if let Some(route) = root.storage.applied.lock().state.map.route(&part.directory, 0) {
            part.slices &= slices_where(|slice| route.group_of_slice(slice) != group);
        }
        self.change_gate(group, gate.ticket.next(), GateStep::Drop { part, fence: position(root) }).await?;
        let peers = &self.router.peers;
        loop {
            let mut own = self.contents_beside_map(root, group).await?;
            own.is_behind_map = true;
            let map = root.storage.applied.lock().state.map.clone();
            let strays: Vec<String> = own.strays(group, &map).cloned().collect();
            if strays.is_empty() && (peers.level() < 3 || own.sizes.is_empty()) {
                return Ok(());
            }
            // Any group may have a receipt, if their directory has left the map since they moved.
            let (mut groups, mut is_any_away) = (Groups::from([(group, own)]), false);
            let others = peers.roster().layout.groups().filter(|it| ![group, GroupId::ROOT].contains(it));
            for other in others.filter(|it| peers.roster().has_started(*it)) {
                if peers.has_majority(other) {
                    groups.insert(other, contents(&self.router, other).await?);
                } else {
                    is_any_away |= peers.level() > 2 && map.has_used(other);
                }
            }
            if strays.is_empty() {
                self.drop_revived(&groups, group).await?;
                return if is_any_away { Err(Refusal::NoMajority) } else { Ok(()) };
            }
            let place = |directory: &String, on| {
                root.write(Command::Place { directory: directory.clone(), candidates: vec![on] }.into())
            };
            let unplaced: Vec<_> = strays.iter().filter(|it| map.route(it, 0).is_none()).collect();
            for directory in &unplaced {
                // On this group, clients would see its old copies, and could put a key that is about to be dropped.
                if let Some((heir, _)) = groups.iter().find(|(_, it)| it.is_heir_of(group, directory)) {
                    place(directory, *heir).await?;
                }
            }
            if self.drop_outlived(root, &groups, group).await? {
                continue;
            }
            if is_any_away {
                return Err(Refusal::NoMajority);
            }
            for directory in &unplaced {
                place(directory, group).await?;
            }
            if unplaced.is_empty() && !self.give_up(root, &groups, group).await? {
                return Err(Refusal::Full);
            }
        }
    }
}
