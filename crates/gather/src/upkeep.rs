//! What an operator's commands ask of the owners of a database's shards.

use std::sync::Arc;

use tokio::time::timeout;
use windlass_base::{DatabaseId, TableId};
use windlass_catalog::Shard;
use windlass_peer::Service;
use windlass_scan::{Scan, TimeRange};

use crate::cursor::REPLY_PATIENCE;
use crate::message::{Reply, Request, SegmentInfo};
use crate::{Error, Query, Reader};

impl Reader {
    /// Returns once every owner of a table's shards knows the catalog's tail, and no earlier owner's WAL can
    /// grow. Call it before acknowledging the drop or renaming of a field: an owner that had not heard could
    /// still log a line sent afterwards under the old IDs, and a replay would show that line in part.
    pub async fn announce(&self, database: DatabaseId, table: TableId) -> Result<(), Error> {
        let nothing = Scan { time: TimeRange::EMPTY, ..Scan::rows(table, Vec::new()) };
        match self.begin().await?.scan(database, nothing).await {
            Ok(_) | Err(Error::Dropped) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

impl Query {
    /// The segments of a database, by shard and oldest first. Fails if one of its shards is on the move.
    pub async fn segments(&self, database: DatabaseId) -> Result<Vec<SegmentInfo>, Error> {
        let mut segments = Vec::new();
        for shard in self.catalog().database(database).ok_or(Error::Dropped)?.shards() {
            let request = Request::Segments { shard: shard.id, epoch: shard.epoch };
            match timeout(REPLY_PATIENCE, self.ask_owner(shard, request)).await {
                Ok(Some(Reply::Segments(listed))) => segments.extend(listed),
                _ => return Err(Error::Unavailable(format!("shard {} has no owner that answers", shard.id))),
            }
        }
        Ok(segments)
    }

    /// Has every shard of a database carry out all row deletions in [`Self::catalog`]. This has no time limit,
    /// but gives up on an owner that departs.
    pub async fn purge(&self, database: DatabaseId) -> Result<(), Error> {
        let (sequence, log) = (self.catalog().sequence(), &self.reader().log);
        let purge = async |shard: &Arc<Shard>| {
            let mut catalogs = log.subscribe_topology();
            let moved = catalogs.wait_for(|it| it.shard(shard.id).is_none_or(|now| now.epoch > shard.epoch));
            let request = Request::Purge { shard: shard.id, epoch: shard.epoch, sequence };
            let reply = tokio::select! {
                biased;
                reply = self.ask_owner(shard, request) => reply,
                () = async { drop(moved.await) } => None,
            };
            let unavailable = || Error::Unavailable(format!("shard {} was not purged: {reply:?}", shard.id));
            (reply == Some(Reply::Purged)).then_some(()).ok_or_else(unavailable)
        };
        let shards = self.catalog().database(database).ok_or(Error::Dropped)?.shards();
        futures::future::try_join_all(shards.iter().map(purge).collect::<Vec<_>>()).await.map(drop)
    }

    async fn ask_owner(&self, shard: &Shard, request: Request) -> Option<Reply> {
        let address = self.catalog().member(shard.owner?)?.peer_address.as_str().into();
        Reply::decode(&self.reader().network.call(&address, Service::Scan, request.encode()).await.ok()?).ok()
    }
}
