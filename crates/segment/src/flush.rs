//! Turning memtables into a set of segments.

use windlass_base::{ClusterId, Env, Sequence, TableId};
use windlass_scan::TimeRange;

use crate::memtable::{BlockView, Series};
use crate::rewrite::{Rewriter, STEP_WEIGHT};
use crate::tags::Probes;
use crate::timeline::Piece;
use crate::{Built, Engine, Erase, Erasures, Keep, SegmentId, Snapshot};

/// A flush in progress. If a call is dropped halfway, the next one panics: the output would have a gap.
pub struct Flush {
    env: Env,
    /// Away while a compute thread works on it.
    state: Option<Box<State>>,
}

struct State {
    cluster: ClusterId,
    memtables: Vec<Snapshot>,
    keep: Keep,
    erase: Option<Erase>,
    /// The lowest of the batches, and that of the outputs.
    stamps: (Sequence, Sequence),
    segment_bytes: usize,
    /// Of one output, at most.
    expected_bytes: usize,
    /// Those not yet begun, the last first. `None` until the first step.
    tables: Option<Vec<TableId>>,
    /// What is left of the table being written, the last first, each with the position of its memtable.
    series: Vec<(Series, usize)>,
    pieces: Vec<Piece<usize>>,
    rewriter: Rewriter,
    id: SegmentId,
    done: bool,
}

impl Flush {
    pub(crate) fn new(engine: &Engine, memtables: Vec<Snapshot>, keep: Keep) -> Self {
        let lowest = memtables.iter().map(Snapshot::lowest_stamp).min().unwrap_or_default();
        let stamp = engine.output_stamp(memtables.iter().map(Snapshot::stamp).max().unwrap_or_default());
        let (held, segment_bytes) = (memtables.iter().map(Snapshot::bytes), engine.sizes.segment_bytes);
        let state = State {
            cluster: engine.cluster,
            expected_bytes: held.sum::<usize>().min(segment_bytes + segment_bytes / 8),
            memtables,
            keep,
            erase: engine.erase.clone(),
            stamps: (lowest, stamp.expect("a flush knows the catalog of its batches")),
            segment_bytes,
            tables: None,
            series: Vec::new(),
            pieces: Vec::new(),
            rewriter: Rewriter::new(engine.layout(), None),
            id: SegmentId { set: engine.env.random(), part: 0 },
            done: false,
        };
        Self { env: engine.env.clone(), state: Some(Box::new(state)) }
    }

    /// The next segment. A manifest lists all of them at once, in this order.
    pub async fn next(&mut self) -> Option<Built> {
        let (mut state, mut built) = (self.state.take().expect("a flush was stopped halfway"), None);
        while built.is_none() && !state.done {
            (built, state) = self.env.compute(move || (state.step(), state)).await;
        }
        self.state = Some(state);
        built
    }
}

impl State {
    fn step(&mut self) -> Option<Built> {
        if self.rewriter.writers[1].bytes() == 0 {
            self.rewriter.writers[1].reserve(self.expected_bytes);
        }
        self.rewriter.weight = 0;
        while self.rewriter.weight < STEP_WEIGHT {
            self.done = self.series.is_empty() && !self.begin_table();
            let writer = &mut self.rewriter.writers[1];
            if self.done || writer.bytes() >= self.segment_bytes {
                let id = self.id;
                self.id.part += 1;
                return writer.finish(self.cluster, id, self.stamps.1);
            }
            self.write_series();
        }
        None
    }

    /// Moves to the next table with series that are kept. False if there is none.
    fn begin_table(&mut self) -> bool {
        let tables = self.tables.get_or_insert_with(|| {
            let mut tables: Vec<_> = self.memtables.iter().flat_map(Snapshot::tables).collect();
            tables.sort_unstable_by(|a, b| b.cmp(a));
            tables.dedup();
            tables
        });
        while self.series.is_empty() {
            let Some(table) = tables.pop() else { return false };
            let Some(places) = (self.keep)(table) else { continue };
            self.rewriter.begin_table(
                &places,
                Erasures::of(self.erase.as_ref(), table, TimeRange::ALL, self.stamps.0),
            );
            let order = self.rewriter.layout.order(&places);
            for (position, memtable) in self.memtables.iter().enumerate() {
                let is_kept = |it: &Series| places.contains_hashed(it.key(), it.hash());
                let kept = memtable.series(table, &Probes::default(), order, is_kept);
                self.series.extend(kept.into_iter().map(|it| (it, position)));
            }
            if self.memtables.len() > 1 {
                let place = |series: &Series| order.place(series.key(), series.hash());
                self.series.sort_by(|(a, _), (b, _)| (place(a), a.key()).cmp(&(place(b), b.key())));
            }
            self.series.reverse();
        }
        true
    }

    fn write_series(&mut self) {
        let Self { memtables, series, pieces, rewriter, .. } = self;
        let (last, _) = &series[series.len() - 1];
        let (table, key) = (last.table(), last.key());
        let (rest, same) =
            series.split_at(series.iter().rposition(|it| it.0.key() != key).map_or(0, |at| at + 1));
        let ahead = |steps| rest.iter().nth_back(steps).map(|it| &it.0);
        ahead(5).inspect(|series| series.prefetch_head());
        ahead(2).inspect(|series| series.prefetch_start());
        ahead(0).inspect(|series| series.prefetch());
        let mut blocks: Vec<_> =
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
        pieces.sort_unstable_by_key(|piece| piece.time.min);
        rewriter.rewrite((table, key), pieces, |place| blocks[place]).expect("blocks need no parsing");
        series.truncate(rest.len());
    }
}
