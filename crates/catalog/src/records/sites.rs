//! What a promotion needs beyond the ordinary records.

use windlass_base::{DatabaseId, ShardId, StreamId};

use super::{Effect, Event};
use crate::{Catalog, Scope, wire_struct};

/// Passes over IDs, as if their databases, shards and streams had come and gone. See [`crate::Reach`].
#[derive(Debug)]
pub(crate) struct SkipIds {
    pub next_database: DatabaseId,
    pub next_shard: ShardId,
    pub last_stream: StreamId,
}

wire_struct!(SkipIds { next_database, next_shard, last_stream });

impl Event for SkipIds {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        catalog.next.database = catalog.next.database.max(self.next_database);
        catalog.next.shard = catalog.next.shard.max(self.next_shard);
        catalog.streams.last = catalog.streams.last.max(self.last_stream);
        Ok(())
    }
}
