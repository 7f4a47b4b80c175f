//! Opening a scan's segments and volumes, no more of them at once than it needs and can hold.

use std::borrow::Cow;
use std::cmp::Reverse;

use futures::future::{join, join_all, try_join_all};
use smallvec::SmallVec;
use windlass_scan::TimeRange;

use super::Planner;
use super::bands::Found;
use crate::format::TableEntry;
use crate::lookup::{Indexes, Sought, sets};
use crate::scan::horizon::Horizon;
use crate::scan::query::Query;
use crate::scan::rollup::Role;
use crate::scan::source::{Origin, Source};
use crate::{Segment, SegmentError, SegmentFormat};

/// The indexes that one scan fetches at once.
pub const MAX_INDEX_READS: usize = 30;
/// A round ends at this many sets whose indexes are deferred, since a band has some pieces of each.
const MAX_DEFERRED_SETS: usize = 12;

/// A place in the write order: a position among the scan's segments, and then one in each volume on the way.
pub type Path = SmallVec<[u32; 4]>;

/// The segments of one set, or a volume, that have not been looked into.
pub struct Unopened<'a> {
    path: Path,
    segments: Cow<'a, [Segment]>,
    pub time: TimeRange,
    series: u64,
}

impl<'a> Unopened<'a> {
    fn new(within: &[u32], position: u32, segments: Cow<'a, [Segment]>) -> Self {
        let time = segments.iter().fold(TimeRange::EMPTY, |time, it| time.union(it.summary.time));
        let series = segments.iter().map(|it| it.summary.series).sum();
        Self { series, path: within.iter().copied().chain([position]).collect(), segments, time }
    }
}

impl Planner {
    /// The sources, in write order, of as much of the unplanned time as one round can hold the indexes of; and that time.
    pub(super) async fn select_window(&self) -> Result<(Vec<Found>, TimeRange), SegmentError> {
        let in_memory = self.held.iter().map(|origin| self.select(origin.clone(), self.unplanned));
        let (stored, in_memory) = join(self.open_window(), join_all(in_memory)).await;
        let (mut stored, window) = stored?;
        stored.sort_by(|a, b| a.0.cmp(&b.0));
        Ok((
            stored
                .into_iter()
                .map(|source| source.1)
                .chain(in_memory.into_iter().map(Found::Ready))
                .collect(),
            window,
        ))
    }

    async fn open_window(&self) -> Result<(Vec<(Path, Found)>, TimeRange), SegmentError> {
        let (mut unopened, mut sources) = (self.unopened(self.unplanned), Vec::new());
        let order = Horizon::new(self.unplanned, self.descending, 1);
        let mut room = self.room;
        loop {
            unopened.retain(|set| set.time.overlaps(self.unplanned));
            unopened.sort_by_key(|set| Reverse(order.promise(set.time)));
            let Some(next) = unopened.last() else { return Ok((sources, self.unplanned)) };
            let window = order.before(TimeRange { min: self.query.seam_before(next.time.min), ..next.time });
            if self.is_full(&sources, window) {
                return Ok((sources, window));
            }
            let mut segments = 0;
            let fitting = unopened.iter().rev().take_while(|set| {
                segments += set.segments.len();
                segments <= MAX_INDEX_READS
            });
            let count = fitting.count().max(1);
            sources.extend(Box::pin(self.open(&mut unopened, count, self.unplanned, &mut room)).await?);
        }
    }

    /// Whether a round should end with `window`. The next one opens again whatever reaches beyond that, so that
    /// must be the lesser part.
    fn is_full(&self, sources: &[(Path, Found)], window: TimeRange) -> bool {
        let (mut within, mut beyond) = (0, 0);
        let room = self.engine.sizes.room_for_series();
        let mut orders = sources.iter().filter_map(|it| Some(it.1.deferred()?.entry.order));
        // Only those of one order can stay deferred.
        let is_mixed = orders.next().is_some_and(|first| orders.any(|other| other != first));
        for (at, (path, found)) in sources.iter().enumerate() {
            let (time, bytes) = match found {
                Found::Ready(Source::Stored { index, .. }) => (index.time, index.heap_bytes()),
                Found::Deferred(it)
                    if sources[..at]
                        .last()
                        .is_none_or(|last| last.0 != *path || last.1.ready().is_some()) =>
                {
                    (it.entry.time, if is_mixed { room } else { room.div_ceil(MAX_DEFERRED_SETS) })
                }
                _ => continue,
            };
            let ends = !window.is_empty() && window.covers(time.intersect(self.unplanned));
            *(if ends { &mut within } else { &mut beyond }) += bytes;
        }
        within >= beyond.max(room)
    }

    /// What reaches into `time`.
    pub(super) fn unopened(&self, time: TimeRange) -> Vec<Unopened<'_>> {
        let reaches = |(set, _): &(&[Segment], _)| set.iter().any(|it| it.summary.time.overlaps(time));
        sets(&self.segments)
            .zip(0..)
            .filter(reaches)
            .map(|(set, at)| Unopened::new(&[], at, set.into()))
            .collect()
    }

    /// Takes up to `count` from the end of `unopened`, and puts back the sets of any volumes among them. Returns the
    /// sources that have series, of which those with one path share none. Their indexes take from `room`, and are deferred
    /// once that is spent.
    pub(super) async fn open(
        &self,
        unopened: &mut Vec<Unopened<'_>>,
        count: usize,
        time: TimeRange,
        room: &mut usize,
    ) -> Result<Vec<(Path, Found)>, SegmentError> {
        let Query { table, places, tags, .. } = &*self.query;
        // The upkeep of rollups has nobody to refuse.
        let may_fail = matches!(self.query.role, Role::Answer);
        let sought = Sought { table: *table, places, time, probes: &tags.probes, may_fail };
        let taken: SmallVec<[_; 1]> = unopened.drain(unopened.len().saturating_sub(count)..).collect();
        let (mut segments, mut sources) = (SmallVec::<[_; 1]>::new(), Vec::new());
        for set in taken.iter().filter(|set| !sought.needs_guide(&set.segments)) {
            let reached = set.segments.iter().filter(|segment| sought.may_be_in(&segment.summary));
            segments.extend(reached.map(|segment| (set, Cow::Borrowed(segment))));
        }
        let guided = || taken.iter().filter(|set| sought.needs_guide(&set.segments));
        if guided().next().is_some() {
            let narrowed = try_join_all(guided().map(|set| self.engine.narrow(&set.segments, &sought)));
            for (set, found) in guided().zip(Box::pin(narrowed).await?) {
                if set.segments[0].summary.is_volume() {
                    let inner = sets(&found).zip(0..);
                    unopened.extend(inner.map(|(it, at)| Unopened::new(&set.path, at, it.to_vec().into())));
                } else {
                    segments.extend(found.into_iter().map(|segment| (set, Cow::Owned(segment))));
                }
            }
        }
        let mut left = &segments[..];
        while !left.is_empty() {
            let fitting = match left.len() {
                // A lookup decodes few pieces, and must not wait for its segments in turn.
                all if all == 1 && *room > 0 || !sought.probes.is_empty() => all.min(MAX_INDEX_READS),
                _ => {
                    Box::pin(
                        self.fitting(left.iter().take(MAX_INDEX_READS).map(|it| &*it.1).collect(), *room),
                    )
                    .await?
                }
            };
            let (segments, is_full) = (left.split_off(..fitting).expect("there are so many"), *room == 0);
            let found = try_join_all(
                segments.iter().map(|(set, segment)| self.select_stored(set, segment, &sought, is_full)),
            );
            for ((set, _), found) in segments.iter().zip(found.await?) {
                for source in found {
                    if let Found::Ready(Source::Stored { index, .. }) = &source {
                        *room = room.saturating_sub(index.heap_bytes());
                    }
                    sources.push((set.path.clone(), source));
                }
            }
        }
        Ok(sources)
    }

    /// How many of `segments` can have their indexes decoded at once. The last may pass `room`. Once that is spent, those that
    /// cannot be deferred go on for as long as the process has memory.
    async fn fitting(&self, segments: Vec<&Segment>, room: usize) -> Result<usize, SegmentError> {
        let Query { table, places, .. } = &*self.query;
        // What an index takes at least, and at most.
        let size = async |segment: &Segment| {
            let is_deferred = room == 0 && segment.summary.format == SegmentFormat::THIRD;
            if is_deferred || self.engine.cached_index(segment, *table).is_some() {
                return Ok((0, 0));
            }
            let of = |entry: &TableEntry| {
                let stored = (entry.whole_index().end - entry.whole_index().start) as usize;
                (stored, stored.max(entry.pieces_of(places).len() * self.engine.sizes.decoded_piece_bytes()))
            };
            self.engine.root(segment).await.map(|root| root.find(*table).map_or((0, 0), of))
        };
        let (each, mut bytes) = (try_join_all(Vec::from_iter(segments.into_iter().map(size))).await?, 0);
        let passing = each.iter().position(|(_, most)| {
            bytes += most;
            bytes > if room == 0 { self.room } else { room }
        });
        let count = passing.map_or(each.len(), |last| last + 1);
        let least = each[..count].iter().map(|it| it.0).sum();
        // The upkeep of rollups has nobody to refuse.
        if room == 0
            && least > 0
            && matches!(self.query.role, Role::Answer)
            && !self.engine.has_memory_for(least)
        {
            return Err(SegmentError::TooManySeries);
        }
        Ok(count)
    }

    async fn select_stored(
        &self,
        set: &Unopened<'_>,
        segment: &Segment,
        sought: &Sought<'_>,
        is_full: bool,
    ) -> Result<SmallVec<[Found; 1]>, SegmentError> {
        let is_crowded = segment.summary.format == SegmentFormat::THIRD
            && (is_full || self.engine.sizes.is_crowded(set.series));
        let indexes = match self.engine.indexes(segment, sought, is_crowded).await? {
            Indexes::Decoded(indexes) => indexes,
            Indexes::Deferred(deferred) => return Ok([Found::Deferred(deferred)].into()),
        };
        let mut sources = SmallVec::new();
        for index in indexes {
            let source = self.select(Origin::Stored(segment.clone(), index), sought.time).await;
            sources.extend((source.len() > 0).then_some(Found::Ready(source)));
        }
        Ok(sources)
    }
}
