//! An owner's part in a restore or an undelete: listing parts out of the past beneath its own.
//!
//! Doing so twice, as after a move, only costs space. The second copy lies beneath the first, and is subject to the same
//! deletions: none that it would miss is retired until a purge has carried the graft out.

use std::sync::Arc;

use windlass_base::{Sequence, TableId};
use windlass_catalog::{Graft, GraftKind, RowDelete};
use windlass_cuts::keys::Kept;
use windlass_manifest::{Edit, Part, Rank};
use windlass_scan::TimeRange;
use windlass_segment::{Delete, Engine, Erase, Erasures, Keep, Renumbering};

use super::lists::{List, StandIns};
use crate::cache::StoredSegment;
use crate::erase::{delete, erasures};
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::volume::Volumes;
use crate::{Error, compact};

/// The rows that an undelete brings back are merged from so many sets at once, and from about so many bytes.
const SETS_AT_ONCE: usize = 4;
const BYTES_AT_ONCE: u64 = 512 << 20;

/// Carries out the grafts in this node's catalog. Only the tenure's end may cut this short.
pub(crate) async fn carry_out(owner: &Owner, tenure: &Tenure) -> Result<(), Error> {
    let pending = || {
        let (catalog, done) = (owner.log.current(), tenure.grafted.lock());
        let database = catalog.database(tenure.shard.database)?;
        database.grafts().find(|it| !done.contains(&it.id)).map(|graft| (graft, database.borrower()))
    };
    while pending().is_some() && !tenure.has_ended() {
        let _alone = tenure.compacting.lock().await;
        let Some((graft @ Graft { id, source, below, .. }, borrower)) = pending() else { break };
        let mut list = List::read(owner, source, &Kept::Parts { until: below, id }).await?;
        list.parts = StandIns::of(owner, source).await?.apply(owner, source, list.parts).await?;
        let parts = match (graft.kind, borrower) {
            (GraftKind::Undelete { table, deletes }, _) => {
                deleted_rows(owner, tenure, list, table, &deletes).await?
            }
            (GraftKind::Restore, Some(borrower)) => {
                let tables = Renumbering::new(borrower.first_table, &list.tables)?;
                let lent = list.parts.into_iter().filter_map(|part| part.lent(source, &tables));
                lent.filter(|part| part.may_reach(&tenure.shard.region())).collect()
            }
            (GraftKind::Restore, None) => Vec::new(),
        };
        if tenure.commit(owner, Edit::Beneath { parts }, |_| {}).await.is_ok() {
            tenure.grafted.lock().push(id);
            owner.backlog.look_again(tenure);
            tenure.flushed.send_modify(|_| {});
        }
    }
    Ok(())
}

/// Writes the shard's rows that `deletes` took from the parts of `list`, as segments that no manifest lists yet.
async fn deleted_rows(
    owner: &Owner,
    tenure: &Tenure,
    list: List,
    table: TableId,
    deletes: &[RowDelete],
) -> Result<Vec<Part>, Error> {
    let (database, taken) = (tenure.shard.database, Vec::from_iter(deletes.iter().map(delete)));
    let time = taken.iter().map(|it| it.time).fold(TimeRange::EMPTY, TimeRange::union);
    let (shard, mut segments) = (tenure.shard.clone(), Vec::new());
    let keep: Keep = Arc::new(move |other| shard.places(other).filter(|_| other == table));
    let (finder, engine) = engines(owner, tenure, table, &list.deletes, taken);
    for part in (Volumes { time, ..owner.volumes(database) }).flatten(list.parts).await? {
        let segment = owner.handle(database, part);
        if segment.part.summary.tables.contains(&table)
            && segment.part.may_reach(&tenure.shard.region())
            && finder.waste(&segment.for_engine(), &keep).await?.masked
        {
            segments.push(segment);
        }
    }
    let mut outputs = Vec::new();
    for inputs in Vec::from_iter(compact::layers(&segments).flat_map(|(_, layer)| merges(layer))) {
        let (_turn, first) = (owner.turns.compactions.wait().await, outputs.len());
        let mut merge = engine.compact(inputs.iter().map(StoredSegment::for_engine).collect(), keep.clone());
        while let Some(built) = merge.next().await? {
            outputs.push(tenure.store(owner, built, Rank(1)).await);
        }
        outputs[first..].sort_by_key(|part| part.summary.id);
    }
    Ok(outputs)
}

/// An engine for which only `taken` erases, and one that keeps only that, less what `others` and the catalog erase for good.
fn engines(
    owner: &Owner,
    tenure: &Tenure,
    table: TableId,
    others: &[RowDelete],
    taken: Vec<Delete>,
) -> (Engine, Engine) {
    let (now, catalog, database) = (owner.clock.for_destroying(), owner.log.current(), tenure.shard.database);
    let mut kept = (erasures(&catalog, database, now).of_table)(table);
    if let Some(found) = catalog.database(database) {
        let in_force = Vec::from_iter(found.rules(table).deletes.iter().map(delete));
        kept.deletes.retain(|it| !in_force.contains(it));
        kept.deletes.extend(found.finals().filter(|it| it.table == table).map(|it| delete(&it.delete)));
    }
    kept.deletes.extend(others.iter().map(delete));
    let finding = Erasures { deletes: taken.clone(), rollups: kept.rollups.clone(), ..Erasures::default() };
    let engine = |erasures: Erasures, sequence: Sequence| {
        let of_table =
            Arc::new(move |other| if other == table { erasures.clone() } else { Erasures::default() });
        owner.engine.erasing(Erase { sequence, of_table }).writing(compact::format(&catalog))
    };
    (engine(finding, catalog.sequence()), engine(Erasures { only: Some(taken), ..kept }, catalog.sequence()))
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
