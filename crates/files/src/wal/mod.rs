//! The write-ahead logs that owners kept before there were streams: numbered objects that each hold batches of all the
//! shards of one incarnation. Releases up to 0.6.0 write them. This one replays them, and deletes them once that is flushed.
//!
//! Such an owner acknowledges a batch only if the catalog's tail, read after the put, still shows its tenure. So what was
//! acknowledged landed before the shard was reassigned, and the next owner's listing finds it.

pub mod format;
mod survey;
pub mod trim;

pub use survey::Survey;
use windlass_manifest::Slot;

/// No release has had more objects between their put and their verdicts.
pub const MAX_UNSETTLED: u64 = 8;

/// Whether a slot is so far from the end of a log that it must have landed.
pub fn has_landed(slot: Slot, until: Slot) -> bool {
    slot.0 + MAX_UNSETTLED < until.0
}
