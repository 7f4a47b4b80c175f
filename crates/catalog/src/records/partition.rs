//! Cutting a database in another order.

use std::collections::BTreeMap;
use std::sync::Arc;

use windlass_base::{DatabaseId, DecodeError, ShardId, StreamId};

use super::{Child, Effect, Event, WRONG_SCOPE, ensure};
use crate::{Catalog, Group, Order, OrderId, Position, Route, Scope, Shard, ShardRange, wire_struct};

const NO_DATABASE: DecodeError = DecodeError("an order is for a database that does not exist");

/// Replaces all the shards of the database of its scope with others, of another order.
#[derive(Debug)]
pub(crate) struct Repartition {
    pub groups: Vec<Group>,
    /// Ancestors of the old shards that the new ones are not to have.
    pub forgotten: Vec<ShardId>,
    /// In order, each with its start and its stream.
    pub children: Vec<((Position, StreamId), Child)>,
}

wire_struct!(Repartition { groups, forgotten, children });

impl Repartition {
    /// The order that `groups` would get now, and its ranges from these starts. Which order those name is passed over.
    pub fn lay_out(
        catalog: &Catalog,
        groups: Vec<Group>,
        starts: impl Iterator<Item = Position>,
    ) -> Result<(Order, Vec<ShardRange>), DecodeError> {
        let order = Order::new(OrderId(catalog.next.shard.0), groups)?;
        let starts: Vec<_> = starts.map(|start| Position { order: order.id(), ..start }).collect();
        let ranges = ShardRange::whole(order.id()).divide(&starts);
        Ok((order, ranges.ok_or(DecodeError("new shards do not cover their database"))?))
    }
}

impl Event for Repartition {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let (database, parents) = shards_in(scope, catalog)?;
        let (order, ranges) = Self::lay_out(catalog, self.groups, self.children.iter().map(|it| it.0.0))?;
        // Any child may have rows wherever any parent has.
        let mut ends = BTreeMap::<StreamId, u64>::new();
        for parent in &parents {
            let route =
                catalog.route(parent).ok_or(DecodeError("a shard without a stream changes its order"))?;
            for &(stream, end) in route.earlier.iter().chain([&(route.stream, Route::UNENDED)]) {
                ends.entry(stream).and_modify(|it| *it = end.max(*it)).or_insert(end);
            }
        }
        let ancestors = Shard::ancestors_of_heirs(parents.iter().map(Arc::as_ref), &self.forgotten);
        catalog.streams.routes.remove(&database);
        let mut children = Vec::new();
        for (((_, stream), child), range) in self.children.into_iter().zip(ranges) {
            let is_newest = catalog.stream(stream).is_some() && ends.keys().all(|&it| it <= stream);
            ensure(is_newest, "a shard goes back to an older stream")?;
            let earlier = ends.range(..stream).map(|(&stream, &end)| (stream, end)).collect();
            catalog.streams.set_route(database, range, Route { stream, earlier });
            children.push(child.create(catalog, database, (&order, range), ancestors.clone())?);
        }
        catalog.replace_shards(&Vec::from_iter(parents.iter().map(|it| it.id)), children)
    }
}

/// In a checkpoint's root, after its database's state: the order of that one's shards, unless it has no groups.
#[derive(Debug)]
pub(crate) struct OrderState {
    pub order: Order,
}

wire_struct!(OrderState { order });

impl Event for OrderState {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let (_, shards) = shards_in(scope, catalog)?;
        ensure(shards[0].range.order() == self.order.id(), "shards are not of their database's order")?;
        let ordered =
            shards.iter().map(|it| Shard { order: self.order.clone(), ..Shard::clone(it) }).collect();
        catalog.replace_shards(&Vec::from_iter(shards.iter().map(|it| it.id)), ordered)
    }
}

fn shards_in(scope: Scope, catalog: &Catalog) -> Result<(DatabaseId, Vec<Arc<Shard>>), DecodeError> {
    let Scope::Database(id) = scope else { return Err(WRONG_SCOPE) };
    Ok((id, catalog.database(id).ok_or(NO_DATABASE)?.shards().to_vec()))
}

impl Route {
    /// The end of a shard's rows in a stream that it left in mid-generation. Its writer takes no more of them once it has
    /// read the tail, but only the generation's end says where that was.
    pub const UNENDED: u64 = u64::MAX;

    /// Whether the shard cannot get past `stream` until that one's generation ends.
    pub fn awaits_end_of(&self, stream: StreamId) -> bool {
        self.earlier.contains(&(stream, Self::UNENDED))
    }
}

impl Catalog {
    /// Whether any shard [awaits the end](Route::awaits_end_of) of a stream's generation.
    pub fn is_end_awaited(&self, stream: StreamId) -> bool {
        self.awaiting_end_of(stream).next().is_some()
    }

    fn awaiting_end_of(&self, stream: StreamId) -> impl Iterator<Item = DatabaseId> {
        let routes = self.streams.routes.iter();
        routes
            .filter(move |it| it.1.iter().flat_map(|it| &it.1).any(|it| it.awaits_end_of(stream)))
            .map(|it| *it.0)
    }

    /// Tells those shards where the generation has ended.
    pub(super) fn note_awaited_end(&mut self, stream: StreamId, end: u64, floor: u64) {
        for database in Vec::from_iter(self.awaiting_end_of(stream)) {
            let routes =
                Arc::make_mut(&mut self.streams.routes[&database]).iter_mut().flat_map(|it| &mut it.1);
            routes
                .flat_map(|it| &mut it.earlier)
                .filter(|it| **it == (stream, Route::UNENDED))
                .for_each(|it| it.1 = end);
            self.streams.trim_routes(stream, floor);
        }
    }
}
