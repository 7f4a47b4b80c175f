//! Keeping a shard's rollups close behind its raw segments.
//!
//! No answer depends on how far behind they are, since a scan reads raw rows where the marks in the manifest say so.
//! Only sealing does, and a purge has every shard roll up its [`closed_times`] first.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::Sequence;
use windlass_catalog::{Catalog, Database, Rollup};
use windlass_files::{Error, Fenced};
use windlass_manifest::{Edit, Part};
use windlass_scan::TimeRange;
use windlass_segment::Rolled;

use crate::cache::StoredSegment;
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::{compact, sweep};

/// One step reads about this much, and then lets merges have their turn.
const STEP_BYTES: u64 = 256 << 20;
/// A bucket is left open for this long after its end, or for its width, for the agents that send in batches.
const GRACE: Duration = Duration::from_secs(60);

/// The time before which this node's catalog has closed any rollup's buckets.
pub(crate) fn closed_times(owner: &Owner, tenure: &Tenure) -> Option<i64> {
    rollups(&owner.log.current(), tenure).iter().map(|rollup| rollup.latest_closed()).max()
}

fn rollups<'a>(catalog: &'a Catalog, tenure: &Tenure) -> &'a [Arc<Rollup>] {
    catalog.database(tenure.shard.database).map_or(&[], |database| database.rollups())
}

/// The end of the last bucket that no timely row will come for.
pub(crate) fn closed_buckets(owner: &Owner, tenure: &Tenure) -> i64 {
    let (catalog, now) = (owner.log.current(), owner.env.wall_nanos());
    let end =
        |rollup: &Arc<Rollup>| rollup.bucket_start(now - GRACE.min(rollup.terms.every).as_nanos() as i64);
    rollups(&catalog, tenure).iter().map(end).min().unwrap_or(i64::MIN)
}

/// Rolls up the earliest of the pending rows before `wanted`, and returns whether that was all of them. Only the
/// tenure's end may cut this short.
pub(crate) async fn step(owner: &Arc<Owner>, tenure: &Arc<Tenure>, wanted: i64) -> Result<bool, Error> {
    let (segments, catalog) = (tenure.segments(), owner.log.current());
    let database = catalog.database(tenure.shard.database);
    let Some((database, newest)) = database.and_then(|it| Some((it, it.rollups().last()?))) else {
        return Ok(true);
    };
    let raw: Vec<_> = segments.iter().filter(|it| it.part.summary.rollup.is_none()).cloned().collect();
    let (last_change, pending) = (last_change(database), |part: &Part| part.pending(newest.since));
    let reached = reach(raw.iter().map(|it| (&it.part, pending(&it.part))), wanted);
    // A bucket is computed whole, so no two steps should share one.
    let bucket_ends = database.rollups().iter().map(|it| it.bucket_end(reached));
    let before = bucket_ends.fold(reached, Ord::max).min(wanted);
    let mark = |part: &Part| {
        let is_due =
            pending(part).min < before || part.rolled.is_some_and(|mark| mark.sequence < last_change);
        let left = pending(part).intersect(TimeRange { min: before, max: i64::MAX });
        let pending = if left.is_empty() { TimeRange::EMPTY } else { left };
        is_due
            .then(|| Part { rolled: Some(Rolled { sequence: catalog.sequence(), pending }), ..part.clone() })
    };
    let rolled: Vec<_> = raw.iter().filter_map(|segment| mark(&segment.part)).collect();
    if rolled.is_empty() {
        return Ok(true);
    }
    // Where that fails, as in a full store, retention must not wait for it.
    let is_read = |part: &Part| part.summary.rollup.is_none() && mark(part).is_some();
    if Box::pin(compact::renew_crowded(owner, tenure, is_read)).await.unwrap_or(false) {
        return Ok(false);
    }

    let turn = owner.upkeep.budget.turns.wait().await;
    let (began, rank, (engine, keep)) = (Instant::now(), tenure.next_rank(), tenure.rewriter(owner));
    let mut parts = Vec::new();
    let roll = async {
        for rollup in database.rollups() {
            let inputs = raw.iter().map(StoredSegment::for_engine).collect();
            let mut roll = engine.roll_up(rollup.id, inputs, keep.clone(), before, last_change);
            while let Some(built) = roll.next().await? {
                owner.metrics.rolled_up_bytes.inc_by(built.summary.bytes);
                parts.push(tenure.store_if_room(owner, built, rank).await?);
            }
        }
        Ok(())
    };
    let outcome = roll.await;
    owner.upkeep.budget.charge(began.elapsed());
    drop(turn);
    if let Err(error) = outcome {
        sweep::discard(owner, tenure.shard.database, &parts);
        return Err(match error {
            Error::Segment(error) => compact::explain(&raw, error).await,
            error => error,
        });
    }
    let inputs = raw.iter().map(|segment| segment.part.clone()).collect();
    match tenure.commit(owner, Edit::RollUp { inputs, rolled, parts }, |_| {}).await {
        Ok(true) => {
            // A final retention may erase the raw rows from the past, and a restore then needs a cut with these figures.
            owner.streams.ask_for_cut(owner.log.current().sequence());
            Ok(before == wanted)
        }
        // A repair came first. The next step must begin from what that has left.
        Ok(false) => Ok(tenure.commit(owner, Edit::Touch, |_| {}).await.is_err()),
        Err(Fenced) => Ok(true),
    }
}

/// The last entry that created a rollup, divided a bucket or deleted rows.
fn last_change(database: &Database) -> Sequence {
    let deletes = database.tables_with_rules().filter_map(|(_, rules)| Some(rules.deletes.last()?.sequence));
    let changed = |rollup: &Arc<Rollup>| rollup.seams().last().map_or(rollup.since, |it| it.sequence);
    deletes.chain(database.rollups().iter().map(changed)).max().unwrap_or_default()
}

/// The time, up to `wanted`, before which one step's worth of the pending rows lie. Each part comes with its own.
fn reach<'a>(parts: impl Iterator<Item = (&'a Part, TimeRange)>, wanted: i64) -> i64 {
    let due = parts.filter(|(_, pending)| pending.min < wanted);
    // Rows are taken to lie evenly over the bulk of their segment.
    let share = |of: TimeRange, within: TimeRange| match of.intersect(within) {
        both if both.is_empty() => 0.0,
        both => (both.max.abs_diff(both.min) as f64 + 1.0) / (of.max.abs_diff(of.min) as f64 + 1.0),
    };
    let due: Vec<_> =
        due.map(|(part, pending)| (part.summary.bulk, pending, part.stored_bytes() as f64)).collect();
    let fits = |before: i64| {
        let earlier = TimeRange { min: i64::MIN, max: before - 1 };
        due.iter().map(|(bulk, pending, bytes)| bytes * share(*bulk, pending.intersect(earlier))).sum::<f64>()
            <= STEP_BYTES as f64
    };
    let Some(mut low) = due.iter().map(|due| due.1.min + 1).min() else { return wanted };
    let mut high = wanted;
    while low < high {
        let middle = low.midpoint(high).max(low + 1);
        if fits(middle) { low = middle } else { high = middle - 1 }
    }
    low
}
