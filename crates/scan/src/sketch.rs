//! The state behind an estimated percentile: how many floats begin with the same bits, and their mean.
//!
//! It keeps as many bits as leave [`MAX_BINS`] bins at most. That depends only on the set of values, so unlike a
//! t-digest it gives one answer however the rows are ordered and divided. With that few distinct values it is exact.

use windlass_base::{ColumnKind, HashMap};

use crate::letters::{put_entries, put_number, take_entries, take_number};
use crate::{float_of_rank, rank};

/// Frozen, like the text.
const MAX_BINS: usize = 1024;
/// Frozen too. Without these, the distances of billions of values from the start of their bin add up within a word.
const UNSUMMED_BITS: u32 = 24;
/// Bins are widened only once there are this many, which is seldom.
const MAX_HELD_BINS: usize = MAX_BINS * 7 / 4;

#[derive(Clone, Debug)]
pub struct Sketch {
    /// A bin is a value's rank without this many of its last bits.
    shift: u32,
    bins: HashMap<u64, Bin>,
    /// As ranks.
    least: u64,
    greatest: u64,
}

/// The sum is of the values' ranks without their [`UNSUMMED_BITS`]. It wraps.
#[derive(Clone, Copy, Debug, Default)]
struct Bin {
    count: u64,
    sum: u64,
}

impl Bin {
    #[inline(always)]
    fn add(&mut self, other: Self) {
        *self = Self { count: self.count.wrapping_add(other.count), sum: self.sum.wrapping_add(other.sum) };
    }

    /// What the sum would be if each value had this rank.
    fn sum_at(self, rank: u64) -> u64 {
        self.count.wrapping_mul(rank >> UNSUMMED_BITS)
    }
}

impl Default for Sketch {
    fn default() -> Self {
        Self { shift: 0, bins: HashMap::default(), least: u64::MAX, greatest: 0 }
    }
}

/// Of a float as SQL orders it: with one zero, and with NaN last.
#[inline]
pub fn rank_of_float(value: f64) -> u64 {
    rank(ColumnKind::Float, if value.is_nan() { f64::NAN } else { value + 0.0 }.to_bits())
}

impl Sketch {
    pub fn add(&mut self, values: impl Iterator<Item = f64>) {
        for rank in values.map(rank_of_float) {
            (self.least, self.greatest) = (self.least.min(rank), self.greatest.max(rank));
            self.count(rank, Bin { count: 1, sum: rank >> UNSUMMED_BITS });
        }
    }

    #[inline(always)]
    fn count(&mut self, rank: u64, values: Bin) {
        match self.bins.get_mut(&(rank >> self.shift)) {
            Some(held) => held.add(values),
            None => self.add_bin(rank, values),
        }
    }

    #[inline(never)]
    fn add_bin(&mut self, rank: u64, values: Bin) {
        self.bins.insert(rank >> self.shift, values);
        if self.bins.len() >= MAX_HELD_BINS {
            self.settle();
        }
    }

    /// Widens the bins just enough.
    fn settle(&mut self) {
        if self.bins.len() <= MAX_BINS {
            return;
        }
        let mut bins = Vec::from_iter(self.bins.keys().copied());
        bins.sort_unstable();
        // Two neighbours become one bin once the highest bit in which they differ is dropped.
        let mut bits = Vec::from_iter(bins.windows(2).map(|pair| (pair[0] ^ pair[1]).ilog2() + 1));
        let more = *bits.select_nth_unstable(bins.len() - MAX_BINS - 1).1;
        self.widen(self.shift + more);
    }

    fn widen(&mut self, shift: u32) {
        let more = shift - std::mem::replace(&mut self.shift, shift);
        for (bin, values) in Vec::from_iter(self.bins.drain()) {
            self.bins.entry(bin >> more).or_default().add(values);
        }
    }

    pub fn bytes(&self) -> usize {
        self.bins.capacity() * size_of::<(u64, Bin)>()
    }

    /// As one value of a frame.
    pub fn into_text(mut self) -> String {
        let mut text = String::new();
        self.settle();
        [self.shift.into(), self.least, self.greatest].into_iter().for_each(|it| put_number(&mut text, it));
        put_entries(
            &mut text,
            self.bins
                .iter()
                .map(|(&bin, it)| (bin, [it.count, it.sum.wrapping_sub(it.sum_at(bin << self.shift))])),
        );
        text
    }

    /// Stops early if the text is malformed.
    pub fn merge(&mut self, text: &str) {
        let mut rest = text.as_bytes();
        let [Some(shift @ ..64), Some(least), Some(greatest)] = [(); 3].map(|()| take_number(&mut rest))
        else {
            return;
        };
        (self.least, self.greatest) = (self.least.min(least), self.greatest.max(greatest));
        if shift as u32 > self.shift {
            self.widen(shift as u32);
        }
        for (bin, [count, sum]) in take_entries(rest) {
            self.count(
                bin << shift,
                Bin { count, sum: sum.wrapping_add(Bin { count, sum }.sum_at(bin << shift)) },
            );
        }
    }

    /// How many values there are, and an estimate of the one at each place in their order.
    pub fn finish(mut self) -> (u64, impl Fn(u64) -> f64) {
        self.settle();
        let mut bins = Vec::from_iter(self.bins.drain());
        bins.sort_unstable_by_key(|bin| bin.0);
        let total = bins.iter().fold(0, |total: u64, bin| total.saturating_add(bin.1.count));
        let value_at = move |place: u64| {
            let mut before = place;
            let found = bins
                .iter()
                .position(|bin| before.checked_sub(bin.1.count).map(|left| before = left).is_none());
            float_of_rank(match found {
                _ if place == 0 => self.least,
                Some(at) if place + 1 < total => self.rank_within(&bins, at, before),
                _ => self.greatest,
            })
        };
        (total, value_at)
    }

    /// The values of a bin are taken to be spread evenly about their mean. If it is far fuller than its neighbours, as at a
    /// turbine's rated power, they are mostly the same.
    fn rank_within(&self, bins: &[(u64, Bin)], at: usize, place: u64) -> u64 {
        let (start, bin) = (bins[at].0 << self.shift, bins[at].1);
        let [low, high] = [self.least, self.greatest]
            .map(|end| end.saturating_sub(start).min(!(u64::MAX << self.shift)) as f64);
        // No reading lies just above either of these.
        if [0.0, f64::INFINITY].map(rank_of_float).contains(&start) {
            return start;
        }
        let mean = match self.shift > UNSUMMED_BITS + 2 {
            true => {
                bin.sum.wrapping_sub(bin.sum_at(start)) as f64 / bin.count as f64
                    * f64::from(1 << UNSUMMED_BITS)
            }
            false => low.midpoint(high),
        };
        let around = [at.wrapping_sub(1), at + 1].map(|at| bins.get(at).map_or(0.0, |it| it.1.count as f64));
        let width = 2.0
            * (mean - low).min(high - mean).max(0.0)
            * (around[0].max(around[1]) / bin.count as f64).min(1.0);
        let offset = mean + width * ((place as f64 + 0.5) / bin.count as f64 - 0.5);
        (start + (offset as u64).min(!(u64::MAX << self.shift))).max(self.least)
    }
}
