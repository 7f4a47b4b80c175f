//! Where a final retention ends within a rollup's bucket.
//!
//! A bucket is computed whole, so it would need the erased rows for as long as its rest can change. A *seam* divides it into
//! two that are stored and sealed apart, and that a query merges. It holds for every past state too: the figure from before
//! it is void, as after a deletion that cuts the bucket.

use std::ops::Range;
use std::sync::Arc;

use windlass_base::{DatabaseId, DecodeError, RollupId, TableId};

use super::{FinalExpiry, setting, tombstone};
use crate::records::SEAM;
use crate::wire::{Reader, Wire};
use crate::{Catalog, Change, Database, Intent, Record, Rollup, RowFilter, Scope};

/// Stands for the tables that have no time of their own in a rollup.
const ANY_OTHER: TableId = TableId(u32::MAX);

/// Those of a rollup, oldest first, each with the entry, the time and the tables of its retention. They are settings of the
/// database, so they are neither stored nor compared as a part of the rollup.
#[derive(Clone, Debug, Default, Eq)]
pub(crate) struct Seams(pub Vec<FinalExpiry>);

impl PartialEq for Seams {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Wire<'_> for Seams {
    fn put(&self, _: &mut Vec<u8>) {}

    fn take(_: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self::default())
    }
}

pub(super) fn record(database: DatabaseId, rollup: RollupId, seam: &FinalExpiry) -> Record {
    let key = [&rollup.0.to_be_bytes()[..], &seam.sequence.0.to_be_bytes(), &seam.tables.encode()].concat();
    setting(SEAM, Scope::Database(database), &key, Some((rollup, seam.clone()).encode()))
}

impl Rollup {
    /// Those of all its tables, oldest first.
    pub fn seams(&self) -> &[FinalExpiry] {
        &self.seams.0
    }

    /// Those that divide a table's buckets. One that lies before an older one in its bucket does not: those rows may be gone.
    pub fn seams_of(&self, table: TableId) -> impl Iterator<Item = &FinalExpiry> {
        let all = self.seams().iter().enumerate().filter(move |it| it.1.covers(table));
        let is_new = move |&(at, seam): &(usize, &FinalExpiry)| {
            let behind = seam.before..self.bucket_end(seam.before);
            !self.seams()[..at].iter().any(|it| it.covers(table) && behind.contains(&it.before))
        };
        all.filter(is_new).map(|it| it.1)
    }

    /// The times that one row of a table's figures stands for: the bucket of `time`, as far as no seam divides it.
    pub fn span(&self, table: TableId, time: i64) -> Range<i64> {
        let narrow = |span: Range<i64>, seam: &FinalExpiry| match seam.before {
            at if at <= time => span.start.max(at)..span.end,
            at => span.start..span.end.min(at),
        };
        self.seams_of(table).fold(self.bucket_start(time)..self.bucket_end(time), narrow)
    }

    /// Whether every shard has divided its figures there.
    pub fn has_sealed(&self, seam: &FinalExpiry) -> bool {
        seam.sequence <= self.sealed_at
    }

    /// The records that divide its buckets where an entry has `erased` the rows before some time.
    pub(crate) fn divide(&self, database: DatabaseId, erased: &[FinalExpiry]) -> Vec<Record> {
        let Some(first @ &FinalExpiry { sequence, before, .. }) = erased.first() else { return Vec::new() };
        let is_open = |table| self.bucket_start(self.sealed.of(table)).max(self.counts_from(table)) < before;
        let is_erased = |table| self.covers(table) && erased.iter().any(|it| it.covers(table));
        let of_one = |table| FinalExpiry::of_one(sequence, before, table);
        let seams = match () {
            () if self.bucket_start(before) == before => Vec::new(),
            () if first.is_of_one() || !is_open(ANY_OTHER) => {
                let mut tables = Vec::from_iter(self.named_tables().chain([first.tables[0]]));
                tables.retain(|&it| it > TableId(0) && is_open(it) && is_erased(it));
                tables.sort_unstable();
                tables.dedup();
                tables.into_iter().map(of_one).collect()
            }
            () => {
                let exempt = erased.iter().flat_map(|it| it.exempt.iter().copied());
                let (newer, is_older) =
                    (erased[erased.len() - 1].tables[1], |it| erased.iter().any(|of| of.covers(it)));
                let sealed = self.named_tables().filter(|&it| !is_open(it) && is_older(it));
                FinalExpiry::of_all_but((sequence, newer), before, exempt.chain(sealed).collect())
            }
        };
        seams.iter().map(|it| record(database, self.id, it)).collect()
    }

    fn named_tables(&self) -> impl Iterator<Item = TableId> {
        let own = [&self.from, &self.closed, &self.sealed].into_iter().flat_map(|it| &it.own);
        own.map(|own| own.0).chain(self.terms.tables.iter().copied())
    }

    /// For each time that a seam's tables are closed or sealed to, one that has it.
    fn samples(&self, seam: &FinalExpiry) -> Vec<TableId> {
        if seam.is_of_one() {
            return vec![seam.tables[0]];
        }
        let named = self.named_tables().filter(|&it| self.covers(it) && seam.covers(it));
        named.chain(self.terms.tables.is_empty().then_some(ANY_OTHER)).collect()
    }
}

impl Database {
    /// Hands each rollup its own. It follows every change of either.
    pub(crate) fn deal_seams(&mut self) {
        let all = self.attachments.of_type(SEAM);
        let all = Vec::from_iter(all.filter_map(|it| <(RollupId, FinalExpiry)>::decode(&it.body).ok()));
        for rollup in &mut self.rollups {
            let own = Seams(all.iter().filter(|it| it.0 == rollup.id).map(|it| it.1.clone()).collect());
            if own.0 != rollup.seams() {
                Arc::make_mut(rollup).seams = own;
            }
        }
    }

    /// Whether closing at `now` would reach a seam, or the end of its bucket.
    pub(crate) fn awaits_closing_to_a_seam(&self, now: i64) -> bool {
        self.tables_closed_short(now, |_, seam| seam.before).next().is_some()
            || self.closing_of_divided_buckets(now).is_some()
    }

    /// Closes the divided buckets that have expired by `now`, whether or not they have rows, so that their seams can go.
    pub fn closing_of_divided_buckets(&self, now: i64) -> Option<Intent> {
        let mut tables = Vec::from_iter(self.tables_closed_short(now, |of, seam| of.bucket_end(seam.before)));
        tables.sort_unstable();
        tables.dedup();
        Some(match *tables.last()? {
            ANY_OTHER => crate::RollupChange::Close { now }.of(self).into(),
            _ => self.closing_of(&tables, now),
        })
    }

    fn tables_closed_short(
        &self,
        now: i64,
        goal: fn(&Rollup, &FinalExpiry) -> i64,
    ) -> impl Iterator<Item = TableId> {
        self.rollups.iter().flat_map(move |rollup| {
            rollup.seams().iter().flat_map(move |seam| {
                let goal = goal(rollup, seam);
                let is_short = move |&it: &_| rollup.closed.of(it) < goal && goal <= self.kept_from(it, now);
                rollup.samples(seam).into_iter().filter(is_short)
            })
        })
    }
}

impl Catalog {
    /// Whether all of a seam's bucket is final. Every release reads its two rows right then.
    pub(crate) fn is_past_seam(&self, database: &Database, rollup: &Rollup, seam: &FinalExpiry) -> bool {
        let is_final = |table| {
            rollup.sealed.of(table) >= rollup.bucket_end(seam.before) || self.dropped_tables.contains(table)
        };
        rollup.has_sealed(seam)
            && database.is_whole_at(self.sequence)
            && rollup.samples(seam).into_iter().all(is_final)
    }

    /// Whether the buckets of all its seams were final in the catalog `then`.
    pub fn were_seams_past_in(&self, then: &Self) -> bool {
        self.databases().all(|database| {
            database.rollups().iter().all(|rollup| {
                let former = then.database(database.id).and_then(|it| Some((it, it.rollup(rollup.id)?)));
                let was_past = |seam| former.is_some_and(|(it, former)| then.is_past_seam(it, former, seam));
                rollup.seams().iter().all(was_past)
            })
        })
    }

    /// The changes that take those seams of a database off the record that no state needs, from the catalog `oldest` to
    /// this one. Those of one bucket must go in one intent, since each divides what the older ones have left.
    pub fn spent_seams(&self, id: DatabaseId, oldest: &Self) -> Vec<Change> {
        let Some(database) = self.database(id) else { return Vec::new() };
        let is_spent = |record: &&Record| {
            let Ok((of, seam)) = <(RollupId, FinalExpiry)>::decode(&record.body) else { return true };
            let Some(rollup) = database.rollup(of) else { return true };
            let bucket = rollup.bucket_start(seam.before)..rollup.bucket_end(seam.before);
            let is_over = |catalog: &Self| {
                let Some((then, former)) = catalog.database(id).and_then(|it| Some((it, it.rollup(of)?)))
                else {
                    return false;
                };
                let mut alike = rollup.seams().iter().filter(|it| bucket.contains(&it.before));
                alike.all(|it| catalog.is_past_seam(then, former, it)) && !then.has_deletion_within(&bucket)
            };
            is_over(oldest) && is_over(self)
        };
        database.attachments.of_type(SEAM).filter(is_spent).map(|it| Change::Attach(tombstone(it))).collect()
    }
}

impl Database {
    /// Without the seam, one that begins or ends within a bucket would void the figures on both sides of it.
    fn has_deletion_within(&self, bucket: &Range<i64>) -> bool {
        let cuts = |rows: &RowFilter| {
            [rows.first, rows.last.saturating_add(1)]
                .iter()
                .any(|it| (bucket.start + 1..bucket.end).contains(it))
        };
        let mut in_force = self.tables_with_rules().flat_map(|it| &it.1.deletes);
        in_force.any(|it| cuts(&it.rows))
            || self
                .finals()
                .map(|it| it.delete)
                .chain(self.echoes().map(|it| it.delete))
                .any(|it| cuts(&it.rows))
    }
}
