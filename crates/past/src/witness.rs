//! Noticing that a kept version of a manifest is lost.
//!
//! The next version then takes its place. Mostly that holds the same rows, or gives itself away by a part with too high a
//! stamp. One from which parts were merely unlisted does neither, so the version before it gets a *witness*.
//!
//! That is an empty list of parts, which every release lets expire with the version. Its ID is the version's counter, added
//! to a hash of the shard.

use std::collections::BTreeMap;

use windlass_base::{DatabaseId, Sequence, ShardId};
use windlass_blob::StoreError;
use windlass_cuts::PastError;
use windlass_cuts::keys::{self, Kept};
use windlass_files::layout::{WITNESS_COUNTER, witness_id};

use super::lists::List;
use crate::Keeper;

/// Call this once the version is stored.
pub async fn put(keeper: &Keeper, database: DatabaseId, version: &Kept) -> Result<(), StoreError> {
    let Kept::Version { shard, until, counter } = *version else {
        unreachable!("only a version has a witness")
    };
    let key = Kept::Parts { until, id: witness_id(shard, counter) }.key(database);
    keeper.bucket.put(&key, List::default().encode(keeper.cluster)).await
}

/// Fails if one of these shards has lost the version that its state below an entry would be taken from.
pub(super) async fn check(
    keeper: &Keeper,
    database: DatabaseId,
    shards: Vec<ShardId>,
    below: Sequence,
) -> Result<(), PastError> {
    let shards = BTreeMap::from_iter(shards.into_iter().map(|it| (witness_id(it, 0), it)));
    let mut firsts = BTreeMap::new();
    for listed in keeper.bucket.list(&keys::lists(database), None).await? {
        if let Some((_, Kept::Parts { until, id })) = Kept::parse(&listed.key)
            && let Some(&shard) = shards.get(&(id & !WITNESS_COUNTER)).filter(|_| until >= below)
        {
            let version = (until, id & WITNESS_COUNTER);
            firsts.entry(shard).and_modify(|first| *first = version.min(*first)).or_insert(version);
        }
    }
    for (shard, (until, counter)) in firsts {
        let witnessed = Kept::Version { shard, until, counter }.key(database);
        if keeper.past().version_at(database, shard, below).await?.is_none_or(|found| found > witnessed) {
            return Err(PastError::missing(&witnessed));
        }
    }
    Ok(())
}
