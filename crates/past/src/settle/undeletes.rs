//! The buckets of a deletion, as they will be if it is taken back.
//!
//! No line can enter them any more, and every later deletion is taken back first, or is final and voids them. So they are
//! known ahead: they have the rows from before the deletion, and all that were logged since.

use std::sync::Arc;

use windlass_base::{Sequence, TableId};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Database, Places, RowDelete, Settlement};
use windlass_cuts::PastError;
use windlass_cuts::keys::Kept;
use windlass_files::cache::StoredSegment;
use windlass_files::erase::delete;
use windlass_files::{Error, segment_format};
use windlass_manifest::Part;
use windlass_scan::TimeRange;
use windlass_segment::{Delete, Erase, Erasures, Keep};

use super::{Settling, buckets, extract, read, states, unless_lost};
use crate::graft::figures::whole_buckets;
use crate::graft::undelete::{beside, erased_but_for};
use crate::logged::{Since, streams_between};
use crate::state::State;

/// Each costs as much as its undelete would. So only so many of a table get one: those that are taken back first.
const MOST_DELETES: usize = 64;

/// Given any of the deletions of one statement.
pub(crate) fn key(settlement: &Settlement, table: TableId, delete: &RowDelete) -> Kept {
    extract(settlement, &(table, (delete.sequence, (delete.nonce, true))).encode())
}

/// The parts that go above a table's own when some deletions are taken back, given the `state` before them. They come with
/// the reason why any is lacking.
pub(crate) async fn figures(
    state: &State<'_>,
    now: &Database,
    (table, deletes): (TableId, &[RowDelete]),
) -> Result<(Vec<Part>, Option<Error>), Error> {
    let (mut parts, mut lack, then) = (Vec::new(), None, state.catalog.database(now.id));
    for settlement in Vec::from_iter(now.settlements().filter(|it| state.below <= it.entry)) {
        let mut reached = Vec::new();
        for rollup in now.rollups_of(table) {
            let open = then.and_then(|it| it.rollup(rollup.id)).map(|it| it.follows_from(table));
            let settled = open.unwrap_or(i64::MIN)..settlement.whole_from(now, rollup.id, table);
            let is_reached = |it: &&RowDelete| {
                it.rows.first.max(settled.start) < settled.end && settled.start <= it.rows.last
            };
            let cuts =
                |edge: i64| edge > i64::MIN && rollup.bucket_start(edge) != edge && settled.contains(&edge);
            let former = then.and_then(|it| it.rollup(rollup.id));
            let is_void = rollup.seams_of(table).any(|seam| former.is_none_or(|it| !it.has_sealed(seam)));
            let differs = |it: &RowDelete| {
                open.is_none()
                    || is_void
                    || cuts(it.rows.first)
                    || it.rows.last.checked_add(1).is_some_and(cuts)
            };
            reached.extend(deletes.iter().filter(is_reached).map(differs));
        }
        let Some(delete) = deletes.first().filter(|_| !reached.is_empty()) else { continue };
        match read(state.keeper, now.id, &key(&settlement, table, delete)).await? {
            Some(kept) => parts.extend(kept),
            // The past's own figures come back in any case, and are whole if nothing else was in their buckets.
            None if reached.contains(&true)
                || settlement.writes.may_have_since(state.below)
                || states::lags(state, &settlement, now).await? =>
            {
                let why = "a final retention has erased the raw rows of a rollup's buckets, and their figures were not kept";
                lack = Some(PastError::Unproved(why).into());
            }
            None => {}
        }
    }
    Ok((parts, lack))
}

impl Settling<'_> {
    pub(super) async fn keep_undeletes(&self) -> Result<(), Error> {
        let Self { keeper, catalog, database, ref settlement, .. } = *self;
        let is_due = |&table: &TableId| database.rollups_of(table).next().is_some();
        let mut known: Option<Arc<Catalog>> = None;
        for table in Vec::from_iter(database.tables_with_rules().map(|it| it.0).filter(is_due)) {
            let Some(schema) = keeper.log.table_by_id(database.id, table).await? else { continue };
            let is_kept = |it: &RowDelete| catalog.keeps(it.sequence) && it.sequence <= settlement.entry;
            let mut left = Vec::from_iter(schema.undoable_deletes().filter(is_kept));
            for _ in 0..MOST_DELETES {
                let Some(last) = left.last().cloned() else { break };
                let before = Sequence(last.sequence.0 - 1);
                let then = match known.take().filter(|it| it.sequence() == before) {
                    None => unless_lost(keeper.past().catalog_at(before, None).await.map_err(Error::from))?
                        .map(|it| it.0),
                    same => same,
                };
                let Some(then) = then else { break };
                let (deletes, others) = beside(&last, left.iter().cloned(), &then, (database.id, table));
                unless_lost(Box::pin(self.keep_undelete(&then, table, &deletes, &others)).await)?;
                left.retain(|it| !deletes.contains(it));
                known = Some(then);
            }
        }
        Ok(())
    }

    async fn keep_undelete(
        &self,
        then: &Catalog,
        table: TableId,
        deletes: &[RowDelete],
        others: &[RowDelete],
    ) -> Result<(), Error> {
        let Self { keeper, catalog, database, ref settlement, .. } = *self;
        let (mut erased, mut named) =
            (erased_but_for(catalog, database, table, others, i64::MIN), Vec::new());
        let (taken, former) = (Vec::from_iter(deletes.iter().map(delete)), then.database(database.id));
        erased.keep_from = i64::MIN;
        for rules in &mut erased.rollups {
            let settled = buckets(database, former.map(|it| &**it), settlement, rules.id, table);
            let time = TimeRange { min: settled.start, max: settled.end.saturating_sub(1) };
            rules.follows_from = settled.start;
            named.push((
                rules.id,
                if settled.is_empty() { Vec::new() } else { whole_buckets(rules, &taken, time) },
            ));
        }
        let (all, below): (Vec<Delete>, _) =
            (named.iter().flat_map(|it| it.1.clone()).collect(), deletes[0].sequence);
        let (mut raw, mut rolls) = (Vec::new(), Vec::new());
        if !all.is_empty() {
            let of_table =
                Arc::new(move |other| if other == table { erased.clone() } else { Erasures::default() });
            let engine = keeper
                .engine
                .erasing(Erase { sequence: catalog.sequence(), of_table })
                .writing(segment_format(catalog));
            let keep: Keep = Arc::new(move |other| (other == table).then_some(Places::ALL));
            let state = State { keeper, catalog: then, database: database.id, table: Some(table), below };
            raw = self.raw(state.parts().await?).await?;
            if settlement.writes.may_have_since(below) {
                let streams = streams_between([then, catalog], database.id, |_| true);
                let since = Since { keeper, then, below: catalog.sequence(), database: database.id, streams };
                raw.extend(since.segments((engine.clone(), keep.clone()), table, &all).await?);
            }
            let inputs = || raw.iter().map(StoredSegment::for_engine).collect();
            rolls.extend(
                named
                    .into_iter()
                    .map(|(id, rows)| engine.roll_up_anew(id, inputs(), keep.clone(), (table, rows))),
            );
        }
        self.keep(key(settlement, table, &deletes[0]), &raw, rolls).await
    }
}
