//! Finding the series of each row of a batch.
//!
//! Series are numbered as they first appear, and a sender mostly lists its devices in the same order each time. So the
//! series after the last is tried first, which takes one comparison and no hash. Rows for which that fails are looked up
//! some dozens at a time, one step for all and then the next, so that their cache misses overlap.

use std::sync::Arc;

use smallvec::SmallVec;
use windlass_base::{HashMap, TableId};
use windlass_batch::{Mark, Marks, Packed, Row, RowsBuilder};

use super::Series;
use super::blocks::Blocks;
use super::list::List;
use super::page::{PAGE_SERIES, Page, Writing};
use super::table::Table;
use crate::cpu::{prefetch_item, prefetch_value, vectorised};

/// An estimate of what a table's bookkeeping takes.
const TABLE_BYTES: usize = 384;
/// How many series ahead of the one being written their blocks are fetched into the cache.
const PREFETCH_SERIES: usize = 4;
/// So many rows wait for their lookups at most.
const WAITING_ROWS: usize = 32;
/// Copying a larger row takes longer than its lookup.
const MAX_WAITING_ROW_BYTES: usize = 1024;

/// The series of a memtable, by number.
#[derive(Default)]
pub(super) struct Numbered {
    pages: Vec<Arc<Page>>,
    blocks: List<Option<Arc<Blocks>>>,
    by_mark: Marks,
    pub tables: HashMap<TableId, Table>,
    /// Those with series that have yet to be indexed. Empty between batches.
    unindexed: Vec<TableId>,
}

/// Rows in their order, with their hashes.
#[derive(Default)]
struct Waiting {
    rows: RowsBuilder,
    hashes: SmallVec<[(u64, Mark); WAITING_ROWS]>,
}

/// The series of a split table share their hashes' top bits, and tables may have the same keys.
#[inline(always)]
fn hashes(row: Row<'_>) -> (u64, Mark) {
    const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
    let hash = row.hash();
    (hash, Mark::new(((hash ^ u64::from(row.table().0)).wrapping_mul(SCATTER) >> 32) as u32))
}

/// A series' page, and its index there.
#[inline(always)]
fn place(number: usize) -> (usize, usize) {
    (number / PAGE_SERIES, number % PAGE_SERIES)
}

impl Numbered {
    #[inline]
    pub fn series(&self, number: u32) -> Series {
        let (page, index) = place(number as usize);
        Series { page: self.pages[page].clone(), index, blocks: self.blocks[number as usize].clone() }
    }

    #[inline(always)]
    pub fn append(&mut self, rows: &Packed, to: &mut Writing<'_>, mut inspect: impl FnMut(Row<'_>)) {
        let (mut cursor, mut waiting, mut last) = (rows.cursor(), Waiting::default(), usize::MAX);
        // Making sure that no scan holds a page stalls the processor, so that is done once for its rows in a row.
        let (mut pages, mut open) = (&mut self.pages[..], None::<(usize, &mut Page)>);
        while let Some((row, is_first)) = cursor.next_row() {
            inspect(row);
            if waiting.hashes.is_empty() {
                let guess = last.wrapping_add(is_first.into());
                let (page, index) = place(guess);
                if open.as_ref().is_none_or(|open| open.0 != page) {
                    pages = self.pages.get_mut(page..).unwrap_or_default();
                    open = match pages.split_off_first_mut() {
                        Some(held) if held.is_of(index, row) => Some((page, Arc::make_mut(held))),
                        _ => None,
                    };
                    pages.get(2).inspect(|later| prefetch_value::<Page>(later));
                }
                if let Some((_, page)) = &mut open
                    && (!is_first || page.is_of(index, row))
                {
                    page.push(index, row, &mut self.blocks[guess], to);
                    if is_first {
                        prefetch_next(pages, index, self.blocks.run_from(guess), to.block);
                    }
                    last = guess;
                    continue;
                }
            }
            let (hashes, is_small) = (hashes(row), row.size() <= MAX_WAITING_ROW_BYTES);
            if is_small {
                self.by_mark.prefetch(hashes.1);
                waiting.rows.push_row(row);
                waiting.hashes.push(hashes);
                if waiting.hashes.len() < WAITING_ROWS {
                    continue;
                }
            }
            last = self.add_waiting(&mut waiting, to);
            if !is_small {
                last = self.add(row, hashes, to);
            }
            (pages, open) = (&mut [], None);
        }
        self.add_waiting(&mut waiting, to);
        for table in self.unindexed.drain(..) {
            let key = |number| self.pages[place(number as usize).0].key(place(number as usize).1);
            self.tables.get_mut(&table).expect("it has series").index(key, to.bytes);
        }
    }

    /// Returns the number of the last row's series.
    #[inline(never)]
    fn add_waiting(&mut self, waiting: &mut Waiting, to: &mut Writing<'_>) -> usize {
        let likely = waiting.hashes.iter().filter_map(|&(_, mark)| self.by_mark.find(mark, |_| true));
        let likely: SmallVec<[usize; WAITING_ROWS]> = likely.map(|&number| number as usize).collect();
        for &number in &likely {
            self.pages[place(number).0].prefetch_head(place(number).1);
            prefetch_item(self.blocks.run_from(number), 0);
        }
        for &number in &likely {
            self.pages[place(number).0].prefetch_ends(place(number).1);
            self.blocks[number].as_deref().inspect(|blocks| prefetch_value::<Blocks>(blocks));
        }
        let blocks = likely.iter().filter_map(|&number| self.blocks[number].as_deref());
        blocks.for_each(|blocks| blocks.prefetch_ends(usize::MAX));
        let mut last = 0;
        vectorised(
            waiting.rows.byte_len(),
            #[inline(always)]
            || {
                for (row, hashes) in waiting.rows.iter().zip(waiting.hashes.drain(..)) {
                    last = self.add(row, hashes, to);
                }
            },
        );
        waiting.rows.clear();
        last
    }

    /// Adds a row, and its series if that is new. Returns the number of the series.
    #[inline(always)]
    fn add(&mut self, row: Row<'_>, (hash, mark): (u64, Mark), to: &mut Writing<'_>) -> usize {
        let is_it = |number| self.pages[place(number as usize).0].is_of(place(number as usize).1, row);
        let number = match self.by_mark.find_or_add(mark, is_it, self.blocks.len() as u32) {
            Some(&mut number) => number as usize,
            None => self.add_series(row.table(), row.key(), hash, to),
        };
        let (page, index) = place(number);
        Arc::make_mut(&mut self.pages[page]).push(index, row, &mut self.blocks[number], to);
        number
    }

    #[inline(never)]
    fn add_series(&mut self, id: TableId, key: &[u8], hash: u64, to: &mut Writing<'_>) -> usize {
        let number = self.blocks.len();
        assert!(i32::try_from(number).is_ok(), "a memtable is flushed long before");
        self.blocks.push(None);
        if place(number).1 == 0 {
            let page = Page::new(to.epoch, self.pages.last().map(Arc::as_ref));
            *to.bytes += page.bytes();
            self.pages.push(Arc::new(page));
        }
        let page = Arc::make_mut(&mut self.pages[place(number).0]);
        let before = page.bytes();
        page.add(id, key, hash);
        *to.bytes += page.bytes() - before;
        let table = self.tables.entry(id).or_insert_with(|| {
            *to.bytes += TABLE_BYTES;
            Table::default()
        });
        self.unindexed.extend(table.add(number as u32, to.bytes).then_some(id));
        number
    }

    pub fn count(&self) -> usize {
        self.blocks.len()
    }

    /// The memory that is not counted as rows are added.
    pub fn bytes(&self) -> usize {
        self.by_mark.bytes() + self.blocks.capacity() * size_of::<usize>()
    }
}

/// Starts fetching what the rows after that at `index` of a page will need. `pages` follow it, and `blocks` begin with
/// its own. Those series have had the same requests, so their rows go to the same `block`.
#[inline(always)]
fn prefetch_next(pages: &[Arc<Page>], index: usize, blocks: &[Option<Arc<Blocks>>], block: Option<usize>) {
    if let [next, after, ..] = pages {
        after.prefetch_head(index);
        next.prefetch_ends(index);
    }
    if let Some(block) = block {
        let ahead = |steps| blocks.get(steps * PREFETCH_SERIES).and_then(Option::as_deref);
        ahead(3).inspect(|blocks| prefetch_value::<Blocks>(blocks));
        ahead(2).inspect(|blocks| blocks.prefetch_list());
        ahead(1).inspect(|blocks| blocks.prefetch_ends(block));
    }
}
