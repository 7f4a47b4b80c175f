//! Sharing a long scan among nodes.
//!
//! Segments never change, so any node can read them. The owner flushes, which leaves all that the scan
//! must see in segments, cuts the time range into parts of like size, and hands all but one to other
//! nodes. Parts share no point, so their frames are partial results like any others.
//!
//! A helper's cache is cold, so sharing costs more in all than scanning alone, and a scan's cost is hard to
//! guess. So every scan starts alone, and only one that has proved long starts again shared.
//!
//! From the level of followers on, only [`cuts`] is used: the asker gives the parts to followers, and nothing is flushed.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use windlass_catalog::{Member, MemberState};
use windlass_gather::message::{CursorId, Help, Reply};
use windlass_scan::{Frame, Output, TimeRange};
use windlass_segment::Summary;

use super::run::{Run, Running};
use crate::owner::Owner;
use windlass_manifest::Part;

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

/// The nodes that would help with a scan.
pub(super) fn helpers(owner: &Owner, run: &Run) -> Vec<Arc<Member>> {
    if !is_divisible(owner, run) {
        return Vec::new();
    }
    let catalog = owner.log.current();
    let mut members: Vec<_> = catalog.members().filter(|m| m.state == MemberState::Active).cloned().collect();
    members.retain(|member| member.incarnation != owner.me);
    // The same table gets the same helpers, whose caches may still have it.
    members.sort_by_key(|m| xxhash_rust::xxh3::xxh3_64_with_seed(m.name.as_bytes(), run.scan.table.into()));
    members.truncate(MAX_PARTS - 1);
    members
}

/// Runs a scan that has no memtables. The owner does the newest part, and any that a helper declines.
pub(super) fn frames<'a>(
    owner: &'a Owner,
    run: &Run,
    helpers: Vec<Arc<Member>>,
) -> BoxStream<'a, Result<Frame, Reply>> {
    assert!(run.memtables.is_empty(), "a helper cannot see a memtable");
    owner.metrics.shared_scans.inc();
    let summaries: Vec<_> = run.segments.iter().map(|segment| &segment.part.summary).collect();
    let times = cut(&summaries, run.scan.time, helpers.len() + 1);
    let workers = std::iter::once(None).chain(helpers.into_iter().map(Some));
    let parts =
        times.into_iter().rev().zip(workers).map(|(time, helper)| {
            stream::once(part(owner, run.clone().within(time), helper)).flatten().boxed()
        });
    stream::select_all(parts).boxed()
}

async fn part(
    owner: &Owner,
    run: Run,
    helper: Option<Arc<Member>>,
) -> BoxStream<'static, Result<Frame, Reply>> {
    if let Some(helper) = helper {
        let help = Help {
            cursor: CursorId(owner.env.random()),
            asker: owner.me,
            sequence: run.catalog.sequence(),
            database: run.database,
            by: run.places.by(),
            run: run.places.run(run.places.by()),
            segments: Part::encode_all(run.segments.iter().map(|segment| &segment.part)),
            scan: run.scan.clone(),
        };
        if let Some(frames) = owner.reader.delegate(&helper, help).await {
            return frames.map_err(|error| Reply::Retry(error.to_string())).boxed();
        }
    }
    // While the reader pauses, a part may be in the middle of a frame.
    let env = owner.env.clone();
    let next = move |mut running: Running| {
        env.drive(async move { Ok(running.next().await?.map(|frame| (frame, running))) })
    };
    stream::try_unfold(run.start(owner), next).boxed()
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
