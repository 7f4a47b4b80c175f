//! Learning from the store what earlier generations hold.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::ClusterId;
use windlass_blob::{Bucket, StoreError};
use windlass_catalog::Stream;

use crate::slot::{SlotId, SlotIndex};

const READS_AT_ONCE: usize = 32;

/// Reads the indexes of the `missing` slots, all of them settled and at or above the stream's floor. Those that stay
/// in `missing` are damaged, and no intact slot repeats their indexes.
pub async fn load(
    bucket: &Bucket,
    cluster: ClusterId,
    stream: &Stream,
    missing: &mut BTreeSet<u64>,
) -> Result<BTreeMap<u64, SlotIndex>, StoreError> {
    let id = |slot| SlotId { stream: stream.id, generation: stream.generation_of(slot).number, slot };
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
