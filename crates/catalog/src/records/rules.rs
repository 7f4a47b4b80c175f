//! Retention, dropped and renamed fields, and deleted rows.

use std::sync::Arc;
use std::time::Duration;

use windlass_base::{DecodeError, Sequence, TableId};

use super::{Effect, Event, WRONG_SCOPE, ensure};
use crate::database::{UpperBound, kept_from};
use crate::freed::Name;
use crate::rules::Expiry;
use crate::{Catalog, RowDelete, RowFilter, Scope, TableRules, TableSchema, wire_struct};

const NO_FIELD: &str = "a record names a field that does not exist";

wire_struct!(TableRules { invalidated, retention, dropped_fields, deletes, expiries });
wire_struct!(Expiry { sequence, before, exempt });
wire_struct!(RowDelete { sequence, rows, nonce });
wire_struct!(RowFilter { first, last, tags });

/// Sets or clears the retention of the database or table of its scope. If that lengthens it, what had
/// expired by the wall time `now` stays expired.
#[derive(Debug)]
pub(crate) struct SetRetention {
    pub retention: Option<Duration>,
    pub now: i64,
}

wire_struct!(SetRetention { retention, now });

impl Event for SetRetention {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let (Self { retention, now }, sequence) = (self, catalog.sequence);
        match scope {
            Scope::Database(database) => {
                let database = catalog.database_mut(database)?;
                database.births.note_period(None, sequence);
                if database.would_shorten(None, retention) {
                    database.terms_changed = UpperBound(sequence);
                }
                let before = kept_from(std::mem::replace(&mut database.retention, retention), now);
                if kept_from(retention, now) < before {
                    let exempt = database.tables_with_rules().filter(|(_, rules)| rules.retention.is_some());
                    let exempt = exempt.map(|(table, _)| table).collect();
                    Expiry { sequence, before, exempt }.add_to(&mut database.expiries);
                    database.invalidated = sequence;
                }
                Ok(())
            }
            Scope::Table(database, table) => {
                let database = catalog.database_mut(database)?;
                database.births.note_period(Some(table), sequence);
                if database.would_shorten(Some(table), retention) {
                    database.terms_changed = UpperBound(sequence);
                }
                let before = database.kept_from(table, now);
                database.edit_rules(table, |rules| rules.retention = retention);
                if database.kept_from(table, now) >= before {
                    return Ok(());
                }
                let expiry = Expiry { sequence, before, exempt: Vec::new() };
                invalidate(catalog, scope, |rules, _| expiry.add_to(&mut rules.expiries))
            }
            Scope::Cluster | Scope::Column(..) => Err(WRONG_SCOPE),
        }
    }
}

/// Drops the field of its scope, with its attachments. Its name is free again, and its ID never is.
#[derive(Debug)]
pub(crate) struct DropField {}

wire_struct!(DropField {});

impl Event for DropField {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let Scope::Column(.., column) = scope else { return Err(WRONG_SCOPE) };
        free_field_names(catalog, scope, |rules, sequence| {
            let place = rules.dropped_fields.partition_point(|&(id, _)| id < column);
            rules.dropped_fields.insert(place, (column, sequence));
        })
    }

    fn apply_to_table(self, scope: Scope, table: &mut Option<TableSchema>) -> Effect {
        let (Scope::Column(.., column), Some(table)) = (scope, table) else { return Err(WRONG_SCOPE) };
        table.attachments.drop_scope(scope);
        ensure(table.rename(column, None), NO_FIELD)
    }
}

/// Gives the field of its scope another name. Its data stays with it.
#[derive(Debug)]
pub(crate) struct RenameField<'a> {
    pub name: &'a str,
}

wire_struct!(RenameField<'a> { name });

impl Event for RenameField<'_> {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        if let Scope::Column(database, table, column) = scope
            && catalog.level >= super::STREAM_V1.level()
        {
            catalog.streams.renamed.insert((database, (table, column)), catalog.sequence);
        }
        free_field_names(catalog, scope, |_, _| {})
    }

    fn apply_to_table(self, scope: Scope, table: &mut Option<TableSchema>) -> Effect {
        let (Scope::Column(.., column), Some(table)) = (scope, table) else { return Err(WRONG_SCOPE) };
        ensure(table.column(self.name).is_none(), "two columns have one name")?;
        ensure(table.rename(column, Some(self.name)), NO_FIELD)
    }
}

/// Deletes rows of the table of its scope. It takes the place of the earlier deletions that it covers, since
/// it applies to all the data that they did.
#[derive(Debug)]
pub(crate) struct DeleteRows {
    pub rows: RowFilter,
    pub nonce: u64,
}

wire_struct!(DeleteRows { rows, nonce });

impl Event for DeleteRows {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let Self { rows, nonce } = self;
        invalidate(catalog, scope, |rules, sequence| {
            rules.deletes.retain(|earlier| !rows.covers(&earlier.rows));
            rules.deletes.push(RowDelete { sequence, rows, nonce });
        })
    }
}

/// Forgets the row deletions of the database of its scope, up to and including those of entry `through`. No
/// stored row is subject to them any more. It invalidates their tables, so that a scan can tell.
#[derive(Debug)]
pub(crate) struct RetireDeletes {
    pub through: Sequence,
}

wire_struct!(RetireDeletes { through });

impl Event for RetireDeletes {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let Scope::Database(database) = scope else { return Err(WRONG_SCOPE) };
        let tables: Vec<_> = catalog.database_mut(database)?.tables_deleted_from(self.through).collect();
        tables.into_iter().try_for_each(|table| {
            invalidate(catalog, Scope::Table(database, table), |rules, _| {
                rules.deletes.retain(|delete| delete.sequence > self.through);
            })
        })
    }
}

/// In a checkpoint's root: the rules of the database of its scope. Written only if it has any.
#[derive(Debug)]
pub(crate) struct DatabaseRules {
    pub retention: Option<Duration>,
    pub expiries: Vec<Expiry>,
    pub tables: Vec<(TableId, TableRules)>,
}

wire_struct!(DatabaseRules { retention, expiries, tables });

impl Event for DatabaseRules {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let Scope::Database(database) = scope else { return Err(WRONG_SCOPE) };
        let database = catalog.database_mut(database)?;
        database.retention = self.retention;
        database.expiries = self.expiries;
        database.delete_count = self.tables.iter().map(|(_, rules)| rules.deletes.len()).sum();
        database.rules = self.tables.into_iter().map(|(table, rules)| (table, Arc::new(rules))).collect();
        Ok(())
    }
}

/// [`invalidate`], for a change after which a write could make a field of the same name.
pub(super) fn free_field_names(
    catalog: &mut Catalog,
    scope: Scope,
    edit: impl FnOnce(&mut TableRules, Sequence),
) -> Effect {
    catalog.freed.note(Name::AnyFieldOf(scope.table().ok_or(WRONG_SCOPE)?.1), catalog.sequence);
    invalidate(catalog, scope, edit)
}

/// Changes a table's rules in a way that voids the writes resolved before this entry.
pub(super) fn invalidate(
    catalog: &mut Catalog,
    scope: Scope,
    edit: impl FnOnce(&mut TableRules, Sequence),
) -> Result<(), DecodeError> {
    let ((database, table), sequence) = (scope.table().ok_or(WRONG_SCOPE)?, catalog.sequence);
    let database = catalog.database_mut(database)?;
    database.invalidated = sequence;
    database.edit_rules(table, |rules| {
        rules.invalidated = sequence;
        edit(rules, sequence);
    });
    Ok(())
}
