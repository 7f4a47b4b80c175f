//! What upkeep and an operator's commands ask of the owners of a database's shards.

use std::sync::Arc;

use tokio::time::timeout;
use windlass_base::{DatabaseId, HashMap, TableId};
use windlass_catalog::{Catalog, Member, Shard};
use windlass_peer::Service;
use windlass_scan::{Scan, TimeRange};

use crate::cursor::REPLY_PATIENCE;
use crate::failover::{Failover, reassigned};
use crate::message::{Release, Reply, Request, SegmentInfo};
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

    /// `None` if the member does not answer.
    pub async fn release(&self, member: &Member, release: Release) -> Option<Reply> {
        let (address, request) = (member.peer_address.as_str().into(), Request::Release(release).encode());
        let reply = timeout(REPLY_PATIENCE, self.network.call(&address, Service::Scan, request)).await;
        Reply::decode(&reply.ok()?.ok()?).ok()
    }
}

impl Query {
    /// The segments of a database, by shard and oldest first. Like a scan, this follows moves, splits and merges.
    pub async fn segments(&self, database: DatabaseId) -> Result<Vec<SegmentInfo>, Error> {
        if self.reader().moments.is_some() {
            return Err(Error::Unavailable("a standby site does not list segments: ask the primary".into()));
        }
        let (mut catalog, mut failover, mut listed) =
            (self.catalog().clone(), Failover::new(), HashMap::default());
        loop {
            let shards = catalog.database(database).ok_or(Error::Dropped)?.shards();
            let Some(shard) = shards.iter().find(|it| !listed.contains_key(&it.id)) else {
                return Ok(shards.iter().filter_map(|it| listed.remove(&it.id)).flatten().collect());
            };
            let request = Request::Segments { shard: shard.id, epoch: shard.epoch };
            let reply = tokio::select! {
                biased;
                reply = timeout(REPLY_PATIENCE, self.ask_owner(&catalog, shard, request)) => reply.ok().flatten(),
                () = reassigned(&self.reader().log, shard) => None,
            };
            match reply {
                Some(Reply::Segments(segments)) => {
                    listed.insert(shard.id, segments);
                    failover = Failover::new();
                }
                Some(Reply::Failed(damage)) => {
                    return Err(Error::Unavailable(format!("shard {} cannot be read: {damage}", shard.id)));
                }
                _ => {
                    catalog =
                        failover.next_catalog(self.reader(), shard, "it has no owner that answers").await?
                }
            }
        }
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
                reply = self.ask_owner(self.catalog(), shard, request) => reply,
                () = async { drop(moved.await) } => None,
            };
            let unavailable = || Error::Unavailable(format!("shard {} was not purged: {reply:?}", shard.id));
            (reply == Some(Reply::Purged)).then_some(()).ok_or_else(unavailable)
        };
        let shards = self.catalog().database(database).ok_or(Error::Dropped)?.shards();
        futures::future::try_join_all(shards.iter().map(purge).collect::<Vec<_>>()).await.map(drop)
    }

    async fn ask_owner(&self, catalog: &Catalog, shard: &Shard, request: Request) -> Option<Reply> {
        let address = catalog.member(shard.owner?)?.peer_address.as_str().into();
        Reply::decode(&self.reader().network.call(&address, Service::Scan, request.encode()).await.ok()?).ok()
    }
}
