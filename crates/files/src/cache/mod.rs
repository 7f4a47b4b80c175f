//! Reading segments, through a cache on disk or in memory.
//!
//! Segments never change and their names never recur, so nothing here is ever stale. A node caches what
//! it writes, and fetches what it lacks in aligned blocks, or all of a segment that keeps being missed.

pub mod disk;
mod examine;
mod fetch;
mod whole;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use crate::Damage;
use crate::layout::database_of;
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};
use windlass_base::metrics::Counter;
use windlass_base::{ClusterId, DatabaseId, DecodeError, Env, Hasher};
use windlass_blob::Bucket;
use windlass_catalog::Region;
use windlass_segment::{Keep, RangeReader, Segment, SegmentError, Summary};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use self::disk::{Disk, Name, PAGE_CONTENT, Wait};
use windlass_manifest::Part;

/// The unit of fetching, and of the cache in memory: about 8 kB.
const BLOCK_BYTES: usize = 2 * PAGE_CONTENT;
/// A disk read of up to this much is first tried on the calling thread, without waiting for the device.
const MAX_INLINE_BYTES: usize = 256 << 10;

/// How much it may hold.
pub struct Config {
    /// For when there is no folder, or it cannot be written.
    pub memory_bytes: usize,
    pub folder: Option<PathBuf>,
    pub disk_bytes: u64,
}

pub struct Cache {
    env: Env,
    bucket: Bucket,
    cluster: ClusterId,
    memory: quick_cache::sync::Cache<(Name, usize), Bytes, ByLength, Hasher>,
    pub disk: Option<Arc<Disk>>,
    /// Held while a shard's segments are fetched unasked.
    pub warming: tokio::sync::Mutex<()>,
    misses: whole::Misses,
    /// Held while a whole segment is examined, which bounds the memory for that.
    examining: tokio::sync::Mutex<()>,
    /// Held while the cache is compared with the store, and whether another pass waits for that.
    pub scrubbing: tokio::sync::Mutex<()>,
    pub is_scrub_due: AtomicBool,
    read_bytes: Counter,
    fetched_bytes: Counter,
}

#[derive(Clone)]
struct ByLength;

impl Weighter<(Name, usize), Bytes> for ByLength {
    fn weight(&self, _: &(Name, usize), block: &Bytes) -> u64 {
        const OVERHEAD: u64 = 128;
        block.len() as u64 + OVERHEAD
    }
}

impl Cache {
    pub fn new(env: &Env, bucket: Bucket, cluster: ClusterId, config: &Config) -> Self {
        let disk = config.folder.clone().and_then(|folder| {
            Disk::open(folder.clone(), config.disk_bytes)
                .inspect_err(|error| tracing::warn!(?folder, %error, "running without a disk cache"))
                .ok()
        });
        // The number of locks is fixed, since the default follows the machine and a seed must not.
        let options = OptionsBuilder::new()
            .shards(4)
            .estimated_items_capacity(config.memory_bytes / BLOCK_BYTES + 256)
            .weight_capacity(config.memory_bytes as u64)
            .build()
            .expect("both capacities are given");
        let lifecycle = DefaultLifecycle::default();
        Self {
            env: env.clone(),
            bucket,
            cluster,
            memory: quick_cache::sync::Cache::with_options(options, ByLength, Hasher::default(), lifecycle),
            disk: disk.map(Arc::new),
            warming: Default::default(),
            misses: whole::Misses::new(),
            examining: Default::default(),
            scrubbing: Default::default(),
            is_scrub_due: false.into(),
            read_bytes: env.metrics().counter("segment_read_bytes", "Bytes of segments read"),
            fetched_bytes: env
                .metrics()
                .counter("segment_fetched_bytes", "Bytes of segments not in the cache"),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.memory.weight() + self.disk.as_ref().map_or(0, |disk| disk.bytes())
    }

    fn name(&self, key: &str) -> Name {
        xxh3_128_with_seed(key.as_bytes(), self.cluster.0 as u64)
    }

    /// Keeps whole blocks of a segment: on disk if that works, and otherwise in memory.
    pub async fn insert(&self, key: &str, offset: usize, bytes: Bytes) {
        let database = database_of(key).expect("only segments are cached");
        let (name, copy) = (self.name(key), bytes.clone());
        if self.on_disk(move |disk| disk.write(name, database, offset, &copy).ok()).await.flatten().is_none()
        {
            for (block, index) in bytes.chunks(BLOCK_BYTES).zip(offset / BLOCK_BYTES..) {
                // A slice would keep the whole buffer alive, at the weight of one block.
                self.memory.insert((name, index), Bytes::copy_from_slice(block));
            }
        }
    }

    pub async fn remove(&self, key: &str) {
        let name = self.name(key);
        self.memory.retain(|&(of, _), _| of != name);
        self.on_disk(move |disk| disk.remove(name)).await;
    }

    pub async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> T + Send + 'static,
    ) -> Option<T> {
        let disk = self.disk.clone()?;
        tokio::task::spawn_blocking(move || work(&disk)).await.ok()
    }

    fn read_memory(&self, name: Name, range: &Range<usize>) -> Option<Bytes> {
        let mut parts = blocks(range).map(|index| {
            let (block, start) = (self.memory.get(&(name, index))?, index * BLOCK_BYTES);
            Some(block.slice(range.start.saturating_sub(start)..block.len().min(range.end - start)))
        });
        match parts.len() {
            1 => parts.next()?,
            _ => Some(parts.collect::<Option<Vec<_>>>()?.concat().into()),
        }
    }
}

pub fn blocks(range: &Range<usize>) -> Range<usize> {
    range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES)
}

/// A segment that a manifest lists.
pub struct StoredSegment {
    pub part: Part,
    pub key: String,
    pub name: Name,
    database: DatabaseId,
    cache: Arc<Cache>,
    fetching: Mutex<Vec<fetch::UnderWay>>,
    /// A read has failed in a way that this segment may be to blame for, and it has not been examined since.
    suspected: AtomicBool,
    damage: Mutex<Option<Damage>>,
    /// The manifest has been read since damage was found.
    is_still_listed: AtomicBool,
    /// The manifest's volume through which a scan found it.
    within: Option<Arc<Self>>,
    /// The part within this volume that it is suspected for.
    culprit: Mutex<Option<Part>>,
    /// The handle that has taken its place since the part got another mark, and counts as read while this one is.
    pub successor: OnceLock<Arc<Self>>,
    /// Itself, once it has been given to the engine.
    me: OnceLock<Weak<Self>>,
}

/// The ranges of one read, each with its bytes once they are found.
type Reads = Vec<(Range<usize>, Option<Bytes>)>;

impl StoredSegment {
    pub fn new(cache: Arc<Cache>, database: DatabaseId, part: Part) -> Self {
        let key = part.file().key(database);
        Self {
            part,
            name: cache.name(&key),
            key,
            database,
            cache,
            fetching: Mutex::default(),
            suspected: false.into(),
            damage: Mutex::default(),
            is_still_listed: false.into(),
            within: None,
            culprit: Mutex::default(),
            successor: OnceLock::new(),
            me: OnceLock::new(),
        }
    }

    pub fn for_engine(self: &Arc<Self>) -> Segment {
        self.me.get_or_init(|| Arc::downgrade(self));
        let part = Some(&self.part).filter(|part| !part.is_whole()).cloned();
        let visible = part.map(|part| Arc::new(move |table| part.places(table)) as Keep);
        Segment {
            summary: self.part.summary.clone(),
            reader: self.clone(),
            visible,
            rolled: self.part.rolled,
        }
    }

    pub fn size(&self) -> usize {
        self.part.summary.bytes as usize
    }

    /// Looks in memory, and in the kernel's page cache unless that would take more than `most` bytes.
    fn look_up(&self, ranges: &[Range<u64>], most: usize) -> Reads {
        let in_memory = |range: &Range<u64>| {
            let range = range.start as usize..range.end as usize;
            let bytes =
                if range.is_empty() { Some(Bytes::new()) } else { self.cache.read_memory(self.name, &range) };
            (range, bytes)
        };
        let mut reads: Reads = ranges.iter().map(in_memory).collect();
        if let Some(disk) = &self.cache.disk
            && (1..=most).contains(&missing(&reads).map(Range::len).sum())
        {
            let wait = if disk.is_in_memory { Wait::Yes } else { Wait::No };
            fill(disk, self.name, self.database, self.size(), &mut reads, wait);
        }
        reads
    }

    async fn read_device(&self, reads: &mut Reads) {
        let (name, database, size) = (self.name, self.database, self.size());
        if self.cache.disk.as_ref().is_some_and(|disk| disk.has_any_of(name)) {
            let mut copy = reads.clone();
            let read = move |disk: &Disk| {
                fill(disk, name, database, size, &mut copy, Wait::Yes);
                copy
            };
            if let Some(filled) = self.cache.on_disk(read).await {
                *reads = filled;
            }
        }
    }

    fn finish(&self, reads: Reads) -> Option<Vec<Bytes>> {
        let buffers: Vec<_> = reads.into_iter().map(|(_, bytes)| bytes).collect::<Option<_>>()?;
        self.cache.read_bytes.inc_by(buffers.iter().map(|bytes| bytes.len() as u64).sum());
        Some(buffers)
    }
}

fn missing(reads: &Reads) -> impl Iterator<Item = &Range<usize>> {
    reads.iter().filter(|(_, bytes)| bytes.is_none()).map(|(range, _)| range)
}

fn fill(disk: &Disk, name: Name, database: DatabaseId, size: usize, reads: &mut Reads, wait: Wait) {
    let Some(file) = disk.open_file(name, database) else { return };
    for (range, bytes) in reads.iter_mut().filter(|(_, bytes)| bytes.is_none()) {
        *bytes = disk::read(&file, name, size, range.clone(), wait);
    }
}

#[async_trait]
impl RangeReader for StoredSegment {
    async fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>, SegmentError> {
        let mut reads = self.look_up(ranges, MAX_INLINE_BYTES);
        if missing(&reads).next().is_some() {
            // These may end while the disk is read, too late for that to find their blocks.
            let _kept = self.fetches_under_way();
            self.read_device(&mut reads).await;
            self.read_by_block(&mut reads).await?;
        }
        Ok(self.finish(reads).expect("the store fills every gap"))
    }

    fn read_resident(&self, ranges: &[Range<u64>]) -> Option<Vec<Bytes>> {
        self.finish(self.look_up(ranges, usize::MAX))
    }

    fn unpack(
        self: Arc<Self>,
        listing: &[u8],
        wanted: &dyn Fn(&Summary) -> bool,
    ) -> Result<Vec<Segment>, DecodeError> {
        let parts = self.part.listed(listing, &Region::ALL)?.into_iter().filter(|part| wanted(&part.summary));
        let within = self.within.as_ref().unwrap_or(&self);
        let listed = |part| Self {
            within: Some(within.clone()),
            ..Self::new(self.cache.clone(), self.database, part)
        };
        Ok(parts.map(|part| Arc::new(listed(part)).for_engine()).collect())
    }

    fn suspect(&self) {
        if let Some(volume) = &self.within {
            *volume.culprit.lock() = Some(self.part.clone());
            volume.suspect();
        }
        self.suspected.store(true, Relaxed);
    }
}
