//! The buckets that a past state had not rolled up yet, and so computed from its raw rows.
//!
//! A state's freed rows follow from two entries: the stamp of the last write among them, and the last other change of its
//! database. All states that share those share one extract, which is made from the first, where the rollups lagged most.

use std::collections::BTreeSet;
use std::sync::Arc;

use windlass_base::{RollupId, Sequence, TableId};
use windlass_catalog::records::EXACT_MEANS;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Cut, Database, Places, Rollup, Settlement};
use windlass_cuts::keys::Kept;
use windlass_files::cache::StoredSegment;
use windlass_files::erase::{delete, erasures, seams};
use windlass_files::{Error, segment_format};
use windlass_manifest::Part;
use windlass_scan::TimeRange;
use windlass_segment::{Erase, Keep};

use super::{Settling, buckets, extract, read, roll_only, unless_lost};
use crate::state::State;

/// While freed rows were written every second, an extract for each would be larger than they are, and give them away. So
/// only the newest states get one: so many, and as long as they have read less than this.
const MOST_STATES: usize = 256;
const MOST_BYTES: u64 = 4 << 30;

/// The two entries that a state's freed rows follow from, unless they are not known or an undelete was under way.
fn origin(state: &State<'_>, settlement: &Settlement) -> Option<(Sequence, Sequence)> {
    let database = state.catalog.database(state.database).filter(|it| it.grafts().next().is_none())?;
    Some((settlement.writes.last_below(state.below)?, database.invalidated))
}

fn key(settlement: &Settlement, origin: (Sequence, Sequence)) -> Kept {
    extract(settlement, &origin.encode())
}

/// `None` if a state had rolled up all the rows that a settlement frees. Otherwise, about how many bytes that reads.
async fn lag(state: &State<'_>, settlement: &Settlement, now: &Database) -> Result<Option<u64>, Error> {
    let Some(then) = state.catalog.database(state.database) else { return Ok(None) };
    let Some(newest) = then.rollups().last() else { return Ok(None) };
    let (parts, unflushed) = state.listed().await?;
    let freed = TimeRange { min: i64::MIN, max: settlement.end(now).saturating_sub(1) };
    let raw = || parts.iter().filter(|it| it.summary.rollup.is_none());
    let mut behind =
        raw().map(|it| it.pending(newest.since).intersect(freed)).fold(TimeRange::EMPTY, TimeRange::union);
    if unflushed.into_iter().any(|from| settlement.writes.may_have_from(from, state.below)) {
        behind = freed;
    }
    let bytes = raw().filter(|it| it.summary.time.overlaps(behind)).map(Part::stored_bytes).sum();
    Ok((!behind.is_empty()).then_some(bytes))
}

/// The parts that go above a state's own, for a copy of some `tables`. The rollups that lack some are added to `lacking`.
pub(crate) async fn figures(
    state: &State<'_>,
    tables: &[TableId],
    [then, now]: [&Database; 2],
    lacking: &mut BTreeSet<Arc<str>>,
) -> Result<Vec<Part>, Error> {
    let mut parts = Vec::new();
    for settlement in Vec::from_iter(now.settlements()) {
        let was_open = |rollup: &&Arc<Rollup>| {
            let was_open = |&table| {
                rollup.covers(table)
                    && rollup.follows_from(table) < settlement.whole_from(now, rollup.id, table)
            };
            now.rollup(rollup.id).is_some() && tables.iter().any(was_open)
        };
        let names = Vec::from_iter(then.listed_rollups().filter(was_open).map(|it| it.terms.name.clone()));
        if names.is_empty() {
            continue;
        }
        let kept = match origin(state, &settlement) {
            Some(origin) => read(state.keeper, state.database, &key(&settlement, origin)).await?,
            None => None,
        };
        match kept {
            Some(kept) => parts.extend(kept),
            None if lags(state, &settlement, now).await? => lacking.extend(names),
            None => {}
        }
    }
    Ok(parts)
}

pub(super) async fn lags(state: &State<'_>, settlement: &Settlement, now: &Database) -> Result<bool, Error> {
    Ok(lag(state, settlement, now).await?.is_some())
}

impl Settling<'_> {
    /// Goes back from the present, to the first state of each origin.
    pub(super) async fn keep_states(&self, horizon: Cut) -> Result<(), Error> {
        let Self { keeper, database, ref settlement, .. } = *self;
        let (mut last, mut below, mut bytes) = (self.catalog.clone(), settlement.entry, 0);
        for _ in 0..MOST_STATES {
            let found = last.database(database.id).zip(settlement.writes.last_below(below));
            let Some((changed, written)) = found.map(|(it, written)| (it.invalidated, written)) else {
                break;
            };
            let entry = changed.max(written).max(horizon.sequence);
            let (catalog, _) = keeper.past().catalog_at(entry, None).await?;
            let first = entry.max(written.next());
            let state = State { keeper, catalog: &catalog, database: database.id, table: None, below: first };
            bytes += unless_lost(self.keep_state(&state).await)?.unwrap_or(0);
            if bytes > MOST_BYTES || first <= horizon.sequence {
                break;
            }
            below = entry;
            last = if changed > written {
                keeper.past().catalog_at(Sequence(entry.0 - 1), None).await?.0
            } else {
                catalog
            };
        }
        Ok(())
    }

    /// Returns about how many bytes it has read.
    async fn keep_state(&self, state: &State<'_>) -> Result<u64, Error> {
        let Some(origin) = origin(state, &self.settlement) else { return Ok(0) };
        let (lag, mut raw, mut rolls) =
            (lag(state, &self.settlement, self.database).await?, Vec::new(), Vec::new());
        if lag.is_some() {
            raw = self.raw(state.parts().await?).await?;
            let (keep, end): (Keep, _) =
                (Arc::new(|_| Some(Places::ALL)), self.settlement.end(self.database));
            rolls.extend(self.database.rollups().iter().map(|rollup| {
                let inputs = raw.iter().map(StoredSegment::for_engine).collect();
                let engine = self
                    .keeper
                    .engine
                    .erasing(self.erasures(state.catalog, rollup.id))
                    .writing(segment_format(self.catalog));
                engine.roll_up(rollup.id, inputs, keep.clone(), end, self.catalog.sequence())
            }));
        }
        // An empty one is kept too, since a later state may only seem to lag.
        self.keep(key(&self.settlement, origin), &raw, rolls).await?;
        Ok(lag.unwrap_or(0))
    }

    /// Those of a state, with all that is final by now. A rollup sees only the buckets that are being settled.
    fn erasures(&self, then: &Catalog, rollup: RollupId) -> Erase {
        let (now, settlement, id) = (self.database.clone(), self.settlement.clone(), self.database.id);
        let (former, stored) = (then.database(id).cloned(), erasures(then, id, i64::MIN).of_table);
        let has_remainders = self.catalog.level() >= EXACT_MEANS.level();
        let of_table = move |table| {
            let (mut erasures, buckets) =
                (stored(table), buckets(&now, former.as_deref(), &settlement, rollup, table));
            erasures.deletes.extend(now.finals_of(table).iter().map(delete));
            erasures.dropped_columns.clone_from(&now.rules(table).dropped_fields);
            for rules in &mut erasures.rollups {
                rules.has_remainders = has_remainders;
                rules.seams = now.rollup(rules.id).map(|it| seams(it, table)).unwrap_or_default();
            }
            roll_only(&mut erasures, rollup, buckets, |_| false);
            erasures
        };
        Erase { sequence: self.catalog.sequence(), of_table: Arc::new(of_table) }
    }
}
