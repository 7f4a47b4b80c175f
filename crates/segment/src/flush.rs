//! Turning memtables into a set of segments.
//!
//! One thread writes under a million short series a second, and a shard can get them faster. So a large table is cut into
//! *lots* of neighbouring series, which are drafted side by side and then become the set's segments in turn.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::StreamExt;
use futures::future::RemoteHandle;
use futures::stream::FuturesOrdered;
use smallvec::SmallVec;
use windlass_base::{ClusterId, Env, Sequence, TableId, drop_aside};
use windlass_scan::TimeRange;

use crate::format::{Draft, Layout};
use crate::memtable::{BlockView, Series};
use crate::rewrite::{Rewriter, STEP_WEIGHT};
use crate::tags::Probes;
use crate::timeline::Piece;
use crate::{Built, Engine, Erase, Erasures, Keep, SegmentFormat, SegmentId, Snapshot};

/// A lot takes as much of its memtable as this many segments have bytes. It makes from one to three.
const SEGMENTS_PER_LOT: usize = 4;
/// A lot in progress needs about as much memory again. So a table gets a lane for this many lots, and with one is not cut.
const LOTS_PER_LANE: usize = 3;
const MAX_LANES: usize = 4;

/// Whether anybody waits for some flushes. Clones share that.
#[derive(Clone, Default)]
pub struct Haste(Arc<AtomicUsize>);

impl Haste {
    /// It lasts while the result is held.
    #[must_use]
    pub fn ask(&self) -> impl Send + use<> {
        struct Asked(Haste);
        impl Drop for Asked {
            fn drop(&mut self) {
                self.0.0.fetch_sub(1, Relaxed);
            }
        }
        self.0.fetch_add(1, Relaxed);
        Asked(self.clone())
    }

    pub fn is_asked(&self) -> bool {
        self.0.load(Relaxed) > 0
    }

    async fn compute<T: Send + 'static>(&self, env: &Env, work: impl FnOnce() -> T + Send + 'static) -> T {
        if self.is_asked() { env.compute_ahead(work).await } else { env.compute(work).await }
    }
}

/// A flush in progress. If a call is dropped halfway, the next one panics: the output would have a gap.
pub struct Flush {
    env: Env,
    haste: Haste,
    /// Away while a compute thread works on it.
    state: Option<Box<State>>,
    /// Of the table that was cut: the lots that have begun, and the drafts of those that have ended.
    running: FuturesOrdered<RemoteHandle<Vec<Draft>>>,
    drafts: VecDeque<Draft>,
}

struct State {
    cluster: ClusterId,
    keep: Keep,
    erase: Option<Erase>,
    /// The lowest of the batches, and that of the outputs.
    stamps: (Sequence, Sequence),
    /// Those not yet begun, the last first. `None` until the first step.
    tables: Option<Vec<TableId>>,
    /// Writes the tables that are not cut, and seals all segments.
    lane: Lane,
    /// Those not yet begun, and how many of them may run at once.
    lots: VecDeque<Lane>,
    lanes: usize,
    id: SegmentId,
    done: bool,
}

/// Some series of one table, and what writes them.
struct Lane {
    memtables: Vec<Snapshot>,
    /// What is left, the last first, each with the position of its memtable.
    series: Vec<(Series, usize)>,
    pieces: Vec<Piece<usize>>,
    rewriter: Rewriter,
    /// Of one output, at most.
    expected_bytes: usize,
}

impl Flush {
    pub(crate) fn new(engine: &Engine, memtables: Vec<Snapshot>, keep: Keep) -> Self {
        let lowest = memtables.iter().map(Snapshot::lowest_stamp).min().unwrap_or_default();
        let stamp = engine.output_stamp(memtables.iter().map(Snapshot::stamp).max().unwrap_or_default());
        let state = State {
            cluster: engine.cluster,
            keep,
            erase: engine.erase.clone(),
            stamps: (lowest, stamp.expect("a flush knows the catalog of its batches")),
            tables: None,
            lane: Lane::new(memtables, engine.layout()),
            lots: VecDeque::new(),
            lanes: 1,
            id: SegmentId { set: engine.env.random(), part: 0 },
            done: false,
        };
        let (haste, running, drafts) = Default::default();
        Self { env: engine.env.clone(), haste, state: Some(Box::new(state)), running, drafts }
    }

    /// Has it work at the priority of requests whenever `haste` is asked for.
    #[must_use]
    pub fn heeding(self, haste: Haste) -> Self {
        Self { haste, ..self }
    }

    /// The next segment. A manifest lists all of them at once, in this order.
    pub async fn next(&mut self) -> Option<Built> {
        let (mut state, mut built) = (self.state.take().expect("a flush was stopped halfway"), None);
        while built.is_none() && !state.done {
            // Half of the threads are left to scans and merges.
            while self.running.len() < state.lanes.min(self.env.parallelism().div_ceil(2))
                && let Some(lot) = state.lots.pop_front()
            {
                self.running.push_back(self.env.drive(lot.draft_all(self.env.clone(), self.haste.clone())));
            }
            // A table's last segment differs from the others, so one waits until it is known whether another follows.
            if self.drafts.len() < 2
                && let Some(drafts) = self.running.next().await
            {
                self.drafts.extend(drafts);
            } else if let Some(draft) = self.drafts.pop_front() {
                let may_go_on = !self.drafts.is_empty();
                (built, state) =
                    self.haste.compute(&self.env, move || (Some(state.seal(draft, may_go_on)), state)).await;
            } else {
                (built, state) = self.haste.compute(&self.env, move || (state.step(), state)).await;
            }
        }
        self.state = Some(state);
        built
    }
}

/// A flush ends halfway, and on the event loop, when its shard moves.
impl Drop for Lane {
    fn drop(&mut self) {
        if !self.series.is_empty() {
            drop_aside(std::mem::take(&mut self.series));
        }
    }
}

impl State {
    fn step(&mut self) -> Option<Built> {
        self.lane.begin_step();
        while self.lane.rewriter.weight < STEP_WEIGHT {
            self.done = self.lane.series.is_empty() && !self.begin_table();
            if self.done || self.lane.is_full() || !self.lots.is_empty() {
                let built = self.lane.rewriter.writers[1].finish(self.cluster, self.id, self.stamps.1);
                self.id.part += u32::from(built.is_some());
                return built;
            }
            self.lane.write_series();
        }
        None
    }

    fn seal(&mut self, draft: Draft, may_go_on: bool) -> Built {
        let id = self.id;
        self.id.part += 1;
        self.lane.rewriter.writers[1].seal(draft, may_go_on, (self.cluster, id, self.stamps.1))
    }

    /// Moves to the next table with series that are kept. False if there is none.
    fn begin_table(&mut self) -> bool {
        let Lane { memtables, series, rewriter, .. } = &mut self.lane;
        let tables = self.tables.get_or_insert_with(|| {
            let mut tables: Vec<_> = memtables.iter().flat_map(Snapshot::tables).collect();
            tables.sort_unstable_by(|a, b| b.cmp(a));
            tables.dedup();
            tables
        });
        while series.is_empty() && self.lots.is_empty() {
            let Some(table) = tables.pop() else { return false };
            let Some(places) = (self.keep)(table) else { continue };
            let erasures = || Erasures::of(self.erase.as_ref(), table, TimeRange::ALL, self.stamps.0);
            let (layout, order, mut bytes) = (rewriter.layout, rewriter.layout.order(&places), 0);
            for (position, memtable) in memtables.iter().enumerate() {
                let is_kept = |it: &Series| places.contains_hashed(it.key(), it.hash());
                let kept = memtable.series(table, &Probes::default(), order, is_kept);
                bytes += kept.len() * memtable.bytes_per_series();
                series.extend(kept.into_iter().map(|it| (it, position)));
            }
            if memtables.len() > 1 {
                let place = |series: &Series| order.place(series.key(), series.hash());
                series.sort_by(|(a, _), (b, _)| (place(a), a.key()).cmp(&(place(b), b.key())));
            }
            series.reverse();
            let lots = (bytes / layout.sizes.segment_bytes.saturating_mul(SEGMENTS_PER_LOT).max(1))
                .min(series.len());
            self.lanes = MAX_LANES.min(lots / LOTS_PER_LANE);
            if self.lanes < 2 || layout.format == SegmentFormat::FIRST {
                rewriter.begin_table(&places, erasures());
                continue;
            }
            let (size, mut rest) = (series.len().div_ceil(lots), std::mem::take(series));
            while !rest.is_empty() {
                let mut lot = Lane::new(memtables.clone(), layout);
                lot.rewriter.begin_table(&places, erasures());
                lot.series = rest.split_off(start_of_series(&rest, rest.len().saturating_sub(size)));
                self.lots.push_back(lot);
            }
        }
        true
    }
}

/// The first position that has the same series as the one `at`, which several memtables may hold.
#[inline]
fn start_of_series(series: &[(Series, usize)], at: usize) -> usize {
    let key = series[at].0.key();
    series[..at].iter().rposition(|it| it.0.key() != key).map_or(0, |other| other + 1)
}

impl Lane {
    fn new(memtables: Vec<Snapshot>, layout: Layout) -> Self {
        let (held, segment_bytes) = (memtables.iter().map(Snapshot::bytes), layout.sizes.segment_bytes);
        Self {
            expected_bytes: held.sum::<usize>().min(segment_bytes + segment_bytes / 8),
            memtables,
            series: Vec::new(),
            pieces: Vec::new(),
            rewriter: Rewriter::new(layout, None),
        }
    }

    fn begin_step(&mut self) {
        if self.rewriter.writers[1].bytes() == 0 {
            self.rewriter.writers[1].reserve(self.expected_bytes);
        }
        self.rewriter.weight = 0;
    }

    fn is_full(&self) -> bool {
        self.rewriter.writers[1].bytes() >= self.rewriter.layout.sizes.segment_bytes
    }

    /// Writes a lot.
    async fn draft_all(self, env: Env, haste: Haste) -> Vec<Draft> {
        let (mut unfinished, mut drafts) = (Some(Box::new(self)), Vec::new());
        while let Some(mut lane) = unfinished {
            let step = move || (lane.step_of_lot(), Some(lane).filter(|lane| !lane.series.is_empty()));
            let draft;
            (draft, unfinished) = haste.compute(&env, step).await;
            drafts.extend(draft);
        }
        drafts
    }

    fn step_of_lot(&mut self) -> Option<Draft> {
        self.begin_step();
        while self.rewriter.weight < STEP_WEIGHT {
            self.write_series();
            if self.series.is_empty() || self.is_full() {
                return self.rewriter.writers[1].draft(true);
            }
        }
        None
    }

    fn write_series(&mut self) {
        let Self { memtables, series, pieces, rewriter, .. } = self;
        let (last, _) = &series[series.len() - 1];
        let (table, key) = (last.table(), last.key());
        let (rest, same) = series.split_at(start_of_series(series, series.len() - 1));
        let ahead = |steps| rest.iter().nth_back(steps).map(|it| &it.0);
        ahead(9).inspect(|series| series.prefetch_page());
        ahead(6).inspect(|series| series.prefetch_head());
        ahead(3).inspect(|series| series.prefetch_start());
        ahead(0).inspect(|series| series.prefetch());
        let mut blocks: SmallVec<[_; 4]> =
            same.iter().rev().flat_map(|(series, memtable)| memtables[*memtable].blocks(series)).collect();
        BlockView::sort(&mut blocks);

        let (erasures, holes) = (&rewriter.erasures, rewriter.erasures.holes(key));
        for (place, block) in blocks.iter().enumerate() {
            let weight = block.weight();
            rewriter.weight += weight as usize;
            block.for_each_remnant((erasures, &holes), erasures.unexpired(), |time| {
                pieces.push(Piece { time, weight, place });
            });
        }
        // Most series of a large fleet have one row here, which needs no merging and no turning into columns.
        if let ([block], [_]) = (&blocks[..], &pieces[..])
            && let Some(values) = block.lone_row().filter(|_| erasures.dropped_columns.is_empty())
        {
            rewriter.writers[1].write_lone((table, key), block.time.min, values);
            pieces.clear();
        } else {
            pieces.sort_unstable_by_key(|piece| piece.time.min);
            rewriter.rewrite((table, key), pieces, |place| blocks[place]).expect("blocks need no parsing");
        }
        drop(blocks);
        series.truncate(rest.len());
    }
}

#[test]
fn haste_lasts_until_the_last_who_asked_for_it_has_gone() {
    let haste = Haste::default();
    let (first, second) = (haste.ask(), haste.clone().ask());
    drop(first);
    assert!(haste.is_asked());
    drop(second);
    assert!(!haste.is_asked());
}
