//! Closing the bucket that a move leaves, and opening it again.
//!
//! A node that is paused or cut off looks like one that has stopped, so the close does not rest on that guess:
//!
//! 1. A landmark says that the cluster has moved. A node looks for it after its join, and exits.
//! 2. One entry evicts every member that had joined before that. None of them commits or cuts anything after it.
//! 3. Each stream is sealed, which stops the puts of the slots that were cut before.

use anyhow::{Result, ensure};
use windlass_backup::OldBucket;
use windlass_base::{ClusterId, Env};
use windlass_blob::Bucket;
use windlass_catalog::{Author, Change, Draft, Limits, Verdict};
use windlass_log::landmark::{Landmarks, MOVED};
use windlass_log::stored::entry_key;
use windlass_log::{Log, LogConfig, LogError};
use windlass_peer::MemoryHub;
use windlass_shard::{Error, Files};

/// Changes nothing if a node is seen to run, or if an entry would take the place of a lost one.
pub async fn close_if_still(bucket: Bucket, cluster: ClusterId) -> Result<OldBucket> {
    let env = Env::system();
    let closed = close(Files { env: &env, bucket: &bucket, cluster }).await;
    env.cancel();
    closed
}

async fn close(files: Files<'_>) -> Result<OldBucket> {
    let (Files { env, bucket, cluster }, config) =
        (files, LogConfig { create: false, ..LogConfig::default() });
    let log = match Log::open(env, bucket.clone(), MemoryHub::default().network("backup"), config).await {
        Err(LogError::Halted(_)) => return Ok(OldBucket::StaysOpen),
        log => log?,
    };
    if log.current().members().next().is_some() && windlass_backup::has_heartbeat(bucket).await? {
        return Ok(OldBucket::InUse);
    }
    match windlass_repair::require_whole(files, &log).await {
        Err(LogError::Halted(_)) => return Ok(OldBucket::StaysOpen),
        checked => checked?,
    }
    Landmarks::new(bucket, cluster).put(MOVED, &env.wall_nanos()).await?;
    while let catalog = log.fresh().await?
        && catalog.members().next().is_some()
    {
        let mut no_tables = |_| None;
        let mut draft = Draft::new(&catalog, Limits::default(), &mut no_tables);
        for member in catalog.members().map(|it| it.incarnation) {
            let verdict = draft.admit(Some(member), &Change::Evict { member }.into());
            ensure!(verdict == Verdict::Granted, "cannot evict incarnation {member}: {verdict:?}");
        }
        let entry =
            draft.seal(Author { nonce: env.random(), wall_time: env.wall_nanos(), ..Author::default() });
        bucket.create(&entry_key(entry.sequence), entry.object).await?;
    }
    match windlass_repair::seal_streams(files).await {
        Err(Error::Store(error)) => Err(error.into()),
        sealed => Ok(sealed.map(|()| OldBucket::Closed)?),
    }
}

pub async fn reopen(bucket: &Bucket) -> Result<()> {
    Ok(bucket.delete(MOVED).await?)
}
