//! Merging segments into fewer, with longer runs and without overwritten points.
//!
//! Inputs and outputs are sorted by table and series, so a compaction streams: it holds one
//! segment of each input set and the two being written, however much it merges. Inputs in another order go through [`resort`].

mod input;
mod plan;
mod recover;
mod resort;
mod series;

use std::collections::VecDeque;
use std::ops::{ControlFlow, RangeInclusive};

use bytes::Bytes;
pub use plan::{Effort, Plan, plan_compaction, plan_compaction_within};
pub(crate) use plan::{SETTLED_BYTES, Set, sets};
pub use recover::{Recovered, Recovery, Rival, Surroundings};
use smallvec::SmallVec;
use windlass_base::{ClusterId, DecodeError, Sequence, TableId};
use windlass_scan::TimeRange;

use self::input::Input;
use self::recover::Sieve;
use self::resort::{Mark, Pass};
use crate::rewrite::{Rewriter, SEGMENT_BYTES, STEP_WEIGHT};
use crate::{Built, Engine, Erase, Erasures, Keep, Segment, SegmentError, SegmentFormat, SegmentId};

/// The inputs that are in another order share the room of this many segments, or of fewer on a small node.
const RESORT_SEGMENTS: usize = 8;
/// A merge with up to this many bytes of them, or with just one, reads each only once, however many passes that takes.
pub const RESORTED_AT_ONCE: u64 = SEGMENT_BYTES as u64;

/// A merge in progress. After an error, or if a call is dropped halfway, it only gives errors.
pub struct Compaction {
    engine: Engine,
    /// Or why there is none. It is away while a compute thread works on it.
    state: Result<Box<State>, &'static str>,
}

struct State {
    cluster: ClusterId,
    keep: Keep,
    erase: Option<Erase>,
    /// From the lowest of the inputs to that of the outputs.
    stamps: RangeInclusive<Sequence>,
    /// Of one output.
    expected_bytes: usize,
    /// Oldest first.
    sets: Vec<InputSet>,
    /// The bytes that a [`Pass`] may keep. `None` until it is known which inputs need any.
    pass_room: Option<usize>,
    /// Whether a segment's bytes are held from one pass to the next.
    holds_sources: bool,
    /// With the position of its set.
    pass: Option<(usize, Pass)>,
    /// The table whose erasures the rewriter has.
    table: Option<TableId>,
    rewriter: Rewriter,
    /// What each of the rewriter's writers will be called.
    ids: [SegmentId; 2],
    /// For a [`Recovery`], which chooses points and does not merge them.
    sieve: Option<Sieve>,
}

struct InputSet {
    /// Each with its position among all the inputs.
    unread: VecDeque<(usize, Segment)>,
    input: Option<(usize, Input)>,
    /// If it is one segment in another order: the last series that a pass has taken, if any.
    resorted: Option<Option<Mark>>,
    /// That segment's bytes, if they are held.
    source: Option<Bytes>,
}

enum Step {
    /// The set at this position needs its next segment.
    Read(usize),
    Again,
    Output(Option<Built>),
}

impl Compaction {
    pub(crate) fn new(engine: &Engine, segments: Vec<Segment>, keep: Keep) -> Self {
        let (env, segment_bytes) = (&engine.env, engine.sizes.segment_bytes);
        let stamps = || segments.iter().map(|segment| segment.summary.stamp);
        let Some(stamp) = engine.output_stamp(stamps().max().unwrap_or_default()) else {
            return Self { engine: engine.clone(), state: Err("the catalog is older than the segments") };
        };
        if segments.iter().any(|segment| segment.summary.is_volume()) {
            return Self {
                engine: engine.clone(),
                state: Err("a volume must be opened before its segments are merged"),
            };
        }
        let sets = plan::sets(segments.iter().map(|segment| &segment.summary));
        let input_bytes: u64 = segments.iter().map(|segment| segment.summary.bytes).sum();
        let mut layout = engine.layout();
        // Erasing from a large set of an earlier format is not worth reading it many times for.
        let is_large = input_bytes / RESORT_SEGMENTS as u64 > segment_bytes as u64;
        if is_large && sets.len() == 1 && segments[0].summary.format < SegmentFormat::THIRD {
            layout.format = layout.format.min(SegmentFormat::SECOND);
        }
        let series = segments.iter().map(|segment| segment.summary.series).sum();
        layout.has_totals = layout.format == SegmentFormat::THIRD && layout.sizes.is_crowded(series);
        let rewriter = Rewriter::new(layout, plan::late_cut(&sets.iter().collect::<Vec<_>>(), segment_bytes));
        let input_set = |set: &plan::Set| {
            let mut unread: Vec<_> =
                set.positions.iter().map(|&position| (position, segments[position].clone())).collect();
            unread.sort_by_key(|(_, segment)| segment.summary.id.part);
            InputSet { unread: unread.into(), input: None, resorted: None, source: None }
        };
        let output_bytes = layout.sizes.segment_bytes;
        let state = State {
            cluster: engine.cluster,
            keep,
            erase: engine.erase.clone(),
            stamps: stamps().min().unwrap_or_default()..=stamp,
            expected_bytes: (input_bytes as usize).min(output_bytes + output_bytes / 8),
            sets: sets.iter().map(input_set).collect(),
            pass_room: None,
            holds_sources: false,
            pass: None,
            table: None,
            rewriter,
            ids: [(); 2].map(|()| SegmentId { set: env.random(), part: 0 }),
            sieve: None,
        };
        Self { engine: engine.clone(), state: Ok(Box::new(state)) }
    }

    /// The next output. Outputs share no points, so any order is correct; a manifest lists them by
    /// [`SegmentId`] so that the planner finds each set's parts together.
    pub async fn next(&mut self) -> Result<Option<Built>, SegmentError> {
        loop {
            if let ControlFlow::Break(output) = self.advance().await? {
                return Ok(output);
            }
        }
    }

    /// Does a few milliseconds' work, and the reads that it needs.
    async fn advance(&mut self) -> Result<ControlFlow<Option<Built>>, SegmentError> {
        let state = std::mem::replace(&mut self.state, Err("the compaction was stopped"));
        let mut state = state.map_err(|reason| SegmentError::Unavailable(reason.into()))?;
        if state.pass_room.is_none() {
            state.part_other_orders(&self.engine).await?;
        }
        let mut arrived = None;
        loop {
            let step;
            (step, state) = self.engine.env.compute(move || (state.step(arrived), state)).await;
            let done = match step? {
                Step::Read(set) => {
                    let (held, (_, segment)) = (state.sets[set].source.take(), &state.sets[set].unread[0]);
                    arrived = Some(match held {
                        Some(bytes) => (set, bytes),
                        None => (set, segment.read_one(0..segment.summary.bytes).await?),
                    });
                    continue;
                }
                Step::Again => ControlFlow::Continue(()),
                Step::Output(built) => ControlFlow::Break(built),
            };
            self.state = Ok(state);
            return Ok(done);
        }
    }
}

impl State {
    /// Makes a set of each segment that has a table in another order than the output's.
    async fn part_other_orders(&mut self, engine: &Engine) -> Result<(), SegmentError> {
        let (layout, mut sets) = (self.rewriter.layout, Vec::<InputSet>::new());
        for set in std::mem::take(&mut self.sets) {
            let mut goes_on = false;
            for (position, segment) in set.unread {
                let is_in_order = match [segment.summary.format, layout.format]
                    .map(|it| it == SegmentFormat::THIRD)
                {
                    [true, true] => {
                        let (root, keep) = (engine.root(&segment).await?, segment.narrow(&self.keep));
                        let kept = root.tables.iter().filter_map(|entry| Some((entry, keep(entry.table)?)));
                        let mut kept =
                            kept.filter(|(entry, kept)| !entry.pieces_of(kept).is_empty()).peekable();
                        // It is all other shards'.
                        if kept.peek().is_none() {
                            continue;
                        }
                        kept.all(|(entry, kept)| entry.order == layout.order(&kept))
                    }
                    [was_placed, is_placed] => was_placed == is_placed,
                };
                if !(std::mem::replace(&mut goes_on, is_in_order) && is_in_order) {
                    sets.push(InputSet {
                        unread: VecDeque::new(),
                        input: None,
                        resorted: (!is_in_order).then_some(None),
                        source: None,
                    });
                }
                sets.last_mut().expect("one has been added").unread.push_back((position, segment));
            }
        }
        let resorted =
            || sets.iter().filter(|set| set.resorted.is_some()).map(|set| set.unread[0].1.summary.bytes);
        let passes = resorted().count();
        self.holds_sources = passes == 1 || resorted().sum::<u64>() <= RESORTED_AT_ONCE;
        self.pass_room = Some(
            engine.sizes.segment_bytes.saturating_mul(RESORT_SEGMENTS.min(engine.jobs_at_once()))
                / passes.max(2),
        );
        self.sets = sets;
        Ok(())
    }

    /// Takes the bytes of the next segment of the set at `at`.
    fn open(&mut self, at: usize, bytes: Bytes) -> Result<(), SegmentError> {
        let set = &mut self.sets[at];
        let (position, segment) = &set.unread[0];
        let keep = segment.narrow(&self.keep);
        if let Some(after) = &mut set.resorted {
            let (output, room) = ((self.cluster, self.rewriter.layout), self.pass_room.unwrap_or_default());
            set.source = self.holds_sources.then(|| bytes.clone());
            self.pass = Some((at, Pass::new((bytes, &segment.summary), output, keep, after.take(), room)?));
        } else {
            set.input = Some((*position, Input::open(bytes, self.cluster, &segment.summary, keep)?));
            set.unread.pop_front();
        }
        Ok(())
    }

    fn finish_pass(&mut self, at: usize, pass: Pass) -> Result<(), SegmentError> {
        let set = &mut self.sets[at];
        let (position, segment) = &set.unread[0];
        let (built, last) = pass.finish(self.cluster, &segment.summary);
        if let Some(Built { bytes, summary }) = built {
            set.input = Some((*position, Input::open(bytes, self.cluster, &summary, self.keep.clone())?));
        }
        set.unread.retain(|_| last.is_some());
        set.source.take_if(|_| last.is_none());
        set.resorted = Some(last);
        Ok(())
    }

    fn step(&mut self, arrived: Option<(usize, Bytes)>) -> Result<Step, SegmentError> {
        if let Some((set, bytes)) = arrived {
            self.open(set, bytes)?;
        }
        if let Some((set, mut pass)) = self.pass.take() {
            if pass.step()? {
                self.finish_pass(set, pass)?
            } else {
                self.pass = Some((set, pass))
            }
            return Ok(Step::Again);
        }
        // The timely writer gets nearly all. Memory that is reserved and never touched costs nothing.
        let timely = &mut self.rewriter.writers[1];
        if timely.bytes() == 0 {
            timely.reserve(self.expected_bytes);
        }
        self.rewriter.weight = 0;
        let segment_bytes = self.rewriter.layout.sizes.segment_bytes;
        while self.rewriter.weight < STEP_WEIGHT {
            if let Some(full) =
                self.rewriter.writers.iter().position(|writer| writer.bytes() >= segment_bytes)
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

    /// False if no series is left.
    fn merge_least_series(&mut self) -> Result<bool, DecodeError> {
        let tables =
            || self.sets.iter().enumerate().filter_map(|(position, set)| Some((position, set.table()?)));
        let Some(least) = tables().map(|(_, table)| table.rank()).min() else { return Ok(false) };
        let (positions, tables): (SmallVec<[_; 16]>, SmallVec<[_; 16]>) =
            tables().filter(|(_, table)| table.rank() == least).unzip();
        if !self.rewriter.writers.iter().all(|writer| writer.precedes(least)) {
            return Err(DecodeError("the segments of a set are out of order"));
        }
        if self.table.replace(least.0) != Some(least.0) {
            let erasures = Erasures::of(self.erase.as_ref(), least.0, TimeRange::ALL, *self.stamps.start());
            self.rewriter.begin_table(&tables[0].kept, erasures);
        }
        match &mut self.sieve {
            None => series::merge(&mut self.rewriter, &tables)?,
            Some(sieve) => {
                let sources = positions.iter().flat_map(|&set| &self.sets[set].input).map(|it| it.0);
                sieve.sift(&mut self.rewriter, &Vec::from_iter(sources.zip(tables.iter().copied())))?
            }
        }
        drop(tables);
        for position in positions {
            self.sets[position].input.as_mut().expect("it is at a table").1.advance()?;
        }
        Ok(true)
    }

    fn finish(&mut self, writer: usize) -> Option<Built> {
        let id = self.ids[writer];
        self.ids[writer].part += 1;
        self.rewriter.writers[writer].finish(self.cluster, id, *self.stamps.end())
    }
}

impl InputSet {
    fn table(&self) -> Option<&input::Table> {
        self.input.as_ref()?.1.table.as_ref()
    }
}
