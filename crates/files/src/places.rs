//! How far a shard has come in its streams. This does no I/O.

use std::borrow::Cow;

use windlass_base::{Epoch, StreamId, StreamPosition, obeys};
use windlass_batch::Packed;
use windlass_catalog::{Catalog, Region, Route, ShardRange};
use windlass_manifest::Manifest;
use windlass_segment::WriteOrder;

/// Streamed rows rank above those of an earlier owner's WAL, and among themselves by the order in which they are applied.
pub const STREAMED: WriteOrder = WriteOrder { epoch: Epoch(1 << 62), slot: 0, position: 0 };

/// For each part of a shard's range, the place before which all its rows have been applied. There is one part,
/// except after a merge until both halves have caught up.
#[derive(Clone, Debug, Default)]
pub struct Places {
    applied: Vec<(ShardRange, StreamPosition)>,
    /// Every row before this is in a segment that the manifest lists.
    flushed: StreamPosition,
    /// As [`Manifest::ahead`].
    ahead: Vec<(Region, StreamPosition)>,
}

impl Places {
    /// Starts from what a manifest says. A range that it leaves out has flushed nothing.
    pub fn from_manifest(range: ShardRange, Manifest { streamed, ahead, .. }: &Manifest) -> Self {
        let mut listed: Vec<_> =
            streamed.iter().filter_map(|(it, at)| Some((it.intersect(range)?, *at))).collect();
        listed.sort_by_key(|(range, _)| range.start);
        let (mut applied, mut next) = (Vec::new(), Some(range.start));
        let gap =
            |start: Option<_>, end| start.filter(|_| start != end).map(|start| ShardRange { start, end });
        for (range, position) in listed {
            applied.extend(gap(next, Some(range.start)).map(|gap| (gap, StreamPosition::default())));
            applied.push((range, position));
            next = range.end;
        }
        applied.extend(gap(next, range.end).map(|gap| (gap, StreamPosition::default())));
        Self { flushed: least(&applied), applied, ahead: ahead.clone() }
    }

    /// The rows of the slot `at`, without those that the shards of an earlier order had flushed.
    pub fn unflushed<'a>(&self, at: StreamPosition, rows: &'a Packed) -> Cow<'a, Packed> {
        let flushed = || self.ahead.iter().filter(|it| at < it.1).map(|it| &it.0);
        match flushed().next().filter(|_| obeys("A new order passes over what the old had flushed")) {
            None => Cow::Borrowed(rows),
            Some(_) => Cow::Owned(rows.of_series(|table, key| !flushed().any(|it| it.contains(table, key)))),
        }
    }

    /// Ranges of an earlier order, each with the place before which [`Self::unflushed`] would leave none of its rows. After a
    /// change of order, that may be all that a later stream still has.
    pub fn flushed_ahead(&self) -> Vec<(ShardRange, StreamPosition)> {
        let of_one_order = self.ahead.iter().filter(|it| it.0.ranges().len() == 1);
        let is_obeyed = obeys("A new order passes over what the old had flushed");
        of_one_order.filter(|_| is_obeyed).map(|it| (it.0.ranges()[0].1, it.1)).collect()
    }

    pub fn applied(&self) -> &[(ShardRange, StreamPosition)] {
        &self.applied
    }

    /// What a manifest should say once all that has been applied is flushed.
    pub fn to_store(&self) -> Vec<(ShardRange, StreamPosition)> {
        self.applied.iter().copied().filter(|&(_, position)| position > StreamPosition::default()).collect()
    }

    /// The place before which the whole shard has been applied.
    pub fn least(&self) -> StreamPosition {
        least(&self.applied)
    }

    pub fn flushed(&self) -> StreamPosition {
        self.flushed
    }

    /// A manifest now lists all that had been applied `then`.
    pub fn note_flushed(&mut self, then: &Self) {
        self.flushed = self.flushed.max(then.least());
    }

    /// With nothing in memory, all that has been applied is flushed, whatever the manifest says.
    pub fn note_empty(&mut self) {
        self.flushed = self.least();
    }

    /// Moves on to the first slot that may hold rows: past the end of a stream that the shard has left, and past a floor.
    ///
    /// `catalog` must show that this tenure lasts, or be a follower's basis. Otherwise the floor may have risen on a flush
    /// that this view knows nothing of.
    pub fn skip_trimmed(&mut self, catalog: &Catalog, route: &Route) {
        let floor = |stream| catalog.stream(stream).map_or(0, |stream| stream.floor);
        let start = |stream: StreamId| StreamPosition { stream, slot: floor(stream) };
        for (_, position) in &mut self.applied {
            let has_more = |&&(stream, slot): &&(StreamId, u64)| {
                start(stream).max(*position) < StreamPosition { stream, slot }
            };
            let stream = route.earlier.iter().find(has_more).map_or(route.stream, |&(stream, _)| stream);
            *position = start(stream).max(*position);
        }
        self.applied.dedup_by(|later, earlier| {
            let alike = later.1 == earlier.1;
            if alike {
                earlier.0.end = later.0.end;
            }
            alike
        });
    }

    /// Whether `now` may have trimmed rows from these places on, which `basis` had not. Both give the shard `route`.
    pub fn are_outrun(&self, basis: &Catalog, now: &Catalog, route: &Route) -> bool {
        let mut streams = route.earlier.iter().map(|&(stream, _)| stream).chain([route.stream]);
        streams.any(|stream| {
            basis.stream(stream).zip(now.stream(stream)).is_none_or(|(then, now)| {
                (then.floor, &then.freed) != (now.floor, &now.freed)
                    && self.least() < StreamPosition { stream, slot: now.trimmed_to() }
            })
        })
    }

    pub fn advance(&mut self, range: ShardRange, to: StreamPosition) {
        let part = self
            .applied
            .iter_mut()
            .find(|part| part.0 == range)
            .expect("the parts change only between fetches");
        part.1 = to.max(part.1);
    }
}

fn least(places: &[(ShardRange, StreamPosition)]) -> StreamPosition {
    places.iter().map(|&(_, position)| position).min().unwrap_or_default()
}
