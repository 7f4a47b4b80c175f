//! The storage engine of one shard: memtables, segments, and the scans and merges over them.
//!
//! Batches are packed into a [`Memtable`]. [`Engine::flush`] turns memtables into immutable
//! segments, each of which holds many tables. [`plan_compaction`] and [`Engine::compact`] merge segments
//! into fewer, and [`Engine::scan`] reads any mix of both.
//!
//! One rule decides every answer: for a series, time and field, the later write wins. Among
//! memtables, later means a higher [`WriteOrder`] and then a later line. Memtables are later than
//! segments, and segments are passed oldest first.
//!
//! [`Engine::erasing`] makes all three leave out expired rows, dropped fields and deleted rows.
//!
//! This crate does no I/O and knows no catalog. It reads through a [`RangeReader`], and returns
//! what it builds for the caller to store.

mod cells;
mod codec;
mod compact;
mod engine;
mod erase;
mod expired;
mod flush;
mod format;
mod inspect;
mod lookup;
mod memtable;
mod order;
mod renumber;
mod rewrite;
mod scan;
mod source;
mod summary;
mod tags;
mod timeline;
mod volume;

use windlass_base::cpu;

pub use compact::{
    Compaction, Effort, Plan, RESORTED_AT_ONCE, Recovered, Recovery, Rival, Surroundings, plan_compaction,
    plan_compaction_within,
};
pub use engine::{Engine, Keep, Sizes};
pub use erase::{Delete, Erase, Erasures, Waste};
pub use flush::{Flush, Haste};
pub use inspect::{inspect, inspect_tables};
pub use memtable::{Memtable, Snapshot, WriteOrder};
pub use renumber::{Renumbering, Renumberings};
pub use scan::{Execution, Progress, RollUp, Rolled, RollupRules, SCAN_BYTES, Seam, Size};
pub use source::{RangeReader, Segment, SegmentError};
pub use summary::{Built, SegmentFormat, SegmentId, Summary};
pub use volume::{Binding, VolumePlan, listing_of, plan_volume};
