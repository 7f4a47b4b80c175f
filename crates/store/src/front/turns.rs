//! Keeping large puts out of the way of slots, for which writers wait.
//!
//! A group's log has one order, so a slot waits for every byte that was proposed before it. A flush or a round of reels
//! is many large puts at once. While slots pass through this process, those take turns, with one small part at a time in
//! each group. See `journal/large-puts.md`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, timeout};

use crate::body::MAX_BODY;
use crate::layout::GroupId;

const SLOT_PREFIX: &str = "wal/";
/// Slots count as passing for this long after one.
const SLOTS_LINGER: Duration = Duration::from_millis(250);
/// In a group that has stalled, each put would otherwise wait out the time-outs of all before it.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub fn lab(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

#[derive(Default)]
pub struct Turns {
    last_slot: Mutex<Option<Instant>>,
    groups: Mutex<HashMap<GroupId, Arc<tokio::sync::Mutex<()>>>>,
}

impl Turns {
    pub fn note_put(&self, key: &str) {
        if key.starts_with(SLOT_PREFIX) {
            *self.last_slot.lock() = Some(Instant::now());
        }
    }

    fn must_give_way(&self, key: &str) -> bool {
        !key.starts_with(SLOT_PREFIX) && self.last_slot.lock().is_some_and(|at| at.elapsed() < SLOTS_LINGER)
    }

    /// The most that a part of this put should hold.
    pub fn part_bytes(&self, key: &str) -> usize {
        if self.must_give_way(key) { lab("LAB_PART", MAX_BODY >> 10) << 10 } else { MAX_BODY }
    }

    /// Hold this until the part has been committed.
    pub async fn take(&self, key: &str, group: GroupId) -> Option<OwnedMutexGuard<()>> {
        let turn = (self.must_give_way(key) && lab("LAB_GATE", 0) > 0)
            .then(|| self.groups.lock().entry(group).or_default().clone())?;
        timeout(LONGEST_WAIT, turn.lock_owned()).await.ok()
    }
}
