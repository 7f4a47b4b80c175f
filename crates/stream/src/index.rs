//! A writer's knowledge of where each range's rows lie, and of which nobody has fetched. It does no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{DatabaseId, HashMap, Sequence, ShardId};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Shard, ShardRange, Stream};

use crate::config::ROWS_WAIT;
use crate::message::Want;
use crate::slot::{Part, SlotIndex};

/// An owner is told at once of this many waiting bytes, as unpacked. A query may have to wait for them, about a
/// millisecond. With many more, an owner would not see a step in its load until it was far above the limit for a shard.
const URGENT_BYTES: u64 = 192 << 10;
/// An owner with more than this waiting may be slow or stopped, and is not sent rows unasked.
const MAX_PUSHED_BYTES: u64 = 4 * URGENT_BYTES;
/// An owner that was told, and has not fetched, is told again after this.
const REMINDER: Duration = Duration::from_secs(1);
/// A range takes no more writes while this many bytes have waited for this long, since its queries wait for them.
/// The first bounds a step in load, the second an owner that is too slow, and the third one that has stopped.
const MAX_BACKLOGS: [(u64, Duration); 3] =
    [(96 << 20, Duration::ZERO), (16 << 20, Duration::from_secs(3)), (1, Duration::from_secs(30))];

/// The settled slots from the floor on.
#[derive(Default)]
pub(crate) struct Index {
    databases: HashMap<DatabaseId, Vec<Lane>>,
    /// The bytes of rows in each slot, and its index, encoded for the next writer.
    slots: BTreeMap<u64, (u64, Vec<u8>)>,
    /// How long the last slot stayed in memory, if it had to go early to make room.
    pub kept_only: Option<Duration>,
}

/// The parts that were sent for one range. A shard's rows lie in several for a while after a split or a merge.
struct Lane {
    range: ShardRange,
    /// In slot order.
    entries: VecDeque<Entry>,
    /// The entries before this slot have been fetched.
    fetched: u64,
    /// Those before this one have been sent with a scan, and so have most likely arrived.
    pushed: u64,
    waiting_bytes: u64,
    told: Option<Instant>,
    /// The bytes settled since [`Index::take_loads`].
    recent_bytes: u64,
}

#[derive(Clone, Copy)]
struct Entry {
    slot: u64,
    stamp: Sequence,
    offset: u32,
    length: u32,
    checksum: u32,
    /// What it takes to apply. 0 if it is inherited.
    plain_bytes: u32,
    settled_at: Instant,
}

/// One part of one slot.
pub(crate) struct Found {
    pub slot: u64,
    pub stamp: Sequence,
    pub offset: u64,
    pub part: Part,
    pub fresh: bool,
}

/// How rows go to their owner, or that they go to a follower.
#[derive(Clone, Copy)]
pub(crate) enum Way {
    Asked,
    Pushed,
    Followed,
}

/// What one reply may still take.
pub(crate) struct Room {
    pub bytes: usize,
    pub parts: usize,
}

impl Lane {
    /// The number of entries before a slot. Most searches end among the newest, and any other step is a cache miss.
    fn count_before(&self, slot: u64) -> usize {
        const NEWEST: usize = 32;
        let later = self.entries.iter().rev().take(NEWEST).take_while(|entry| entry.slot >= slot).count();
        if later < NEWEST {
            self.entries.len() - later
        } else {
            self.entries.partition_point(|it| it.slot < slot)
        }
    }

    fn from(&self, slot: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.count_before(slot)..)
    }

    fn waiting_since(&self) -> Option<Instant> {
        (self.waiting_bytes > 0).then(|| self.from(self.fetched).next()).flatten().map(|it| it.settled_at)
    }

    fn fetch_through(&mut self, slot: u64) {
        let taken = self.from(self.fetched).take_while(|entry| entry.slot < slot);
        self.waiting_bytes -= taken.map(|entry| u64::from(entry.plain_bytes)).sum::<u64>();
        (self.fetched, self.told) = (self.fetched.max(slot), None);
    }
}

impl Index {
    /// Adds a slot of an earlier generation, which counts as fetched: owners look for themselves when one ends.
    pub fn inherit(&mut self, slot: &SlotIndex, now: Instant) {
        self.add(slot, &[], now, |lane, _, _| lane.fetched = lane.fetched.max(slot.slot + 1));
    }

    /// Adds the next slot, and tells `urgent` of each range whose owner should come for its rows now.
    pub fn settle(
        &mut self,
        slot: &SlotIndex,
        plain_bytes: &[u32],
        now: Instant,
        mut urgent: impl FnMut(&Part),
    ) {
        self.add(slot, plain_bytes, now, |lane, part, plain_bytes| {
            lane.waiting_bytes += u64::from(plain_bytes);
            lane.recent_bytes += u64::from(part.length);
            if lane.waiting_bytes >= URGENT_BYTES && lane.told.is_none() {
                urgent(part);
            }
        });
    }

    fn add(
        &mut self,
        slot: &SlotIndex,
        plain_bytes: &[u32],
        now: Instant,
        mut count: impl FnMut(&mut Lane, &Part, u32),
    ) {
        self.slots
            .insert(slot.slot, (slot.parts.iter().map(|part| u64::from(part.length)).sum(), slot.encode()));
        for ((part, place), &plain_bytes) in
            slot.places().zip(plain_bytes.iter().chain(std::iter::repeat(&0)))
        {
            let Part { database, range, length, checksum } = *part;
            let lanes = self.databases.entry(database).or_default();
            let at = lanes.iter().position(|lane| lane.range == range).unwrap_or_else(|| {
                let entries = VecDeque::new();
                lanes.push(Lane {
                    range,
                    entries,
                    fetched: 0,
                    pushed: 0,
                    waiting_bytes: 0,
                    told: None,
                    recent_bytes: 0,
                });
                lanes.len() - 1
            });
            let (lane, offset) = (&mut lanes[at], place.start as u32);
            let entry = Entry {
                slot: slot.slot,
                stamp: slot.stamp,
                offset,
                length,
                checksum,
                plain_bytes,
                settled_at: now,
            };
            match lane.entries.back() {
                Some(last) if last.slot > entry.slot => {
                    lane.entries.insert(lane.count_before(entry.slot), entry);
                }
                _ => lane.entries.push_back(entry),
            }
            count(lane, part, plain_bytes);
        }
    }

    /// The wanted parts of whole slots, in write order, and the slot before which they are complete.
    pub fn fetch(&mut self, want: &Want, settled: u64, room: &mut Room, way: Way) -> (Vec<Found>, u64) {
        let Want { database, range, from } = *want;
        let lanes = self.databases.get_mut(&database).map_or(&mut [][..], |lanes| lanes);
        let (mut found, mut through) = (Vec::new(), settled.max(from));
        for lane in lanes.iter().filter(|lane| lane.range.overlaps(&range)) {
            // One more than fit, which tells where to stop.
            found.extend(lane.from(from).take(room.parts + 2).map(|entry| Found {
                slot: entry.slot,
                stamp: entry.stamp,
                offset: entry.offset.into(),
                part: Part { database, range: lane.range, length: entry.length, checksum: entry.checksum },
                fresh: entry.slot >= lane.fetched,
            }));
        }
        found.sort_by_key(|it| (it.slot, it.offset));
        for slot in found.chunk_by(|a, b| a.slot == b.slot) {
            if room.bytes == 0 || room.parts == 0 {
                through = slot[0].slot;
                break;
            }
            room.parts = room.parts.saturating_sub(slot.len());
            room.bytes = room.bytes.saturating_sub(slot.iter().map(|it| it.part.length as usize).sum());
        }
        found.retain(|it| it.slot < through);
        let taken = through.min(settled);
        lanes.iter_mut().filter(|lane| lane.range.overlaps(&range)).for_each(|lane| match way {
            Way::Asked => lane.fetch_through(taken),
            Way::Pushed => lane.pushed = lane.pushed.max(taken),
            Way::Followed => {}
        });
        (found, through)
    }

    /// The earliest slot from which a range has only rows that were never sent to its owner, unless they are many.
    pub fn unsent_from(&self, database: DatabaseId, range: ShardRange) -> Option<u64> {
        let lanes =
            || self.databases.get(&database).into_iter().flatten().filter(|lane| lane.range.overlaps(&range));
        let unsent = |lane: &Lane| Some(lane.from(lane.fetched.max(lane.pushed)).next()?.slot);
        let first = lanes().filter_map(unsent).min().unwrap_or(u64::MAX);
        let after_sent = |lane: &Lane| {
            let sent = lane.count_before(first);
            Some(lane.entries.get(sent.checked_sub(1)?)?.slot + 1)
        };
        let is_few = lanes().map(|lane| lane.waiting_bytes).sum::<u64>() <= MAX_PUSHED_BYTES;
        is_few.then(|| lanes().filter_map(after_sent).max().unwrap_or(0))
    }

    /// Whether a range's owner is so far behind that it should get no more.
    pub fn is_backed_up(&self, database: DatabaseId, range: ShardRange, now: Instant) -> bool {
        let lane =
            self.databases.get(&database).and_then(|lanes| lanes.iter().find(|lane| lane.range == range));
        lane.and_then(|lane| Some((lane.waiting_bytes, lane.waiting_since()?))).is_some_and(
            |(bytes, since)| MAX_BACKLOGS.iter().any(|&(most, age)| bytes >= most && now >= since + age),
        )
    }

    /// Returns those of an owner's shards to announce now, with their waiting bytes, and otherwise when there may be some.
    /// Once the rows of one have waited long enough all are announced, so that they share a fetch.
    pub fn take_due(
        &mut self,
        now: Instant,
        wait: Duration,
        shards: &[Arc<Shard>],
    ) -> Result<Vec<(ShardId, u64)>, Instant> {
        // Rows that are announced too late for the writer's memory cost a get each.
        let wait = self.kept_only.map_or(wait, |kept| wait.min((kept / 3).max(ROWS_WAIT / 16)));
        let (mut mine, mut next) = (Vec::new(), now + wait);
        for shard in shards {
            let lanes = self.databases.get(&shard.database).into_iter().flatten().enumerate();
            for (at, lane) in
                lanes.filter(|(_, lane)| lane.waiting_bytes > 0 && lane.range.overlaps(&shard.range))
            {
                match lane.told.map(|told| told + REMINDER).filter(|&again| again > now) {
                    Some(again) => next = next.min(again),
                    None => {
                        next = lane.waiting_since().map_or(next, |since| next.min(since + wait));
                        mine.push((shard, at));
                    }
                }
            }
        }
        let mut due = Vec::new();
        for (shard, at) in mine {
            let lane = &mut self.databases.get_mut(&shard.database).expect("it was just read")[at];
            if next <= now || lane.waiting_bytes >= URGENT_BYTES {
                lane.told = Some(now);
                due.push((shard.id, lane.waiting_bytes));
            }
        }
        if due.is_empty() { Err(next) } else { Ok(due) }
    }

    /// The slots from `from` on that have rows for a range, in rising runs.
    pub fn slots(
        &self,
        database: DatabaseId,
        range: ShardRange,
        from: u64,
    ) -> impl Iterator<Item = impl Iterator<Item = u64>> {
        let lanes = self.databases.get(&database).into_iter().flatten();
        lanes
            .filter(move |lane| lane.range.overlaps(&range))
            .map(move |lane| lane.from(from).map(|it| it.slot))
    }

    pub fn of(&self, slot: u64) -> Option<SlotIndex> {
        SlotIndex::decode(&self.slots.get(&slot)?.1).ok()
    }

    /// Each slot's index, encoded, the newest first.
    pub fn encoded(&self) -> impl Iterator<Item = &[u8]> {
        self.slots.values().rev().map(|(_, index)| &index[..])
    }

    /// The first slot of the newest `bytes`, if there are more than that.
    pub fn newest(&self, bytes: u64) -> Option<u64> {
        let mut total = 0;
        let beyond = self.slots.iter().rev().find(|&(_, (size, _))| {
            total += size;
            total > bytes
        });
        beyond.map(|(slot, _)| slot + 1)
    }

    /// The bytes of rows in the slots from this one on.
    pub fn bytes_from(&self, slot: u64) -> u64 {
        self.slots.range(slot..).map(|(_, (bytes, _))| bytes).sum()
    }

    /// Forgets the slots that are trimmed, and the databases that are not `kept`.
    pub fn trim(&mut self, stream: &Stream, kept: impl Fn(DatabaseId) -> bool) {
        let end = stream.trimmed_to();
        self.slots.retain(|&slot, _| !stream.is_trimmed(slot));
        self.databases.retain(|&database, lanes| {
            for lane in lanes.iter_mut().filter(|lane| lane.entries.front().is_some_and(|it| it.slot < end)) {
                lane.entries.retain(|entry| !stream.is_trimmed(entry.slot));
                lane.waiting_bytes = lane.from(lane.fetched).map(|entry| u64::from(entry.plain_bytes)).sum();
            }
            lanes.retain(|lane| !lane.entries.is_empty());
            kept(database) && !lanes.is_empty()
        });
    }

    pub fn waiting_bytes(&self) -> u64 {
        self.databases.values().flatten().map(|lane| lane.waiting_bytes).sum()
    }

    /// The bytes that each range has been sent since the last call.
    pub fn take_loads(&mut self) -> Vec<(DatabaseId, ShardRange, u64)> {
        let lanes =
            self.databases.iter_mut().flat_map(|(&id, lanes)| lanes.iter_mut().map(move |lane| (id, lane)));
        let busy = lanes.filter(|(_, lane)| lane.recent_bytes > 0);
        busy.map(|(database, lane)| (database, lane.range, std::mem::take(&mut lane.recent_bytes))).collect()
    }
}
