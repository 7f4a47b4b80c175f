//! Bringing a rollup's segments up to date with the raw ones.

use std::collections::BTreeSet;
use std::sync::Arc;

use windlass_base::{RollupId, Sequence, TableId};
use windlass_scan::{Column, Output, TimeRange};

use super::stale::Passes;
use super::windows::{Windows, reaches};
use super::write::Tallies;
use super::{Role, Rolled, TableReader};
use crate::{Built, Delete, Engine, Erasures, Execution, Flush, Keep, Segment, SegmentError, Summary};

/// The rows that have been made are written once they take this much memory.
const MEMTABLE_BYTES: usize = 48 << 20;
/// It runs this share of the slices that a query's scan may run at once.
const SHARE: usize = 4;

/// Computes again each bucket that is stale for a row before some time, or for a delete. After an error it must not
/// be used again, and what it has returned must not be listed.
pub struct RollUp {
    order: Order,
    /// Those not yet begun. `None` until the first step.
    tables: Option<BTreeSet<TableId>>,
    /// The one that has begun, and the scan of its present pass.
    table: Option<(TableReader, Passes)>,
    scan: Option<Execution>,
    flush: Option<Flush>,
}

/// What is to be rolled up, and where to.
struct Order {
    engine: Engine,
    rollup: RollupId,
    raw: Vec<Segment>,
    keep: Keep,
    rows: TimeRange,
    last_change: Sequence,
    /// With these, the buckets of the rows that they name are computed, and not the stale ones.
    named: Option<Vec<Delete>>,
    out: Arc<Tallies>,
}

impl Engine {
    /// Rolls up the rows of `raw` before `before`. The engine's erasures must name the rollup, and hide nothing that
    /// can come back. No rollup was created after the entry `last_change`, and no rows were deleted.
    pub fn roll_up(
        &self,
        rollup: RollupId,
        raw: Vec<Segment>,
        keep: Keep,
        before: i64,
        last_change: Sequence,
    ) -> RollUp {
        let stamp = self.erase.as_ref().map_or(Sequence(0), |erase| erase.sequence);
        let rows = before.checked_sub(1).map_or(TimeRange::EMPTY, |max| TimeRange { min: i64::MIN, max });
        let out = Arc::new(Tallies { stamp, memtable: Default::default() });
        let order = Order { engine: self.clone(), rollup, raw, keep, rows, last_change, named: None, out };
        RollUp { order, tables: None, table: None, scan: None, flush: None }
    }

    /// Computes the buckets of one table that hold any of the rows which some deletes name, however far `raw` was rolled up.
    pub fn roll_up_anew(
        &self,
        rollup: RollupId,
        raw: Vec<Segment>,
        keep: Keep,
        (table, rows): (TableId, Vec<Delete>),
    ) -> RollUp {
        let mut roll = self.roll_up(rollup, raw, keep, i64::MAX, Sequence(0));
        (roll.tables, roll.order.named) = (Some([table].into()), Some(rows));
        roll
    }

    /// The `wanted` segments, with each volume replaced by what it lists.
    async fn flatten(
        &self,
        segments: &[Segment],
        wanted: &(dyn Fn(&Summary) -> bool + Sync),
    ) -> Result<Vec<Segment>, SegmentError> {
        let mut left: Vec<_> = segments.iter().rev().filter(|it| wanted(&it.summary)).cloned().collect();
        let mut flat = Vec::new();
        while let Some(segment) = left.pop() {
            if !segment.summary.is_volume() {
                flat.push(segment);
            } else if let Some(listing) = &self.root(&segment).await?.listing {
                left.extend(segment.unpack(listing, wanted)?.into_iter().rev());
            }
        }
        Ok(flat)
    }
}

impl RollUp {
    /// The next segment of the rollup. A manifest lists all of them at once, in this order.
    pub async fn next(&mut self) -> Result<Option<Built>, SegmentError> {
        if self.tables.is_none() {
            self.tables = Some(self.order.tables_to_look_at().await?);
        }
        loop {
            tokio::task::yield_now().await;
            if let Some(flush) = &mut self.flush {
                match flush.next().await {
                    Some(built) => return Ok(Some(built)),
                    None => self.flush = None,
                }
            } else if self.order.out.memtable.lock().bytes() >= MEMTABLE_BYTES {
                self.flush = Some(self.order.start_flush());
            } else if let Some(scan) = &mut self.scan {
                if scan.next_slice().await?.is_none() {
                    self.scan = None;
                }
            } else if let Some((table, passes)) = &mut self.table {
                match passes.next(table).await? {
                    Some((reader, stale)) => self.scan = self.order.start_pass(reader, stale).await?,
                    None => self.table = None,
                }
            } else if let Some(table) = self.tables.as_mut().and_then(BTreeSet::pop_first) {
                self.table = self.order.start_table(table);
            } else if self.order.out.memtable.lock().is_empty() {
                return Ok(None);
            } else {
                self.flush = Some(self.order.start_flush());
            }
        }
    }
}

impl Order {
    fn start_flush(&self) -> Flush {
        let snapshot = std::mem::take(&mut *self.out.memtable.lock()).snapshot();
        self.engine.for_layer(Some(self.rollup)).flush(vec![snapshot], self.keep.clone())
    }

    fn reader(&self, table: TableId) -> Option<TableReader> {
        let places = (self.keep)(table)?;
        let mut erasures = Erasures::of(self.engine.erase.as_ref(), table, TimeRange::ALL, Sequence(0));
        let rules = erasures.rollups.iter().find(|rules| rules.id == self.rollup)?.clone();
        erasures.keep_from = rules.reads_from();
        Some(TableReader { engine: self.engine.clone(), table, places, filters: Vec::new(), rules, erasures })
    }

    /// Those that may have a stale bucket, by the roots alone.
    async fn tables_to_look_at(&self) -> Result<BTreeSet<TableId>, SegmentError> {
        let mut tables = BTreeSet::new();
        for listed in &self.raw {
            let mark = listed.rolled;
            let current = mark.filter(|mark| mark.sequence >= self.last_change);
            let suspect = current.map_or(TimeRange::ALL, |mark| mark.pending.intersect(self.rows));
            let wanted = |summary: &Summary| summary.time.overlaps(suspect);
            for segment in self.engine.flatten(std::slice::from_ref(listed), &wanted).await? {
                for entry in &self.engine.root(&segment).await?.tables {
                    let is_stale = |TableReader { rules, erasures, .. }| {
                        let is_new = |delete: &&Delete| mark.is_some_and(|it| it.sequence < delete.sequence);
                        let mut cuts =
                            erasures.deletes.iter().filter(is_new).flat_map(|it| rules.cut_by(it.time));
                        Rolled::pending(mark, entry.time, rules.since).overlaps(self.rows)
                            || cuts.any(|bucket| bucket.overlaps(entry.time))
                            || rules.divided().any(|it| is_new(&&it) && it.time.overlaps(entry.time))
                    };
                    if !tables.contains(&entry.table) && self.reader(entry.table).is_some_and(is_stale) {
                        tables.insert(entry.table);
                    }
                }
                tokio::task::yield_now().await;
            }
        }
        Ok(tables)
    }

    fn start_table(&self, table: TableId) -> Option<(TableReader, Passes)> {
        let reader = self.reader(table)?;
        let raw: Vec<_> = self.raw.iter().filter(|it| it.summary.tables.contains(&table)).cloned().collect();
        let passes = match &self.named {
            Some(deletes) => reader.named_by(&raw, deletes),
            None => reader.stale(&raw, Vec::new(), (TimeRange::ALL, self.rows)),
        };
        Some((reader, passes))
    }

    async fn start_pass(
        &self,
        reader: TableReader,
        stale: Windows,
    ) -> Result<Option<Execution>, SegmentError> {
        if stale.is_empty() {
            return Ok(None);
        }
        let (table, times) = (reader.table, stale.all());
        let wanted = |summary: &Summary| summary.tables.contains(&table) && reaches(&times, summary.time);
        let (mut raw, mut columns) = (Vec::new(), BTreeSet::new());
        for segment in self.engine.flatten(&self.raw, &wanted).await? {
            let root = self.engine.root(&segment).await?;
            if let Some(entry) = root.find(table).filter(|entry| reaches(&times, entry.time)) {
                for pieces in entry.portions_of(&reader.places) {
                    let index = self.engine.portion(&segment, entry, pieces).await?;
                    columns.extend(index.columns.iter().map(|&(id, kind, _)| (id, kind)));
                }
                raw.push(segment);
            }
        }
        let live = columns.into_iter().filter(|column| !reader.erasures.is_dropped(column.0));
        let scan =
            reader.scan(TimeRange::ALL, Output::Rows(live.map(|(id, kind)| Column { id, kind }).collect()));
        let role = Role::Tally { rules: reader.rules.clone(), out: self.out.clone() };
        let mut execution =
            Execution::of(reader.planner_within(scan, Arc::new(stale), (raw, Vec::new()), role));
        execution.share_with(SHARE);
        Ok(Some(execution))
    }
}
