//! Running compactions. Which segments to merge is [`plan_compaction`]'s choice.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use windlass_segment::{Effort, Plan, RangeReader, SegmentError, Summary, plan_compaction};

use crate::cache::{StoredSegment, warm};
use crate::owner::Owner;
use crate::tenure::{Phase, Tenure};
use crate::{Error, sweep};
use windlass_manifest::{Edit, Part, Rank};

/// A shard that has not flushed for this many flush intervals is idle.
const IDLE_INTERVALS: u32 = 10;
/// An idle shard is compacted in full only as far as that rewrites this many bytes for each one flushed.
/// Otherwise a line an hour would have it rewrite its history every hour.
const IDLE_AMPLIFICATION: u64 = 8;
/// What an idle shard may rewrite in any case.
const IDLE_MIN_BYTES: u64 = 4 << 20;
/// With two, small shards do not wait behind one long merge.
const MERGES_AT_ONCE: usize = 2;
/// About how long a shard that has come home leaves its node to the rest of the takeover.
const AFTER_TAKEOVER: Duration = Duration::from_secs(2);
/// A shard that was flushed for a move has left by then, and the move would have cut its merge short.
const MOVE_TIME: Duration = Duration::from_secs(5);
/// How long a failed compaction rests.
pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(10);

/// Compacts a serving tenure after each flush, and harder when flushes stop.
pub(crate) async fn run(owner: Arc<Owner>, tenure: Arc<Tenure>) {
    let compact = async |effort, allowance| loop {
        match compact(&owner, &tenure, effort, allowance).await {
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

/// Bounds how many merges a node runs at once, and the memory that they take.
pub(crate) struct Turns {
    merges: Semaphore,
    mebibytes: Semaphore,
    /// The most that one merge is charged, so that it can always run, and a small one beside it.
    largest_charge: u32,
}

impl Turns {
    pub fn new(working_bytes: usize) -> Self {
        let mebibytes = (working_bytes >> 20).clamp(8, 1 << 20);
        let largest_charge = (mebibytes - mebibytes / 8) as u32;
        Self { merges: Semaphore::new(MERGES_AT_ONCE), mebibytes: Semaphore::new(mebibytes), largest_charge }
    }

    pub async fn wait(&self) -> impl Sized {
        self.merges.acquire().await
    }

    /// A merge holds one segment of each input set, and about as much again of output as the largest.
    async fn reserve(&self, inputs: &[Arc<StoredSegment>]) -> impl Sized {
        let sets = inputs.chunk_by(|a, b| a.part.summary.id.set == b.part.summary.id.set);
        let held = sets.filter_map(|set| set.iter().map(|segment| segment.part.summary.bytes).max());
        let bytes = held.clone().sum::<u64>() + held.max().unwrap_or(0);
        self.mebibytes.acquire_many((bytes >> 20).min(self.largest_charge.into()) as u32).await
    }
}

pub(crate) fn inputs(segments: &[Arc<StoredSegment>], plan: &Plan) -> Vec<Arc<StoredSegment>> {
    plan.inputs.iter().map(|&index| segments[index].clone()).collect()
}

/// The bytes that a plan reads.
fn cost(segments: &[Arc<StoredSegment>], plan: &Plan) -> u64 {
    plan.inputs.iter().map(|&index| segments[index].part.summary.bytes).sum()
}

/// No merge takes a segment that is missing or damaged, or moves another past it.
fn plan(segments: &[Arc<StoredSegment>], effort: Effort) -> Option<Plan> {
    let mut start = 0;
    segments.split(|segment| segment.damage().is_some()).find_map(|run| {
        let offset = start;
        start += run.len() + 1;
        let Plan { inputs, anchor } = plan_compaction(&summaries(run), effort)?;
        Some(Plan {
            inputs: inputs.into_iter().map(|index| offset + index).collect(),
            anchor: offset + anchor,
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
    for mut left in segments.split(|segment| segment.damage().is_some()).map(summaries) {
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
    let mut rewritten = 0;
    while tenure.reached(Phase::Serving).await.is_ok() && plan(&tenure.segments(), effort).is_some() {
        let _turn = owner.compactions.wait().await;
        // More may have been flushed during the wait, and one larger merge is cheaper than two.
        let segments = tenure.segments();
        let affordable = |plan: &Plan| cost(&segments, plan) <= allowance - rewritten;
        let Some(plan) = plan(&segments, effort).filter(affordable) else { break };
        rewritten += cost(&segments, &plan);
        let inputs = inputs(&segments, &plan);
        let rank = segments[plan.anchor].part.rank;
        drop(segments);
        match merge(owner, tenure, &inputs, rank).await {
            Ok(outputs) => replace(owner, tenure, &plan, inputs, outputs).await,
            Err(Error::Damage(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(rewritten)
}

pub(crate) async fn merge(
    owner: &Owner,
    tenure: &Tenure,
    inputs: &[Arc<StoredSegment>],
    rank: Rank,
) -> Result<Vec<Part>, Error> {
    let _memory = owner.compactions.reserve(inputs).await;
    let segments = inputs.iter().map(StoredSegment::for_engine).collect();
    let (engine, keep) = tenure.rewriter(owner);
    let mut compaction = engine.compact(segments, keep);
    let mut outputs = Vec::new();
    loop {
        match compaction.next().await {
            Ok(Some(built)) => {
                owner.metrics.compacted_bytes.inc_by(built.summary.bytes);
                outputs.push(tenure.store(owner, built, rank).await);
            }
            Ok(None) => {
                // The planner finds a set only if its segments are listed together.
                outputs.sort_by_key(|part| part.summary.id);
                return Ok(outputs);
            }
            Err(error) => {
                // No manifest was ever asked to list these.
                sweep::delete_segments(owner, tenure.shard.database, outputs.iter().map(Part::file)).await;
                if matches!(error, SegmentError::Damaged(_) | SegmentError::Refused(_)) {
                    inputs.iter().for_each(|input| input.suspect());
                }
                return Err(StoredSegment::examine_suspects(inputs)
                    .await
                    .map_or(error.into(), Error::Damage));
            }
        }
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
    if tenure.commit(owner, edit, |_| {}).await == Ok(true) {
        warm::replaced(owner, tenure, &inputs);
        owner.env.spawn(sweep::after_compaction(owner.clone(), tenure.shard.clone(), inputs));
    }
}
