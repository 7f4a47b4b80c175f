//! Membership, placement and the feature level: who should be in the cluster, and who should own what.
//!
//! All of this is policy. Each decision is an intent for the catalog log, and the log's order is what keeps
//! data safe, so a wrong decision here costs time and nothing else.

mod admission;
mod capacity;
mod choke;
mod config;
mod current;
mod detour;
mod falls;
mod gauge;
mod heartbeat;
mod heirs;
mod homes;
mod liveness;
mod loads;
mod membership;
mod migration;
mod placement;
mod probe;
mod steward;
mod store_level;
mod strain;
mod survey;
mod tags;
mod undo;
mod upgrade;
mod watched;

pub use admission::Arrival;
pub use config::ClusterConfig;
pub use membership::Membership;
pub use migration::OLDEST_RELEASE;
pub use placement::shards_due_home;
pub use upgrade::{Outlook, UpgradeStatus};
pub use watched::Watched;
