//! The layouts of recently written tables.
//!
//! A layout is never refreshed in the background. One that lacks a column makes the line wait while
//! the table is loaded again, and one whose table has since been dropped is ignored. So a storm of
//! new columns costs nothing on nodes that are not sent those columns.

use std::sync::Arc;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{Equivalent, OptionsBuilder, Weighter};
use windlass_base::{ColumnId, DatabaseId, HashMap, Hasher, Sequence};
use windlass_catalog::{Catalog, Database, TableSchema};
use windlass_line::{Layout, Layouts};

/// Fixed, so that what is evicted does not depend on the machine. Few, because a layout must fit in one.
const LOCK_SHARDS: usize = 4;
const TYPICAL_LAYOUT_BYTES: usize = 2 << 10;
const ENTRY_OVERHEAD_BYTES: usize = 200;

pub(crate) struct LayoutCache {
    entries: Cache<Key, Arc<Entry>, ByBytes, Hasher>,
    seed: u64,
}

/// One database, and the snapshot that it comes from.
#[derive(Clone, Copy)]
pub(crate) struct Scope<'a> {
    pub catalog: &'a Catalog,
    pub database: &'a Database,
}

pub(crate) struct Entry {
    pub layout: Layout,
    table: Arc<str>,
    /// It has every column below this.
    next_column: ColumnId,
    /// Its database's last invalidation when it was built, or an earlier one.
    era: Sequence,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Key(DatabaseId, Box<[u8]>);

#[derive(Hash)]
struct BorrowedKey<'a>(DatabaseId, &'a [u8]);

impl Equivalent<Key> for BorrowedKey<'_> {
    fn equivalent(&self, key: &Key) -> bool {
        (self.0, self.1) == (key.0, &key.1)
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Arc<Entry>> for ByBytes {
    fn weight(&self, key: &Key, entry: &Arc<Entry>) -> u64 {
        (ENTRY_OVERHEAD_BYTES + 2 * key.1.len() + entry.layout.heap_bytes()) as u64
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
            seed,
        }
    }

    fn get(&self, Scope { catalog, database }: Scope<'_>, table: &[u8]) -> Option<Arc<Entry>> {
        self.entries.get(&BorrowedKey(database.id, table)).filter(|entry| {
            entry.era >= database.invalidated
                || !catalog.tables_invalidated_since(database.id, entry.era, [entry.layout.table()])
        })
    }

    /// The layout of `schema`, which was loaded no earlier than `scope`.
    pub fn arrange(&self, scope: Scope<'_>, schema: &TableSchema) -> Arc<Entry> {
        let (database, name) = (scope.database, schema.name.as_bytes());
        let cached = self.get(scope, name).filter(|entry| entry.layout.table() == schema.id);
        let columns = |first| schema.columns_from(first).map(|column| (column.name, column.id, column.kind));
        let layout = match cached {
            Some(entry) if entry.next_column >= schema.next_column() => return entry,
            // Any change but the adding of columns would have made the entry void.
            Some(entry) => entry.layout.with(columns(entry.next_column)),
            None => Layout::new(schema.id, self.seed).with(columns(ColumnId(0))),
        };
        let (table, next_column) = (schema.name.clone(), schema.next_column());
        let entry = Arc::new(Entry { layout, table, next_column, era: database.invalidated });
        self.entries.insert(Key(database.id, name.into()), entry.clone());
        entry
    }
}

/// The cache as one request sees it.
pub(crate) struct Cached<'a> {
    cache: &'a LayoutCache,
    scope: Option<Scope<'a>>,
    /// Lines of one table tend to come together.
    last: Option<Arc<Entry>>,
}

impl<'a> Cached<'a> {
    pub fn new(cache: &'a LayoutCache, scope: Option<Scope<'a>>) -> Self {
        Self { cache, scope, last: None }
    }
}

impl Layouts for Cached<'_> {
    fn get(&mut self, table: &[u8]) -> Option<&Layout> {
        if self.last.as_ref().is_none_or(|last| last.table.as_bytes() != table) {
            self.last = self.cache.get(self.scope?, table);
        }
        self.last.as_ref().map(|entry| &entry.layout)
    }
}

/// Layouts that one request loaded and holds on to, so that it finishes however small the cache is.
#[derive(Default)]
pub(crate) struct Pinned(HashMap<Box<[u8]>, Arc<Entry>>);

impl Pinned {
    pub fn insert(&mut self, entry: Arc<Entry>) {
        self.0.insert(entry.table.as_bytes().into(), entry);
    }
}

impl Layouts for Pinned {
    fn get(&mut self, table: &[u8]) -> Option<&Layout> {
        self.0.get(table).map(|entry| &entry.layout)
    }
}
