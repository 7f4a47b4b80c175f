//! Seeded randomness that does not change with a library's version: parts of one run may be built apart.

/// Mixes two words into one (the SplitMix64 finaliser).
#[inline]
pub fn hash(seed: u64, word: u64) -> u64 {
    let mut x = seed.wrapping_add(word.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// Maps a hash to `[0, 1)`.
#[inline]
pub(super) fn unit(hash: u64) -> f64 {
    (hash >> 11) as f64 / (1u64 << 53) as f64
}

/// Maps a hash to `0..bound`.
#[inline]
pub(super) fn below(hash: u64, bound: u64) -> u64 {
    ((u128::from(hash) * u128::from(bound)) >> 64) as u64
}

/// A stream of random numbers.
#[derive(Clone, Debug)]
pub struct Rng {
    key: u64,
    drawn: u64,
}

impl Rng {
    /// Streams with different numbers are independent.
    pub fn new(seed: u64, stream: u64) -> Self {
        Self { key: hash(hash(seed, 0), stream), drawn: 0 }
    }

    pub fn word(&mut self) -> u64 {
        self.drawn += 1;
        hash(self.key, self.drawn)
    }

    pub fn unit(&mut self) -> f64 {
        unit(self.word())
    }

    pub fn below(&mut self, bound: usize) -> usize {
        below(self.word(), bound as u64) as usize
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.unit() < probability
    }

    pub fn pick<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.below(items.len())]
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            items.swap(last, self.below(last + 1));
        }
    }
}

/// Draws rank `r` of `0..n` with weight `1 / (r + 1)`.
pub struct Zipf {
    cumulative: Vec<f64>,
}

impl Zipf {
    pub fn new(ranks: usize) -> Self {
        let sums = (1..=ranks).scan(0.0, |sum, rank| {
            *sum += 1.0 / rank as f64;
            Some(*sum)
        });
        Self { cumulative: sums.collect() }
    }

    pub fn draw(&self, rng: &mut Rng) -> usize {
        let last = self.cumulative.len() - 1;
        let target = rng.unit() * self.cumulative[last];
        self.cumulative.partition_point(|&sum| sum <= target).min(last)
    }
}
