//! Table schemas and directories, loaded when first asked for.
//!
//! Applying an entry decodes no schema. It keeps the entry in the tail, and notes its records against the
//! parts that happen to be cached, to be applied when somebody next looks. So a node's work and memory
//! follow the tables it serves, not the size of the catalog.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use quick_cache::unsync::Cache;
use quick_cache::{Lifecycle, Weighter};
use tokio::time::{Instant, sleep, timeout};
use windlass_base::{DatabaseId, DecodeError, Hasher, Level, Sequence, TableId};
use windlass_catalog::checkpoint::{Root, RunId};
use windlass_catalog::{Catalog, Change, Entry, Intent, Part, PartState, ReplayError, TableSchema};

use crate::checkpoint::sound;
use crate::lists::Lease;
use crate::replica::{PATIENCE, Replica};
use crate::{Halt, LogError};

/// Blocks get this fraction of the cache. A block holds some sixty tables in half the memory that they take
/// decoded, so a node that meets every table makes one request for each sixty.
pub(crate) const BLOCK_SHARE: usize = 2;
/// How many of a batch's tables are loaded at once.
const PREFETCH_WINDOW: usize = 64;
const REPAIR_PATIENCE: Duration = Duration::from_millis(250);

/// An entry after the checkpoint.
pub(crate) struct TailEntry {
    pub entry: Entry,
    /// Where each part's records are, sorted by part and then by position.
    changes: Vec<(Part, Range<u32>)>,
}

impl TailEntry {
    /// Applies an entry, and finds its changes on the way.
    pub fn apply(entry: Entry, before: &Catalog, supported: Level) -> Result<(Catalog, Self), ReplayError> {
        let mut changes = Vec::new();
        let each = |part, range: Range<usize>| changes.push((part, range.start as u32..range.end as u32));
        let after = before.apply_and_list(&entry, supported, each)?;
        changes.sort_unstable_by_key(|(part, range)| (*part, range.start));
        Ok((after, Self { entry, changes }))
    }

    fn records(&self, range: &Range<u32>) -> &[u8] {
        &self.entry.records[range.start as usize..range.end as usize]
    }

    fn records_of(&self, part: Part) -> impl Iterator<Item = &[u8]> {
        let from = &self.changes[self.changes.partition_point(|(changed, _)| *changed < part)..];
        from.iter().take_while(move |(changed, _)| *changed == part).map(|(_, range)| self.records(range))
    }
}

/// A checkpoint, the entries since, and the parts decoded from the two.
pub(crate) struct Schemas {
    pub root: Arc<Root>,
    /// The entries from the one after the root's to the catalog's.
    pub tail: VecDeque<Arc<TailEntry>>,
    pub tail_bytes: usize,
    pub catalog: Arc<Catalog>,
    cache: Cache<Part, Cached, UpTo, Hasher, KeepPinned>,
}

struct Cached {
    state: PartState,
    /// The records that `state` lacks, and the entry that the last of them is from.
    pending: Vec<u8>,
    changed: Sequence,
    pin: Pin,
}

/// Keeps a part in the cache, over its budget if need be, for as long as a clone is held.
#[derive(Clone, Default)]
pub(crate) struct Pin(Arc<()>);

#[derive(Clone, Default)]
struct KeepPinned;

impl Lifecycle<Part, Cached> for KeepPinned {
    type RequestState = ();

    fn is_pinned(&self, _: &Part, cached: &Cached) -> bool {
        Arc::strong_count(&cached.pin.0) > 1
    }
}

#[derive(Clone)]
pub(crate) struct BySize;

/// By size, but no part weighs more than this. The cache would not take one that is heavier than itself, and each
/// request that needs it would load a copy of its own.
#[derive(Clone)]
struct UpTo(usize);

impl Weighter<Part, Cached> for UpTo {
    fn weight(&self, _: &Part, cached: &Cached) -> u64 {
        (size_of::<Cached>() + cached.state.memory_bytes() + cached.pending.capacity()).min(self.0) as u64
    }
}

impl Schemas {
    pub fn new(root: Arc<Root>, cache_bytes: usize) -> Self {
        let bytes = cache_bytes - cache_bytes / BLOCK_SHARE;
        let cache = Cache::with(bytes as u64, UpTo((bytes / 2).max(1 << 20)), Hasher::default(), KeepPinned);
        Self { catalog: root.catalog.clone(), root, tail: VecDeque::new(), tail_bytes: 0, cache }
    }

    pub fn advance(&mut self, catalog: Arc<Catalog>, entry: Arc<TailEntry>) {
        for (part, range) in &entry.changes {
            if let Some(mut cached) = self.cache.peek_mut(part) {
                cached.pending.extend_from_slice(entry.records(range));
                cached.changed = catalog.sequence();
            }
        }
        self.tail_bytes += entry.entry.records.len();
        self.tail.push_back(entry);
        self.catalog = catalog;
    }

    /// Moves to a newer checkpoint, which must not be ahead of the catalog. False if it is not newer.
    pub fn rebase(&mut self, root: Arc<Root>) -> bool {
        assert!(root.sequence() <= self.catalog.sequence(), "a checkpoint is ahead of the log");
        let newer = root.generation > self.root.generation && root.sequence() >= self.root.sequence();
        if newer {
            while let Some(old) = self.tail.pop_front_if(|old| old.entry.sequence <= root.sequence()) {
                self.tail_bytes -= old.entry.records.len();
            }
            self.root = root;
        }
        newer
    }

    /// The root, the catalog, and the entries between the two.
    pub fn snapshot(&self) -> (Arc<Root>, Arc<Catalog>, Vec<Arc<TailEntry>>) {
        (self.root.clone(), self.catalog.clone(), self.tail.iter().cloned().collect())
    }

    pub fn entry(&self, sequence: Sequence) -> Option<&Entry> {
        let index = sequence.0.checked_sub(self.root.sequence().0 + 1)?;
        self.tail.get(usize::try_from(index).ok()?).map(|held| &held.entry)
    }

    /// Looks at a part as of the current catalog, if that takes no I/O.
    fn with<T>(&mut self, part: Part, look: impl FnOnce(&PartState) -> T) -> Option<T> {
        if !part.may_exist_in(&self.catalog) {
            return Some(look(&PartState::empty(part)));
        }
        let mut slot = self.cache.get_mut(&part)?;
        let Cached { state, pending, changed, .. } = &mut *slot;
        if !pending.is_empty() && state.apply([&std::mem::take(pending)[..]], *changed).is_err() {
            // Loading it again will meet the same record, and report it.
            drop(slot);
            self.cache.remove(&part);
            return None;
        }
        Some(look(state))
    }

    pub fn parts(&self) -> Vec<Part> {
        self.cache.iter().map(|(&part, _)| part).collect()
    }

    /// A part as of `sequence`, if that is the current one and the part is cached.
    pub fn get_at(&mut self, part: Part, sequence: Sequence) -> Option<PartState> {
        (self.catalog.sequence() == sequence).then(|| self.with(part, PartState::clone))?
    }

    pub fn table_by_id(&mut self, database: DatabaseId, table: TableId) -> Option<Arc<TableSchema>> {
        self.with(Part::table(database, table), PartState::clone)?.into_table()
    }

    /// The outer `None` means that loading is needed to tell.
    pub fn table(&mut self, database: DatabaseId, name: &str) -> Option<Option<Arc<TableSchema>>> {
        match self.with(Part::directory(database), |directory| directory.table_named(name))? {
            Some(table) => self.table_by_id(database, table).map(Some),
            None => Some(None),
        }
    }

    /// About what a database's list of tables takes in memory, and whether it is there.
    fn size_of_list(&self, database: DatabaseId) -> (usize, bool) {
        let part = Part::directory(database);
        let blocks = || self.root.runs.iter().flat_map(|run| run.blocks_between(part, part));
        match self.cache.peek(&part) {
            Some(cached) => (cached.state.memory_bytes(), true),
            None => (blocks().map(|block| block.raw_bytes as usize).sum(), false),
        }
    }

    /// Pins what is needed to judge a change to a table. `None` if some of it is not in memory.
    fn pin(&mut self, database: DatabaseId, name: &str, pins: &mut Vec<Pin>) -> Option<()> {
        let directory = Part::directory(database);
        pins.push(self.cache.peek(&directory)?.pin.clone());
        if let Some(table) = self.with(directory, |directory| directory.table_named(name))? {
            pins.push(self.cache.peek(&Part::table(database, table))?.pin.clone());
        }
        Some(())
    }

    /// Brings a part from the root up to date, and caches it.
    fn install(&mut self, part: Part, mut state: PartState) -> Result<PartState, DecodeError> {
        let changed = self.catalog.sequence();
        state.apply(self.tail.iter().flat_map(|entry| entry.records_of(part)), changed)?;
        self.cache
            .insert(part, Cached { state: state.clone(), pending: Vec::new(), changed, pin: Pin::default() });
        Ok(state)
    }
}

pub(crate) fn sized_cache<K: Eq + std::hash::Hash, V, L>(bytes: usize) -> Cache<K, V, BySize, Hasher, L>
where
    L: Lifecycle<K, V> + Default,
    BySize: Weighter<K, V>,
{
    Cache::with(bytes as u64, BySize, Hasher::default(), L::default())
}

impl Replica {
    /// A part as of the current catalog at some moment during the call.
    pub async fn load(&self, part: Part) -> Result<PartState, LogError> {
        loop {
            let root = {
                let mut schemas = self.chain.schemas.lock();
                match schemas.with(part, PartState::clone) {
                    Some(state) => return Ok(state),
                    None => schemas.root.clone(),
                }
            };
            self.blocks.loads.inc();
            let began = Instant::now();
            let read = self.read_part(&root, part).await.map_err(|error| self.chain.escalate(error))?;
            self.blocks.loading.observe(began.elapsed().as_secs_f64());
            let state = match read {
                Ok(state) => state,
                Err((run, why)) => {
                    Box::pin(self.patiently(self.leave_run(&root, run, why))).await?;
                    continue;
                }
            };
            let mut schemas = self.chain.schemas.lock();
            if let Some(state) = schemas.with(part, PartState::clone) {
                return Ok(state);
            }
            // Otherwise the entries between the two roots have left the tail.
            if schemas.root.sequence() == root.sequence() {
                return schemas.install(part, state).map_err(|error| self.chain.escalate(error.into()));
            }
        }
    }

    /// [`Self::load`] for a caller that must not wait for a repair of the checkpoint, which may replay the whole log.
    pub async fn load_promptly(&self, part: Part) -> Result<PartState, LogError> {
        let repair_drags_on = async {
            loop {
                sleep(REPAIR_PATIENCE).await;
                if self.repairs.is_running() {
                    return Err(LogError::Unavailable("the catalog's checkpoint is being repaired".into()));
                }
            }
        };
        tokio::select! { biased; loaded = self.load(part) => loaded, error = repair_drags_on => error }
    }

    pub async fn load_table(
        &self,
        database: DatabaseId,
        name: &str,
    ) -> Result<Option<Arc<TableSchema>>, LogError> {
        loop {
            let Some(table) = self.load(Part::directory(database)).await?.table_named(name) else {
                return Ok(None);
            };
            // If it was dropped meanwhile, another table may have its name by now.
            if let Some(schema) = self.load(Part::table(database, table)).await?.into_table() {
                return Ok(Some(schema));
            }
            if self.chain.current().may_hold_table(database, table) {
                return Err(self
                    .chain
                    .stop(Halt::Damaged(format!("table {database}.{table} has no schema"))));
            }
        }
    }

    /// Pins the tables that intents will be judged against, and lists those that are not in memory.
    pub fn pin_tables(&self, intents: &[Intent]) -> (Vec<Pin>, Vec<(DatabaseId, String)>) {
        let (catalog, mut pins, mut cold) = (self.chain.current(), Vec::new(), Vec::new());
        for change in intents.iter().flat_map(|intent| &intent.changes) {
            if let Change::EnsureTable { database, table, .. } = change
                && let Some(database) = catalog.database_named(database)
                && self.chain.schemas.lock().pin(database.id, table, &mut pins).is_none()
            {
                cold.push((database.id, table.clone()));
            }
        }
        (pins, cold)
    }

    /// Loads tables and pins them. A failure shows up again when one is used.
    pub async fn prefetch(&self, tables: Vec<(DatabaseId, String)>) -> Vec<Pin> {
        // The directories first, or they might make way for the tables that they list.
        let databases = Vec::from_iter(BTreeSet::from_iter(tables.iter().map(|it| it.0)));
        let hold =
            |database| async move { Vec::from_iter(self.hold_directory(database).await.ok().flatten()) };
        let mut pins =
            futures::stream::iter(databases).map(hold).buffer_unordered(PREFETCH_WINDOW).concat().await;
        let load = |(database, table): (_, String)| async move {
            let mut pins = Vec::new();
            let _ = self.load_table(database, &table).await;
            self.chain.schemas.lock().pin(database, &table, &mut pins);
            pins
        };
        pins.extend(futures::stream::iter(tables).map(load).buffer_unordered(PREFETCH_WINDOW).concat().await);
        pins
    }

    /// Waits for room for a database's list of tables, if that is large. With `only_to_load`, one in memory needs none.
    pub async fn lease_list(
        &self,
        database: DatabaseId,
        only_to_load: bool,
    ) -> Result<Option<Lease>, LogError> {
        let (bytes, is_loaded) = self.chain.schemas.lock().size_of_list(database);
        if is_loaded && only_to_load || !self.lists.is_large(bytes) {
            return Ok(None);
        }
        Box::pin(timeout(PATIENCE, self.lists.lease(database, bytes))).await.map_err(|_| {
            LogError::Unavailable("this node's memory for lists of tables is taken by other databases".into())
        })
    }

    /// The same for as long as `intents` are with the coordinator, which bounds the lists that one batch needs.
    pub async fn lease_list_for(&self, intents: &[Intent]) -> Result<Option<Lease>, LogError> {
        let Some(Change::EnsureTable { database, .. }) = intents.first().and_then(|it| it.changes.first())
        else {
            return Ok(None);
        };
        let Some(database) = self.chain.current().database_named(database).map(|it| it.id) else {
            return Ok(None);
        };
        self.lease_list(database, false).await
    }

    /// The sizes of the lists that have to be loaded for these tables.
    pub fn unloaded_lists(&self, tables: &[(DatabaseId, String)]) -> Vec<usize> {
        let databases = BTreeSet::from_iter(tables.iter().map(|it| it.0)).into_iter();
        let sizes = databases.map(|database| self.chain.schemas.lock().size_of_list(database));
        sizes.filter_map(|(bytes, is_loaded)| (!is_loaded).then_some(bytes)).collect()
    }

    /// Loads a directory and pins it.
    pub async fn hold_directory(&self, database: DatabaseId) -> Result<Option<Pin>, LogError> {
        let part = Part::directory(database);
        self.load(part).await?;
        Ok(self.chain.schemas.lock().cache.peek(&part).map(|it| it.pin.clone()))
    }

    /// A part as of a root, or else the run that cannot be read, and why.
    async fn read_part(
        &self,
        root: &Root,
        part: Part,
    ) -> Result<Result<PartState, (RunId, String)>, LogError> {
        let runs = if part.may_exist_in(&root.catalog) { &root.runs[..] } else { &[] };
        let places = runs.iter().filter_map(|run| Some((run.id, run.blocks_between(part, part).first()?)));
        let read = |(run, place)| async move {
            let block = sound(run, place, self.read_block(run, place).await)?;
            Ok::<_, LogError>(block.map_err(|why| (run, why)))
        };
        let reads: Vec<_> = places.map(read).collect();
        let blocks = match try_join_all(reads).await?.into_iter().collect::<Result<Vec<_>, _>>() {
            Ok(blocks) => blocks,
            Err(unreadable) => return Ok(Err(unreadable)),
        };
        let mut state = PartState::empty(part);
        state.apply(blocks.iter().map(|block| block.records_of(part)), root.sequence())?;
        Ok(Ok(state))
    }
}
