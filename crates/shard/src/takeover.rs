//! Taking shards over. A crash, a planned move and a split all come here.
//!
//! 1. Claim the manifest. The old owner can flush no more. A shard that lacks it waits here, and the others go on.
//! 2. Follow the stream from the manifest's places.
//! 3. Answer queries, each once the stream has been followed far enough for it.
//!
//! A manifest of an old release may still list its owners' WALs. It is [migrated](crate::migrate) after the first step.

use std::sync::Arc;

use tokio::time::sleep;
use windlass_base::{StreamPosition, insist};
use windlass_files::wal::Survey;
use windlass_files::{Error, Fenced};
use windlass_manifest::Unflushed;

use crate::damage::LOOK_AGAIN;
use crate::flush;
use crate::migrate::Migration;
use crate::owner::Owner;
use crate::sweep::Inherited;
use crate::tenure::Tenure;
use crate::view::Phase;

/// Begins to take over shards that were assigned together, and so mostly come from one earlier owner.
pub(crate) fn start(owner: &Arc<Owner>, tenures: Vec<Arc<Tenure>>) {
    let migration = Arc::new(Migration::new(owner));
    for tenure in tenures {
        tenure.env.clone().spawn(take_over(owner.clone(), tenure, migration.clone()));
    }
}

async fn take_over(owner: Arc<Owner>, tenure: Arc<Tenure>, migration: Arc<Migration>) -> Result<(), Fenced> {
    let logs = claim(&owner, &tenure, &migration.wals).await?;
    let has_logs = !logs.is_empty();
    if has_logs {
        Box::pin(migration.flush_logs(&owner, &tenure, logs)).await?;
    }
    // The catalog must be as new as the one that the earlier owner last wrote segments under.
    owner.confirm(&tenure).await?;
    // A manifest that has never flushed may be an old copy, and lists nothing by which a sweep could tell.
    let has_flushed = tenure.contents.lock().places.flushed() > StreamPosition::default();
    let has_history = has_flushed || has_logs || !tenure.segments().is_empty();
    owner.upkeep.enrol(tenure.clone(), has_history.then(|| Inherited::of(&owner, &tenure)));
    tenure.advance(Phase::Serving);
    owner.metrics.takeover_seconds.observe(tenure.began.elapsed().as_secs_f64());
    tenure.env.spawn(flush::run(owner.clone(), tenure.clone()));
    tenure.env.spawn(crate::landmark::run(owner.clone(), tenure.clone()));
    tenure.env.spawn(crate::stream::run(owner.clone(), tenure.clone()));
    Ok(())
}

/// Returns the WALs that the manifest lists.
async fn claim(owner: &Owner, tenure: &Tenure, wals: &Survey) -> Result<Vec<Unflushed>, Fenced> {
    let shard = &tenure.shard;
    let id = shard.id;
    let claim = || async {
        let _turn = owner.turns.claims.acquire().await;
        match owner.manifests(shard.database).claim(&owner.log.current(), shard, wals).await {
            Err(Error::Damage(damage)) => Ok(Err(damage)),
            claimed => claimed.map(Ok),
        }
    };
    let stored = loop {
        match insist(&owner.env, &format!("claim shard {id}"), claim).await {
            Ok(claimed) => break claimed.inspect_err(|_| tenure.end())?,
            Err(damage) => {
                // A successor, or the drop of the database, may have let the object go.
                owner.confirm(tenure).await?;
                tenure.damaged(owner, damage);
            }
        }
        sleep(owner.env.jitter(LOOK_AGAIN)).await;
    };
    tenure.mended();
    let (logs, places) = (stored.manifest.logs.clone(), stored.manifest.streamed.clone());
    tenure.claimed(owner, stored).await;
    crate::follower::heir::bequeath(owner, tenure, &places);
    // The earlier owners are fenced now, but may have destroyed rows by a later time than this node knows.
    owner.clock.outdate();
    Ok(logs)
}
