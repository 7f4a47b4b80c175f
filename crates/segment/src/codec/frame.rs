//! Choosing the base and width at which numbers, taken as signed, are packed.

use super::bits::{MAX_PACKED_WIDTH, packed_bytes, width_for};
use crate::cpu::vectorised;

/// How many numbers are looked at to find the typical ones.
const SAMPLES: usize = 9;
/// Numbers within this many times the samples' inner spread of their median are not outliers.
const REACH: i64 = 3;
/// Patches could save little of this many bytes.
const MIN_PATCHED_BYTES: usize = 20;

/// The numbers from `base` that fit in `width` bits; the others are patches.
#[derive(Clone, Copy)]
pub struct Frame {
    pub base: i64,
    pub width: u32,
    pub patches: usize,
    /// An estimate of the size.
    pub bytes: usize,
}

impl Frame {
    /// The frame without patches for `count` numbers from `low` to `high`.
    #[inline(always)]
    pub fn spanning((low, high): (i64, i64), count: usize) -> Self {
        let width = width_for(high.wrapping_sub(low) as u64);
        Self { base: low, width, patches: 0, bytes: packed_bytes(count, width) }
    }

    /// A cheap frame for `numbers`. Narrower than their span if a few outliers make that wide.
    #[inline(always)]
    pub fn fitted(numbers: &[u64], (low, high): (i64, i64)) -> Self {
        let whole = Self::spanning((low, high), numbers.len());
        if whole.bytes <= MIN_PATCHED_BYTES {
            return whole;
        }
        let samples = sorted_samples(numbers);
        let spread = |from: usize| samples[SAMPLES - 1 - from].saturating_sub(samples[from]);
        if spread(1) > high.saturating_sub(low) / 2 {
            return whole;
        }
        whole.narrowed(numbers, samples[SAMPLES / 2], spread(2).saturating_mul(REACH))
    }

    /// This frame, or a cheaper one for the numbers within `reach` of `median`.
    #[inline(never)]
    fn narrowed(self, numbers: &[u64], median: i64, reach: i64) -> Self {
        let whole = self;
        let patch_bytes = 1 + (whole.width as usize).div_ceil(7).min(2);
        let with_patches = |base: i64, width: u32| {
            let frame = Self { base, width, patches: 0, bytes: 0 };
            let patches = vectorised(numbers.len(), || {
                numbers.iter().map(|&number| usize::from(!frame.holds(number))).sum()
            });
            Self { patches, bytes: packed_bytes(numbers.len(), width) + patches * patch_bytes, ..frame }
        };
        let cheaper = |best: Self, other: Self| if other.bytes < best.bytes { other } else { best };
        if reach == 0 {
            return cheaper(whole, with_patches(median, 0));
        }
        let ((low, high), mean) = describe_near(numbers, median, reach);
        let widest = Self::spanning((low, high), 0).width;
        let narrowed = (widest.saturating_sub(2)..=widest)
            .filter(|&width| width < whole.width && width <= MAX_PACKED_WIDTH)
            .map(|width| {
                let size = 1i64 << width;
                with_patches(mean.saturating_sub(size / 2).min(high.saturating_sub(size - 1)).max(low), width)
            });
        narrowed.fold(whole, cheaper)
    }

    #[inline(always)]
    pub fn holds(self, number: u64) -> bool {
        let above = u64::MAX.checked_shl(self.width).unwrap_or(0);
        number.wrapping_sub(self.base as u64) & above == 0
    }
}

/// Sorted by a fixed network, since branches on noise would all be guessed wrong.
#[inline(always)]
fn sorted_samples(numbers: &[u64]) -> [i64; SAMPLES] {
    let mut samples: [i64; SAMPLES] =
        std::array::from_fn(|index| numbers[index * (numbers.len() - 1) / (SAMPLES - 1)] as i64);
    // Written out, so that the samples stay in registers.
    macro_rules! order {
        ($($a:literal $b:literal),*) => {
            $((samples[$a], samples[$b]) = (samples[$a].min(samples[$b]), samples[$a].max(samples[$b]));)*
        };
    }
    // As a square of three by three: rows, then columns, then the cells that are still in doubt.
    order!(0 1, 3 4, 6 7, 1 2, 4 5, 7 8, 0 1, 3 4, 6 7);
    order!(0 3, 3 6, 0 3, 1 4, 4 7, 1 4, 2 5, 5 8, 2 5);
    order!(1 3, 5 7, 2 6, 4 6, 2 4, 2 3, 5 6);
    samples
}

/// The extremes and about the mean of the numbers within `reach` of `median`.
fn describe_near(numbers: &[u64], median: i64, reach: i64) -> ((i64, i64), i64) {
    let (from, to) = (median.saturating_sub(reach), median.saturating_add(reach));
    vectorised(numbers.len(), || {
        let (mut low, mut high, mut excess) = (median, median, 0i64);
        for number in numbers.iter().map(|&number| number as i64) {
            let near = if (from <= number) & (number <= to) { number } else { median };
            (low, high, excess) =
                (low.min(near), high.max(near), excess.wrapping_add(near.wrapping_sub(median)));
        }
        ((low, high), median.saturating_add(excess / numbers.len() as i64))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A network that sorts every list of zeros and ones sorts every list.
    #[test]
    fn the_network_sorts() {
        for bits in 0..1u64 << SAMPLES {
            assert!(sorted_samples(&std::array::from_fn::<_, SAMPLES, _>(|bit| bits >> bit & 1)).is_sorted());
        }
    }
}
