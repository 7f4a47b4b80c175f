//! The rules for drops and shortened retentions that can be undone.

use windlass_base::{DatabaseId, TableId};

use super::rules::field;
use super::{Draft, Step};
use crate::names::{check_column_name, check_writable};
use crate::records::{Hide, Purge, Unhide};
use crate::undo::Belongings;
use crate::{Hidden, Refusal, Scope, Shortening};

impl Draft<'_> {
    pub(super) fn hide(&mut self, scope: Scope, until: i64, keep_tokens: bool) -> Step {
        if self.catalog.hidden(scope).is_some() || self.catalog.is_destroyed(scope) {
            return Ok(());
        }
        let (name, belongings) = match scope {
            Scope::Cluster => return Err(Refusal::Invalid("the cluster cannot be dropped".into()).into()),
            Scope::Database(database) => return self.hide_database(database, until, keep_tokens),
            Scope::Table(database, table) => {
                let schema = self.existing_table(database, table)?;
                // An undrop must find the table that had the rows, and not the successor that `DROP SERIES` left.
                if self.catalog.stood_in_for(&schema).is_some() {
                    return self.drop_table(database, table);
                }
                (schema.name.clone(), Belongings::Table)
            }
            Scope::Column(database, table, column) => {
                let schema = self.existing_table(database, table)?;
                let field = field(&schema, column, "dropped")?;
                let notes = schema.attachments.iter().filter(|note| note.scope == scope).cloned().collect();
                (field.name.into(), Belongings::Field { kind: field.kind, notes })
            }
        };
        if let Some((database, _)) = scope.table() {
            self.directory(database)?;
        }
        self.write(scope, &Hide { hidden: Hidden { name, until, belongings } });
        Ok(())
    }

    pub(super) fn unhide(&mut self, scope: Scope, name: &str) -> Step {
        let Some(hidden) = self.catalog.hidden(scope).cloned() else {
            let gone = Refusal::NotFound(format!("the dropped {scope}"));
            return if self.holder_of(scope, name)? == Some(scope) { Ok(()) } else { Err(gone.into()) };
        };
        let (what, kind, notes) = match (&hidden.belongings, scope) {
            (Belongings::Database { grants }, Scope::Database(id)) => {
                return self.unhide_database(id, &hidden, grants, name);
            }
            (Belongings::Field { kind, notes }, _) => {
                check_column_name(name).map(|()| ("column", Some(*kind), &notes[..]))
            }
            _ => {
                scope.database().map_or(Ok(()), |database| self.check_not_defined(database, name))?;
                check_writable("table", name).map(|()| ("table", None, &[][..]))
            }
        }?;
        if let Some(Scope::Table(database, table)) = self.holder_of(scope, name)?
            && let holder = self.existing_table(database, table)?
            && self.catalog.stood_in_for(&holder).is_some_and(|it| scope == Scope::Table(database, it))
        {
            self.drop_table(database, table)?;
        }
        if self.holder_of(scope, name)?.is_some() {
            return Err(Refusal::Exists(format!("another {what} '{name}'")).into());
        }
        self.write(scope, &Unhide { name, kind });
        notes.iter().try_for_each(|note| self.attach(&note.as_raw()))
    }

    /// Does nothing if it was brought back, even if it has been dropped again since.
    pub(super) fn purge(&mut self, scope: Scope, until: i64) -> Step {
        if self.catalog.hidden(scope).is_none_or(|hidden| hidden.until != until) {
            return Ok(());
        }
        let Some((database, table)) = scope.table() else {
            return scope.database().map_or(Ok(()), |database| self.drop_database(database, true));
        };
        self.existing_table(database, table)?;
        self.write(scope, &Purge {});
        self.end_spent_reprieves(database)
    }

    pub(super) fn shorten(
        &mut self,
        database: DatabaseId,
        table: Option<TableId>,
        shortening: Shortening,
    ) -> Step {
        self.check_retention(database, table, shortening.retention)?;
        let found = self.database(database)?;
        if !found.would_remove_rows(table, shortening.retention) {
            return Err(Refusal::Invalid("the retention has just been changed; try again".into()).into());
        }
        // Setting the same period again does not put its end off.
        if found.shortening(table).is_some_and(|earlier| earlier.retention == shortening.retention) {
            return Ok(());
        }
        self.attach(&found.shortening_record(table, Some(shortening)).as_raw())
    }

    pub(super) fn carry_out_shortening(
        &mut self,
        database: DatabaseId,
        table: Option<TableId>,
        until: i64,
        now: i64,
    ) -> Step {
        let pending = self.catalog.database(database).and_then(|found| found.shortening(table));
        match pending.filter(|shortening| shortening.until == until) {
            None => Ok(()),
            Some(_) if table.is_some_and(|table| self.catalog.is_table_dropped(database, table)) => {
                self.end_shortening(database, table)
            }
            Some(shortening) => self.set_retention(database, table, shortening.retention, now),
        }
    }

    pub(super) fn end_shortening(&mut self, database: DatabaseId, table: Option<TableId>) -> Step {
        let found = self.database(database)?;
        found
            .shortening(table)
            .map_or(Ok(()), |_| self.attach(&found.shortening_record(table, None).as_raw()))
    }

    /// What has this name among the siblings of `scope`. It looks at every part that a record of that scope changes.
    fn holder_of(&mut self, scope: Scope, name: &str) -> Step<Option<Scope>> {
        let Some((database, table)) = scope.table() else {
            return Ok(self.catalog.database_named(name).map(|found| Scope::Database(found.id)));
        };
        let (schema, directory) = (self.existing_table(database, table)?, self.directory(database)?);
        Ok(match scope.column() {
            Some(_) => schema.column(name).map(|found| Scope::Column(database, table, found.id)),
            None => directory.get(name).map(|found| Scope::Table(database, found)),
        })
    }
}
