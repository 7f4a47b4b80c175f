//! Deleting the objects that no table lists, or ever can.
//!
//! An object can be taken into a table only by the change that replaces the version in its name. So once a catalog shows
//! another version, or no such table, an object that it does not list is garbage for good. That holds however old the catalog
//! is, and however late the object was put. Time only spares the queries and backups that are still reading it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use windlass_blob::Bucket;
use windlass_catalog::Catalog;

use crate::{Cache, Error, Place, ROOT, Result, Shelf};

/// Replaced rows can be read for at least this long.
pub const KEPT_FOR: Duration = Duration::from_secs(300);
/// For the indexes of tables that have not changed since the last pass.
const CACHE_BYTES: usize = 4 << 20;

pub struct Sweeper {
    bucket: Bucket,
    cache: Cache,
    /// Each with when it was first found to be that.
    garbage: BTreeMap<Place, Instant>,
}

impl Sweeper {
    pub fn new(bucket: Bucket) -> Self {
        Self { bucket, cache: Cache::new(CACHE_BYTES), garbage: BTreeMap::new() }
    }

    /// Makes one pass. Any number of sweepers may do so at once.
    pub async fn sweep(&mut self, catalog: &Catalog) -> Result<()> {
        let shelf = Shelf::new(self.bucket.clone(), catalog.cluster(), self.cache.clone());
        let stored = self.bucket.list(ROOT, None).await?;
        let stored: Vec<_> = stored.iter().filter_map(|listed| Place::parse(&listed.key)).collect();
        let tables = catalog.databases().flat_map(|database| database.asset_tables());
        let tables: BTreeMap<_, _> = tables.map(|table| ((table.database, table.schema.id), table)).collect();
        let mut garbage: Vec<Place> = Vec::new();
        for places in Vec::from_iter(stored.chunk_by(|a, b| (a.database, a.table) == (b.database, b.table))) {
            let Some(table) = tables.get(&(places[0].database, places[0].table)) else {
                garbage.extend(places.iter().filter(|place| place.file.base <= catalog.sequence()));
                continue;
            };
            let pages = match shelf.index(table).await {
                // Any of them may be listed.
                Err(Error::Damaged { .. }) => continue,
                pages => pages?,
            };
            let listed: BTreeSet<_> = pages.iter().map(|page| page.file).chain(table.rows.index).collect();
            garbage.extend(
                places.iter().filter(|it| it.file.base < table.rows.version && !listed.contains(&it.file)),
            );
        }
        let now = Instant::now();
        self.garbage =
            garbage.into_iter().map(|place| (place, *self.garbage.get(&place).unwrap_or(&now))).collect();
        let due = self.garbage.iter().filter(|(_, since)| now - **since >= KEPT_FOR);
        let due: Vec<_> = due.map(|(place, _)| place.key()).collect();
        Ok(self.bucket.delete_all(&due).await?)
    }
}
