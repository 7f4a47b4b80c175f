//! Checkpoint blocks: where they are fetched from, and the ones read lately.
//!
//! Any node may be sent any table, so in time every node wants every block. If all asked the store, one
//! store process would have to send the catalog once for each node. So in a large cluster each block has a
//! **keeper**, a member chosen by hash, which reads it once and serves the rest. Blocks never change and carry
//! a checksum, so any keeper will do, and a node whose keeper is silent asks the store.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use tokio::sync::OnceCell;
use tokio::time::timeout;
use windlass_base::{DecodeError, Hasher, Reader, Writer};
use windlass_catalog::MemberState;
use windlass_catalog::checkpoint::{Block, BlockRef, RunId};
use windlass_catalog::records::BLOCK_KEEPERS;
use windlass_peer::{Address, Service};

use crate::LogError;
use crate::replica::Replica;
use crate::schemas::{BySize, sized_cache};
use crate::stored::{pack_key, read_blocks};

/// A keeper that takes longer is bypassed. It may itself have to ask S3.
const KEEPER_PATIENCE: Duration = Duration::from_millis(200);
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
    async fn get_or_read(
        &self,
        key: Key,
        read: impl Future<Output = Result<Option<T>, LogError>>,
    ) -> Result<Option<T>, LogError> {
        let slot = {
            let mut cache = self.0.lock();
            cache.get(&key).cloned().unwrap_or_else(|| {
                let slot = Slot::default();
                cache.insert(key, slot.clone());
                slot
            })
        };
        slot.get_or_try_init(|| read).await.cloned()
    }
}

pub(crate) struct Blocks {
    decoded: Slots<Arc<Block>>,
    kept: Slots<Bytes>,
}

impl Blocks {
    pub fn new(bytes: usize) -> Self {
        let kept = bytes / KEPT_SHARE;
        Self {
            decoded: Slots(Mutex::new(sized_cache(bytes - kept))),
            kept: Slots(Mutex::new(sized_cache(kept))),
        }
    }
}

impl Replica {
    /// `None` if the block's pack is gone.
    pub async fn read_block(&self, run: RunId, place: &BlockRef) -> Result<Option<Arc<Block>>, LogError> {
        let cluster = self.current().cluster();
        let read = async {
            let stored = self.ask_keeper(Key(run, place.pack, place.offset, place.stored_bytes)).await;
            if let Some(Ok(block)) = stored.map(|stored| Block::decode(cluster, place, &stored)) {
                return Ok(Some(Arc::new(block)));
            }
            let blocks = read_blocks(&self.bucket, cluster, run, &[*place]).await?;
            Ok(blocks.and_then(|mut blocks| blocks.pop()).map(Arc::new))
        };
        self.blocks.decoded.get_or_read(Key(run, place.pack, place.offset, place.raw_bytes), read).await
    }

    /// Answers a node that takes this one for a block's keeper. No bytes send it to the store.
    pub async fn keep_block(&self, request: Bytes) -> Bytes {
        let Ok(key @ Key(run, pack, offset, bytes)) = Key::decode(&request) else { return Bytes::new() };
        let range = u64::from(offset)..u64::from(offset) + u64::from(bytes);
        let read = async { Ok(self.bucket.get_range(&pack_key(run, pack), range).await?) };
        self.blocks.kept.get_or_read(key, read).await.ok().flatten().unwrap_or_default()
    }

    async fn ask_keeper(&self, key: Key) -> Option<Bytes> {
        let keeper = self.keeper(key)?;
        timeout(KEEPER_PATIENCE, self.network.call(&keeper, Service::Block, key.encode())).await.ok()?.ok()
    }

    /// The member whose name hashes highest with the block, so that a restart moves only its own blocks.
    fn keeper(&self, key: Key) -> Option<Address> {
        let catalog = self.current();
        if catalog.level() < BLOCK_KEEPERS.level() || catalog.members().len() <= self.config.direct_readers {
            return None;
        }
        let active = catalog.members().filter(|member| member.state == MemberState::Active);
        let keeper = active.max_by_key(|member| Hasher::default().hash_one((key, &member.name)))?;
        Some(keeper.peer_address.as_str().into())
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
