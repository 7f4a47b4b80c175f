//! The figures of buckets that a deletion has cut, and whose raw rows a final retention erases.
//!
//! A deletion voids the buckets that it cuts, and whoever reads a past state computes them anew from its raw rows. So
//! before the scrub frees those, it computes such buckets for each version of a manifest, and keeps the results as
//! *extracts*. An extract is a list of parts, whose ID is a hash of what it was computed from.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use windlass_base::{DatabaseId, HashMap, Sequence, TableId};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Database, PastDeletes, Places, RowDelete};
use windlass_cuts::PastError;
use windlass_cuts::keys::{self, Kept};
use windlass_files::cache::StoredSegment;
use windlass_files::erase::{delete, erasures};
use windlass_files::merging::explain;
use windlass_files::volume::Volumes;
use windlass_files::{Error, segment_format};
use windlass_log::LogError;
use windlass_manifest::{Part, Rank};
use windlass_scan::TimeRange;
use windlass_segment::{Delete, Engine, Erase, Erasures, Keep, RollupRules};

use super::lists::{self, List, StandIns};
use crate::Keeper;

/// Those of one table in one rollup.
pub(super) struct CutBuckets<'a> {
    keeper: &'a Keeper,
    catalog: &'a Catalog,
    database: &'a Database,
    table: TableId,
    rules: RollupRules,
    /// In the log's order, each with whether it is final. Those that are hold for every state.
    deletes: Vec<(RowDelete, bool)>,
    starts: BTreeSet<i64>,
}

/// One of them, as a version of a shard's manifest has it.
struct Bucket {
    id: u64,
    time: TimeRange,
    raw: Vec<Part>,
    /// Those that its rows or its figures have yet to follow.
    deletes: Vec<RowDelete>,
}

/// What a database's past has in place of freed rows.
pub(super) struct Extracts {
    stand_ins: StandIns,
    /// The newest stamp under each ID.
    stamps: HashMap<u64, Sequence>,
}

impl Extracts {
    pub async fn of(keeper: &Keeper, database: &Database) -> Result<Self, Error> {
        // In this order, since the scrub stores them in the other.
        let stand_ins = StandIns::of(keeper, database.id).await?;
        let listed = keeper.bucket.list(&keys::lists(database.id), None).await?;
        let stamps = listed.iter().filter_map(|it| match Kept::parse(&it.key)?.1 {
            Kept::Parts { until, id } => Some((id, until)),
            _ => None,
        });
        Ok(Self { stand_ins, stamps: stamps.collect() })
    }
}

impl<'a> CutBuckets<'a> {
    /// The buckets that begin `within` some times, for states that are subject to some `deletes` and to all final ones.
    pub fn new(
        keeper: &'a Keeper,
        (catalog, database): (&'a Catalog, &'a Database),
        (table, rules): (TableId, RollupRules),
        deletes: &[RowDelete],
        within: Range<i64>,
    ) -> Self {
        let finals = database.finals_of(table);
        let is_final = |it: &RowDelete| {
            let later = &finals[finals.partition_point(|other| other.sequence < it.sequence)..];
            later.iter().take_while(|other| other.sequence == it.sequence).any(|other| other == it)
        };
        let mut deletes =
            Vec::from_iter(deletes.iter().filter(|it| !is_final(it)).map(|it| (it.clone(), false)));
        deletes.extend(finals.into_iter().map(|it| (it, true)));
        deletes.sort_by_key(|it| it.0.sequence);
        let erased = database.final_expiries_since(table, rules.since).map(|it| it.before).max();
        let cut = deletes.iter().flat_map(|it| rules.cut_by(times(&it.0)));
        let wanted = cut.filter(|it| Some(it.min) < erased && rules.counts_from <= it.max);
        let starts = wanted.map(|it| it.min).filter(|it| within.contains(it)).collect();
        Self { keeper, catalog, database, table, rules, deletes, starts }
    }

    /// All of a database's whose raw rows the scrub may free.
    pub async fn sealed(
        keeper: &'a Keeper,
        catalog: &'a Catalog,
        database: &'a Database,
        kept: &Extracts,
    ) -> Result<Vec<Self>, Error> {
        if database.rollups().is_empty() || database.final_expiries().next().is_none() {
            return Ok(Vec::new());
        }
        let (stored, mut all) = (erasures(catalog, database.id, i64::MIN).of_table, Vec::new());
        for (table, deletes) in known_deletes(keeper, catalog, database, kept).await? {
            for rules in stored(table).rollups {
                let sealed = i64::MIN..rules.follows_from;
                all.push(Self::new(keeper, (catalog, database), (table, rules), &deletes, sealed));
                all.pop_if(|it| it.is_empty());
            }
        }
        Ok(all)
    }

    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    /// Stores the extracts of a version that had `parts`, for its states up to the entry `until`.
    pub async fn extract(&self, kept: &mut Extracts, parts: &[Part], until: Sequence) -> Result<(), Error> {
        let Self { keeper, catalog, database, .. } = *self;
        for &start in &self.starts {
            let mut through = until;
            while let Some((bucket, last)) = self.bucket(parts, start, through) {
                let known = self.read(kept, &bucket).await?;
                if known.is_none() {
                    match self.compute(kept, &bucket).await {
                        Ok(parts) => {
                            let key =
                                Kept::Parts { until: catalog.sequence(), id: bucket.id }.key(database.id);
                            let list = List { deletes: bucket.deletes, ..List::of(parts) };
                            keeper.bucket.put(&key, list.encode(keeper.cluster)).await?;
                            kept.stamps.insert(bucket.id, catalog.sequence());
                        }
                        // Whoever needs it is told so.
                        Err(error) if error.is_lasting() => {}
                        Err(error) => return Err(error),
                    }
                }
                let Some(last) = last else { break };
                through = Sequence(last.0 - 1);
            }
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    /// Segments with their figures, for a shard that had `parts` below an entry. They may have other shards' series too,
    /// and what has been erased since their stamp. They come with the reason why any is lacking, as after a scrub by release 0.8.0.
    pub async fn figures(
        &self,
        kept: &Extracts,
        parts: &[Part],
        below: Sequence,
    ) -> Result<(Vec<Arc<StoredSegment>>, Option<Error>), Error> {
        let (&Self { keeper, database, .. }, mut all, mut lack) = (self, Vec::new(), None);
        for &start in &self.starts {
            let Some((bucket, _)) = self.bucket(parts, start, below) else { continue };
            let was_made = |it: &RowDelete| it.sequence < below || bucket.deletes.contains(it);
            all.extend(match self.read(kept, &bucket).await? {
                Some((stamp, _)) if stamp > self.catalog.sequence() => {
                    return Err(LogError::Unavailable("the past has just been rewritten".into()).into());
                }
                Some((_, list)) if list.deletes.iter().all(was_made) => {
                    kept.stand_ins.apply(keeper, database.id, list.parts).await?
                }
                _ => match self.compute(kept, &bucket).await {
                    Err(why @ Error::Past(PastError::Unproved(_))) => {
                        lack = Some(why);
                        continue;
                    }
                    computed => computed?,
                },
            });
        }
        Ok((all.into_iter().map(|part| keeper.handle(database.id, part)).collect(), lack))
    }

    /// An engine for which the table has these deletions and no others.
    pub fn engine(&self) -> Engine {
        self.engine_with(self.deletes.iter().map(|it| &it.0))
    }

    fn engine_with<'d>(&self, deletes: impl Iterator<Item = &'d RowDelete>) -> Engine {
        let Erase { sequence, of_table } = erasures(self.catalog, self.database.id, i64::MIN);
        let erasures = Erasures {
            keep_from: i64::MIN,
            deletes: deletes.map(delete).collect(),
            rollups: vec![RollupRules { follows_from: i64::MIN, ..self.rules.clone() }],
            ..of_table(self.table)
        };
        let erase = Erase { sequence, of_table: Arc::new(move |_| erasures.clone()) };
        self.keeper.engine.erasing(erase).writing(segment_format(self.catalog))
    }

    /// A bucket as of an entry, unless its figures had followed all that cut it. It comes with the last entry whose
    /// deletion from it is not final.
    fn bucket(&self, parts: &[Part], start: i64, through: Sequence) -> Option<(Bucket, Option<Sequence>)> {
        let time = self.rules.bucket_of(start);
        let is_raw = |it: &&Part| it.summary.rollup.is_none() && it.summary.may_hold(self.table, time);
        let raw = Vec::from_iter(parts.iter().filter(is_raw).cloned());
        let rolled = raw.iter().map(|it| it.rolled.map_or(it.summary.stamp, |mark| mark.sequence)).min()?;
        let oldest = raw.iter().map(|it| it.summary.stamp).fold(rolled, Ord::min);
        let applies = |(it, is_final): &&(RowDelete, bool)| {
            oldest < it.sequence && (*is_final || it.sequence <= through) && times(it).overlaps(time)
        };
        let deletes = Vec::from_iter(self.deletes.iter().filter(applies));
        deletes.iter().find(|it| rolled < it.0.sequence && !times(&it.0).covers(time))?;
        let last = deletes.iter().rfind(|it| !it.1).map(|it| it.0.sequence);
        let mut inputs = ((self.rules.id, self.table), (start, last)).encode();
        inputs.extend(name_of_parts(self.database.id, &raw));
        let (id, deletes) =
            (xxhash_rust::xxh3::xxh3_64(&inputs), deletes.iter().map(|it| it.0.clone()).collect());
        Some((Bucket { id, time, raw, deletes }, last))
    }

    /// A bucket's extract and its stamp, if it has one that no deletion has cut since.
    async fn read(&self, kept: &Extracts, bucket: &Bucket) -> Result<Option<(Sequence, List)>, Error> {
        let Some(&until) = kept.stamps.get(&bucket.id) else { return Ok(None) };
        let list =
            match List::read(self.keeper, self.database.id, &Kept::Parts { until, id: bucket.id }).await {
                Err(PastError::Lost { .. }) => return Ok(None),
                read => read?,
            };
        let is_heeded = |it: &RowDelete| {
            it.sequence > until && times(it).covers(bucket.time) || list.deletes.contains(it)
        };
        Ok(bucket.deletes.iter().all(is_heeded).then_some((until, list)))
    }

    async fn compute(&self, kept: &Extracts, bucket: &Bucket) -> Result<Vec<Part>, Error> {
        let Self { keeper, database, table, .. } = *self;
        let raw = self.whole_rows(&kept.stand_ins, bucket).await?;
        let cuts = bucket.deletes.iter().filter(|it| !times(it).covers(bucket.time));
        let named = Vec::from_iter(cuts.map(|it| Delete { time: bucket.time, ..delete(it) }));
        let keep: Keep = Arc::new(move |other| (other == table).then_some(Places::ALL));
        let (_turn, mut parts) = (keeper.turns.wait().await, Vec::new());
        let inputs = raw.iter().map(StoredSegment::for_engine).collect();
        let engine = self.engine_with(bucket.deletes.iter());
        let mut roll = engine.roll_up_anew(self.rules.id, inputs, keep, (table, named));
        loop {
            match roll.next().await {
                Ok(Some(built)) => parts.push(lists::store(keeper, database.id, built, Rank(1)).await?),
                Ok(None) => return Ok(parts),
                Err(error) => return Err(explain(&raw, error).await),
            }
        }
    }

    /// The segments with a bucket's raw rows, unless the scrub may have freed some of those.
    async fn whole_rows(
        &self,
        stand_ins: &StandIns,
        bucket: &Bucket,
    ) -> Result<Vec<Arc<StoredSegment>>, Error> {
        let (keeper, id, mut all) = (self.keeper, self.database.id, Vec::new());
        let mut left =
            Volumes { time: bucket.time, ..keeper.volumes(id) }.flatten(bucket.raw.clone()).await?;
        let mut scrubbed = Sequence(0);
        while let Some(part) = left.pop() {
            let name = StandIns::name(id, &part);
            match stand_ins.0.get(&name) {
                _ if !part.summary.may_hold(self.table, bucket.time) => {}
                Some(&until) => {
                    let instead = List::read(keeper, id, &Kept::Instead { name, until }).await?.parts;
                    left.extend(instead.into_iter().map(|it| Part { visible: part.visible.clone(), ..it }));
                    scrubbed = scrubbed.max(until);
                }
                None => all.push(keeper.handle(id, part)),
            }
        }
        let erased = || {
            self.database
                .final_expiries_since(self.table, self.rules.since)
                .filter(|it| it.sequence <= scrubbed)
        };
        if erased().any(|it| bucket.time.min < it.before) {
            let (then, _) = keeper.past().catalog_at(scrubbed, None).await?;
            let is_freed = |then: &Arc<Database>| {
                let is_sealed =
                    then.rollup(self.rules.id).is_none_or(|it| bucket.time.min < it.follows_from(self.table));
                bucket.time.min < then.unsettled_from(self.rules.id, self.table)
                    || is_sealed && erased().any(|it| !then.holds_back(&it) && bucket.time.max < it.before)
            };
            if then.database(id).is_none_or(is_freed) {
                let why = "a delete has cut a rollup's bucket, whose raw rows a final retention has erased";
                return Err(PastError::Unproved(why).into());
            }
        }
        all.reverse();
        Ok(all)
    }
}

/// For each table, the deletions that a past state may have been subject to, but for the final ones that have been retired.
pub(super) async fn known_deletes(
    keeper: &Keeper,
    catalog: &Catalog,
    database: &Database,
    kept: &Extracts,
) -> Result<BTreeMap<TableId, Vec<RowDelete>>, Error> {
    // Those that have been taken back are off the record, but each has left a list under its entry.
    let (mut undone, mut all) = (Vec::new(), BTreeMap::new());
    for entry in BTreeSet::from_iter(kept.stamps.values().copied()) {
        let mut made = PastDeletes::default();
        made.take(&keeper.past().entry(entry).await?)?;
        undone.extend_from_slice(made.standing(database.id));
    }
    for table in Vec::from_iter(database.tables_with_rules().map(|it| it.0)) {
        let Some(schema) = keeper.log.table_by_id(database.id, table).await? else { continue };
        let mut deletes = database.rules(table).deletes.clone();
        deletes.extend(schema.undoable_deletes().filter(|it| it.sequence <= catalog.sequence()));
        deletes.extend(undone.iter().filter(|it| it.0 == table).map(|it| it.1.clone()));
        all.insert(table, deletes);
    }
    Ok(all)
}

/// Tells apart the rows that lists of parts show, for an extract's ID.
pub(super) fn name_of_parts(database: DatabaseId, parts: &[Part]) -> Vec<u8> {
    let mut name = Vec::new();
    for part in parts {
        name.extend(StandIns::name(database, part).to_le_bytes());
        Vec::from_iter(part.visible.ranges().iter().map(|it| it.1)).put(&mut name);
    }
    name
}

fn times(delete: &RowDelete) -> TimeRange {
    TimeRange { min: delete.rows.first, max: delete.rows.last }
}
