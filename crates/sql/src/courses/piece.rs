//! Putting points in order. The arithmetic on them is that of [`windlass_scan::Piece`], which owners share.

pub(crate) use windlass_scan::{Measure, Piece, Point, Rule, seconds};

/// Puts `points` in order of time. It is an error if two have the same.
pub(crate) fn sort(points: &mut [Point], function: &str) -> crate::Result<()> {
    crate::guard::check()?;
    points.sort_by_key(|point| point.0);
    let are_apart = points.is_sorted_by(|earlier, later| earlier.0 < later.0);
    are_apart.then_some(()).ok_or_else(|| crate::overlapping_series(function))
}

/// Keeps only those of `points` that have the last time, or else the first.
pub(super) fn keep_end(points: &mut Vec<Point>, last: bool) {
    let times = points.iter().map(|point| point.0);
    let end = if last { times.max() } else { times.min() };
    points.retain(|point| Some(point.0) == end);
}

/// The last of `points`, or else the first. It is an error if two have that time.
pub(crate) fn end_of(mut points: Vec<Point>, last: bool) -> crate::Result<Option<Point>> {
    keep_end(&mut points, last);
    sort(&mut points, "each of increase, integral, time_weighted_avg and duration_in")?;
    Ok(points.pop())
}
