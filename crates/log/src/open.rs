//! A cold start: the newest root, then the short tail after it.

use std::sync::Arc;

use futures::TryStreamExt;
use windlass_base::{ClusterId, Env, SealError, Sequence};
use windlass_blob::{Bucket, Created};
use windlass_catalog::checkpoint::Root;
use windlass_catalog::{Catalog, Entry, ReplayError};
use windlass_peer::Network;

use crate::replica::Replica;
use crate::stored::{DIRECTORY, entry_key, read_entries, read_entry, read_root, replay_whole};
use crate::{Halt, LogConfig, LogError};

/// Entries are small, so latency is all that limits a replay.
const WINDOW: usize = 32;

pub(crate) async fn open(
    env: &Env,
    bucket: Bucket,
    network: Arc<dyn Network>,
    config: LogConfig,
) -> Result<Replica, LogError> {
    let (root, first) = match read_root(&bucket, config.level).await? {
        Some((root, _)) => {
            let entry = read_entry(&bucket, root.sequence()).await?;
            let missing = || format!("it has a checkpoint of entry {}, but not that entry", root.sequence());
            let entry = entry.filter(|entry| entry.hash() == root.catalog.hash());
            (root.clone(), entry.ok_or_else(|| Halt::WrongBucket(missing()))?)
        }
        None => {
            let entry = first_entry(env, &bucket, &config).await?;
            let catalog = Catalog::empty(entry.cluster).apply(&entry, config.level)?;
            (Arc::new(Root::unwritten(catalog)), entry)
        }
    };
    if let Some(expected) = config.cluster.filter(|&expected| expected != first.cluster) {
        return Err(ReplayError::from(SealError::WrongCluster { found: first.cluster, expected }).into());
    }
    let replica = Replica::new(env, bucket.clone(), network, config, root, first);
    let replay = async {
        let tail = read_entries(&bucket, replica.sequence().next(), WINDOW);
        tail.try_for_each(|entry| std::future::ready(replica.accept(entry))).await?;
        Ok(replica.sequence())
    };
    replay_whole(&bucket, replica.sequence(), replay).await?;
    Ok(replica)
}

/// Reads entry 1, or founds the cluster.
async fn first_entry(env: &Env, bucket: &Bucket, config: &LogConfig) -> Result<Entry, LogError> {
    const FIRST: Sequence = Sequence(1);
    if let Some(entry) = read_entry(bucket, FIRST).await? {
        return Ok(entry);
    }
    if let Some(cluster) = config.cluster {
        return Err(
            Halt::WrongBucket(format!("it is empty, but this node belongs to cluster {cluster}")).into()
        );
    }
    if !config.create {
        return Err(Halt::WrongBucket("it is empty".into()).into());
    }
    // A rival may have founded it since we looked. Otherwise anything here is the remains of a cluster.
    if let Some(stray) = bucket.list(DIRECTORY, None).await?.first() {
        let remains = || Halt::WrongBucket(format!("it has {}, but no first entry", stray.key)).into();
        return read_entry(bucket, FIRST).await?.ok_or_else(remains);
    }
    let cluster = ClusterId(u128::from(env.random()) << 64 | u128::from(env.random()));
    let entry = Entry::genesis(cluster, config.level, env.wall_nanos());
    match bucket.create(&entry_key(FIRST), entry.object.clone()).await? {
        Created::Won(_) => Ok(entry),
        Created::Lost(rival) => Ok(Entry::decode(rival.body)?),
    }
}
