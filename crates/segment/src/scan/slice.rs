//! Dividing a scan into jobs of bounded cost.
//!
//! A slice is a run of series and a range of time, across all sources. Two writes of one
//! point agree on both, so they always meet in one slice, and slices can run in any order.

use std::ops::Range;

use windlass_scan::TimeRange;

use super::cost::Costs;
use super::source::Source;
use crate::order::{Order, Rank};

/// Each source reports its cost this many times for each slice's worth of it.
const MARKS_PER_SLICE: usize = 16;
/// No slice is made smaller than the limit over this for the sake of an idle thread.
const SMALLEST_SHARE: usize = 4;

/// One job.
#[derive(Clone)]
pub struct Slice {
    /// For each source that takes part, in write order: its position, and those of its series.
    pub parts: Vec<(usize, Range<usize>)>,
    pub order: Order,
    pub time: TimeRange,
    pub cost: usize,
}

/// Slices of up to about `limit` that cover `sources` in `time`. They are made smaller if that gives each of
/// `threads` one.
pub fn cut(
    (sources, order): (&[Source], Order),
    time: TimeRange,
    costs: Costs<'_>,
    limit: usize,
    threads: usize,
) -> Vec<Slice> {
    let mut marks = marks(sources, order, time, costs, limit);
    let total: usize = marks.iter().map(|mark| mark.1).sum();
    // Even slices finish together.
    let count = if total > limit {
        total.div_ceil(limit).max(threads.min(total * SMALLEST_SHARE / limit))
    } else {
        1
    };
    let share = total.div_ceil(count);
    if count > 1 {
        marks.sort_by_key(|mark| mark.0);
    }
    let (mut slices, mut starts, mut cost) = (Vec::new(), vec![0; sources.len()], 0);
    // Counted from the first slice, so that each one's excess does not add up to a missing last one.
    let mut covered = 0;
    for (index, &(key, mark_cost)) in marks.iter().enumerate() {
        cost += mark_cost;
        let next = marks.get(index + 1);
        if next.is_some_and(|next| count == 1 || covered % share + cost < share || next.0 == key) {
            continue;
        }
        covered += cost;
        let parts = sources.iter().zip(&mut starts).enumerate().map(|(position, (source, start))| {
            let end = if next.is_some() {
                source.first_past(*start, order, |rank| rank <= key)
            } else {
                source.len()
            };
            (position, std::mem::replace(start, end)..end)
        });
        let slice = Slice {
            parts: parts.filter(|part| !part.1.is_empty()).collect(),
            order,
            time,
            cost: std::mem::take(&mut cost),
        };
        if slice.cost > 2 * limit {
            cut_by_time(sources, &slice, costs, limit, &mut slices);
        } else {
            slices.push(slice);
        }
    }
    slices
}

/// Series, each with the cost in its source of the series since the mark before.
fn marks<'a>(
    sources: &'a [Source],
    order: Order,
    time: TimeRange,
    costs: Costs<'_>,
    limit: usize,
) -> Vec<(Rank<'a>, usize)> {
    let (mut marks, step) = (Vec::new(), limit / MARKS_PER_SLICE / sources.len().max(1));
    for source in sources {
        let mut cost = 0;
        for position in 0..source.len() {
            cost += costs.total(source, position, time);
            if cost > step || position + 1 == source.len() {
                marks.push((source.rank(position, order), std::mem::take(&mut cost)));
            }
        }
    }
    marks
}

/// For a series whose history is too long for one job.
fn cut_by_time(sources: &[Source], slice: &Slice, costs: Costs<'_>, limit: usize, out: &mut Vec<Slice>) {
    let mut marks = Vec::new();
    for (source, positions) in slice.parts.iter().cloned() {
        for position in positions {
            costs.by_time(&sources[source], position, slice.time, |time, cost| {
                marks.push((costs.query.seam_before(time), cost))
            });
        }
    }
    marks.sort_unstable();
    let (mut min, mut cost) = (slice.time.min, 0);
    for (time, mark_cost) in marks {
        if cost >= limit && time > min {
            out.push(Slice { time: TimeRange { min, max: time - 1 }, cost, ..slice.clone() });
            (min, cost) = (time, 0);
        }
        cost += mark_cost;
    }
    out.push(Slice { time: TimeRange { min, max: slice.time.max }, cost, ..slice.clone() });
}
