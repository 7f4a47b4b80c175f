//! Giving back the space of rows that the catalog has erased.
//!
//! Retention, row deletes and drops take effect in scans at once, and no answer depends on this module.
//! It finds the segments that still store such rows, and unlists or rewrites them.

use std::sync::Arc;
use std::time::Duration;

use windlass_base::{HashMap, HashSet, Sequence, TableId};
use windlass_blob::StoreError;
use windlass_catalog::{Places, Region};
use windlass_files::Error;
use windlass_files::erase::erasures;
use windlass_files::layout::FileId;
use windlass_segment::{Engine, Erase, Erasures, Keep, Plan, SegmentError, Summary};

use crate::cache::StoredSegment;
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::upkeep::terms;
use crate::{compact, volume};
use windlass_manifest::Part;

/// A segment is rewritten once one part in this many is waste, so freeing a byte costs at most three.
const WASTE_SHARE: u64 = 4;

/// Tells a shard's parts apart.
type Name = (FileId, Region);

/// The erasures under which each of a shard's volumes was last found to need nothing. Only a later one makes its
/// segments worth reading again.
#[derive(Default)]
struct Cleared(HashMap<Name, (Engine, Keep)>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Keep,
    Rewrite,
    Unlist,
    /// It is a volume, and something that it lists is not to be kept as it is.
    Open,
    /// It is missing or damaged, and may hold rows that are wanted.
    Unknown,
}

/// How far a tenure has come with its segments.
#[derive(Default)]
pub(crate) struct Progress {
    cleared: Cleared,
    /// Those that need nothing.
    seen: HashSet<Name>,
    /// This run has opened a volume.
    has_opened: bool,
    /// Once the store has had no room for a rewrite, the run does only what needs none. That may make the room.
    refusal: Option<StoreError>,
    /// The run then tries the store's reserve.
    uses_reserve: bool,
    /// Where earlier runs have found no room even there. They come last, since others may leave less.
    refused: HashSet<Name>,
}

impl Progress {
    /// Begins a run over all segments, or over those that no earlier run has dealt with.
    pub async fn begin(&mut self, owner: &Owner, tenure: &Tenure, over_all: bool) -> Result<(), Error> {
        let listed: HashSet<_> = tenure.segments().iter().map(|it| it.part.name()).collect();
        self.cleared.0.retain(|name, _| listed.contains(name));
        self.seen.retain(|name| !over_all && listed.contains(name));
        (self.has_opened, self.refusal, self.uses_reserve) = (false, None, false);
        if terms(&owner.log.current(), tenure).shortest_retention.is_some() {
            owner.clock.catch_up().await?;
        }
        Ok(())
    }

    /// Changes the manifest once at most, and returns whether the run goes on. A segment that is missing or damaged is left
    /// for the next run, and is the error once the others are done.
    pub async fn step(&mut self, owner: &Arc<Owner>, tenure: &Arc<Tenure>) -> Result<bool, Error> {
        let (Self { cleared, seen, has_opened, refusal, uses_reserve, refused }, segments) =
            (self, tenure.segments());
        let may_rewrite = |name: &Name| refusal.is_none() && !(*uses_reserve && refused.contains(name));
        let run = first_wasteful_run(owner, tenure, &segments, seen, cleared, may_rewrite).await?;
        // Otherwise a delete of one device would have the manifest list all of the history.
        let done = segments.iter().take_while(|segment| seen.contains(&segment.part.name())).count();
        if *has_opened && let Some(bound) = volume::bind(owner, tenure, done).await? {
            seen.insert(bound.name());
            return Ok(true);
        }
        let Some((fate, plan)) = run else {
            if refusal.take_if(|_| !*uses_reserve).is_some() {
                *uses_reserve = true;
                return Ok(true);
            } else if refusal.is_none() && !std::mem::take(refused).is_empty() {
                return Ok(true);
            }
            let passed_over = segments.iter().filter(|segment| !seen.contains(&segment.part.name()));
            let damage = passed_over.filter_map(|segment| segment.damage()).next();
            return refusal.take().map(Error::from).or(damage.map(Error::from)).map_or(Ok(false), Err);
        };
        let mut inputs = compact::inputs(&segments, &plan);
        let rank = compact::rank_at(&segments, plan.anchor);
        drop(segments);
        if fate == Fate::Open {
            volume::open(owner, tenure, inputs.remove(0)).await?;
            *has_opened = true;
            return Ok(true);
        }
        let mut outputs = Vec::new();
        if fate == Fate::Rewrite {
            let _turn = owner.upkeep.budget.turns.wait().await;
            let bytes: u64 = inputs.iter().filter(|_| *uses_reserve).map(|it| it.part.summary.bytes).sum();
            outputs = match compact::merge(owner, tenure, &inputs, rank, bytes - bytes / WASTE_SHARE).await {
                Err(Error::Damage(_)) => return Ok(true),
                Err(Error::Store(error)) if error.is_full() => {
                    *refusal = Some(error);
                    refused.extend(inputs.iter().filter(|_| *uses_reserve).map(|it| it.part.name()));
                    return Ok(true);
                }
                merged => merged?,
            };
        }
        seen.extend(outputs.iter().map(Part::name));
        compact::replace(owner, tenure, &plan, inputs, outputs).await;
        Ok(true)
    }
}

/// Adjacent segments with one fate. Those to rewrite are of one set, which bounds their size.
async fn first_wasteful_run(
    owner: &Owner,
    tenure: &Tenure,
    segments: &[Arc<StoredSegment>],
    seen: &mut HashSet<Name>,
    cleared: &mut Cleared,
    may_rewrite: impl Fn(&Name) -> bool,
) -> Result<Option<(Fate, Plan)>, Error> {
    let set_of = |index: usize| segments[index].part.summary.id.set;
    let mut run: Option<(Fate, Plan)> = None;
    for (index, segment) in segments.iter().enumerate() {
        let file = segment.part.name();
        let mut fate = Fate::Keep;
        if !seen.contains(&file) {
            let erasures = segment.part.volume.is_some().then(|| tenure.rewriter(owner));
            fate = judge(owner, tenure, segment, cleared.0.get(&file)).await?;
            cleared
                .0
                .extend(erasures.filter(|_| fate == Fate::Keep).map(|erasures| (file.clone(), erasures)));
        }
        match &mut run {
            None if fate == Fate::Keep => drop(seen.insert(file)),
            None if fate == Fate::Unknown || fate == Fate::Rewrite && !may_rewrite(&file) => {}
            None if fate == Fate::Open => {
                return Ok(Some((fate, Plan { inputs: vec![index], anchor: index })));
            }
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

/// A volume is `known` to need nothing under those erasures.
async fn judge(
    owner: &Owner,
    tenure: &Tenure,
    segment: &Arc<StoredSegment>,
    known: Option<&(Engine, Keep)>,
) -> Result<Fate, Error> {
    let (terms, summary) = (terms(&owner.log.current(), tenure), &segment.part.summary);
    let age =
        Duration::from_nanos(owner.clock.for_destroying().saturating_sub(summary.time.min).max(0) as u64);
    if segment.part.has_loans() && terms.erased_by_lenders > Sequence(0) && segment.damage().is_none() {
        match keeps_lenders_rows(owner, tenure, segment, terms.erased_by_lenders).await {
            Ok(true) if segment.part.volume.is_some() => return Ok(Fate::Open),
            Ok(true) => return Ok(Fate::Rewrite),
            // Whoever needs a damaged segment reports it.
            Ok(false) | Err(SegmentError::Gone | SegmentError::Damaged(_) | SegmentError::Refused(_)) => {}
            Err(error) => return Err(error.into()),
        }
    }
    // A shard with nothing to erase makes no request.
    if terms.invalidated <= summary.stamp && terms.shortest_retention.is_none_or(|period| age <= period) {
        return Ok(Fate::Keep);
    }
    let (engine, keep) = tenure.rewriter(owner);
    if segment.part.volume.is_some() {
        let doubtful = match engine.may_erase_from(&segment.for_engine(), &keep, known).await {
            Ok(true) => windlass_files::volume::contents(owner.cluster, segment, &Region::ALL).await,
            Ok(false) => return Ok(Fate::Keep),
            Err(error) => Err(error),
        };
        return match doubtful {
            // A split has left this shard nothing of some segments, which the volume would keep from being deleted.
            Ok(parts)
                if parts.is_empty() || parts.iter().any(|part| !part.may_reach(&tenure.shard.region())) =>
            {
                Ok(Fate::Open)
            }
            Ok(parts) => Box::pin(judge_listed(owner, tenure, parts, known)).await,
            // Unlisting it would leave nothing that names its segments.
            Err(error) => blame(segment, error).await.map(|()| Fate::Unknown),
        };
    }
    let waste = match segment.damage() {
        None => engine.waste(&segment.for_engine(), &keep).await,
        Some(_) => Err(SegmentError::Gone),
    };
    let waste = match waste {
        Ok(waste) => waste,
        Err(error) => {
            blame(segment, error).await?;
            return Ok(if is_all_erased(owner, tenure, summary) { Fate::Unlist } else { Fate::Unknown });
        }
    };
    Ok(match waste.masked || waste.expired_bytes * WASTE_SHARE >= summary.bytes {
        _ if waste.all => Fate::Unlist,
        true => Fate::Rewrite,
        false if waste.expired_bytes > 0 => match is_due_all_the_same(owner, tenure, segment).await {
            Ok(true) => Fate::Rewrite,
            Ok(false) => Fate::Keep,
            Err(error) => blame(segment, error).await.map(|()| Fate::Unknown)?,
        },
        false => Fate::Keep,
    })
}

/// For a segment that seems to have too few expired rows.
async fn is_due_all_the_same(
    owner: &Owner,
    tenure: &Tenure,
    segment: &Arc<StoredSegment>,
) -> Result<bool, SegmentError> {
    let ((engine, keep), enough) = (tenure.rewriter(owner), segment.part.summary.bytes.div_ceil(WASTE_SHARE));
    Ok(has_finally_expired_rows(owner, tenure, segment).await?
        || Box::pin(engine.has_expired(&segment.for_engine(), &keep, enough)).await?)
}

/// What a period that was shortened for good has erased must go, however little of a segment it is.
async fn has_finally_expired_rows(
    owner: &Owner,
    tenure: &Tenure,
    segment: &Arc<StoredSegment>,
) -> Result<bool, SegmentError> {
    let (now, catalog) = (owner.clock.for_destroying(), owner.log.current());
    // A copy knows of its source's only by their seams.
    let shortenings =
        Vec::from_iter(catalog.database(tenure.shard.database).into_iter().flat_map(|it| {
            it.final_expiries().chain(it.rollups().iter().flat_map(|it| it.seams()).cloned())
        }));
    if segment.part.summary.rollup.is_some() || shortenings.is_empty() {
        return Ok(false);
    }
    let stored = erasures(&catalog, tenure.shard.database, now).of_table;
    let of_table = move |table| {
        let before = shortenings.iter().filter(|it| it.covers(table)).map(|it| it.before).max();
        Erasures { keep_from: before.unwrap_or(i64::MIN).min(stored(table).keep_from), ..Erasures::default() }
    };
    let engine = owner.engine.erasing(Erase { sequence: catalog.sequence(), of_table: Arc::new(of_table) });
    let all: Keep = Arc::new(|_| Some(Places::ALL));
    Ok(engine.waste(&segment.for_engine(), &all).await?.expired_bytes > 0)
}

/// Whether a part borrows a segment that is stamped below `erased`, and has tables which the copy lacks. Their rows could be
/// erased neither here nor by the lender.
async fn keeps_lenders_rows(
    owner: &Owner,
    tenure: &Tenure,
    segment: &Arc<StoredSegment>,
    erased: Sequence,
) -> Result<bool, SegmentError> {
    let part = &segment.part;
    if part.volume.is_none() {
        return Ok(
            part.summary.stamp < erased && owner.engine.has_vanished_tables(&segment.for_engine()).await?
        );
    } else if !part.loans.is_empty() {
        return owner.engine.has_vanished_tables(&segment.for_engine()).await;
    }
    for part in windlass_files::volume::contents(owner.cluster, segment, &Region::ALL).await? {
        let listed = Arc::new(StoredSegment::new(owner.cache.clone(), tenure.shard.database, part));
        if listed.part.has_loans() && Box::pin(keeps_lenders_rows(owner, tenure, &listed, erased)).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The fate of a volume that lists `parts`.
async fn judge_listed(
    owner: &Owner,
    tenure: &Tenure,
    parts: Vec<Part>,
    known: Option<&(Engine, Keep)>,
) -> Result<Fate, Error> {
    for part in parts {
        let segment = Arc::new(StoredSegment::new(owner.cache.clone(), tenure.shard.database, part));
        if judge(owner, tenure, &segment, known).await? != Fate::Keep {
            return Ok(Fate::Open);
        }
    }
    Ok(Fate::Keep)
}

/// Passes `error` on, unless the segment is damaged.
async fn blame(segment: &Arc<StoredSegment>, error: SegmentError) -> Result<(), Error> {
    let damage = StoredSegment::examine_suspects(std::slice::from_ref(segment)).await.or(segment.damage());
    Ok(damage.map(drop).ok_or(error)?)
}

/// Whether the summary alone shows that a segment holds nothing that is wanted.
fn is_all_erased(owner: &Owner, tenure: &Tenure, summary: &Summary) -> bool {
    let (now, catalog) = (owner.clock.for_destroying(), owner.log.current());
    let Some(database) = catalog.database(tenure.shard.database) else { return false };
    let freeing = catalog.freeing_time(database.id, now);
    let is_erased = |table| {
        let kept_from = match summary.rollup {
            None => database.stored_from(table, freeing),
            Some(id) => database.rollup(id).map_or(i64::MAX, |rollup| rollup.kept_from(now)),
        };
        catalog.is_table_dropped(database.id, table) || summary.time.max < kept_from
    };
    (summary.tables.start().0..=summary.tables.end().0).map(TableId).all(is_erased)
}
