//! A HyperLogLog of series.

use crate::SeriesHash;

/// Its estimate is off by about `1 / sqrt(REGISTERS)`. The lowest byte of a hash is not looked at, so it may pick a sample.
#[derive(Clone, PartialEq)]
pub struct Sketch<const REGISTERS: usize>(pub(crate) [u8; REGISTERS]);

impl<const REGISTERS: usize> Default for Sketch<REGISTERS> {
    fn default() -> Self {
        Self([0; REGISTERS])
    }
}

impl<const REGISTERS: usize> Sketch<REGISTERS> {
    /// Returns whether that has changed it.
    pub fn add(&mut self, hash: SeriesHash) -> bool {
        let register = &mut self.0[(hash.0 >> 8) as usize % REGISTERS];
        let rank = hash.0.leading_zeros() as u8 + 1;
        std::mem::replace(register, rank.max(*register)) < rank
    }

    /// Takes in the registers of another.
    pub(crate) fn merge(&mut self, other: &[u8]) {
        self.0.iter_mut().zip(other).for_each(|(own, other)| *own = (*own).max(*other));
    }

    pub fn estimate(&self) -> u64 {
        let (all, empty) = (REGISTERS as f64, self.0.iter().filter(|&&it| it == 0).count() as f64);
        let sum: f64 = self.0.iter().map(|&it| (-f64::from(it)).exp2()).sum();
        let raw = 0.7213 / (1.0 + 1.079 / all) * all * all / sum;
        (if raw <= 2.5 * all && empty > 0.0 { all * (all / empty).ln() } else { raw }).round() as u64
    }
}

#[cfg(test)]
mod tests {
    use windlass_base::TableId;

    use super::*;

    #[test]
    fn a_large_one_is_within_a_twentieth_at_any_count() {
        let mut sketch = Sketch::<16384>::default();
        for count in 1..=500_000_u64 {
            sketch.add(SeriesHash::of(TableId(1), &count.to_le_bytes()));
            if count < 20 || count % 9973 == 0 {
                assert!(sketch.estimate().abs_diff(count) <= count / 20, "{count}: {}", sketch.estimate());
            }
        }
    }
}
