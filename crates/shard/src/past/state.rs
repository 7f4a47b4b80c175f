//! Putting together what a database held below some entry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use windlass_base::{DatabaseId, Epoch, Sequence, ShardId, StreamId, StreamPosition, TableId, obeys};
use windlass_catalog::{Catalog, Places as Series, Region, Shard, ShardRange};
use windlass_cuts::{PastError, Piece, Rows};
use windlass_manifest::{Inheritance, Manifest, Part, Rank};
use windlass_scan::TimeRange;
use windlass_segment::{Keep, Memtable};
use windlass_stream::{Setback, Want, within};

use super::lists;
use crate::erase::erasures;
use crate::layout::manifest_key;
use crate::owner::Owner;
use crate::stream::{Places, STREAMED};
use crate::volume::{Met, Volumes};
use crate::{Error, Files, compact};

const READS_AT_ONCE: usize = 32;
const RETRY_PAUSE: Duration = Duration::from_millis(20);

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
        let manifest = Manifest::decode(self.cluster, shard, &object).map_err(|why| lost(&why))?;
        let is_too_new = manifest.parts.iter().any(|part| part.newest_stamp() >= below);
        if is_too_new || manifest.is_outdated(catalog, database) {
            return Err(lost(&format!("its version from before entry {below} is missing")));
        }
        // One that ended unclaimed has only a copy of its parent's.
        Ok(Some(manifest).filter(|it| !it.sealed || it.counter > 1))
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
        let found = self.catalog.database(self.database).ok_or(PastError::Gone)?;
        let shards = self.table.map_or(found.shards(), |table| found.shards_of_table(table));
        let reads =
            shards.iter().map(|shard| self.owner.files().manifest_below(self.catalog, shard, self.below));
        let manifests: Vec<_> =
            stream::iter(Vec::from_iter(reads)).buffered(READS_AT_ONCE).try_collect().await?;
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
        let mut parts = whole.expect("the shards of a table adjoin").parts;
        self.replay(&places, &mut parts).await?;
        parts.retain(|part| self.table.is_none_or(|table| part.summary.tables.contains(&table)));
        Ok(parts)
    }

    /// Adds segments for the rows from the shards' places on. Each stream is read once for all of them.
    async fn replay(&self, places: &[(&Shard, Places)], parts: &mut Vec<Part>) -> Result<(), Error> {
        let mut memtable = Memtable::default();
        for (stream, mut from) in self.first_slots(places) {
            let end = self.owner.streams.settled_past(stream).await.unwrap_or(u64::MAX);
            while from < end {
                let Rows { through, stamp, pieces } = self.rows(stream, from).await?;
                let is_in =
                    |stamp| stamp < self.below || !obeys("A cut has no slot that is stamped after it");
                for Piece { slot, stamp, range, rows } in pieces.iter().take_while(|it| is_in(it.stamp)) {
                    let at = StreamPosition { stream, slot: *slot };
                    for (shard, own) in places {
                        let behind =
                            own.applied().iter().filter(|(of, place)| *place <= at && of.overlaps(range));
                        for &(of, _) in behind {
                            let rows = if of.covers(range) {
                                rows
                            } else {
                                &within(rows, &Region::new(&shard.order, of))
                            };
                            memtable.append_packed(STREAMED, *stamp, &own.unflushed(at, rows), |_| {});
                        }
                    }
                    if memtable.bytes() > self.owner.config.working_bytes / 2 {
                        self.flush(std::mem::take(&mut memtable), parts).await?;
                    }
                    tokio::task::yield_now().await;
                }
                from = if is_in(stamp) { through } else { end };
            }
        }
        self.flush(memtable, parts).await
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

    /// From the reels or, if the slot is not trimmed yet, from the stream's writer.
    async fn rows(&self, stream: StreamId, from: u64) -> Result<Rows, PastError> {
        let (owner, database, range) = (self.owner, self.database, ShardRange::ALL);
        // What had been freed above a stuck floor was in segments.
        let mut freed = self.catalog.stream(stream).into_iter().flat_map(|it| &it.freed);
        if let Some(&(_, through)) = freed.find(|(first, end)| (*first..*end).contains(&from)) {
            return Ok(Rows { through, stamp: Sequence(0), pieces: Vec::new() });
        }
        loop {
            let catalog = owner.log.current();
            let Some(live) = catalog.stream(stream).filter(|it| !it.is_trimmed(from)) else {
                return owner.past().rows(database, stream, from).await;
            };
            let fetched = owner.streams.follow(&catalog, live, &[Want { database, range, from }]).await;
            match fetched.and_then(|mut it| it.runs.swap_remove(0)) {
                Ok(mut run) => {
                    // The writer says nothing of freed slots, and may know of more than this node did.
                    let catalog = owner.log.fresh().await?;
                    let Some(live) = catalog.stream(stream).filter(|it| !it.is_trimmed(from)) else {
                        continue;
                    };
                    let firsts = live.freed.iter().map(|&(first, _)| first).filter(|&first| first > from);
                    run.through = firsts.fold(run.through, u64::min);
                    run.pieces.retain(|piece| piece.slot < run.through);
                    let stamp = run.pieces.last().map_or(Sequence(0), |last| last.stamp);
                    let pieces = run.pieces.into_iter().map(|it| Piece {
                        slot: it.slot,
                        stamp: it.stamp,
                        range,
                        rows: it.rows,
                    });
                    return Ok(Rows { through: run.through, stamp, pieces: pieces.collect() });
                }
                Err(Setback::Damaged { key, damage }) => return Err(PastError::lost(&key, damage)),
                Err(Setback::Passing(_)) if !catalog.keeps(self.below) => return Err(PastError::Gone),
                Err(Setback::Passing(_)) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn flush(&self, memtable: Memtable, parts: &mut Vec<Part>) -> Result<(), Error> {
        if memtable.is_empty() {
            return Ok(());
        }
        let (owner, only) = (self.owner, self.table);
        let engine = owner.engine.erasing(erasures(self.catalog, self.database, i64::MIN));
        let keep: Keep = Arc::new(move |table| only.is_none_or(|only| only == table).then_some(Series::ALL));
        let rank = parts.iter().map(|part| part.rank).fold(Rank::NONE, Rank::max).next(Epoch(0));
        let mut flush = engine.writing(compact::format(self.catalog)).flush(vec![memtable.snapshot()], keep);
        while let Some(built) = flush.next().await {
            parts.push(lists::store(owner, self.database, built, rank).await?);
        }
        Ok(())
    }
}
