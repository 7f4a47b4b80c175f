//! The catalog and every shard's manifest, which together say which objects must exist.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use windlass_base::{DatabaseId, Env, Sequence, ShardId, TableId};
use windlass_blob::pairing::{self, PairingError};
use windlass_blob::{Bucket, Listed, StoreError};
use windlass_catalog::records::CUTS;
use windlass_catalog::{
    Catalog, PartState, PastDeletes, Region, SUPPORTED_LEVEL, Shard, ShardRange, TableSchema,
};
use windlass_files::layout::{manifest_key, shard_directory};
use windlass_files::manifests::Manifests;
use windlass_files::volume::Volumes;
use windlass_files::{Damage, Error, Files, PATIENCE, entry_shown_by};
use windlass_log::landmark::Landmarks;
use windlass_log::stored::{read_entries, replay_whole};
use windlass_log::{Halt, LogError};
use windlass_manifest::{FileId, Inheritance, Manifest, Part};

use super::{Finding, Object, Rows, history, strays};

pub(super) const READS_AT_ONCE: usize = 16;

type Table = Arc<TableSchema>;
/// What a shard consists of: its own manifest, or until its first claim those of its parents.
type Contents = (Arc<Shard>, Result<Vec<Manifest>, Damage>);

pub(super) struct Census {
    pub env: Env,
    pub bucket: Bucket,
    pub landmarks: Landmarks,
    pub catalog: Catalog,
    pub catalog_fault: Option<String>,
    /// Whether the log has a hole or has lost its end, so that `catalog` does not say what the objects hold.
    pub is_behind: bool,
    /// Whether that is all that is wrong with the catalog, and no later entry is left.
    pub has_lost_end: bool,
    /// The newest entry under which a manifest was claimed, an order acknowledged, or a segment, a slot or a batch written.
    pub named: Sequence,
    /// From [`Self::heed_strays`].
    pub strays: Vec<(DatabaseId, Part)>,
    /// The segments that have been read and found intact, which a later check passes over.
    pub intact: Mutex<BTreeSet<String>>,
    /// Read only as far as they have been needed.
    pub past_deletes: tokio::sync::Mutex<PastDeletes>,
    was_tiered: bool,
    pub is_for_start: bool,
    /// As of the census's first catalog. `None` if that was damaged.
    tables: Option<BTreeMap<DatabaseId, Vec<Table>>>,
    tables_as_of: Sequence,
    contents: Vec<Contents>,
}

/// How much of the log a check reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Replay {
    Whole,
    /// Its findings then name no tables.
    FromCheckpoint,
}

impl Census {
    pub async fn take(env: &Env, bucket: &Bucket) -> Result<Self, Error> {
        Self::take_by(env, bucket, Replay::Whole).await
    }

    pub async fn take_by(env: &Env, bucket: &Bucket, replay: Replay) -> Result<Self, Error> {
        Self::take_as(env, bucket, replay, false).await
    }

    /// One in which a manifest that the store does not give at once counts as damaged. Nothing may be changed by it.
    pub async fn take_for_start(env: &Env, bucket: &Bucket) -> Result<Self, Error> {
        Self::take_as(env, bucket, Replay::Whole, true).await
    }

    async fn take_as(env: &Env, bucket: &Bucket, replay: Replay, is_for_start: bool) -> Result<Self, Error> {
        let near = if replay == Replay::FromCheckpoint { history::checkpointed(bucket).await? } else { None };
        let (catalog, catalog_fault, tables) = match near {
            Some(catalog) => (catalog, None, None),
            None => match windlass_log::audit(bucket).await {
                Ok(audit) => {
                    let mut tables = BTreeMap::<_, Vec<_>>::new();
                    let states = audit.whole.parts.into_iter().filter(|(part, _)| part.table.is_some());
                    for table in states.filter_map(|(_, state)| PartState::into_table(state)) {
                        tables.entry(table.database).or_default().push(table);
                    }
                    tables.values_mut().for_each(|tables| tables.sort_by_key(|it| it.id));
                    (audit.whole.catalog, None, Some(tables))
                }
                Err(LogError::Halted(Halt::Damaged(why))) => {
                    let root = history::checkpointed(bucket).await?;
                    (root.ok_or_else(|| LogError::from(Halt::Damaged(why.clone())))?, Some(why), None)
                }
                Err(error) => return Err(error.into()),
            },
        };
        let (env, bucket) = (env.clone(), bucket.clone());
        let (was_tiered, intact, contents) = (bucket.segments().are_tiered(), Mutex::default(), Vec::new());
        let mut census = Self {
            env,
            landmarks: Landmarks::new(&bucket, catalog.cluster()),
            bucket,
            tables_as_of: catalog.sequence(),
            catalog,
            catalog_fault,
            is_behind: false,
            has_lost_end: false,
            named: Sequence(0),
            strays: Vec::new(),
            intact,
            past_deletes: Default::default(),
            was_tiered,
            is_for_start,
            tables,
            contents,
        };
        census.refresh().await?;
        Ok(census)
    }

    /// Reads on to the catalog's tail, and then reads the manifests.
    pub async fn refresh(&mut self) -> Result<(), Error> {
        let mut entries = read_entries(&self.bucket, self.catalog.sequence().next(), READS_AT_ONCE).boxed();
        while let Some(entry) = entries.try_next().await? {
            let applied = self.catalog.apply(&entry, SUPPORTED_LEVEL);
            self.catalog = applied.map_err(|error| LogError::from(Halt::from(error)))?;
        }
        drop(entries);
        let end = self.catalog.sequence();
        self.is_behind = match replay_whole(&self.bucket, end, async { Ok(end) }).await {
            Err(LogError::Halted(Halt::Damaged(why))) => {
                self.catalog_fault.get_or_insert(why);
                true
            }
            whole => whole.map(|()| false)?,
        };
        let reads: Vec<_> = self.catalog.shards().map(|shard| self.read(shard.clone())).collect();
        self.contents = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await?;
        let shown = self.sound().map(|(shard, manifest)| entry_shown_by(&self.catalog, shard, manifest));
        self.named = shown.max().unwrap_or_default();
        // A slot that cannot be had is a finding of its own.
        let cut = windlass_stream::newest_stamp(&self.bucket, self.catalog.cluster()).await.ok().flatten();
        let cut = cut.max(self.files().newest_in_wals().await?).max(self.files().last_order().await?);
        self.named = cut.map_or(self.named, |(stamp, _)| stamp.max(self.named));
        if self.files().of_unborn_database(&self.catalog).await?.is_some() {
            self.named = self.named.max(end.next());
        }
        self.check_end().await
    }

    /// Also asks the newest `bytes` of the segments whose manifests are damaged whether the log has lost its end.
    pub async fn heed_strays(&mut self, bytes: u64) -> Result<(), Error> {
        let end = self.catalog.sequence();
        if self.tables_as_of != end || self.catalog_fault.is_some() && !self.has_lost_end {
            return Ok(());
        }
        self.strays = strays::find(self, bytes).await?;
        self.named =
            strays::newest_tenure(self).await?.map_or(self.named, |(entry, _)| entry.max(self.named));
        if !self.strays.is_empty() {
            self.named = self.named.max(end.next());
        }
        self.check_end().await
    }

    async fn check_end(&mut self) -> Result<(), Error> {
        // The log may have grown since it was read.
        if self.named > self.catalog.sequence() && history::entry(&self.bucket, self.named).await?.is_none() {
            self.has_lost_end |= self.catalog_fault.is_none();
            self.catalog_fault.get_or_insert(format!(
                "the log lacks entry {}, which a manifest, a slot or a landmark names",
                self.named
            ));
            self.is_behind = true;
        }
        Ok(())
    }

    /// Fails if segments have begun to leave the main bucket, since those that were not found may only have moved.
    pub async fn check_pairing(&self) -> Result<(), Error> {
        let why = match pairing::attach(&self.bucket).await {
            Err(PairingError::Store(error)) => return Err(error.into()),
            Err(PairingError::Mismatch(why)) => why,
            Ok(()) if self.bucket.segments().are_tiered() == self.was_tiered => return Ok(()),
            Ok(()) => "the cluster has just begun to use its segment store; run this again".into(),
        };
        Err(StoreError::Unavailable(why).into())
    }

    async fn read(&self, shard: Arc<Shard>) -> Result<Contents, Error> {
        let (mut inheritance, mut found) =
            (Inheritance::new(shard.id, &shard.order, shard.range), Vec::new());
        let bucket =
            &if self.is_for_start { self.bucket.with_patience(PATIENCE) } else { self.bucket.clone() };
        let manifests = Manifests { bucket, ..self.manifests(shard.database) };
        for &id in [shard.id].iter().chain(shard.ancestors.iter().rev()) {
            if !inheritance.wants(id) {
                continue;
            }
            let read = match self.is_for_start {
                true => manifests.read_newest(id, &self.catalog).await,
                false => manifests.read_trusted(id, &self.catalog).await,
            };
            let stored = match read {
                Err(Error::Damage(damage)) => return Ok((shard, Err(damage))),
                Err(error) if self.is_for_start => {
                    let damage = Damage::unreadable(manifest_key(shard.database, id), error);
                    return Ok((shard, Err(damage)));
                }
                read => read?,
            };
            found.extend(stored.map(|stored| stored.manifest).filter(|manifest| inheritance.offer(manifest)));
        }
        Ok((shard, Ok(found)))
    }

    pub fn files(&self) -> Files<'_> {
        Files { env: &self.env, bucket: &self.bucket, cluster: self.catalog.cluster() }
    }

    /// What the store has in a shard's folder, without the segments that are only kept for the past.
    pub async fn stored_by(&self, database: DatabaseId, writer: ShardId) -> Result<Vec<Listed>, StoreError> {
        let mut listed = self.bucket.segments().list(&shard_directory(database, writer)).await?;
        if self.catalog.committed_level() >= CUTS.level() {
            let marked = self.files().past().marked(database, Some(writer)).await?;
            listed.retain(|it| !marked.contains(&it.key));
        }
        Ok(listed)
    }

    /// Whether a database has borrowed a segment, and its lender's folder has that.
    pub async fn has_lent(&self, database: DatabaseId, file: FileId) -> Result<bool, StoreError> {
        Ok(file.lender.is_some()
            && self.bucket.segments().get_range(&file.key(database), 0..1).await?.is_some())
    }

    pub fn manifests(&self, database: DatabaseId) -> Manifests<'_> {
        Manifests { bucket: &self.bucket, cluster: self.catalog.cluster(), database }
    }

    pub fn volumes(&self, database: DatabaseId) -> Volumes<'_> {
        Volumes {
            time: windlass_scan::TimeRange::ALL,
            bucket: &self.bucket,
            cluster: self.catalog.cluster(),
            database,
        }
    }

    /// Each manifest that could be read, with the shard that depends on it.
    pub fn sound(&self) -> impl Iterator<Item = (&Arc<Shard>, &Manifest)> {
        self.contents
            .iter()
            .flat_map(|(shard, manifests)| manifests.iter().flatten().map(move |it| (shard, it)))
    }

    /// Whether a shard has a manifest of its own, which could be read.
    pub fn has_own_manifest(&self, shard: ShardId) -> bool {
        let at = self.contents.binary_search_by_key(&shard, |(it, _)| it.id);
        at.is_ok_and(|at| self.contents[at].1.iter().flatten().any(|manifest| manifest.shard == shard))
    }

    /// The shards of which it is not known what they consist of.
    pub fn unknown(&self) -> impl Iterator<Item = (&Arc<Shard>, &Damage)> {
        self.contents.iter().filter_map(|(shard, manifests)| Some((shard, manifests.as_ref().err()?)))
    }

    pub fn lost_manifests(&self) -> Vec<Finding> {
        let finding = |(shard, damage): (&Arc<Shard>, &Damage)| Finding {
            damage: damage.clone(),
            holds: Vec::from_iter(self.rows_of(shard.id)),
            object: Object::Manifest(shard.id),
        };
        self.unknown().map(finding).collect()
    }

    /// All that a shard may hold.
    pub fn rows_of(&self, shard: ShardId) -> Option<Rows> {
        let shard = self.catalog.shard(shard)?;
        self.rows_in(shard.database, &shard.region())
    }

    pub fn rows_in(&self, database: DatabaseId, region: &Region) -> Option<Rows> {
        self.rows(database, |table| region.places(table).is_some(), None)
    }

    /// The series that may lie in a range, which may be of an order that the catalog has forgotten.
    pub fn region(&self, database: DatabaseId, range: ShardRange) -> Region {
        self.catalog.region(database, range).unwrap_or(Region::ALL)
    }

    pub fn schema(&self, database: DatabaseId, table: TableId) -> Option<&TableSchema> {
        let tables = self.tables.as_ref()?.get(&database)?;
        Some(&tables[tables.binary_search_by_key(&table, |it| it.id).ok()?])
    }

    /// `None` if they are not known, as for a database that is newer than the census.
    pub fn tables_of(&self, database: DatabaseId) -> Option<&[Table]> {
        let tables = self.tables.as_ref()?.get(&database)?;
        (tables.len() >= self.catalog.database(database)?.table_count as usize).then_some(tables)
    }
}
