//! Rollups: figures for each series and bucket, kept in segments of their own, and the scans that use them.
//!
//! A rollup's segments are derived from the raw ones by [`RollUp`], and never added to: a bucket is always computed
//! whole. A scan takes each bucket of each series from one place. That is the raw rows if the bucket is [`stale`], and
//! otherwise the rollup. So the answer is that of the raw rows, however far behind the rollup is.

mod columns;
mod mean;
mod read;
mod roll;
mod rules;
mod shapes;
mod stale;
mod tally;
mod windows;
mod write;

use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use windlass_base::TableId;
use windlass_batch::Places;
use windlass_scan::{Aggregate, Column, Output, Predicate, Scan, TimeRange};

use self::read::Figures;
pub(super) use self::read::FiguresSink;
pub use self::roll::RollUp;
pub use self::rules::{Rolled, RollupRules, Seam};
use self::stale::Passes;
pub(super) use self::stale::StaleSink;
use self::windows::Gathering;
pub(super) use self::windows::{Windows, reaches, window_at};
use self::write::Tallies;
pub(super) use self::write::TallySink;
use super::FRAME_SLICES;
use super::plan::Planner;
use super::query::Query;
use super::settled::Settled;
use crate::{Engine, Erasures, Segment, SegmentError, Snapshot};

/// What a scan makes of its rows.
pub enum Role {
    /// The query's output.
    Answer,
    /// The same, from a rollup's rows.
    AnswerFromFigures(Figures),
    FindStale {
        rules: RollupRules,
        time: TimeRange,
        found: Arc<Mutex<Gathering>>,
    },
    Tally {
        rules: RollupRules,
        out: Arc<Tallies>,
    },
}

/// Makes the scans of one table that one use of a rollup needs.
#[derive(Clone)]
pub(super) struct TableReader {
    engine: Engine,
    table: TableId,
    places: Places,
    /// Of tags.
    filters: Vec<Predicate>,
    rules: RollupRules,
    /// Of the raw rows.
    erasures: Erasures,
}

impl TableReader {
    fn scan(&self, time: TimeRange, output: Output) -> Scan {
        Scan { time, filters: self.filters.clone(), output, ..Scan::rows(self.table, Vec::new()) }
    }

    fn planner(
        &self,
        scan: Scan,
        erasures: Erasures,
        (segments, memtables): (Vec<Segment>, Vec<Snapshot>),
        adapt: impl FnOnce(&mut Query),
    ) -> Planner {
        let (time, frame_values) = (scan.time.intersect(erasures.unexpired()), self.engine.sizes.slice_cost);
        let mut query = Query::new(scan, self.places.clone(), erasures, FRAME_SLICES * frame_values);
        adapt(&mut query);
        Planner::new(self.engine.clone(), query, time, segments, memtables)
    }

    /// Reads the raw rows in `windows`, and no others.
    fn planner_within(
        &self,
        mut scan: Scan,
        windows: Arc<Windows>,
        (mut segments, memtables): (Vec<Segment>, Vec<Snapshot>),
        role: Role,
    ) -> Planner {
        let all = windows.all();
        segments.retain(|segment| reaches(&all, segment.summary.time));
        scan.time = all.into_iter().fold(TimeRange::EMPTY, TimeRange::union).intersect(scan.time);
        let adapt = |query: &mut Query| (query.windows, query.role) = (Some(windows), role);
        self.planner(scan, self.erasures.clone(), (segments, memtables), adapt)
    }
}

/// A scan that takes some of its answer from a rollup.
pub(super) struct RolledScan {
    reader: TableReader,
    scan: Scan,
    /// The buckets that the rollup's segments may answer for.
    buckets: TimeRange,
}

/// What is left to plan of a [`RolledScan`].
pub(super) struct Unplanned {
    rolled: RolledScan,
    raw: (Vec<Segment>, Vec<Snapshot>),
    figures: Vec<Segment>,
    /// `None` before the first.
    passes: Option<Passes>,
}

/// Scans whose partial results are of the answer, and what gives the rest.
pub(super) type Planned = (Vec<Planner>, Option<Unplanned>);

impl RolledScan {
    /// The rollup that `scan` names, or else the widest that has its answer and is likely to be less to read.
    /// `erasures` has all the deletes in its range.
    pub fn choose(
        engine: &Engine,
        scan: &Scan,
        places: &Places,
        erasures: &Erasures,
        segments: &[Segment],
    ) -> Result<Option<Self>, SegmentError> {
        if erasures.rollups.is_empty() && scan.rollup.is_none() {
            return Ok(None);
        }
        let of = |rollup| {
            let summaries = segments.iter().map(|segment| &segment.summary);
            summaries.filter(move |it| it.rollup == rollup && it.may_hold(scan.table, scan.time))
        };
        // A bucket's mean is rounded, which shows in the deviation of large values that hardly differ. So figures give
        // one only where the raw rows may be gone.
        let has_moments = matches!(&scan.output, Output::Aggregate { aggregates, .. }
            if aggregates.iter().any(|it| matches!(it, Aggregate::Moments(..))));
        let with = |rules: &RollupRules, keep_from: i64, buckets_from: i64| {
            let stored = of(Some(rules.id)).fold(TimeRange::EMPTY, |time, it| time.union(it.time));
            let mut wanted =
                TimeRange { min: scan.time.min.max(buckets_from).max(rules.kept_from), ..scan.time };
            if has_moments {
                wanted.max = wanted.max.min(rules.follows_from.saturating_sub(1));
            }
            let reader = TableReader {
                engine: engine.clone(),
                table: scan.table,
                places: places.clone(),
                filters: scan.filters.clone(),
                rules: rules.clone(),
                erasures: Erasures { keep_from, ..erasures.clone() },
            };
            Self {
                reader,
                scan: scan.clone(),
                buckets: rules.inward(wanted).intersect(rules.outward(stored)),
            }
        };
        let mut fitting = erasures.rollups.iter().filter(|rules| scan.fits_buckets_of(rules.width).is_ok());
        if let Some(id) = scan.rollup {
            let can_cut =
                |rules: &&RollupRules| rules.cut_by(scan.time).all(|it| it.min >= rules.follows_from);
            let rules = fitting.find(|rules| rules.id == id).filter(|it| scan.time.is_empty() || can_cut(it));
            let rules =
                rules.ok_or_else(|| SegmentError::Unavailable("the rollup cannot answer that".into()))?;
            return Ok(Some(with(rules, rules.reads_from(), i64::MIN)));
        }
        if has_moments || Settled::new(&scan.output).is_some() {
            return Ok(None);
        }
        let points = |rollup| of(rollup).map(|it| it.points).sum::<u64>();
        let smaller = fitting.filter(|rules| (1..=points(None)).contains(&points(Some(rules.id))));
        let each = smaller.map(|it| with(it, erasures.keep_from, erasures.keep_from.max(it.counts_from)));
        Ok(each.filter(|it| !it.buckets.is_empty()).max_by_key(|it| it.reader.rules.width))
    }

    pub fn over(self, segments: Vec<Segment>, memtables: Vec<Snapshot>) -> Unplanned {
        let of = |rollup| -> Vec<_> {
            let is_wanted =
                |it: &&Segment| it.summary.rollup == rollup && it.summary.tables.contains(&self.scan.table);
            segments.iter().filter(is_wanted).cloned().collect()
        };
        Unplanned {
            raw: (of(None), memtables),
            figures: of(Some(self.reader.rules.id)),
            passes: None,
            rolled: self,
        }
    }

    fn figures(&self, reader: &TableReader, segments: Vec<Segment>, stale: Arc<Windows>) -> Planner {
        let Self { scan, buckets, .. } = self;
        let Output::Aggregate { aggregates, .. } = &scan.output else {
            unreachable!("a rollup fits no other")
        };
        // A field that was dropped has no values, like one that never had any.
        let unless_dropped = |field: Column| match reader.erasures.is_dropped(field.id) {
            true => Column { id: columns::NO_FIELD, ..field },
            false => field,
        };
        let input = |aggregate: &Aggregate| scan.stored(aggregate.inputs().next()?).map(unless_dropped);
        let (inputs, erasures) = (aggregates.iter().map(input).collect(), reader.erasures.clone());
        let figures = Figures { inputs, erasures, stale };
        let columns = Output::Rows(figures.columns(aggregates));
        // The sink sees to dropped fields.
        let erasures =
            Erasures { dropped_columns: Vec::new(), ..reader.erasures.for_rollup(reader.rules.id) };
        reader.planner(reader.scan(*buckets, columns), erasures, (segments, Vec::new()), |query| {
            (query.output, query.role) = (scan.output.clone(), Role::AnswerFromFigures(figures));
        })
    }
}

impl Unplanned {
    /// Plans one pass.
    pub fn plan(self) -> BoxFuture<'static, Result<Planned, SegmentError>> {
        Box::pin(self.plan_pass())
    }

    async fn plan_pass(mut self) -> Result<Planned, SegmentError> {
        let (RolledScan { reader, scan, buckets }, raw) = (&self.rolled, &self.raw);
        let within = |time: TimeRange| Scan { time: time.intersect(scan.time), ..scan.clone() };
        let plain = |time| reader.planner(within(time), reader.erasures.clone(), raw.clone(), |_| {});
        if buckets.is_empty() {
            return Ok((vec![plain(TimeRange::ALL)], None));
        }
        let mut planners = Vec::new();
        let passes = self.passes.get_or_insert_with(|| {
            reader.engine.env.metrics().counter("rollup_scans", "Scans that read a rollup's segments").inc();
            planners.extend(buckets.min.checked_sub(1).map(|max| plain(TimeRange { min: i64::MIN, max })));
            reader.stale(&raw.0, raw.1.clone(), (*buckets, *buckets))
        });
        if let Some((reader, stale)) = passes.next(reader).await? {
            let stale = Arc::new(stale);
            planners.push(self.rolled.figures(&reader, self.figures.clone(), stale.clone()));
            if !stale.is_empty() {
                planners.push(reader.planner_within(within(*buckets), stale, raw.clone(), Role::Answer));
            }
        }
        if !passes.are_done() {
            return Ok((planners, Some(self)));
        }
        planners.extend(buckets.max.checked_add(1).map(|min| plain(TimeRange { min, max: i64::MAX })));
        Ok((planners, None))
    }
}
