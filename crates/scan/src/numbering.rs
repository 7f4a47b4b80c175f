//! Numbering the distinct keys of rows. A key's columns are taken one by one: the number of the columns so far and the
//! next value give the next number.

use std::hash::BuildHasher;

use windlass_base::Hasher;

/// In a sparse table nearly every key is in its first slot, so the processor seldom guesses wrong.
const MIN_SLOTS_PER_KEY: usize = 4;
const FIRST_SLOTS: usize = 4096;
const EMPTY: u32 = u32::MAX;

/// The number of the columns before, with a bit for NULL, and a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key(u64, u64);

impl Key {
    #[inline(always)]
    pub fn new(before: usize, word: Option<u64>) -> Self {
        Self((before as u64) << 1 | u64::from(word.is_none()), word.unwrap_or(0))
    }

    /// What it was made of.
    pub fn parts(self) -> (usize, Option<u64>) {
        ((self.0 >> 1) as usize, (self.0 & 1 == 0).then_some(self.1))
    }
}

/// Of one column, from 0 in order of arrival. A hash table with linear probing, whose slots hold positions in `keys`.
#[derive(Debug)]
pub struct Numbering {
    hasher: Hasher,
    slots: Vec<u32>,
    keys: Vec<Key>,
}

impl Default for Numbering {
    fn default() -> Self {
        Self { hasher: Hasher::default(), slots: vec![EMPTY; FIRST_SLOTS], keys: Vec::new() }
    }
}

impl Numbering {
    /// The number of a key that has none.
    pub const ABSENT: usize = usize::MAX >> 1;

    /// By number.
    #[inline]
    pub fn keys(&self) -> &[Key] {
        &self.keys
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.slots[..]) + size_of_val(&self.keys[..])
    }

    /// With `ADD`, a new key gets the next number.
    #[inline(always)]
    pub fn number<const ADD: bool>(&mut self, key: Key) -> usize {
        match self.find(key) {
            Ok(number) => number,
            Err(slot) if ADD => self.add(key, slot),
            Err(_) => Self::ABSENT,
        }
    }

    /// The key's number, or else the slot where it would go.
    #[inline(always)]
    fn find(&self, key: Key) -> Result<usize, usize> {
        let mut slot = self.hasher.hash_one(key) as usize;
        loop {
            slot &= self.slots.len() - 1;
            let number = self.slots[slot] as usize;
            match self.keys.get(number) {
                Some(found) if *found == key => return Ok(number),
                Some(_) => slot += 1,
                None => return Err(slot),
            }
        }
    }

    #[inline(never)]
    fn add(&mut self, key: Key, slot: usize) -> usize {
        self.slots[slot] = self.keys.len() as u32;
        self.keys.push(key);
        if self.keys.len() * MIN_SLOTS_PER_KEY > self.slots.len() {
            self.slots = vec![EMPTY; 2 * self.slots.len()];
            for number in 0..self.keys.len() {
                let slot = self.find(self.keys[number]).expect_err("each key is there once");
                self.slots[slot] = number as u32;
            }
        }
        self.keys.len() - 1
    }
}
