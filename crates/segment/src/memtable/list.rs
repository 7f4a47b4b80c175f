//! A list that only grows, and never copies much to do so.

use std::ops::{Index, IndexMut};

/// A vector that doubles takes tens of milliseconds once it has millions of items, and this is on the event loop.
pub(super) const CHUNK_ITEMS: usize = 16 << 10;

pub(super) struct List<T> {
    /// Each has [`CHUNK_ITEMS`]. Most lists have none.
    #[expect(clippy::box_collection, reason = "it keeps the many short lists small")]
    full: Option<Box<Vec<Vec<T>>>>,
    last: Vec<T>,
}

impl<T> Default for List<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T> From<Vec<T>> for List<T> {
    fn from(last: Vec<T>) -> Self {
        assert!(last.len() <= CHUNK_ITEMS);
        Self { full: None, last }
    }
}

impl<T> List<T> {
    #[inline(always)]
    fn full(&self) -> &[Vec<T>] {
        self.full.as_deref().map_or(&[], Vec::as_slice)
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.full().len() * CHUNK_ITEMS + self.last.len()
    }

    pub fn capacity(&self) -> usize {
        self.full().len() * CHUNK_ITEMS + self.last.capacity()
    }

    #[inline]
    pub fn push(&mut self, item: T) {
        if self.last.len() == CHUNK_ITEMS {
            let full = std::mem::replace(&mut self.last, Vec::with_capacity(CHUNK_ITEMS));
            self.full.get_or_insert_default().push(full);
        }
        self.last.push(item);
    }

    /// The item at `index`, which it has, and up to a chunk of those that follow.
    #[inline(always)]
    pub fn run_from(&self, index: usize) -> &[T] {
        &self.full().get(index / CHUNK_ITEMS).unwrap_or(&self.last)[index % CHUNK_ITEMS..]
    }
}

impl<T> Index<usize> for List<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: usize) -> &T {
        &self.run_from(index)[0]
    }
}

impl<T> IndexMut<usize> for List<T> {
    #[inline(always)]
    fn index_mut(&mut self, index: usize) -> &mut T {
        let full = self.full.as_mut().and_then(|full| full.get_mut(index / CHUNK_ITEMS));
        &mut full.unwrap_or(&mut self.last)[index % CHUNK_ITEMS]
    }
}

#[test]
fn a_list_keeps_its_items_across_chunks() {
    let mut list = List::default();
    for item in 0..3 * CHUNK_ITEMS {
        list.push(item);
        list[item] += 1;
        assert_eq!((list.len(), list[item], list[item / 2]), (item + 1, item + 1, item / 2 + 1));
    }
    assert_eq!(list.run_from(2 * CHUNK_ITEMS - 2), [2 * CHUNK_ITEMS - 1, 2 * CHUNK_ITEMS]);
}
