//! Streams opening, changing writers and being trimmed.

use std::sync::Arc;

use windlass_base::{ColumnId, DatabaseId, DecodeError, Incarnation, Sequence, ShardId, StreamId, TableId};

use super::{Effect, Event, OPEN_GENERATION, ensure};
use crate::state::NO_SHARD;
use crate::stream::{Routes, Streams};
use crate::wire::{Reader, Wire};
use crate::{
    Catalog, Destination, Entry, Generation, Handoff, Position, Records, Route, Scope, Stream, wire_enum,
    wire_struct,
};

const NO_STREAM: DecodeError = DecodeError("a record names a stream that does not exist");

wire_struct!(windlass_base::StreamPosition { stream, slot });
wire_struct!(Generation { number, first_slot, writer, follows_seal });
wire_struct!(Route { stream, earlier });
wire_struct!(Handoff { shards, to });
wire_enum!(Destination { 1 => Existing(stream), 2 => New(writer) });

/// Without the freed slots, which a checkpoint keeps as [`FreedSlots`].
impl<'a> Wire<'a> for Stream {
    fn put(&self, out: &mut Vec<u8>) {
        (self.id, self.floor).put(out);
        self.generations.put(out);
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let ((id, floor), generations) = Wire::take(reader)?;
        Ok(Self { id, floor, generations, freed: Vec::new() })
    }
}

fn stream_mut(catalog: &mut Catalog, id: StreamId) -> Result<&mut Stream, DecodeError> {
    catalog.streams.open.get_mut(&id).map(Arc::make_mut).ok_or(NO_STREAM)
}

/// Begins a generation. The first makes the stream, and any other ends the one before at its first slot.
#[derive(Debug)]
pub(crate) struct OpenGeneration {
    pub stream: StreamId,
    pub generation: Generation,
}

wire_struct!(OpenGeneration { stream, generation });

impl Entry {
    /// The generations of a stream that it begins.
    pub fn generations_of(&self, stream: StreamId) -> impl Iterator<Item = Generation> {
        let records = Records::new(&self.records).flatten().filter(|it| it.id == OPEN_GENERATION);
        let opened = records.filter_map(|it| OpenGeneration::decode(it.body).ok());
        opened.filter(move |it| it.stream == stream).map(|it| it.generation)
    }
}

impl Event for OpenGeneration {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        let Self { stream: id, generation } = self;
        if id == catalog.streams.last.next() {
            catalog.streams.last = id;
            let stream =
                Stream { id, floor: generation.first_slot, generations: vec![generation], freed: Vec::new() };
            catalog.streams.open.insert(id, Arc::new(stream));
            return Ok(());
        }
        let stream = stream_mut(catalog, id)?;
        ensure(
            Some(generation.number) == stream.current().number.checked_add(1),
            "a generation is out of turn",
        )?;
        ensure(generation.first_slot >= stream.current().first_slot, "a generation ends before it begins")?;
        stream.generations.push(generation);
        let floor = stream.floor;
        catalog.note_awaited_end(id, generation.first_slot, floor);
        Ok(())
    }
}

/// Sends a shard's writes to a stream. If they went to another, they end there where its open generation begins.
#[derive(Debug)]
pub(crate) struct RouteShard {
    pub shard: ShardId,
    pub stream: StreamId,
}

wire_struct!(RouteShard { shard, stream });

impl Event for RouteShard {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        let shard = catalog.shard(self.shard).ok_or(NO_SHARD)?.clone();
        catalog.stream(self.stream).ok_or(NO_STREAM)?;
        let mut earlier = Vec::new();
        if let Some(route) = catalog.route(&shard) {
            ensure(route.stream < self.stream, "a shard goes back to an older stream")?;
            let left = catalog.stream(route.stream).ok_or(NO_STREAM)?;
            let end = left.current().first_slot;
            earlier.extend(route.earlier.iter().copied().chain((end > left.floor).then_some((left.id, end))));
        }
        catalog.streams.set_route(shard.database, shard.range, Route { stream: self.stream, earlier });
        Ok(())
    }
}

/// Says that every row before a slot is in a segment.
#[derive(Debug)]
pub(crate) struct RaiseFloor {
    pub stream: StreamId,
    pub floor: u64,
}

wire_struct!(RaiseFloor { stream, floor });

impl Event for RaiseFloor {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        let stream = stream_mut(catalog, self.stream)?;
        ensure(self.floor >= stream.floor, "a stream's floor falls")?;
        stream.floor = self.floor;
        stream.free(&[]);
        // One that ends at the floor stays, so that a batch in doubt can still be told that it is in none of its slots.
        let past = stream.generations[1..].partition_point(|next| next.first_slot < self.floor);
        stream.generations.drain(..past);
        catalog.streams.trim_routes(self.stream, self.floor);
        Ok(())
    }
}

/// Says that every row in some runs of slots above the floor is in a segment.
#[derive(Debug)]
pub(crate) struct FreeSlots {
    pub stream: StreamId,
    pub runs: Vec<(u64, u64)>,
}

wire_struct!(FreeSlots { stream, runs });

/// In a checkpoint's root, after its [`StreamsState`]: the freed runs of one stream.
#[derive(Debug)]
pub(crate) struct FreedSlots {
    all: FreeSlots,
}

wire_struct!(FreedSlots { all });

impl Event for FreedSlots {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        self.all.apply(scope, catalog)
    }
}

impl FreedSlots {
    pub fn of(streams: &Streams) -> impl Iterator<Item = Self> {
        let with_some = streams.open.values().filter(|stream| !stream.freed.is_empty());
        with_some.map(|stream| Self { all: FreeSlots { stream: stream.id, runs: stream.freed.clone() } })
    }
}

impl Event for FreeSlots {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        stream_mut(catalog, self.stream).map(|stream| stream.free(&self.runs))
    }
}

/// Removes a stream that no route uses.
#[derive(Debug)]
pub(crate) struct CloseStream {
    pub stream: StreamId,
}

wire_struct!(CloseStream { stream });

impl Event for CloseStream {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        ensure(!catalog.is_stream_used(self.stream), "a stream is closed while it is in use")?;
        catalog.streams.open.remove(&self.stream).map(drop).ok_or(NO_STREAM)
    }
}

type Renamed = ((DatabaseId, (TableId, ColumnId)), Sequence);

/// In a checkpoint's root: all that is known of streams. Written only if that is anything.
#[derive(Debug)]
pub(crate) struct StreamsState {
    last: StreamId,
    open: Vec<Stream>,
    routes: Vec<(DatabaseId, Routes)>,
    renamed: Vec<Renamed>,
}

wire_struct!(StreamsState { last, open, routes, renamed });

impl StreamsState {
    pub fn of(streams: &Streams) -> Option<Self> {
        (*streams != Streams::default()).then(|| Self {
            last: streams.last,
            open: streams.open.values().map(|stream| Stream::clone(stream)).collect(),
            routes: streams.routes.iter().map(|(&database, routes)| (database, routes.to_vec())).collect(),
            renamed: streams.renamed.iter().map(|(&field, &at)| (field, at)).collect(),
        })
    }
}

impl Event for StreamsState {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        let covers = |routes: &Routes| {
            routes.first().is_some_and(|first| first.0 == Position::MIN)
                && routes.is_sorted_by(|a, b| a.0 < b.0)
        };
        ensure(self.routes.iter().all(|(_, routes)| covers(routes)), "routes do not cover their database")?;
        ensure(self.open.iter().all(|stream| !stream.generations.is_empty()), "a stream has no generation")?;
        catalog.streams = Streams {
            last: self.last,
            open: self.open.into_iter().map(|stream| (stream.id, Arc::new(stream))).collect(),
            routes: self.routes.into_iter().map(|(database, routes)| (database, Arc::new(routes))).collect(),
            renamed: self.renamed.into_iter().collect(),
        };
        Ok(())
    }
}

impl Generation {
    pub(crate) fn first(writer: Incarnation) -> Self {
        Self { number: 1, first_slot: 0, writer, follows_seal: false }
    }
}
