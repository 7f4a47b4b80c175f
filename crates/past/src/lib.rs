//! The segments and manifests of [the past](windlass_cuts). A shard's owner keeps those that it replaces, and all else is here.
//!
//! | Module | Job |
//! |---|---|
//! | `witness` | An owner leaves word of the versions whose loss nothing else would show |
//! | `state` | A database's parts at a cut, with segments for the rows that were unflushed |
//! | `logged` | The reading of such rows, and the writing of those segments |
//! | `restore`, `graft` | Those go beneath a copy's parts, or the rows of a deletion beneath their table's |
//! | `janitor` | The coordinator moves the horizon, and deletes what lies behind it |
//! | `scrub` | It takes final erasures out of what is kept |
//! | `buckets`, `settle` | It first keeps the figures that could not be computed without those rows |
//! | `any_value`, `give_up` | For a lowering, it gives up what an older release would misread |
//! | `reels` | It says whether rows need keeping, and rewrites them for a lowering |
//! | `loans` | It finds out which segments the copies still need |

mod any_value;
mod buckets;
mod give_up;
pub mod graft;
mod janitor;
mod lists;
mod loans;
mod logged;
mod reels;
mod restore;
mod scrub;
mod settle;
mod state;
pub mod witness;

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use windlass_base::{ClusterId, DatabaseId, Env, Incarnation};
use windlass_blob::Bucket;
use windlass_catalog::records::CUTS;
use windlass_catalog::{Catalog, Cut};
use windlass_clock::Clock;
use windlass_cuts::{Past, PastError};
use windlass_files::Files;
use windlass_files::cache::{Cache, StoredSegment};
use windlass_files::merging::Turns;
use windlass_files::volume::Volumes;
use windlass_gather::Reader;
use windlass_log::{Log, LogError};
use windlass_manifest::Part;
use windlass_scan::TimeRange;
use windlass_segment::Engine;
use windlass_stream::Streams;

pub use self::graft::needs::{lists_of_graft, objects_of_graft};
pub use self::loans::Scanned;
pub use self::restore::{Prepared, Unrestored};

/// Waits for the scans of a database that are under way, and for every view of it to be as new as its manifests are now.
pub type Outlast = Box<dyn Fn(DatabaseId) -> BoxFuture<'static, ()> + Send + Sync>;

/// What one node's work on the past needs. It shares all of that with the node's shards.
pub struct Keeper {
    pub env: Env,
    pub bucket: Bucket,
    pub log: Log,
    pub reader: Reader,
    pub streams: Streams,
    pub config: Config,
    pub cluster: ClusterId,
    pub me: Incarnation,
    /// Knows of no erasures, so it is used only through [`Engine::erasing`].
    pub engine: Engine,
    pub clock: Arc<Clock>,
    pub cache: Arc<Cache>,
    pub turns: Arc<Turns>,
    pub scanned: Scanned,
}

pub struct Config {
    /// How far back the past reaches, and the most bytes that it may take in the store.
    pub undo_window: Duration,
    pub past_bytes: u64,
    pub flush_interval: Duration,
    /// Bytes that merges may hold.
    pub working_bytes: usize,
}

pub fn start(keeper: &Arc<Keeper>, outlast: Outlast) {
    // Every node has the series, so that an alert sees the first rise.
    janitor::Metrics::new(keeper);
    if keeper.log.supported_level() < CUTS.level() {
        return;
    }
    let clock = keeper.clock.clone();
    let now = move || {
        let clock = clock.clone();
        async move {
            clock.check_wall().await;
            clock.for_cuts()
        }
    };
    let (env, written) = (&keeper.env, keeper.streams.written());
    env.spawn(windlass_cuts::note_late_cuts(env.clone(), keeper.log.clone(), written.clone(), now.clone()));
    env.spawn(windlass_cuts::keep_cutting(env.clone(), keeper.log.clone(), written, now));
    env.spawn(janitor::run(keeper.clone()));
    env.spawn(loans::follow_scans(keeper.clone(), outlast));
}

impl Keeper {
    fn files(&self) -> Files<'_> {
        Files { env: &self.env, bucket: &self.bucket, cluster: self.cluster }
    }

    fn volumes(&self, database: DatabaseId) -> Volumes<'_> {
        Volumes { bucket: &self.bucket, cluster: self.cluster, database, time: TimeRange::ALL }
    }

    fn past(&self) -> Past<'_> {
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
