//! Putting together what a database held below some entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{DatabaseId, Sequence, StreamId, StreamPosition, TableId};
use windlass_catalog::{Catalog, Places as Series, Region, Shard};
use windlass_cuts::{PastError, Piece};
use windlass_files::erase::erasures;
use windlass_files::{Error, Places, segment_format};
use windlass_manifest::{Manifest, Part};
use windlass_segment::Keep;
use windlass_stream::within;

use super::logged::{Logged, Spool};
use crate::Keeper;

const READS_AT_ONCE: usize = 32;

/// One database, or one table of it, below an entry.
pub(super) struct State<'a> {
    pub keeper: &'a Keeper,
    /// It ends with that entry, or just before it.
    pub catalog: &'a Catalog,
    pub database: DatabaseId,
    pub table: Option<TableId>,
    pub below: Sequence,
}

impl State<'_> {
    /// Its parts, as one shard would list them. They hold only if a later catalog still keeps that state.
    pub async fn parts(&self) -> Result<Vec<Part>, Error> {
        self.keeper.while_member(Box::pin(self.gather())).await?
    }

    /// The parts that its manifests list, and for each stream the first slot that may hold other rows.
    pub async fn listed(&self) -> Result<(Vec<Part>, BTreeMap<StreamId, u64>), Error> {
        let (parts, places) = self.manifests().await?;
        Ok((parts, self.first_slots(&places)))
    }

    async fn gather(&self) -> Result<Vec<Part>, Error> {
        let (listed, places) = self.manifests().await?;
        let mut parts = self.replay(&places, listed).await?;
        parts.retain(|part| self.table.is_none_or(|table| part.summary.tables.contains(&table)));
        Ok(parts)
    }

    async fn manifests(&self) -> Result<(Vec<Part>, Vec<(&Shard, Places)>), Error> {
        let found = self.catalog.database(self.database).ok_or(PastError::Gone)?;
        let shards = self.table.map_or(found.shards(), |table| found.shards_of_table(table));
        let reads =
            shards.iter().map(|shard| self.keeper.files().manifest_below(self.catalog, shard, self.below));
        let manifests: Vec<_> =
            stream::iter(Vec::from_iter(reads)).buffered(READS_AT_ONCE).try_collect().await?;
        let lineage = shards.iter().flat_map(|it| it.ancestors.iter().copied().chain([it.id])).collect();
        super::witness::check(self.keeper, self.database, lineage, self.below).await?;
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
        Ok((whole.expect("the shards of a table adjoin").parts, places))
    }

    /// Adds segments for the rows from the shards' places on. Each stream is read once for all of them.
    async fn replay(&self, places: &[(&Shard, Places)], parts: Vec<Part>) -> Result<Vec<Part>, Error> {
        let Self { keeper, catalog, database, table: only, below } = *self;
        let engine =
            keeper.engine.erasing(erasures(catalog, database, i64::MIN)).writing(segment_format(catalog));
        let keep: Keep = Arc::new(move |table| only.is_none_or(|only| only == table).then_some(Series::ALL));
        let mut spool = Spool::after(parts, keeper, database, (engine, keep));
        for (stream, from) in self.first_slots(places) {
            let mut logged = Logged::open(keeper, catalog, (database, stream, from), below).await?;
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
