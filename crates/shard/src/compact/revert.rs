//! Rewriting what a shard lists in a form above the level, so that the level can fall.
//!
//! 1. The steward gives a database that is cut by a tag its order by hash again. Until then its shards do nothing here,
//!    since their heirs would have to do it again.
//! 2. The owner outlasts the flush and the merge that may have chosen their format before it heard.
//! 3. It flushes, which leaves no rows ahead in the manifest.
//! 4. It opens each volume and rewrites each segment that needs a higher level, oldest first. Those are merges like any
//!    other, each with its own change of the manifest. So the next owner goes on where this one has stopped.
//! 5. The owner of a database's first shard replaces the manifests of its [`ancestors`].

mod ancestors;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use windlass_base::{Epoch, HashMap, Level, Sequence, ShardId};
use windlass_catalog::records::PARTITION;
use windlass_catalog::{Catalog, Graft, GraftKind, LOWEST_LEVEL, Left, OrderId, Position, Shard};
use windlass_files::Error;
use windlass_manifest::Part;
use windlass_segment::{Effort, Plan};

use super::{RETRY_AFTER, compact, layers, merge_next};
use crate::cache::StoredSegment;
use crate::owner::Owner;
use crate::stream::{Goal, Stuck, catch_up};
use crate::tenure::Tenure;
use crate::{flush, volume};

/// One step takes this much of a set. A merge reads each input once for every 128 MiB of them all that it re-sorts, and
/// what comes of less than 86 MiB would be merged again.
const STEP_BYTES: u64 = 128 << 20;
/// It takes neighbouring sets too, while all are this small and this few.
const SMALL_BYTES: u64 = 32 << 20;
const FEW_SEGMENTS: usize = 32;
/// Between looks at the other shards of the database.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The highest level that a part may need. A cluster that is being migrated has a lower one.
pub(crate) fn ceiling(catalog: &Catalog) -> Level {
    catalog.level().max(LOWEST_LEVEL)
}

/// What a node's shards share for this.
#[derive(Default)]
pub(crate) struct Reverts {
    /// Held for each step. They so take one core at most, and leave a turn to the merges of flushes.
    turn: tokio::sync::Mutex<()>,
    /// The tenures that are done, each with the entry that began that lowering.
    done: Mutex<HashMap<(ShardId, Epoch), Sequence>>,
}

fn lowering_since(catalog: &Catalog) -> Option<Sequence> {
    catalog.descent().map(|descent| descent.since)
}

/// Reverts a serving tenure for each lowering. It also looks at its start after one, since a repair may have listed
/// segments from an earlier backup.
pub(crate) async fn run(owner: Arc<Owner>, tenure: Arc<Tenure>) {
    let mut catalogs = owner.log.subscribe_topology();
    loop {
        let catalog = owner.log.current();
        let since = lowering_since(&catalog);
        let is_due = (since.is_some() || catalog.lowering().is_some() && has_newer_parts(&owner, &tenure))
            && (tenure.shard.order.id() == OrderId::HASH || catalog.level() >= PARTITION.level());
        drop(catalog);
        while is_due && lowering_since(&owner.log.current()) == since {
            match Box::pin(revert(&owner, &tenure)).await {
                Ok(true) => {
                    owner.reverts.done.lock().extend(since.map(|since| (tenure.id(), since)));
                    break;
                }
                Ok(false) => sleep(owner.env.jitter(LOOK_EVERY)).await,
                Err(error) => {
                    tracing::warn!(shard = %tenure.shard.id, %error, "cannot rewrite a shard for a lower level yet");
                    sleep(owner.env.jitter(RETRY_AFTER)).await;
                }
            }
        }
        if catalogs.wait_for(|now| lowering_since(now) > since).await.is_err() {
            return;
        }
    }
}

/// Returns whether nothing is left, by what the store has. Only the tenure's end may cut this short.
async fn revert(owner: &Arc<Owner>, tenure: &Arc<Tenure>) -> Result<bool, Error> {
    let shard = &tenure.shard;
    let is_due =
        |graft: Graft| graft.kind == GraftKind::Restore && !tenure.grafted.lock().contains(&graft.id);
    if owner.log.current().database(shard.database).is_some_and(|it| it.grafts().any(is_due)) {
        // It has yet to list the segments that it borrows.
        return Ok(false);
    }
    drop(tenure.flushing.lock().await);
    drop(tenure.compacting.lock().await);
    // The store's copy may be lost, or a repair may have changed it.
    let _ = tenure.reload(owner).await;
    if !is_stored_below_ceiling(owner, shard).await? {
        if let Err(Stuck::Damaged(damage)) = catch_up(owner, tenure, Goal::Query).await {
            return Err(damage.into());
        }
        let _ = flush::spawn(owner, tenure).await;
        while step(owner, tenure).await? {
            // Otherwise the manifest would come to list all of the history.
            compact(owner, tenure, Effort::Routine, u64::MAX).await?;
        }
        if !is_stored_below_ceiling(owner, shard).await? {
            let damage = tenure.segments().iter().find_map(|segment| segment.damage());
            return damage.map_or(Ok(false), |damage| Err(damage.into()));
        }
    }
    match shard.range.start == Position::first(shard.order.id()) && !shard.ancestors.is_empty() {
        true => ancestors::replace(owner, shard.database).await,
        false => Ok(true),
    }
}

/// Whether a shard's manifest needs no more than the level. A sealed one says nothing of its heirs.
async fn is_stored_below_ceiling(owner: &Owner, shard: &Shard) -> Result<bool, Error> {
    let catalog = owner.log.current();
    let stored = owner.manifests(shard.database).read_newest(shard.id, &catalog).await?;
    Ok(stored.is_some_and(|it| it.manifest.level() <= ceiling(&catalog) && !it.manifest.sealed))
}

fn has_newer_parts(owner: &Owner, tenure: &Tenure) -> bool {
    let ceiling = ceiling(&owner.log.current());
    tenure.segments().iter().any(|segment| segment.part.level() > ceiling)
}

/// Opens a volume or rewrites some segments. Returns false if there are none that can be read.
async fn step(owner: &Arc<Owner>, tenure: &Arc<Tenure>) -> Result<bool, Error> {
    if !has_newer_parts(owner, tenure) {
        return Ok(false);
    }
    let _turn = owner.reverts.turn.lock().await;
    let _alone = tenure.compacting.lock().await;
    let ceiling = ceiling(&owner.log.current());
    let is_due = |segment: &StoredSegment| segment.part.level() > ceiling && segment.damage().is_none();
    let first = tenure.segments().iter().find(|it| is_due(it)).filter(|it| it.part.volume.is_some()).cloned();
    if let Some(volume) = first {
        return volume::open(owner, tenure, volume).await.map(|()| !tenure.has_ended());
    }
    let region = tenure.shard.region();
    let plan = |segments: &[_]| plan(segments, is_due, |part| part.bytes_in(&region));
    Ok(merge_next(owner, tenure, plan, u64::MAX).await?.is_some())
}

/// The first segment that is due, with those that follow it directly in its layer. So none moves past another.
fn plan(
    segments: &[Arc<StoredSegment>],
    is_due: impl Fn(&StoredSegment) -> bool,
    own_bytes: impl Fn(&Part) -> u64,
) -> Option<Plan> {
    let is_due = |&at: &usize| is_due(&segments[at]) && segments[at].part.volume.is_none();
    let anchor = (0..segments.len()).find(is_due)?;
    let (layer, _) = layers(segments).find(|(positions, _)| positions.contains(&anchor))?;
    let (mut inputs, mut read, mut kept, mut is_one_set) = (Vec::new(), 0, 0, true);
    for at in layer.into_iter().skip_while(|&at| at < anchor).take_while(is_due) {
        let part = &segments[at].part;
        is_one_set &= part.summary.id.set == segments[anchor].part.summary.id.set;
        read += part.summary.bytes;
        if !(is_one_set && kept < STEP_BYTES || read <= SMALL_BYTES && inputs.len() < FEW_SEGMENTS) {
            break;
        }
        kept += own_bytes(part);
        inputs.push(at);
    }
    Some(Plan { anchor: *inputs.last()?, inputs })
}

/// As [`crate::Shards::left_to_undo`].
pub(crate) fn left(owner: &Owner, catalog: &Catalog) -> Vec<Left> {
    let Some(since) = lowering_since(catalog) else { return Vec::new() };
    let (mut segments, mut shards) = (Left::counted("segments to rewrite", 0), 0);
    for shard in catalog.shards_of(owner.me) {
        let tenure = owner.tenure_of(shard.id).filter(|tenure| tenure.shard.epoch == shard.epoch);
        shards += usize::from(owner.reverts.done.lock().get(&(shard.id, shard.epoch)) != Some(&since));
        let (listed, region) = (tenure.map(|tenure| tenure.segments()).unwrap_or_default(), shard.region());
        for segment in listed.iter().filter(|segment| segment.part.level() > ceiling(catalog)) {
            segments.count += segment.part.segments();
            segments.bytes += segment.part.bytes_in(&region);
        }
    }
    vec![segments, Left::counted("shards to finish", shards)]
}
