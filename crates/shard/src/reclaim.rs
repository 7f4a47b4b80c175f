//! Giving back the space of rows that the catalog has erased.
//!
//! Retention, row deletes and drops take effect in scans at once, and no answer depends on this module.
//! It finds the segments that still store such rows, and unlists or rewrites them.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use windlass_base::{HashSet, Sequence};
use windlass_catalog::Catalog;
use windlass_segment::Plan;

use crate::cache::StoredSegment;
use crate::layout::FileId;
use crate::manifest::Listing;
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::{Error, compact};

/// A segment is rewritten once one part in this many is waste, so freeing a byte costs at most three.
const WASTE_SHARE: u64 = 4;
/// A shard looks for expired rows this many times in its shortest retention, and at least hourly.
const LOOKS_PER_RETENTION: u32 = 16;
const MAX_BETWEEN_LOOKS: Duration = Duration::from_secs(3600);

/// What decides which of a database's rows are erased, apart from the time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Terms {
    invalidated: Sequence,
    shortest_retention: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Keep,
    Rewrite,
    Unlist,
}

impl Terms {
    fn of(catalog: &Catalog, tenure: &Tenure) -> Self {
        catalog.database(tenure.shard.database).map_or_else(Self::default, |database| Self {
            invalidated: database.invalidated,
            shortest_retention: database.shortest_retention(),
        })
    }
}

/// Looks at all segments after each erasure in the database, and as time passes if anything can expire.
/// In between it looks at new ones, whose flush may have begun before an erasure.
pub(crate) async fn run(owner: Arc<Owner>, tenure: Arc<Tenure>) {
    let (mut topology, mut flushes) = (owner.log.subscribe_topology(), tenure.flushed.subscribe());
    loop {
        // Deletes come in runs, and a shard that was only lent is gone again soon.
        sleep(owner.env.jitter(owner.config.flush_interval / 4)).await;
        let terms = Terms::of(&owner.log.current(), &tenure);
        let rest = terms.shortest_retention.map(|period| MAX_BETWEEN_LOOKS.min(period / LOOKS_PER_RETENTION));
        let again_at = Instant::now() + rest.unwrap_or_default();
        let mut seen = HashSet::default();
        loop {
            flushes.mark_unchanged();
            while let Err(error) = reclaim(&owner, &tenure, &mut seen).await {
                tracing::warn!(shard = %tenure.shard.id, %error, "cannot free erased rows yet");
                sleep(owner.env.jitter(compact::RETRY_AFTER)).await;
            }
            let amended = async { topology.wait_for(|now| Terms::of(now, &tenure) != terms).await.is_ok() };
            tokio::select! {
                biased;
                true = amended => break,
                () = sleep_until(again_at), if rest.is_some() => break,
                _ = flushes.changed() => {}
            }
        }
    }
}

/// Deals with every segment that is not in `seen`. Only the tenure's end may cut this short.
pub(crate) async fn reclaim(
    owner: &Arc<Owner>,
    tenure: &Arc<Tenure>,
    seen: &mut HashSet<FileId>,
) -> Result<(), Error> {
    if Terms::of(&owner.log.current(), tenure).shortest_retention.is_some() {
        owner.clock.catch_up().await?;
    }
    let _alone = tenure.compacting.lock().await;
    *seen = tenure.segments().iter().map(|it| it.listing.file()).filter(|file| seen.contains(file)).collect();
    while !tenure.has_ended() {
        let segments = tenure.segments();
        let Some((fate, plan)) = first_wasteful_run(owner, tenure, &segments, seen).await? else { break };
        let inputs = compact::inputs(&segments, &plan);
        drop(segments);
        let mut outputs = Vec::new();
        if fate == Fate::Rewrite {
            let _turn = owner.compactions.wait().await;
            outputs = compact::merge(owner, tenure, &inputs).await?;
        }
        seen.extend(outputs.iter().map(Listing::file));
        compact::replace(owner, tenure, &plan, inputs, outputs).await;
    }
    Ok(())
}

/// Adjacent segments with one fate. Those to rewrite are of one set, which bounds their size.
async fn first_wasteful_run(
    owner: &Owner,
    tenure: &Tenure,
    segments: &[Arc<StoredSegment>],
    seen: &mut HashSet<FileId>,
) -> Result<Option<(Fate, Plan)>, Error> {
    let set_of = |index: usize| segments[index].listing.summary.id.set;
    let mut run: Option<(Fate, Plan)> = None;
    for (index, segment) in segments.iter().enumerate() {
        let file = segment.listing.file();
        let fate = if seen.contains(&file) { Fate::Keep } else { judge(owner, tenure, segment).await? };
        match &mut run {
            None if fate == Fate::Keep => drop(seen.insert(file)),
            None => run = Some((fate, Plan { inputs: vec![index], anchor: index })),
            Some((same, plan))
                if fate == *same && (fate == Fate::Unlist || set_of(index) == set_of(plan.anchor)) =>
            {
                plan.inputs.push(index);
            }
            Some(_) => break,
        }
    }
    Ok(run)
}

async fn judge(owner: &Owner, tenure: &Tenure, segment: &Arc<StoredSegment>) -> Result<Fate, Error> {
    let (terms, summary) = (Terms::of(&owner.log.current(), tenure), &segment.listing.summary);
    let age =
        Duration::from_nanos(owner.clock.for_destroying().saturating_sub(summary.time.min).max(0) as u64);
    // A shard with nothing to erase makes no request.
    if terms.invalidated <= summary.stamp && terms.shortest_retention.is_none_or(|period| age <= period) {
        return Ok(Fate::Keep);
    }
    let (engine, keep) = tenure.rewriter(owner);
    let waste = engine.waste(&segment.for_engine(), &keep).await?;
    Ok(match waste.masked || waste.expired_bytes * WASTE_SHARE >= summary.bytes {
        _ if waste.all => Fate::Unlist,
        true => Fate::Rewrite,
        false => Fate::Keep,
    })
}
