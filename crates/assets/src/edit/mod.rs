//! Making the next version of a table, which nobody sees until the catalog names it.
//!
//! Rows are gathered up to a size, sorted, and merged into the pages that they fall in. That is done as often as it takes,
//! so the memory of an edit does not grow with it.

mod merge;
mod pages;
mod size;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::Env;
use windlass_catalog::{AssetFile, AssetTable};

use self::merge::Merge;
pub use self::merge::{OnConflict, Operation};
use self::pages::Pages;
pub use self::size::first_oversized;
use self::size::{check_key, put_cells};
use crate::format::{Kind, Listed, Row, rows_of};
use crate::row::{put_key_cell, value_positions};
use crate::shelf::{REQUESTS_AT_ONCE, damaged};
use crate::{Error, Place, Result, Shelf};

pub struct Edit {
    env: Env,
    shelf: Shelf,
    table: Arc<AssetTable>,
    before: Arc<[Listed]>,
    pages: Vec<Listed>,
    operation: Operation,
    /// Rows that have yet to be merged, and the most memory that they may take.
    gathered: Gathered,
    room: usize,
    affected: u64,
}

#[derive(Default)]
struct Gathered {
    bytes: Vec<u8>,
    /// Where each row's key is, and where the cells after it end.
    rows: Vec<(Range<usize>, usize)>,
}

impl Gathered {
    fn size(&self) -> usize {
        self.bytes.len() + self.rows.len() * (size_of::<(Range<usize>, usize)>() + size_of::<Row>())
    }

    fn last_key(&self) -> Option<&[u8]> {
        self.rows.last().map(|(key, _)| &self.bytes[key.clone()])
    }

    /// Rows of one key stay in their order.
    fn sorted(&self) -> Vec<Row<'_>> {
        let rows = self.rows.iter().map(|(key, end)| (&self.bytes[key.clone()], &self.bytes[key.end..*end]));
        let mut rows: Vec<_> = rows.collect();
        rows.sort_by_key(|row| row.0);
        rows
    }
}

impl Edit {
    /// It gathers about `room` bytes of rows at a time.
    pub async fn begin(
        env: &Env,
        shelf: Shelf,
        table: Arc<AssetTable>,
        operation: Operation,
        room: usize,
    ) -> Result<Self> {
        let before = shelf.index(&table).await?;
        let (env, pages, gathered) = (env.clone(), before.to_vec(), Gathered::default());
        Ok(Self { env, shelf, table, before, pages, operation, gathered, room, affected: 0 })
    }

    /// Takes an array for each column of the table, of its [`data_type`](crate::data_type). One that is left out is NULL.
    pub async fn push(&mut self, rows: usize, columns: &[Option<ArrayRef>]) -> Result<()> {
        let table = self.table.clone();
        let complete = |at: usize| {
            columns[at].as_ref().filter(|it| it.null_count() == 0).ok_or_else(|| null_in(&table, at))
        };
        let keys: Vec<_> = table.schema.key_positions().map(complete).collect::<Result<_>>()?;
        let values: Vec<_> = value_positions(&table.schema).map(|at| columns[at].as_ref()).collect();
        let mut key = Vec::new();
        for row in 0..rows {
            key.clear();
            keys.iter().for_each(|column| put_key_cell(column, row, &mut key));
            check_key(&key)?;
            if self.gathered.size() >= self.room && self.gathered.last_key() != Some(&key) {
                self.merge().await?;
            }
            let (start, bytes) = (self.gathered.bytes.len(), &mut self.gathered.bytes);
            bytes.extend_from_slice(&key);
            let key = start..bytes.len();
            put_cells(&values, row, bytes);
            self.gathered.rows.push((key, bytes.len()));
        }
        Ok(())
    }

    /// Goes on with another operation, whose rows alone are counted.
    pub async fn then(&mut self, operation: Operation) -> Result<()> {
        self.merge().await?;
        (self.operation, self.affected) = (operation, 0);
        Ok(())
    }

    /// Gives how many rows were affected, and the index that the catalog is to name. That is the old one if no row differs.
    pub async fn finish(mut self) -> Result<(u64, Option<AssetFile>)> {
        self.merge().await?;
        let index = if self.pages == *self.before {
            self.table.rows.index
        } else {
            Pages::new(&self.env, &self.shelf, &self.table).store_index(self.pages).await?
        };
        Ok((self.affected, index))
    }

    async fn merge(&mut self) -> Result<()> {
        let (gathered, old) = (std::mem::take(&mut self.gathered), std::mem::take(&mut self.pages));
        let (rows, Self { shelf, table, .. }) = (gathered.sorted(), &*self);
        let (mut merge, mut pages) =
            (Merge::new(table, &self.operation), Pages::new(&self.env, shelf, table));
        // The first page also takes the keys before its own.
        let start = |at: usize| match old.get(at) {
            _ if at == 0 => 0,
            Some(page) => rows.partition_point(|row| row.0 < &page.first_key[..]),
            None => rows.len(),
        };
        let shares: Vec<_> = (0..old.len()).map(|at| &rows[start(at)..start(at + 1)]).collect();
        let place = |at: usize| Place::of(table, old[at].file);
        let touched: Vec<_> = (0..old.len()).filter(|&at| !shares[at].is_empty()).map(place).collect();
        let mut touched =
            stream::iter(touched).map(|place| shelf.get(Kind::PAGE, place)).buffered(REQUESTS_AT_ONCE);
        for (at, share) in shares.iter().enumerate() {
            let contents = if !share.is_empty() {
                touched.try_next().await?.expect("each touched page is read")
            } else if pages.ends_in_a_sliver() {
                shelf.get(Kind::PAGE, place(at)).await?
            } else {
                pages.keep(&old[at]).await?;
                continue;
            };
            let merged = merge.of(&rows_of(&contents).map_err(|fault| damaged(place(at), fault))?, share)?;
            if merged == contents && !pages.ends_in_a_sliver() {
                pages.keep(&old[at]).await?;
            } else {
                pages.append(&merged).await?;
            }
        }
        if old.is_empty() {
            pages.append(&merge.of(&[], &rows)?).await?;
        }
        let (pages, affected) = (pages.finish().await?, merge.affected);
        drop(touched);
        self.pages = pages;
        self.affected += affected;
        Ok(())
    }
}

fn null_in(table: &AssetTable, position: usize) -> Error {
    Error::Invalid(format!(
        "column '{}' of table '{}' cannot be NULL",
        table.schema.columns[position].name, table.name
    ))
}
