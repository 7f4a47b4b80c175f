//! Putting together what a database held below some entry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{DatabaseId, Sequence, ShardId, StreamId, StreamPosition, TableId};
use windlass_catalog::{Catalog, Places as Series, Region, Shard};
use windlass_cuts::{PastError, Piece};
use windlass_manifest::{Inheritance, Manifest, Part};
use windlass_scan::TimeRange;
use windlass_segment::Keep;
use windlass_stream::within;

use super::logged::{Logged, Spool};
use crate::erase::erasures;
use crate::layout::manifest_key;
use crate::owner::Owner;
use crate::stream::Places;
use crate::volume::{Met, Volumes};
use crate::{Error, Files, compact};

const READS_AT_ONCE: usize = 32;

impl Files<'_> {
    /// A shard's manifest at the cut with which `catalog` ends, as an owner would have claimed it then.
    pub async fn manifest_at(self, catalog: &Catalog, shard: &Shard) -> Result<Manifest, PastError> {
        self.manifest_below(catalog, shard, catalog.sequence()).await
    }

    /// `catalog` ends with the entry `below`, or just before it.
    pub(super) async fn manifest_below(
        self,
        catalog: &Catalog,
        shard: &Shard,
        below: Sequence,
    ) -> Result<Manifest, PastError> {
        let mut manifest = match self.version_below(catalog, shard.database, shard.id, below).await? {
            Some(own) => own,
            None if shard.ancestors.is_empty() => Manifest::empty(shard.id),
            None => Box::pin(self.inherited_below(catalog, shard, below)).await?,
        };
        // Claims and seals change no rows, so no version is kept for them.
        (manifest.sealed, manifest.claimed) = (false, manifest.claimed.min(Some(shard.epoch)));
        manifest.set_range(shard);
        Ok(manifest)
    }

    /// As a first claim would put it together.
    async fn inherited_below(
        self,
        catalog: &Catalog,
        shard: &Shard,
        below: Sequence,
    ) -> Result<Manifest, PastError> {
        let (mut inheritance, mut has_any) = (Inheritance::new(shard.id, &shard.order, shard.range), false);
        for &ancestor in shard.ancestors.iter().rev() {
            if inheritance.wants(ancestor)
                && let Some(manifest) = self.version_below(catalog, shard.database, ancestor, below).await?
            {
                inheritance.offer(&manifest);
                has_any = true;
            }
        }
        let uncovered =
            || PastError::lost(&manifest_key(shard.database, shard.id), "its parents do not cover it");
        if has_any { inheritance.finish().ok_or_else(uncovered) } else { Ok(Manifest::empty(shard.id)) }
    }

    /// `None` unless the shard has ever been claimed.
    async fn version_below(
        self,
        catalog: &Catalog,
        database: DatabaseId,
        shard: ShardId,
        below: Sequence,
    ) -> Result<Option<Manifest>, PastError> {
        let lost = |why: &dyn ToString| PastError::lost(&manifest_key(database, shard), why.to_string());
        let Some(object) = self.past().manifest_at(database, shard, below).await? else {
            return if catalog.manifested().contains(shard) { Err(lost(&"it is missing")) } else { Ok(None) };
        };
        let manifest = match Manifest::decode(self.cluster, shard, &object) {
            Ok(manifest) => manifest,
            Err(why) => {
                let version = self.past().version_at(database, shard, below).await?;
                return Err(version.map_or_else(|| lost(&why), |key| PastError::lost(&key, &why)));
            }
        };
        let is_too_new = manifest.parts.iter().any(|part| part.newest_stamp() >= below);
        if is_too_new || manifest.is_outdated(catalog, database) {
            return Err(lost(&format!("its version from before entry {below} is missing")));
        }
        let is_copy = manifest.sealed && manifest.counter <= 1;
        if is_copy && catalog.shard(shard).is_some() && catalog.manifested().contains(shard) {
            return Err(lost(&"it was lost, and a repair has put an empty one in its place"));
        }
        // One that ended unclaimed has only a copy of its parent's.
        Ok(Some(manifest).filter(|_| !is_copy))
    }

    /// The key of every segment and volume that a manifest of `database` needs.
    pub async fn keys_of(self, database: DatabaseId, manifest: &Manifest) -> Result<BTreeSet<String>, Error> {
        self.keys_of_parts(database, manifest.parts.clone()).await
    }

    pub(super) async fn keys_of_parts(
        self,
        database: DatabaseId,
        parts: Vec<Part>,
    ) -> Result<BTreeSet<String>, Error> {
        let (mut keys, mut unreadable) = (BTreeSet::new(), None);
        let mut visit = |part: Part, met| match met {
            Met::Unreadable => unreadable = Some(part.file().key(database)),
            Met::Segment | Met::Opened => _ = keys.insert(part.file().key(database)),
        };
        Volumes { bucket: self.bucket, cluster: self.cluster, database, time: TimeRange::ALL }
            .walk(parts, &mut visit)
            .await?;
        unreadable
            .map_or(Ok(keys), |key| Err(PastError::lost(&key, "the volume is missing or damaged").into()))
    }
}

/// One database, or one table of it, below an entry.
pub(super) struct State<'a> {
    pub owner: &'a Owner,
    /// It ends with that entry, or just before it.
    pub catalog: &'a Catalog,
    pub database: DatabaseId,
    pub table: Option<TableId>,
    pub below: Sequence,
}

impl State<'_> {
    /// Its parts, as one shard would list them. They hold only if a later catalog still keeps that state.
    pub async fn parts(&self) -> Result<Vec<Part>, Error> {
        self.owner.while_member(Box::pin(self.gather())).await?
    }

    async fn gather(&self) -> Result<Vec<Part>, Error> {
        let found = self.catalog.database(self.database).ok_or(PastError::Gone)?;
        let shards = self.table.map_or(found.shards(), |table| found.shards_of_table(table));
        let reads =
            shards.iter().map(|shard| self.owner.files().manifest_below(self.catalog, shard, self.below));
        let manifests: Vec<_> =
            stream::iter(Vec::from_iter(reads)).buffered(READS_AT_ONCE).try_collect().await?;
        let lineage = shards.iter().flat_map(|it| it.ancestors.iter().copied().chain([it.id])).collect();
        super::witness::check(self.owner, self.database, lineage, self.below).await?;
        let mut places = Vec::new();
        for (shard, manifest) in shards.iter().zip(&manifests) {
            // Only a takeover reads the WAL of an old release.
            let route =
                self.catalog.route(shard).filter(|_| manifest.logs.is_empty()).ok_or(PastError::Gone)?;
            let mut own = Places::from_manifest(shard.range, manifest);
            own.skip_trimmed(self.catalog, route);
            places.push((&**shard, own));
        }
        let mut manifests = manifests.into_iter();
        let whole = manifests.next().and_then(|first| manifests.try_fold(first, Manifest::union));
        let mut parts = self.replay(&places, whole.expect("the shards of a table adjoin").parts).await?;
        parts.retain(|part| self.table.is_none_or(|table| part.summary.tables.contains(&table)));
        Ok(parts)
    }

    /// Adds segments for the rows from the shards' places on. Each stream is read once for all of them.
    async fn replay(&self, places: &[(&Shard, Places)], parts: Vec<Part>) -> Result<Vec<Part>, Error> {
        let Self { owner, catalog, database, table: only, below } = *self;
        let engine =
            owner.engine.erasing(erasures(catalog, database, i64::MIN)).writing(compact::format(catalog));
        let keep: Keep = Arc::new(move |table| only.is_none_or(|only| only == table).then_some(Series::ALL));
        let mut spool = Spool::after(parts, owner, database, (engine, keep));
        for (stream, from) in self.first_slots(places) {
            let mut logged = Logged::open(owner, catalog, (database, stream, from), below).await?;
            while let Some(pieces) = logged.next().await? {
                for piece @ Piece { slot, stamp, range, .. } in &pieces {
                    let at = StreamPosition { stream, slot: *slot };
                    for (shard, own) in places {
                        let behind =
                            own.applied().iter().filter(|(of, place)| *place <= at && of.overlaps(range));
                        for &(of, _) in behind {
                            let rows = logged.rows_of(piece)?;
                            let rows = if of.covers(range) {
                                rows
                            } else {
                                &within(rows, &Region::new(&shard.order, of))
                            };
                            spool.add(*stamp, &own.unflushed(at, rows)).await?;
                        }
                    }
                    tokio::task::yield_now().await;
                }
            }
        }
        spool.finish().await
    }

    /// For each stream that may hold unflushed rows, the first slot that may.
    fn first_slots(&self, places: &[(&Shard, Places)]) -> BTreeMap<StreamId, u64> {
        let mut firsts = BTreeMap::new();
        for (route, least) in
            places.iter().filter_map(|(it, own)| Some((self.catalog.route(it)?, own.least())))
        {
            let streams = route.earlier.iter().map(|leg| leg.0).chain([route.stream]);
            for stream in streams.filter(|&it| it >= least.stream).filter_map(|it| self.catalog.stream(it)) {
                let slot = if stream.id == least.stream { least.slot } else { stream.floor };
                firsts.entry(stream.id).and_modify(|first| *first = slot.min(*first)).or_insert(slot);
            }
        }
        firsts
    }
}
