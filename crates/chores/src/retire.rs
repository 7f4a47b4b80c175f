//! Retiring row deletions once no stored row is subject to them, so that a table can have any number in time, and
//! raw rows that have expired once their rollups have them.
//!
//! The coordinator takes a catalog, and has every shard of a database *purged*: rid of all that its deletions remove,
//! and rolled up as far as it has closed. It then commits their retirement and that sealing. Shards that move or split after their purge start from the purged manifest.
//! Two nodes that do this at once do no harm.
//!
//! A snapshot from before a purge must not be scanned under a catalog from after the retirement, which would
//! show the deleted rows, or after the sealing, which would leave rows out. The catalog notes both, and a scan goes by that.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use windlass_base::DatabaseId;
use windlass_catalog::records::ANY_VALUE;
use windlass_catalog::{Change, Database, MAX_DELETES_PER_TABLE, PastChange, RollupChange};

use crate::close::Closer;
use crate::{Chores, Outcome};

/// A database with this many deletions is seen to at the next look, and any other once in this many looks.
const URGENT_DELETES: usize = MAX_DELETES_PER_TABLE / 4;
const LOOKS_PER_ROUND: u32 = 16;
/// How long the owners may take. Their work is not lost if this runs out.
const PATIENCE: Duration = Duration::from_secs(300);

/// Retires deletions while this node is the coordinator.
pub(crate) async fn run(chores: Arc<Chores>) {
    let mut closer = Closer::default();
    for look in (1..=LOOKS_PER_ROUND).cycle() {
        sleep(chores.env.jitter(chores.interval / 4)).await;
        let catalog = chores.log.current();
        if catalog.coordinator() != Some(chores.log.incarnation()) {
            continue;
        }
        if let Err(error) = closer.close_what_has_expired(&chores).await {
            tracing::warn!(%error, "expired rows cannot be handed over to their rollups yet");
        }
        let catalog = chores.log.current();
        let holds_up_a_lowering = catalog.is_undoing(ANY_VALUE) && catalog.any_value_marks().next().is_some();
        let enough = if look == LOOKS_PER_ROUND || holds_up_a_lowering { 1 } else { URGENT_DELETES };
        let is_due = |database: &&Arc<Database>| {
            database.delete_count() >= enough || awaits_seal(database) || database.grafts().next().is_some()
        };
        for database in catalog.databases().filter(is_due).map(|it| it.id).collect::<Vec<_>>() {
            let outcome = timeout(PATIENCE, retire(&chores, database)).await;
            if let Err(error) = outcome.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                tracing::warn!(%database, %error, "row deletions or expired rows cannot be retired yet");
            }
        }
    }
}

fn awaits_seal(database: &Database) -> bool {
    database.rollups().iter().any(|rollup| rollup.awaits_seal()) && !database.has_reprieved_time()
}

async fn retire(chores: &Chores, database: DatabaseId) -> Outcome {
    let query = chores.reader.begin().await?;
    let Some(found) = query.catalog().database(database) else { return Ok(()) };
    if windlass_base::obeys("A deletion is retired only after a purge") {
        query.purge(database).await?;
    }
    let through = query.catalog().sequence();
    if found.grafts().next().is_some() {
        chores.log.commit(PastChange::EndGrafts { database, through }).await?;
    }
    if awaits_seal(found) {
        chores.log.commit(RollupChange::Seal { through }.of(found)).await?;
    }
    if found.delete_count() > 0 {
        chores.log.commit(Change::RetireDeletes { database, through }).await?;
        chores
            .env
            .metrics()
            .counter("delete_retirements", "Times that this node retired row deletions")
            .inc();
    }
    Ok(())
}
