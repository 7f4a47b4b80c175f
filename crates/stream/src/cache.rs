//! The newest slots that a node has written, from which owners fetch. They read older ones from the store.
//!
//! All its streams and generations share it. A generation ends at each hand-over, and its successor on this node should
//! neither lose those slots nor find the memory taken by them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;
use windlass_base::StreamId;

use crate::config::CACHED_FOR;
use crate::slot::SlotId;

pub(crate) struct SlotCache {
    /// Each has no gap, so the rows of a reply that lie in the store come before all others.
    runs: BTreeMap<StreamId, VecDeque<Cached>>,
    bytes: usize,
    limit: usize,
    /// How long the last slot stayed, if it had to go early to make room.
    pub kept_only: Option<Duration>,
}

struct Cached {
    id: SlotId,
    object: Bytes,
    since: Instant,
}

impl SlotCache {
    pub fn new(limit: usize) -> Self {
        Self { runs: BTreeMap::new(), bytes: 0, limit, kept_only: None }
    }

    pub fn get(&self, id: SlotId) -> Option<&Bytes> {
        let run = self.runs.get(&id.stream)?;
        let cached = run.get(id.slot.checked_sub(run.front()?.id.slot)? as usize)?;
        (cached.id == id).then_some(&cached.object)
    }

    /// Adds a slot that has settled. The oldest make room for it, whatever their stream.
    pub fn add(&mut self, id: SlotId, object: Bytes, now: Instant) {
        match self.runs.get(&id.stream).and_then(VecDeque::back).map(|last| last.id.slot + 1) {
            Some(next) if next > id.slot => return,
            Some(next) if next < id.slot => self.forget(id.stream),
            _ => {}
        }
        self.bytes += object.len();
        self.runs.entry(id.stream).or_default().push_back(Cached { id, object, since: now });
        while self.bytes > self.limit {
            let runs = self.runs.values_mut().filter(|run| !run.is_empty());
            let oldest = runs.min_by_key(|run| run[0].since).and_then(VecDeque::pop_front);
            let oldest = oldest.expect("some slot has the bytes");
            self.bytes -= oldest.object.len();
            self.kept_only = Some(now - oldest.since);
        }
    }

    pub fn drop_old(&mut self, stream: StreamId, floor: u64, now: Instant) {
        let is_old = |it: &mut Cached| now >= it.since + CACHED_FOR || it.id.slot < floor;
        while let Some(old) = self.runs.get_mut(&stream).and_then(|run| run.pop_front_if(is_old)) {
            self.bytes -= old.object.len();
            self.kept_only = None;
        }
    }

    pub fn forget(&mut self, stream: StreamId) {
        self.bytes -= self.runs.remove(&stream).iter().flatten().map(|it| it.object.len()).sum::<usize>();
    }
}

#[test]
fn the_newest_slots_stay_whichever_stream_or_generation_filled_the_memory() {
    let (mut cache, mut now) = (SlotCache::new(3), Instant::now());
    let id = |(stream, generation, slot)| SlotId { stream: StreamId(stream), generation, slot };
    let slots = [(1, 1, 0), (1, 1, 1), (1, 1, 2), (1, 2, 3), (2, 1, 0), (1, 4, 9), (1, 2, 4)].map(id);
    let held = slots.map(|slot| {
        now += Duration::from_millis(1);
        cache.add(slot, Bytes::from("x"), now);
        Vec::from_iter((0..slots.len()).filter(|&at| cache.get(slots[at]).is_some()))
    });
    assert_eq!(held[3..], [&[1, 2, 3][..], &[2, 3, 4], &[4, 5], &[4, 5]]);
    assert_eq!(cache.get(id((1, 3, 9))), None);
    cache.drop_old(StreamId(1), 10, now);
    cache.forget(StreamId(2));
    assert_eq!(cache.bytes, 0);
}
