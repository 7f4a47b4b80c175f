//! Cutting a long scan into parts of like size, which its asker gives to followers.
//!
//! Parts share no point, so their frames are partial results like any others. A follower's cache may be cold, and a scan's
//! cost is hard to guess. So every scan starts alone, and only one that has proved long is handed back.

use std::time::Duration;

use windlass_scan::{Output, TimeRange};
use windlass_segment::Summary;

use super::run::Run;
use crate::owner::Owner;

/// How long a scan runs alone first.
pub(super) const ALONE_FOR: Duration = Duration::from_millis(500);
const MAX_PARTS: usize = 16;

/// Whether a scan is of a kind and size to share.
fn is_divisible(owner: &Owner, run: &Run) -> bool {
    let points: u64 = run.segments.iter().map(|segment| segment.part.summary.points).sum();
    // Rows are as slow to receive as to read, so more readers would not help.
    // Nor can a rollup be cut at any time, once its raw rows are gone.
    !matches!(run.scan.output, Output::Rows(_))
        && run.scan.rollup.is_none()
        && points >= owner.config.shared_scan_points
}

/// The times at which to begin all but the first of up to `parts` parts.
pub(super) fn cuts(owner: &Owner, run: &Run, parts: usize) -> Vec<i64> {
    let summaries: Vec<_> = run.segments.iter().map(|segment| &segment.part.summary).collect();
    let parts = if is_divisible(owner, run) { parts.min(MAX_PARTS) } else { 1 };
    cut(&summaries, run.scan.time, parts).iter().skip(1).map(|part| part.min).collect()
}

/// Up to `parts` ranges, oldest first, that cover `time` exactly and hold about equally many points.
fn cut(segments: &[&Summary], time: TimeRange, parts: usize) -> Vec<TimeRange> {
    let points_until = |until: i64| -> f64 {
        let share = |TimeRange { min, max }| {
            ((i128::from(until) - i128::from(min) + 1) as f64 / (max.abs_diff(min) as f64 + 1.0))
                .clamp(0.0, 1.0)
        };
        segments.iter().map(|summary| summary.points as f64 * share(summary.bulk)).sum()
    };
    let (before, all) = (points_until(time.min), points_until(time.max));
    let (mut ranges, mut rest) = (Vec::new(), time);
    for part in 1..parts {
        let wanted = before + (all - before) * part as f64 / parts as f64;
        let (mut low, mut high) = (rest.min, rest.max);
        while low < high {
            let middle = low.saturating_add_unsigned(high.abs_diff(low) / 2);
            if points_until(middle) < wanted { low = middle + 1 } else { high = middle }
        }
        if low < rest.max {
            ranges.push(TimeRange { min: rest.min, max: low });
            rest.min = low + 1;
        }
    }
    ranges.push(rest);
    ranges
}
