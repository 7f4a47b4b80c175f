//! The shards' part in [the past](windlass_cuts).
//!
//! | Module | Job |
//! |---|---|
//! | `keep` | An owner keeps the manifests and segments that it replaces |
//! | `witness` | It leaves word of the versions whose loss nothing else would show |
//! | `state` | A database's parts at a cut, with segments for the rows that were unflushed |
//! | `logged` | The reading of such rows, and the writing of those segments |
//! | `restore`, `graft` | Those go beneath a copy's parts, or the rows of a deletion beneath their table's |
//! | `janitor` | The coordinator moves the horizon, and deletes what lies behind it |
//! | `scrub` | It takes final erasures out of what is kept |
//! | `buckets` | It first keeps the figures that could not be computed without those rows |
//! | `loans` | It finds out which segments the copies still need |

mod buckets;
pub(crate) mod graft;
mod janitor;
pub(crate) mod keep;
mod lists;
pub(crate) mod loans;
mod logged;
pub(crate) mod restore;
mod scrub;
mod state;
mod witness;

use std::sync::Arc;

use windlass_base::DatabaseId;
use windlass_catalog::records::CUTS;
use windlass_catalog::{Catalog, Cut};
use windlass_cuts::{Past, PastError};
use windlass_log::LogError;
use windlass_manifest::Part;

pub(crate) use self::lists::{NO_SHARD, StandIns};
use crate::Files;
use crate::cache::StoredSegment;
use crate::owner::Owner;

pub(crate) fn start(owner: &Arc<Owner>) {
    // Every node has the series, so that an alert sees the first rise.
    janitor::Metrics::new(owner);
    if owner.log.supported_level() < CUTS.level() {
        return;
    }
    let clock = owner.clock.clone();
    let now = move || {
        let clock = clock.clone();
        async move {
            clock.check_wall().await;
            clock.for_cuts()
        }
    };
    let (env, written) = (&owner.env, owner.streams.written());
    env.spawn(windlass_cuts::note_late_cuts(env.clone(), owner.log.clone(), written.clone(), now.clone()));
    env.spawn(windlass_cuts::keep_cutting(env.clone(), owner.log.clone(), written, now));
    env.spawn(janitor::run(owner.clone()));
    env.spawn(loans::follow_scans(owner.clone()));
}

impl<'a> Files<'a> {
    pub(crate) fn past(self) -> Past<'a> {
        Past { bucket: self.bucket, cluster: self.cluster }
    }
}

impl Owner {
    pub fn past(&self) -> Past<'_> {
        self.files().past()
    }

    /// The cut before which nothing can be taken back any more.
    async fn lapsed_cut(&self, catalog: &Catalog) -> Result<Option<Cut>, PastError> {
        self.past().cut_lapsed(catalog, restore::earliest(self, catalog), self.clock.for_cuts()).await
    }

    /// A request's work is no task of the incarnation's, and would otherwise outlive it under a catalog that stands still.
    async fn while_member<T>(&self, work: impl Future<Output = T>) -> Result<T, LogError> {
        tokio::select! {
            biased;
            done = work => Ok(done),
            halt = self.log.stopped() => Err(halt.into()),
        }
    }

    /// For a part that no tenure lists.
    fn handle(&self, database: DatabaseId, part: Part) -> Arc<StoredSegment> {
        StoredSegment::new(self.cache.clone(), database, part).into()
    }
}
