//! Cutting a long scan into parts of like size, which its asker gives to followers.
//!
//! Parts share no point, so their frames are partial results like any others. A follower's cache may be cold, and a scan's
//! cost is hard to guess. So every scan starts alone, and is handed back only if its pace shows that it will be long.

use std::sync::OnceLock;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::ColumnKind;
use windlass_gather::named_values;
use windlass_scan::{Output, TimeRange};
use windlass_segment::{Progress, Summary};

use super::burden::Burden;
use super::run::Run;
use crate::owner::Owner;

/// A scan's pace is taken this often, and counts once so many of its slices have run.
const LOOK_EVERY: Duration = Duration::from_millis(20);
const FEWEST_SLICES: usize = 4;
/// Sharing must save at least this. A follower has to open the shard, and may have to fetch its pages.
const LEAST_SAVED: Duration = Duration::from_millis(250);
const MAX_PARTS: usize = 16;

/// Returns, with the [`cuts`], once a scan is better done in up to `parts` parts. That may be never. `pace` is set once
/// the scan is planned.
pub(super) async fn when_worth_it(
    owner: &Owner,
    run: &Run,
    parts: usize,
    (pace, burden): (&OnceLock<(Instant, Progress)>, &Burden),
) -> Vec<i64> {
    if parts < 2 || !is_divisible(run) {
        return std::future::pending().await;
    }
    let (parts, stalls_after) = (parts.min(MAX_PARTS), owner.config.scan_stalls_after);
    let began = Instant::now();
    loop {
        let (taken, useful) = (began.elapsed(), pace.get().map_or(1, |it| parts.min(it.1.ranges())));
        let saves = pace.get().map(|(since, progress)| saved(since.elapsed(), progress.slices(), useful));
        let parts = if taken >= stalls_after && has_stalled_for_its_size(owner, run) {
            parts
        } else if saves >= Some(LEAST_SAVED) && burden.is_worth_sharing() {
            // Each follower applies all the shard's writes, so those go first.
            useful
        } else {
            1
        };
        match cuts(run, parts) {
            cuts if cuts.is_empty() => sleep(LOOK_EVERY.max(taken / 4)).await,
            cuts => return cuts,
        }
    }
}

/// How much sooner a scan ends if it begins again in `parts`, given the time that it has `taken` so far.
fn saved(taken: Duration, (done, left): (usize, usize), parts: usize) -> Duration {
    if done < FEWEST_SLICES || parts < 2 {
        return Duration::ZERO;
    }
    let alone = taken.mul_f64(left as f64 / done as f64);
    alone.saturating_sub((taken + alone) / parts as u32)
}

/// Those for a scan that is handed back as heavy, before its pace is known.
pub(super) fn cuts_of_heavy(owner: &Owner, run: &Run, parts: usize) -> Vec<i64> {
    cuts(run, if is_divisible(run) && is_huge(owner, run) { parts.min(MAX_PARTS) } else { 1 })
}

/// Rows are as slow to receive as to read, so more readers would not help. Nor can a rollup be cut at any time, once its
/// raw rows are gone.
fn is_divisible(run: &Run) -> bool {
    !matches!(run.scan.output, Output::Rows(_)) && run.scan.rollup.is_none()
}

/// A scan that names its series reads little of its segments. If it is slow to begin, it waits for the store or for its
/// owner, and followers would add to that: each would take all the shard's writes.
fn has_stalled_for_its_size(owner: &Owner, run: &Run) -> bool {
    let (filters, mut names_series) = (&run.scan.filters, false);
    for filter in filters {
        filter.for_each_column(&mut |it| {
            names_series |= it.kind == ColumnKind::Tag && named_values(filters, it.id).is_some();
        });
    }
    if names_series { owner.config.shared_scan_points == 0 } else { is_huge(owner, run) }
}

fn is_huge(owner: &Owner, run: &Run) -> bool {
    run.segments.iter().map(|segment| segment.part.summary.points).sum::<u64>()
        >= owner.config.shared_scan_points
}

/// The times at which to begin all but the first of up to `parts` parts.
fn cuts(run: &Run, parts: usize) -> Vec<i64> {
    let summaries: Vec<_> = run.segments.iter().map(|segment| &segment.part.summary).collect();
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

#[test]
fn a_scan_is_shared_only_while_most_of_a_long_one_is_left() {
    let saved = |taken, slices, parts| saved(Duration::from_millis(taken), slices, parts).as_millis();
    assert_eq!(saved(20, (10, 890), 6), 1480);
    assert_eq!(saved(20, (3, 897), 6), 0, "too few slices to go by");
    assert_eq!(saved(1600, (800, 100), 6), 0, "nearly done");
    assert_eq!(saved(20, (10, 890), 1), 0);
}
