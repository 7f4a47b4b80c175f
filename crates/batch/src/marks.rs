//! A hash table from 32-bit marks to numbers.
//!
//! With millions of series every lookup misses the cache. Unlike a library's table, this one can be asked to fetch a
//! mark's place early, so that many misses overlap.
//!
//! It is filled on the event loop, so no insertion may take longer as it grows. It therefore consists of *parts*, each for
//! the marks that begin with some bits, and a part that is full is split by the next bit: extendible hashing.

use smallvec::{SmallVec, smallvec};
use windlass_base::cpu::prefetch_item;

const LEAST_PLACES: usize = 8;
/// Splitting a part of this size takes about a tenth of a millisecond.
const PART_PLACES: usize = 16 << 10;
/// A part whose marks share this many bits is doubled instead. Only marks that are not hashed well get there.
const MAX_DEPTH: u32 = 16;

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
pub struct Marks {
    /// The position of the part for each value of a mark's first bits. Its length is a power of two.
    directory: SmallVec<[u16; 8]>,
    parts: SmallVec<[Part; 1]>,
    taken: usize,
    /// Of all parts.
    places: usize,
}

#[derive(Default)]
struct Part {
    /// Probed linearly.
    places: Box<[[u32; 2]]>,
    /// How many more of them may be taken. It is negative in the fuller half of a split that was uneven.
    room: i32,
    /// How many first bits its marks share.
    depth: u32,
}

/// Which of `count` like shares of all hashes has this one.
#[inline(always)]
fn share(hash: u32, count: usize) -> usize {
    ((u64::from(hash) * count as u64) >> 32) as usize
}

impl Part {
    /// For the marks that begin as `mark` does.
    fn new(places: usize, depth: u32, mark: u32) -> Self {
        // Parts fill at the same pace, and one large batch would split them all. So each is full at another share of its
        // places, from two fifths to four, which spreads the splits evenly over the time in which the table doubles.
        let fifth = places / 5;
        let limit = if depth == 0 { places * 5 / 8 } else { 2 * fifth + share(mark, 2 * fifth) };
        // Zeroes that are written, and not only asked for. A fresh page that is read first takes a second fault when it is
        // written, and that one interrupts every core that runs the process.
        let mut free = Vec::with_capacity(places);
        std::hint::black_box(&mut free).resize(places, [0; 2]);
        Self { places: free.into(), room: limit as i32, depth }
    }

    #[inline(always)]
    fn home(&self, mark: Mark) -> usize {
        share(mark.0 << self.depth, self.places.len())
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.room <= 0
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

    fn entries(&self) -> impl Iterator<Item = [u32; 2]> {
        self.places.iter().copied().filter(|place| place[0] != 0)
    }

    fn put(&mut self, entry: [u32; 2]) {
        let (Ok(at) | Err(at)) = self.probe(Mark(entry[0]), |_| false);
        (self.places[at], self.room) = (entry, self.room - 1);
    }
}

impl Default for Marks {
    fn default() -> Self {
        Self { directory: smallvec![0], parts: smallvec![Part::default()], taken: 0, places: 0 }
    }
}

impl Marks {
    #[inline(always)]
    fn part_of(&self, mark: Mark) -> usize {
        self.directory[share(mark.0, self.directory.len())].into()
    }

    #[inline(always)]
    pub fn prefetch(&self, mark: Mark) {
        let part = &self.parts[self.part_of(mark)];
        prefetch_item(&part.places, part.home(mark));
    }

    #[inline(always)]
    pub fn find(&self, mark: Mark, test: impl FnMut(u32) -> bool) -> Option<&u32> {
        let part = &self.parts[self.part_of(mark)];
        Some(&part.places[part.probe(mark, test).ok()?][1])
    }

    /// Finds a number as [`Self::find`] does, or else adds `new` and returns `None`.
    #[inline(always)]
    pub fn find_or_add(&mut self, mark: Mark, test: impl FnMut(u32) -> bool, new: u32) -> Option<&mut u32> {
        let mut position = self.part_of(mark);
        while self.parts[position].is_full() {
            self.grow(mark);
            position = self.part_of(mark);
        }
        let part = &mut self.parts[position];
        match part.probe(mark, test) {
            Ok(at) => Some(&mut part.places[at][1]),
            Err(at) => {
                (part.places[at], part.room, self.taken) = ([mark.0, new], part.room - 1, self.taken + 1);
                None
            }
        }
    }

    /// Doubles or splits the part for `mark`.
    #[cold]
    fn grow(&mut self, mark: Mark) {
        let position = self.part_of(mark);
        let full = std::mem::take(&mut self.parts[position]);
        let (places, depth) = (full.places.len(), full.depth);
        if places < PART_PLACES || depth == MAX_DEPTH {
            let mut doubled = Part::new(LEAST_PLACES.max(2 * places), depth, mark.0);
            full.entries().for_each(|entry| doubled.put(entry));
            self.places += doubled.places.len() - places;
            self.parts[position] = doubled;
            return;
        }
        let prefix = mark.0 & !(u32::MAX >> depth);
        let mut halves = [0, 1].map(|bit| Part::new(places, depth + 1, prefix | bit << (31 - depth)));
        full.entries().for_each(|entry| halves[share(entry[0] << depth, 2)].put(entry));
        if self.directory.len() == 1 << depth {
            self.directory = self.directory.iter().flat_map(|&position| [position; 2]).collect();
        }
        let width = self.directory.len() >> depth;
        self.directory[share(mark.0, 1 << depth) * width..][width / 2..width].fill(self.parts.len() as u16);
        let [low, high] = halves;
        self.parts[position] = low;
        self.parts.push(high);
        self.places += places;
    }

    /// How many numbers it holds.
    pub fn count(&self) -> usize {
        self.taken
    }

    /// Keeps the memory.
    pub fn clear(&mut self) {
        for part in &mut self.parts {
            part.room += part.entries().count() as i32;
            part.places.fill([0; 2]);
        }
        self.taken = 0;
    }

    pub fn bytes(&self) -> usize {
        self.places * size_of::<[u32; 2]>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hashed(number: u32) -> Mark {
        Mark::new(xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()) as u32)
    }

    fn filled(count: u32, mark: fn(u32) -> Mark) -> Marks {
        let mut marks = Marks::default();
        for number in 0..count {
            assert_eq!(marks.find_or_add(mark(number), |held| held == number, number), None);
        }
        for number in 0..count + 100 {
            let found = marks.find(mark(number), |held| held == number);
            assert_eq!(found.copied(), Some(number).filter(|&it| it < count));
        }
        assert_eq!(marks.count(), count as usize);
        assert_eq!(marks.bytes(), marks.parts.iter().map(|part| size_of_val(&*part.places)).sum());
        marks
    }

    #[test]
    fn no_part_outgrows_its_size_however_many_numbers_there_are() {
        let mut marks = filled(500_000, hashed);
        assert!(marks.parts.len() >= 64 && marks.parts.iter().all(|part| part.places.len() == PART_PLACES));
        marks.clear();
        assert!((0..500_000).all(|number| marks.find(hashed(number), |_| true).is_none()));
    }

    #[test]
    fn a_batch_splits_few_parts() {
        let mut marks = filled(400_000, hashed);
        for batch in 40..100 {
            let before = marks.parts.len();
            (batch * 10_000..(batch + 1) * 10_000)
                .for_each(|it| _ = marks.find_or_add(hashed(it), |_| false, it));
            assert!(marks.parts.len() - before <= 8, "{before} parts became {}", marks.parts.len());
        }
    }

    #[test]
    fn marks_that_repeat_or_share_their_first_bits_are_all_kept() {
        filled(100_000, |number| hashed(number / 3));
        filled(100_000, |number| Mark::new(hashed(number).0 >> (number % 4)));
        let crowded = filled(30_000, |number| Mark::new(0xabcd_0000 | hashed(number).0 >> 16));
        assert_eq!(crowded.parts.len(), MAX_DEPTH as usize + 1);
    }
}
