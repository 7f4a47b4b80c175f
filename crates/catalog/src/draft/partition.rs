//! The rule for cutting a database in another order.

use std::collections::BTreeSet;

use windlass_base::{Epoch, Incarnation, ShardId, StreamId};

use super::{Draft, Step};
use crate::records::{Child, Repartition};
use crate::{Group, Order, Position, Refusal, Scope};

impl Draft<'_> {
    pub(super) fn repartition(
        &mut self,
        parents: &[(ShardId, Epoch)],
        forgotten: &[ShardId],
        groups: &[Group],
        children: &[(Position, Incarnation)],
    ) -> Step {
        let invalid = |why: &str| Refusal::Invalid(why.into());
        let shards: Vec<_> =
            parents.iter().map(|&(id, epoch)| self.shard_at(id, epoch)).collect::<Step<_>>()?;
        let database = shards.first().and_then(|first| self.catalog.database(first.database));
        let database =
            database.filter(|it| it.shards().iter().map(|it| it.id).eq(parents.iter().map(|it| it.0)));
        let database = database.ok_or_else(|| invalid("those are not all the shards of a database"))?.id;
        let (order, _) = Repartition::lay_out(&self.catalog, groups.to_vec(), children.iter().map(|it| it.0))
            .map_err(|error| invalid(error.0))?;
        if order.tables().count() > Order::MAX_TABLES {
            return Err(invalid("an order names too many tables").into());
        }
        // The children learn the old order from their parents' manifests.
        self.have_manifests(&shards)?;
        let streams: Option<_> = shards.iter().map(|it| Some(self.catalog.route(it)?.stream)).collect();
        let streams = streams.ok_or_else(|| invalid("a shard has no stream yet"))?;
        children.iter().try_for_each(|&(_, owner)| self.may_own(owner))?;
        let (streams, ids) =
            (self.streams_after(&streams, children), (self.catalog.next.shard.0..).map(ShardId));
        let child = |((&(start, owner), stream), id)| ((start, stream), Child { id, owner });
        let children = children.iter().zip(streams).zip(ids).map(child).collect();
        let record = Repartition { groups: groups.to_vec(), forgotten: self.may_forget(forgotten), children };
        self.write(Scope::Database(database), &record);
        Ok(())
    }

    /// A stream for each child, none of them older than a parent's. If the parents had several, the children share as many
    /// new ones, which their owners write.
    fn streams_after(
        &mut self,
        left: &BTreeSet<StreamId>,
        children: &[(Position, Incarnation)],
    ) -> Vec<StreamId> {
        let (mut owners, mut streams) =
            (Vec::new(), Vec::from_iter(left.first().copied().filter(|_| left.len() == 1)));
        let stream = |&(_, owner): &(Position, Incarnation)| {
            let turn = owners.iter().position(|&it| it == owner).unwrap_or(owners.len());
            if turn == owners.len() {
                owners.push(owner);
                if streams.len() < left.len() {
                    streams.push(self.open_stream(owner));
                }
            }
            streams[turn % left.len()]
        };
        children.iter().map(stream).collect()
    }
}
