//! Reading and storing a table's objects.

use std::sync::Arc;

use arrow::array::{Array, RecordBatch};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use windlass_base::ClusterId;
use windlass_blob::Bucket;
use windlass_catalog::AssetTable;
use windlass_catalog::wire::Wire;
use windlass_quota::{call_outside, outside};

use crate::cache::Cached;
use crate::format::{Kind, Listed, rows_of};
use crate::{Cache, Error, KEPT_FOR, Place, Result, row};

pub(crate) const REQUESTS_AT_ONCE: usize = 8;

/// The way to the rows that one catalog names. Caches and connections outlive a query, so they are not charged to it.
#[derive(Clone)]
pub struct Shelf {
    bucket: Bucket,
    cluster: ClusterId,
    cache: Cache,
    opened: Instant,
}

enum Page {
    Decoded(RecordBatch),
    Stored(Place, Vec<u8>),
}

/// The keys whose first column lies between two values, both included.
#[derive(Clone, Debug, Default)]
pub struct KeyRange {
    least: Vec<u8>,
    /// A key may begin with this.
    greatest: Option<Vec<u8>>,
}

impl KeyRange {
    /// Each bound is one value of that column's type, and not NULL.
    pub fn new(least: Option<&dyn Array>, greatest: Option<&dyn Array>) -> Self {
        let spell = |value: &dyn Array| {
            let mut bytes = Vec::new();
            row::put_key_cell(value, 0, &mut bytes);
            bytes
        };
        Self { least: least.map(spell).unwrap_or_default(), greatest: greatest.map(spell) }
    }

    fn pages_among(&self, pages: &[Listed]) -> std::ops::Range<usize> {
        let is_reached =
            |first: &[u8]| self.greatest.as_ref().is_none_or(|it| first <= &it[..] || first.starts_with(it));
        let start = pages.partition_point(|page| page.first_key <= self.least).saturating_sub(1);
        start..pages.partition_point(|page| is_reached(&page.first_key))
    }
}

pub(crate) fn damaged(place: Place, fault: impl std::fmt::Display) -> Error {
    Error::Damaged { key: place.key(), fault: format!("is damaged: {fault}") }
}

impl Shelf {
    pub fn new(bucket: Bucket, cluster: ClusterId, cache: Cache) -> Self {
        Self { bucket, cluster, cache, opened: Instant::now() }
    }

    /// Rows in the order of their keys. They include all that lie in one of the ranges of each of `conditions`.
    pub fn scan(
        self,
        table: Arc<AssetTable>,
        conditions: Vec<Vec<KeyRange>>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let pages = async move {
            let index = self.index(&table).await?;
            let mut wanted = vec![true; index.len()];
            for ranges in conditions {
                let before = std::mem::replace(&mut wanted, vec![false; index.len()]);
                ranges
                    .iter()
                    .flat_map(|range| range.pages_among(&index))
                    .for_each(|at| wanted[at] = before[at]);
            }
            let (shelf, listed) = (self.clone(), table.clone());
            let read = move |at: usize| {
                let (shelf, place) = (shelf.clone(), Place::of(&listed, index[at].file));
                outside(async move { shelf.page(place).await })
            };
            let wanted = (0..wanted.len()).filter(move |&at| wanted[at]);
            let pages = stream::iter(wanted).map(read).buffered(REQUESTS_AT_ONCE);
            Result::<_>::Ok(pages.map(move |page| self.decode(&table, page?)))
        };
        stream::once(pages).try_flatten().boxed()
    }

    async fn page(&self, place: Place) -> Result<Page> {
        match self.cache.get(place) {
            Some(Cached::Page(rows)) => Ok(Page::Decoded(rows)),
            _ => Ok(Page::Stored(place, self.get(Kind::PAGE, place).await?)),
        }
    }

    /// What the cache does not take is charged to the query.
    fn decode(&self, table: &AssetTable, page: Page) -> Result<RecordBatch> {
        let (place, contents) = match page {
            Page::Decoded(rows) => return Ok(rows),
            Page::Stored(place, contents) => (place, contents),
        };
        let decode = || {
            let rows = rows_of(&contents).and_then(|rows| row::decode(&table.schema, &rows));
            rows.map_err(|fault| damaged(place, fault))
        };
        match self.cache.takes_pages() {
            true => {
                call_outside(|| decode().inspect(|rows| self.cache.insert(place, Cached::Page(rows.clone()))))
            }
            false => decode(),
        }
    }

    pub(crate) async fn index(&self, table: &AssetTable) -> Result<Arc<[Listed]>> {
        let Some(place) = table.rows.index.map(|file| Place::of(table, file)) else {
            return Ok(Arc::default());
        };
        outside(async {
            if let Some(Cached::Index(pages)) = self.cache.get(place) {
                return Ok(pages);
            }
            let pages = Vec::decode(&self.get(Kind::INDEX, place).await?);
            let pages: Arc<[Listed]> = pages.map_err(|fault| damaged(place, fault))?.into();
            self.cache.insert(place, Cached::Index(pages.clone()));
            Ok(pages)
        })
        .await
    }

    pub(crate) async fn get(&self, kind: Kind, place: Place) -> Result<Vec<u8>> {
        match outside(self.bucket.get(&place.key())).await? {
            Some(object) => {
                kind.open(self.cluster, place, &object.body).map_err(|fault| damaged(place, fault))
            }
            None if self.opened.elapsed() >= KEPT_FOR => {
                Err(Error::Unavailable("a table has changed, and its earlier rows are no longer kept".into()))
            }
            None => Err(Error::Damaged { key: place.key(), fault: "is missing".into() }),
        }
    }

    pub(crate) async fn put(&self, kind: Kind, place: Place, contents: &[u8]) -> Result<()> {
        Ok(outside(self.bucket.put(&place.key(), kind.wrap(self.cluster, place, contents))).await?)
    }
}
