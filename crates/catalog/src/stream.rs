//! Write streams, and which of them carries each shard.

mod homes;

use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use windlass_base::{ColumnId, DatabaseId, HashSet, Incarnation, Sequence, StreamId, TableId};

pub use self::homes::{HomePlan, Homes};
use crate::records::STREAM_PLAN;
use crate::wire::Wire;
use crate::{Catalog, Database, Position, Scope, Shard, ShardRange, wire_struct};

/// A numbered run of slots that holds the writes of whole shards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stream {
    pub id: StreamId,
    /// Every row before this slot is in a segment, so those slots may be gone.
    pub floor: u64,
    /// Oldest first, less those that lie wholly below the floor. The last is open.
    pub generations: Vec<Generation>,
    /// Runs of slots above the floor whose rows are all in segments, so that they may be gone too. There are some while
    /// a shard that cannot be flushed holds the floor. Each is its first slot and its end; they rise and do not touch.
    pub freed: Vec<(u64, u64)>,
}

/// One writer's stretch of a stream. It ends where the next begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Generation {
    pub number: u64,
    pub first_slot: u64,
    /// It may have left the cluster. The generation stays open until somebody has sealed it.
    pub writer: Incarnation,
    /// The generation before was sealed, and not ended by its own writer.
    pub follows_seal: bool,
}

/// Where the writes of a range of series go, and where they went before.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    pub stream: StreamId,
    /// Streams of lower IDs that may still hold unflushed rows, in order, each with the slot at which those end.
    pub earlier: Vec<(StreamId, u64)>,
}

/// Shards that leave a stream as one of its generations ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handoff {
    pub shards: Vec<windlass_base::ShardId>,
    pub to: Destination,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    /// One with a higher ID, so that a range's places in its streams only ever rise.
    Existing(StreamId),
    /// A new stream with this writer. Where there are homes, its newest stream if that has a higher ID.
    New(Incarnation),
}

/// What the cluster keeps ready for load and for hand-overs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamPlan {
    /// This many of the newest streams are *standing*: they share the new databases, and are never folded.
    pub standing: u32,
    /// The next members to become writers, in order. All the others keep a connection to them.
    pub reserves: Vec<Incarnation>,
    /// For later releases: values by their tags, which may be passed over.
    pub extras: Vec<(u32, Bytes)>,
}

wire_struct!(StreamPlan { standing, reserves, extras });

impl StreamPlan {
    pub const MAX_STANDING: u32 = 256;
}

impl Default for StreamPlan {
    fn default() -> Self {
        Self { standing: 1, reserves: Vec::new(), extras: Vec::new() }
    }
}

/// The routes of a database: each holds from its position to the next. Every position is where a shard begins.
/// A range with no route is written through its owner's WAL.
pub(crate) type Routes = Vec<(Position, Option<Route>)>;

/// All that the catalog knows of streams. It is empty below their level.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Streams {
    pub last: StreamId,
    pub open: OrdMap<StreamId, Arc<Stream>>,
    pub routes: OrdMap<DatabaseId, Arc<Routes>>,
    /// The last entry that renamed each field.
    pub renamed: OrdMap<(DatabaseId, (TableId, ColumnId)), Sequence>,
}

impl Stream {
    /// The open generation.
    pub fn current(&self) -> &Generation {
        self.generations.last().expect("a stream has a generation")
    }

    pub fn writer(&self) -> Incarnation {
        self.current().writer
    }

    /// Whether a slot may be gone.
    pub fn is_trimmed(&self, slot: u64) -> bool {
        let run = self.freed.get(self.freed.partition_point(|&(_, end)| end <= slot));
        slot < self.floor || run.is_some_and(|&(first, _)| first <= slot)
    }

    /// No slot from this one on is trimmed, and all before it have settled.
    pub fn trimmed_to(&self) -> u64 {
        self.freed.last().map_or(self.floor, |&(_, end)| end)
    }

    /// The slots before `end` that are not trimmed.
    pub fn kept(&self, end: u64) -> impl Iterator<Item = u64> {
        let firsts = [self.floor].into_iter().chain(self.freed.iter().map(|&(_, end)| end));
        let ends = self.freed.iter().map(|&(first, _)| first).chain([end]);
        firsts.zip(ends).flat_map(move |(first, until)| first..until.min(end))
    }

    /// Adds runs to those that are freed, and forgets what lies below the floor.
    pub(crate) fn free(&mut self, runs: &[(u64, u64)]) {
        self.freed.extend(runs);
        self.freed.iter_mut().for_each(|(first, _)| *first = self.floor.max(*first));
        self.freed.retain(|(first, end)| first < end);
        self.freed.sort_unstable();
        self.freed.dedup_by(|later, earlier| {
            let touches = later.0 <= earlier.1;
            if touches {
                earlier.1 = earlier.1.max(later.1);
            }
            touches
        });
    }

    /// The generation that has a slot at or above the floor.
    pub fn generation_of(&self, slot: u64) -> &Generation {
        &self.generations[self.generations.partition_point(|it| it.first_slot <= slot).saturating_sub(1)]
    }
}

impl ShardRange {
    /// Whether some series may lie in both ranges, as it always may if they are of two orders.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.order() != other.order()
            || self.end.is_none_or(|end| other.start < end) && other.end.is_none_or(|end| self.start < end)
    }

    /// Whether every series of `other` surely lies in this range.
    pub fn covers(&self, other: &Self) -> bool {
        if self.order() != other.order() {
            return self.is_whole();
        }
        self.start <= other.start && self.end.is_none_or(|end| other.end.is_some_and(|its| its <= end))
    }
}

impl Database {
    /// The shards that overlap a range, in order.
    pub fn shards_in(&self, range: ShardRange) -> &[Arc<Shard>] {
        if range.order() != self.order().id() {
            return &self.shards;
        }
        let from_first = &self.shards[self.shard_index(range.start)..];
        &from_first[..from_first.partition_point(|shard| range.end.is_none_or(|end| shard.range.start < end))]
    }
}

impl Route {
    /// Whether the stream may hold rows that are in no segment.
    pub fn uses(&self, stream: StreamId) -> bool {
        self.stream == stream || self.earlier.iter().any(|&(earlier, _)| earlier == stream)
    }
}

impl Catalog {
    /// The streams, in ID order.
    pub fn streams(&self) -> impl ExactSizeIterator<Item = &Arc<Stream>> {
        self.streams.open.values()
    }

    pub fn stream(&self, id: StreamId) -> Option<&Arc<Stream>> {
        self.streams.open.get(&id)
    }

    pub fn stream_plan(&self) -> StreamPlan {
        let body = self.attachments.get(STREAM_PLAN, Scope::Cluster, &[]);
        body.and_then(|body| StreamPlan::decode(body).ok()).unwrap_or_default()
    }

    /// The streams that stay open however light they are, in ID order.
    pub fn standing_streams(&self) -> impl ExactSizeIterator<Item = &Arc<Stream>> {
        self.streams()
            .skip(self.streams.open.len().saturating_sub(self.stream_plan().standing.max(1) as usize))
    }

    /// The streams to which some shard's writes go, in ID order. The others only wait to be flushed and closed.
    pub fn carrying_streams(&self) -> impl Iterator<Item = &Arc<Stream>> {
        let routes = self.streams.routes.values().flat_map(|routes| routes.iter());
        let carrying: HashSet<_> = routes.filter_map(|(_, route)| Some(route.as_ref()?.stream)).collect();
        self.streams().filter(move |stream| carrying.contains(&stream.id))
    }

    /// The streams to which a database's writes go, in ID order.
    pub fn streams_of(&self, database: DatabaseId) -> impl Iterator<Item = &Arc<Stream>> {
        let routes = self.streams.routes.get(&database).map_or(&[][..], |routes| routes);
        self.streams().filter(|stream| routes.iter().flat_map(|it| &it.1).any(|it| it.stream == stream.id))
    }

    /// The shards whose writes go to a stream, with neighbours side by side.
    pub fn shards_on(&self, stream: StreamId) -> impl Iterator<Item = &Arc<Shard>> {
        let all = self.databases().flat_map(|database| database.shards());
        all.filter(move |shard| self.route(shard).is_some_and(|route| route.stream == stream))
    }

    /// Where a shard's writes go. `None` until it has been switched to a stream.
    pub fn route(&self, shard: &Shard) -> Option<&Route> {
        let routes = self.streams.routes.get(&shard.database)?;
        routes[index_of(routes, shard.range.start)].1.as_ref()
    }

    /// Whether all writes in a range go to `stream`. None do once its database has another order.
    pub fn is_routed_to(&self, database: DatabaseId, range: ShardRange, stream: StreamId) -> bool {
        self.database(database).is_some_and(|it| it.order().id() == range.order())
            && self.streams.routes.get(&database).is_some_and(|routes| {
                let mut within = routes[index_of(routes, range.start)..]
                    .iter()
                    .take_while(|(start, _)| range.end.is_none_or(|end| *start < end));
                within.all(|(_, route)| route.as_ref().is_some_and(|route| route.stream == stream))
            })
    }

    /// Whether any shard's writes go to a stream, or may still lie in it unflushed.
    pub fn is_stream_used(&self, stream: StreamId) -> bool {
        let mut routes = self.streams.routes.values().flat_map(|routes| routes.iter());
        routes.any(|(_, route)| route.as_ref().is_some_and(|route| route.uses(stream)))
    }

    /// The fields of a table that were dropped or renamed after `stamp`, which must not be below the level
    /// of streams. A row that was resolved at `stamp` and has none of them still means what its line said.
    pub fn columns_changed_since(
        &self,
        database: DatabaseId,
        table: TableId,
        stamp: Sequence,
    ) -> impl Iterator<Item = ColumnId> {
        let rules = self.database(database).map(|it| it.rules(table)).filter(|it| it.invalidated > stamp);
        let columns = (database, (table, ColumnId(0)))..=(database, (table, ColumnId(u32::MAX)));
        let changes = rules.map(|rules| {
            let renamed = self.streams.renamed.range(columns).map(|(&(_, (_, column)), &at)| (column, at));
            rules.dropped_fields.iter().copied().chain(renamed)
        });
        changes.into_iter().flatten().filter(move |&(_, at)| at > stamp).map(|(column, _)| column)
    }
}

impl Streams {
    pub fn set_route(&mut self, database: DatabaseId, range: ShardRange, route: Route) {
        let routes = self.routes.entry(database).or_insert_with(|| Arc::new(vec![(Position::MIN, None)]));
        let routes = Arc::make_mut(routes);
        let after = range.end.map(|end| (end, routes[index_of(routes, end)].1.clone()));
        routes.retain(|&(start, _)| start < range.start || range.end.is_some_and(|end| start > end));
        routes.extend([(range.start, Some(route))].into_iter().chain(after));
        routes.sort_by_key(|&(start, _)| start);
        routes.dedup_by(|later, earlier| later.1 == earlier.1);
    }

    /// Forgets the routes through a stream that end at or below its floor.
    pub fn trim_routes(&mut self, stream: StreamId, floor: u64) {
        let is_past = |&(id, end): &(StreamId, u64)| id == stream && end <= floor;
        let has_one =
            |routes: &Routes| routes.iter().flat_map(|it| &it.1).any(|it| it.earlier.iter().any(is_past));
        let affected: Vec<_> = self.routes.iter().filter(|it| has_one(it.1)).map(|it| *it.0).collect();
        for database in affected {
            let routes = Arc::make_mut(&mut self.routes[&database]);
            routes.iter_mut().flat_map(|it| &mut it.1).for_each(|it| it.earlier.retain(|leg| !is_past(leg)));
            routes.dedup_by(|later, earlier| later.1 == earlier.1);
        }
    }

    pub fn forget_database(&mut self, database: DatabaseId) {
        self.routes.remove(&database);
        let renamed: Vec<_> = self.renamed.keys().filter(|key| key.0 == database).copied().collect();
        renamed.iter().for_each(|key| _ = self.renamed.remove(key));
    }
}

fn index_of(routes: &Routes, position: Position) -> usize {
    routes.partition_point(|&(start, _)| start <= position) - 1
}
