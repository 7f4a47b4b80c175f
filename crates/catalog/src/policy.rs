//! InfluxDB 1's retention policies. The policy `rp` of `db` is the database `db/rp`, and `autogen` is `db` itself.
//!
//! What a request's names mean is decided here, for every interface and whoever asks.

use std::sync::Arc;

use bytes::Bytes;
use windlass_base::DatabaseId;

use crate::creation::CREATED;
use crate::records::{DATABASE_LIMIT, DEFAULT_POLICY, WRITE_LIMIT};
use crate::{Catalog, Change, Database, Record, Refusal, Rollup, Scope};

pub const AUTOGEN: &str = "autogen";

/// `db`, if `name` is `db/autogen`.
pub fn without_autogen(name: &str) -> Option<&str> {
    name.strip_suffix(AUTOGEN)?.strip_suffix('/')
}

/// The database whose policy `name` is, or else `name`.
pub fn family_of(name: &str) -> &str {
    name.split_once('/').map_or(name, |(database, _)| database)
}

/// The database that holds a policy. `database` may itself name another policy.
pub fn policy_database(database: &str, policy: &str) -> String {
    match policy {
        AUTOGEN => family_of(database).into(),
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

impl Database {
    /// The changes that give its limits to the `policy` that becomes its default, and so gets its senders. That keeps those of
    /// its own. `None` is the one that the intent has just created.
    pub fn pass_limits_to(&self, policy: Option<&Self>) -> Vec<Change> {
        let scope = Scope::Database(policy.map_or(CREATED, |it| it.id));
        let limits = [DATABASE_LIMIT, WRITE_LIMIT].into_iter().flat_map(|id| self.attachments.of_type(id));
        let lacks =
            |it: &&Record| policy.is_none_or(|of| of.attachments.get(it.id, scope, &it.key).is_none());
        limits.filter(lacks).map(|it| Change::Attach(Record { scope, ..it.clone() })).collect()
    }

    pub(crate) fn default_policy(&self) -> Option<&str> {
        str::from_utf8(self.attachments.get(DEFAULT_POLICY, Scope::Database(self.id), &[])?).ok()
    }
}

impl Catalog {
    /// The name of the database that `name` means, whether or not it exists.
    pub fn stored_name<'a>(&self, name: &'a str) -> &'a str {
        self.alias_of(name).unwrap_or(name)
    }

    /// The database that `name` means in a request.
    pub fn database_meant(&self, name: &str) -> Option<&Arc<Database>> {
        self.database_named(self.stored_name(name))
    }

    /// [`Self::stored_name`] for InfluxDB 1's pair of names. No policy means the default one.
    pub fn resolve(&self, database: &str, policy: Option<&str>) -> String {
        match policy.or_else(|| self.default_policy(database)) {
            Some(policy) => policy_database(database, policy),
            None => self.stored_name(database).into(),
        }
    }

    /// The rollup that such a pair means, and its database. A policy has only its own rollups, which come before its
    /// siblings. A database has its own and then those of its default policy, where it has no policy of that name.
    pub fn rollup_meant(
        &self,
        database: &str,
        policy: Option<&str>,
    ) -> Option<(&Arc<Database>, &Arc<Rollup>)> {
        let name = self.resolve(database, policy);
        let (family, rollup) = name.split_once('/')?;
        let holders: Vec<_> = match self.database_meant(database).filter(|named| *named.name != *family) {
            Some(named) if *named.name != *name => vec![named],
            _ if self.database_named(&name).is_some() => return None,
            _ => self.lenders_of_rollups(family).collect(),
        };
        holders.into_iter().find_map(|holder| Some((holder, holder.rollup_named(rollup)?)))
    }

    /// Whether a caller that `has_grant` on some names may use the database that `name` means. A grant on a database
    /// covers `autogen` and the default policy.
    pub fn is_granted(&self, name: &str, has_grant: impl Fn(&str) -> bool) -> bool {
        let name = self.stored_name(name);
        has_grant(name)
            || match name.split_once('/') {
                Some((database, AUTOGEN)) => self.database_named(name).is_some() && has_grant(database),
                Some(_) => self.defaulting_to(name).is_some_and(has_grant),
                None => {
                    let alias = format!("{name}/{AUTOGEN}");
                    self.alias_of(&alias).is_some() && has_grant(&alias)
                }
            }
    }

    /// `None` if none has been set, which means [`AUTOGEN`].
    pub fn default_policy(&self, database: &str) -> Option<&str> {
        self.database_named(database).filter(|_| !database.contains('/'))?.default_policy()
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
    pub(crate) fn defaulting_to<'a>(&self, name: &'a str) -> Option<&'a str> {
        let (database, policy) = name.split_once('/')?;
        (self.default_policy(database) == Some(policy)).then_some(database)
    }

    /// `db`, if `name` is `db/autogen` and means it. Up to release 0.3.0 that was a database of its own, so it still is
    /// where it exists, and while such a release may be running.
    pub fn alias_of<'a>(&self, name: &'a str) -> Option<&'a str> {
        let database = without_autogen(name)?;
        (self.level() >= DEFAULT_POLICY.level() && self.database_named(name).is_none()).then_some(database)
    }

    /// Whether the level allows a policy in the database `name`, and allows making it the default.
    pub fn check_policy(&self, name: &str, as_default: bool) -> Result<(), Refusal> {
        self.check_new_database(name)?;
        let gate = as_default.then(|| self.require("a default retention policy", DEFAULT_POLICY.level()));
        gate.unwrap_or(Ok(())).map_err(Refusal::Gated)
    }
}
