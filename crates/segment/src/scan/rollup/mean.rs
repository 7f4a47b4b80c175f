//! Means with more digits than a float has. The deviation of large values that hardly differ depends on those.

use windlass_scan::Moments;

/// A mean's last digits do not show in a variance that is at least this share of its square.
const WIDE: f64 = 1e-9;

/// The moments of one column, with the mean counted from an origin near it.
#[derive(Clone, Copy, Default)]
pub struct Centred {
    origin: f64,
    moments: Moments,
}

impl Centred {
    /// Given the `moments` of the floats in `words`.
    pub fn of(moments: Moments, words: &[u64]) -> Self {
        let Moments { count, means: [origin, _], spreads: [spread, _], .. } = moments;
        let missed = || words.iter().map(|&word| f64::from_bits(word) - origin).sum::<f64>() / count;
        Self::at(origin, if spread > 0.0 && is_narrow(moments) { missed() } else { 0.0 }, count, spread)
    }

    /// Of a stored bucket. See [`Self::remainder`].
    pub fn stored(mean: f64, remainder: f64, count: f64, spread: f64) -> Self {
        Self::at(mean, if mean.is_finite() { mean * remainder } else { 0.0 }, count, spread)
    }

    fn at(origin: f64, offset: f64, count: f64, spread: f64) -> Self {
        Self {
            origin,
            moments: Moments { count, means: [offset; 2], spreads: [spread; 2], joint_spread: spread },
        }
    }

    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        let shifted = other.moments.means.map(|offset| other.origin - self.origin + offset);
        Self { moments: self.moments.merge(Moments { means: shifted, ..other.moments }), ..self }
    }

    pub fn rounded(self) -> Moments {
        Moments { means: self.moments.means.map(|offset| self.origin + offset), ..self.moments }
    }

    /// What the true mean has over `mean`, as a share of that, if it matters. So one that a release without remainders has
    /// left behind, when it computed its bucket again, is off by no more than a mean is without any.
    pub fn remainder(self, mean: f64) -> Option<f64> {
        let matters = self.moments.spreads[0] > 0.0 && is_narrow(self.rounded()) && mean.is_normal();
        matters.then(|| (self.origin - mean + self.moments.means[0]) / mean)
    }
}

fn is_narrow(Moments { count, means: [mean, _], spreads: [spread, _], .. }: Moments) -> bool {
    spread / count < mean * mean * WIDE
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moments(values: &[f64]) -> (Moments, Vec<u64>) {
        let words = Vec::from_iter(values.iter().map(|it| it.to_bits()));
        (Moments::of_words(&words, &words), words)
    }

    #[test]
    fn stored_buckets_give_the_spread_of_their_values_to_nine_digits() {
        let dice = windlass_base::Env::seeded(1);
        for case in 0..200 {
            let (base, step) = (-(10f64.powi(case % 13)) * 1.234_567, 10f64.powi(-(case % 5)));
            let values = Vec::from_iter((0..600).map(|_| base + (dice.random() % 100) as f64 * step));
            let bucket = |values: &[f64]| {
                let pieces =
                    values.chunks(50).map(moments).map(|(moments, words)| Centred::of(moments, &words));
                let (whole, count) = (pieces.reduce(Centred::merge).unwrap(), values.len() as f64);
                let mean = values.iter().sum::<f64>() / count;
                Centred::stored(mean, whole.remainder(mean).unwrap_or(0.0), count, whole.rounded().spreads[0])
            };
            let found = values.chunks(144).map(bucket).reduce(Centred::merge).unwrap().rounded().spreads[0];
            let expected = moments(&Vec::from_iter(values.iter().map(|it| it - base))).0.spreads[0];
            let mean_step = f64::EPSILON * base.abs() / step;
            assert!(
                (found / expected - 1.0).abs() < 1e-9 + mean_step * mean_step,
                "{case}: {found}, {expected}"
            );
        }
    }
}
