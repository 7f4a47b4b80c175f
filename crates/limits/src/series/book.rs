//! A keeper's fingerprints of one database's series.

use tokio::time::Instant;
use windlass_base::cpu::prefetch_item;
use windlass_base::{HashMap, HashSet};

use super::SeriesHash;

/// The book is in so many pages, so that none takes long to grow.
pub(super) const PAGES: usize = 256;
/// A series is fetched from memory so many ahead of its turn.
const AHEAD: usize = 16;

/// It takes 5 to 10 bytes a series. With 32 million, one new series in 30,000 passes for an old one.
pub(super) struct Book {
    pages: Vec<Page>,
    count: u64,
    /// The series that are *ending*: each leaves the book when its last row expires, unless it is added again first.
    ends: HashMap<SeriesHash, Instant>,
    /// The same and some that no longer are, the soonest last.
    leaving: Vec<(Instant, SeriesHash)>,
    /// Those that have left. The pages still have them.
    left: HashSet<SeriesHash>,
}

/// Open addressing, with zero for a vacancy.
#[derive(Clone, Default)]
struct Page {
    prints: Vec<u32>,
    count: usize,
}

impl Page {
    #[inline]
    fn home(&self, print: u32) -> usize {
        ((u64::from(print) * self.prints.len() as u64) >> 32) as usize
    }

    /// Where it is, or else belongs.
    #[inline]
    fn find(&self, print: u32) -> Option<usize> {
        let home = self.home(print);
        (home..self.prints.len()).chain(0..home).find(|&at| self.prints[at] == print || self.prints[at] == 0)
    }

    fn insert(&mut self, print: u32) {
        if (self.count + 1) * 5 > self.prints.len() * 4 {
            let prints = vec![0; (self.prints.len() * 2).max(4)];
            let old = std::mem::replace(self, Self { prints, count: 0 });
            old.prints.into_iter().filter(|&it| it != 0).for_each(|it| self.insert(it));
        }
        let at = self.find(print).expect("a fifth of it is vacant");
        (self.prints[at], self.count) = (print, self.count + 1);
    }
}

#[inline]
fn split(hash: SeriesHash) -> (usize, u32) {
    ((hash.0 >> 8) as usize % PAGES, ((hash.0 >> 16) as u32).max(1))
}

impl Book {
    pub fn new() -> Self {
        let (ends, leaving, left) = Default::default();
        Self { pages: vec![Page::default(); PAGES], count: 0, ends, leaving, left }
    }

    pub fn count(&self) -> u64 {
        self.count - self.left.len() as u64
    }

    #[inline]
    pub fn has(&self, hash: SeriesHash) -> bool {
        self.has_print(hash) && !self.has_left(hash)
    }

    #[inline]
    fn has_print(&self, hash: SeriesHash) -> bool {
        let (page, print) = split(hash);
        let page = &self.pages[page];
        page.find(print).is_some_and(|at| page.prints[at] == print)
    }

    #[inline]
    pub fn has_left(&self, hash: SeriesHash) -> bool {
        !self.left.is_empty() && self.left.contains(&hash)
    }

    /// When it leaves, if it is ending.
    #[inline]
    pub fn end_of(&self, hash: SeriesHash) -> Option<Instant> {
        (!self.ends.is_empty()).then(|| self.ends.get(&hash).copied())?
    }

    /// It is not ending afterwards.
    pub fn add(&mut self, hash: SeriesHash) {
        if !self.has_print(hash) {
            let (page, print) = split(hash);
            self.pages[page].insert(print);
            self.count += 1;
        } else if !self.ends.is_empty() || !self.left.is_empty() {
            self.ends.remove(&hash);
            self.left.remove(&hash);
        }
    }

    /// Makes these of its series the ones that are ending.
    pub fn set_ends(&mut self, ends: HashMap<SeriesHash, Instant>) {
        self.leaving = ends.iter().map(|(&hash, &end)| (end, hash)).collect();
        self.leaving.sort_unstable_by_key(|it| std::cmp::Reverse((it.0, it.1.0)));
        self.ends = ends;
    }

    /// Lets the next series leave whose end has come.
    pub fn pop_ended(&mut self, now: Instant) -> Option<SeriesHash> {
        loop {
            let (_, hash) = self.leaving.pop_if(|it| it.0 <= now)?;
            if self.ends.remove(&hash).is_some() {
                self.left.insert(hash);
                return Some(hash);
            }
        }
    }

    /// The places of those that it does not have.
    pub fn lacking(&self, hashes: &[SeriesHash]) -> Vec<u32> {
        let is_new = |&at: &usize| {
            if let Some((page, print)) = hashes.get(at + AHEAD).copied().map(split) {
                prefetch_item(&self.pages[page].prints, self.pages[page].home(print));
            }
            !self.has(hashes[at])
        };
        (0..hashes.len()).filter(is_new).map(|at| at as u32).collect()
    }

    /// The fingerprints on one of its pages.
    pub fn page(&self, page: usize) -> Option<Vec<u32>> {
        Some(self.pages.get(page)?.prints.iter().copied().filter(|&it| it != 0).collect())
    }

    /// Copies another book's page into this one's, which must be empty.
    pub fn fill_page(&mut self, page: usize, prints: &[u32]) {
        // They come nearly in order, so in a page that grew meanwhile they would crowd its start.
        self.pages[page].prints = vec![0; (prints.len() * 3 / 2).max(4)];
        prints.iter().for_each(|&it| self.pages[page].insert(it));
        self.count += prints.len() as u64;
    }
}

#[cfg(test)]
mod tests {
    use windlass_base::TableId;

    use super::*;

    fn hashes(numbers: std::ops::Range<u32>) -> Vec<SeriesHash> {
        numbers.map(|it| SeriesHash::of(TableId(it % 3), &(it / 3).to_le_bytes())).collect()
    }

    #[test]
    fn it_has_each_series_that_was_added_and_no_other() {
        let mut book = Book::new();
        hashes(0..100_000).into_iter().chain(hashes(0..10)).for_each(|it| book.add(it));
        assert_eq!(book.count(), 100_000);
        assert_eq!(book.lacking(&hashes(0..150_000)), Vec::from_iter(100_000..150_000));
    }

    #[test]
    fn a_copy_has_the_same_series_and_can_grow() {
        let (mut book, mut copy) = (Book::new(), Book::new());
        hashes(0..50_000).into_iter().for_each(|it| book.add(it));
        (0..PAGES).for_each(|page| copy.fill_page(page, &book.page(page).unwrap()));
        hashes(40_000..90_000).into_iter().for_each(|it| copy.add(it));
        assert_eq!(
            (copy.count(), copy.lacking(&hashes(0..90_010))),
            (90_000, Vec::from_iter(90_000..90_010))
        );
        assert!(book.page(PAGES).is_none());
    }
}
