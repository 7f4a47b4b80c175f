//! Cutting rows into pages, and storing those.

use bytes::Bytes;
use futures::future::try_join_all;
use windlass_base::{Env, Reader};
use windlass_catalog::wire::Wire;
use windlass_catalog::{AssetFile, AssetTable};

use crate::format::{Kind, Listed, Row};
use crate::shelf::REQUESTS_AT_ONCE;
use crate::{Error, Place, Result, Shelf};

/// A change of one row writes this much, and a cold scan makes a request for each. A page may grow by half before it is cut.
const PAGE_BYTES: usize = 256 << 10;
/// Every change writes the whole index.
const MAX_TABLE_BYTES: u64 = 2 << 30;

/// The pages of a new version, in order.
pub(super) struct Pages<'a> {
    env: &'a Env,
    shelf: &'a Shelf,
    table: &'a AssetTable,
    listed: Vec<Listed>,
    /// The rows after those.
    open: Vec<u8>,
    unsent: Vec<(Place, Vec<u8>)>,
}

fn next_row<'a>(rows: &mut Reader<'a>) -> Row<'a> {
    Row::take(rows).expect("a merge makes whole rows")
}

impl<'a> Pages<'a> {
    pub fn new(env: &'a Env, shelf: &'a Shelf, table: &'a AssetTable) -> Self {
        Self { env, shelf, table, listed: Vec::new(), open: Vec::new(), unsent: Vec::new() }
    }

    /// Whether the last rows are too few for a page, so that the next page should join them.
    pub fn ends_in_a_sliver(&self) -> bool {
        (1..PAGE_BYTES / 4).contains(&self.open.len())
    }

    pub async fn keep(&mut self, page: &Listed) -> Result<()> {
        self.cut(self.open.len()).await?;
        self.listed.push(page.clone());
        Ok(())
    }

    pub async fn append(&mut self, rows: &[u8]) -> Result<()> {
        let mut rows = Reader::new(rows);
        while !rows.is_empty() {
            next_row(&mut rows).put(&mut self.open);
            if self.open.len() > PAGE_BYTES + PAGE_BYTES / 2 {
                let mut rest = Reader::new(&self.open);
                while self.open.len() - rest.rest().len() < PAGE_BYTES {
                    next_row(&mut rest);
                }
                self.cut(self.open.len() - rest.rest().len()).await?;
            }
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Vec<Listed>> {
        self.cut(self.open.len()).await?;
        if self.listed.iter().map(|page| page.bytes).sum::<u64>() > MAX_TABLE_BYTES {
            return Err(Error::Invalid(format!(
                "a table without time may hold {} GiB",
                MAX_TABLE_BYTES >> 30
            )));
        }
        self.send().await?;
        Ok(self.listed)
    }

    pub async fn store_index(self, pages: Vec<Listed>) -> Result<Option<AssetFile>> {
        if pages.is_empty() {
            return Ok(None);
        }
        let place = self.new_place();
        self.shelf.put(Kind::INDEX, place, &pages.encode()).await?;
        Ok(Some(place.file))
    }

    fn new_place(&self) -> Place {
        Place::of(self.table, AssetFile { base: self.table.rows.version, nonce: self.env.random() })
    }

    /// Makes a page of the first `bytes` of the open rows.
    async fn cut(&mut self, bytes: usize) -> Result<()> {
        if bytes > 0 {
            let (place, contents) = (self.new_place(), Vec::from_iter(self.open.drain(..bytes)));
            let first_key = Bytes::copy_from_slice(next_row(&mut Reader::new(&contents)).0);
            self.listed.push(Listed { first_key, file: place.file, bytes: bytes as u64 });
            self.unsent.push((place, contents));
        }
        if self.unsent.len() >= REQUESTS_AT_ONCE { self.send().await } else { Ok(()) }
    }

    async fn send(&mut self) -> Result<()> {
        let unsent = std::mem::take(&mut self.unsent);
        let puts = Vec::from_iter(
            unsent.iter().map(|(place, contents)| self.shelf.put(Kind::PAGE, *place, contents)),
        );
        try_join_all(puts).await.map(drop)
    }
}
