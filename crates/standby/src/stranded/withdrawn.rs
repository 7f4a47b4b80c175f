//! What a superseded site has revoked or erased for good, and the new primary still has.

use std::time::Duration;

use windlass_catalog::{Catalog, Change, Hint, RowFilter, Scope, TableSchema, Withdrawal, Withdrawn};
use windlass_log::Log;

use super::course::Course;
use super::promotion_of;
use crate::Result;

/// The actions of the deeds by which the primary follows.
pub const REPEAT_ERASURE: &str = "repeat stranded erasure";
pub const REPEAT_REVOCATION: &str = "repeat stranded revocation";
const AFTER_A_COPY: &str =
    " (after a copy or a new rollup at the old site: restored rows and rollups are not handed over)";

pub struct Due {
    pub is_revocation: bool,
    /// One intent.
    pub changes: Vec<Change>,
    /// For people, by the names that the primary has.
    pub database: String,
    pub table: String,
    pub detail: String,
}

/// Which of the old site's withdrawals are asked for.
#[derive(Clone, Copy, PartialEq)]
pub enum Owed {
    /// Those that this site has not made.
    Unmade,
    /// The drops that its promotion has made, and whose rows it still keeps.
    Reprieved,
}

/// Those of the old site's `withdrawals` since the promotion `term` that are `owed`, in their order.
pub async fn due(
    log: &Log,
    term: u32,
    withdrawals: &[Withdrawal],
    owed: Owed,
    nonce: u64,
) -> Result<Vec<Due>> {
    let catalog = log.fresh().await?;
    let own = Course::read(log, &promotion_of(&catalog, term)?, &catalog).await?.withdrawals.all;
    let mut all = Vec::new();
    let is_made = |it: &Withdrawal| it.is_reprieved(&catalog) || own.iter().any(|own| own.covers(it));
    for it in catalog.outstanding(withdrawals.iter().filter(|it| owed == Owed::Reprieved || !is_made(it))) {
        let schema = match it.scope.table() {
            Some((database, table)) => log.table_by_id(database, table).await?,
            None => None,
        };
        let has_column = |id| schema.as_ref().is_some_and(|it| it.column_by_id(id).is_some());
        let mut changes = match owed {
            Owed::Unmade => it.changes(&catalog, has_column, nonce),
            Owed::Reprieved => it.ends_of_reprieve(&catalog),
        };
        if changes.is_empty() {
            continue;
        }
        if let (Withdrawn::Rows(_), Some(database)) = (&it.what, it.scope.database()) {
            changes.push(Hint::Final.on(database));
        }
        let database = it.scope.database().and_then(|id| {
            let name = catalog.hidden(Scope::Database(id)).map(|it| &it.name);
            Some(name.unwrap_or(&catalog.database(id)?.name).to_string())
        });
        all.push(Due {
            is_revocation: matches!(it.what, Withdrawn::Token(_)),
            changes,
            database: database.unwrap_or_default(),
            table: schema.as_ref().map(|it| it.name.to_string()).unwrap_or_default(),
            detail: describe(it, &catalog, schema.as_deref())
                + if it.may_have_moved { AFTER_A_COPY } else { "" },
        });
    }
    Ok(all)
}

fn describe(withdrawal: &Withdrawal, catalog: &Catalog, schema: Option<&TableSchema>) -> String {
    let name = |id| schema.and_then(|it| it.column_by_id(id)).map_or("", |it| it.name);
    match &withdrawal.what {
        Withdrawn::Token(hash) => catalog.token_as_listed(hash).map(|it| it.label()).unwrap_or_default(),
        Withdrawn::All => "drop".into(),
        Withdrawn::Fields(columns) => {
            match Vec::from_iter(columns.ids().into_iter().flatten().take(6).map(name)) {
                names if names.len() < 6 && !names.contains(&"") => {
                    format!("drop the fields {}", names.join(", "))
                }
                _ => format!("drop {} fields", columns.len()),
            }
        }
        Withdrawn::Rows(RowFilter { first, last, tags }) => {
            let time = |nanos| chrono::DateTime::from_timestamp_nanos(nanos).naive_utc();
            let from = (*first > i64::MIN).then(|| format!(" from {}", time(*first)));
            let to = (*last < i64::MAX).then(|| format!(" to {}", time(*last)));
            let tags = tags.iter().map(|(id, value)| match value.as_str() {
                RowFilter::ANY_VALUE => format!(" with any {}", name(*id)),
                _ => format!(" {}={value}", name(*id)),
            });
            ["delete rows".into()].into_iter().chain(from).chain(to).chain(tags).collect()
        }
        &Withdrawn::Rollup(id) => {
            let rollup = withdrawal.scope.database().and_then(|of| catalog.database(of)?.rollup(id));
            format!("drop the rollup {}", rollup.map_or("", |it| &it.terms.name))
        }
        Withdrawn::Period { retention, .. } => match retention.filter(|&it| it != Duration::MAX) {
            Some(period) => format!("keep rows for {}", humantime::format_duration(period)),
            None => "set no period of its own".into(),
        },
    }
}
