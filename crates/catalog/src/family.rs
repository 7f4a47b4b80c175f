//! A database and its policies, which are dropped and brought back as one.
//!
//! A drop means one database, as nodes before release 0.6.0 expect, unless its intent has the [mark](Change::whole_family).
//! Then the coordinator takes the policies along by itself, so that none which is made meanwhile stays behind. The changes
//! here still spell out the policies that the sender knows of, which the order's announcement and deed name.

use std::sync::Arc;

use bytes::Bytes;
use windlass_base::DatabaseId;

use crate::records::{DROPPED_WITH, HINT, PEER_V2};
use crate::wire::Wire;
use crate::{
    AUTOGEN, Catalog, Change, Database, Grant, Hidden, Record, Refusal, RollupChange, Scope, TokenHash,
    family_of, wire_enum,
};

/// Whether `name` is `database` or one of its policies.
pub fn goes_with(name: &str, database: &str) -> bool {
    name == database || family_of(name) == database
}

/// What a drop took that its belongings cannot hold. Each is a note on the dropped database, with the drop's `until`,
/// since an older coordinator leaves the notes when it undoes the drop.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Taken {
    /// On a policy that had no database. Among the belongings, older releases would return it as one on the database.
    Grant { token: TokenHash, grant: Grant },
    /// The dropped policy was the default of this database.
    DefaultOf { database: DatabaseId },
    /// This group has been set since the drop. It has the hash of the one that lost grants, but none of them is its own.
    Forfeit { group: TokenHash },
}

wire_enum!(Taken { 1 => Grant { token, grant }, 2 => DefaultOf { database }, 3 => Forfeit { group } });

impl Taken {
    pub fn note(self, scope: Scope, until: i64, number: u64) -> Record {
        self.note_under(scope, until, (until, number).encode())
    }

    pub fn forfeit(scope: Scope, until: i64, group: TokenHash) -> Record {
        Self::Forfeit { group }.note_under(scope, until, (until, group).encode())
    }

    fn note_under(self, scope: Scope, until: i64, key: Vec<u8>) -> Record {
        let (key, body) = (key.into(), (until, self).encode().into());
        Record { id: DROPPED_WITH, skip_safe: true, tombstone: false, scope, key, body }
    }

    /// What the drop with this `until` took.
    pub fn with(database: &Database, until: i64) -> impl Iterator<Item = Self> {
        let notes = database.attachments.of_type(DROPPED_WITH);
        let decoded = notes.filter_map(|note| <(i64, Self)>::decode(&note.body).ok());
        decoded.filter_map(move |(of, taken)| (of == until).then_some(taken))
    }
}

impl Change {
    /// Marks an intent whose drop of `database` is to take along its policies, the grants on them and its being the
    /// default. It deletes a note that never exists, which every release accepts.
    fn whole_family(database: DatabaseId) -> Self {
        let (scope, key, body) = (Scope::Cluster, database.encode().into(), Bytes::new());
        Self::Attach(Record { id: DROPPED_WITH, skip_safe: true, tombstone: true, scope, key, body })
    }

    /// Whether it only serves another change in the same intent.
    pub fn is_bookkeeping(&self) -> bool {
        matches!(
            self,
            Self::Attach(Record { id: DROPPED_WITH | HINT, .. })
                | Self::Rollup { change: RollupChange::Close { .. }, .. }
        ) || self.is_probe()
    }

    /// If this is the [mark](Self::whole_family), its database.
    pub(crate) fn marked_family(&self) -> Option<DatabaseId> {
        match self {
            Self::Attach(Record { id: DROPPED_WITH, scope: Scope::Cluster, key, .. }) => {
                DatabaseId::decode(key).ok()
            }
            _ => None,
        }
    }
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
        let mark = self.database_named(name).map(|database| Change::whole_family(database.id));
        Ok(mark.into_iter().chain(self.family(name).map(drop)).collect())
    }

    /// The changes that destroy the policies which have been dropped from the database `name`. Those from before the last
    /// drop of that name were an earlier database's.
    pub fn purge_dropped_policies(&self, name: &str) -> Vec<Change> {
        let dropped = || self.dropped_databases().filter(|it| goes_with(&it.1.name, name));
        let earlier = dropped().filter(|it| *it.1.name == *name).filter_map(|it| self.drop_order(it.0)).max();
        let own = dropped().filter(|it| self.drop_order(it.0) > earlier);
        own.map(|(scope, it)| Change::Purge { scope, until: it.until }).collect()
    }

    /// Makes a policy the default of `database` again, if it returns under its own name and no other has become that.
    pub(crate) fn return_default(&self, database: DatabaseId, former: &str, name: &str) -> Vec<Change> {
        let Some((family, policy)) = name.split_once('/').filter(|_| name == former) else {
            return Vec::new();
        };
        let found = self
            .database_named(family)
            .filter(|it| it.id == database && it.default_policy() == Some(AUTOGEN));
        let Some(found) = found else { return Vec::new() };
        let limits = self.database_named(name).into_iter().flat_map(|it| found.pass_limits_to(Some(it)));
        limits.chain([Change::set_default_policy(database, policy)]).collect()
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
