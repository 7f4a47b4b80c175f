//! Putting erasures on record that were made without one. The log still has them.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use windlass_base::{DatabaseId, Sequence};
use windlass_catalog::records::{DROP_ROLLUP, PURGE};
use windlass_catalog::{
    Catalog, Change, Cut, Entry, Final, FinalExpiry, Happened, Happening, Intent, MAX_DELETES_PER_DATABASE,
    PastDeletes, Records,
};
use windlass_files::Error;
use windlass_log::stored::read_entries;

use crate::Keeper;

/// What was erased more entries than this before a past began has left the store, unless its deletion is still in force.
const LOOK_BACK: u64 = 4096;
/// Release 0.8.0 moves the horizon once more as a past begins, within this many nanoseconds.
const SECOND_START: u64 = 10_000_000_000;
const READS_AT_ONCE: usize = 32;

/// Records the bounds of the periods that release 0.8.0 has shortened for good. Returns a catalog that has all of them.
pub(crate) async fn shortenings(keeper: &Keeper, id: DatabaseId) -> Result<Arc<Catalog>, Error> {
    let (mut catalog, mut end) = (keeper.log.current(), Sequence(u64::MAX));
    while let Some(sequence) = catalog.database(id).and_then(|it| it.unrecorded_shortening(end))
        && catalog.keeps(sequence)
    {
        let found = expiries_in(keeper, &keeper.past().entry(sequence).await?, &mut None).await?;
        let notes = Vec::from_iter(found.iter().filter(|it| it.0 == id).map(|it| it.1.note(id)));
        if !notes.is_empty() {
            catalog = keeper.log.commit([notes, vec![catalog.call_for_scrub(id)]].concat()).await?;
        }
        end = sequence;
    }
    Ok(catalog)
}

/// Records what was erased before a past began, if the horizon is still its first cut. Those rows may not have left the
/// store by then, and so have become part of it.
pub(crate) async fn before_the_past(keeper: &Keeper) -> Result<(), Error> {
    let catalog = keeper.log.current();
    let Some(Cut { sequence: mut horizon, time }) = catalog.horizon() else { return Ok(()) };
    let (mut before, _) = keeper.past().catalog_at(Sequence(horizon.0 - 1), None).await?;
    if let Some(first) = before.horizon().filter(|it| time.abs_diff(it.time) < SECOND_START) {
        horizon = first.sequence;
        (before, _) = keeper.past().catalog_at(Sequence(horizon.0 - 1), None).await?;
    }
    if before.horizon().is_some() || before.databases().next().is_none() {
        return Ok(());
    }
    let first = Sequence(horizon.0.saturating_sub(LOOK_BACK).max(1));
    let Look { deletes, mut notes, dropped_from } = look(keeper, first, horizon).await?;
    let mut intents = Vec::<Intent>::new();
    for then in before.databases() {
        let id = then.id;
        let in_force = then
            .tables_with_rules()
            .flat_map(|(table, it)| it.deletes.iter().map(move |it| (table, it.clone())));
        let older = in_force.filter(|it| it.1.sequence < first);
        let all =
            deletes.standing(id).iter().rev().cloned().chain(older).filter(|it| it.1.sequence < horizon);
        let finals =
            all.take(MAX_DELETES_PER_DATABASE).map(|(table, delete)| Final { table, delete }.note(id));
        let changes = Vec::from_iter(finals.chain(notes.remove(&id).into_iter().flatten()));
        let is_news = catalog.database(id).is_some_and(|it| it.late_erasure() < Some(horizon));
        if is_news && (!changes.is_empty() || dropped_from.contains(&id)) {
            intents.push([changes, vec![catalog.call_for_scrub(id)]].concat().into());
        }
    }
    // A database that has been dropped meanwhile refuses its own.
    if !intents.is_empty() {
        keeper.log.commit_all(intents).await?;
    }
    Ok(())
}

/// What some entries have erased.
#[derive(Default)]
struct Look {
    deletes: PastDeletes,
    /// Those of shorter periods.
    notes: BTreeMap<DatabaseId, Vec<Change>>,
    dropped_from: BTreeSet<DatabaseId>,
}

async fn look(keeper: &Keeper, first: Sequence, last: Sequence) -> Result<Look, Error> {
    let (mut look, mut known) = (Look::default(), None);
    let mut entries =
        pin!(read_entries(&keeper.bucket, first, READS_AT_ONCE).take((last.0 - first.0 + 1) as usize));
    while let Some(entry) = entries.try_next().await? {
        look.deletes.take(&entry)?;
        let drops = Happened::in_entry(&entry)?.into_iter().filter(|it| {
            matches!(it.what, Happening::Dropped { is_final: true, .. } | Happening::FieldsDropped { .. })
        });
        let purges =
            Records::new(&entry.records).flatten().filter(|it| [PURGE, DROP_ROLLUP].contains(&it.id));
        let scopes = drops.map(|it| it.scope).chain(purges.map(|it| it.scope));
        look.dropped_from.extend(scopes.filter_map(|it| it.database()));
        if FinalExpiry::may_be_in(&entry) {
            for (id, expiry) in expiries_in(keeper, &entry, &mut known).await? {
                look.notes.entry(id).or_default().push(expiry.note(id));
            }
        }
    }
    Ok(look)
}

/// `known` is a catalog from before the entry, if there is one, and becomes that after it.
async fn expiries_in(
    keeper: &Keeper,
    entry: &Entry,
    known: &mut Option<Arc<Catalog>>,
) -> Result<Vec<(DatabaseId, FinalExpiry)>, Error> {
    let old = keeper.past().catalog_after(known.take(), Sequence(entry.sequence.0 - 1)).await?;
    let new = known.insert(keeper.past().catalog_after(Some(old.clone()), entry.sequence).await?);
    keeper.clock.sync().await?;
    Ok(FinalExpiry::in_entry(entry, [&old, new], keeper.clock.settled_by_last_reading()))
}
