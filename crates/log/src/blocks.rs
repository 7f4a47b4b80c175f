//! Checkpoint blocks: where they are fetched from, and the ones read lately.
//!
//! Any node may be sent any table, so in time every node wants every block. If all asked the store, one
//! store process would have to send the catalog once for each node. So in a large cluster each block has a
//! **cache peer**, a member chosen by hash, which reads it once and serves the rest. Blocks never change and carry
//! a checksum, so any cache peer will do. If one is slow the next is asked, and the store only within a node's share.
//!
//! The few members that requests are referred to read the store, and so does the coordinator. One that has just got its
//! role needs hundreds of blocks while writes wait, and would have to connect to nearly every member for them.

use std::cmp::Reverse;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use tokio::sync::OnceCell;
use windlass_base::metrics::{Counter, Histogram};
use windlass_base::{DecodeError, Env, Hasher, Reader, Writer};
use windlass_catalog::checkpoint::{Block, BlockRef, Root, RunId};
use windlass_catalog::{Catalog, Part};
use windlass_peer::{Address, Service};

use crate::LogError;
use crate::replica::Replica;
use crate::schemas::{BySize, sized_cache};
use crate::share::peers_first;
use crate::stored::{are_adjacent, pack_key, read_blocks};

/// How many cache peers are asked for a block, and how long each has before the next is. It may have to ask S3.
const CACHE_PEERS_ASKED: usize = 2;
const CACHE_PEER_PATIENCE: Duration = Duration::from_millis(100);
/// Up to this many writers are few.
const FEW_WRITERS: usize = 32;
/// The blocks that a node keeps for others get this fraction of the memory for blocks.
const KEPT_SHARE: usize = 8;

/// A block's run, pack and offset, and its size in the form in which it is cached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Key(RunId, u32, u32, u32);

/// Shared by those who wait for one read. It holds `None` if the block's pack is gone.
type Slot<T> = Arc<OnceCell<Option<T>>>;

struct Slots<T>(Mutex<Cache<Key, Slot<T>, BySize, Hasher>>);

impl<T> Weighter<Key, Slot<T>> for BySize {
    fn weight(&self, &Key(.., bytes): &Key, _: &Slot<T>) -> u64 {
        u64::from(bytes).max(1)
    }
}

impl<T: Clone> Slots<T> {
    /// A read has many kilobytes of state and is seldom needed, so it is boxed. Each load of a table would copy it otherwise.
    async fn get_or_read<F: Future<Output = Result<Option<T>, LogError>>>(
        &self,
        key: Key,
        read: impl FnOnce() -> F,
    ) -> Result<Option<T>, LogError> {
        let slot = {
            let mut cache = self.0.lock();
            cache.get(&key).cloned().unwrap_or_else(|| {
                let slot = Slot::default();
                cache.insert(key, slot.clone());
                slot
            })
        };
        slot.get_or_try_init(|| Box::pin(read())).await.cloned()
    }
}

pub(crate) struct Blocks {
    decoded: Slots<Arc<Block>>,
    kept: Slots<Bytes>,
    /// Held while the root is read for the sake of a missing pack.
    pub root_read: tokio::sync::Mutex<()>,
    pub loads: Counter,
    pub loading: Histogram,
}

impl Blocks {
    pub fn new(env: &Env, bytes: usize) -> Self {
        let kept = bytes / KEPT_SHARE;
        Self {
            decoded: Slots(Mutex::new(sized_cache(bytes - kept))),
            kept: Slots(Mutex::new(sized_cache(kept))),
            root_read: Default::default(),
            loads: env
                .metrics()
                .counter("catalog_schema_loads", "Tables and directories that were not cached"),
            loading: env.metrics().seconds("catalog_load_seconds", "Time to read a table or directory"),
        }
    }

    /// Forgets the blocks of runs that a root no longer lists. A storm replaces the newer runs every few seconds,
    /// and they would fill the cache. Those kept for others stay, since others may have an older root.
    pub fn forget_all_but(&self, root: &Root) {
        self.decoded.0.lock().retain(|&Key(id, ..), _| root.runs.iter().any(|run| run.id == id));
    }

    /// Forgets which packs were found to be gone.
    pub fn forget_missing(&self) {
        self.decoded.0.lock().retain(|_, slot| !matches!(slot.get(), Some(None)));
    }
}

impl Replica {
    /// `None` if the block's pack is gone.
    pub async fn read_block(&self, run: RunId, place: &BlockRef) -> Result<Option<Arc<Block>>, LogError> {
        let read = || async {
            let cluster = self.chain.current().cluster();
            let key = Key(run, place.pack, place.offset, place.stored_bytes);
            let cache_peers = self.cache_peers(key);
            let rationed = !cache_peers.is_empty();
            let ask = |cache_peer| async move {
                let stored = self.network.call(&cache_peer, Service::Block, key.encode()).await.ok()?;
                Block::decode(cluster, place, &stored).ok().map(|block| Ok(Some(block)))
            };
            let store = async {
                let _permit = OptionFuture::from(rationed.then(|| self.permit())).await;
                Ok(read_blocks(&self.bucket, cluster, run, &[*place]).await?.and_then(|mut all| all.pop()))
            };
            let block: Result<_, LogError> =
                peers_first(cache_peers.into_iter().map(ask), CACHE_PEER_PATIENCE, store).await;
            Ok(block?.map(Arc::new))
        };
        self.blocks.decoded.get_or_read(Key(run, place.pack, place.offset, place.raw_bytes), read).await
    }

    /// Caches the blocks of some parts that are in order, with one get for each run of neighbours. Where blocks have
    /// cache peers, it leaves them to be asked for one by one.
    pub async fn read_ahead(&self, parts: &[Part], gets_at_once: usize) {
        let (root, catalog) = (self.chain.schemas.lock().root.clone(), self.chain.current());
        let (cluster, decoded, mut reads) = (catalog.cluster(), &self.blocks.decoded.0, Vec::new());
        for run in root.runs.iter().filter(|_| !self.has_cache_peers(&catalog)) {
            let key = |place: &BlockRef| Key(run.id, place.pack, place.offset, place.raw_bytes);
            let mut places: Vec<_> =
                parts.iter().flat_map(|&part| run.blocks_between(part, part)).copied().collect();
            places.dedup();
            places.retain(|place| !decoded.lock().contains_key(&key(place)));
            reads.extend(places.chunk_by(are_adjacent).map(Vec::from).map(|places| async move {
                let blocks = read_blocks(&self.bucket, cluster, run.id, &places).await;
                for (place, block) in places.iter().zip(blocks.into_iter().flatten().flatten()) {
                    decoded.lock().insert(key(place), Arc::new(Some(Arc::new(block)).into()));
                }
            }));
        }
        futures::stream::iter(reads).for_each_concurrent(gets_at_once, |read| read).await;
    }

    /// Answers a node that takes this one for a block's cache peer. No bytes send it elsewhere.
    pub async fn keep_block(&self, request: Bytes) -> Bytes {
        let Ok(key @ Key(run, pack, offset, bytes)) = Key::decode(&request) else { return Bytes::new() };
        let range = u64::from(offset)..u64::from(offset) + u64::from(bytes);
        let read = || async { Ok(self.bucket.get_range(&pack_key(run, pack), range).await?) };
        self.blocks.kept.get_or_read(key, read).await.ok().flatten().unwrap_or_default()
    }

    fn has_cache_peers(&self, catalog: &Catalog) -> bool {
        let (me, writers) = (self.chain.me(), self.stream_relays(catalog));
        let is_one_of_few = (1..=FEW_WRITERS).contains(&writers.len())
            && (me == catalog.coordinator() || catalog.streams().any(|it| Some(it.writer()) == me));
        catalog.members().len() > self.config.direct_readers && !is_one_of_few
    }

    /// The members whose names hash highest with the block, so that a restart moves only its own blocks.
    fn cache_peers(&self, key: Key) -> Vec<Address> {
        let catalog = self.chain.current();
        if !self.has_cache_peers(&catalog) {
            return Vec::new();
        }
        let active = catalog.members().filter(|member| catalog.is_on_duty(member));
        let mut scored: Vec<_> =
            active.map(|member| (Reverse(Hasher::default().hash_one((key, &member.name))), member)).collect();
        if scored.len() > CACHE_PEERS_ASKED {
            scored.select_nth_unstable_by_key(CACHE_PEERS_ASKED - 1, |&(score, _)| score);
        }
        scored.iter().take(CACHE_PEERS_ASKED).map(|(_, member)| member.peer_address.as_str().into()).collect()
    }
}

impl Key {
    fn encode(self) -> Bytes {
        let mut out = Vec::new();
        out.put_varint(self.0.generation);
        out.put_u64(self.0.nonce);
        [self.1, self.2, self.3].into_iter().for_each(|number| out.put_varint(number));
        out.into()
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let run = RunId { generation: reader.varint()?, nonce: reader.u64()? };
        Ok(Self(run, reader.varint()?, reader.varint()?, reader.varint()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_request_is_pinned() {
        let key = Key(RunId { generation: 1, nonce: 2 }, 3, 4, 5);
        assert_eq!(key.encode(), &[1, 2, 0, 0, 0, 0, 0, 0, 0, 3, 4, 5][..]);
        assert_eq!(Key::decode(&key.encode()), Ok(key));
    }
}
