//! Restoring a database to a past time, and taking a deletion back, on the node that is asked to.
//!
//! Both list the parts of a past state and commit a graft. From then on the coordinator sees it through, should this node fail.

mod dates;
mod delays;
mod figures;
mod moment;
pub(super) mod sealed;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};
use windlass_base::{DatabaseId, Sequence, TableId};
use windlass_catalog::records::CUTS;
use windlass_catalog::{
    Catalog, Change, Cut, Database, Graft, GraftKind, Intent, Original, PastChange, Refusal, Scope,
    TableSchema, policy_database,
};
use windlass_cuts::PastError;
use windlass_cuts::keys::Kept;
use windlass_files::Error;
use windlass_log::{CommitError, LogError};
use windlass_scan::TimeRange;

use super::graft::undelete::beside;
use super::lists::List;
use super::scrub::{self, unrecorded};
use super::state::State;
use crate::Keeper;

/// An unfinished restore is destroyed after this long, and an unfinished undelete no longer holds the past back.
const PATIENCE: Duration = Duration::from_secs(3600);
/// How long a deletion waits for its shards to flush the WAL of an old release.
const MIGRATION_PATIENCE: Duration = Duration::from_secs(15);
/// The horizon of a new past may move once more, within so many nanoseconds.
const BEGUN_WITHIN: i64 = 600_000_000_000;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Why nothing was restored or taken back.
#[derive(Debug, thiserror::Error)]
pub enum Unrestored {
    /// With the earliest time that is kept.
    #[error("the past does not reach back so far")]
    TooEarly(i64),
    /// With the nearest times on either side that can be had.
    #[error(
        "the state at that time is not known: no cut has the last changes before it, since a node was paused or \
         the catalog could not commit"
    )]
    Uncut([i64; 2]),
    #[error("{0}")]
    NotFound(String),
    #[error(transparent)]
    Failed(Error),
}

impl<E: Into<Error>> From<E> for Unrestored {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

/// A copy that lacks only its graft.
pub struct Prepared {
    pub database: DatabaseId,
    pub graft: Graft,
    pub cut: Cut,
    pub original: Original,
    /// The rollups that may lack buckets.
    pub lacking: BTreeSet<Arc<str>>,
}

impl Keeper {
    /// Makes a dropped database `name` with the schema that `source`, or its `table`, had at the wall time `time`.
    pub async fn prepare_restore(
        &self,
        source: &str,
        table: Option<&str>,
        time: i64,
        name: &str,
    ) -> Result<Prepared, Unrestored> {
        loop {
            if let Some(prepared) = Box::pin(self.try_restore(source, table, time, name)).await? {
                return Ok(prepared);
            }
        }
    }

    /// `None` if a settlement has come meanwhile, and may have freed raw rows that it counted on. No other comes once the copy exists.
    async fn try_restore(
        &self,
        source: &str,
        table: Option<&str>,
        time: i64,
        name: &str,
    ) -> Result<Option<Prepared>, Unrestored> {
        let keeper = self;
        let (then, cut) = Box::pin(moment::at(keeper, source, time)).await?;
        let missing =
            |what: &str, name| Unrestored::NotFound(format!("there was no {what} {name} at that time"));
        let database = then.database_meant(source).ok_or_else(|| missing("database", source))?.clone();
        let (_, mut tables) = keeper.past().catalog_at(then.sequence(), Some(database.id)).await?;
        tables.retain(|it| table.is_none_or(|table| *it.name == *table));
        let only = table
            .map(|table| tables.first().map(|it| it.id).ok_or_else(|| missing("table", table)))
            .transpose()?;
        let now = Box::pin(unrecorded::shortenings(keeper, database.id)).await?;
        tables.retain(|it| !now.is_table_dropped(database.id, it.id));
        if now.is_destroyed(only.map_or(Scope::Database(database.id), |it| Scope::Table(database.id, it))) {
            return Err(destroyed(table.unwrap_or(source)));
        }
        check_names_of_rollups(&now, &database, only, name).map_err(CommitError::Refused)?;
        let state = State { keeper, catalog: &then, database: database.id, table: only, below: cut.sequence };
        let copied = Vec::from_iter(tables.iter().map(|it| it.id));
        let mut parts = scrub::for_a_copy(keeper, &now, database.id, &copied, state.parts().await?).await?;
        let mut lacking = Box::pin(figures::add_cut_buckets(&state, &copied, &mut parts)).await?;
        lacking.extend(Box::pin(figures::add_settled(&state, &now, &copied, &mut parts)).await?);
        let list = List { tables: copied, ..List::of(parts) };
        let graft = seed(&state, list, GraftKind::Restore).await?;
        let original = Original { database, tables, sequence: then.sequence(), as_of: time };
        let database = copy_schema(keeper, &original, &graft, name).await?;
        let settled =
            |it: &Catalog| it.database(graft.source).and_then(|it| Some(it.settlements().last()?.entry));
        if settled(&keeper.log.current()) > settled(&now) {
            keeper.log.commit(Change::DropDatabase { database }).await?;
            return Ok(None);
        }
        Ok(Some(Prepared { database, graft, cut, original, lacking }))
    }

    /// The graft that takes a table's last deletion back. It may have been committed already.
    pub async fn prepare_undelete(&self, table: &TableSchema) -> Result<Graft, Unrestored> {
        let (keeper, database) = (self, table.database);
        let catalog = keeping(keeper).await?;
        if let Some(graft) = catalog.database(database).and_then(|it| it.undeleting(table.id)) {
            return Ok(graft);
        }
        let none = || {
            Unrestored::NotFound(format!("table {} has no deletion that can still be taken back", table.name))
        };
        let last =
            table.undoable_deletes().last().filter(|it| catalog.keeps(it.sequence)).ok_or_else(none)?;
        let expired = keeper.lapsed_cut(&catalog).await?;
        // The way to one that a promotion has made leads through the later ones.
        let mut reprieves = catalog.database(database).into_iter().flat_map(|it| it.reprieves());
        let is_reprieved = reprieves.any(|it| it.table == table.id && it.was_open_from.is_none());
        if expired.is_some_and(|cut| cut.sequence > last.sequence) && !is_reprieved {
            return Err(none());
        }
        let (then, _) = keeper.past().catalog_at(Sequence(last.sequence.0 - 1), None).await?;
        let (deletes, others) = beside(&last, table.undoable_deletes(), &then, (database, table.id));
        let state = State { keeper, catalog: &then, database, table: Some(table.id), below: last.sequence };
        let list = List { deletes: others, ..List::of(state.parts().await?) };
        Ok(seed(&state, list, GraftKind::Undelete { table: table.id, deletes }).await?)
    }

    /// Returns once a deletion from some tables could be taken back, with the time until which, and the change that holds every
    /// node to that. The past cannot read the WAL of an old release, so after a migration this has that flushed.
    pub async fn offer_undo(&self, tables: &[(DatabaseId, TableId)]) -> Result<(i64, Change), Error> {
        let (keeper, deadline) = (self, Instant::now() + MIGRATION_PATIENCE);
        let is_young = |it: Cut| keeper.clock.for_cuts().saturating_sub(it.time) < BEGUN_WITHIN;
        if keeper.log.current().horizon().is_none_or(is_young) {
            Box::pin(super::janitor::begin(keeper)).await?;
        }
        for &(database, table) in tables {
            while Box::pin(has_old_wal(keeper, database, table)).await? {
                if Instant::now() > deadline {
                    let why = "the table has not been flushed since its migration, so a delete could not be undone yet";
                    return Err(LogError::Unavailable(why.into()).into());
                }
                let flush = async { keeper.reader.begin().await?.purge(database).await };
                _ = timeout_at(deadline, Box::pin(flush)).await;
                sleep(RETRY_PAUSE).await;
            }
        }
        let window = keeper.config.undo_window;
        let until =
            keeper.clock.for_tokens().saturating_add(window.as_nanos().try_into().unwrap_or(i64::MAX));
        Ok((until, Change::offer_undo(window, until)))
    }

    /// Whether an undelete may yet bring rows of a table back that lie in some times.
    pub async fn may_undelete(
        &self,
        database: DatabaseId,
        table: TableId,
        time: TimeRange,
    ) -> Result<bool, Error> {
        let (keeper, catalog) = (self, self.log.current());
        let Some(schema) = keeper.log.table_by_id(database, table).await? else { return Ok(false) };
        let deletes = schema.undoable_deletes().filter(|it| it.rows.first <= time.max).map(|it| it.sequence);
        let pending = catalog.database(database).and_then(|it| it.undeleting(table)).map(|it| it.below);
        if pending.is_some_and(|it| !catalog.keeps(it)) {
            return Ok(true);
        }
        let mut known = None;
        for below in BTreeSet::from_iter(deletes.chain(pending).filter(|&it| catalog.keeps(it))) {
            let then = keeper.past().catalog_after(known.take(), Sequence(below.0 - 1)).await?;
            let state = State { keeper, catalog: known.insert(then), database, table: Some(table), below };
            if state.parts().await?.iter().any(|it| it.summary.may_hold(table, time)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// [`Self::see_through`] for all of a database's grafts.
    pub async fn finish_grafts(&self, database: DatabaseId) -> Result<Arc<Catalog>, String> {
        let mut catalog = self.log.current();
        for graft in Vec::from_iter(catalog.database(database).into_iter().flat_map(|it| it.grafts())) {
            catalog = self.see_through(database, &graft).await?;
        }
        Ok(catalog)
    }
}

/// A copy's rollups go by the names of its policies. A copy that is itself a policy lends them to no other.
fn check_names_of_rollups(
    catalog: &Catalog,
    then: &Database,
    only: Option<TableId>,
    name: &str,
) -> Result<(), Refusal> {
    let lasts = |id| catalog.database(then.id).is_some_and(|it| it.rollup(id).is_some());
    for rollup in then.listed_rollups().filter(|it| lasts(it.id) && only.is_none_or(|table| it.covers(table)))
    {
        let policy = policy_database(name, &rollup.terms.name);
        if policy == name || !name.contains('/') && catalog.database_named(&policy).is_some() {
            return Err(Refusal::Exists(format!("a policy '{policy}' with the name of its rollup")));
        }
    }
    Ok(())
}

fn destroyed(name: &str) -> Unrestored {
    Unrestored::NotFound(format!("{name} has been dropped for good since then"))
}

async fn has_old_wal(keeper: &Keeper, database: DatabaseId, table: TableId) -> Result<bool, Error> {
    let catalog = keeper.log.current();
    let Some(found) = catalog.database(database).filter(|_| catalog.level() >= CUTS.level()) else {
        return Ok(false);
    };
    for shard in found.shards_of_table(table) {
        // Rows of a stream are flushed after those of a WAL.
        if catalog.progress(database, shard.id).is_some_and(|it| it.wal.is_none() && !it.places.is_empty()) {
            continue;
        }
        match keeper.files().manifest_below(&catalog, shard, Sequence(u64::MAX)).await {
            Ok(manifest) if !manifest.logs.is_empty() || catalog.route(shard).is_none() => return Ok(true),
            Ok(_) | Err(PastError::Lost { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(false)
}

async fn keeping(keeper: &Keeper) -> Result<Arc<Catalog>, Error> {
    let catalog = keeper.log.fresh().await?;
    catalog.require("the past", CUTS.level()).map_err(|gate| CommitError::Refused(Refusal::Gated(gate)))?;
    Box::pin(super::janitor::begin(keeper)).await?;
    Ok(keeper.log.current())
}

/// The start of the undo window.
pub(super) fn earliest(keeper: &Keeper, catalog: &Catalog) -> i64 {
    keeper.clock.undoing_ended_before(catalog, keeper.config.undo_window, Duration::ZERO)
}

async fn seed(state: &State<'_>, list: List, kind: GraftKind) -> Result<Graft, PastError> {
    let State { keeper, database: source, below, .. } = *state;
    let (id, until) =
        (keeper.env.random(), keeper.clock.for_tokens().saturating_add(PATIENCE.as_nanos() as i64));
    keeper.bucket.put(&Kept::Parts { until: below, id }.key(source), list.encode(keeper.cluster)).await?;
    Ok(Graft { id, source, below, since: Sequence(0), until, kind })
}

async fn copy_schema(
    keeper: &Keeper,
    original: &Original,
    graft: &Graft,
    name: &str,
) -> Result<DatabaseId, Unrestored> {
    let Graft { id: nonce, source, until, .. } = *graft;
    let tables = original.tables.iter().map(|it| it.name.to_string()).collect();
    let catalog =
        keeper.log.commit(PastChange::BeginCopy { source, name: name.into(), nonce, until, tables }).await?;
    let own = |it: &Arc<Database>| Some((it.clone(), it.borrower().filter(|it| it.nonce == nonce)?));
    let (copy, borrower) = catalog.databases().find_map(own).ok_or_else(|| destroyed(name))?;
    let source = catalog.database(source).ok_or_else(|| destroyed(&original.database.name))?;
    let mut intents = original.fill(source, &copy, borrower.first_table);
    let finals = original.finals(source, borrower.first_table);
    let scrub = finals.first().map(|_| catalog.call_for_scrub(copy.id));
    let notes = original.restate(source, copy.id, borrower.first_table);
    intents.extend(finals.iter().map(|it| it.note(copy.id)).chain(notes).chain(scrub).map(Intent::from));
    keeper
        .log
        .commit_all(intents)
        .await?
        .into_iter()
        .collect::<Result<(), _>>()
        .map_err(CommitError::Refused)?;
    Ok(copy.id)
}
