//! A hash table from 32-bit marks to numbers.
//!
//! With millions of series every lookup misses the cache. Unlike a library's table, this one can be asked to fetch a
//! mark's place early, so that many misses overlap. It also grows in one pass from front to back.

use windlass_base::cpu::prefetch_item;

const LEAST_PLACES: usize = 8;

/// Not zero, which stands for a free place.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mark(u32);

impl Mark {
    #[inline(always)]
    pub fn new(hash: u32) -> Self {
        Self(hash.max(1))
    }
}

/// A mark may be there several times.
#[derive(Default)]
pub struct Marks {
    /// Probed linearly. At most five in eight are taken.
    places: Vec<[u32; 2]>,
    taken: usize,
}

impl Marks {
    #[inline(always)]
    fn home(&self, mark: Mark) -> usize {
        ((u64::from(mark.0) * self.places.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    pub fn prefetch(&self, mark: Mark) {
        prefetch_item(&self.places, self.home(mark));
    }

    /// The place of a number that has `mark` and passes `test`, or else the free one that ends the search.
    #[inline(always)]
    fn probe(&self, mark: Mark, mut test: impl FnMut(u32) -> bool) -> Result<usize, usize> {
        let mut at = self.home(mark);
        while let Some(&[held @ 1..=u32::MAX, number]) = self.places.get(at) {
            if held == mark.0 && test(number) {
                return Ok(at);
            }
            at = (at + 1) & (self.places.len() - 1);
        }
        Err(at)
    }

    #[inline(always)]
    pub fn find(&self, mark: Mark, test: impl FnMut(u32) -> bool) -> Option<&u32> {
        Some(&self.places[self.probe(mark, test).ok()?][1])
    }

    /// Finds a number as [`Self::find`] does, or else adds `new` and returns `None`.
    #[inline(always)]
    pub fn find_or_add(&mut self, mark: Mark, test: impl FnMut(u32) -> bool, new: u32) -> Option<&mut u32> {
        if self.taken * 8 >= self.places.len() * 5 {
            self.grow();
        }
        match self.probe(mark, test) {
            Ok(at) => Some(&mut self.places[at][1]),
            Err(at) => {
                (self.places[at], self.taken) = ([mark.0, new], self.taken + 1);
                None
            }
        }
    }

    #[cold]
    fn grow(&mut self) {
        let places = vec![[0; 2]; LEAST_PLACES.max(2 * self.places.len())];
        for place in std::mem::replace(&mut self.places, places).into_iter().filter(|place| place[0] != 0) {
            let (Ok(at) | Err(at)) = self.probe(Mark(place[0]), |_| false);
            self.places[at] = place;
        }
    }

    /// How many numbers it holds.
    pub fn count(&self) -> usize {
        self.taken
    }

    /// Keeps the memory.
    pub fn clear(&mut self) {
        self.places.fill([0; 2]);
        self.taken = 0;
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.places[..])
    }
}
