//! Merging the owners' partial results, in memory or a few bins at a time.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use windlass_scan::{Frame, Merger, Output, Top};

use super::Fetch;
use crate::bins::FrameBins;
use crate::session::Session;
use crate::{Error, Frames, Result};

/// Groups spill once their query holds its memory over the first, and they take that over the second. A table that
/// grows is briefly there twice, and the result is another copy.
const CROWDED_SHARE: usize = 3;
const LEAST_SPILLED_SHARE: usize = 16;
/// A pass takes about a query's memory over this, which leaves room for the operators above.
const PASS_SHARE: usize = 12;
/// What merging takes for a group, beside its values.
const GROUP_BYTES: usize = 128;

pub(super) enum Merged {
    Whole(Frame),
    /// Each frame has all the series of its groups.
    InPasses(Frames),
}

/// What the maker of some frames says of each one.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Made {
    /// It has a group once at most, as one from an owner does.
    Merged,
    /// It has rows of several such frames, as one from a bin does.
    Strung,
}

fn takes(bytes: usize, groups: usize) -> usize {
    bytes + groups * GROUP_BYTES
}

pub(super) async fn merge_or_spill(frames: Frames, fetch: &Fetch, session: &Session) -> Result<Merged> {
    let (output, memory) = (&fetch.scan.output, session.engine.limits.working_bytes());
    let made = if fetch.shuffled.is_some() { Made::Strung } else { Made::Merged };
    let keys = match output {
        Output::Aggregate { group_by, bucket, .. }
            if group_by.len() > fetch.extra_tags || bucket.is_some() =>
        {
            fetch.extra_tags..group_by.len()
        }
        _ => return merge(frames, made, output).await.map(Merged::Whole),
    };
    let is_full = |merger: &Merger| {
        takes(merger.bytes(), merger.groups()) > memory / LEAST_SPILLED_SHARE
            && session.admitted.memory.used() > memory / CROWDED_SHARE
            && session.can_spill()
    };
    let (so_far, rest) = merge_until(frames, made, output, &is_full).await?;
    let Some(mut rest) = rest else { return Ok(Merged::Whole(so_far)) };
    let mut bins = FrameBins::new(&so_far, keys, 1, session)?;
    bins.push(&{ so_far })?;
    while let Some(frame) = rest.try_next().await? {
        bins.push(&frame)?;
        crate::pool::give_way().await;
    }
    let output = Arc::new(output.clone());
    let passes = stream::iter(bins.passes(memory / PASS_SHARE, takes)?).then(move |frames| {
        let output = output.clone();
        async move { merge(stream::iter(frames).boxed(), Made::Strung, &output).await }
    });
    Ok(Merged::InPasses(passes.boxed()))
}

pub(super) async fn merge(frames: Frames, made: Made, output: &Output) -> Result<Frame> {
    Ok(merge_until(frames, made, output, &|_| false).await?.0)
}

/// Also gives the frames that are left, if it stopped. Most scans have one shard and one frame, which its owner has merged.
async fn merge_until(
    mut frames: Frames,
    made: Made,
    output: &Output,
    is_full: &(dyn Fn(&Merger) -> bool + Sync),
) -> Result<(Frame, Option<Frames>)> {
    let (first, second) = match frames.try_next().await? {
        Some(first) => (Some(first), frames.try_next().await?),
        None => (None, None),
    };
    let mut frames = match (first, second) {
        (Some(only), None) if made == Made::Merged && needs_no_merge(&only, output) => {
            return Ok((only, None));
        }
        (first, None) => stream::iter(first.map(Ok)).left_stream(),
        (first, Some(second)) => stream::iter(first.into_iter().chain([second]).map(Ok).collect::<Vec<_>>())
            .chain(frames)
            .right_stream(),
    };
    let mut merger = Merger::new(output);
    while let Some(frame) = frames.try_next().await? {
        crate::guard::claim(frame.bytes())?;
        merger.push(&frame).map_err(|invalid| Error::Internal(invalid.to_string()))?;
        if is_full(&merger) {
            return Ok((merger.finish(), Some(frames.boxed())));
        }
        crate::pool::give_way().await;
    }
    Ok((merger.finish(), None))
}

/// For a scan's only frame, which is [`Made::Merged`].
pub(super) fn needs_no_merge(only: &Frame, output: &Output) -> bool {
    let is_cut = |top: &Top| only.len() <= top.limit.min(1) as usize;
    only.vectors.iter().map(|vector| vector.kind).eq(output.kinds())
        && if let Output::Top(top) = output { is_cut(top) } else { true }
}
