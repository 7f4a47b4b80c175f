//! Giving a database or table its terms in the intent that creates it, before it has an ID.
//!
//! Such a change names the database 0, which never exists, and means what the `EnsureDatabase` or `EnsureTable` before
//! it made. If that made nothing, the intent is refused with [`crate::Refusal::Exists`], so the terms never reach
//! somebody else's rows.

use std::time::Duration;

use imbl::OrdSet;
use windlass_base::{DatabaseId, Sequence, TableId};

use crate::{Change, Database, Record, Scope};

pub(crate) const CREATED: DatabaseId = DatabaseId(0);

/// Which of a database's tables, or with `None` whether it itself, was created with a period, as far as this node has
/// applied the entries. That is all that a request in progress here can have raced, so no checkpoint keeps it, and it
/// takes no part in comparisons.
#[derive(Clone, Debug, Default, Eq)]
pub(crate) struct Births {
    last: Option<(Option<TableId>, Sequence)>,
    pub with_period: OrdSet<Option<TableId>>,
    /// The last entry whose period is final only because the database had no table yet.
    pub found_empty: Sequence,
}

impl PartialEq for Births {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Births {
    pub fn of_database(at: Sequence) -> Self {
        Self { last: Some((None, at)), ..Self::default() }
    }

    pub fn note_table(&mut self, table: TableId, at: Sequence) {
        self.last = Some((Some(table), at));
    }

    pub fn note_period(&mut self, table: Option<TableId>, at: Sequence) {
        if self.last == Some((table, at)) {
            self.with_period.insert(table);
        }
    }
}

impl Database {
    /// Whether this node saw a table, or with `None` the database, get its period in the entry that created it.
    pub fn was_created_with_period(&self, table: Option<TableId>) -> bool {
        self.births.with_period.contains(&table)
    }

    /// Whether this node saw it get a period after `stamp` that is final only because it had no table yet.
    pub fn got_period_while_empty_since(&self, stamp: Sequence) -> bool {
        self.births.found_empty > stamp
    }
}

impl Change {
    /// [`Self::SetRetention`] for what the intent has just created.
    pub fn retention_of_created(period: Duration, now: i64) -> Self {
        Self::SetRetention { database: CREATED, table: None, retention: Some(period), now }
    }

    /// [`Self::set_default_policy`] for the database that the intent has just created.
    pub fn default_of_created(policy: &str) -> Self {
        Self::set_default_policy(CREATED, policy)
    }

    pub fn is_for_created(&self) -> bool {
        matches!(
            self,
            Self::SetRetention { database: CREATED, .. }
                | Self::Attach(Record { scope: Scope::Database(CREATED), .. })
        )
    }

    /// Such a change, once it is known what was created.
    #[must_use]
    pub fn for_created(&self, scope: Scope) -> Self {
        match *self {
            Self::SetRetention { retention, now, .. } => {
                let (database, table) = (scope.database().unwrap_or(CREATED), scope.table().map(|ids| ids.1));
                Self::SetRetention { database, table, retention, now }
            }
            Self::Attach(ref record) => Self::Attach(Record { scope, ..record.clone() }),
            _ => self.clone(),
        }
    }
}
