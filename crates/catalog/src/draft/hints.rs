//! The rules for changes that come with a [`Hint`].

use std::collections::{BTreeMap, BTreeSet};

use windlass_base::{ColumnId, DatabaseId, Sequence, TableId};

use super::expiries::DAWN;
use super::{Draft, Step};
use crate::hint::successor_mark;
use crate::records::SetRetention;
use crate::{Change, Hint, Record, Refusal, RollupChange, Scope};

/// For each database, the tables that an intent has emptied so far, each with its successor.
pub(super) type Successions = BTreeMap<DatabaseId, Vec<(TableId, TableId)>>;

impl Draft<'_> {
    pub(super) fn change_as_hinted(
        &mut self,
        (database, hint): (DatabaseId, Hint),
        change: &Change,
        successions: &mut Successions,
    ) -> Step {
        match hint {
            Hint::Empties { table } => {
                if let Some(successor) = self.empty_table(database, table, change)? {
                    successions.entry(database).or_default().push((table, successor));
                }
                Ok(())
            }
            Hint::FirstDefault if self.database(database)?.default_policy().is_some() => Ok(()),
            Hint::FirstDefault
            | Hint::ResolvedAt { .. }
            | Hint::Final
            | Hint::Fitting { .. }
            | Hint::Named { .. } => self.change(change),
            Hint::OnlyTable { table } => {
                self.only_table = Some(table);
                let outcome = self.change(change);
                self.only_table = None;
                outcome
            }
            Hint::Undoable { until } => match self.catalog.undoable(change, until) {
                Some(changes) => changes.iter().try_for_each(|change| self.change(change)),
                None => self.change(change),
            },
        }
    }

    /// Checks what [`Hint::ResolvedAt`] asks for, before any of the changes is made.
    pub(super) fn check_names(&self, database: DatabaseId, since: Sequence, changes: &[Change]) -> Step {
        let has_changed = |table, is_meant: &dyn Fn(ColumnId) -> bool| {
            self.catalog.is_table_gone_since(database, table, since)
                || self.catalog.columns_changed_since(database, table, since).any(is_meant)
        };
        let is_stale = |change: &Change| match *change {
            Change::DropField { table, column, .. }
            | Change::RenameField { table, column, .. }
            | Change::Hide { scope: Scope::Column(_, table, column), .. } => {
                has_changed(table, &|it| it == column)
            }
            Change::DropFields { table, ref columns, .. } => {
                let meant: BTreeSet<_> = columns.ids().into_iter().flatten().collect();
                has_changed(table, &|it| meant.contains(&it))
            }
            _ => false,
        };
        let found = self.database(database)?;
        let is_renamed = |&table: &TableId| found.renamed_since(Some(table), since);
        // Without a deed, the second copy of a drop would be taken for overtaken, and its sender would drop once more.
        let is_signed = changes.iter().any(|change| matches!(change, Change::Record(_)));
        let is_overtaken = |table| is_signed && self.catalog.is_table_gone_since(database, table, since);
        let misses_its_table = |change: &Change| match change {
            Change::SetRetention { table, .. } | Change::Shorten { table, .. } => {
                table.iter().any(is_renamed)
            }
            Change::Rollup { change: RollupChange::Create { terms, .. }, .. } => {
                terms.tables.iter().any(is_renamed)
            }
            Change::DropTable { table, .. }
            | Change::DeleteRows { table, .. }
            | Change::Hide { scope: Scope::Table(_, table), .. } => is_overtaken(*table),
            Change::Purge { scope: Scope::Table(_, table), .. } => is_signed && is_renamed(table),
            Change::Attach(Record { scope, .. }) => {
                scope.table().is_some_and(|(_, table)| is_renamed(&table))
            }
            _ => false,
        };
        if found.renamed_since(None, since) {
            Err(Refusal::NotFound(Scope::Database(database).to_string()).into())
        } else if changes.iter().any(misses_its_table) {
            Err(Refusal::NotFound("the table that was named".into()).into())
        } else if changes.iter().any(is_stale) {
            Err(Refusal::NotFound("the field that was named".into()).into())
        } else {
            Ok(())
        }
    }

    /// What [`Hint::ResolvedAt`] asks of a family's drop. It may find a database dropped, but not brought back.
    ///
    /// A final one may find neither, since what is dropped now may have had another name, and other rows, in between.
    pub(super) fn check_not_returned(
        &self,
        database: DatabaseId,
        since: Sequence,
        changes: &[Change],
    ) -> Step {
        let destroys = |change: &Change| {
            matches!(change, Change::DropDatabase { .. } | Change::DropDatabaseAndGrants { .. })
        };
        match self.catalog.database(database) {
            Some(found)
                if found.renamed_since(None, since)
                    && (!found.is_hidden() || changes.iter().any(destroys)) =>
            {
                Err(Refusal::NotFound(Scope::Database(database).to_string()).into())
            }
            _ => Ok(()),
        }
    }

    /// Returns its successor, if it needs one.
    fn empty_table(&mut self, database: DatabaseId, table: TableId, drop: &Change) -> Step<Option<TableId>> {
        let found = self.database(database)?;
        let (retention, shortening) = (found.rules(table).retention, found.shortening(Some(table)));
        let has_terms = found.has_own_terms(table);
        let is_listed = self.catalog.hidden(Scope::Table(database, table)).is_none();
        let Some(schema) = self.table(database, table)?.filter(|_| has_terms && is_listed) else {
            return self.change(drop).map(|()| None);
        };
        // It is empty already.
        if schema.next_column().0 == 0 {
            return Ok(None);
        }
        let forerunners = self.catalog.forerunners(&schema).into_iter().chain([table]).collect();
        self.change(drop)?;
        let successor = self.catalog.next.table;
        let scope = self.create_table(database, &schema.name);
        self.attach(&successor_mark(scope, forerunners).as_raw())?;
        if retention.is_some() {
            self.write(scope, &SetRetention { retention, now: DAWN });
        }
        if shortening.is_some() {
            self.attach(&found.shortening_record(Some(successor), shortening).as_raw())?;
        }
        Ok(Some(successor))
    }

    /// Gives the successors their places. A rollup is written whole, so this is done once for an intent.
    pub(super) fn pass_on_rollups(&mut self, successions: Successions) -> Step {
        for (database, pairs) in successions {
            let (found, dropped) = (self.database(database)?, self.catalog.dropped_tables.clone());
            self.edit_rollups(&found, |rollup| {
                for &(emptied, successor) in &pairs {
                    if rollup.terms.tables.binary_search(&emptied).is_ok() {
                        rollup.terms.tables.push(successor);
                    }
                    // As for any new table with a period of its own, which may now take its history.
                    if rollup.covers(successor) && found.rules(successor).retention.is_some() {
                        rollup.set_horizons(|horizon| horizon.set(successor, DAWN));
                    }
                }
                rollup.forget_times_of(&dropped);
                // An empty list would mean every table.
                if rollup.terms.tables.last().is_some_and(|&last| !dropped.contains(last)) {
                    rollup.terms.tables.retain(|&table| !dropped.contains(table));
                }
            });
        }
        Ok(())
    }
}
