//! Tells the engine what a catalog has erased: expired times, dropped fields and deleted rows.

use std::sync::Arc;

use tokio::time::Instant;
use windlass_base::{DatabaseId, Env};
use windlass_catalog::{Catalog, RowDelete};
use windlass_scan::TimeRange;
use windlass_segment::{Delete, Erase, Erasures};

/// The erasures of one database at the wall time `now`. The catalog must be at least as new as the data.
pub(crate) fn erasures(catalog: &Catalog, database: DatabaseId, now: i64) -> Erase {
    let database = catalog.database(database).cloned();
    let of_table = move |table| {
        let Some(database) = &database else { return Erasures::default() };
        let rules = database.rules(table);
        let delete = |RowDelete { sequence, rows, .. }: &RowDelete| Delete {
            sequence: *sequence,
            time: TimeRange { min: rows.first, max: rows.last },
            tags: rows.tags.clone(),
        };
        // What had expired when a retention was lengthened stays gone, like rows that were deleted then.
        let expired = database.expiries(table).filter_map(|(sequence, before)| {
            Some(Delete {
                sequence,
                time: TimeRange { min: i64::MIN, max: before.checked_sub(1)? },
                tags: vec![],
            })
        });
        Erasures {
            keep_from: database.kept_from(table, now),
            dropped_columns: rules.dropped_fields.clone(),
            deletes: rules.deletes.iter().map(delete).chain(expired).collect(),
        }
    };
    Erase { sequence: catalog.sequence(), of_table: Arc::new(of_table) }
}

/// The time by which rows are destroyed. Unlike the wall clock it cannot jump ahead, so a clock that is
/// set wrongly while the node runs hides rows for a while but loses none. It also lags: a rewrite may drop
/// an overwrite before the value under it, and no node whose clock is a little behind may show that.
pub(crate) struct CautiousClock {
    wall_at_start: i64,
    started: Instant,
}

impl CautiousClock {
    const LAG_NANOS: i64 = 60_000_000_000;

    pub fn new(env: &Env) -> Self {
        Self { wall_at_start: env.wall_nanos(), started: Instant::now() }
    }

    pub fn now(&self, env: &Env) -> i64 {
        let steady = self.wall_at_start.saturating_add(self.started.elapsed().as_nanos() as i64);
        steady.min(env.wall_nanos()).saturating_sub(Self::LAG_NANOS)
    }
}
