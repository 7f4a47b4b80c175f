//! The state behind deviations, covariances and correlations, and how two are merged.

/// Of some pairs of floats. For one column, both of a pair are the same.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Moments {
    pub count: f64,
    pub means: [f64; 2],
    /// The sums of the squares of the distances from the means, and the sum of the two distances' products.
    pub spreads: [f64; 2],
    pub joint_spread: f64,
}

impl Moments {
    /// The floats that it is sent as.
    pub const PARTS: usize = 6;
    /// Sums that run side by side, since each addition must otherwise wait for the one before.
    const LANES: usize = 8;

    pub fn of_pair(x: f64, y: f64) -> Self {
        Self { count: 1.0, means: [x, y], ..Self::default() }
    }

    /// Of the words of equally many floats. Distances are taken from the first pair, so equal values have no spread.
    #[inline(always)]
    pub fn of_words(xs: &[u64], ys: &[u64]) -> Self {
        let (Some(&x0), Some(&y0)) = (xs.first(), ys.first()) else { return Self::default() };
        let (x0, y0, count) = (f64::from_bits(x0), f64::from_bits(y0), xs.len() as f64);
        let [x_sum, y_sum] = Self::sums(xs, ys, |x, y| [x - x0, y - y0]);
        let (x_mean, y_mean) = (x0 + x_sum / count, y0 + y_sum / count);
        let [x_spread, y_spread, joint_spread] = Self::sums(xs, ys, |x, y| {
            let (x, y) = (x - x_mean, y - y_mean);
            [x * x, y * y, x * y]
        });
        Self { count, means: [x_mean, y_mean], spreads: [x_spread, y_spread], joint_spread }
    }

    #[inline(always)]
    fn sums<const N: usize>(xs: &[u64], ys: &[u64], terms: impl Fn(f64, f64) -> [f64; N]) -> [f64; N] {
        let mut sums = [[0.0; Self::LANES]; N];
        let ((xs, x_rest), (ys, y_rest)) =
            (xs.as_chunks::<{ Self::LANES }>(), ys.as_chunks::<{ Self::LANES }>());
        // Plain loops, since an iterator's own functions would not be compiled for the caller's wider vectors.
        for (xs, ys) in xs.iter().zip(ys) {
            for lane in 0..Self::LANES {
                let terms = terms(f64::from_bits(xs[lane]), f64::from_bits(ys[lane]));
                for term in 0..N {
                    sums[term][lane] += terms[term];
                }
            }
        }
        for (&x, &y) in x_rest.iter().zip(y_rest) {
            for (lanes, term) in sums.iter_mut().zip(terms(f64::from_bits(x), f64::from_bits(y))) {
                lanes[0] += term;
            }
        }
        sums.map(|lanes| lanes.iter().sum())
    }

    #[must_use]
    #[inline]
    pub fn merge(self, other: Self) -> Self {
        if self.count == 0.0 || other.count == 0.0 {
            return if self.count == 0.0 { other } else { self };
        }
        let (count, steps) =
            (self.count + other.count, [0, 1].map(|side| other.means[side] - self.means[side]));
        let share = other.count / count;
        let weight = self.count * share;
        Self {
            count,
            means: [0, 1].map(|side| self.means[side] + steps[side] * share),
            spreads: [0, 1]
                .map(|side| self.spreads[side] + other.spreads[side] + steps[side] * steps[side] * weight),
            joint_spread: self.joint_spread + other.joint_spread + steps[0] * steps[1] * weight,
        }
    }

    pub fn parts(self) -> [f64; Self::PARTS] {
        [self.count, self.means[0], self.means[1], self.spreads[0], self.spreads[1], self.joint_spread]
    }

    pub fn from_parts([count, x_mean, y_mean, x_spread, y_spread, joint_spread]: [f64; Self::PARTS]) -> Self {
        Self { count, means: [x_mean, y_mean], spreads: [x_spread, y_spread], joint_spread }
    }
}
