//! How the commands that need no node find the bucket, and the segment store if there is one.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use windlass_base::{ClusterId, Env, Level, Sequence};
use windlass_blob::Bucket;
use windlass_blob::s3::{S3, S3Args, SegmentStoreArgs};
use windlass_catalog::SUPPORTED_LEVEL;
use windlass_fork::Folder;
use windlass_local::{Cluster, Process, Role};
use windlass_log::stored::{read_entries, read_root};
use windlass_standby::Head;

use crate::up::fork::Source;
use crate::which_cluster::WhichCluster;

const ENTRIES_AT_ONCE: usize = 32;

#[derive(clap::Args)]
#[command(mut_arg("store", |store| store.required(false)))]
pub struct WhichBucket {
    #[command(flatten)]
    pub local: WhichCluster,
    #[command(flatten)]
    store: S3Args,
}

#[derive(clap::Args)]
pub struct WhichBuckets {
    #[command(flatten)]
    pub main: WhichBucket,
    #[command(flatten)]
    segments: SegmentStoreArgs,
}

impl WhichBucket {
    pub fn store(&self) -> Result<S3Args> {
        if !self.store.endpoints.is_empty() {
            let is_its_store =
                |_: &_| local_store(&self.local.dir).is_ok_and(|it| is_same_bucket(&it, &self.store));
            return self.local.beside("store", is_its_store).map(|_| self.store.clone());
        }
        // The bucket of a local cluster would not follow these.
        match ["store-bucket", "store-region", "store-ca"].into_iter().find(|it| self.local.is_given(it)) {
            Some(flag) => bail!("--{flag}, given as a flag or a variable, needs --store"),
            None => self.local.check_exported_url().and_then(|()| local_store(&self.local.dir)),
        }
    }

    pub fn connect(&self) -> Result<Bucket> {
        Ok(Bucket::new(&Env::system(), Arc::new(S3::new(&self.store()?)?)))
    }
}

impl WhichBuckets {
    pub fn segment_store(&self) -> Result<SegmentStoreArgs> {
        if !self.main.store.endpoints.is_empty() {
            return Ok(self.segments.clone());
        }
        let dir = &self.main.local.dir;
        if self.segments.store().is_some() {
            // A cluster's nodes may have got theirs from the same variable, but a fork has none.
            self.main.local.beside("segment_store", |_| !Folder::of(dir).is_begun())?;
            return Ok(self.segments.clone());
        }
        ensure!(self.segments.segment_store_bucket.is_none(), "--segment-store-bucket needs --segment-store");
        local_segment_store(dir)
    }

    pub fn for_fork(&self) -> Result<Source> {
        let (store, segment_store) = (self.main.store()?, self.segment_store()?);
        let local =
            self.main.store.endpoints.is_empty().then(|| Cluster::read(&self.main.local.dir)).transpose()?;
        Ok(Source { store, segment_store, local })
    }

    /// The segment store is not reached until [`windlass_blob::pairing::attach`] has been called.
    pub fn connect(&self) -> Result<Bucket> {
        Ok(self.segment_store()?.beside(&Env::system(), &self.main.store()?)?)
    }
}

pub fn is_same_bucket(one: &S3Args, other: &S3Args) -> bool {
    one.bucket == other.bucket && one.endpoints.iter().any(|url| other.endpoints.contains(url))
}

fn local_node(dir: &Path) -> Result<Process> {
    let cluster = Cluster::read(dir).context("give --store and its keys, or the --dir of a local cluster")?;
    cluster.with_role(Role::Node).next().cloned().context("the local cluster has no node")
}

/// The store that a local cluster's nodes are given.
pub fn local_store(dir: &Path) -> Result<S3Args> {
    let node = local_node(dir)?;
    let flag = |name| node.flag(name).with_context(|| format!("{} has no {name}", node.name));
    let key = |name| node.env.get(name).with_context(|| format!("{} has no {name}", node.name));
    let endpoints = flag("--store")?.split(',').map(String::from).collect();
    let store = S3Args::new(endpoints, key("WINDLASS_STORE_ACCESS_KEY")?, key("WINDLASS_STORE_SECRET_KEY")?);
    Ok(S3Args { bucket: flag("--store-bucket")?.into(), ..store })
}

/// The segment store that they are given.
pub fn local_segment_store(dir: &Path) -> Result<SegmentStoreArgs> {
    let node = local_node(dir)?;
    let setting = |flag: &str, variable: &str| {
        let given = node.argv.iter().find_map(|word| match word.strip_prefix(flag)? {
            "" => node.flag(flag).or(Some("")),
            rest => rest.strip_prefix('='),
        });
        given.map(String::from).or_else(|| node.env.get(variable).cloned())
    };
    Ok(SegmentStoreArgs::of_process(setting))
}

/// A standby's bucket is not laid out as a cluster's until it takes over.
pub async fn refuse_standby(bucket: &Bucket) -> Result<()> {
    let is_standby = Head::is_standby(bucket).await?;
    ensure!(!is_standby, "this is the bucket of a standby site; run the command at its primary");
    Ok(())
}

/// The cluster in the bucket and its committed level, if there is one.
pub async fn cluster_in(bucket: &Bucket) -> Result<Option<(ClusterId, Level)>> {
    let root = read_root(bucket, SUPPORTED_LEVEL).await?;
    let from = root.as_ref().map_or(Sequence(1), |(root, _)| Sequence(root.catalog.sequence().0 + 1));
    let checkpointed = root.map(|(root, _)| (root.catalog.cluster(), root.catalog.committed_level()));
    let entries = read_entries(bucket, from, ENTRIES_AT_ONCE);
    Ok(entries.try_fold(checkpointed, async |_, entry| Ok(Some((entry.cluster, entry.level)))).await?)
}
