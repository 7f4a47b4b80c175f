//! Copying a bucket to a folder and back.
//!
//! A backup is `objects/KEY` for each key and, written last, `index`: a line of checksum and key for each.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::Env;
use windlass_blob::s3::{S3, S3Args};
use windlass_blob::{Bucket, Created, Listed, StoreError};
use xxhash_rust::xxh3::xxh3_128;

use crate::group::storage::blocking;
use crate::snapshot;

/// Objects in flight, each whole in memory.
const CONCURRENT_COPIES: usize = 8;

/// How long one endpoint is asked for a snapshot before the next is.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(3);

/// The two ends of a backup or a restore.
#[derive(Clone)]
pub struct BackupArgs {
    pub folder: PathBuf,
    pub store: S3Args,
}

/// What a backup or restore moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Copied {
    pub objects: usize,
    pub bytes: u64,
}

fn connect(args: &S3Args) -> Result<Bucket, StoreError> {
    Ok(Bucket::new(&Env::system(), Arc::new(S3::new(args)?)))
}

fn file_of(folder: &Path, key: &str) -> anyhow::Result<PathBuf> {
    let plain = Path::new(key).components().all(|part| matches!(part, Component::Normal(_)));
    ensure!(plain && !key.contains('\n'), "{key:?} cannot be the name of a file");
    Ok(folder.join("objects").join(key))
}

/// The objects under `root`, but for those that a starting node leaves when it tests the store. It does so
/// even in an emptied bucket that it then refuses, which must still count as empty.
async fn contents(bucket: &Bucket, root: &str) -> Result<Vec<Listed>, StoreError> {
    let mut listed = bucket.list(root, None).await?;
    listed.retain(|it| !it.key[root.len()..].starts_with("cluster/trial-"));
    Ok(listed)
}

/// The bucket to read and, if it is a `windlass store`, the name of a fresh snapshot in it.
async fn open_source(args: &S3Args) -> anyhow::Result<(Bucket, Option<String>)> {
    let mut failure = None;
    for endpoint in &args.endpoints {
        // A snapshot is known only to the process that took it.
        let bucket = connect(&S3Args { endpoints: vec![endpoint.clone()], ..args.clone() })?;
        match bucket.with_patience(SNAPSHOT_PATIENCE).get(snapshot::TAKE).await {
            Ok(name) => {
                return Ok((
                    bucket,
                    name.map(|it| format!("{}{}", snapshot::FOLDER, it.body.escape_ascii())),
                ));
            }
            Err(error) => failure = Some(error),
        }
    }
    Err(failure.context("--store names no endpoint")?.into())
}

/// Copies the bucket, as it was at one instant, into a new or empty folder. The cluster may be running if
/// the bucket is a `windlass store`. Any other must stay unchanged during the copy, which is checked.
pub async fn backup(args: &BackupArgs) -> anyhow::Result<Copied> {
    let folder = &args.folder;
    fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    ensure!(fs::read_dir(folder)?.next().is_none(), "{} is not empty", folder.display());
    let (bucket, snapshot) = open_source(&args.store).await?;
    let root = snapshot.as_ref().map_or(String::new(), |name| format!("{name}/"));
    let listed = contents(&bucket, &root).await?;
    let changed = "the bucket changed during the backup; stop the database nodes first";
    let save = async |listed: &Listed| {
        let (key, object) = (&listed.key[root.len()..], bucket.get(&listed.key).await?.context(changed)?);
        let (path, line) = (file_of(folder, key)?, format!("{:032x} {key}\n", xxh3_128(&object.body)));
        let write = move || {
            fs::create_dir_all(path.parent().expect("in a folder"))
                .and_then(|()| fs::write(&path, object.body))
        };
        blocking(write).await.with_context(|| format!("cannot write {key} in {}", folder.display()))?;
        anyhow::Ok((line, object.version))
    };
    let saved: Vec<_> = stream::iter(&listed).map(save).buffered(CONCURRENT_COPIES).try_collect().await?;
    if let Some(name) = snapshot {
        bucket.delete(&name).await?;
    } else {
        let unchanged = async |(listed, (_, version)): (&Listed, &(String, _))| {
            ensure!(bucket.get(&listed.key).await?.is_some_and(|now| now.version == *version), changed);
            Ok(())
        };
        stream::iter(listed.iter().zip(&saved))
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_COPIES, unchanged)
            .await?;
        ensure!(contents(&bucket, "").await? == listed, changed);
    }
    // The index says that the backup is whole, so everything else is synced first.
    let sync = || rustix::fs::syncfs(File::open(folder)?).map_err(std::io::Error::from);
    fs::write(folder.join("index.new"), saved.into_iter().map(|(line, _)| line).collect::<String>())?;
    sync().and_then(|()| fs::rename(folder.join("index.new"), folder.join("index"))).and_then(|()| sync())?;
    Ok(Copied { objects: listed.len(), bytes: listed.iter().map(|it| it.size).sum() })
}

/// Puts a backup into an empty bucket. If it is interrupted, running it again finishes the job.
pub async fn restore(args: &BackupArgs) -> anyhow::Result<Copied> {
    let folder = &args.folder;
    let index = fs::read_to_string(folder.join("index"))
        .with_context(|| format!("{} is not a finished backup", folder.display()))?;
    let lines: Option<Vec<(&str, &str)>> = index.lines().map(|line| line.split_once(' ')).collect();
    let lines = lines.context("the backup's index is damaged")?;
    let bucket = connect(&args.store)?;
    let keys: BTreeSet<&str> = lines.iter().map(|(_, key)| *key).collect();
    if let Some(stranger) = contents(&bucket, "").await?.iter().find(|it| !keys.contains(it.key.as_str())) {
        bail!("the bucket is not empty: it holds {}", stranger.key);
    }
    let load = async |&(sum, key): &(&str, &str)| {
        let path = file_of(folder, key)?;
        let body = Bytes::from(
            blocking(move || fs::read(path)).await.with_context(|| format!("cannot read {key}"))?,
        );
        ensure!(format!("{:032x}", xxh3_128(&body)) == sum, "{key} is damaged in the backup");
        let size = body.len() as u64;
        ensure!(
            matches!(bucket.create(key, body).await?, Created::Won(_)),
            "the bucket is not empty: it holds another {key}"
        );
        Ok(size)
    };
    // The catalog goes last, so that a node which is started too early does not find a cluster with data missing.
    let (catalog, data): (Vec<_>, Vec<_>) = lines.iter().partition(|(_, key)| key.starts_with("catalog/"));
    let mut bytes = 0;
    for stage in [data, catalog] {
        let sizes: Vec<u64> =
            stream::iter(stage).map(&load).buffer_unordered(CONCURRENT_COPIES).try_collect().await?;
        bytes += sizes.iter().sum::<u64>();
    }
    Ok(Copied { objects: lines.len(), bytes })
}
