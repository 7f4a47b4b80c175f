//! Processes of one store whose seats are of different histories.
//!
//! A loss can be accepted out of reach of a ring that only the lost disks knew of, and a disk that was given up can come
//! back. The later era would then take groups from their true holders, which would delete their files. Nothing shows
//! which history is wanted, so such processes take nothing from each other, and count each other as down.
//! A store goes on beside one of them. Two could be a majority, so beside two it stops until the operator has chosen.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};

use super::Peers;
use crate::layout::Slot;
use crate::roster::{Generation, Roster};

/// A process of another history counts as stopped once it has been silent for this long.
const GONE_AFTER: Duration = Duration::from_secs(3);

/// A store that was founded on empty folders heeds an older one for this long, however often it is restarted.
const DOUBTED_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
const FOUNDED: &str = "founded";

/// Notes in a process's folder that it `began_blank`, and returns whether any run has done so lately.
pub(super) fn was_founded_lately(dir: &Path, began_blank: bool) -> io::Result<bool> {
    let sign = dir.join(FOUNDED);
    if began_blank {
        let mut file = File::create(&sign)?;
        file.write_all(b"This folder was empty at this file's time.\n")?;
        file.sync_all()?;
    }
    let age = sign.metadata().and_then(|it| it.modified()).map(|it| it.elapsed().unwrap_or_default());
    Ok(age.is_ok_and(|it| it < DOUBTED_FOR))
}

impl Peers {
    /// Fails if the roster that came from `from` is of another history. One in which nobody has joined gives way instead.
    pub(super) fn check_history(
        &self,
        (from, generation): (Slot, Generation),
        ours: &Roster,
        theirs: &Roster,
    ) -> anyhow::Result<()> {
        // A store that has forgotten a ring by a loss gives its slots to the next, which has the same generations.
        let is_given_twice = |slot: Slot| {
            let both = ours.members.get(slot.index()).zip(theirs.members.get(slot.index()));
            ours.seating.era() != theirs.seating.era()
                && !ours.layout.is_in_first_ring(slot)
                && both.is_some_and(|(a, b)| {
                    [a, b].iter().all(|it| it.generation == Generation(1) && !it.address.is_empty())
                        && a.address != b.address
                })
        };
        // That ring stops itself, so this side can go on.
        ensure!(!is_given_twice(from), "its index has been given to another process");
        // Until the root group has announced a loss, only the processes that went on from it know.
        let was_done_without = self.has_untold_loss.load(Ordering::Relaxed)
            && from.index() >= ours.members.len()
            && theirs.seating.version > ours.seating.version
            && theirs.seating.moved != ours.seating.moved;
        let forks = was_done_without || is_given_twice(self.me) || ours.seating.forks_from(&theirs.seating);
        if forks && ours.end_of_joined().min(theirs.end_of_joined()) > 0 {
            // One that has not joined is part of no majority.
            self.rivals.lock().extend((generation > Generation(0)).then(|| (from, Instant::now())));
            bail!("its disk and this one have different histories");
        }
        self.rivals.lock().remove(&from);
        Ok(())
    }

    /// This is set before a replica has a say after an accepted loss, and cleared once the root group is sound.
    pub fn set_untold_loss(&self, is_so: bool) {
        self.has_untold_loss.store(is_so, Ordering::Relaxed);
    }

    /// Whether to give up the seats that this process has heard of for its rivals'. An empty one has them only from whoever
    /// greeted it first, and goes with the most.
    pub(super) fn changes_sides(&self, own: Generation) -> bool {
        let is_empty = own == Generation(0) && self.profile(self.me).is_some_and(|it| it.held.is_empty());
        let agreeing = self.up.borrow().len();
        let mut rivals = self.rivals.lock();
        let changes = is_empty && rivals.len() > agreeing;
        if changes {
            rivals.clear();
            self.up.send_modify(HashMap::clear);
        }
        changes
    }

    /// Takes note of a process whose roster does not merge with ours. If it is of a later ring of a store whose first was at
    /// these addresses, this process may have founded a store only because it lacked its disk.
    pub(super) fn note_stranger(&self, from: Slot, ours: &Roster, theirs: &Roster) {
        let is_in_our_place = ours.members.iter().zip(&theirs.members).all(|(a, b)| a.address == b.address);
        let is_of_a_later_ring =
            from.index() >= ours.members.len() && theirs.generation(from) > Generation(0);
        let has_founded =
            (self.began_blank || self.was_founded_lately) && ours.generation(self.me) == Generation(1);
        if has_founded && ours.store != theirs.store && is_in_our_place && is_of_a_later_ring {
            self.elders.lock().insert(from, Instant::now());
        }
    }

    /// Brings [`Self::is_disputed`] up to date.
    pub fn count_rivals(&self) {
        let counts = [&self.rivals, &self.elders].map(|heard| {
            let mut heard = heard.lock();
            heard.retain(|_, at| at.elapsed() < GONE_AFTER);
            heard.len()
        });
        self.is_disputed.store(counts.into_iter().any(|count| count > 1), Ordering::Relaxed);
    }

    pub fn is_disputed(&self) -> bool {
        self.is_disputed.load(Ordering::Relaxed)
    }

    /// What the operator has to do, if any process of another history is running.
    pub fn dispute(&self) -> Option<String> {
        if self.elders.lock().len() > 1 {
            return Some(
                "this store was founded on empty folders, but further rings of an older one at these addresses are running; \
                 put that one's disks back, or stop those rings to keep this one"
                    .into(),
            );
        }
        let rivals: Vec<String> = self.rivals.lock().keys().map(Slot::to_string).collect();
        (!rivals.is_empty()).then(|| {
            format!(
                "this disk and those of processes {} have different histories, since a loss was accepted without one side; \
                 stop the side that is to be given up, and see \"Two histories\" in docs/operate/store.md",
                rivals.join(", ")
            )
        })
    }
}
