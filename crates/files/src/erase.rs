//! Tells the engine what a catalog has erased: expired times, dropped fields and deleted rows. Raw rows
//! that have expired stay in the store until their rollups have taken over.

use std::sync::Arc;

use windlass_base::{DatabaseId, Sequence, TableId};
use windlass_catalog::records::EXACT_MEANS;
use windlass_catalog::{Catalog, Rollup, RowDelete};
use windlass_scan::TimeRange;
use windlass_segment::{Delete, Erase, Erasures, RollupRules, Seam};

pub fn delete(RowDelete { sequence, rows, .. }: &RowDelete) -> Delete {
    Delete {
        sequence: *sequence,
        time: TimeRange { min: rows.first, max: rows.last },
        tags: rows.tags.clone(),
    }
}

pub fn seams(rollup: &Rollup, table: TableId) -> Vec<Seam> {
    rollup.seams_of(table).map(|it| Seam { sequence: it.sequence, time: it.before }).collect()
}

/// The erasures of one database at the time `now`. The catalog must be at least as new as the data.
pub fn erasures(catalog: &Catalog, database: DatabaseId, now: i64) -> Erase {
    let has_remainders = catalog.level() >= EXACT_MEANS.level();
    let (freeing, database) = (catalog.freeing_time(database, now), catalog.database(database).cloned());
    let of_table = move |table| {
        let Some(database) = &database else { return Erasures::default() };
        let rules = database.rules(table);
        // What had expired when a retention was lengthened stays gone, like rows that were deleted then.
        let expired = database.expiries(table).filter_map(|(sequence, before)| {
            Some(Delete {
                sequence,
                time: TimeRange { min: i64::MIN, max: before.checked_sub(1)? },
                tags: vec![],
            })
        });
        let rules_of = |rollup: &Arc<Rollup>| RollupRules {
            id: rollup.id,
            since: rollup.since,
            width: rollup.width(),
            counts_from: rollup.counts_from(table),
            follows_from: rollup.follows_from(table),
            kept_from: rollup.kept_from(now),
            has_remainders,
            seams: seams(rollup, table),
        };
        Erasures {
            keep_from: database.stored_from(table, freeing),
            dropped_columns: rules.dropped_fields.clone(),
            deletes: rules.deletes.iter().map(delete).chain(expired).collect(),
            rollups: database.rollups_of(table).map(rules_of).collect(),
            only: None,
        }
    };
    Erase { sequence: catalog.sequence(), of_table: Arc::new(of_table) }
}

/// [`erasures`], and also what a drop or a shorter retention hides while it can still be undone.
pub fn erasures_for_queries(catalog: &Catalog, database: DatabaseId, now: i64) -> Erase {
    let (Erase { sequence, of_table: stored }, found) =
        (erasures(catalog, database, now), catalog.database(database).cloned());
    let of_table = move |table| {
        let mut erasures = stored(table);
        if let Some(database) = &found {
            erasures.keep_from = database.shown_from(table, now);
            // No segment, however new, is rid of them.
            erasures.dropped_columns.extend(database.hidden_fields(table).map(|id| (id, Sequence(u64::MAX))));
        }
        erasures
    };
    Erase { sequence, of_table: Arc::new(of_table) }
}
