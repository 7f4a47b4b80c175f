//! Writing a shard's deleted rows anew.

use std::sync::Arc;

use windlass_base::{DatabaseId, TableId};
use windlass_catalog::{Catalog, Database, Graft, RowDelete};
use windlass_cuts::PastError;
use windlass_files::cache::StoredSegment;
use windlass_files::erase::{delete, erasures};
use windlass_files::merging::{explain, layers};
use windlass_files::volume::Volumes;
use windlass_files::{Error, segment_format};
use windlass_manifest::{Edit, Part, Rank};
use windlass_scan::TimeRange;
use windlass_segment::{Delete, Engine, Erase, Erasures, Keep};

use super::Stock;
use crate::Keeper;

/// The rows are merged from so many sets at once, and from about so many bytes.
const SETS_AT_ONCE: usize = 4;
const BYTES_AT_ONCE: u64 = 512 << 20;

pub(super) struct Undelete<'a> {
    pub keeper: &'a Keeper,
    pub stock: &'a dyn Stock,
    pub catalog: &'a Catalog,
    pub database: &'a Database,
    pub table: TableId,
    /// The shard's series of that table.
    pub keep: Keep,
    /// The deletions that are taken back, and what stays erased.
    pub taken: Vec<Delete>,
    pub erased: Erasures,
    pub others: &'a [RowDelete],
}

impl<'a> Undelete<'a> {
    /// `others` are the deletions that the past's rows were subject to.
    pub fn new(
        (keeper, stock): (&'a Keeper, &'a dyn Stock),
        (catalog, database): (&'a Catalog, &'a Database),
        table: TableId,
        taken: &[RowDelete],
        others: &'a [RowDelete],
    ) -> Self {
        let erased = erased_but_for(catalog, database, table, others, keeper.clock.for_destroying());
        let shard = stock.shard().clone();
        let keep: Keep = Arc::new(move |other| shard.places(other).filter(|_| other == table));
        Self {
            keeper,
            stock,
            catalog,
            database,
            table,
            keep,
            taken: taken.iter().map(delete).collect(),
            erased,
            others,
        }
    }

    /// `past` holds the table as it was before the deletions.
    pub async fn edits(&self, past: Vec<Part>, graft: &Graft) -> Result<Vec<Edit>, Error> {
        let (mut rows, mut figures) = (Vec::new(), Vec::new());
        let write = async {
            self.write_rows(past.clone(), &mut rows).await?;
            match Box::pin(self.write_figures(past, graft, [&mut rows, &mut figures])).await {
                // No backup has a reel, so the rows must not wait for one.
                Err(error) if error.is_lasting() => self.fall_short(graft, error).await,
                written => written,
            }
        };
        if let Err(error) = write.await {
            // No manifest was ever asked to list these.
            self.stock.discard([rows, figures].concat()).await;
            return Err(error);
        }
        Ok(vec![
            Edit::Beneath { parts: rows },
            Edit::RollUp { inputs: Vec::new(), rolled: Vec::new(), parts: figures },
        ])
    }

    async fn fall_short(&self, graft: &Graft, error: Error) -> Result<(), Error> {
        let (log, id) = (&self.keeper.log, self.database.id);
        let catalog = log.fresh().await?;
        if let Some(database) = catalog.database(id).filter(|_| super::is_pending(&catalog, id, graft)) {
            tracing::error!(shard = %self.stock.shard().id, %error, "an undelete cannot compute a rollup's closed buckets");
            log.commit(graft.fall_short(database, !catalog.has_outlasted_its_past(graft), error.to_string()))
                .await?;
        }
        Ok(())
    }

    async fn write_rows(&self, past: Vec<Part>, outputs: &mut Vec<Part>) -> Result<(), Error> {
        self.write_taken(&self.holding(past, &self.taken).await?, outputs).await
    }

    /// Writes what the deletions took from some segments. From a rollup, that is every bucket that they reach into.
    pub async fn write_taken(
        &self,
        segments: &[Arc<StoredSegment>],
        outputs: &mut Vec<Part>,
    ) -> Result<(), Error> {
        let turns = &self.keeper.turns;
        for inputs in Vec::from_iter(layers(segments).flat_map(|(_, layer)| merges(layer))) {
            let rules = self.erased.rollups.iter().find(|it| Some(it.id) == inputs[0].part.summary.rollup);
            let widened =
                |it: &Delete| Delete { time: rules.map_or(it.time, |of| of.outward(it.time)), ..it.clone() };
            let only = Some(self.taken.iter().map(widened).collect());
            let engine = self.engine(Erasures { only, ..self.erased.clone() });
            let _turn = turns.wait().await;
            let _memory = turns.reserve(&inputs, segment_format(self.catalog)).await;
            let writer = (&engine, self.keep.clone());
            outputs.extend(self.stock.merge(writer, &inputs, Rank(1)).await?);
        }
        Ok(())
    }

    /// The segments among `parts`, and in their volumes, from which `deletes` may take any of the shard's rows.
    pub async fn holding(
        &self,
        parts: Vec<Part>,
        deletes: &[Delete],
    ) -> Result<Vec<Arc<StoredSegment>>, Error> {
        let (keeper, database, mut found) = (self.keeper, self.database.id, Vec::new());
        let time = deletes.iter().map(|it| it.time).fold(TimeRange::EMPTY, TimeRange::union);
        let (deletes, rollups) = (deletes.to_vec(), self.erased.rollups.clone());
        let finder = self.engine(Erasures { deletes, rollups, ..Erasures::default() });
        for part in (Volumes { time, ..keeper.volumes(database) }).flatten(parts).await? {
            if !part.summary.tables.contains(&self.table) || !part.may_reach(&self.stock.shard().region()) {
                continue;
            }
            let segment = keeper.handle(database, part);
            if segment.part.volume.is_some() {
                return Err(PastError::lost(&segment.key, "the volume is missing or damaged").into());
            }
            match finder.waste(&segment.for_engine(), &self.keep).await {
                Ok(waste) => found.extend(waste.masked.then_some(segment)),
                Err(error) => return Err(explain(&[segment], error).await),
            }
        }
        Ok(found)
    }

    /// An engine for which the table has these erasures.
    pub fn engine(&self, erasures: Erasures) -> Engine {
        let (table, sequence) = (self.table, self.catalog.sequence());
        let of_table =
            Arc::new(move |other| if other == table { erasures.clone() } else { Erasures::default() });
        self.keeper.engine.erasing(Erase { sequence, of_table }).writing(segment_format(self.catalog))
    }
}

/// Of a table's deletions that can be taken back, those of the `last` one's statement, and the others that the rows from
/// before it are subject to. `then` is the catalog before it.
pub(crate) fn beside(
    last: &RowDelete,
    undoable: impl Iterator<Item = RowDelete>,
    then: &Catalog,
    (database, table): (DatabaseId, TableId),
) -> (Vec<RowDelete>, Vec<RowDelete>) {
    let of_entry = undoable.filter(|it| it.sequence == last.sequence);
    let (deletes, mut others): (Vec<_>, Vec<_>) = of_entry.partition(|it| it.nonce == last.nonce);
    others.extend(then.database(database).into_iter().flat_map(|it| it.rules(table).deletes.clone()));
    (deletes, others)
}

/// What stays erased at the time `now` if a deletion is taken back, and all later ones that are not final.
pub(crate) fn erased_but_for(
    catalog: &Catalog,
    database: &Database,
    table: TableId,
    others: &[RowDelete],
    now: i64,
) -> Erasures {
    let mut erased = (erasures(catalog, database.id, now).of_table)(table);
    // Each of these is among `others`, is final or is taken back.
    let in_force = Vec::from_iter(database.rules(table).deletes.iter().map(delete));
    erased.deletes.retain(|it| !in_force.contains(it));
    erased.deletes.extend(database.finals_of(table).iter().chain(others).map(delete));
    erased
}

/// Divides one layer's segments into runs, each of which one merge takes.
fn merges(layer: Vec<Arc<StoredSegment>>) -> Vec<Vec<Arc<StoredSegment>>> {
    let (mut runs, mut sets, mut bytes) = (vec![Vec::new()], 0, 0);
    for set in layer.chunk_by(|a, b| a.part.summary.id.set == b.part.summary.id.set) {
        if sets == SETS_AT_ONCE || bytes >= BYTES_AT_ONCE {
            runs.push(Vec::new());
            (sets, bytes) = (0, 0);
        }
        (sets, bytes) = (sets + 1, bytes + set.iter().map(|it| it.part.summary.bytes).sum::<u64>());
        runs.last_mut().expect("there is one from the start").extend_from_slice(set);
    }
    runs
}
