//! Finding out whether a batch is replayed, when its owner was putting it as the shard moved.
//!
//! A WAL holds no batch IDs, but its owner has said that the put landed, and an index has each batch's checksum. The
//! next owner's claim fixes which slots it replays. So a planned move seldom fails a write, and never saves it twice.

use std::ops::Range;
use std::time::Duration;

use tokio::time::sleep;
use windlass_base::Incarnation;
use windlass_batch::Batch;
use windlass_catalog::{Shard, ShardRange};
use windlass_manifest::Slot;

use super::Survey;
use super::format::Identity;
use crate::janitor::read_index;
use crate::owner::Owner;

const CLAIM_POLL: Duration = Duration::from_millis(10);
/// The batch is among its owner's last slots, unless that has gone on for seconds since.
const MAX_SLOTS_READ: usize = 256;

/// The ranges whose next owners leave the batch out. `None` if that cannot be told. This has no time limit.
pub(crate) async fn left_out(owner: &Owner, writer: Incarnation, batch: &Batch) -> Option<Vec<ShardRange>> {
    let mut heirs = Vec::new();
    // An heir may be split again before it has claimed.
    loop {
        let catalog = owner.log.current();
        for heir in catalog.heirs_of(batch.shard) {
            heirs.push(replayed_slots(owner, heir, batch).await?.map(|slots| (heir.range, slots)));
        }
        if heirs.iter().all(Option::is_some) {
            break;
        }
        heirs.clear();
        sleep(CLAIM_POLL).await;
    }
    let heirs: Vec<_> = heirs.into_iter().flatten().collect();
    let Some(first) = heirs.iter().map(|(_, slots)| slots.start).min() else { return Some(Vec::new()) };
    let slots = Survey::new(owner.bucket.clone()).slots(writer, first).await.ok()?;
    // From the newest on: of two batches with the same bytes, one that is left out must not pass for saved.
    for &(slot, _) in slots.iter().rev().take(MAX_SLOTS_READ) {
        let index =
            read_index(owner, Identity { cluster: owner.cluster, incarnation: writer, slot }).await.ok()?;
        if index.iter().any(|entry| entry.is_of(batch)) {
            // The claim saw the last slot that it covers. An earlier one may have landed after the replay passed it.
            let is_sure = |slots: &Range<Slot>| !slots.contains(&slot) || slots.end == slot.next();
            let left_out = heirs.iter().filter(|(_, slots)| !slots.contains(&slot)).map(|&(range, _)| range);
            return heirs.iter().all(|(_, slots)| is_sure(slots)).then(|| left_out.collect());
        }
    }
    None
}

/// The slots of the batch's tenure that an heir replays, once it has claimed. `None` if it no longer says.
async fn replayed_slots(owner: &Owner, heir: &Shard, batch: &Batch) -> Option<Option<Range<Slot>>> {
    let Some(stored) = owner.manifests(heir.database).read(heir.id).await.ok()? else { return Some(None) };
    let log = stored.manifest.logs.iter().find(|log| (log.shard, log.epoch) == (batch.shard, batch.epoch))?;
    Some(log.until.map(|until| log.from..until))
}
