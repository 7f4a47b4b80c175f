//! One state of the source, from which any number of forks can begin.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use windlass_backup::{Backup, BackupArgs, Outline};
use windlass_base::{Env, Level, Sequence};
use windlass_blob::{Bucket, Created, RESTORE_MARKER, RESTORED_KEY};
use windlass_catalog::{Author, Catalog, Entry, SUPPORTED_LEVEL};
use windlass_files::is_unborn;
use windlass_files::layout::{FileId, database_of, manifest_key};
use windlass_log::stored::{ROOT_KEY, entry_key, read_entries, read_root};

use crate::{Folder, Lineage, Origin, loans};

const REQUESTS_AT_ONCE: usize = 16;
/// A fork's bucket counts as restored. The name of that restore is this and a random number.
const NAME: &str = "fork-";
const LOG: &str = "catalog/log/";
/// It would say that the source's nodes run on the fork.
const HEARTBEAT: &str = "cluster/heartbeat";

pub struct Seed {
    /// It has all that was acknowledged before this.
    pub as_of: SystemTime,
    origin: Origin,
    lineage: Lineage,
    copied: Backup,
    loans: BTreeMap<String, u64>,
    /// The source's.
    catalog: Catalog,
    /// The entry that follows it in a fork.
    parting: Entry,
}

impl Seed {
    /// The place of `args` must be empty, and holds the copy for as long as the result is used. The source has
    /// these `addresses` besides those that its catalog knows.
    pub async fn take(args: &BackupArgs, mut addresses: Vec<String>) -> Result<Self> {
        let (env, as_of) = (Env::system(), SystemTime::now());
        let Outline { copied, listed: mut loans } = windlass_backup::outline(args).await?;
        let catalog = catalog_in(&env, &copied).await?;
        let keys = BTreeSet::from_iter(copied.keys());
        loans.retain(|key, _| !is_later(&catalog, &keys, key));
        let author = Author { nonce: env.random(), wall_time: env.wall_nanos(), ..Author::default() };
        let parting = catalog.forked(author).map_err(|why| anyhow!("the catalog cannot be forked: {why}"))?;
        let origin = Origin::new(args.store.clone(), args.segment_store.store());
        addresses.extend(addresses_in(&catalog));
        let lineage = Lineage { entry: catalog.sequence().0, hash: catalog.hash(), addresses };
        Ok(Self { as_of, origin, lineage, copied, loans, catalog, parting })
    }

    pub fn level(&self) -> Level {
        self.catalog.committed_level()
    }

    /// The releases that the source's members run.
    pub fn versions(&self) -> BTreeSet<&str> {
        self.catalog.members().map(|it| &*it.version).collect()
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// How many bytes stay at the source.
    pub fn lent_bytes(&self) -> u64 {
        self.loans.values().sum()
    }

    /// Writes what a fork's store needs to start.
    pub fn lend_to(&self, folder: &Folder) -> Result<()> {
        folder.set_lineage(&self.lineage)?;
        folder.set_origin(&self.origin)?;
        loans::write(folder, &self.loans)
    }

    /// Fills the bucket of that store, which must be new. No node starts on it before it has forgotten the source's.
    pub async fn plant(&self, bucket: &Bucket) -> Result<()> {
        ensure!(!bucket.has_any(LOG).await?, "the fork's store is not empty");
        let name = format!("{NAME}{:016x}", Env::system().random());
        let marked = bucket.create(RESTORE_MARKER, name.clone().into()).await?;
        ensure!(matches!(marked, Created::Won(_)), "the fork's store is in use");
        let put = async |key| anyhow::Ok(bucket.put(key, self.copied.read(key).await?).await?);
        let keys = stream::iter(self.copied.keys().filter(|&key| key != HEARTBEAT));
        keys.map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, put).await?;
        bucket.put(&entry_key(self.parting.sequence), self.parting.object.clone()).await?;
        bucket.put(RESTORED_KEY, name.into()).await?;
        Ok(bucket.delete(RESTORE_MARKER).await?)
    }
}

/// The URLs and the peer addresses of the members, and of the standbys' nodes.
fn addresses_in(catalog: &Catalog) -> Vec<String> {
    let members = catalog.members().map(|it| [it.url.clone(), it.peer_address.clone()]);
    let others = catalog.standbys().flat_map(|it| it.nodes).map(|it| [it.info.url, it.info.peer_address]);
    members.chain(others).flatten().collect()
}

async fn catalog_in(env: &Env, copied: &Backup) -> Result<Catalog> {
    let bucket = Bucket::in_memory(env);
    for key in copied.keys().filter(|&key| key.starts_with(LOG) || key == ROOT_KEY) {
        bucket.put(key, copied.read(key).await?).await?;
    }
    let mut catalog = read_root(&bucket, SUPPORTED_LEVEL).await?.map(|it| Catalog::clone(&it.0.catalog));
    let first = catalog.as_ref().map_or(Sequence(1), |it| it.sequence().next());
    let mut entries = read_entries(&bucket, first, REQUESTS_AT_ONCE).boxed();
    while let Some(entry) = entries.try_next().await? {
        let before = catalog.unwrap_or_else(|| Catalog::empty(entry.cluster));
        catalog = Some(before.apply(&entry, SUPPORTED_LEVEL)?);
    }
    catalog.context("the bucket holds no cluster")
}

/// Whether a segment was written after the state that was `copied`. It would pass for a sign that something is lost.
fn is_later(catalog: &Catalog, copied: &BTreeSet<&str>, key: &str) -> bool {
    database_of(key).zip(FileId::parse(key)).is_some_and(|(database, file)| {
        file.epoch.0 > catalog.sequence().0
            || is_unborn(catalog, database)
            || catalog.shard(file.shard).is_some() && !copied.contains(&*manifest_key(database, file.shard))
    })
}
