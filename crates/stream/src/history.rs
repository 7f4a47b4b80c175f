//! Learning from the store what earlier generations hold.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{ClusterId, DatabaseId};
use windlass_blob::{Bucket, StoreError};
use windlass_catalog::{ShardRange, Stream};

use crate::slot::{SlotId, SlotIndex};

const READS_AT_ONCE: usize = 32;

/// Slots of which no index is left, each with the ranges that it may have had rows for. `None` stands for all.
#[derive(Clone, Debug, Default)]
pub struct Holes(BTreeMap<u64, Option<Vec<(DatabaseId, ShardRange)>>>);

impl Holes {
    /// Asks the first intact slot after each of `lost` whose rows it may have held. All slots before `end` have settled.
    pub async fn trace(
        bucket: &Bucket,
        cluster: ClusterId,
        stream: &Stream,
        lost: &BTreeSet<u64>,
        end: u64,
    ) -> Result<Self, StoreError> {
        let (mut holes, mut asked, mut trail) = (BTreeMap::new(), 0, None);
        for &hole in lost {
            if asked <= hole {
                (asked, trail) = (end, None);
                for slot in stream.kept(end).filter(|slot| *slot > hole && !lost.contains(slot)) {
                    // A salvaged slot has no trail, and neither has one from before the level rose.
                    if let Ok(head) = SlotId::of(stream, slot).read_head(bucket, cluster).await?
                        && !head.salvaged
                    {
                        (asked, trail) = (slot, head.trail);
                        break;
                    }
                }
            }
            holes.insert(hole, trail.as_ref().and_then(|trail| trail.suspects(hole)));
        }
        Ok(Self(holes))
    }

    /// Those from slot `from` on that may have had rows for a range.
    pub fn of(&self, database: DatabaseId, range: ShardRange, from: u64) -> impl Iterator<Item = u64> {
        let is_mine = move |(of, its): &(DatabaseId, ShardRange)| *of == database && its.overlaps(&range);
        let holes = self.0.range(from..);
        holes
            .filter(move |(_, ranges)| ranges.as_ref().is_none_or(|it| it.iter().any(is_mine)))
            .map(|it| *it.0)
    }
}

/// Reads the indexes of the `missing` slots, all of them settled and not trimmed. Those that stay
/// in `missing` are damaged, and no intact slot repeats their indexes.
pub async fn load(
    bucket: &Bucket,
    cluster: ClusterId,
    stream: &Stream,
    missing: &mut BTreeSet<u64>,
) -> Result<BTreeMap<u64, SlotIndex>, StoreError> {
    let id = |slot| SlotId::of(stream, slot);
    let mut found = BTreeMap::new();
    // Summaries cover all but the end of each generation, and every other slot covers what is left.
    let rounds: [&(dyn Fn(u64) -> bool + Sync); 3] =
        [&|slot| id(slot).is_summary(), &|slot| slot % 2 == 1, &|_| true];
    let mut tried = BTreeSet::new();
    for round in rounds {
        let wanted = missing.iter().copied().filter(|slot| round(*slot) && !found.contains_key(slot));
        let reads: Vec<_> = wanted
            .filter(|&slot| tried.insert(slot))
            .map(|slot| id(slot).read_head(bucket, cluster))
            .collect();
        let heads: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await?;
        let indexes = heads.into_iter().flatten().flat_map(|head| head.earlier.into_iter().chain([head.own]));
        found.extend(indexes.filter(|index| missing.contains(&index.slot)).map(|index| (index.slot, index)));
    }
    // An even slot before a damaged one was read in the last round, but a damaged odd one is repeated in the next.
    let after = missing.iter().filter(|slot| !found.contains_key(slot)).map(|slot| slot + 1);
    for slot in after.filter(|slot| found.contains_key(slot)).collect::<Vec<_>>() {
        let earlier = id(slot).read_head(bucket, cluster).await?.into_iter().flat_map(|head| head.earlier);
        found.extend(earlier.filter(|index| index.slot + 1 == slot).map(|index| (index.slot, index)));
    }
    missing.retain(|slot| !found.contains_key(slot));
    Ok(found)
}
