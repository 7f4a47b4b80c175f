//! Making the next version of a table, which nobody sees until the catalog names it.
//!
//! Rows are gathered up to a size, sorted, and merged into the pages that they fall in. That is done as often as it takes,
//! so the memory of an edit does not grow with it. Rows that come in no order would have each merge store every page
//! anew, so they wait in sorted [`runs`].

mod merge;
mod pages;
mod runs;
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
use self::runs::Runs;
pub use self::runs::Scratch;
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
    /// Earlier rows than those.
    runs: Runs,
    scratch: Box<dyn Scratch>,
    /// The last key of this operation's last merge.
    reached: Vec<u8>,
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

    fn push(&mut self, key: &[u8], put_cells: impl FnOnce(&mut Vec<u8>)) {
        let key_at = self.bytes.len()..self.bytes.len() + key.len();
        self.bytes.extend_from_slice(key);
        put_cells(&mut self.bytes);
        self.rows.push((key_at, self.bytes.len()));
    }

    /// Whether its keys rise from `first` on.
    fn rises_from(&self, first: &[u8]) -> bool {
        [first].into_iter().chain(self.rows.iter().map(|(key, _)| &self.bytes[key.clone()])).is_sorted()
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
        scratch: Box<dyn Scratch>,
    ) -> Result<Self> {
        let before = shelf.index(&table).await?;
        let ((env, pages), (gathered, runs, reached)) = ((env.clone(), before.to_vec()), Default::default());
        Ok(Self {
            env,
            shelf,
            table,
            before,
            pages,
            operation,
            gathered,
            room,
            runs,
            scratch,
            reached,
            affected: 0,
        })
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
                let is_in_order = self.runs.is_empty() && self.gathered.rises_from(&self.reached);
                if is_in_order || !self.set_aside() {
                    self.merge_all().await?;
                }
            }
            self.gathered.push(&key, |bytes| put_cells(&values, row, bytes));
        }
        Ok(())
    }

    /// Goes on with another operation, whose rows alone are counted.
    pub async fn then(&mut self, operation: Operation) -> Result<()> {
        self.merge_all().await?;
        (self.operation, self.affected, self.reached) = (operation, 0, Vec::new());
        Ok(())
    }

    /// Gives how many rows were affected, and the index that the catalog is to name. That is the old one if no row differs.
    pub async fn finish(mut self) -> Result<(u64, Option<AssetFile>)> {
        self.merge_all().await?;
        let index = if self.pages == *self.before {
            self.table.rows.index
        } else {
            Pages::new(&self.env, &self.shelf, &self.table).store_index(self.pages).await?
        };
        Ok((self.affected, index))
    }

    /// Makes a run of the gathered rows, and returns whether the disk had room for it.
    fn set_aside(&mut self) -> bool {
        let has_room = self.runs.add(&mut *self.scratch, &self.gathered.sorted());
        if has_room {
            self.gathered = Gathered::default();
        }
        has_room
    }

    async fn merge_all(&mut self) -> Result<()> {
        if !self.runs.is_empty() {
            self.set_aside();
        }
        let mut next = Gathered::default();
        while !self.runs.is_empty() {
            self.runs
                .take(&*self.scratch, |(key, cells)| next.push(key, |it| it.extend_from_slice(cells)))?;
            let is_full = next.size() >= self.room && next.last_key() != self.runs.next_key();
            if is_full || self.runs.is_empty() {
                self.merge(std::mem::take(&mut next)).await?;
            }
        }
        let latest = std::mem::take(&mut self.gathered);
        self.merge(latest).await
    }

    async fn merge(&mut self, gathered: Gathered) -> Result<()> {
        let old = std::mem::take(&mut self.pages);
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
        rows.last().inspect(|last| last.0.clone_into(&mut self.reached));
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
