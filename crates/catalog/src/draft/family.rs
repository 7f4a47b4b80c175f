//! The rules for dropping a database with its policies, default and grants, and for bringing those back.

use std::sync::Arc;

use bytes::Bytes;
use windlass_base::{DatabaseId, Sequence};

use super::{Draft, Step};
use crate::records::{DROPPED_WITH, DropDatabase, Hide, Unhide};
use crate::undo::Belongings;
use crate::wire::Wire;
use crate::{
    AUTOGEN, Change, Grant, Hidden, Record, Refusal, Scope, TokenHash, family_of, goes_with, wire_enum,
};

/// What a drop took that [`Belongings`] cannot hold. Each is a note on the dropped database, with the drop's `until`,
/// since an older coordinator leaves the notes when it undoes the drop.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Taken {
    /// On a policy that had no database. Among the belongings, older releases would return it as one on the database.
    Grant { token: TokenHash, grant: Grant },
    /// The dropped policy was the default of this database.
    DefaultOf { database: DatabaseId },
}

wire_enum!(Taken { 1 => Grant { token, grant }, 2 => DefaultOf { database } });

impl Draft<'_> {
    pub(super) fn drop_database(&mut self, database: DatabaseId) -> Step {
        if let Some(name) = self.catalog.database(database).map(|found| found.name.clone()) {
            self.end_default(&name)?;
            self.write(Scope::Database(database), &DropDatabase {});
        } else if !self.catalog.is_database_dropped(database) {
            return Err(Refusal::NotFound(Scope::Database(database).to_string()).into());
        }
        Ok(())
    }

    pub(super) fn drop_family(&mut self, database: DatabaseId) -> Step {
        let Some(name) = self.catalog.database(database).map(|found| found.name.clone()) else {
            return self.drop_database(database);
        };
        self.take_back_grants(|granted| goes_with(granted, &name))?;
        self.drop_database(database)?;
        self.policies_of(&name).into_iter().try_for_each(|(_, policy)| self.drop_database(policy))
    }

    pub(super) fn hide_family(&mut self, database: DatabaseId, until: i64, keep_tokens: bool) -> Step {
        let (scope, name) = (Scope::Database(database), self.database(database)?.name.clone());
        let policies = self.policies_of(&name);
        let grants = self.take_back_grants(|granted| !keep_tokens && *granted == *name)?;
        let is_unused =
            |granted: &str| goes_with(granted, &name) && policies.iter().all(|it| *it.0 != *granted);
        let unused = self.take_back_grants(|granted| !keep_tokens && is_unused(granted))?;
        let default = self.end_default(&name)?.map(|database| Taken::DefaultOf { database });
        let taken = unused.into_iter().map(|(token, grant)| Taken::Grant { token, grant }).chain(default);
        for (taken, number) in taken.zip(0u64..) {
            let (key, body) = (number.encode().into(), (until, taken).encode().into());
            self.attach(
                &Record { id: DROPPED_WITH, skip_safe: true, tombstone: false, scope, key, body }.as_raw(),
            )?;
        }
        // Before its policies, so that it keeps its default.
        self.write(
            scope,
            &Hide { hidden: Hidden { name, until, belongings: Belongings::Database { grants } } },
        );
        policies.into_iter().try_for_each(|(_, policy)| self.hide_family(policy, until, keep_tokens))
    }

    /// Its policies come back by changes of their own.
    pub(super) fn unhide_database(
        &mut self,
        id: DatabaseId,
        hidden: &Hidden,
        grants: &[(TokenHash, Grant)],
        name: &str,
    ) -> Step {
        let database = self.database(id)?;
        // One that was named `db/autogen` up to release 0.3.0 may be so again, also as `db` returns under a new name.
        let last_entry = Sequence(self.catalog.sequence.0 - 1);
        let follows =
            self.catalog.database_named(family_of(name)).is_some_and(|it| it.renamed_since(None, last_entry));
        let was_apart = hidden.name.ends_with(&format!("/{AUTOGEN}")) && (*hidden.name == *name || follows);
        self.check_free_name(name, was_apart)?;
        if let Some((policy, _)) =
            self.catalog.policies(name).find(|(it, _)| database.rollup_named(it).is_some())
        {
            return Err(
                Refusal::Exists(format!("a policy '{name}/{policy}' with the name of its rollup")).into()
            );
        }
        self.write(Scope::Database(id), &Unhide { name, kind: None });
        grants.iter().try_for_each(|(token, grant)| self.return_grant(token, grant, name.into()))?;
        for note in database.attachments.of_type(DROPPED_WITH) {
            if let Ok((until, taken)) = <(i64, Taken)>::decode(&note.body)
                && until == hidden.until
            {
                self.return_taken(taken, &hidden.name, name)?;
            }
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
            Taken::DefaultOf { database } => match name.split_once('/') {
                Some((family, policy))
                    if name == former
                        && self.catalog.database_named(family).is_some_and(|found| found.id == database)
                        && self.catalog.default_policy(family) == Some(AUTOGEN) =>
                {
                    self.change(&Change::set_default_policy(database, policy))
                }
                _ => Ok(()),
            },
        }
    }

    fn return_grant(&mut self, token: &TokenHash, grant: &Grant, name: String) -> Step {
        let Some(mut token) = self.catalog.token_as_listed(token) else { return Ok(()) };
        let grant = Grant { database: Some(name), ..*grant };
        token.grants.retain(|other| *other != grant);
        token.grants.push(grant);
        self.attach(&token.record().as_raw())
    }

    /// Takes the grants on some names out of every token, and returns them.
    fn take_back_grants(&mut self, goes: impl Fn(&str) -> bool) -> Step<Vec<(TokenHash, Grant)>> {
        let (mut taken, goes) = (Vec::new(), |grant: &Grant| grant.database.as_deref().is_some_and(&goes));
        for mut token in
            self.catalog.tokens().filter(|token| token.grants.iter().any(goes)).collect::<Vec<_>>()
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
