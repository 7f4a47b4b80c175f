//! Buckets as the releases leave them whose owners keep a WAL of their own.

use std::collections::BTreeMap;
use std::sync::Arc;

use windlass_base::{Env, Level, ShardId};
use windlass_blob::Bucket;
use windlass_catalog::records::MANIFEST_V2;
use windlass_catalog::{Change, Position, Shard, ShardRange};
use windlass_log::Log;
use windlass_manifest::{Inheritance, Manifest, Part, Rank, Slot, Unflushed};
use windlass_segment::{Engine, Memtable, SegmentFormat, WriteOrder};
use windlass_shard::{Config, Logged, WalIdentity, encode_wal_object, manifest_key, wal_key};

use crate::harness::{Cluster, Point, Site, Table, add_table, rows_within};

/// A cluster of one old node, which does only what a test tells it to.
pub struct Past {
    site: Site,
    level: Level,
    env: Env,
    pub bucket: Bucket,
    pub log: Log,
    next_slot: Slot,
    shards: BTreeMap<ShardId, (Manifest, Memtable)>,
}

impl Past {
    /// As of release 0.3.0.
    pub async fn new() -> Self {
        Self::at(Level(32)).await
    }

    pub async fn at(level: Level) -> Self {
        let site = Site::new();
        let (env, bucket) = (site.env.child(), Bucket::new(&site.env, site.store.clone()));
        let log = site.join(&env, bucket.clone(), level, "old").await;
        Self { site, level, env, bucket, log, next_slot: Slot::FIRST, shards: BTreeMap::new() }
    }

    /// Table `t`, in a new database.
    pub async fn table(&mut self, database: &str) -> Table {
        let table = add_table(&self.log, database, "t").await;
        self.claim(&self.shard(table, 0)).await;
        table
    }

    fn shard(&self, table: Table, index: usize) -> Arc<Shard> {
        self.log.current().database(table.database).unwrap().shards()[index].clone()
    }

    pub fn manifest_key(&self, table: Table) -> String {
        manifest_key(table.database, self.shard(table, 0).id)
    }

    async fn claim(&mut self, shard: &Shard) {
        let (manifest, _) =
            self.shards.entry(shard.id).or_insert_with(|| (Manifest::empty(shard.id), Memtable::default()));
        let (incarnation, from, visible) = (self.log.incarnation(), self.next_slot, ShardRange::ALL.into());
        manifest.logs.push(Unflushed {
            shard: shard.id,
            epoch: shard.epoch,
            incarnation,
            from,
            until: None,
            visible,
        });
        (manifest.claimed, manifest.range) =
            (Some(shard.epoch), (self.level >= MANIFEST_V2.level()).then_some(shard.range));
        self.store_manifest(shard).await;
    }

    async fn store_manifest(&mut self, shard: &Shard) {
        let manifest = &mut self.shards.get_mut(&shard.id).unwrap().0;
        manifest.counter += 1;
        let body = manifest.encode(self.log.current().cluster());
        self.bucket.put(&manifest_key(shard.database, shard.id), body.into()).await.unwrap();
    }

    /// Returns the key of the WAL object. After [`Self::migrate`], this is a put of a node that was asleep.
    pub async fn write(&mut self, table: Table, points: &[Point]) -> String {
        self.write_together(&[(table, points)]).await
    }

    pub async fn write_together(&mut self, writes: &[(Table, &[Point])]) -> String {
        let (catalog, slot) = (self.log.current(), self.next_slot);
        let mut batches = Vec::new();
        for &(table, points) in writes {
            for shard in catalog.database(table.database).unwrap().shards() {
                let (stamp, rows) = (catalog.sequence(), rows_within(table, shard, points));
                if !rows.is_empty() {
                    let order = WriteOrder { epoch: shard.epoch, slot: slot.0, position: 0 };
                    self.shards[&shard.id].1.append(order, stamp, &rows);
                    batches.push(Logged { shard: shard.id, epoch: shard.epoch, stamp, rows });
                }
            }
        }
        let id = WalIdentity { cluster: catalog.cluster(), incarnation: self.log.incarnation(), slot };
        let key = wal_key(id.incarnation, slot);
        self.bucket.put(&key, encode_wal_object(id, &batches)).await.unwrap();
        self.next_slot = slot.next();
        key
    }

    /// Flushes every shard into segments of the first format, and trims the WAL.
    pub async fn flush_all(&mut self) {
        let catalog = self.log.current();
        let engine = Engine::new(self.env.clone(), catalog.cluster(), 1 << 20).writing(SegmentFormat::FIRST);
        for shard in catalog.shards() {
            let (manifest, memtable) = self.shards.get_mut(&shard.id).unwrap();
            let mut flush = engine.flush(
                vec![std::mem::take(memtable).snapshot()],
                Arc::new(|_| Some(windlass_batch::Places::ALL)),
            );
            while let Some(built) = flush.next().await {
                let part = Part::new(shard.id, shard.epoch, Rank::NONE, built.summary);
                self.bucket.put(&part.file().key(shard.database), built.bytes).await.unwrap();
                manifest.parts.push(part);
            }
            manifest.logs = vec![Unflushed { from: self.next_slot, ..manifest.logs.pop().unwrap() }];
            self.store_manifest(shard).await;
        }
        for listed in self.bucket.list("wal/", None).await.unwrap() {
            self.bucket.delete(&listed.key).await.unwrap();
        }
    }

    /// Splits a shard, and claims neither half.
    pub async fn split(&self, table: Table, index: usize, at: Position) {
        let (shard, owners) = (self.shard(table, index), [self.log.incarnation(); 2]);
        self.log.commit(Change::Split { shard: shard.id, expected: shard.epoch, at, owners }).await.unwrap();
    }

    /// Splits a database's only shard, which must be flushed. The halves inherit its segments.
    pub async fn split_and_claim(&mut self, table: Table, at: Position) {
        let parent = self.shard(table, 0);
        self.split(table, 0, at).await;
        self.shards.get_mut(&parent.id).unwrap().0.sealed = true;
        self.store_manifest(&parent).await;
        for half in [0, 1].map(|index| self.shard(table, index)) {
            let mut inheritance = Inheritance::new(half.id, &half.order, half.range);
            inheritance.offer(&self.shards[&parent.id].0);
            let mut manifest = inheritance.finish().unwrap();
            manifest.logs.iter_mut().for_each(|log| log.until = Some(self.next_slot));
            self.shards.insert(half.id, (manifest, Memtable::default()));
            self.claim(&half).await;
        }
    }

    /// The node crashes, and its next run claims every shard.
    pub async fn restart(&mut self) {
        self.env.cancel();
        let end = std::mem::replace(&mut self.next_slot, Slot::FIRST);
        self.env = self.site.env.child();
        self.log = self.site.join(&self.env, self.bucket.clone(), self.level, "old").await;
        for shard in self.log.current().shards() {
            let assign = Change::Assign {
                shard: shard.id,
                expected: shard.epoch,
                owner: self.log.incarnation(),
                home: None,
            };
            let catalog = self.log.commit(assign).await.unwrap();
            self.shards.get_mut(&shard.id).unwrap().0.logs.last_mut().unwrap().until = Some(end);
            self.claim(catalog.shard(shard.id).unwrap()).await;
        }
    }

    /// The node stops, and this release opens the bucket. No shard has an owner or a stream yet.
    pub async fn migrate(&self) -> Cluster {
        self.env.cancel();
        Cluster::on(self.site.clone(), Config::default()).await
    }
}
