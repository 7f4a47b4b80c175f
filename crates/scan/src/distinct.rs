//! The state behind a count of distinct numbers: the set of them, as masks of 64 neighbours each.
//!
//! Most readings have a few decimals. Those are counted in hundredths or thousandths, which makes neighbours of them, so
//! the set stays in the processor's cache and is quick to send and to merge.

use windlass_base::cpu::vectorised;
use windlass_base::{ColumnKind, HashMap};

use crate::letters::{put_entries, take_entries};

/// Adding this to a small float rounds it, and leaves the integer in the low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;
const MAX_STEPS: f64 = (1u64 << 50) as f64;
const PLACE_BITS: u32 = u64::BITS.ilog2();
const BATCH: usize = 256;
/// For fewer values, as a short series has in a bucket, clearing a batch takes longer than all else.
const FEW: usize = 8;

/// The two zeros of a float are one value, and so are all NaNs.
#[derive(Clone, Debug, Default)]
pub struct Distinct(HashMap<u64, u64>);

/// A word that rises by one with each step of `1 / scale`, if `value` is a whole number of those. It is never 0.
#[inline(always)]
fn in_steps(value: f64, scale: f64) -> Option<u64> {
    let rounded = value * scale + ROUNDER;
    let steps = rounded - ROUNDER;
    ((steps / scale == value) & (steps.abs() < MAX_STEPS)).then_some(rounded.to_bits())
}

impl Distinct {
    pub fn add(&mut self, kind: ColumnKind, words: &[u64]) {
        if kind != ColumnKind::Float {
            return words.iter().for_each(|&word| self.insert(0, word));
        }
        if words.len() < FEW {
            let steps = |word| in_steps(f64::from_bits(word), 100.0).unwrap_or(0);
            return words.iter().for_each(|&word| self.insert_float(steps(word), word));
        }
        let mut hundredths = [0; BATCH];
        for words in words.chunks(BATCH) {
            vectorised(
                words.len(),
                #[inline(always)]
                || {
                    for (steps, &word) in hundredths.iter_mut().zip(words) {
                        *steps = in_steps(f64::from_bits(word), 100.0).unwrap_or(0);
                    }
                },
            );
            hundredths.iter().zip(words).for_each(|(&steps, &word)| self.insert_float(steps, word));
        }
    }

    /// `hundredths` is 0 unless the value is a whole number of those.
    #[inline(always)]
    fn insert_float(&mut self, hundredths: u64, word: u64) {
        let value = f64::from_bits(word);
        match hundredths {
            1.. => self.insert(1, hundredths),
            0 if let Some(steps) = in_steps(value, 1000.0) => self.insert(2, steps),
            0 => self.insert(0, if value.is_nan() { f64::NAN.to_bits() } else { word }),
        }
    }

    #[inline(always)]
    fn insert(&mut self, spelling: u64, word: u64) {
        let block = spelling << (u64::BITS - PLACE_BITS) | word >> PLACE_BITS;
        let bit = 1 << (word % u64::from(u64::BITS));
        match self.0.get_mut(&block) {
            Some(mask) => *mask |= bit,
            None => _ = self.0.insert(block, bit),
        }
    }

    pub fn bytes(&self) -> usize {
        self.0.capacity() * size_of::<(u64, u64)>()
    }

    /// As one value of a frame.
    pub fn to_text(&self) -> String {
        let mut text = String::new();
        put_entries(&mut text, self.0.iter().map(|(&block, &mask)| (block, [mask])));
        text
    }

    /// Stops early if the text is malformed.
    pub fn merge(&mut self, text: &str) {
        take_entries(text.as_bytes()).for_each(|(block, [mask])| *self.0.entry(block).or_default() |= mask);
    }

    /// How many values the set of this text has.
    pub fn count(text: &str) -> u64 {
        take_entries(text.as_bytes()).map(|(_, [mask])| u64::from(mask.count_ones())).sum()
    }
}
