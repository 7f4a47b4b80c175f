//! The rules for dropping a database with its policies, default and grants, and for bringing those back.

use std::sync::Arc;

use bytes::Bytes;
use windlass_base::{DatabaseId, Sequence};

use super::{Draft, Step};
use crate::family::Taken;
use crate::records::{DROPPED_WITH, DropDatabase, Hide, Unhide};
use crate::undo::Belongings;
use crate::{
    AUTOGEN, Change, Database, Grant, Hidden, Record, Refusal, Scope, TokenHash, family_of, goes_with,
};

impl Draft<'_> {
    pub(super) fn drop_database(&mut self, database: DatabaseId, keep_tokens: bool) -> Step {
        if let Some(name) = self.catalog.database(database).map(|found| found.name.clone()) {
            self.take_back_grants(|granted| !keep_tokens && *granted == *name)?;
            self.write(Scope::Database(database), &DropDatabase {});
        } else if !self.catalog.is_database_dropped(database) {
            return Err(Refusal::NotFound(Scope::Database(database).to_string()).into());
        }
        Ok(())
    }

    pub(super) fn hide_database(&mut self, database: DatabaseId, until: i64, keep_tokens: bool) -> Step {
        let name = self.database(database)?.name.clone();
        let grants = self.take_back_grants(|granted| !keep_tokens && *granted == *name)?;
        let hidden = Hidden { name, until, belongings: Belongings::Database { grants } };
        self.write(Scope::Database(database), &Hide { hidden });
        Ok(())
    }

    /// Makes a change of an intent that is marked to drop all of `head`'s family.
    pub(super) fn change_family(&mut self, head: DatabaseId, change: &Change) -> Step {
        let is_listed = self.catalog.database(head).is_some_and(|found| !found.is_hidden());
        match *change {
            _ if change.marked_family().is_some() => Ok(()),
            _ if !is_listed => self.change(change),
            Change::DropDatabase { database } if database == head => self.drop_family(head, true),
            Change::DropDatabaseAndGrants { database } if database == head => self.drop_family(head, false),
            Change::Hide { scope, until, keep_tokens } if scope == Scope::Database(head) => {
                self.hide_family(head, until, keep_tokens)
            }
            _ => self.change(change),
        }
    }

    fn drop_family(&mut self, database: DatabaseId, keep_tokens: bool) -> Step {
        let name = self.database(database)?.name.clone();
        self.take_back_grants(|granted| !keep_tokens && goes_with(granted, &name))?;
        self.end_default(&name)?;
        self.drop_database(database, true)?;
        self.policies_of(&name).into_iter().try_for_each(|(_, policy)| self.drop_database(policy, true))
    }

    fn hide_family(&mut self, database: DatabaseId, until: i64, keep_tokens: bool) -> Step {
        let (scope, name) = (Scope::Database(database), self.database(database)?.name.clone());
        let policies = self.policies_of(&name);
        let is_unused = |granted: &str| {
            family_of(granted) == &*name && *granted != *name && policies.iter().all(|it| *it.0 != *granted)
        };
        let unused = self.take_back_grants(|granted| !keep_tokens && is_unused(granted))?;
        let default = self.end_default(&name)?.map(|database| Taken::DefaultOf { database });
        let taken = unused.into_iter().map(|(token, grant)| Taken::Grant { token, grant }).chain(default);
        for (taken, number) in taken.zip(0..) {
            self.attach(&taken.note(scope, until, number).as_raw())?;
        }
        self.hide_database(database, until, keep_tokens)?;
        policies.into_iter().try_for_each(|(_, policy)| self.hide_database(policy, until, keep_tokens))
    }

    /// Whether an undrop has brought it back in this entry.
    pub(super) fn has_just_returned(&self, database: &Database) -> bool {
        database.renamed_since(None, Sequence(self.catalog.sequence.0 - 1))
    }

    /// Its policies come back by changes of their own.
    pub(super) fn unhide_database(
        &mut self,
        id: DatabaseId,
        hidden: &Hidden,
        grants: &[(TokenHash, Grant)],
        name: &str,
    ) -> Step {
        self.check_whole(id)?;
        let database = self.database(id)?;
        // One that was named `db/autogen` up to release 0.3.0 may be so again, also as `db` returns under a new name.
        let follows =
            self.catalog.database_named(family_of(name)).is_some_and(|it| self.has_just_returned(it));
        let was_apart = hidden.name.ends_with(&format!("/{AUTOGEN}")) && (*hidden.name == *name || follows);
        self.check_free_name(name, was_apart)?;
        // Only a default policy lends its rollups to the database. A pair from before release 0.6.0 may stay.
        let lends = !name.contains('/')
            || self.catalog.defaulting_to(name).is_some()
            || Taken::with(&database, hidden.until).any(|taken| matches!(taken, Taken::DefaultOf { .. }));
        let dropped_at = self.catalog.drop_order(Scope::Database(id)).unwrap_or_default().0;
        let clashes = |(policy, it): &(&str, &Arc<Database>)| {
            lends
                && database.rollup_named(policy).is_some()
                && it.invalidated >= dropped_at
                && !self.has_just_returned(it)
        };
        if let Some((_, policy)) = self.catalog.policies(family_of(name)).find(clashes) {
            return Err(
                Refusal::Exists(format!("a policy '{}' with the name of its rollup", policy.name)).into()
            );
        }
        self.write(Scope::Database(id), &Unhide { name, kind: None });
        let taken = Vec::from_iter(Taken::with(&database, hidden.until));
        let is_due = |&group: &TokenHash| !taken.contains(&Taken::Forfeit { group });
        let mut grants = grants.iter().filter(|it| is_due(&it.0));
        grants.try_for_each(|(token, grant)| self.return_grant(token, grant, name.into()))?;
        Taken::with(&database, hidden.until)
            .filter(|it| !matches!(it, Taken::Grant { token, .. } if !is_due(token)))
            .try_for_each(|taken| self.return_taken(taken, &hidden.name, name))?;
        for note in database.attachments.of_type(DROPPED_WITH) {
            self.attach(&Record { tombstone: true, body: Bytes::new(), ..note.clone() }.as_raw())?;
        }
        Ok(())
    }

    fn return_taken(&mut self, taken: Taken, former: &str, name: &str) -> Step {
        match taken {
            Taken::Grant { token, grant } => {
                let policy = grant.database.as_deref().and_then(|granted| granted.strip_prefix(former));
                // A policy that has been made since is somebody else's.
                let is_free = |it: &String| !name.contains('/') && self.catalog.database_named(it).is_none();
                let renamed = policy.map(|policy| format!("{name}{policy}")).filter(is_free);
                renamed.map_or(Ok(()), |renamed| self.return_grant(&token, &grant, renamed))
            }
            Taken::Forfeit { .. } => Ok(()),
            Taken::DefaultOf { database } => {
                self.catalog.return_default(database, former, name).iter().try_for_each(|it| self.change(it))
            }
        }
    }

    /// A group's new grants replace all that it had, also those that an undrop would have returned.
    pub(super) fn set_group(&mut self, record: &Record) -> Step {
        self.attach(&record.as_raw())?;
        let forfeit = |database: &Arc<Database>| {
            let (scope, group) = (Scope::Database(database.id), *record.key.first_chunk()?);
            let Hidden { until, belongings: Belongings::Database { grants }, .. } =
                self.catalog.hidden(scope)?
            else {
                return None;
            };
            let is_its_grant = |taken| matches!(taken, Taken::Grant { token, .. } if token == group);
            let has_lost =
                grants.iter().any(|it| it.0 == group) || Taken::with(database, *until).any(is_its_grant);
            has_lost.then(|| Taken::forfeit(scope, *until, group))
        };
        let notes = Vec::from_iter(self.catalog.databases.values().filter_map(forfeit));
        notes.iter().try_for_each(|note| self.attach(&note.as_raw()))
    }

    fn return_grant(&mut self, token: &TokenHash, grant: &Grant, name: String) -> Step {
        let Some(mut token) = self.catalog.token_as_listed(token) else { return Ok(()) };
        let grant = Grant { database: Some(name), ..*grant };
        token.grants.retain(|other| *other != grant);
        token.grants.push(grant);
        self.attach(&token.record().as_raw())
    }

    /// Takes the grants on some names out of every token and group, and returns them.
    fn take_back_grants(&mut self, goes: impl Fn(&str) -> bool) -> Step<Vec<(TokenHash, Grant)>> {
        let (mut taken, goes) = (Vec::new(), |grant: &Grant| grant.database.as_deref().is_some_and(&goes));
        for mut token in
            self.catalog.grantees().filter(|token| token.grants.iter().any(goes)).collect::<Vec<_>>()
        {
            taken.extend(token.grants.extract_if(.., |grant| goes(grant)).map(|grant| (token.hash, grant)));
            self.attach(&token.record().as_raw())?;
        }
        Ok(taken)
    }

    /// If `name` is a default policy, makes `autogen` the default in its place, and returns whose it is.
    fn end_default(&mut self, name: &str) -> Step<Option<DatabaseId>> {
        let defaulting = self.catalog.defaulting_to(name).and_then(|it| self.catalog.database_named(it));
        let Some(database) = defaulting.map(|found| found.id) else { return Ok(None) };
        self.change(&Change::set_default_policy(database, AUTOGEN))?;
        Ok(Some(database))
    }

    fn policies_of(&self, name: &str) -> Vec<(Arc<str>, DatabaseId)> {
        self.catalog.policies(name).map(|(_, policy)| (policy.name.clone(), policy.id)).collect()
    }
}
