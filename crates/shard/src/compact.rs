//! The steps of compactions. Which segments to merge is [`plan_compaction`]'s choice.

pub(crate) mod resort;

use std::sync::Arc;
use std::time::Duration;

use windlass_files::Error;
use windlass_segment::{
    Effort, Engine, Keep, Plan, RESORTED_AT_ONCE, RangeReader, SegmentError, SegmentFormat, Summary,
    plan_compaction, plan_compaction_within,
};

pub(crate) use windlass_files::merging::{explain, layers};
pub(crate) use windlass_files::segment_format as format;

use crate::cache::{StoredSegment, warm};
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::{Config, sweep};
use windlass_manifest::{Edit, Part, Rank};

/// A merge would leave a segment of more than this in its format.
const RENEWED_BYTES: u64 = 8 * RESORTED_AT_ONCE;
/// No segment is as short.
const PLACEHOLDER: &[u8] = b"-";

/// The second format is never rewritten for its age alone.
pub(crate) fn is_outdated(segment: &StoredSegment) -> bool {
    segment.part.summary.format == SegmentFormat::FIRST
}

/// Rewrites the newest set of an old format, if there is one, and returns how many bytes it read.
pub(crate) async fn renew_next(owner: &Arc<Owner>, tenure: &Arc<Tenure>) -> Result<Option<u64>, Error> {
    run(owner, tenure, plan_renewal, u64::MAX).await
}

fn plan_renewal(segments: &[Arc<StoredSegment>]) -> Option<Plan> {
    let is_old = |at: &usize| is_outdated(&segments[*at]) && segments[*at].damage().is_none();
    let (anchor, set_of) = ((0..segments.len()).rfind(is_old)?, |at: usize| segments[at].part.summary.id.set);
    let count = (0..=anchor).rev().take_while(|at| is_old(at) && set_of(*at) == set_of(anchor)).count();
    Some(Plan { inputs: (anchor + 1 - count..=anchor).collect(), anchor })
}

/// Rewrites one of the `wanted` segments, if a scan could not hold its index beside those of the others of its time, and
/// returns whether it did. Only indexes of the third format can be read in bands.
pub(crate) async fn renew_crowded(
    owner: &Arc<Owner>,
    tenure: &Arc<Tenure>,
    wanted: impl Fn(&Part) -> bool,
) -> Result<bool, Error> {
    /// What a short series takes in a decoded index.
    const SERIES_BYTES: u64 = 80;
    let (format, room) = (format(&owner.log.current()), 2 * owner.config.index_cache_bytes as u64);
    let plan = |segments: &[Arc<StoredSegment>]| {
        let is_old = |it: &StoredSegment| {
            it.part.summary.format < SegmentFormat::THIRD
                && it.part.volume.is_none()
                && it.damage().is_none()
                && wanted(&it.part)
        };
        let old = Vec::from_iter((0..segments.len()).filter(|&at| is_old(&segments[at])));
        let summary = |at: usize| &segments[at].part.summary;
        let is_crowded = |&at: &usize| {
            let beside = old.iter().map(|&it| summary(it)).filter(|it| it.time.overlaps(summary(at).time));
            summary(at).bytes <= RENEWED_BYTES
                && beside.map(|it| it.series).sum::<u64>() * SERIES_BYTES > room
        };
        let anchor = old.iter().copied().rfind(is_crowded).filter(|_| format == SegmentFormat::THIRD)?;
        Some(Plan { inputs: vec![anchor], anchor })
    };
    Ok(run(owner, tenure, plan, u64::MAX).await?.is_some())
}

pub(crate) fn inputs(segments: &[Arc<StoredSegment>], plan: &Plan) -> Vec<Arc<StoredSegment>> {
    plan.inputs.iter().map(|&index| segments[index].clone()).collect()
}

/// The bytes that a plan reads.
fn cost(segments: &[Arc<StoredSegment>], plan: &Plan) -> u64 {
    plan.inputs.iter().map(|&index| segments[index].part.summary.bytes).sum()
}

/// The rank of what takes the place of a part. It may follow parts of a higher rank than its own, which have moved
/// in front of it on their way into a volume.
pub(crate) fn rank_at(segments: &[Arc<StoredSegment>], position: usize) -> Rank {
    segments[..=position].iter().map(|segment| segment.part.rank).fold(Rank::NONE, Rank::max)
}

/// The runs of segments between `barriers`, each with the position of its first.
pub(crate) fn runs(
    segments: &[Arc<StoredSegment>],
    barriers: impl Fn(&StoredSegment) -> bool,
) -> impl Iterator<Item = (usize, &[Arc<StoredSegment>])> {
    let mut next = 0;
    segments.split(move |segment| barriers(segment)).map(move |run| {
        next += run.len() + 1;
        (next - run.len() - 1, run)
    })
}

/// The runs of a layer within which segments may be merged, each with the position of its first. No merge takes a segment
/// that is missing or damaged, or moves another past it.
fn mergeable(
    layer: &[Arc<StoredSegment>],
    spared: impl Fn(&StoredSegment) -> bool,
) -> impl Iterator<Item = (usize, &[Arc<StoredSegment>])> {
    runs(layer, move |it| it.part.volume.is_some() || it.damage().is_some() || spared(it))
}

/// A large merge runs alone, and may borrow the share of the scans, which are seldom all in use.
pub(crate) fn held_bytes(config: &Config) -> u64 {
    2 * config.working_bytes as u64
}

fn plan(
    segments: &[Arc<StoredSegment>],
    effort: Effort,
    held_bytes: u64,
    spared: impl Fn(&StoredSegment) -> bool,
) -> Option<Plan> {
    layers(segments).find_map(|(positions, layer)| {
        mergeable(&layer, &spared).find_map(|(offset, run)| {
            let Plan { inputs, anchor } = plan_compaction_within(&summaries(run), effort, held_bytes)?;
            Some(Plan {
                inputs: inputs.into_iter().map(|index| positions[offset + index]).collect(),
                anchor: positions[offset + anchor],
            })
        })
    })
}

fn summaries(segments: &[Arc<StoredSegment>]) -> Vec<&Summary> {
    segments.iter().map(|segment| &segment.part.summary).collect()
}

/// The bytes of all the routine merges that are due. The next one alone is bounded, so it would stop growing
/// however far compaction fell behind.
pub(crate) fn backlog(segments: &[Arc<StoredSegment>]) -> u64 {
    let mut bytes = 0;
    let layers: Vec<_> = layers(segments).map(|(_, layer)| layer).collect();
    for mut left in layers.iter().flat_map(|layer| mergeable(layer, |_| false)).map(|(_, run)| summaries(run))
    {
        while let Some(due) = plan_compaction(&left, Effort::Routine) {
            bytes += due.inputs.iter().rev().map(|&index| left.remove(index).bytes).sum::<u64>();
        }
    }
    bytes
}

/// Runs the next merge, if there is one within `allowance` bytes, and returns how many it read. One that would sort much anew
/// waits for [`resort`].
pub(crate) async fn merge_next(
    owner: &Arc<Owner>,
    tenure: &Arc<Tenure>,
    effort: Effort,
    allowance: u64,
) -> Result<Option<u64>, Error> {
    let (held_bytes, renews, order) =
        (held_bytes(&owner.config), effort == Effort::Full, tenure.shard.order.id());
    let plan = |segments: &[_]| {
        let merge = match plan(segments, effort, held_bytes, |_| false) {
            Some(dear) if resort::is_dear(segments, &dear, order) => {
                plan(segments, effort, held_bytes, |it| resort::is_unsorted(it, order))
            }
            cheap => cheap,
        };
        merge.or_else(|| plan_renewal(segments).filter(|_| renews))
    };
    run(owner, tenure, plan, allowance).await
}

async fn run(
    owner: &Arc<Owner>,
    tenure: &Arc<Tenure>,
    plan: impl Fn(&[Arc<StoredSegment>]) -> Option<Plan>,
    allowance: u64,
) -> Result<Option<u64>, Error> {
    if tenure.has_ended() || plan(&tenure.segments()).is_none() {
        return Ok(None);
    }
    let turn = owner.upkeep.budget.turns.wait().await;
    // More may have been flushed during the wait, and one larger merge is cheaper than two.
    let segments = tenure.segments();
    let Some(plan) = plan(&segments).filter(|plan| cost(&segments, plan) <= allowance) else {
        return Ok(None);
    };
    let (read, inputs, rank) =
        (cost(&segments, &plan), inputs(&segments, &plan), rank_at(&segments, plan.anchor));
    drop(segments);
    let merged = merge(owner, tenure, &inputs, rank, 0).await;
    drop(turn);
    match merged {
        Ok(outputs) => replace(owner, tenure, &plan, inputs, outputs).await,
        Err(Error::Damage(_)) => {}
        Err(error) => return Err(error),
    }
    Ok(Some(read))
}

/// So many bytes of its outputs may go into a full store's `reserve`.
pub(crate) async fn merge(
    owner: &Owner,
    tenure: &Tenure,
    inputs: &[Arc<StoredSegment>],
    rank: Rank,
    reserve: u64,
) -> Result<Vec<Part>, Error> {
    let _memory = owner.upkeep.budget.turns.reserve(inputs, format(&owner.log.current())).await;
    let (engine, keep) = tenure.rewriter(owner);
    merge_by(owner, tenure, (&engine, keep), inputs, rank, reserve).await
}

/// The caller has reserved the memory.
pub(crate) async fn merge_by(
    owner: &Owner,
    tenure: &Tenure,
    (engine, keep): (&Engine, Keep),
    inputs: &[Arc<StoredSegment>],
    rank: Rank,
    mut reserve: u64,
) -> Result<Vec<Part>, Error> {
    let mut compaction = engine.compact(inputs.iter().map(StoredSegment::for_engine).collect(), keep);
    let mut outputs = Vec::new();
    let error = loop {
        match compaction.next().await {
            Ok(Some(built)) => {
                owner.metrics.compacted_bytes.inc_by(built.summary.bytes);
                if let Some(left) = reserve.checked_sub(built.summary.bytes) {
                    reserve = left;
                    hold_key(
                        owner,
                        tenure,
                        Part::new(tenure.shard.id, tenure.shard.epoch, rank, built.summary.clone()),
                    )
                    .await;
                }
                match tenure.store_if_room(owner, built, rank).await {
                    Ok(part) => outputs.push(part),
                    Err(error) => break error,
                }
            }
            Ok(None) => {
                // The planner finds a set only if its segments are listed together.
                outputs.sort_by_key(|part| part.summary.id);
                return Ok(outputs);
            }
            Err(error) => {
                if matches!(error, SegmentError::Damaged(_) | SegmentError::Refused(_)) {
                    inputs.iter().for_each(|input| input.suspect());
                }
                break explain(inputs, error).await;
            }
        }
    };
    sweep::discard(owner, tenure.shard.database, &outputs);
    Err(error)
}

/// The bundled store gives its reserve to a put that replaces a tiny object. No manifest lists that, so it is a stray if it stays.
async fn hold_key(owner: &Owner, tenure: &Tenure, part: Part) {
    // It would hide a segment in the segment store.
    if !owner.bucket.segments().has_store() {
        let (hasty, key) =
            (owner.bucket.with_patience(Duration::ZERO), part.file().key(tenure.shard.database));
        _ = hasty.create(&key, PLACEHOLDER.into()).await;
    }
}

/// Lists `outputs` in place of a plan's `inputs`, which are then deleted.
pub(crate) async fn replace(
    owner: &Arc<Owner>,
    tenure: &Arc<Tenure>,
    plan: &Plan,
    inputs: Vec<Arc<StoredSegment>>,
    outputs: Vec<Part>,
) {
    let anchor = plan.inputs.binary_search(&plan.anchor).expect("a plan's anchor is one of its inputs");
    let edit = Edit::Replace { inputs: inputs.iter().map(|it| it.part.clone()).collect(), anchor, outputs };
    tenure.unswept.expect(&tenure.shard, &inputs);
    if tenure.commit(owner, edit, |_| {}).await == Ok(true) {
        warm::replaced(owner, tenure, &inputs);
        // A shared segment gets no marker here.
        if inputs.iter().any(|input| !input.part.loans.is_empty()) {
            _ = tenure.keep_version(owner).await;
        }
        owner.env.spawn(sweep::after_compaction(
            owner.clone(),
            tenure.shard.clone(),
            tenure.unswept.clone(),
            inputs,
        ));
    }
}
