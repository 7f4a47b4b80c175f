//! Closing the times that have expired in the databases with rollups. [`crate::retire`] then seals them.

use std::sync::Arc;

use tokio::time::Instant;
use windlass_base::{DatabaseId, HashMap, Sequence};
use windlass_catalog::{Database, Intent, RollupChange, expiry_step};

use crate::{Chores, Outcome};

/// A database with no expired row is left open, which spares its shards a purge. Its past may have deleted ones, and
/// those that a final retention has erased leave it only once their table's time is sealed.
#[derive(Default)]
pub(crate) struct Closer {
    /// For each database that had none: the last entry that had changed it, and when to ask its shards again.
    had_none: HashMap<DatabaseId, (Sequence, Instant)>,
}

impl Closer {
    pub async fn close_what_has_expired(&mut self, chores: &Chores) -> Outcome {
        let may_lag = |it: &Arc<Database>| !it.rollups().is_empty() && it.shortest_retention().is_some();
        if !chores.log.current().databases().any(may_lag) {
            return Ok(());
        }
        chores.clock.catch_up().await?;
        let (now, query) = (chores.clock.for_destroying(), chores.reader.begin().await?);
        let changed_at = |id| query.catalog().database(id).map(|it| it.invalidated);
        self.had_none
            .retain(|&id, &mut (seen, again_at)| changed_at(id) == Some(seen) && Instant::now() < again_at);
        let mut closings = Vec::new();
        for database in query.catalog().databases().filter(|it| it.rollups_lag(now)) {
            if let Some(closing) = database.closing_of_divided_buckets(now) {
                closings.push(closing);
                continue;
            }
            let period = database.shortest_retention().filter(|_| !self.had_none.contains_key(&database.id));
            let Some(period) = period else { continue };
            // A shard that does not answer could not be purged either.
            let Ok(segments) = query.segments(database.id).await else { continue };
            let expired = i128::from(now) - period.as_nanos() as i128;
            let deleted_from = database
                .tables_with_rules()
                .filter(|it| query.catalog().keeps(it.1.invalidated))
                .map(|it| it.0);
            let erased = Vec::from_iter(database.final_expiries());
            let waits = |&table: &_| erased.iter().any(|it| it.awaits_closing(database, table));
            let waiting = Vec::from_iter(deleted_from.filter(waits));
            if segments.iter().any(|it| i128::from(it.time.min) < expired && it.rollup.is_none()) {
                closings.push(Intent::from(RollupChange::Close { now }.of(database)));
            } else if !waiting.is_empty() {
                closings.push(database.closing_of(&waiting, now));
            } else {
                let again_at = Instant::now() + expiry_step(period).min(chores.interval);
                self.had_none.insert(database.id, (database.invalidated, again_at));
            }
        }
        if !closings.is_empty() {
            chores.log.commit_all(closings).await?;
        }
        Ok(())
    }
}
