//! The arithmetic of `increase`, `integral` and their like: what the time from one point to the next adds, and the sum of that over some points.

use windlass_base::cpu::vectorised;

use crate::Stretch;
use crate::letters::{put_number, take_number};

/// A counter that falls by more than this share of its value has begun again from zero. A smaller fall is a dip.
const DEEPEST_DIP: f64 = 0.1;

/// A time and a value.
pub type Point = (i64, f64);

/// What is summed between two points.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Rule {
    /// How far a counter rose, at an even rate.
    Rise,
    /// The area under the straight line, with time in seconds.
    Line,
    /// The area under the earlier value.
    Step,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Measure {
    pub rule: Rule,
    /// Nothing counts between points that are more nanoseconds apart.
    pub max_gap: Option<u64>,
}

/// Points of one device that follow one another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Piece {
    pub first: Point,
    pub last: Point,
    pub amount: f64,
    /// How much of its time counts.
    pub nanos: u64,
}

#[inline(always)]
pub fn seconds(nanos: u64) -> f64 {
    nanos as f64 / 1e9
}

/// The point at `share` of the way from `low` to `high`.
pub fn between(low: f64, high: f64, share: f64) -> f64 {
    let distance = high - low;
    if distance.is_finite() { low + distance * share } else { low * (1.0 - share) + high * share }
}

#[inline(always)]
fn is_restart(from: f64, to: f64) -> bool {
    to < from - DEEPEST_DIP * from.abs()
}

impl Rule {
    /// What all the time between two values adds.
    #[inline(always)]
    fn step(self, from: f64, to: f64, nanos: u64) -> f64 {
        match self {
            Self::Rise if is_restart(from, to) => to,
            Self::Rise => to - from,
            Self::Line => (from * 0.5 + to * 0.5) * seconds(nanos),
            Self::Step => from * seconds(nanos),
        }
    }

    /// The amount and the time of the steps that take no more than `longest`. There is a point.
    #[inline(always)]
    fn sum(self, times: &[i64], floats: &[u64], longest: u64) -> (f64, u64) {
        const LANES: usize = 32;
        let (mut amounts, mut nanos) = ([0.0; LANES], 0u64);
        for start in (0..times.len() - 1).step_by(LANES) {
            let count = LANES.min(times.len() - 1 - start);
            let (times, floats) = (&times[start..][..count + 1], &floats[start..][..count + 1]);
            for lane in 0..count {
                let gap = times[lane + 1].wrapping_sub(times[lane]).cast_unsigned();
                let step = self.step(f64::from_bits(floats[lane]), f64::from_bits(floats[lane + 1]), gap);
                amounts[lane] += if gap <= longest { step } else { 0.0 };
                nanos = nanos.wrapping_add(if gap <= longest { gap } else { 0 });
            }
        }
        (amounts[..LANES.min(times.len())].iter().sum(), nanos)
    }
}

impl Measure {
    pub fn bridges(self, nanos: u64) -> bool {
        self.max_gap.is_none_or(|longest| nanos <= longest)
    }

    /// What the time from `start` to `end` adds, which lies between the points `from` and `to`.
    pub fn part(self, from: Point, to: Point, [start, end]: [i64; 2]) -> f64 {
        let (nanos, whole) = (end.abs_diff(start), to.0.abs_diff(from.0) as f64);
        let on_line = |time: i64| match time {
            _ if time == from.0 => from.1,
            _ if time == to.0 => to.1,
            _ => between(from.1, to.1, time.abs_diff(from.0) as f64 / whole),
        };
        match self.rule {
            Rule::Rise if nanos as f64 != whole => self.rule.step(from.1, to.1, nanos) * nanos as f64 / whole,
            Rule::Line => self.rule.step(on_line(start), on_line(end), nanos),
            Rule::Rise | Rule::Step => self.rule.step(from.1, to.1, nanos),
        }
    }

    /// As [`Self::of_points`], for times and the bits of as many floats. Several steps are summed side by side.
    pub fn of_words(self, times: &[i64], floats: &[u64]) -> Option<Piece> {
        let [first, last] =
            [0, times.len().checked_sub(1)?].map(|at| (times[at], f64::from_bits(floats[at])));
        let longest = self.max_gap.unwrap_or(u64::MAX);
        let (amount, nanos) = vectorised(
            times.len(),
            #[inline(always)]
            || match self.rule {
                Rule::Rise => Rule::Rise.sum(times, floats, longest),
                Rule::Line => Rule::Line.sum(times, floats, longest),
                Rule::Step => Rule::Step.sum(times, floats, longest),
            },
        );
        Some(Piece { first, last, amount, nanos })
    }

    /// A piece, and the one that comes next.
    pub fn then(self, piece: Piece, next: Piece) -> Piece {
        let (from, to) = (piece.last, next.first);
        let (amount, nanos) = match to.0.abs_diff(from.0) {
            nanos if self.bridges(nanos) => (self.part(from, to, [from.0, to.0]), nanos),
            _ => (0.0, 0),
        };
        Piece {
            first: piece.first,
            last: next.last,
            amount: piece.amount + amount + next.amount,
            nanos: piece.nanos.wrapping_add(nanos).wrapping_add(next.nanos),
        }
    }

    /// Of points with rising times. `None` if there is none.
    pub fn of_points(self, points: &[Point]) -> Option<Piece> {
        points.iter().copied().map(Piece::of_point).reduce(|piece, next| self.then(piece, next))
    }
}

impl Piece {
    pub fn of_point(point: Point) -> Self {
        Self { first: point, last: point, amount: 0.0, nanos: 0 }
    }

    /// Of points whose whole time counts.
    pub fn unbroken(first: Point, last: Point, amount: f64) -> Self {
        Self { first, last, amount, nanos: last.0.abs_diff(first.0) }
    }

    /// How far a counter rose, if that follows from a stretch and its least and greatest value. A stretch has only the
    /// sum of the values from which it fell, by however little.
    pub fn rise_of(Stretch { first, last, resets, .. }: Stretch, least: f64, greatest: f64) -> Option<f64> {
        let net = last.1 - first.1;
        if least < 0.0 {
            // The values from which it fell may cancel.
            return None;
        } else if resets == 0.0 || !is_restart(greatest, least) {
            return Some(net);
        }
        // It fell from its greatest value, and from no other. From there it rose to its last.
        let fell_once = resets == greatest && last.1 < greatest;
        let fell_to_at_most = if least < first.1 { least } else { last.1 };
        (fell_once && is_restart(greatest, fell_to_at_most)).then_some(net + greatest)
    }

    /// Adds itself to a list, which is text so that it can be a value of a frame.
    pub fn put(self, text: &mut String) {
        let Self { first, last, amount, nanos } = self;
        let [from, to, amount] = [first.1, last.1, amount].map(|float| float.to_bits().reverse_bits());
        let words = [first.0 as u64, last.0.abs_diff(first.0), from, to, amount, nanos];
        words.into_iter().for_each(|word| put_number(text, word));
    }

    pub fn list(text: &str) -> impl Iterator<Item = Self> {
        let mut rest = text.as_bytes();
        std::iter::from_fn(move || {
            let mut word = || take_number(&mut rest);
            let (time, span) = (word()? as i64, word()?);
            let [from, to, amount] = [word()?, word()?, word()?].map(|it| f64::from_bits(it.reverse_bits()));
            Some(Self {
                first: (time, from),
                last: (time.wrapping_add_unsigned(span), to),
                amount,
                nanos: word()?,
            })
        })
    }
}

#[test]
fn a_rise_that_follows_from_a_stretch_is_that_of_its_points() {
    const VALUES: [f64; 8] = [-10.0, 0.0, 3.0, 7.0, 9.5, 10.0, 19.5, 20.0];
    let (measure, mut decided) = (Measure { rule: Rule::Rise, max_gap: None }, 0);
    for code in 0..VALUES.len().pow(5) {
        let points = [0, 1, 2, 3, 4].map(|at: u32| (at.into(), VALUES[code / 8usize.pow(at) % 8]));
        let values = || points.iter().map(|point| point.1);
        let (least, greatest) = (values().fold(f64::MAX, f64::min), values().fold(f64::MIN, f64::max));
        if let Some(rise) = Piece::rise_of(Stretch::of_points(points.into_iter()).unwrap(), least, greatest) {
            assert_eq!(rise, measure.of_points(&points).unwrap().amount, "{points:?}");
            decided += 1;
        }
    }
    assert!(decided > 1000, "{decided}");
}
