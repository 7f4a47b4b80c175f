//! The figures of one field in the bucket being rolled up.

use std::ops::Range;

use windlass_base::ColumnKind;
use windlass_batch::{Fields, Value};
use windlass_scan::{Column, Datum, Function, Moments, Stretch, TimeRange, as_float};

use super::columns::{State, pack_area, pack_spread};
use super::mean::Centred;
use crate::cells::Cells;
use crate::codec::run;
use crate::cpu::vectorised;

/// Sums of decimals with up to this many places are stored as decimals too, which take less room.
const MAX_PLACES: i32 = 7;
/// Adding floats is off from the true sum by less than this share.
const ROUNDING: f64 = 1e-14;

pub struct Tally {
    count: u64,
    first: Point,
    last: Point,
    min: Point,
    max: Point,
    numbers: Option<Numbers>,
}

#[derive(Clone)]
struct Point {
    time: i64,
    word: u64,
    text: Option<String>,
}

/// What only a number has.
struct Numbers {
    /// Of integers.
    whole_sum: i128,
    sum: f64,
    moments: Centred,
    course: Stretch,
}

impl Point {
    fn of(cells: &Cells, at: usize, times: &[i64]) -> Self {
        let text = cells.is_text().then(|| cells.texts.get(cells.words[at]).to_owned());
        Self { time: times[cells.rows[at] as usize], word: cells.words[at], text }
    }

    fn datum(&self) -> Datum<'_> {
        self.text.as_deref().map_or(Datum::Word(self.word), Datum::Text)
    }

    fn value(&self, kind: ColumnKind) -> Value<'_> {
        match (kind, &self.text) {
            (_, Some(text)) => Value::String(text),
            (ColumnKind::Float, _) => Value::Float(f64::from_bits(self.word)),
            (ColumnKind::Unsigned, _) => Value::Unsigned(self.word),
            (ColumnKind::Boolean, _) => Value::Boolean(self.word != 0),
            _ => Value::Integer(self.word as i64),
        }
    }

    fn keep_better(&mut self, other: Self, function: Function, kind: ColumnKind) {
        if function.prefers(other.datum().compare(self.datum(), kind), other.time.cmp(&self.time)) {
            *self = other;
        }
    }
}

impl Tally {
    /// Of some `values` of `cells`, at least one. `floats` is scratch space.
    pub fn of(cells: &Cells, values: Range<usize>, times: &[i64], floats: &mut Vec<u64>) -> Self {
        let (kind, words) = (cells.kind, &cells.words[values.clone()]);
        let ends = if cells.is_text() {
            let order = |&a: &usize, &b: &usize| cells.datum(a).compare(cells.datum(b), kind);
            [values.clone().min_by(order), values.clone().min_by(|a, b| order(b, a))]
        } else {
            let is = |word, end| Datum::Word(word).compare(Datum::Word(end), kind).is_eq();
            let place = |end| words.iter().position(|&word| is(word, end)).map(|at| values.start + at);
            <[_; 2]>::from(run::bounds(kind, words)).map(place)
        };
        let [min, max] = ends.map(|at| Point::of(cells, at.expect("there is a value"), times));
        let is_number = matches!(kind, ColumnKind::Float | ColumnKind::Integer | ColumnKind::Unsigned);
        let times_of_values = cells.rows[values.clone()].iter().map(|&row| times[row as usize]);
        Self {
            count: words.len() as u64,
            first: Point::of(cells, values.start, times),
            last: Point::of(cells, values.end - 1, times),
            min,
            max,
            numbers: is_number.then(|| Numbers::of(kind, words, times_of_values, floats)),
        }
    }

    /// Adds the values that come next.
    pub fn extend(&mut self, next: Self, kind: ColumnKind) {
        self.count += next.count;
        self.last = next.last;
        self.min.keep_better(next.min, Function::MinAt, kind);
        self.max.keep_better(next.max, Function::MaxAt, kind);
        if let Some((held, next)) = self.numbers.as_mut().zip(next.numbers) {
            (held.whole_sum, held.sum) = (held.whole_sum + next.whole_sum, held.sum + next.sum);
            (held.moments, held.course) = (held.moments.merge(next.moments), held.course.then(next.course));
        }
    }

    /// Sets the columns of `field`, in a bucket whose rows span `rows`.
    pub fn write(&self, field: Column, rows: TimeRange, has_remainders: bool, out: &mut Fields) {
        let mut set = |state: State, value| _ = out.set(state.of(field).id, value);
        let since_first_row = |point: &Point| Value::Integer(point.time - rows.min);
        set(State::FirstAt, since_first_row(&self.first));
        if self.count == 1 {
            return set(State::Only, self.first.value(field.kind));
        }
        set(State::Count, Value::Integer(self.count as i64));
        let points = [&self.first, &self.last, &self.min, &self.max];
        for (state, point) in [State::First, State::Last, State::Min, State::Max].into_iter().zip(points) {
            set(state, point.value(field.kind));
        }
        set(State::LastAt, Value::Integer(rows.max - self.last.time));
        set(State::MinAt, since_first_row(&self.min));
        set(State::MaxAt, since_first_row(&self.max));
        let Some(Numbers { whole_sum, sum, moments, course }) = self.numbers else { return };
        let places = decimal_places(points.map(|point| as_float(field.kind, point.word)));
        let sum = if field.kind == ColumnKind::Float { as_decimal(sum, places) } else { whole_sum as f64 };
        if field.kind == ColumnKind::Float {
            set(State::Sum, Value::Float(sum));
        } else {
            let (wrapped, is_signed) = (whole_sum as u64, field.kind == ColumnKind::Integer);
            set(
                State::Sum,
                if is_signed { Value::Integer(wrapped as i64) } else { Value::Unsigned(wrapped) },
            );
            set(State::Wraps, Value::Integer(((whole_sum - widen(field.kind, wrapped)) >> 64) as i64));
        }
        set(State::Spread, Value::Integer(pack_spread(moments.rounded().spreads[0]) as i64));
        if let Some(remainder) = moments.remainder(sum / self.count as f64).filter(|_| has_remainders) {
            set(State::Remainder, Value::Float(remainder));
        }
        set(State::Resets, Value::Float(as_decimal(course.resets, places)));
        // Halves of values, times whole seconds.
        set(
            State::Area,
            Value::Float(as_decimal(pack_area(course, self.count, sum), places.map(|it| it + 1))),
        );
    }
}

impl Numbers {
    fn of(kind: ColumnKind, words: &[u64], times: impl Iterator<Item = i64>, floats: &mut Vec<u64>) -> Self {
        let (mut whole_sum, mut bits) = (0, words);
        if kind != ColumnKind::Float {
            whole_sum = words.iter().map(|&word| widen(kind, word)).sum();
            floats.clear();
            floats.extend(words.iter().map(|&word| as_float(kind, word).to_bits()));
            bits = floats;
        }
        let moments = vectorised(
            bits.len(),
            #[inline(always)]
            || Moments::of_words(bits, bits),
        );
        let course = Stretch::of_points(times.zip(bits.iter().map(|&bits| f64::from_bits(bits))));
        let sum = f64::from_bits(run::sum(ColumnKind::Float, bits));
        Self {
            whole_sum,
            sum,
            moments: Centred::of(moments, bits),
            course: course.expect("there is a value"),
        }
    }
}

#[inline]
pub fn widen(kind: ColumnKind, word: u64) -> i128 {
    if kind == ColumnKind::Integer { (word as i64).into() } else { word.into() }
}

/// The fewest decimal places that all of `samples` have.
fn decimal_places(samples: [f64; 4]) -> Option<i32> {
    (0..=MAX_PLACES).find(|&places| samples.iter().all(|&sample| rounded(sample, places) == sample))
}

/// A sum of decimals without the error that adding them as floats has left, if it is that close to a decimal.
fn as_decimal(sum: f64, places: Option<i32>) -> f64 {
    let decimal = places.map(|places| rounded(sum, places));
    decimal.filter(|decimal| (decimal - sum).abs() <= sum.abs() * ROUNDING && sum.abs() < 1e11).unwrap_or(sum)
}

fn rounded(value: f64, places: i32) -> f64 {
    (value * 10f64.powi(places)).round() / 10f64.powi(places)
}
