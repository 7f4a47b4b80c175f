//! Keeping large puts out of the way of slots, for which writers wait.
//!
//! A group's log has one order, so a slot waits for every byte that was proposed before it. A flush or a round of reels
//! is many large puts at once. While slots pass through this process, those take turns, with one part at a time in
//! each group. See `journal/large-puts.md`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, timeout};

use crate::layout::GroupId;

const SLOT_PREFIX: &str = "wal/";
/// Slots count as passing for this long after one.
const SLOTS_LINGER: Duration = Duration::from_millis(250);
/// In a group that has stalled, each put would otherwise wait out the time-outs of all before it.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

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

    /// Hold this until a part of the put has been committed.
    pub async fn take(&self, key: &str, group: GroupId) -> Option<OwnedMutexGuard<()>> {
        let slots_pass = self.last_slot.lock().is_some_and(|at| at.elapsed() < SLOTS_LINGER);
        if !slots_pass || key.starts_with(SLOT_PREFIX) {
            return None;
        }
        let turn = self.groups.lock().entry(group).or_default().clone();
        timeout(LONGEST_WAIT, turn.lock_owned()).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_part_waits_only_beside_slots_for_another_of_its_group_and_not_for_good() {
        let turns = Turns::default();
        let wait = async |key, group| {
            let began = Instant::now();
            (turns.take(key, GroupId(group)).await, began.elapsed())
        };
        turns.note_put("wal/s1/1");
        let (_held, none) = wait("shard/1", 1).await;
        assert_eq!([none, wait("shard/2", 2).await.1, wait("wal/s1/2", 1).await.1], [Duration::ZERO; 3]);
        assert_eq!(wait("shard/3", 1).await.1, LONGEST_WAIT);
        turns.note_put("shard/4");
        assert_eq!(wait("shard/4", 1).await.1, Duration::ZERO);
    }
}
