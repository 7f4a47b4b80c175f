//! What the coordinator does for the bucket as a whole: it cleans up after departures and drops, retires row deletions,
//! hands expired rows over to rollups, and records which shards have a manifest.
//!
//! Every member runs this, and acts while its catalog names it as the coordinator. Two at once do no harm, nor does one
//! with an old catalog.

mod assets;
mod close;
mod emptied;
mod retire;
mod unpin;
mod vouch;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::{Env, Sequence};
use windlass_blob::Bucket;
use windlass_clock::Clock;
use windlass_gather::Reader;
use windlass_log::Log;
use windlass_shard::{Error, Files, delete_departed_wals};

/// A put can land after its node has departed or its database was dropped. So a pass is made this often in any case.
const PATROL_EVERY: Duration = Duration::from_secs(240);

type Outcome = Result<(), Box<dyn std::error::Error + Send + Sync>>;

struct Chores {
    env: Env,
    bucket: Bucket,
    log: Log,
    reader: Reader,
    clock: Arc<Clock>,
    interval: Duration,
}

/// Does the chores until `env` is cancelled, at a pace that follows the shards' `flush_interval`.
pub fn start(env: &Env, bucket: Bucket, reader: Reader, clock: Arc<Clock>, flush_interval: Duration) {
    let log = reader.log().clone();
    let chores = Arc::new(Chores { env: env.clone(), bucket, log, reader, clock, interval: flush_interval });
    env.spawn(assets::run(chores.clone()));
    env.spawn(retire::run(chores.clone()));
    env.spawn(vouch::run(chores.clone()));
    env.spawn(unpin::run(chores.clone()));
    env.spawn(async move { chores.patrol().await });
}

impl Chores {
    fn files(&self) -> Files<'_> {
        Files { env: &self.env, bucket: &self.bucket, cluster: self.log.current().cluster() }
    }

    async fn patrol(&self) {
        let mut emptied = None;
        // The topology as of the last pass that left nothing, and when that was.
        let mut clean: Option<(Sequence, Instant)> = None;
        loop {
            sleep(self.env.jitter(self.interval / 2)).await;
            let catalog = self.log.current();
            let topology = catalog.topology_sequence();
            let rested = clean.is_some_and(|(as_of, at)| as_of == topology && at.elapsed() < PATROL_EVERY);
            if catalog.coordinator() != Some(self.log.incarnation()) || rested || catalog.is_being_copied() {
                continue;
            }
            let pass = async {
                let databases_done =
                    emptied::empty_dropped_databases(self.files(), &catalog, &mut emptied).await?;
                Ok::<_, Error>(delete_departed_wals(self.files(), &catalog).await? && databases_done)
            };
            match pass.await {
                Ok(done) => clean = done.then(|| (topology, Instant::now())),
                Err(error) => tracing::warn!(%error, "cannot clean up the bucket yet"),
            }
        }
    }
}
