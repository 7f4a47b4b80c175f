//! Giving owners the rows of settled slots.
//!
//! Owners fetch, and the writer only tells them when that is worth it. A query's fetch has to be made anyway, to
//! learn how far the stream goes. And an owner that cannot keep up just stops fetching, which bounds its memory and
//! shows here as a backlog.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use windlass_base::{DatabaseId, HashMap, Incarnation, Sequence, ShardId, StreamPosition, obeys};
use windlass_batch::{Cause, Packed};
use windlass_catalog::{Shard, ShardRange};

use super::Writer;
use super::receipts::Receipts;
use crate::index::{Found, Index, Room, Way};
use crate::message::{Answer, Offer, Reply, Report, Source, Want, bytes_of};
use crate::read::within;
use crate::slot::{SlotId, SlotIndex};

/// What one reply holds, give or take a slot. The owner applies it in some 10 ms.
const REPLY_BYTES: usize = 2 << 20;
const REPLY_PARTS: usize = 512;
/// What a part takes in a reply besides its rows.
const OFFER_BYTES: usize = 64;

pub(super) struct Feed {
    pub index: Index,
    pub receipts: Receipts,
    /// The index has no slot before this.
    pub floor: u64,
    /// What owners have reported: every row of the shard before that place is in a segment.
    pub flushed: HashMap<ShardId, StreamPosition>,
    /// The shards that keep more of the stream than they may, each with its first slot. The trimmer waits on `relieved`
    /// for one of them to be flushed.
    pub holding_too_much: HashMap<ShardId, u64>,
    pub relieved: Arc<Notify>,
    pub owners: HashMap<Incarnation, Owner>,
    /// The shards that their owners have set aside.
    pub halted: Vec<Arc<Shard>>,
    /// The databases whose next rows a change feed waits for. Each is dropped when they come.
    pub watched: HashMap<DatabaseId, tokio::sync::watch::Sender<()>>,
}

#[derive(Default)]
pub(super) struct Owner {
    pub stirred: Arc<Notify>,
    /// Its shards that hold the floor too far back.
    pub overdue: Vec<ShardId>,
    /// All its shards on this stream, by the topology at `shards_as_of`.
    shards: Vec<Arc<Shard>>,
    shards_as_of: Sequence,
}

impl Feed {
    pub fn new(floor: u64) -> Self {
        let (index, receipts, flushed, holding_too_much, relieved, owners, halted, watched) =
            Default::default();
        Self { index, receipts, floor, flushed, holding_too_much, relieved, owners, halted, watched }
    }
}

impl Writer {
    /// Lets owners see the next slot. This comes before its acknowledgements.
    pub(super) fn settle(&self, index: SlotIndex, plain_bytes: &[u32], object: Bytes) {
        let (now, catalog, (stream, generation)) = (Instant::now(), self.node.log.current(), self.id());
        let feed = &mut *self.feed.lock();
        feed.receipts.add(&index);
        feed.index.settle(&index, plain_bytes, now, |part| {
            let shards = catalog.database(part.database).map_or(&[][..], |it| it.shards_in(part.range));
            let owners = shards.iter().filter_map(|shard| feed.owners.get(&shard.owner?));
            owners.for_each(|owner| owner.stirred.notify_one());
        });
        feed.index.kept_only = {
            let mut cached = self.node.cached.lock();
            cached.drop_old(stream, feed.floor, now);
            cached.add(SlotId { stream, generation, slot: index.slot }, object, now);
            cached.kept_only
        };
        self.settled.send_replace(index.slot + 1);
        index.parts.iter().for_each(|part| _ = feed.watched.remove(&part.database));
        let stamp = if index.parts.is_empty() { Sequence(0) } else { index.stamp };
        self.node.ask_for_cut(stamp);
    }

    /// Why some ranges take no writes at present: an owner has set its shard aside, or is too far behind.
    pub(super) fn holds_back(
        &self,
        database: DatabaseId,
        mut ranges: impl Iterator<Item = ShardRange>,
    ) -> Option<Cause> {
        let (feed, now) = (self.feed.lock(), Instant::now());
        ranges.find_map(|range| {
            match feed.halted.iter().any(|shard| shard.database == database && shard.range.overlaps(&range)) {
                true => Some(Cause::Damaged),
                false => feed.index.is_backed_up(database, range, now).then_some(Cause::Overloaded),
            }
        })
    }

    /// Answers a fetch by an owner whose catalog is at `sequence`.
    pub async fn fetch(&self, wants: &[Want], barrier: bool, sequence: Sequence) -> Option<Bytes> {
        if barrier && wants.is_empty() {
            self.fence().await?;
        }
        if barrier && obeys("A purge waits for the slots in flight") {
            self.settle_below(sequence).await?;
        }
        self.answer(wants, sequence, Way::Asked).await
    }

    /// Waits until every slot that is stamped below an entry has settled.
    async fn settle_below(&self, sequence: Sequence) -> Option<()> {
        self.node.log.catch_up(sequence).await.ok()?;
        let cut = self.intake.lock().next_slot;
        self.env.run(self.settled.subscribe().wait_for(|&settled| settled >= cut)).await?.ok().map(drop)
    }

    pub async fn end_below(&self, below: Sequence) -> Option<crate::End> {
        self.settle_below(below).await?;
        self.inherited().await?;
        let feed = self.feed.lock();
        let mut end = crate::End { slot: self.settled(), is_exact: false, has_later_rows: false };
        for index in feed.index.encoded().map_while(|it| windlass_catalog::wire::Wire::decode(it).ok()) {
            let SlotIndex { slot, stamp, parts, .. } = index;
            if slot + 1 != end.slot || stamp < below {
                end.is_exact = slot + 1 == end.slot;
                break;
            }
            (end.slot, end.has_later_rows) = (slot, end.has_later_rows || !parts.is_empty());
        }
        Some(end)
    }

    /// The same for a follower. The rows still wait for their owner.
    pub async fn follow(&self, wants: &[Want], sequence: Sequence) -> Option<Bytes> {
        self.answer(wants, sequence, Way::Followed).await
    }

    async fn answer(&self, wants: &[Want], sequence: Sequence, way: Way) -> Option<Bytes> {
        if wants.iter().any(|want| self.node.log.current().region(want.database, want.range).is_none()) {
            self.node.log.catch_up(sequence).await.ok()?;
        }
        let holes = match wants.iter().any(|want| want.from < self.generation.first_slot) {
            true => self.inherited().await?,
            false => Default::default(),
        };
        let hole = |want: &Want| holes.of(want.database, want.range, want.from).next();
        Some(self.rows(wants, hole, sequence, way))
    }

    /// A slot, and the reply to a fetch of a range from there on. The owner has probably come that far.
    pub fn unasked(
        &self,
        database: DatabaseId,
        range: ShardRange,
        sequence: Sequence,
    ) -> Option<(u64, Bytes)> {
        let from = {
            let feed = self.feed.lock();
            feed.index.unsent_from(database, range)?.max(feed.floor).max(self.generation.first_slot)
        };
        Some((from, self.rows(&[Want { database, range, from }], |_| None, sequence, Way::Pushed)))
    }

    /// `hole` gives the first lost slot that may hold wanted rows.
    fn rows(
        &self,
        wants: &[Want],
        hole: impl Fn(&Want) -> Option<u64>,
        sequence: Sequence,
        way: Way,
    ) -> Bytes {
        let catalog = self.node.log.current();
        let mut room = Room { bytes: REPLY_BYTES, parts: REPLY_PARTS };
        let (settled, mut found) = {
            let mut feed = self.feed.lock();
            let settled = *self.settled.borrow();
            let find = |want: &Want| {
                // For a range of another order, the asker or this node has yet to hear of the change.
                if want.from < feed.floor || catalog.region(want.database, want.range).is_none() {
                    return Err(Answer::Trimmed);
                }
                if let Some(slot) = hole(want) {
                    return Err(Answer::Hole { generation: self.stream.generation_of(slot).number, slot });
                }
                let (parts, through) = feed.index.fetch(want, settled, &mut room, way);
                let cached = self.node.cached.lock();
                let bytes_of = |&Found { slot, offset, part, .. }: &Found| {
                    let object = cached.get(SlotId::of(&self.stream, slot))?;
                    Some(object.slice(offset as usize..offset as usize + part.length as usize))
                };
                let mut parts: Vec<_> = parts.into_iter().map(|part| (bytes_of(&part), part)).collect();
                // A node that gets a stream back has its own earlier slots, and not those in between. An owner of 0.7.0
                // or earlier would apply the stored ones first.
                let last_stored = parts.iter().rposition(|(bytes, _)| bytes.is_none()).unwrap_or(0);
                parts[..last_stored].iter_mut().for_each(|(bytes, _)| *bytes = None);
                Ok((parts, through))
            };
            (settled, wants.iter().map(find).collect::<Vec<_>>())
        };
        let mut payload = 0;
        for (want, found) in wants.iter().zip(&mut found) {
            for (bytes, found) in found.iter_mut().flat_map(|(parts, _)| parts) {
                // Each child of a split gets only its own share of what was sent to the parent.
                if let Some(bytes) = bytes.as_mut().filter(|_| !want.range.covers(&found.part.range)) {
                    let rows = Packed::reopen(bytes.clone()).expect("they were checked on their way in");
                    let region = catalog.region(want.database, want.range).expect("it was looked up above");
                    *bytes = within(&rows, &region).as_bytes().clone();
                }
                payload += OFFER_BYTES + bytes.as_ref().map_or(0, Bytes::len);
            }
        }
        let answers = found.iter().map(|found| match found {
            Ok((parts, through)) => {
                let pieces = parts.iter().map(|(bytes, found)| self.offer(bytes.as_deref(), found)).collect();
                Answer::Found { through: *through, pieces }
            }
            Err(answer) => answer.clone(),
        });
        let news = self.node.log.news(sequence);
        bytes_of(&Reply::Rows { settled, news, answers: answers.collect() }, payload)
    }

    fn offer<'a>(
        &self,
        rows: Option<&'a [u8]>,
        &Found { slot, stamp, offset, part, fresh }: &Found,
    ) -> Offer<'a> {
        let stored = || Source::Stored { generation: self.stream.generation_of(slot).number, offset, part };
        Offer { slot, stamp, fresh, source: rows.map_or_else(stored, Source::Inline) }
    }

    /// Notes how far an owner has flushed, and waits until it has something to fetch or to flush.
    pub async fn due(&self, owner: Incarnation, report: Report) -> Option<Reply<'static>> {
        let stirred = {
            let (mut feed, catalog) = (self.feed.lock(), self.node.log.current());
            feed.halted.retain(|shard| shard.owner != Some(owner));
            let halted = report.halted.iter().filter_map(|&shard| catalog.shard(shard));
            feed.halted.extend(halted.filter(|shard| shard.owner == Some(owner)).cloned());
            for (shard, position) in report.flushed {
                let known = feed.flushed.entry(shard).or_default();
                *known = position.max(*known);
                let held = |&slot| StreamPosition { stream: self.stream.id, slot };
                if feed.holding_too_much.get(&shard).map(held).is_some_and(|held| held < position) {
                    feed.holding_too_much.remove(&shard);
                    feed.relieved.notify_one();
                }
            }
            // An earlier question may still be waiting, with nobody to hear its answer.
            std::mem::take(&mut feed.owners.entry(owner).or_default().stirred);
            feed.owners[&owner].stirred.clone()
        };
        let (wait, held) = self.node.config.waits(&self.node.log.current());
        let deadline = Instant::now() + held;
        loop {
            let (now, catalog) = (Instant::now(), self.node.log.current());
            let next = {
                let feed = &mut *self.feed.lock();
                let asker = feed.owners.get_mut(&owner).filter(|it| Arc::ptr_eq(&it.stirred, &stirred))?;
                let overdue = std::mem::take(&mut asker.overdue);
                if std::mem::replace(&mut asker.shards_as_of, catalog.topology_sequence())
                    != asker.shards_as_of
                {
                    let is_carried =
                        |it: &&Arc<Shard>| catalog.route(it).is_some_and(|it| it.uses(self.stream.id));
                    asker.shards = catalog.shards_of(owner).filter(is_carried).cloned().collect();
                }
                match feed.index.take_due(now, wait, &asker.shards) {
                    Err(next) if overdue.is_empty() && now < deadline => next.min(deadline),
                    waiting => return Some(Reply::Due { waiting: waiting.unwrap_or_default(), overdue }),
                }
            };
            let _ = self.env.run(timeout_at(next, stirred.notified())).await?;
        }
    }
}
