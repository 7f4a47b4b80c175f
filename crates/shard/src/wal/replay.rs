//! Reading earlier owners' WALs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, future, stream};
use windlass_base::{Epoch, HashMap, Incarnation, Sequence, ShardId};
use windlass_batch::Rows;
use windlass_segment::WriteOrder;

use super::Survey;
use super::format::{self, Identity};
use crate::Error;
use crate::error::insist;
use crate::layout::{Slot, wal_key};
use crate::manifest::Unflushed;
use crate::owner::Owner;
use crate::tenure::Tenure;

/// How many objects of one WAL are fetched at once.
const GETS_AT_ONCE: usize = 32;

/// For each earlier tenure, who wants its batches and of which slots. Both children of a split may.
type Wanted<'a> = HashMap<(ShardId, Epoch), Vec<(&'a Tenure, Range<Slot>)>>;

/// Adds to each tenure what its predecessors left unflushed. However many shards a dead node had, each of
/// its objects is read once.
pub(crate) async fn run(owner: &Owner, wals: &Survey, tenures: &[(Arc<Tenure>, Vec<Unflushed>)]) {
    let mut by_wal = BTreeMap::<Incarnation, Wanted<'_>>::new();
    for (heir, earlier) in tenures {
        for Unflushed { shard, epoch, incarnation, from, until } in earlier.iter().copied() {
            let until = until.expect("a claim ends the tenures before it");
            let slots = from..if windlass_base::obeys("A claim marks where earlier WALs end") {
                until
            } else {
                Slot(u64::MAX)
            };
            by_wal.entry(incarnation).or_default().entry((shard, epoch)).or_default().push((heir, slots));
        }
    }
    future::join_all(by_wal.iter().map(|(&incarnation, wanted)| replay(owner, wals, incarnation, wanted)))
        .await;
}

async fn replay(owner: &Owner, wals: &Survey, incarnation: Incarnation, wanted: &Wanted<'_>) {
    let ranges = wanted.values().flatten().map(|(_, slots)| slots.clone()).filter(|slots| !slots.is_empty());
    let Some(span) = ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)) else { return };
    let mut slots = insist(&owner.env, "list a WAL", || wals.slots(incarnation, span.start)).await;
    slots.retain(|slot| span.contains(slot));
    let read_slot = |slot| async move {
        let id = Identity { cluster: owner.cluster, incarnation, slot };
        let what = format!("replay {}", wal_key(incarnation, slot));
        insist(&owner.env, &what, || read(owner, id, wanted)).await
    };
    // In the order of the slots, which a memtable relies on.
    let mut objects = stream::iter(slots).map(read_slot).buffered(GETS_AT_ONCE);
    while let Some(batches) = objects.next().await {
        for (heir, order, stamp, rows) in batches {
            owner.metrics.replayed_bytes.inc_by(rows.as_bytes().len() as u64);
            heir.restore(owner, order, stamp, &rows);
        }
    }
}

/// A missing slot is passed over. Either its put has not landed, and then nothing in it can be
/// acknowledged any more, or it was deleted, and then nobody needed it.
async fn read<'a>(
    owner: &Owner,
    id: Identity,
    wanted: &Wanted<'a>,
) -> Result<Vec<(&'a Tenure, WriteOrder, Sequence, Rows)>, Error> {
    let mut batches = Vec::new();
    let Some(object) = owner.bucket.get(&wal_key(id.incarnation, id.slot)).await? else { return Ok(batches) };
    for (entry, position) in format::decode_index(id, &object.body)?.into_iter().zip(0..) {
        let order = WriteOrder { epoch: entry.epoch, slot: id.slot.0, position };
        let heirs = wanted.get(&(entry.shard, entry.epoch)).into_iter().flatten();
        for &(heir, _) in heirs.filter(|(_, slots)| slots.contains(&id.slot)) {
            batches.push((heir, order, entry.stamp, entry.rows(&object.body)?));
        }
    }
    Ok(batches)
}
