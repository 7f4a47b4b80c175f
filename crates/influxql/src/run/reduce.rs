//! What a reducer keeps of a bucket's points as they arrive, in any order, and what it then makes of them.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use windlass_scan::Moments;
use windlass_sql::Result;

use crate::plan::Reducer;
use crate::value::{Operator, Text, Value};

/// How many points too many `top` holds before it drops them.
const SLACK_POINTS: usize = 32;

#[derive(Debug, Clone)]
pub(super) struct Point {
    pub time: i64,
    pub value: Value,
    pub beside: Option<Arc<Beside>>,
}

/// The rest of a point's row.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Beside {
    /// Among points of one time.
    pub order: Text,
    /// The plan's plain columns.
    pub plain: Vec<Value>,
}

impl Point {
    pub fn new(time: i64, value: Value) -> Self {
        Self { time, value, beside: None }
    }

    pub fn by_time(&self, other: &Self) -> Ordering {
        self.time.cmp(&other.time).then_with(|| self.beside.cmp(&other.beside))
    }
}

pub(super) enum State {
    Count(i64),
    /// Integers are added exactly, apart from floats. The halves are those of an `i128`, which would align the whole.
    Sum {
        halves: (i64, u64),
        float: Option<f64>,
        count: i64,
    },
    Range(Option<(Value, Value)>),
    Moments(Moments),
    Best(Option<Point>),
    Floats(Vec<f64>),
    Tally(BTreeMap<Value, Seen>),
    Points {
        points: Vec<Point>,
        seen: usize,
    },
    BestOfEach(BTreeMap<Vec<Value>, Point>),
}

pub(super) struct Seen {
    count: u64,
    first: i64,
    last: i64,
}

/// A reducer, and what its plan knows about it.
pub(super) struct Reduction<'a> {
    /// `None` keeps every point.
    pub reducer: Option<&'a Reducer>,
    /// Its points are floats, and their times and rows do not matter.
    pub only_floats: bool,
    /// Where the columns of a `top`'s `each` are among the plain ones.
    pub each: Vec<usize>,
}

/// Less if `a` is the better of the two.
fn rank(reducer: &Reducer, a: &Point, b: &Point) -> Ordering {
    let order = match reducer {
        Reducer::First if matches!((&a.value, &b.value), (Value::Boolean(_), Value::Boolean(_))) => {
            a.time.cmp(&b.time).then_with(|| a.value.cmp(&b.value))
        }
        Reducer::First => a.time.cmp(&b.time).then_with(|| b.value.cmp(&a.value)),
        Reducer::Last => b.time.cmp(&a.time).then_with(|| b.value.cmp(&a.value)),
        Reducer::Max | Reducer::Top { lowest: false, .. } => b.value.cmp(&a.value),
        _ => a.value.cmp(&b.value),
    };
    order.then_with(|| a.by_time(b))
}

impl Reduction<'_> {
    /// The state of a bucket. A call that needs its series whole has only one.
    #[inline]
    pub fn state_in<'s>(&self, states: &'s mut BTreeMap<i64, State>, bucket: i64) -> &'s mut State {
        states
            .entry(if Reducer::is_sequential(self.reducer) { 0 } else { bucket })
            .or_insert_with(|| self.start())
    }

    fn start(&self) -> State {
        match self.reducer {
            Some(Reducer::Count) => State::Count(0),
            Some(Reducer::Sum | Reducer::Mean) => State::Sum { halves: (0, 0), float: None, count: 0 },
            Some(Reducer::Spread) => State::Range(None),
            Some(Reducer::Stddev) => State::Moments(Moments::default()),
            Some(Reducer::First | Reducer::Last | Reducer::Min | Reducer::Max) => State::Best(None),
            Some(Reducer::Median) => State::Floats(Vec::new()),
            Some(Reducer::Percentile(_)) if self.only_floats => State::Floats(Vec::new()),
            Some(Reducer::CountDistinct | Reducer::Distinct | Reducer::Mode) => State::Tally(BTreeMap::new()),
            Some(Reducer::Top { .. }) if !self.each.is_empty() => State::BestOfEach(BTreeMap::new()),
            _ => State::Points { points: Vec::new(), seen: 0 },
        }
    }

    /// Adds a point that is not null. For a count, a sum or a mean, it may stand for `weight` of them.
    #[inline]
    pub fn add(&self, state: &mut State, point: Point, weight: i64) {
        match (state, self.reducer) {
            (State::Count(count), _) => *count += weight,
            (State::Sum { halves, float, count }, _) => {
                match (point.value.whole(), point.value.float()) {
                    (Some(whole), _) => {
                        let sum = join(*halves) + whole;
                        *halves = ((sum >> 64) as i64, sum as u64);
                    }
                    (None, Some(value)) => *float.get_or_insert(0.0) += value,
                    (None, None) => return,
                }
                *count += weight;
            }
            (State::Range(range), _) => {
                let (least, most) = range.take().unwrap_or((point.value.clone(), point.value.clone()));
                *range = Some((least.min(point.value.clone()), most.max(point.value)));
            }
            (State::Moments(held), _) => {
                *held = point.value.float().map_or(*held, |value| held.merge(Moments::of_pair(value, value)))
            }
            (State::Floats(floats), _) => floats.extend(point.value.float()),
            (State::Tally(tally), _) => {
                let seen = tally.entry(point.value).or_insert(Seen {
                    count: 0,
                    first: point.time,
                    last: point.time,
                });
                *seen = Seen {
                    count: seen.count + 1,
                    first: seen.first.min(point.time),
                    last: seen.last.max(point.time),
                };
            }
            (State::Best(best), Some(reducer)) => {
                if best.as_ref().is_none_or(|best| rank(reducer, &point, best).is_lt()) {
                    *best = Some(point);
                }
            }
            (State::BestOfEach(bests), Some(reducer)) => {
                // A missing tag is null in a table's row, and empty in a subquery's.
                let tag =
                    |value: &Value| if value.as_text() == Some("") { Value::Null } else { value.clone() };
                let plain = &point.beside.as_ref().expect("its columns are among the plain ones").plain;
                let best = bests
                    .entry(self.each.iter().map(|&index| tag(&plain[index])).collect())
                    .or_insert(point.clone());
                if rank(reducer, &point, best).is_lt() {
                    *best = point;
                }
            }
            (State::Points { points, seen }, Some(&Reducer::Sample(count))) if points.len() == count => {
                *seen += 1;
                if let Some(replaced) = points.get_mut(rand::random_range(0..count + *seen)) {
                    *replaced = point;
                }
            }
            (State::Points { points, .. }, reducer) => {
                points.push(point);
                if let Some(top @ &Reducer::Top { count, .. }) = reducer
                    && points.len() / 2 > count.saturating_add(SLACK_POINTS)
                {
                    keep_best(top, count, points);
                }
            }
            (State::Best(_) | State::BestOfEach(_), None) => unreachable!("only a reducer starts these"),
        }
    }

    /// Appends the bucket's points, in order of time. Those that are computed get the time `start`.
    pub fn finish(&self, state: State, start: i64, out: &mut Vec<Point>) -> Result<()> {
        let value = match (state, self.reducer) {
            (State::Count(count), _) => Value::Integer(count),
            (State::Sum { count: 0, .. } | State::Range(None), _) => return Ok(()),
            (State::Sum { halves, float, count }, Some(Reducer::Mean)) => {
                Value::Float((join(halves) as f64 + float.unwrap_or(0.0)) / count as f64)
            }
            (State::Sum { halves, float: None, .. }, _) => Value::from_whole(join(halves))?,
            (State::Sum { halves, float: Some(float), .. }, _) => Value::Float(join(halves) as f64 + float),
            (State::Range(Some((least, most))), _) => Operator::Subtract.apply(&most, &least)?,
            // Of one point it is NaN, which is shown as null but is not filled.
            (State::Moments(all), _) => Value::Float((all.spreads[0] / (all.count - 1.0)).sqrt()),
            (State::Floats(floats), Some(&Reducer::Percentile(percent))) => {
                match percentile(floats, percent, f64::total_cmp) {
                    Some(float) => Value::Float(float),
                    None => return Ok(()),
                }
            }
            (State::Floats(floats), _) => median(floats).map_or(Value::Null, Value::Float),
            (State::Tally(tally), Some(Reducer::CountDistinct)) => Value::Integer(tally.len() as i64),
            (State::Tally(tally), Some(Reducer::Mode)) => mode(tally),
            (state, _) => {
                out.extend(self.picked(state));
                return Ok(());
            }
        };
        out.push(Point::new(start, value));
        Ok(())
    }

    /// The stored points that the reducer picks.
    fn picked(&self, state: State) -> Vec<Point> {
        let mut points = match state {
            State::Best(best) => Vec::from_iter(best),
            State::Tally(tally) => {
                tally.into_iter().map(|(value, seen)| Point::new(seen.first, value)).collect()
            }
            State::BestOfEach(bests) => bests.into_values().collect(),
            State::Points { points, .. } => points,
            _ => Vec::new(),
        };
        match self.reducer {
            Some(reducer @ &Reducer::Percentile(percent)) => {
                return Vec::from_iter(percentile(points, percent, |a, b| rank(reducer, a, b)));
            }
            Some(top @ &Reducer::Top { count, .. }) => {
                keep_best(top, count, &mut points);
                points.sort_by_key(|point| point.time);
            }
            _ => points.sort_by(Point::by_time),
        }
        points
    }
}

fn join((high, low): (i64, u64)) -> i128 {
    i128::from(high) << 64 | i128::from(low)
}

fn keep_best(reducer: &Reducer, count: usize, points: &mut Vec<Point>) {
    points.sort_by(|a, b| rank(reducer, a, b));
    points.truncate(count);
}

/// By nearest rank.
fn percentile<T>(mut items: Vec<T>, percent: f64, order: impl FnMut(&T, &T) -> Ordering) -> Option<T> {
    let rank = (items.len() as f64 * percent / 100.0 + 0.5).floor() as usize;
    let index = rank.checked_sub(1).filter(|&index| index < items.len())?;
    items.select_nth_unstable_by(index, order);
    Some(items.swap_remove(index))
}

fn median(mut floats: Vec<f64>) -> Option<f64> {
    let (middle, is_odd) = (floats.len().checked_sub(1)? / 2, floats.len() % 2 == 1);
    let (_, low, above) = floats.select_nth_unstable_by(middle, f64::total_cmp);
    if is_odd { Some(*low) } else { above.iter().copied().reduce(f64::min).map(|high| low.midpoint(high)) }
}

/// Ties go as in InfluxDB 1: to `true`, to the least of values that all differ, and otherwise to a greater value unless
/// it first came after the lesser last did.
fn mode(tally: BTreeMap<Value, Seen>) -> Value {
    let most = tally.into_iter().reduce(|most, next| {
        let wins_tie = matches!(next.0, Value::Boolean(_)) || next.1.count > 1 && next.1.first <= most.1.last;
        if next.1.count > most.1.count || next.1.count == most.1.count && wins_tie { next } else { most }
    });
    most.map_or(Value::Null, |(value, _)| value)
}
