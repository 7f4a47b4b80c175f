//! A database and its policies, which are dropped and brought back as one.
//!
//! The coordinator takes the policies along by itself, so that none which is made meanwhile stays behind. The changes
//! here name them all the same, for a coordinator before release 0.6.0.

use std::sync::Arc;

use windlass_base::DatabaseId;

use crate::records::PEER_V2;
use crate::{AUTOGEN, Catalog, Change, Database, Hidden, Refusal, Scope, family_of};

/// Whether `name` is `database` or one of its policies.
pub fn goes_with(name: &str, database: &str) -> bool {
    name == database || family_of(name) == database
}

impl Catalog {
    /// The database of this name if there is one, and then its policies.
    pub fn family<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a Arc<Database>> + use<'a> {
        self.database_named(name).into_iter().chain(self.policies(name).map(|(_, policy)| policy))
    }

    /// Each database that was dropped and can be brought back.
    pub fn dropped_databases(&self) -> impl Iterator<Item = (Scope, &Hidden)> {
        let scopes = self.databases().map(|database| Scope::Database(database.id));
        scopes.filter_map(|scope| Some((scope, self.hidden(scope)?)))
    }

    /// The changes that drop a database with its policies, and unless `keep_tokens` the grants on them.
    pub fn drop_family(&self, name: &str, keep_tokens: bool) -> Result<Vec<Change>, Refusal> {
        let can_take_grants = self.level >= PEER_V2.level();
        if !keep_tokens
            && !can_take_grants
            && let Some(token) = self.tokens().find(|token| token.names(name))
        {
            return Err(Refusal::Invalid(format!(
                "nothing was dropped: the token '{}' would reach the next database named {name}, since a drop takes \
                 grants back only from feature level {}; revoke it first, or drop with --keep-tokens",
                token.name,
                PEER_V2.level()
            )));
        }
        let drop = |database: &Arc<Database>| match keep_tokens || !can_take_grants {
            true => Change::DropDatabase { database: database.id },
            false => Change::DropDatabaseAndGrants { database: database.id },
        };
        let mut changes: Vec<_> = self.family(name).map(drop).collect();
        // The coordinator does this too, if it is of this release.
        let is_mixed =
            self.members().zip(self.members().skip(1)).any(|(one, next)| one.version != next.version);
        let defaulting = self.defaulting_to(name).and_then(|database| self.database_named(database));
        changes.extend(defaulting.filter(|_| is_mixed).map(|it| Change::set_default_policy(it.id, AUTOGEN)));
        Ok(changes)
    }

    /// The changes that bring a dropped database back as `name`, with the policies that were dropped with it.
    pub fn undrop_family(&self, id: DatabaseId, name: &str) -> Vec<Change> {
        let scope = Scope::Database(id);
        let mut changes = vec![Change::Unhide { scope, name: name.into() }];
        let (Some(database), Some(hidden)) = (self.database(id), self.hidden(scope)) else { return changes };
        let dropped_at = self.drop_order(scope);
        let earlier = self.dropped_databases().filter_map(|(scope, policy)| {
            let policy = policy.name.strip_prefix(&*hidden.name)?.strip_prefix('/')?;
            Some((self.drop_order(scope), scope, policy)).filter(|&(at, ..)| at <= dropped_at)
        });
        let (mut policies, earlier): (Vec<_>, Vec<_>) = earlier.partition(|&(at, ..)| at == dropped_at);
        // Releases before 0.6.0 dropped the policies first, one by one. The default must not name one that is gone.
        let is_gone = |default: &&str| {
            *default != AUTOGEN
                && policies.iter().all(|(.., policy)| policy != default)
                && self.database_named(&format!("{name}/{default}")).is_none()
        };
        if let Some(default) = database.default_policy().filter(is_gone) {
            match earlier.into_iter().filter(|&(.., policy)| policy == default).max() {
                Some(last) => policies.push(last),
                None => changes.push(Change::set_default_policy(id, AUTOGEN)),
            }
        }
        let unhide = |(_, scope, policy)| Change::Unhide { scope, name: format!("{name}/{policy}") };
        changes.extend(policies.into_iter().map(unhide));
        changes
    }
}
