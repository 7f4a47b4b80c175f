//! The owner of shards: where rows become segments, and where scans are answered.
//!
//! ```text
//!  takeover ─► stream::follow ─► tenure ─► flush ─► upkeep ─► sweep
//!                                memtable  segment  segments  deletes
//!                                     │
//!                                     └─► scan ─► pages
//! ```
//!
//! A *tenure* is one shard under one epoch. The catalog log says which tenures a node has, and two
//! fences keep a node that is wrong about that from doing harm:
//!
//! - A scan is answered only by the tenure that its query has found in the log's tail.
//! - A shard's files change only by compare-and-set of its manifest, which a new owner claims first.
//!
//! Any other node can answer a shard's scans as its `follower`, and `pins` keep the segments that it reads.
//!
//! None of this depends on a clock. Timers here only decide how soon things happen.
//!
//! This crate never looks inside a row or a segment, and never decides who owns what.

mod cache;
mod compact;
mod config;
mod damage;
mod flush;
mod follower;
mod forgotten;
#[cfg(test)]
mod format_tests;
mod graft;
mod keep;
mod landmark;
mod meter;
mod metrics;
mod migrate;
mod mirror;
mod owner;
mod pins;
mod purge;
mod reclaim;
mod rollup;
mod scan;
mod shards;
mod stream;
mod sweep;
mod takeover;
mod tenure;
mod tenures;
mod tiers;
mod traffic;
mod unflushed;
mod upkeep;
mod view;
mod volume;

pub use config::Config;
pub use meter::Samples;
pub use mirror::{AsOf, ManifestCopy};
pub use shards::profile::{POINTS_PER_SCAN, Profile, SPLIT_BYTES, SPLIT_SERIES, WATCHED_SHARE};
pub use shards::{CompactionFailed, ShardLoad, Shards, TimeUnknown};
pub use stream::poison::{Sandbox, try_rows};
pub use traffic::{RowSample, ScanSample, TagSample, Traffic};
pub use windlass_files::layout::{manifest_key, shard_of_manifest, wal_key};
pub use windlass_files::wal::format::{Identity as WalIdentity, Logged, encode as encode_wal_object};
pub use windlass_files::wal::trim::delete_departed_wals;
pub use windlass_files::{Error, Files};
pub use windlass_past::{Prepared, Unrestored, objects_of_graft};
pub use windlass_stream::PutBudget;
