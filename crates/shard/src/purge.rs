//! Carrying out a shard's row deletions and rolling up its closed times, so that the coordinator can retire and seal them.

use std::sync::Arc;

use windlass_files::Error;

use crate::owner::Owner;
use crate::stream::{Goal, Stuck, catch_up};
use crate::tenure::Tenure;
use crate::upkeep::Job;
use crate::{flush, graft};

/// Leaves a serving tenure with no row that a deletion in this node's catalog applies to, in its memory, its stream
/// or its segments, and with none that its rollups lack for a closed time. Returns false if the tenure ended first.
pub(crate) async fn purge(owner: &Arc<Owner>, tenure: &Arc<Tenure>) -> Result<bool, Arc<Error>> {
    // A batch that was admitted before a deletion can reach the memtable long after it.
    if windlass_base::obeys("A purge waits for earlier batches") {
        match catch_up(owner, tenure, Goal::Purge).await {
            Ok(_) => {}
            Err(Stuck::Moved | Stuck::Outrun | Stuck::Full) => return Ok(false),
            Err(Stuck::Damaged(damage)) => return Err(Arc::new(damage.into())),
        }
    }
    let (owner, purged) = (owner.clone(), tenure.clone());
    let rewrite = tenure.env.spawn(async move {
        let catalog = owner.log.current();
        // A repair may have added segments.
        if Box::pin(purged.reload(&owner)).await.is_err() {
            return Ok(false);
        }
        if graft::next(&owner.log.current(), &purged).is_some() {
            owner.upkeep.order(&purged, Job::Graft).await?;
        }
        // A restore does not wait for more. The catalog retires and seals nothing on the word of such a purge.
        if catalog.database(purged.shard.database).is_some_and(|it| !it.is_whole_at(catalog.sequence())) {
            return Ok(!purged.has_ended());
        }
        let flushed = flush::spawn(&owner, &purged).await == Ok(Ok(()));
        owner.upkeep.order(&purged, Job::Seal).await?;
        owner.upkeep.order(&purged, Job::Erase).await?;
        Ok(flushed && !purged.has_ended())
    });
    rewrite.await.unwrap_or(Ok(false))
}
