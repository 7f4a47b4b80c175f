//! How this process and the others are doing, and what they are therefore fit for.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::time::Instant;

use super::Peers;
use super::message::{Health, Profile};
use crate::disk::room;
use crate::layout::{GroupId, Slot};
use crate::metrics::METRICS;
use crate::seating::Seating;
use crate::snapshot;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Well = 0,
    /// It has lately held up writes that both other replicas had synced.
    Slow = 1,
    Hung = 2,
}

/// What this process knows of itself beyond the [`Health`] that it tells the others.
pub struct Own {
    pub(super) dir: PathBuf,
    pub(super) min_free: u64,
    pub(super) free: u64,
    /// Of all the puts that it has taken as a leader although most disks were full.
    pub(super) small_put_bytes: u64,
    pub(super) disk: Disk,
    pub(super) stopping: bool,
    /// Until when it has been told to leave leading to the others.
    pub(super) rests_until: Instant,
    /// The operator has said that this run's disk is no old copy.
    pub(super) is_disk_trusted: bool,
}

impl Peers {
    /// Changes this process's health, and tells the others at once.
    pub fn report(&self, change: impl FnOnce(&mut Health)) {
        let mut health = self.health.lock();
        let before = *health;
        change(&mut health);
        if *health != before {
            self.news.send_replace(());
        }
    }

    /// To the others, a process that rests or has a bad disk is the same as one that is stopping: work is to go elsewhere.
    fn report_own(&self, change: impl FnOnce(&mut Own)) {
        let mut own = self.own.lock();
        change(&mut own);
        let draining = own.stopping || own.disk != Disk::Well || Instant::now() < own.rests_until;
        let low = own.free < own.min_free;
        drop(own);
        self.report(|health| (health.draining, health.low_on_space) = (draining, low));
    }

    pub fn report_stopping(&self) {
        self.report_own(|own| own.stopping = true);
    }

    pub fn rest_until(&self, end: Instant) {
        self.report_own(|own| own.rests_until = end);
    }

    pub fn trust_disk(&self) {
        self.own.lock().is_disk_trusted = true;
    }

    pub fn is_disk_trusted(&self) -> bool {
        self.own.lock().is_disk_trusted
    }

    pub fn report_disk(&self, disk: Disk) {
        METRICS.disk_trouble.set(disk as i64);
        self.report_own(|own| match (std::mem::replace(&mut own.disk, disk), disk) {
            (before, now) if before == now => {}
            (_, Disk::Well) => tracing::info!("the disk is trusted again"),
            (_, Disk::Slow) => tracing::warn!("the disk is slow; this process leaves leading to the others"),
            (_, Disk::Hung) => tracing::error!("the disk does not finish a write"),
        });
    }

    /// Reports the free space as it is now, and returns it.
    pub fn look_at_room(&self) -> io::Result<u64> {
        let free = room::free_bytes(&self.own.lock().dir)?;
        METRICS.free_bytes.set(free as i64);
        self.report_profile(|profile| profile.free = free);
        self.report_own(|own| {
            let (before, min_free) = (std::mem::replace(&mut own.free, free), own.min_free);
            match (before < min_free, free < min_free) {
                (false, true) => tracing::warn!("the disk is full: {free} bytes free, --min-free {min_free}"),
                (true, false) => tracing::info!("the disk has room again"),
                _ => {}
            }
        });
        Ok(free)
    }

    pub fn is_stopping(&self) -> bool {
        self.own.lock().stopping
    }

    pub fn disk(&self) -> Disk {
        self.own.lock().disk
    }

    pub fn free_bytes(&self) -> u64 {
        self.own.lock().free
    }

    /// About how many more bytes the store takes. Puts are refused once two disks of a group are down to `--min-free`.
    pub fn room(&self) -> u64 {
        let own = Some(self.own.lock()).map(|own| own.free.saturating_sub(own.min_free));
        let others = self.up.borrow().keys().copied().filter(|&slot| slot != self.me).collect::<Vec<_>>();
        let profiles = self.profiles.lock();
        let others =
            others.iter().filter_map(|slot| profiles.get(slot)).map(|it| it.free.saturating_sub(it.min_free));
        let mut rooms: Vec<_> = others.chain(own).collect();
        rooms.sort_unstable();
        rooms[usize::from(rooms.len() > 2)].saturating_mul((rooms.len() as u64 / 3).max(1))
    }

    /// Whether this process is down to half of `--min-free`. The first half is for the puts that leaders have
    /// already taken, and a replica that was behind can use up all of it.
    pub fn is_out_of_space(&self) -> bool {
        let own = self.own.lock();
        own.free < own.min_free / 2
    }

    /// Most of the second half is for the small puts without which a client cannot get rid of anything. Another process is
    /// taken to have all those that were sent since it told of its room. One of level 1 never tells.
    pub fn has_room_for_small_puts(&self, slot: Slot) -> bool {
        let (free, min_free, sent) = {
            let own = self.own.lock();
            (own.free, own.min_free, own.small_put_bytes)
        };
        if slot == self.me {
            return free >= min_free / 8;
        }
        let untold = sent.saturating_sub(self.pools.lock().get(&slot).map_or(0, |it| it.small_put_bytes));
        self.is_up(slot)
            && self.profile(slot).is_none_or(|it| it.free.saturating_sub(untold) >= it.min_free / 8)
    }

    pub fn note_small_put(&self, bytes: usize) {
        self.own.lock().small_put_bytes += bytes as u64;
    }

    pub fn health(&self, slot: Slot) -> Option<Health> {
        if slot == self.me { Some(*self.health.lock()) } else { self.up.borrow().get(&slot).copied() }
    }

    pub fn report_profile(&self, change: impl FnOnce(&mut Profile)) {
        change(self.profiles.lock().entry(self.me).or_default());
    }

    /// What a process last said of itself, even if it is down now.
    pub fn profile(&self, slot: Slot) -> Option<Profile> {
        self.profiles.lock().get(&slot).cloned()
    }

    /// The groups that have two replicas in one zone, if the store has the three zones to mend that.
    pub fn groups_to_set_apart(&self) -> Vec<GroupId> {
        let zones = self.zones().into_values().flatten().collect::<BTreeSet<_>>().len();
        if zones >= 3 { self.crowded() } else { Vec::new() }
    }

    /// How many groups have two replicas in one zone.
    pub fn crowded_groups(&self) -> usize {
        self.crowded().len()
    }

    fn crowded(&self) -> Vec<GroupId> {
        let (roster, zones) = (self.roster(), self.zones());
        roster
            .layout
            .groups()
            .filter(|it| !roster.seating.crowded(&roster.layout, &zones, *it).is_empty())
            .collect()
    }

    /// The groups that are fittest for a new directory: with room, in three zones, and under a leader that is well.
    pub fn groups_for_new_keys(&self) -> Vec<GroupId> {
        let roster = self.roster();
        let mut groups: Vec<GroupId> = roster.layout.slots().map(GroupId::led_by).collect();
        let unsettled = self.groups_to_set_apart();
        let wishes: [&dyn Fn(&GroupId) -> bool; 3] = [
            &|group| !roster.replicas(*group).into_iter().any(|slot| self.is_low_on_space(slot)),
            &|group| {
                roster.replicas(*group).first().is_some_and(|it| self.is_ready(*it) && self.can_lead(*it))
            },
            &|group| !unsettled.contains(group),
        ];
        for wish in wishes {
            if groups.iter().any(wish) {
                groups.retain(wish);
            }
        }
        groups
    }

    pub fn is_up(&self, slot: Slot) -> bool {
        self.health(slot).is_some()
    }

    /// Whether a process is up, and does not wait for an operator before it takes part in `group`.
    pub fn takes_part(&self, slot: Slot, group: GroupId) -> bool {
        self.is_up(slot) && !self.profiles.lock().get(&slot).is_some_and(|it| it.held_up.contains(&group))
    }

    /// Whether a majority of a group's replicas take part in it.
    pub fn has_majority(&self, group: GroupId) -> bool {
        is_most(&self.replicas(group), |slot| self.takes_part(slot, group))
    }

    /// Whether a process is up, and has caught up with `group`.
    pub fn keeps(&self, slot: Slot, group: GroupId) -> bool {
        self.is_up(slot) && self.profile(slot).is_some_and(|it| it.caught_up.contains(&group))
    }

    pub fn is_kept_by_most(&self, group: GroupId) -> bool {
        is_most(&self.replicas(group), |slot| self.keeps(slot, group))
    }

    /// Whether every process that is up has stored a seating of the root group's `era`, or a later one.
    pub fn have_all_heard_of(&self, era: u64) -> bool {
        let has_heard =
            |slot| self.profile(slot).is_some_and(|it| it.seating >= Seating::first_version_of(era));
        self.roster().serving().all(|slot| has_heard(slot) || !self.is_up(slot))
    }

    /// Whether a loss cannot be accepted yet, because the seats may be those of an old disk. A group that went on in them
    /// would overrule its true holders, and the root group would have those delete their files.
    ///
    /// A seat has passed only if most of its group's former holders know of that. So the roster has every change once most
    /// holders of each group have answered a greeting, or one replica of the root group that has caught up.
    pub fn waits_for_seats(&self) -> bool {
        if !self.accepts_loss {
            return false;
        }
        let roster = self.roster();
        let is_mostly_heard =
            |group| is_most(&roster.replicas(group), |slot| self.is_up(slot) && self.has_joined(slot));
        let has_heard =
            roster.replicas(GroupId::ROOT).into_iter().any(|slot| self.keeps(slot, GroupId::ROOT))
                || self.groups_that_may_have_run().into_iter().all(is_mostly_heard);
        // An answer may have brought other seats meanwhile.
        !has_heard || self.roster() != roster
    }

    pub fn is_ready(&self, slot: Slot) -> bool {
        self.health(slot).is_some_and(|health| health.caught_up && !health.draining)
    }

    pub fn is_low_on_space(&self, slot: Slot) -> bool {
        self.health(slot).is_some_and(|health| health.low_on_space)
    }

    pub fn can_lead(&self, slot: Slot) -> bool {
        self.health(slot).is_some_and(|health| !health.draining && !health.low_on_space)
    }

    /// Whether a process has caught up and its disk is not hung. It may be resting.
    pub fn can_hold(&self, slot: Slot) -> bool {
        self.health(slot).is_some_and(|health| health.caught_up)
    }

    /// Whether a process can be counted on to append a body.
    pub fn takes_bodies(&self, slot: Slot) -> bool {
        self.health(slot).is_some_and(|health| !health.low_on_space && (health.caught_up || !health.draining))
    }

    /// Whether no lack of room keeps `leader` and enough others to make a majority from taking a put.
    pub fn have_room(&self, leader: Slot, replicas: &[Slot]) -> bool {
        let is_any_low = replicas.iter().any(|slot| self.is_low_on_space(*slot));
        !is_any_low || !self.is_low_on_space(leader) && is_most(replicas, |slot| self.takes_bodies(slot))
    }

    /// The same for a small put that this process leads.
    pub fn have_room_for_small_puts(&self, replicas: &[Slot]) -> bool {
        self.has_room_for_small_puts(self.me) && is_most(replicas, |slot| self.has_room_for_small_puts(slot))
    }

    /// Whether deleted chunks are to be kept for a snapshot. A backup fails rather than fill the disk.
    pub fn keep_deleted(&self) -> bool {
        let own = *self.health.lock();
        // A process that has fallen silent may wake, with its snapshot, until that would have lapsed.
        let is_held = || self.snapshots.lock().values().any(|heard| heard.elapsed() < snapshot::IDLE_TIMEOUT);
        !own.low_on_space && (own.snapshot_open || is_held())
    }

    pub(super) fn note_snapshots(&self, slot: Slot, health: Health) {
        match health.snapshot_open {
            true => self.snapshots.lock().insert(slot, Instant::now()),
            false => self.snapshots.lock().remove(&slot),
        };
    }
}

fn is_most(replicas: &[Slot], counts: impl Fn(Slot) -> bool) -> bool {
    2 * replicas.iter().filter(|slot| counts(**slot)).count() > replicas.len()
}
