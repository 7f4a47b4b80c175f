//! What only a superseded site has, and its feeds lack: restored rows, rows that have come back, tables without time, and the
//! figures of rows that a final period has erased.

use windlass_catalog::{Catalog, Promotion, Scope};
use windlass_log::Log;

use super::catalog_at;
use super::course::Course;
use crate::Result;

/// A table that must be exported whole.
pub struct Whole {
    pub database: String,
    pub table: String,
    pub has_time: bool,
}

/// A rollup's buckets that may count rows which the primary has never had.
pub struct Figures {
    pub database: String,
    pub table: String,
    pub rollup: String,
    pub width: i64,
    /// The raw rows before this time are gone. A query of the rollup can end there.
    pub before: i64,
}

#[derive(Default)]
pub struct Rest {
    pub tables: Vec<Whole>,
    pub figures: Vec<Figures>,
    /// The names of the dropped databases that have any of that. No query can read them.
    pub out_of_reach: Vec<String>,
}

impl Rest {
    pub(super) async fn find(
        log: &Log,
        fork: &Promotion,
        catalog: &Catalog,
        course: &Course,
    ) -> Result<Self> {
        let mut rest = Self::default();
        let at_fork = if course.has_shortenings { Some(catalog_at(log, fork).await?) } else { None };
        // A restore that has not finished has given nobody anything.
        for found in catalog.databases().filter(|it| it.is_whole_at(catalog.sequence())) {
            let (database, before) = (|| found.name.to_string(), (rest.tables.len(), rest.figures.len()));
            for table in found.asset_tables().filter(|it| it.rows.version > fork.after) {
                rest.tables.push(Whole {
                    database: database(),
                    table: table.name.to_string(),
                    has_time: false,
                });
            }
            let is_copy = course.restored.contains(&found.id);
            let back =
                Vec::from_iter(course.brought_back.iter().filter(|it| it.database() == Some(found.id)));
            let erased = Vec::from_iter(found.final_expiries().filter(|it| it.sequence > fork.after));
            let shortened = at_fork.as_ref().and_then(|it| it.database(found.id));
            let shortened = shortened.filter(|it| it.shortenings().next().is_some());
            let shows_more = |id| {
                shortened.is_some_and(|it| found.shown_from(id, fork.as_of) < it.shown_from(id, fork.as_of))
            };
            if is_copy
                || !back.is_empty()
                || shortened.is_some()
                || !erased.is_empty() && !found.rollups().is_empty()
            {
                for (name, id) in log.tables(found.id).await?.iter() {
                    let is_whole = is_copy
                        || shows_more(id)
                        || back.iter().any(|it| it.table().is_none_or(|it| it.1 == id));
                    let table = || name.to_string();
                    rest.tables.extend(is_whole.then(|| Whole {
                        database: database(),
                        table: table(),
                        has_time: true,
                    }));
                    let bounds = erased.iter().filter(|it| it.covers(id)).map(|it| it.before);
                    let closed = is_copy.then(|| found.open_from(Some(id))).filter(|&it| it > i64::MIN);
                    let Some(before) = bounds.chain(closed).max() else { continue };
                    rest.figures.extend(found.listed_rollups().filter(|it| it.covers(id)).map(|it| {
                        Figures {
                            database: database(),
                            table: table(),
                            rollup: it.terms.name.to_string(),
                            width: it.width(),
                            before: if before < it.follows_from(id) {
                                it.bucket_end(before - 1)
                            } else {
                                before
                            },
                        }
                    }));
                }
            }
            if let Some(hidden) = catalog.hidden(Scope::Database(found.id))
                && before != (rest.tables.len(), rest.figures.len())
            {
                rest.tables.truncate(before.0);
                rest.figures.truncate(before.1);
                rest.out_of_reach.push(hidden.name.to_string());
            }
        }
        Ok(rest)
    }
}
