//! InfluxDB 1's retention policies. The policy `rp` of `db` is the database `db/rp`, and `autogen` is `db` itself.

use std::sync::Arc;

use bytes::Bytes;
use windlass_base::DatabaseId;

use crate::records::DEFAULT_POLICY;
use crate::{Catalog, Change, Database, Record, Refusal, Scope};

pub const AUTOGEN: &str = "autogen";

/// The database whose policy `name` is, or else `name`.
pub fn family_of(name: &str) -> &str {
    name.split_once('/').map_or(name, |(database, _)| database)
}

/// The database that holds a policy. `database` may itself name another policy.
pub fn policy_database(database: &str, policy: &str) -> String {
    match policy {
        AUTOGEN => database.into(),
        _ => format!("{}/{policy}", family_of(database)),
    }
}

impl Change {
    /// Decides which policy a request of InfluxDB 1's API means if it names none.
    pub fn set_default_policy(database: DatabaseId, policy: &str) -> Self {
        let (scope, body) = (Scope::Database(database), Bytes::copy_from_slice(policy.as_bytes()));
        Self::Attach(Record {
            id: DEFAULT_POLICY,
            skip_safe: false,
            tombstone: false,
            scope,
            key: Bytes::new(),
            body,
        })
    }
}

impl Catalog {
    /// `None` if none has been set, which means [`AUTOGEN`].
    pub fn default_policy(&self, database: &str) -> Option<&str> {
        let database = self.database_named(database)?;
        str::from_utf8(database.attachments.get(DEFAULT_POLICY, Scope::Database(database.id), &[])?).ok()
    }

    /// The databases named `database/POLICY`, each with that policy, in order of name.
    pub fn policies<'a>(
        &'a self,
        database: &str,
    ) -> impl Iterator<Item = (&'a str, &'a Arc<Database>)> + use<'a> {
        let prefix: Arc<str> = format!("{database}/").into();
        let named = self.database_names.range(prefix.clone()..);
        named.map_while(move |(name, id)| name.strip_prefix(&*prefix).zip(self.database(*id)))
    }

    /// The database of which `name` is the default policy.
    pub fn defaulting_to<'a>(&self, name: &'a str) -> Option<&'a str> {
        let (database, policy) = name.split_once('/')?;
        (self.default_policy(database) == Some(policy)).then_some(database)
    }

    /// `db`, if `name` is `db/autogen` and means it. Up to release 0.3.0 that was a database of its own, so it still is
    /// where it exists, and while such a release may be running.
    pub fn alias_of<'a>(&self, name: &'a str) -> Option<&'a str> {
        let database = name.strip_suffix(AUTOGEN)?.strip_suffix('/')?;
        (self.level() >= DEFAULT_POLICY.level() && self.database_named(name).is_none()).then_some(database)
    }

    /// Whether the level allows a policy in the database `name`, and allows making it the default.
    pub fn check_policy(&self, name: &str, as_default: bool) -> Result<(), Refusal> {
        self.check_new_database(name)?;
        let gate = as_default.then(|| self.require("a default retention policy", DEFAULT_POLICY.level()));
        gate.unwrap_or(Ok(())).map_err(Refusal::Gated)
    }
}
