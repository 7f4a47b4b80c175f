//! The layouts of recently written tables.
//!
//! A layout is never refreshed in the background. One that lacks a column makes the line wait while
//! the table is loaded again, and one whose table has since been dropped is ignored. So a storm of
//! new columns costs nothing on nodes that are not sent those columns.
//!
//! A layout is copied to be extended. That of a wide table therefore holds only the columns that lines have
//! named here, or each new column would cost a copy of all the rest.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{Equivalent, OptionsBuilder, Weighter};
use smallvec::SmallVec;
use windlass_base::cpu::short;
use windlass_base::{ColumnId, DatabaseId, HashMap, Hasher, Sequence};
use windlass_catalog::{Catalog, Database, TableSchema};
use windlass_line::{Layout, Layouts, Twins};

/// Fixed, so that what is evicted does not depend on the machine. Few, because a layout must fit in one.
const LOCK_SHARDS: usize = 4;
const TYPICAL_LAYOUT_BYTES: usize = 2 << 10;
/// A request keeps this many tables at hand, and then starts again.
const MAX_TABLES_MET: usize = 1024;
const ENTRY_OVERHEAD_BYTES: usize = 200;
/// A table with more columns is wide. A layout of this many is copied in some 10 µs.
pub(crate) const WIDE: ColumnId = ColumnId(4096);

pub(crate) struct LayoutCache {
    entries: Cache<Key, Entry, ByBytes, Hasher>,
    twins: Mutex<Twins>,
    seed: u64,
}

/// One database, and the snapshot that it comes from.
#[derive(Clone, Copy)]
pub(crate) struct Scope<'a> {
    pub catalog: &'a Catalog,
    pub database: &'a Database,
}

/// Held in the cache itself, like a short name: each pointer to follow would be a cache miss a line.
#[derive(Clone)]
pub(crate) struct Entry {
    pub layout: Layout,
    /// It has every column below this.
    next_column: ColumnId,
    /// Its database's last invalidation when it was built, or an earlier one.
    era: Sequence,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Key(DatabaseId, Name);

type Name = SmallVec<[u8; 24]>;

#[derive(Hash)]
struct BorrowedKey<'a>(DatabaseId, &'a [u8]);

impl Equivalent<Key> for BorrowedKey<'_> {
    fn equivalent(&self, key: &Key) -> bool {
        (self.0, self.1) == (key.0, &key.1[..])
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Entry> for ByBytes {
    fn weight(&self, key: &Key, entry: &Entry) -> u64 {
        (ENTRY_OVERHEAD_BYTES + key.1.len() + entry.layout.heap_bytes()) as u64
    }
}

impl LayoutCache {
    pub fn new(bytes: usize, seed: u64) -> Self {
        let options = OptionsBuilder::new()
            .shards(LOCK_SHARDS)
            .estimated_items_capacity(bytes.div_ceil(TYPICAL_LAYOUT_BYTES).max(1))
            .weight_capacity(bytes as u64)
            .build()
            .expect("the capacity is given");
        Self {
            entries: Cache::with_options(
                options,
                ByBytes,
                Hasher::with_seed(seed),
                DefaultLifecycle::default(),
            ),
            twins: Mutex::default(),
            seed,
        }
    }

    pub fn get(&self, Scope { catalog, database }: Scope<'_>, table: &[u8]) -> Option<Entry> {
        self.entries.get(&BorrowedKey(database.id, table)).filter(|entry| {
            entry.era >= database.invalidated
                || !catalog.tables_invalidated_since(database.id, entry.era, [entry.layout.table()])
        })
    }

    /// The layout of `schema`, which was loaded no earlier than `scope`. It has at least the columns `named`,
    /// or without them all.
    pub fn arrange(
        &self,
        scope: Scope<'_>,
        schema: &TableSchema,
        named: Option<BTreeSet<ColumnId>>,
    ) -> Entry {
        let (database, name) = (scope.database, schema.name.as_bytes());
        // Any change but the adding of columns would have made the entry void.
        let cached = self.get(scope, name).filter(|entry| entry.layout.table() == schema.id);
        let known = cached.as_ref().map_or(ColumnId(0), |entry| entry.next_column);
        let (mut columns, next_column): (Vec<_>, _) = match named {
            Some(named) => (named.range(known..).filter_map(|&id| schema.column_by_id(id)).collect(), known),
            None => (schema.columns_from(known).collect(), schema.next_column().max(known)),
        };
        columns.retain(|column| cached.as_ref().is_none_or(|entry| entry.layout.kind(column.name).is_none()));
        let columns = columns.iter().map(|column| (column.name, column.id, column.kind));
        let mut layout = match cached {
            Some(entry) if columns.len() == 0 => return entry,
            Some(entry) => entry.layout.with(columns),
            None => Layout::new(schema.id, self.seed).with(columns),
        };
        self.twins.lock().share(&mut layout);
        let entry = Entry { layout, next_column, era: database.invalidated };
        self.entries.insert(Key(database.id, name.into()), entry.clone());
        entry
    }
}

/// The cache as one request sees it.
pub(crate) struct Cached<'a> {
    cache: &'a LayoutCache,
    scope: Option<Scope<'a>>,
    /// The tables that its lines have named, in order. The shared cache takes a lock, and other cores write to its counts.
    met: SmallVec<[(Name, Entry); 1]>,
    /// Positions in `met`. The first is left out, so that a request of one table allocates nothing.
    by_name: HashMap<Name, usize>,
    last: usize,
}

impl<'a> Cached<'a> {
    pub fn new(cache: &'a LayoutCache, scope: Option<Scope<'a>>) -> Self {
        let by_name = HashMap::with_hasher(Hasher::with_seed(cache.seed));
        Self { cache, scope, met: SmallVec::new(), by_name, last: 0 }
    }

    #[inline(always)]
    fn is_at(&self, position: usize, table: &[u8]) -> bool {
        matches!(self.met.get(position), Some((name, _)) if short::equal(name, table))
    }

    #[inline(never)]
    fn find(&mut self, table: &[u8]) -> Option<usize> {
        if let Some(&position) = self.by_name.get(table) {
            return Some(position);
        }
        let entry = self.cache.get(self.scope?, table)?;
        if self.met.len() == MAX_TABLES_MET {
            self.met.clear();
            self.by_name.clear();
        }
        if !self.met.is_empty() {
            self.by_name.insert(table.into(), self.met.len());
        }
        self.met.push((table.into(), entry));
        Some(self.met.len() - 1)
    }
}

impl Layouts for Cached<'_> {
    /// Lines of one table tend to come together, and tables to return in the same order.
    #[inline(always)]
    fn get(&mut self, table: &[u8]) -> Option<&Layout> {
        if !self.is_at(self.last, table) {
            self.last = if self.is_at(self.last + 1, table) { self.last + 1 } else { self.find(table)? };
        }
        Some(&self.met[self.last].1.layout)
    }
}

/// Layouts that one request loaded and holds on to, so that it finishes however small the cache is.
#[derive(Default)]
pub(crate) struct Pinned(HashMap<Box<[u8]>, Entry>);

impl Pinned {
    pub fn insert(&mut self, table: &str, entry: Entry) {
        self.0.insert(table.as_bytes().into(), entry);
    }
}

impl Layouts for Pinned {
    fn get(&mut self, table: &[u8]) -> Option<&Layout> {
        self.0.get(table).map(|entry| &entry.layout)
    }
}

#[cfg(test)]
mod tests {
    use windlass_base::{ColumnKind, Env};
    use windlass_blob::Bucket;
    use windlass_catalog::Change;
    use windlass_log::{Log, LogConfig};
    use windlass_peer::MemoryHub;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_wide_tables_layout_grows_by_the_columns_that_lines_name() {
        let (env, network) = (Env::seeded(1), MemoryHub::default().network("n"));
        let log = Log::open(&env, Bucket::in_memory(&env), network, LogConfig::default()).await.unwrap();
        log.join("n", "", "").await.unwrap();
        let columns = (0..2 * WIDE.0).map(|index| (format!("c{index}"), ColumnKind::Float)).collect();
        let catalog = log
            .commit(Change::EnsureTable { database: "db".into(), table: "t".into(), columns })
            .await
            .unwrap();
        let scope = Scope { catalog: &catalog, database: catalog.database_named("db").unwrap() };
        let schema = log.table(scope.database.id, "t").await.unwrap().unwrap();
        let cache = LayoutCache::new(64 << 20, 1);
        let arrange = |ids: [u32; 2]| cache.arrange(scope, &schema, Some(ids.map(ColumnId).into()));
        let (first, second) = (arrange([7, 5000]), arrange([7, 6000]));
        let has =
            |entry: &Entry| ["c7", "c5000", "c6000", "c8"].map(|name| entry.layout.kind(name).is_some());
        assert_eq!((has(&first), has(&second)), ([true, true, false, false], [true, true, true, false]));
        assert!(
            second.layout.heap_bytes() < 200
                && arrange([5000, 6000]).layout.heap_bytes() == second.layout.heap_bytes()
        );
    }
}
