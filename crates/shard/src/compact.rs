//! Running compactions. Which segments to merge is [`plan_compaction`]'s choice.

pub(crate) mod revert;
pub(crate) mod spare;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use windlass_base::Level;
use windlass_files::Error;
use windlass_segment::{
    Effort, Engine, Keep, Plan, RangeReader, SegmentError, SegmentFormat, Summary, plan_compaction,
    plan_compaction_within,
};

use self::spare::Spared;
pub(crate) use windlass_files::merging::{explain, layers};
pub(crate) use windlass_files::segment_format as format;

use crate::cache::{StoredSegment, warm};
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::view::Phase;
use crate::{sweep, volume};
use windlass_manifest::{Edit, Part, Rank};

/// A shard that has not flushed for this many flush intervals is idle.
const IDLE_INTERVALS: u32 = 10;
/// An idle shard is compacted in full only as far as that rewrites this many bytes for each one flushed.
/// Otherwise a line an hour would have it rewrite its history every hour.
const IDLE_AMPLIFICATION: u64 = 8;
/// What an idle shard may rewrite in any case.
const IDLE_MIN_BYTES: u64 = 4 << 20;
/// About how long a shard that has come home leaves its node to the rest of the takeover.
const AFTER_TAKEOVER: Duration = Duration::from_secs(2);
/// A shard that was flushed for a move has left by then, and the move would have cut its merge short.
const MOVE_TIME: Duration = Duration::from_secs(5);
/// Rewriting segments of an old format rests so many times as long as it works.
const RENEWAL_REST: u32 = 4;
/// How long a failed compaction rests.
pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(10);

/// Compacts a serving tenure after each flush, and harder when flushes stop.
pub(crate) async fn run(owner: Arc<Owner>, tenure: Arc<Tenure>) {
    let compact = async |effort, allowance| loop {
        match Box::pin(compact(&owner, &tenure, effort, allowance)).await {
            Ok(rewritten) => return rewritten,
            Err(error) => {
                tracing::warn!(shard = %tenure.shard.id, %error, "a compaction will be tried again")
            }
        }
        sleep(owner.env.jitter(RETRY_AFTER)).await;
    };
    let mut flushes = tenure.flushed.subscribe();
    // A shard that has only been lent, while its own node restarts, is gone again within the interval.
    let (catalog, interval) = (owner.log.current(), owner.config.flush_interval);
    let is_home = catalog.member(owner.me).is_some_and(|me| me.name == tenure.shard.home);
    drop(catalog);
    let wait = if is_home { owner.env.jitter(AFTER_TAKEOVER).min(interval) } else { interval };
    let _ = timeout(wait, flushes.changed()).await;
    let mut spent = 0;
    loop {
        if tenure.leaving.swap(false, Relaxed) {
            sleep(MOVE_TIME).await;
        }
        compact(Effort::Routine, u64::MAX).await;
        if timeout(owner.config.flush_interval * IDLE_INTERVALS, flushes.changed()).await.is_err() {
            let earned = *tenure.flushed.borrow() * IDLE_AMPLIFICATION;
            spent = earned.min(spent + compact(Effort::Full, IDLE_MIN_BYTES + earned - spent).await);
            let _ = flushes.changed().await;
        }
    }
}

/// The second format is never rewritten for its age alone.
pub(crate) fn is_outdated(segment: &StoredSegment) -> bool {
    segment.part.summary.format == SegmentFormat::FIRST
}

/// Rewrites the segments of an old format that no merge takes, a set at a time and the newest first.
pub(crate) async fn renew(owner: Arc<Owner>, tenure: Arc<Tenure>) {
    // By then routine merges have taken the small ones.
    sleep(owner.env.jitter(owner.config.flush_interval * IDLE_INTERVALS)).await;
    let has_work = || tenure.segments().iter().any(|segment| is_outdated(segment));
    if !has_work() {
        return;
    }
    while has_work() {
        let (alone, began) = (tenure.compacting.lock().await, Instant::now());
        let rest = match Box::pin(merge_next(&owner, &tenure, plan_renewal, u64::MAX)).await {
            Ok(Some(_)) => began.elapsed() * RENEWAL_REST,
            Ok(None) | Err(_) => owner.env.jitter(RETRY_AFTER),
        };
        drop(alone);
        sleep(rest).await;
    }
    // An idle shard has no other reason to put them in volumes.
    tenure.flushed.send_modify(|_| {});
}

fn plan_renewal(segments: &[Arc<StoredSegment>]) -> Option<Plan> {
    let is_old = |at: &usize| is_outdated(&segments[*at]) && segments[*at].damage().is_none();
    let (anchor, set_of) = ((0..segments.len()).rfind(is_old)?, |at: usize| segments[at].part.summary.id.set);
    let count = (0..=anchor).rev().take_while(|at| is_old(at) && set_of(*at) == set_of(anchor)).count();
    Some(Plan { inputs: (anchor + 1 - count..=anchor).collect(), anchor })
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

/// What a shard's merges and volumes leave out, beside what its segments themselves say.
#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    spared: Spared,
    ceiling: Level,
}

impl Bounds {
    pub fn of(owner: &Owner, tenure: &Tenure) -> Self {
        Self { spared: Spared::of(owner, tenure), ceiling: revert::ceiling(&owner.log.current()) }
    }

    /// No merge or volume takes a segment that is missing or damaged, is left to [`revert`] or is left alone. None moves
    /// another past it either.
    pub fn is_barrier(self, segment: &StoredSegment) -> bool {
        segment.damage().is_some()
            || segment.part.level() > self.ceiling
            || self.spared.leaves_alone(&segment.part)
    }

    /// The runs of a layer within which segments may be merged, each with the position of its first.
    fn runs(self, layer: &[Arc<StoredSegment>]) -> impl Iterator<Item = (usize, &[Arc<StoredSegment>])> {
        let is_old = move |segment: &StoredSegment| self.spared.keeps_format(&segment.part);
        runs(layer, move |it| it.part.volume.is_some() || self.is_barrier(it)).flat_map(
            move |(mut next, run)| {
                run.chunk_by(move |a, b| is_old(a) == is_old(b)).map(move |alike| {
                    next += alike.len();
                    (next - alike.len(), alike)
                })
            },
        )
    }
}

fn plan(segments: &[Arc<StoredSegment>], bounds: Bounds, effort: Effort, held_bytes: u64) -> Option<Plan> {
    layers(segments).find_map(|(positions, layer)| {
        bounds.runs(&layer).find_map(|(offset, run)| {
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
pub(crate) fn backlog(segments: &[Arc<StoredSegment>], bounds: Bounds) -> u64 {
    let mut bytes = 0;
    let layers: Vec<_> = layers(segments).map(|(_, layer)| layer).collect();
    for mut left in layers.iter().flat_map(|layer| bounds.runs(layer)).map(|(_, run)| summaries(run)) {
        while let Some(due) = plan_compaction(&left, Effort::Routine) {
            bytes += due.inputs.iter().rev().map(|&index| left.remove(index).bytes).sum::<u64>();
        }
    }
    bytes
}

/// Merges until there is no more to do within `allowance` bytes, and returns how many it read. Only the
/// tenure's end may cut this short.
pub(crate) async fn compact(
    owner: &Arc<Owner>,
    tenure: &Arc<Tenure>,
    effort: Effort,
    allowance: u64,
) -> Result<u64, Error> {
    let _alone = tenure.compacting.lock().await;
    let rewritten = merge_all_due(owner, tenure, effort, allowance).await?;
    loop {
        match volume::bind(owner, tenure, usize::MAX).await {
            Ok(Some(_)) | Err(Error::Damage(_)) => {}
            done => return done.map(|_| rewritten),
        }
    }
}

/// The merges of [`compact`], for a caller that holds [`Tenure::compacting`].
pub(crate) async fn merge_all_due(
    owner: &Arc<Owner>,
    tenure: &Arc<Tenure>,
    effort: Effort,
    allowance: u64,
) -> Result<u64, Error> {
    // A large merge runs alone, and may borrow the share of the scans, which are seldom all in use.
    let held_bytes = 2 * owner.config.working_bytes as u64;
    let plan = |segments: &[_]| plan(segments, Bounds::of(owner, tenure), effort, held_bytes);
    if plan(&tenure.segments()).is_some() {
        crate::rollup::before_merging(owner, tenure).await;
    }
    let renews = effort == Effort::Full;
    let plan = |segments: &[_]| plan(segments).or_else(|| plan_renewal(segments).filter(|_| renews));
    let mut rewritten = 0;
    while let Some(read) = merge_next(owner, tenure, plan, allowance - rewritten).await? {
        rewritten += read;
    }
    Ok(rewritten)
}

/// Runs the next merge, if there is one within `allowance` bytes, and returns how many it read.
async fn merge_next(
    owner: &Arc<Owner>,
    tenure: &Arc<Tenure>,
    plan: impl Fn(&[Arc<StoredSegment>]) -> Option<Plan>,
    allowance: u64,
) -> Result<Option<u64>, Error> {
    if tenure.reached(Phase::Serving).await.is_err() || plan(&tenure.segments()).is_none() {
        return Ok(None);
    }
    let _turn = owner.turns.compactions.wait().await;
    // More may have been flushed during the wait, and one larger merge is cheaper than two.
    let segments = tenure.segments();
    let Some(plan) = plan(&segments).filter(|plan| cost(&segments, plan) <= allowance) else {
        return Ok(None);
    };
    let (read, inputs, rank) =
        (cost(&segments, &plan), inputs(&segments, &plan), rank_at(&segments, plan.anchor));
    drop(segments);
    match merge(owner, tenure, &inputs, rank).await {
        Ok(outputs) => replace(owner, tenure, &plan, inputs, outputs).await,
        Err(Error::Damage(_)) => {}
        Err(error) => return Err(error),
    }
    Ok(Some(read))
}

pub(crate) async fn merge(
    owner: &Owner,
    tenure: &Tenure,
    inputs: &[Arc<StoredSegment>],
    rank: Rank,
) -> Result<Vec<Part>, Error> {
    let spared = Spared::of(owner, tenure);
    let format = match inputs.iter().all(|input| spared.keeps_format(&input.part)) {
        true => SegmentFormat::SECOND,
        false => format(&owner.log.current()),
    };
    let _memory = owner.turns.compactions.reserve(inputs, format).await;
    let (engine, keep) = tenure.rewriter(owner);
    merge_by(owner, tenure, (&engine.writing(format), keep), inputs, rank).await
}

/// The caller has reserved the memory.
pub(crate) async fn merge_by(
    owner: &Owner,
    tenure: &Tenure,
    (engine, keep): (&Engine, Keep),
    inputs: &[Arc<StoredSegment>],
    rank: Rank,
) -> Result<Vec<Part>, Error> {
    let mut compaction = engine.compact(inputs.iter().map(StoredSegment::for_engine).collect(), keep);
    let mut outputs = Vec::new();
    let error = loop {
        match compaction.next().await {
            Ok(Some(built)) => {
                owner.metrics.compacted_bytes.inc_by(built.summary.bytes);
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
    // No manifest was ever asked to list these.
    sweep::delete_segments(owner, tenure.shard.database, outputs.iter().map(Part::file)).await;
    Err(error)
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
