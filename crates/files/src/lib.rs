//! What shards keep in the bucket, for their owners and for work that needs no owner.
//!
//! | Module | Job |
//! |---|---|
//! | `layout` | The keys of objects |
//! | `manifests` | Reading, claiming and replacing a manifest |
//! | `landmark` | Knowing an old copy of a manifest |
//! | `former` | A manifest as it was at a cut |
//! | `cache` | Reading segments |
//! | `merging` | A node's budget for merges |
//! | `volume` | Finding parts in volumes |
//! | `places` | How far a manifest has come in its streams |
//! | `erase` | What a catalog has erased, as the engine takes it |
//! | `wal` | The logs that owners kept before there were streams |

pub mod cache;
mod damage;
pub mod erase;
mod error;
mod files;
mod format;
mod former;
pub mod landmark;
pub mod layout;
pub mod manifests;
pub mod merging;
mod places;
pub mod volume;
pub mod wal;

pub use damage::{Damage, Fault};
pub use error::{Error, Fenced};
pub use files::{Files, PATIENCE, entry_shown_by, is_off_route, is_reshaped, is_unborn, is_unborn_shard};
pub use format::segment_format;
pub use places::{Places, STREAMED};
