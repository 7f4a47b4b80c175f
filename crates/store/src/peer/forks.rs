//! Processes of one store whose seats are of different histories.
//!
//! A loss can be accepted out of reach of a ring that only the lost disks knew of, and a disk that was given up can come
//! back. The later era would then take groups from their true holders, which would delete their files. Nothing shows
//! which history is wanted, so such processes take nothing from each other, and count each other as down.
//! A store goes on beside one of them. Two could be a majority, so beside two it stops until the operator has chosen.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::bail;

use super::Peers;
use crate::layout::Slot;
use crate::roster::Roster;

/// A process of another history counts as stopped once it has been silent for this long.
const GONE_AFTER: Duration = Duration::from_secs(3);

impl Peers {
    /// Fails if the roster that came from `from` is of another history. One in which nobody has joined gives way instead.
    pub(super) fn check_history(&self, from: Slot, ours: &Roster, theirs: &Roster) -> anyhow::Result<()> {
        if ours.end_of_joined().min(theirs.end_of_joined()) > 0 && ours.seating.forks_from(&theirs.seating) {
            self.rivals.lock().insert(from, Instant::now());
            bail!("its disk and this one have different histories");
        }
        self.rivals.lock().remove(&from);
        Ok(())
    }

    /// Brings [`Self::is_disputed`] up to date.
    pub fn count_rivals(&self) {
        let mut rivals = self.rivals.lock();
        rivals.retain(|_, heard| heard.elapsed() < GONE_AFTER);
        self.is_disputed.store(rivals.len() > 1, Ordering::Relaxed);
    }

    pub fn is_disputed(&self) -> bool {
        self.is_disputed.load(Ordering::Relaxed)
    }

    /// What the operator has to do, if any process of another history is running.
    pub fn dispute(&self) -> Option<String> {
        let rivals: Vec<String> = self.rivals.lock().keys().map(Slot::to_string).collect();
        (!rivals.is_empty()).then(|| {
            format!(
                "this disk and those of processes {} have different histories, since a loss was accepted without one side; \
                 stop the side that is to be given up, and see \"Two histories\" in docs/store.md",
                rivals.join(", ")
            )
        })
    }
}
