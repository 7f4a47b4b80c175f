//! When a change of seats begins, and when it ends. `seating` chooses it.

use std::collections::BTreeMap;
use std::time::Instant;

use super::{Balancer, COUNT_EVERY, LOOK_EVERY};
use crate::command::{Command, Operation, Outcome, Refusal};
use crate::layout::{GroupId, Slot};
use crate::peer::message::{Ask, Profile, Reply};
use crate::process::LONGEST_DRAIN;
use crate::raft::LogId;
use crate::roster::Roster;
use crate::seating::{Change, Seating, Zones};

impl Balancer {
    /// Ends the change of seats that is under way, or begins the next.
    pub(super) async fn reseat(&mut self) -> Result<bool, Refusal> {
        let roster = self.router.peers.roster();
        let next = match roster.seating.change {
            Some(change) if self.has_ended(&roster, change) => {
                Some(roster.seating.then(|it| it.change = None))
            }
            _ => self.next_change(&roster).await,
        };
        let Some(next) = next else { return Ok(false) };
        if let Some(change) = next.change {
            tracing::info!(group = %change.group, "process {} takes the place of process {}", change.to, change.from);
        }
        let seat = Operation::Write(Command::Seat(next.clone()).into());
        let is_done = self.router.execute(GroupId::ROOT, seat).await? == Outcome::Done;
        if is_done {
            self.router.peers.follow_root(roster.level, &next);
        }
        Ok(is_done)
    }

    pub(super) fn note_who_is_down(&mut self) {
        let peers = &self.router.peers;
        let note = |known: &mut BTreeMap<Slot, Instant>, is_so: &dyn Fn(&Slot) -> bool| {
            let since = |slot| (slot, known.get(&slot).copied().unwrap_or_else(Instant::now));
            *known = peers.roster().serving().filter(is_so).map(since).collect();
        };
        note(&mut self.down_since, &|slot| !peers.is_up(*slot));
        note(&mut self.draining_since, &|slot| peers.health(*slot).is_some_and(|it| it.draining));
    }

    /// Whether a process can be given a seat. It need not be able to lead.
    fn can_follow(&self, slot: Slot) -> bool {
        let peers = &self.router.peers;
        let is_resting = self.draining_since.get(&slot).is_some_and(|since| since.elapsed() > LONGEST_DRAIN);
        (peers.is_ready(slot) || is_resting && peers.can_hold(slot)) && !peers.is_low_on_space(slot)
    }

    fn dead(&self) -> Vec<Slot> {
        self.down_since
            .iter()
            .filter(|(_, since)| since.elapsed() >= self.replace_after)
            .map(|it| *it.0)
            .collect()
    }

    /// The profile of a process that is up, and has acted on this seating.
    fn current(&self, roster: &Roster, slot: Slot) -> Option<Profile> {
        let peers = &self.router.peers;
        peers.profile(slot).filter(|it| peers.is_up(slot) && it.seating == roster.seating.version)
    }

    fn is_whole(&self, roster: &Roster, slot: Slot, group: GroupId) -> bool {
        self.current(roster, slot).is_some_and(|it| it.caught_up.contains(&group))
    }

    /// The former holder's files go once the newcomer has everything, and no other replica is being filled.
    fn has_ended(&self, roster: &Roster, Change { group, to, .. }: Change) -> bool {
        let counts = |slot: &Slot| {
            *slot == to || (self.router.peers.is_up(*slot) && !roster.seating.leaving.contains(slot))
        };
        roster.replicas(group).into_iter().filter(counts).all(|slot| self.is_whole(roster, slot, group))
    }

    async fn next_change(&mut self, roster: &Roster) -> Option<Seating> {
        let (peers, Roster { layout, seating, .. }) = (self.router.peers.clone(), roster);
        if Instant::now() < self.reseat_at {
            return None;
        }
        // Counting a group is dear, so it waits until the group has been chosen. Then the choice is made again.
        let (zones, mut bytes) = (peers.zones(), BTreeMap::new());
        // A newcomer whose disk has filled would never finish.
        let mut dead = self.dead();
        dead.extend(seating.change.map(|it| it.to).filter(|to| peers.is_low_on_space(*to)));
        loop {
            let fit = |group: GroupId, from: Slot| -> Zones {
                let has_room =
                    |it: &Profile| it.free.saturating_sub(it.min_free) >= *bytes.get(&group).unwrap_or(&0);
                let is_fit = |slot: Slot| {
                    // A witness takes its seat back with its files, as any replica may start on an old disk.
                    let is_witness = seating.former_holder(group) == Some(slot);
                    let is_free = |it: Profile| is_witness || !it.held.contains(&group) && has_room(&it);
                    self.can_follow(slot) && self.current(roster, slot).is_some_and(is_free)
                };
                let mut staying = roster.replicas(group).into_iter().filter(|slot| *slot != from);
                let can_change = staying.all(|slot| self.is_whole(roster, slot, group));
                zones.clone().into_iter().filter(|(slot, _)| can_change && is_fit(*slot)).collect()
            };
            let Some(next) = seating.next(layout, &zones, &dead, fit) else {
                for (group, bytes) in bytes.iter().filter(|(_, bytes)| **bytes < u64::MAX) {
                    tracing::warn!(%group, "no process that may take a seat has room for its {bytes} bytes");
                    self.reseat_at = Instant::now() + COUNT_EVERY;
                }
                return None;
            };
            let group = next.change?.group;
            if bytes.contains_key(&group) {
                return Some(next);
            }
            if let Some(change) = seating.change
                && !self.can_do_without_newcomer(roster, change).await
            {
                return None;
            }
            let sizes = self.sizes(group).await;
            bytes.insert(
                group,
                sizes.map_or(u64::MAX, |it| it.values().map(|it| it.lasting() + it.recent).sum()),
            );
        }
    }

    /// A change has one witness, so a newcomer that is itself to go finishes first if it can. If it cannot, both other
    /// replicas must have what it may have acknowledged.
    async fn can_do_without_newcomer(&self, roster: &Roster, Change { group, to, .. }: Change) -> bool {
        if self.router.peers.is_up(to) && !self.router.peers.is_low_on_space(to) {
            return false;
        }
        let committed = async || {
            let mut each: Vec<LogId> = Vec::new();
            for slot in roster.replicas(group).into_iter().filter(|slot| *slot != to) {
                let Reply::Account(account) = self.router.ask(slot, group, Ask::Account).await? else {
                    return None;
                };
                each.push(account.committed);
            }
            Some(each)
        };
        let before = committed().await;
        tokio::time::sleep(LOOK_EVERY).await;
        before.zip(committed().await).is_some_and(|(before, now)| now.iter().min() >= before.iter().max())
    }
}
