//! A cold start: the newest root, then the short tail after it.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use windlass_base::{ClusterId, Env, SealError, Sequence};
use windlass_blob::{Bucket, Created, RESTORE_MARKER};
use windlass_catalog::checkpoint::Root;
use windlass_catalog::{Catalog, Entry, ReplayError};
use windlass_peer::Network;

use crate::base::{explain, is_of_this_log};
use crate::repair::ask_for_entry;
use crate::replica::Replica;
use crate::stored::{
    BASE, DIRECTORY, entry_key, read_entries, read_entry, read_root, replay_whole, unfinished_restore,
};
use crate::{Halt, LogConfig, LogError};

/// Entries are small, so latency is all that limits a replay.
const WINDOW: usize = 64;
/// Entries stay in memory until a checkpoint covers them. So a node that finds none, and more than this, stores one first.
const MAX_BYTES_WITHOUT_ROOT: usize = 16 << 20;
/// Where a cluster keeps data that only its catalog gives a meaning.
const DATA_DIRECTORIES: [&str; 2] = ["shard/", "wal/"];

pub(crate) async fn open(
    env: &Env,
    bucket: Bucket,
    network: Arc<dyn Network>,
    config: LogConfig,
) -> Result<Replica, LogError> {
    let attempt = async || from_root(env, bucket.clone(), network.clone(), config.clone()).await;
    let failure = match attempt().await {
        Err(failure @ LogError::Halted(Halt::TooOld { .. } | Halt::Damaged(_))) => failure,
        opened => return opened,
    };
    // What could not be read may lie behind a lowering of the level: the root is lost or stale, or this node was slow.
    let from_base = async {
        let base = match BASE.read_root(&bucket, config.level).await? {
            Some((base, _)) if is_of_this_log(&bucket, &base).await? == Some(true) => base,
            _ => return Err(failure),
        };
        let root = Arc::new(Root::unwritten(Catalog::clone(&base.catalog)));
        check_cluster(&root, &config)?;
        Replica::new(env, bucket.clone(), network.clone(), config.clone(), root, None)
            .store_first_root()
            .await?;
        attempt().await
    };
    match from_base.await {
        Err(error) => Err(explain(&bucket, error).await),
        opened => opened,
    }
}

async fn from_root(
    env: &Env,
    bucket: Bucket,
    network: Arc<dyn Network>,
    config: LogConfig,
) -> Result<Replica, LogError> {
    let replica = start(env, bucket.clone(), network.clone(), config.clone()).await?;
    let is_too_long = |replica: &Replica| {
        let schemas = replica.chain.schemas.lock();
        schemas.root.generation == 0 && schemas.tail_bytes > MAX_BYTES_WITHOUT_ROOT
    };
    if read_on(&replica, is_too_long).await? {
        return Ok(replica);
    }
    match replica.store_first_root().await {
        // A peer may be able to put the entry back.
        Ok(()) | Err(LogError::Halted(Halt::Damaged(_))) => drop(replica),
        Err(error) => return Err(error),
    }
    let replica = start(env, bucket, network, config).await?;
    read_on(&replica, |_| false).await.map(|_| replica)
}

/// Begins at the root, or without one at entry 1.
pub(crate) async fn start(
    env: &Env,
    bucket: Bucket,
    network: Arc<dyn Network>,
    config: LogConfig,
) -> Result<Replica, LogError> {
    let (root, first) = match read_root(&bucket, config.level).await {
        Ok(Some((root, _))) => (root, None),
        Ok(None) | Err(LogError::Halted(Halt::Damaged(_))) => {
            let entry = first_entry(env, &bucket, &config).await?;
            let catalog = Catalog::empty(entry.cluster).apply(&entry, config.level)?;
            (Arc::new(Root::unwritten(catalog)), Some(entry))
        }
        Err(error) => return Err(error),
    };
    check_cluster(&root, &config)?;
    Ok(Replica::new(env, bucket, network, config, root, first))
}

fn check_cluster(root: &Root, config: &LogConfig) -> Result<(), ReplayError> {
    let found = root.catalog.cluster();
    let other = config.cluster.filter(|&expected| expected != found);
    other.map_or(Ok(()), |expected| Err(SealError::WrongCluster { found, expected }.into()))
}

/// Reads to the tail, and has peers put back what is missing. Returns false if `is_too_long` has stopped it.
async fn read_on(replica: &Replica, is_too_long: impl Fn(&Replica) -> bool + Sync) -> Result<bool, LogError> {
    let mut asked_at = None;
    loop {
        let outcome = replay(replica, &is_too_long).await;
        if is_too_long(replica) {
            return Ok(false);
        }
        let (catalog, anchored) =
            (replica.chain.current(), replica.chain.copy_of(replica.chain.sequence()).is_some());
        let reached = Some((catalog.sequence(), anchored));
        match outcome {
            Ok(()) if anchored => {
                if let Some(bookmark) = &replica.config.bookmark {
                    bookmark.check(replica).await?;
                }
                return Ok(true);
            }
            Ok(()) if asked_at == reached => {
                let why = format!("it has a checkpoint of entry {}, but not that entry", catalog.sequence());
                return Err(Halt::WrongBucket(why).into());
            }
            Err(error) if asked_at == reached || !matches!(error, LogError::Halted(Halt::Damaged(_))) => {
                return Err(error);
            }
            outcome => {
                let lacking = if outcome.is_ok() { catalog.sequence() } else { catalog.sequence().next() };
                replica.network.identify(catalog.cluster(), replica.config.level);
                ask_for_entry(&*replica.network, &catalog, lacking).await;
                asked_at = reached;
            }
        }
    }
}

/// Reads on to the tail. The root's own entry matters only if none follows it, as the anchor.
async fn replay(replica: &Replica, is_too_long: impl Fn(&Replica) -> bool + Sync) -> Result<(), LogError> {
    let (bucket, start) = (&replica.bucket, replica.chain.current());
    let rest = async {
        let tail = read_entries(bucket, start.sequence().next(), WINDOW);
        let tail = tail.take_while(|_| std::future::ready(!is_too_long(replica)));
        tail.try_for_each(|entry| std::future::ready(replica.chain.accept(entry))).await?;
        Ok(replica.chain.sequence())
    };
    let (own, replayed) =
        futures::join!(read_own_entry(replica), replay_whole(bucket, start.sequence(), rest));
    own.and(replayed)
}

/// Takes the entry that a log stands at as its anchor, if the bucket has that intact and no later one is applied meanwhile.
pub(crate) async fn read_own_entry(replica: &Replica) -> Result<(), LogError> {
    let start = replica.chain.current();
    match read_entry(&replica.bucket, start.sequence()).await {
        Ok(Some(entry)) if entry.hash() == start.hash() => replica.chain.remember_first(entry),
        Err(error @ LogError::Unavailable(_)) => return Err(error),
        _ => {}
    }
    Ok(())
}

/// Reads entry 1, or founds the cluster.
async fn first_entry(env: &Env, bucket: &Bucket, config: &LogConfig) -> Result<Entry, LogError> {
    const FIRST: Sequence = Sequence(1);
    if let Some(entry) = read_entry(bucket, FIRST).await? {
        return Ok(entry);
    }
    if bucket.get(RESTORE_MARKER).await?.is_some() {
        return Err(unfinished_restore().into());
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
    for directory in [DIRECTORY].into_iter().chain(DATA_DIRECTORIES) {
        if let Some(stray) = bucket.list(directory, None).await?.first() {
            let remains = || Halt::WrongBucket(format!("it has {}, but no first entry", stray.key)).into();
            return read_entry(bucket, FIRST).await?.ok_or_else(remains);
        }
    }
    let cluster = ClusterId(u128::from(env.random()) << 64 | u128::from(env.random()));
    let entry = Entry::genesis(cluster, config.level, env.wall_nanos());
    match bucket.create(&entry_key(FIRST), entry.object.clone()).await? {
        Created::Won(_) => Ok(entry),
        Created::Lost(rival) => Ok(Entry::decode(rival.body)?),
    }
}
