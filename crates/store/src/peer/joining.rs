//! How a process on an empty folder becomes part of a store, and how a store begins.

use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::ensure;

use super::Peers;
use crate::disk::memo;
use crate::layout::{GroupId, Slot};
use crate::roster::{Generation, Roster};
use crate::seating::Seating;
use crate::{LEVEL, halt};

pub const SHORTEST_SECRET: usize = 16;

pub const UNFOUNDED: &str = "--dir is empty, and no other process has told of a store; start the others, or put the disks back; \
                             to begin a new store, start process 0 once with --found";

/// How long a process with a short secret listens for a store that already has that secret.
const LISTEN_FOR_A_STORE: Duration = Duration::from_secs(3);

/// How long a process on an empty folder listens for a ring that its `--peers` does not name. One that runs greets it three
/// times in that.
const LISTEN_FOR_A_RING: Duration = Duration::from_millis(600);

/// A replacement goes up to this many generations on, at random, so that of two which start at once, one replaces the other.
const LONGEST_STEP: u32 = 1 << 12;

impl Peers {
    /// A process joins once all that share a group with it have answered. A new store is founded only when every
    /// process has answered, none remembers one, and the operator has said so.
    pub fn hears_enough_to_join(&self) -> anyhow::Result<bool> {
        let roster = self.roster();
        if roster.store.is_some() && roster.members.iter().any(|it| it.generation > Generation(0)) {
            let groups = roster.groups_on(self.me);
            let is_heard = |group: &_| roster.replicas(*group).into_iter().all(|slot| self.is_up(slot));
            // One that has moved has its roster, and any whole group would tell it of a replacement.
            let hears_neighbours =
                groups.iter().all(is_heard) || self.moved_from.is_some() && groups.iter().any(is_heard);
            // One disk may be older than this ring, which would then take itself for a new one.
            let knows_its_past =
                self.is_replacement(self.me) || self.reach_majority(&roster.replicas(GroupId::ROOT));
            return Ok(hears_neighbours && knows_its_past);
        }
        // An answer may have brought a seating since the roster was read.
        let hears_all = roster.serving().all(|slot| self.is_up(slot)) && self.roster() == roster;
        let is_blank = roster.store.is_none() && self.profile(self.me).is_some_and(|it| it.held.is_empty());
        if let Some(flag) = self.short_secret.filter(|_| is_blank) {
            let is_new = roster.members.len() == 1 || self.started.elapsed() > LISTEN_FOR_A_STORE;
            ensure!(!is_new, "a new store needs a {flag} of at least {SHORTEST_SECRET} characters");
            return Ok(false);
        }
        let listens = is_blank && roster.members.len() > 1 && self.started.elapsed() < LISTEN_FOR_A_RING;
        if listens || self.waits_to_be_founded() {
            return Ok(false);
        }
        for slot in roster.serving().filter(|_| hears_all && !self.accepts_loss) {
            let held = self.profile(slot).unwrap_or_default().held;
            ensure!(
                held.iter().all(|group| roster.replicas(*group).contains(&slot)
                    || roster.seating.former_holder(*group) == Some(slot)),
                "no process has a roster, and process {slot} holds groups that --peers does not give it; \
                 correct --peers, restore a backup, or start with --accept-loss"
            );
        }
        Ok(hears_all)
    }

    /// Processes whose volumes are missing look just like those of a new store, so only the operator can tell.
    pub fn waits_to_be_founded(&self) -> bool {
        let roster = self.roster();
        let is_empty = |slot| self.profile(slot).is_none_or(|it| it.held.is_empty());
        !self.may_found && roster.store.is_none() && roster.serving().all(is_empty)
    }

    /// Whether this disk, which `theirs` shows to have been replaced, could be a volume that was only not mounted.
    ///
    /// From level 3 on, every accepted loss begins an era, so that two histories never have one name for different entries.
    pub(super) fn may_return(&self, ours: &Roster, theirs: &Roster) -> bool {
        let address = |roster: &Roster| roster.members.get(self.me.index()).map(|it| it.address.clone());
        self.moved_from.is_none()
            && ours.level >= 3
            && address(ours) == address(theirs)
            && ours.seating.moved == theirs.seating.moved
            && ours.seating.change.or(theirs.seating.change).is_none()
    }

    /// Whether the first that this run hears is that its disk has been replaced. `group::returning` says what follows.
    pub async fn is_returning(&self) -> bool {
        let needs_nobody = !self.has_joined(self.me) || self.roster().members.len() == 1;
        self.until(|| needs_nobody || !self.up.borrow().is_empty() || self.is_returning_in(&self.roster()))
            .await;
        self.is_returning_in(&self.roster())
    }

    pub(super) fn is_returning_in(&self, roster: &Roster) -> bool {
        (1..self.last_generation.load(Ordering::Relaxed)).contains(&roster.generation(self.me).0)
    }

    pub fn leave_to_successor(&self) -> ! {
        halt(format_args!(
            "another process has taken --index {}; to take it back, stop that one and delete roster* in --dir",
            self.me
        ))
    }

    /// Takes the next step towards a generation, unless the roster is no longer `seen`.
    pub fn join(&self, seen: &Roster) {
        let mut next = seen.clone();
        if seen.store.is_some() {
            // An empty folder does not show whether its store is a copy.
            if self.began_blank {
                let dir = self.own.lock().dir.clone();
                memo::keep_apart(&dir, true, &seen.members[self.me.index()].address);
            }
            let last = self.last_generation.load(Ordering::Relaxed);
            let step = if last == 0 { 1 } else { rand::random_range(1..=LONGEST_STEP) };
            next.members[self.me.index()].generation = Generation(last + step);
        } else if self.me == Slot(0) {
            next.store = Some(rand::random());
            // The store starts at the level of its oldest binary, or at 1 if it has data that one may have to read again.
            let level_of = |slot| {
                let is_empty = self.profile(slot).is_some_and(|it| it.held.is_empty());
                self.health(slot).filter(|_| is_empty).map_or(1, |health| health.level)
            };
            let level = seen.layout.slots().map(level_of).fold(LEVEL, Ord::min);
            if level > 1 {
                (next.level, next.seating) = (level, Seating::for_new_store(&seen.layout, &self.zones()));
            }
        }
        let mut roster = self.roster.lock();
        if *roster == *seen && next != *seen {
            self.adopt(&mut roster, next);
        }
    }
}
