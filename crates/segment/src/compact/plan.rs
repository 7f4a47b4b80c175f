//! Which segments to merge, and where to cut the result.
//!
//! The unit is the *set*: the segments that one flush or one side of a compaction wrote. Sets of
//! like size merge six at a time, so a point is rewritten about three times in its first hours and
//! a scan meets a number of sets that is logarithmic in the history.
//!
//! A manifest's order is what makes a later write win, and a merge moves its inputs to one place in
//! it. A set may move past another only if they share no time, and so no point. That freedom lets
//! the thin sets of late data find each other across the large sets between them.

use windlass_scan::TimeRange;

use crate::rewrite::SEGMENT_BYTES;
use crate::{SegmentFormat, Summary};

/// A routine merge takes at least this many sets,
const MIN_SETS: usize = 6;
/// which together are so many times the largest. That bounds how often a point is rewritten. Flushes of very uneven
/// size seldom reach the first figure, so more sets merge for less.
const GROWTH_BY_SETS: [(usize, f64); 3] = [(MIN_SETS, 5.0), (12, 3.0), (MAX_SETS, 1.5)];
/// One segment of each input set is in memory at a time.
const MAX_SETS: usize = 16;
/// The most that one compaction reads.
const MAX_INPUT_BYTES: u64 = 512 << 20;
/// Sets of this size are too large for a routine merge of their like.
pub const SETTLED_BYTES: u64 = MAX_INPUT_BYTES / MIN_SETS as u64;
/// A set of the third format is *sparse* if it has this many series, and less than this for each. Much of it is then keys,
/// which a merge stores once. So sparse sets go on merging up to a larger size.
const SPARSE_SERIES: u64 = 128 << 10;
const SPARSE_SERIES_BYTES: u64 = 128;
const MAX_SPARSE_INPUT_BYTES: u64 = 8 << 30;
/// Large sparse sets merge for so little growth, if merges are seen to shrink them: the largest has so many times the
/// points for each series that some other set has.
const SPARSE_GROWTH: f64 = 1.5;
const RECURRENCE: f64 = 1.2;
/// A series is never divided among segments, so a merge holds all of it twice.
const MAX_SERIES_BYTES: u64 = 64 << 20;
/// A summary does not say how large the largest series is. It is taken to be this many times the mean.
const SERIES_SKEW: u64 = 32;

/// Data is late if it is this many times thinner in time than what follows it.
const LATE_THINNESS: f64 = 16.0;

/// Segments to merge.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Rising positions in the list; not always adjacent.
    pub inputs: Vec<usize>,
    /// The input whose place the outputs take.
    pub anchor: usize,
}

/// How hard to compact.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// While writes arrive: each point is rewritten a few times in all.
    Routine,
    /// Whatever can be merged, even a large set with a tiny one. Repeating it ends with no plan.
    Full,
}

/// The segments of one set.
pub struct Set {
    /// In the list that the set was found in.
    pub positions: Vec<usize>,
    id: u64,
    pub bytes: u64,
    /// An estimate of the bytes of the largest series.
    heaviest: u64,
    pub time: TimeRange,
    bulk: TimeRange,
    /// Of segments in the third format.
    series: u64,
    points: u64,
}

impl Set {
    pub fn is_sparse(&self) -> bool {
        self.series >= SPARSE_SERIES
            && self.bytes / SPARSE_SERIES_BYTES < self.series
            && self.bytes < MAX_SPARSE_INPUT_BYTES / MIN_SETS as u64
    }

    fn points_per_series(&self) -> f64 {
        self.points as f64 / self.series as f64
    }
}

/// The sets among `segments`, oldest first.
///
/// Parts that are listed apart count as separate sets. Were `a0 b a1` taken for `a` and then `b`, a
/// merge of `b` with newer sets could move those in front of `a1` unnoticed, and lose overwrites. So does a part
/// that is listed again, for other series, since a set is read as one run of keys.
pub fn sets<'a>(segments: impl Iterator<Item = &'a Summary>) -> Vec<Set> {
    let mut sets: Vec<Set> = Vec::new();
    let mut parts = Vec::new();
    for (position, summary) in segments.enumerate() {
        if sets.last().is_none_or(|set| set.id != summary.id.set) || parts.contains(&summary.id.part) {
            parts.clear();
            let (id, none) = (summary.id.set, TimeRange::EMPTY);
            sets.push(Set {
                positions: Vec::new(),
                id,
                bytes: 0,
                heaviest: 0,
                time: none,
                bulk: none,
                series: 0,
                points: 0,
            });
        }
        let set = sets.last_mut().expect("one has been added");
        set.positions.push(position);
        parts.push(summary.id.part);
        // Only its last series takes a segment past the usual size.
        let last = summary.bytes.saturating_sub(SEGMENT_BYTES as u64);
        set.heaviest = set.heaviest.max(last).max(summary.bytes / (summary.series / SERIES_SKEW).max(1));
        set.bytes += summary.bytes;
        if summary.format == SegmentFormat::THIRD {
            (set.series, set.points) =
                (set.series + summary.series, set.points.saturating_add(summary.points));
        }
        (set.time, set.bulk) = (set.time.union(summary.time), set.bulk.union(summary.bulk));
    }
    sets
}

/// The next merge for a shard whose `segments` are listed oldest first, the cheapest first.
pub fn plan_compaction(segments: &[&Summary], effort: Effort) -> Option<Plan> {
    plan_compaction_within(segments, effort, u64::MAX)
}

/// The same, for a merge that holds no more than `held_bytes` of its inputs at once, or else takes the fewest sets.
pub fn plan_compaction_within(segments: &[&Summary], effort: Effort, held_bytes: u64) -> Option<Plan> {
    let sets = sets(segments.iter().copied());
    let mut ceilings: Vec<u64> = sets.iter().map(|set| set.bytes.next_power_of_two()).collect();
    ceilings.sort_unstable();
    ceilings.dedup();
    if effort == Effort::Full {
        ceilings.reverse();
    }
    let sparsest =
        sets.iter().filter(|set| set.is_sparse()).map(Set::points_per_series).fold(f64::MAX, f64::min);
    ceilings.into_iter().find_map(|ceiling| {
        let mut merge = Merge::new(held_bytes);
        for set in &sets {
            if set.bytes > ceiling {
                merge.pass(set);
            } else if !merge.take(set) {
                if let Some(plan) = merge.plan(effort, sparsest) {
                    return Some(plan);
                }
                merge = Merge::new(held_bytes);
                merge.take(set);
            }
        }
        merge.plan(effort, sparsest)
    })
}

/// A merge being gathered, from older sets to newer.
struct Merge<'a> {
    inputs: Vec<&'a Set>,
    time: TimeRange,
    /// The times of the sets passed over since the first input.
    passed: TimeRange,
    /// Whether a set that was passed over shares time with an input before it.
    pinned: bool,
    /// Whether every input may move to the place of the first, and of the last.
    to_first: bool,
    to_last: bool,
    /// How much more of its inputs it may hold.
    room: u64,
    /// Whether a set was left out for lack of that.
    is_full: bool,
}

impl<'a> Merge<'a> {
    fn new(room: u64) -> Self {
        let none = TimeRange::EMPTY;
        Self {
            inputs: Vec::new(),
            time: none,
            passed: none,
            pinned: false,
            to_first: true,
            to_last: true,
            room,
            is_full: false,
        }
    }

    fn pass(&mut self, set: &Set) {
        if !self.inputs.is_empty() {
            self.passed = self.passed.union(set.time);
            self.pinned |= self.time.overlaps(set.time);
        }
    }

    /// Adds `set` if order and size allow.
    fn take(&mut self, set: &'a Set) -> bool {
        let (to_first, to_last) = (self.to_first && !self.passed.overlaps(set.time), !self.pinned);
        let all = || self.inputs.iter().copied().chain([set]);
        let held = set.bytes.min(SEGMENT_BYTES as u64);
        self.is_full = self.inputs.len() >= MIN_SETS && held > self.room;
        let is_sparse = all().all(|set| set.is_sparse() || set.bytes < MAX_INPUT_BYTES / MAX_SETS as u64);
        let fits = self.inputs.len() < MAX_SETS
            && !self.is_full
            && all().map(|set| set.bytes).sum::<u64>()
                <= if is_sparse { MAX_SPARSE_INPUT_BYTES } else { MAX_INPUT_BYTES }
            && all().map(|set| set.heaviest).sum::<u64>() <= MAX_SERIES_BYTES;
        if !fits || !(to_first || to_last) {
            return false;
        }
        (self.to_first, self.to_last, self.time) = (to_first, to_last, self.time.union(set.time));
        self.room = self.room.saturating_sub(held);
        self.inputs.push(set);
        true
    }

    /// `sparsest` is the fewest points for each series in any sparse set.
    fn plan(&self, effort: Effort, sparsest: f64) -> Option<Plan> {
        let sizes = || self.inputs.iter().map(|set| set.bytes);
        let largest = self.inputs.iter().max_by_key(|set| set.bytes)?;
        let shrinks = largest.is_sparse()
            && largest.bytes >= SETTLED_BYTES
            && largest.points_per_series() >= RECURRENCE * sparsest
            && late_cut(&self.inputs, SEGMENT_BYTES).is_none();
        let worthwhile = match effort {
            Effort::Routine if shrinks => sizes().sum::<u64>() as f64 >= SPARSE_GROWTH * largest.bytes as f64,
            Effort::Routine => {
                let count = if self.is_full { MAX_SETS } else { self.inputs.len() };
                let (_, growth) = GROWTH_BY_SETS.iter().rfind(|(sets, _)| count >= *sets)?;
                sizes().sum::<u64>() as f64 >= growth * sizes().max()? as f64
            }
            Effort::Full => {
                self.inputs.len() > 1 + usize::from(late_cut(&self.inputs, SEGMENT_BYTES).is_some())
            }
        };
        let inputs: Vec<_> = self.inputs.iter().flat_map(|set| &set.positions).copied().collect();
        let anchor = if self.to_last { inputs.last() } else { inputs.first() };
        worthwhile.then_some(Plan { anchor: *anchor?, inputs })
    }
}

/// The time before which the rows of `sets` are better kept apart from the rest, if there is one.
///
/// Mixed with timely rows, late ones would make every set span the past month, and a scan of an
/// old hour would open every set written since. For less than half a segment, one file is cheaper.
pub(super) fn late_cut(sets: &[&Set], segment_bytes: usize) -> Option<i64> {
    let earliest = sets.iter().map(|set| set.time.min).min()?;
    let latest = sets.iter().map(|set| set.bulk.max).max()?;
    let total: u64 = sets.iter().map(|set| set.bytes).sum();
    let parts_well = |&cut: &i64| {
        let timely: u64 = sets.iter().filter(|set| set.bulk.min >= cut).map(|set| set.bytes).sum();
        let (before, after) = (cut.abs_diff(earliest) as f64, latest.abs_diff(cut) as f64 + 1.0);
        timely >= segment_bytes as u64 / 2
            && before > after
            // One reading of many series takes no time, and would make all earlier ones seem thin.
            && (latest > cut || !sets.iter().any(|set| set.is_sparse()))
            && (total - timely) as f64 / before * LATE_THINNESS < timely as f64 / after
    };
    sets.iter().map(|set| set.bulk.min).filter(parts_well).min()
}
