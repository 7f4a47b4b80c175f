//! An undelete's work on the buckets of rollups that have been closed since the deletion.
//!
//! Earlier buckets were final by then, and come back as the past has them. Later ones follow the raw rows that come back.
//! For those in between, neither the past's figures nor the present's need be whole, and the raw rows may be destroyed. So
//! they are computed from the past's raw rows, and from all that has been logged since. Where a final retention has erased
//! all that, a [settlement](crate::settle) has done so ahead, and the past's figures come back too.

use std::sync::Arc;

use windlass_base::Sequence;
use windlass_catalog::{Catalog, Graft, GraftKind, Shard};
use windlass_cuts::PastError;
use windlass_files::Error;
use windlass_files::cache::StoredSegment;
use windlass_files::merging::explain;
use windlass_manifest::Part;
use windlass_scan::TimeRange;
use windlass_segment::{Delete, Engine, Erasures, RollupRules};

use super::undelete::Undelete;
use crate::buckets::{CutBuckets, Extracts};
use crate::lists::StandIns;
use crate::logged::{Since, streams_between};
use crate::settle;
use crate::state::State;

impl Undelete<'_> {
    /// The segments go `beneath` the shard's own, and `above` them.
    pub(super) async fn write_figures(
        &self,
        past: Vec<Part>,
        graft: &Graft,
        [beneath, above]: [&mut Vec<Part>; 2],
    ) -> Result<(), Error> {
        let Self { keeper, stock, catalog, database, table, .. } = *self;
        if database.sealed_at(table) < graft.below && !database.rollups_of(table).any(|it| it.awaits_seal()) {
            return Ok(());
        } else if catalog.has_outlasted_its_past(graft) {
            return Err(PastError::Gone.into());
        }
        let rows = beneath.len();
        let computed = Box::pin(self.compute_figures(past, graft, [beneath, above])).await;
        // What is left of a past that has gone meanwhile gives wrong figures.
        if keeper.log.fresh().await?.has_outlasted_its_past(graft) {
            stock.discard([beneath.split_off(rows), std::mem::take(above)].concat()).await;
            return Err(PastError::Gone.into());
        }
        computed
    }

    async fn compute_figures(
        &self,
        mut past: Vec<Part>,
        graft: &Graft,
        [beneath, above]: [&mut Vec<Part>; 2],
    ) -> Result<(), Error> {
        let (&Self { keeper, stock, table, .. }, below) = (self, graft.below);
        let then = {
            let _turn = keeper.turns.wait().await;
            keeper.past().catalog_at(Sequence(below.0 - 1), None).await?.0
        };
        let rollups = Vec::from_iter(self.erased.rollups.iter().map(|it| self.as_of(&then, it)));
        // If some of those are lacking, the others are computed all the same.
        let cut = Box::pin(self.write_cut_buckets(&then, &rollups, beneath)).await;
        let cut = match (Box::pin(self.write_settled(&then, graft, above)).await, cut) {
            (Err(passing), _) | (_, Err(passing)) if !passing.is_lasting() => return Err(passing),
            (settled, cut) => settled.and(cut),
        };
        let buckets = Vec::from_iter(rollups.iter().map(|it| self.closed_buckets(it)));
        past.retain(|part| part.summary.rollup.is_none());
        let mut raw = self.holding(past, &buckets.concat()).await?;
        if raw.is_empty() {
            return cut;
        }
        let engine =
            self.engine(Erasures { keep_from: i64::MIN, rollups: rollups.clone(), ..self.erased.clone() });
        if self.may_have_rows_in(&buckets.concat()).await {
            raw.extend(self.logged_since(&then, &engine, &buckets.concat()).await?);
        }
        let (_turn, rank) = (keeper.turns.wait().await, stock.next_rank());
        for (rules, buckets) in rollups.iter().zip(buckets) {
            let inputs = raw.iter().map(StoredSegment::for_engine).collect();
            let mut roll = engine.roll_up_anew(rules.id, inputs, self.keep.clone(), (table, buckets));
            loop {
                match roll.next().await {
                    Ok(Some(built)) => above.push(stock.store(built, rank).await?),
                    Ok(None) => break,
                    Err(error) => return Err(explain(&raw, error).await),
                }
            }
        }
        cut
    }

    /// The figures that settlements have kept for it.
    async fn write_settled(
        &self,
        then: &Catalog,
        graft: &Graft,
        outputs: &mut Vec<Part>,
    ) -> Result<(), Error> {
        let Self { keeper, stock, database, table, .. } = *self;
        let GraftKind::Undelete { deletes, .. } = &graft.kind else { return Ok(()) };
        let state =
            State { keeper, catalog: then, database: database.id, table: Some(table), below: graft.below };
        let (kept, lack) = settle::undeletes::figures(&state, database, (table, deletes)).await?;
        if !kept.is_empty() {
            let (engine, rank) = (self.engine(self.erased.clone()), stock.next_rank());
            for part in StandIns::of(keeper, database.id).await?.apply(keeper, database.id, kept).await? {
                let (_turn, inputs) = (keeper.turns.wait().await, [keeper.handle(database.id, part)]);
                outputs.extend(stock.merge((&engine, self.keep.clone()), &inputs, rank).await?);
            }
        }
        lack.map_or(Ok(()), Err)
    }

    /// The past's figures of the buckets that other deletions have cut, and that `rollups` do not compute anew.
    async fn write_cut_buckets(
        &self,
        then: &Catalog,
        rollups: &[RollupRules],
        outputs: &mut Vec<Part>,
    ) -> Result<(), Error> {
        let (&Self { keeper, catalog, database, table, .. }, below) = (self, then.sequence().next());
        let (former, mut lack) = (then.database(database.id).ok_or(PastError::Gone)?, None);
        for (rules, anew) in self.erased.rollups.iter().zip(rollups) {
            let Some(first) = former.rollup(rules.id).map(|it| it.follows_from(table)) else { continue };
            let sealed = first..anew.follows_from.min(rules.follows_from);
            let buckets =
                CutBuckets::new(keeper, (catalog, database), (table, rules.clone()), self.others, sealed);
            if buckets.is_empty() {
                continue;
            }
            let kept = Extracts::of(keeper, database).await?;
            for shard in former.shards_of_table(table) {
                let listed = keeper.files().manifest_below(then, shard, below).await?.parts;
                let own = |it: &Arc<StoredSegment>| {
                    keeper.handle(database.id, Part { visible: shard.region(), ..it.part.clone() })
                };
                let (figures, why) = buckets.figures(&kept, &listed, below).await?;
                self.write_taken(&Vec::from_iter(figures.iter().map(own)), outputs).await?;
                lack = lack.or(why);
            }
        }
        lack.map_or(Ok(()), Err)
    }

    /// A rollup that follows the raw rows from where the past has them all.
    fn as_of(&self, then: &Catalog, rules: &RollupRules) -> RollupRules {
        let rollup = then.database(self.database.id).and_then(|it| it.rollup(rules.id));
        let erased = self
            .database
            .final_expiries_since(self.table, rules.since)
            .filter(|it| !self.database.holds_back(it));
        let last_erased = erased.map(|it| rules.bucket_of(it.before.saturating_sub(1)).max);
        let firsts = last_erased
            .map(|last| last.saturating_add(1))
            .chain([self.database.unsettled_from(rules.id, self.table)])
            .chain(rollup.map(|it| it.follows_from(self.table)));
        RollupRules { follows_from: firsts.max().unwrap_or(i64::MIN), ..rules.clone() }
    }

    /// Names all rows of the buckets that a rollup follows, that the deletions reach into and that no line can enter any more.
    fn closed_buckets(&self, rules: &RollupRules) -> Vec<Delete> {
        let open = rules.bucket_of(self.database.takes_lines_from(Some(self.table))).min;
        let closed =
            open.checked_sub(1).map_or(TimeRange::EMPTY, |max| TimeRange { min: rules.follows_from, max });
        whole_buckets(rules, &self.taken, closed)
    }

    /// If the shard has nothing in these buckets, no row has been written there since, which spares reading all that was.
    async fn may_have_rows_in(&self, buckets: &[Delete]) -> bool {
        // Only a seal tells that no such row is unflushed.
        let are_sealed = self.erased.rollups.iter().all(|it| self.closed_buckets(it).is_empty());
        let present = self.stock.parts();
        !are_sealed || !self.holding(present, buckets).await.is_ok_and(|it| it.is_empty())
    }

    /// Segments of the rows that have been logged for the times of `buckets` since the state that `then` ends with.
    async fn logged_since(
        &self,
        then: &Catalog,
        engine: &Engine,
        buckets: &[Delete],
    ) -> Result<Vec<Arc<StoredSegment>>, Error> {
        let (keeper, database, shard) = (self.keeper, self.database.id, self.stock.shard());
        // Positions of different orders cannot be compared.
        let is_near = |it: &Shard| it.order.id() != shard.order.id() || it.range.overlaps(&shard.range);
        let streams = streams_between([then, self.catalog], database, is_near);
        let since = Since { keeper, then, below: self.catalog.sequence(), database, streams };
        since.segments((engine.clone(), self.keep.clone()), self.table, buckets).await
    }
}

/// Names all rows of the buckets `within` some times that some deletions reach into.
pub(crate) fn whole_buckets(rules: &RollupRules, deletes: &[Delete], within: TimeRange) -> Vec<Delete> {
    let widened = |it: &Delete| Delete {
        sequence: Sequence(u64::MAX),
        time: rules.outward(it.time).intersect(within),
        tags: it.tags.clone(),
    };
    deletes.iter().map(widened).filter(|it| !it.time.is_empty()).collect()
}
