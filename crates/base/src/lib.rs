//! What every other crate shares: identifiers, the byte codec and the injected environment.
//!
//! This crate knows nothing about catalogs, shards or SQL.

mod budget;
pub mod cgroup;
mod codec;
pub mod cpu;
mod env;
mod figures;
mod host;
mod ids;
mod kind;
pub mod metrics;
mod resident;
mod retry;
pub mod rules;
mod seal;
mod threads;
mod turns;

pub use budget::{Budget, Reservation};
pub use codec::{DecodeError, Reader, Writer, unzigzag, zigzag};
pub use env::{Env, Host, Job, Task, Uptime};
pub use host::{SeededHost, SystemHost};
pub use ids::{ClusterId, ColumnId, DatabaseId, Epoch, Incarnation, Level, Sequence};
pub use ids::{RollupId, ShardId, StreamId, StreamPosition, TableId};
pub use kind::ColumnKind;
pub use resident::resident_bytes;
pub use retry::{Backoff, insist};
pub use rules::obeys;
pub use seal::{SEAL_HEADER_BYTES, Seal, SealError};
pub use threads::{Aside, EventLoop, drop_aside, event_loop, step_aside};

pub use turns::{Turn, Turns, has_place};

/// The hasher behind [`HashMap`] and [`HashSet`].
pub type Hasher = foldhash::fast::FixedState;
/// A hash map that iterates in the same order on every run, so that a seed replays exactly.
pub type HashMap<K, V> = std::collections::HashMap<K, V, Hasher>;
/// A hash set that iterates in the same order on every run.
pub type HashSet<K> = std::collections::HashSet<K, Hasher>;
