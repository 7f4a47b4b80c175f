//! Numbering the distinct keys of rows, for grouping and for joining.
//!
//! A key's columns are taken one by one: the number of the columns so far and the next value give the next number.
//! Texts go first, and are looked up once for each run. That leaves one word to hash for each row and other column.

use std::hash::BuildHasher;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::ScalarBuffer;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use windlass_base::{HashMap, Hasher};

use super::run_starts;

/// The number of a key that has none.
pub(super) const ABSENT: usize = usize::MAX >> 1;
/// In a sparse table nearly every key is in its first slot, so the processor seldom guesses wrong.
const MIN_SLOTS_PER_KEY: usize = 4;
const FIRST_SLOTS: usize = 1024;
const EMPTY: u32 = u32::MAX;

/// Keys are numbered from 0 in order of arrival. Floats are told apart by their bits, and NULL is a value.
#[derive(Default)]
pub(super) struct Keys {
    texts: HashMap<Box<str>, u64>,
    text_bytes: usize,
    /// For each column, texts first.
    levels: Vec<Level>,
}

impl Keys {
    pub fn can_hold(kind: &DataType) -> bool {
        use DataType::{Boolean, Date32, Float64, Int32, Int64, Timestamp, UInt64, Utf8};
        matches!(kind, Utf8 | Float64 | Int64 | UInt64 | Timestamp(..) | Int32 | Date32 | Boolean)
    }

    pub fn len(&self) -> usize {
        self.levels.last().map_or(0, |level| level.keys.len())
    }

    pub fn bytes(&self) -> usize {
        let of_level = |level: &Level| size_of_val(&level.slots[..]) + size_of_val(&level.keys[..]);
        let of_texts = self.text_bytes + self.texts.capacity() * size_of::<(Box<str>, u64)>();
        of_texts + self.levels.iter().map(of_level).sum::<usize>()
    }

    /// Sets `numbers` to that of each row of `columns`, which have rows. With `ADD`, new keys get the next numbers.
    pub fn number<const ADD: bool>(&mut self, columns: &[ArrayRef], numbers: &mut Vec<usize>) -> Result<()> {
        let (texts, others): (Vec<_>, Vec<_>) =
            columns.iter().cloned().partition(|column| *column.data_type() == DataType::Utf8);
        self.levels.resize_with(columns.len(), Level::new);
        let (starts, rows) = (run_starts(&texts)?, columns[0].len());
        numbers.clear();
        for (run, &start) in starts.iter().enumerate() {
            let mut number = 0;
            for (level, column) in texts.iter().enumerate() {
                let text =
                    column.is_valid(start as usize).then(|| column.as_string::<i32>().value(start as usize));
                let word = text.map(|text| self.word_for::<ADD>(text));
                number = self.levels[level].number::<ADD>(Key::new(number, word));
            }
            numbers.resize(starts.get(run + 1).map_or(rows, |&end| end as usize), number);
        }
        for (level, column) in self.levels[texts.len()..].iter_mut().zip(&others) {
            level.number_each::<ADD>(column, numbers)?;
        }
        Ok(())
    }

    fn word_for<const ADD: bool>(&mut self, text: &str) -> u64 {
        let next = self.texts.len() as u64;
        self.texts.get(text).copied().unwrap_or_else(|| {
            if ADD {
                self.texts.insert(text.into(), next);
                self.text_bytes += text.len();
            }
            next
        })
    }
}

/// The number of the columns before, with a bit for NULL, and a value.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key(u64, u64);

impl Key {
    #[inline(always)]
    fn new(before: usize, word: Option<u64>) -> Self {
        Self((before as u64) << 1 | u64::from(word.is_none()), word.unwrap_or(0))
    }
}

/// A hash table with linear probing, whose slots hold positions in `keys`.
struct Level {
    hasher: Hasher,
    slots: Vec<u32>,
    keys: Vec<Key>,
}

impl Level {
    fn new() -> Self {
        Self { hasher: Hasher::default(), slots: vec![EMPTY; FIRST_SLOTS], keys: Vec::new() }
    }

    fn number_each<const ADD: bool>(&mut self, column: &ArrayRef, numbers: &mut [usize]) -> Result<()> {
        let wide = match column.data_type().primitive_width() {
            Some(8) => column.to_data(),
            _ => cast(column, &DataType::Int64)?.to_data(),
        };
        let words = ScalarBuffer::<u64>::new(wide.buffers()[0].clone(), wide.offset(), wide.len());
        let rows = numbers.iter_mut().zip(&words[..]);
        if let Some(valid) = column.nulls().filter(|nulls| nulls.null_count() > 0) {
            for ((number, &word), is_valid) in rows.zip(valid) {
                *number = self.number::<ADD>(Key::new(*number, is_valid.then_some(word)));
            }
        } else if let DataType::Timestamp(..) = column.data_type() {
            // Devices tend to sample in step, so times come again in the order in which they first came.
            let mut next = 0;
            for (number, &word) in rows {
                let key = Key::new(*number, Some(word));
                *number = if self.keys.get(next) == Some(&key) { next } else { self.number::<ADD>(key) };
                next = *number + 1;
            }
        } else {
            for (number, &word) in rows {
                *number = self.number::<ADD>(Key::new(*number, Some(word)));
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn number<const ADD: bool>(&mut self, key: Key) -> usize {
        match self.find(key) {
            Ok(number) => number,
            Err(slot) if ADD => self.add(key, slot),
            Err(_) => ABSENT,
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
