//! The figures that the past computes from raw rows which a final retention erases.
//!
//! One rule: those rows stay until all such figures are stored as *extracts*, and a [`Settlement`] says so. An extract is
//! a list of parts, whose ID is a hash of what it is the figures of. So whoever finds none knows that, and says so.
//!
//! | Module | Extracts of |
//! |---|---|
//! | `states` | The buckets that a past state had not rolled up yet |
//! | `seams` | The buckets that it had rolled up whole, and that a seam has divided since |
//! | `undeletes` | The buckets of a deletion, as they will be if it is taken back |

pub(crate) mod seams;
pub(crate) mod states;
pub(crate) mod undeletes;

use std::ops::Range;
use std::sync::Arc;

use windlass_base::{DatabaseId, HashMap, RollupId, Sequence, TableId};
use windlass_batch::Row;
use windlass_catalog::records::SETTLEMENT;
use windlass_catalog::{Catalog, Cut, Database, PastChange, Settlement, Writes};
use windlass_cuts::PastError;
use windlass_cuts::keys::Kept;
use windlass_files::Error;
use windlass_files::cache::StoredSegment;
use windlass_files::merging::explain;
use windlass_manifest::{Part, Rank};
use windlass_scan::TimeRange;
use windlass_segment::{Delete, Erasures, RollUp};

use crate::lists::{self, List, StandIns};
use crate::logged::{Logged, streams_between};
use crate::{Keeper, give_up};

/// A settlement in the making.
struct Settling<'a> {
    keeper: &'a Keeper,
    catalog: &'a Arc<Catalog>,
    database: &'a Arc<Database>,
    settlement: Settlement,
    stand_ins: StandIns,
}

/// Makes the settlement that is due, if any. One that is refused for now waits in `made`.
pub(crate) async fn settle(
    keeper: &Keeper,
    id: DatabaseId,
    made: &mut Option<Settlement>,
) -> Result<(), Error> {
    let catalog = &keeper.log.current();
    let Some(database) = catalog.database(id).filter(|_| catalog.level() >= SETTLEMENT.level()) else {
        *made = None;
        return Ok(());
    };
    let (Some(due), Some(horizon)) = (database.due_settlement(catalog.sequence()), catalog.horizon()) else {
        return Ok(());
    };
    if catalog.is_past_being_read(id) {
        return Ok(());
    }
    if made.is_none() {
        let mut settling = Settling {
            keeper,
            catalog,
            database,
            settlement: due,
            stand_ins: StandIns::of(keeper, id).await?,
        };
        settling.settlement.writes =
            unless_lost(settling.writes(horizon).await)?.unwrap_or_else(Writes::unknown);
        unless_lost(Box::pin(settling.keep_states(horizon)).await)?;
        unless_lost(Box::pin(settling.keep_seams(horizon)).await)?;
        Box::pin(settling.keep_undeletes()).await?;
        *made = Some(settling.settlement);
    }
    if let Some(settlement) = made.clone() {
        keeper.log.commit(PastChange::Settle { database: id, settlement }).await?;
    }
    *made = None;
    Ok(())
}

/// For a lowering. An older release would take the buckets that a settlement has made final for whole, so the past from
/// before that is given up.
pub(crate) async fn unsettle(keeper: &Keeper) -> Result<(), Error> {
    let catalog = keeper.log.fresh().await?;
    let last = catalog.databases().filter_map(|it| Some(it.settlements().last()?.entry)).max();
    let Some(last) = last.filter(|&it| catalog.keeps(it)) else {
        let changes = Vec::from_iter(catalog.databases().flat_map(|it| it.unsettle()));
        return if changes.is_empty() { Ok(()) } else { Ok(keeper.log.commit(changes).await.map(drop)?) };
    };
    give_up::through(keeper, &catalog, last, "the last final retention under a rollup").await
}

/// The same for seams, whose buckets are all final by then. The past from before that is given up.
///
/// `found` keeps the lowering that it has searched for, and what it found.
pub(crate) async fn unseam(
    keeper: &Keeper,
    found: &mut Option<(Sequence, Option<Sequence>)>,
) -> Result<(), Error> {
    let seen = keeper.log.fresh().await?;
    let Some(descent) = seen.descent() else { return Ok(()) };
    let last = match *found {
        Some((since, last)) if since == descent.since => last,
        _ => found.insert((descent.since, last_with_open_seam(keeper, &seen).await?)).1,
    };
    if let Some(last) = last.filter(|&it| seen.keeps(it)) {
        give_up::through(keeper, &seen, last, "the end of a bucket that a final retention has divided")
            .await?;
    }
    let now = keeper.log.current();
    let spent = Vec::from_iter(now.databases().flat_map(|it| now.spent_seams(it.id, &seen)));
    if !spent.is_empty() && last.is_none_or(|it| !now.keeps(it)) && now.grafts().next().is_none() {
        keeper.log.commit(spent).await?;
    }
    Ok(())
}

/// The last entry from the horizon on at which the bucket of a seam that `now` has was not final yet.
async fn last_with_open_seam(keeper: &Keeper, now: &Catalog) -> Result<Option<Sequence>, Error> {
    let has_seams = now.databases().flat_map(|it| it.rollups()).any(|it| !it.seams().is_empty());
    let Some(horizon) = now.horizon().filter(|_| has_seams) else { return Ok(None) };
    let (mut open, mut past) = (keeper.past().catalog_after(None, horizon.sequence).await?, now.sequence());
    if now.were_seams_past_in(&open) {
        return Ok(None);
    }
    while open.sequence().next() < past {
        let middle = Sequence(open.sequence().0.midpoint(past.0));
        match keeper.past().catalog_after(Some(open.clone()), middle).await? {
            then if now.were_seams_past_in(&then) => past = middle,
            then => open = then,
        }
    }
    Ok(Some(open.sequence()))
}

/// An erasure does not wait for what is lost. Whoever needs the extract is told.
fn unless_lost<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(error) if error.is_lasting() => {
            tracing::error!(%error, "some figures cannot be kept for the past of a final retention");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

/// `None` if it was not made, or is lost.
async fn read(keeper: &Keeper, database: DatabaseId, extract: &Kept) -> Result<Option<Vec<Part>>, Error> {
    match List::read(keeper, database, extract).await {
        Err(PastError::Lost { .. }) => Ok(None),
        read => Ok(Some(read?.parts)),
    }
}

/// The buckets that lose their raw rows by a settlement, and that were not final yet in the database as it was `then`.
fn buckets(
    now: &Database,
    then: Option<&Database>,
    settlement: &Settlement,
    rollup: RollupId,
    table: TableId,
) -> Range<i64> {
    let whole = now.rollup(rollup).map_or(i64::MAX, |it| now.whole_from(it, table));
    let open = then.and_then(|it| it.rollup(rollup)).map_or(i64::MIN, |it| it.follows_from(table));
    whole.max(open)..settlement.whole_from(now, rollup, table)
}

/// Leaves `erasures` one rollup, which sees only some `buckets`, and takes a seam for news only if `is_new` holds of its entry.
fn roll_only(
    erasures: &mut Erasures,
    rollup: RollupId,
    buckets: Range<i64>,
    is_new: impl Fn(Sequence) -> bool,
) {
    let later = TimeRange { min: buckets.end, max: i64::MAX };
    erasures.deletes.push(Delete { sequence: Sequence(u64::MAX), time: later, tags: Vec::new() });
    erasures.rollups.retain(|it| it.id == rollup && !buckets.is_empty());
    for rules in &mut erasures.rollups {
        rules.follows_from = buckets.start;
        rules.seams.iter_mut().filter(|it| !is_new(it.sequence)).for_each(|it| it.sequence = Sequence(0));
    }
}

impl Settling<'_> {
    /// Reads all that the database has logged since the horizon.
    async fn writes(&self, horizon: Cut) -> Result<Writes, Error> {
        let Self { keeper, catalog, database, ref settlement, .. } = *self;
        let (then, _) = keeper.past().catalog_at(horizon.sequence, None).await?;
        let (mut writes, mut ends) = (Writes::none(), HashMap::default());
        let end_of =
            |table| database.rollups_of(table).map(|it| settlement.whole_from(database, it.id, table)).max();
        let mut is_freed =
            |row: Row<'_>| Some(row.time()) < *ends.entry(row.table()).or_insert_with(|| end_of(row.table()));
        for (stream, from) in streams_between([&then, catalog], database.id, |_| true) {
            let mut logged =
                Logged::open(keeper, &then, (database.id, stream, from), catalog.sequence()).await?;
            while let Some(pieces) = logged.next().await? {
                for piece in &pieces {
                    if logged.rows_of(piece)?.any(&mut is_freed) {
                        writes.add(stream, piece.slot, piece.stamp);
                    }
                    tokio::task::yield_now().await;
                }
            }
        }
        Ok(writes)
    }

    /// The segments of a state's raw rows, as they are stored by now.
    async fn raw(&self, mut parts: Vec<Part>) -> Result<Vec<Arc<StoredSegment>>, Error> {
        let (keeper, id, end) = (self.keeper, self.database.id, self.settlement.end(self.database));
        parts.retain(|it| it.summary.rollup.is_none() && it.summary.time.min < end);
        Ok(self
            .stand_ins
            .apply(keeper, id, parts)
            .await?
            .into_iter()
            .map(|part| keeper.handle(id, part))
            .collect())
    }

    /// Stores what some rollups make of `raw`.
    async fn keep(&self, extract: Kept, raw: &[Arc<StoredSegment>], rolls: Vec<RollUp>) -> Result<(), Error> {
        let (keeper, id, mut parts) = (self.keeper, self.database.id, Vec::new());
        for mut roll in rolls {
            let _turn = keeper.turns.wait().await;
            loop {
                match roll.next().await {
                    Ok(Some(built)) => parts.push(lists::store(keeper, id, built, Rank(1)).await?),
                    Ok(None) => break,
                    Err(error) => return Err(explain(raw, error).await),
                }
            }
        }
        keeper.bucket.put(&extract.key(id), List::of(parts).encode(keeper.cluster)).await?;
        Ok(())
    }
}

fn extract(settlement: &Settlement, of: &[u8]) -> Kept {
    // The ID of a witness comes of a shard's digits, which two small entries could spell.
    Kept::Parts { until: settlement.entry, id: xxhash_rust::xxh3::xxh3_64(&[b"extract", of].concat()) }
}
