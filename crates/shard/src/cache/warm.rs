//! Getting segments ready before a query asks for them.
//!
//! A cold scan of one device waits for the store three times in a row and then decodes the index of all its
//! table's series, for each segment. That is a hundred times the cost of the scan itself.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use windlass_files::cache::StoredSegment;
use windlass_files::cache::disk::Disk;
use windlass_segment::{Built, Keep};

use crate::owner::Owner;
use crate::tenure::Tenure;

/// A shard that was only lent, while its own node restarts, has mostly gone back by then.
const SETTLED_AFTER: Duration = Duration::from_secs(5);
/// How much of a shard's newest data is fetched, at most, and as a share of the disk cache.
const MAX_BYTES: u64 = 128 << 20;
const SHARE_OF_CACHE: u64 = 64;
/// This much is fetched at once, even of a lent shard. Its queries would fetch most of that, a block at a time.
const LENT_BYTES: u64 = 4 << 20;
/// Resting as long as each get took leaves the store and this node to the queries.
const REST: u32 = 1;

/// The tables of a tenure's shard.
fn tables_of(tenure: &Tenure) -> Keep {
    let shard = tenure.shard.clone();
    Arc::new(move |table| shard.places(table))
}

/// For a segment that this node has just written.
pub(crate) async fn written(owner: &Owner, tenure: &Tenure, built: Built) {
    let prepared = owner.engine.prepare(&built.into(), &tables_of(tenure)).await;
    prepared.expect("a segment that was just built can be read");
}

/// For the segments that a compaction has replaced.
pub(crate) fn replaced(owner: &Owner, tenure: &Tenure, segments: &[Arc<StoredSegment>]) {
    let ids: Vec<_> = segments.iter().map(|segment| segment.part.summary.decoded_id()).collect();
    owner.engine.forget(&ids, &tables_of(tenure));
}

/// For the segments that came with a shard, newest first. A failure leaves the rest to the queries.
pub(crate) async fn inherited(owner: &Owner, tenure: &Tenure) {
    let Some(disk) = &owner.cache.disk else { return };
    let most = MAX_BYTES.min(disk.limit() / SHARE_OF_CACHE);
    let just_split = tenure.segments().last().is_some_and(|newest| newest.part.shard != tenure.shard.id);
    if !just_split {
        fetch_newest(owner, tenure, disk, most.min(LENT_BYTES)).await;
        sleep(SETTLED_AFTER).await;
    }
    fetch_newest(owner, tenure, disk, most).await;
}

async fn fetch_newest(owner: &Owner, tenure: &Tenure, disk: &Disk, mut room: u64) {
    let _turn = owner.cache.warming.lock().await;
    let keep = tables_of(tenure);
    // Weak, so that waiting here does not keep replaced segments from being deleted.
    let segments: Vec<_> = tenure.segments().iter().rev().map(Arc::downgrade).collect();
    for segment in segments.iter().filter_map(std::sync::Weak::upgrade) {
        let Ok(range) = owner.engine.prepare(&segment.for_engine(), &keep).await else { return };
        let Some(left) = room.checked_sub(range.end - range.start) else { return };
        room = left;
        let range = range.start as usize..range.end as usize;
        if !disk.has_all_of(segment.name, segment.size()) && segment.fetch(range, REST).await.is_err() {
            return;
        }
    }
}
