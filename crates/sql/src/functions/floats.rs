//! Arithmetic on floats that keeps its digits.

/// The point at `share` of the way from `low` to `high`.
pub(crate) fn between(low: f64, high: f64, share: f64) -> f64 {
    let distance = high - low;
    if distance.is_finite() { low + distance * share } else { low * (1.0 - share) + high * share }
}

/// What sums, means and deviations need to know of some values.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Moments {
    count: f64,
    sum: f64,
    mean: f64,
    /// The sum of the squares of the values' distances from their mean.
    spread: f64,
}

impl Moments {
    pub fn of(value: f64) -> Self {
        Self { count: 1.0, sum: value, mean: value, spread: 0.0 }
    }

    pub fn merge(self, other: Self) -> Self {
        if self.count == 0.0 || other.count == 0.0 {
            return if self.count == 0.0 { other } else { self };
        }
        let (count, step) = (self.count + other.count, other.mean - self.mean);
        let share = other.count / count;
        let spread = self.spread + other.spread + step * step * self.count * share;
        Self { count, sum: self.sum + other.sum, mean: between(self.mean, other.mean, share), spread }
    }

    /// How to finish the aggregate of this name, if it is one of these.
    pub fn finisher(name: &str) -> Option<fn(Self) -> Option<f64>> {
        Some(match name {
            "sum" => |all| (all.count > 0.0).then_some(0.0 + all.sum),
            "avg" => |all| (all.count > 0.0).then_some((0.0 + all.sum) / all.count),
            "var" => |all| all.variance(1.0),
            "var_pop" => |all| all.variance(0.0),
            "stddev" => |all| all.variance(1.0).map(f64::sqrt),
            "stddev_pop" => |all| all.variance(0.0).map(f64::sqrt),
            _ => return None,
        })
    }

    fn variance(self, fewer: f64) -> Option<f64> {
        (self.count > fewer).then(|| self.spread / (self.count - fewer))
    }
}
