//! Functions of the points of one series, which come in the order of the result.

use windlass_scan::TimeRange;
use windlass_sql::Result;

use super::reduce::Point;
use crate::invalid;
use crate::plan::Transform;
use crate::syntax::Fill;
use crate::time::Buckets;
use crate::value::{Operator, Value};

/// Most buckets of one series, empty ones included.
const MAX_BUCKETS: usize = 5_000_000;

/// How to give every bucket of a range a point.
pub(super) struct Filler<'a> {
    pub buckets: Buckets,
    pub range: TimeRange,
    pub descending: bool,
    pub fill: &'a Fill,
    /// What an empty bucket holds, unless its neighbours decide.
    pub stand_in: Value,
    /// No more than this many are needed.
    pub limit: usize,
}

impl Filler<'_> {
    /// A range without a start begins with the series' first point.
    pub fn fill(&self, points: Vec<Point>) -> Result<Vec<Point>> {
        let Some(earliest) = (if self.descending { points.last() } else { points.first() }) else {
            return Ok(points);
        };
        let first =
            if self.range.min == i64::MIN { earliest.time } else { self.buckets.start(self.range.min) };
        let span = TimeRange { min: first, max: self.buckets.start(self.range.max) };
        let count = (span.max.abs_diff(span.min) / self.buckets.width as u64).min(self.limit as u64) as usize;
        if count > MAX_BUCKETS {
            let advice = "widen them, narrow the time range or use fill(none)";
            return Err(invalid(format!("a series would have over {MAX_BUCKETS} buckets: {advice}")));
        }
        windlass_quota::claim(count * size_of::<Point>())?;
        let step =
            |&time: &i64| if self.descending { self.buckets.previous(time) } else { self.buckets.next(time) };
        let starts = std::iter::successors(Some(if self.descending { span.max } else { span.min }), step);
        let (mut points, mut filled) =
            (points.into_iter().peekable(), Vec::<Point>::with_capacity(count + 1));
        let mut previous = None;
        for start in starts.take_while(|&start| span.contains(start)).take(self.limit) {
            let is_due =
                |point: &Point| if self.descending { point.time >= start } else { point.time <= start };
            while let Some(point) = points.next_if(is_due) {
                previous = Some(filled.len());
                filled.push(point);
            }
            if filled.last().is_none_or(|last| last.time != start) {
                let value = match (self.fill, previous.map(|index| &filled[index]), points.peek()) {
                    (Fill::Previous, Some(previous), _) => previous.value.clone(),
                    (Fill::Linear, Some(previous), Some(next)) => self.between(previous, next, start)?,
                    _ => self.stand_in.clone(),
                };
                filled.push(Point::new(start, value));
            }
        }
        // A subquery dates the bucket that the range cuts before that range, so newest first it comes last.
        filled.extend(points);
        Ok(filled)
    }

    /// Buckets count as equally long, and integers stay integers.
    fn between(&self, previous: &Point, next: &Point, time: i64) -> Result<Value> {
        let (Some(from), Some(to), Some(kind)) =
            (previous.value.float(), next.value.float(), previous.value.kind())
        else {
            return Ok(Value::Null);
        };
        let steps = |to: i64| (to.abs_diff(previous.time) as f64 / self.buckets.width as f64).round();
        Value::Float((to - from) / steps(next.time) * steps(time) + from).cast(kind)
    }
}

/// The area under a series in each bucket, or in all, by the trapezium rule. The points must be in ascending order.
///
/// As in InfluxDB 1, a line that crosses empty buckets counts towards the bucket in which it ends.
pub(super) fn integral(points: &[Point], unit: i64, buckets: Option<Buckets>, undated: i64) -> Vec<Point> {
    let mut points = points.iter().filter_map(|point| Some((point.time, point.value.float()?)));
    let Some(mut previous) = points.next() else { return Vec::new() };
    let bucket_of = |time| {
        buckets.map_or((undated, None), |buckets| (buckets.start(time), buckets.next(buckets.start(time))))
    };
    let area =
        |(from, a): (i64, f64), (to, b): (i64, f64)| 0.5 * (a + b) * (to.abs_diff(from) as f64 / unit as f64);
    let (mut areas, (mut start, mut end), mut sum) = (Vec::new(), bucket_of(previous.0), 0.0);
    for point in points {
        if let Some(edge) = end.filter(|&edge| point.0 >= edge) {
            let slope = (point.1 - previous.1) / point.0.abs_diff(previous.0) as f64;
            let crossing = (edge, slope * edge.abs_diff(previous.0) as f64 + previous.1);
            areas.push(Point::new(start, Value::Float(sum + area(previous, crossing))));
            ((start, end), sum, previous) = (bucket_of(point.0), 0.0, crossing);
        }
        sum += area(previous, point);
        previous = point;
    }
    if previous.0 != start {
        areas.push(Point::new(start, Value::Float(sum)));
    }
    areas
}

/// Nulls are stepped over.
pub(super) fn apply(transform: Transform, mut points: Vec<Point>) -> Result<Vec<Point>> {
    points.retain(|point| !point.value.is_null());
    if let Transform::Derivative { .. } | Transform::Difference { .. } = transform {
        // Of several series that were not told apart, the first has the say.
        points.dedup_by_key(|point| point.time);
    }
    windlass_quota::claim(points.len() * size_of::<Point>())?;
    let mut out = Vec::with_capacity(points.len());
    match transform {
        Transform::CumulativeSum => {
            let mut sum = Value::Integer(0);
            for point in points {
                sum = Operator::Add.apply(&sum, &point.value)?;
                out.push(Point::new(point.time, sum.clone()));
            }
        }
        Transform::MovingAverage(count) => {
            let floats: Vec<_> = points.iter().map(|point| point.value.float().unwrap_or(f64::NAN)).collect();
            let means = window_sums(&floats, count).into_iter().map(|sum| Value::Float(sum / count as f64));
            out.extend(
                points.iter().skip(count - 1).zip(means).map(|(point, mean)| Point::new(point.time, mean)),
            );
        }
        _ => {
            for (before, point) in points.iter().zip(points.iter().skip(1)) {
                out.extend(change(transform, before, point)?.map(|value| Point::new(point.time, value)));
            }
        }
    }
    Ok(out)
}

fn change(transform: Transform, before: &Point, point: &Point) -> Result<Option<Value>> {
    let elapsed = i128::from(point.time) - i128::from(before.time);
    let (non_negative, unit) = match transform {
        Transform::Elapsed { unit } => return Value::from_whole(elapsed / i128::from(unit)).map(Some),
        Transform::Derivative { unit, non_negative } => (non_negative, Some(unit)),
        other => (other == Transform::Difference { non_negative: true }, None),
    };
    if non_negative && point.value < before.value {
        return Ok(None);
    }
    let difference = Operator::Subtract.apply(&point.value, &before.value)?;
    Ok(match unit {
        Some(unit) => {
            difference.float().map(|float| Value::Float(float / (elapsed.abs() as f64 / unit as f64)))
        }
        None => Some(difference),
    })
}

/// The sum of each run of `count` values. Nothing is ever subtracted, so one huge value spoils only its own windows:
/// each window is the tail of one block of `count` and the head of the next.
fn window_sums(values: &[f64], count: usize) -> Vec<f64> {
    let mut tails = values.to_vec();
    for block in tails.chunks_mut(count) {
        (1..block.len()).rev().for_each(|index| block[index - 1] += block[index]);
    }
    let mut head = 0.0;
    let sums = (0..(values.len() + 1).saturating_sub(count)).map(|start| {
        head = if start % count == 0 { 0.0 } else { head + values[start + count - 1] };
        tails[start] + head
    });
    sums.collect()
}

#[test]
fn one_huge_reading_spoils_only_its_own_windows() {
    assert_eq!(window_sums(&[1.0, 1e300, 2.0, 3.0, 4.0, 5.0, 6.0], 3), [1e300, 1e300, 9.0, 12.0, 15.0]);
    assert!(window_sums(&[1.0], 2).is_empty());
}
