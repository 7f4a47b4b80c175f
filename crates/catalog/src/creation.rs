//! Giving a database or table its terms in the intent that creates it, before it has an ID.
//!
//! Such a change names the database 0, which never exists, and means what the `EnsureDatabase` or `EnsureTable` before
//! it made. If that made nothing, the intent is refused with [`crate::Refusal::Exists`], so the terms never reach
//! somebody else's rows. A coordinator before release 0.6.0 refuses all of it with [`crate::Refusal::NotFound`].

use std::time::Duration;

use windlass_base::DatabaseId;

use crate::{Change, Record, Scope};

const CREATED: DatabaseId = DatabaseId(0);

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
