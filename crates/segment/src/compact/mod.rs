//! Merging segments into fewer, with longer runs and without overwritten points.
//!
//! Inputs and outputs are sorted by table and series key, so a compaction streams: it holds one
//! segment of each input set and the two being written, however much it merges.

mod input;
mod plan;
mod series;

use std::collections::VecDeque;

use bytes::Bytes;
pub use plan::{Effort, Plan, plan_compaction};
use windlass_base::{ClusterId, DecodeError, Env, Sequence};

use self::input::Input;
use self::series::SeriesMerger;
use crate::{Built, Keep, Segment, SegmentError, SegmentId};

/// An output ends with the series that takes it past this size. The store moves an object this
/// large without delaying the WAL's small ones much.
pub(crate) const SEGMENT_BYTES: usize = 16 << 20;
/// A compaction gives up its compute thread after writing this much: some ten milliseconds' work.
const STEP_BYTES: usize = 1 << 20;

/// A merge in progress. After an error, or if a call is dropped halfway, it only gives errors.
pub struct Compaction {
    env: Env,
    /// Away while a compute thread works on it.
    state: Option<Box<State>>,
}

struct State {
    cluster: ClusterId,
    keep: Keep,
    stamp: Sequence,
    segment_bytes: usize,
    /// Oldest first.
    sets: Vec<InputSet>,
    merger: SeriesMerger,
    /// What each of the merger's writers will be called.
    ids: [SegmentId; 2],
}

struct InputSet {
    unread: VecDeque<Segment>,
    input: Option<Input>,
}

enum Step {
    /// The set at this position needs its next segment.
    Read(usize),
    Again,
    Output(Option<Built>),
}

impl Compaction {
    pub(crate) fn new(
        env: Env,
        cluster: ClusterId,
        segments: Vec<Segment>,
        keep: Keep,
        segment_bytes: usize,
    ) -> Self {
        let sets = plan::sets(segments.iter().map(|segment| &segment.summary));
        let merger = SeriesMerger::new(plan::late_cut(&sets.iter().collect::<Vec<_>>(), segment_bytes));
        let input_set = |set: &plan::Set| {
            let mut unread: Vec<_> =
                set.positions.iter().map(|&position| segments[position].clone()).collect();
            unread.sort_by_key(|segment| segment.summary.id.part);
            InputSet { unread: unread.into(), input: None }
        };
        let stamp = segments.iter().map(|segment| segment.summary.stamp).max().unwrap_or_default();
        let ids = [(); 2].map(|()| SegmentId { set: env.random(), part: 0 });
        let state = State {
            cluster,
            keep,
            stamp,
            segment_bytes,
            sets: sets.iter().map(input_set).collect(),
            merger,
            ids,
        };
        Self { env, state: Some(Box::new(state)) }
    }

    /// The next output. Outputs share no points, so any order is correct; a manifest lists them by
    /// [`SegmentId`] so that the planner finds each set's parts together.
    pub async fn next(&mut self) -> Result<Option<Built>, SegmentError> {
        let mut state = self
            .state
            .take()
            .ok_or_else(|| SegmentError::Unavailable("the compaction was stopped".into()))?;
        let mut arrived = None;
        loop {
            let step;
            (step, state) = self.env.compute(move || (state.step(arrived), state)).await;
            arrived = match step? {
                Step::Read(set) => {
                    let segment = &state.sets[set].unread[0];
                    Some((set, segment.read_one(0..segment.summary.bytes).await?))
                }
                Step::Again => None,
                Step::Output(built) => {
                    self.state = Some(state);
                    return Ok(built);
                }
            };
        }
    }
}

impl State {
    fn step(&mut self, arrived: Option<(usize, Bytes)>) -> Result<Step, SegmentError> {
        if let Some((set, bytes)) = arrived {
            let set = &mut self.sets[set];
            let segment = set.unread.pop_front().expect("only unread segments are read");
            set.input = Some(Input::open(bytes, self.cluster, &segment.summary, &self.keep)?);
        }
        let pause_at = self.written() + STEP_BYTES;
        while self.written() < pause_at {
            if let Some(full) =
                self.merger.writers.iter().position(|writer| writer.bytes() >= self.segment_bytes)
            {
                return Ok(Step::Output(self.finish(full)));
            }
            if let Some(set) =
                self.sets.iter().position(|set| set.table().is_none() && !set.unread.is_empty())
            {
                self.sets[set].input = None;
                return Ok(Step::Read(set));
            }
            if !self.merge_least_series()? {
                return Ok(Step::Output(self.finish(0).or_else(|| self.finish(1))));
            }
        }
        Ok(Step::Again)
    }

    fn written(&self) -> usize {
        self.merger.writers.iter().map(|writer| writer.bytes()).sum()
    }

    /// False if no series is left.
    fn merge_least_series(&mut self) -> Result<bool, DecodeError> {
        let tables =
            || self.sets.iter().enumerate().filter_map(|(position, set)| Some((position, set.table()?)));
        let Some(least) = tables().map(|(_, table)| table.position()).min() else { return Ok(false) };
        let (positions, tables): (Vec<_>, Vec<_>) =
            tables().filter(|(_, table)| table.position() == least).unzip();
        if !self.merger.writers.iter().all(|writer| writer.precedes(least)) {
            return Err(DecodeError("the segments of a set are out of order"));
        }
        self.merger.merge(&tables)?;
        for position in positions {
            self.sets[position].input.as_mut().expect("it is at a table").advance(&self.keep)?;
        }
        Ok(true)
    }

    fn finish(&mut self, writer: usize) -> Option<Built> {
        let id = self.ids[writer];
        self.ids[writer].part += 1;
        std::mem::take(&mut self.merger.writers[writer]).finish(self.cluster, id, self.stamp)
    }
}

impl InputSet {
    fn table(&self) -> Option<&input::Table> {
        self.input.as_ref()?.table.as_ref()
    }
}
