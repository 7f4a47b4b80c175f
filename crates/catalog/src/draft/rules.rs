//! The rules for retention, fields, row deletions and tokens.

use std::sync::Arc;
use std::time::Duration;

use windlass_base::{ColumnId, ColumnKind, DatabaseId, HashSet, Sequence, TableId};

use super::{Draft, Step, within};
use crate::names::{check_column_name, check_length};
use crate::records::{
    ANY_VALUE, DeleteRows, DropField, DropFields, RenameField, RetireDeletes, SetRetention,
};
use crate::{
    AnyValueMark, Column, ColumnSet, Database, MAX_DELETE_TAG_BYTES, MAX_DELETES_PER_DATABASE,
    MAX_DELETES_PER_TABLE, MAX_TOKENS, Refusal, RowFilter, Scope, TableSchema, Token, TokenHash, TokenLimit,
};

/// How every release ends its refusal of a deletion for which there is no room yet.
pub(super) const BACKLOG: &str = "so try again in a minute";

/// A final deletion is repeated in each dropped namesake. Those repeats may take a database to this many times its limit,
/// if their tags are as many times shorter than the longest, so that a checkpoint's root has room for them.
const SHORT_REPEATS: usize = 16;

impl Refusal {
    /// Whether the limit is only reached for the moment. A kind of its own could not be sent to an older node.
    pub fn is_backlog(&self) -> bool {
        matches!(self, Self::Limit(why) if why.ends_with(BACKLOG))
            || [Self::limit_is_announced(), Self::tail_is_full()].contains(self)
    }
}

impl Draft<'_> {
    pub(super) fn set_retention(
        &mut self,
        database: DatabaseId,
        table: Option<TableId>,
        retention: Option<Duration>,
        now: i64,
    ) -> Step {
        self.check_retention(database, table, retention)?;
        let found = self.database(database)?;
        let before = table.map_or(found.retention, |table| found.rules(table).retention);
        // A table whose own, shorter period is not carried out yet must not lose data by the database's.
        let waiting = found.shortenings().filter_map(|(own, _)| own).filter(|_| table.is_none());
        let mut pinned = Vec::new();
        for table in waiting.filter(|&table| found.rules(table).retention.is_none()) {
            pinned.extend(self.table(database, table)?.map(|schema| Scope::Table(database, schema.id)));
        }
        let heirs = self.rolled_up_heirs(&found)?;
        self.end_shortening(database, table)?;
        table.map_or(Ok(()), |table| self.reopen_reprieved_time(database, table, retention, now))?;
        if retention != before {
            self.before_retention_changes(database, table, retention, now)?;
            let as_it_is = SetRetention { retention: Some(before.unwrap_or(Duration::MAX)), now };
            pinned.into_iter().for_each(|table| self.write(table, &as_it_is));
            self.write_retention(database, table, SetRetention { retention, now }, &heirs)?;
        }
        Ok(())
    }

    pub(super) fn check_retention(
        &mut self,
        database: DatabaseId,
        table: Option<TableId>,
        retention: Option<Duration>,
    ) -> Step {
        if retention == Some(Duration::ZERO) {
            return Err(Refusal::Invalid("a retention period of zero would delete everything".into()).into());
        }
        self.database(database)?;
        table.map_or(Ok(()), |table| self.existing_table(database, table).map(drop))
    }

    pub(super) fn drop_field(&mut self, database: DatabaseId, table: TableId, column: ColumnId) -> Step {
        let schema = self.existing_table(database, table)?;
        if !self.database(database)?.rules(table).is_field_dropped(column) {
            let dropped = field(&schema, column, "dropped")?;
            self.drop_from_namesakes(&schema, |name| name == dropped.name)?;
            self.remark_on_drop(&schema, [column].into_iter());
            self.write(Scope::Column(database, table, column), &DropField {});
        }
        Ok(())
    }

    pub(super) fn drop_fields(&mut self, database: DatabaseId, table: TableId, columns: &ColumnSet) -> Step {
        let schema = self.existing_table(database, table)?;
        let ids = columns.ids().map_err(|error| Refusal::Invalid(error.to_string()))?;
        let is_dropped = |id| id < schema.next_column() && schema.column_by_id(id).is_none();
        let live = ids.filter(|&id| !is_dropped(id)).map(|id| field(&schema, id, "dropped").map(|it| it.id));
        let columns: ColumnSet = live.collect::<Result<_, _>>()?;
        let ids: HashSet<_> = columns.ids().into_iter().flatten().collect();
        self.drop_from_namesakes(&schema, |name| schema.column(name).is_some_and(|it| ids.contains(&it.id)))?;
        self.write_drop_of_fields(schema, columns);
        Ok(())
    }

    pub(super) fn write_drop_of_fields(&mut self, schema: Arc<TableSchema>, columns: ColumnSet) {
        self.remark_on_drop(&schema, columns.ids().into_iter().flatten());
        let scope = Scope::Table(schema.database, schema.id);
        // Letting go of the schema spares a copy of it.
        drop(schema);
        if !columns.is_empty() {
            self.write(scope, &DropFields { columns });
        }
    }

    pub(super) fn rename_field(
        &mut self,
        database: DatabaseId,
        table: TableId,
        column: ColumnId,
        name: &str,
    ) -> Step {
        let schema = self.existing_table(database, table)?;
        if field(&schema, column, "renamed")?.name == name {
            return Ok(());
        }
        check_column_name(name)?;
        if schema.column(name).is_some() {
            return Err(Refusal::Exists(format!("column '{name}' of table '{}'", schema.name)).into());
        }
        self.remark_on_rename(&schema, column, name);
        self.write(Scope::Column(database, table, column), &RenameField { name });
        Ok(())
    }

    pub(super) fn delete_rows(
        &mut self,
        database: DatabaseId,
        table: TableId,
        rows: &RowFilter,
        nonce: u64,
    ) -> Step {
        let check = |draft: &Self, found: &Database, rows: &RowFilter| {
            Self::check_rollups_follow(found, table, rows)?;
            match draft.is_final {
                true => draft.check_room_for_final(found),
                false => draft.check_no_undelete(database, table),
            }
        };
        match self.write_delete((database, table), rows, nonce, check)? {
            Some(_) => self.note_delete(database, table, self.is_final),
            None => Ok(()),
        }
    }

    /// Returns the rows as they are written, unless that deletion is in force already. It must pass `check` too.
    pub(super) fn write_delete(
        &mut self,
        (database, table): (DatabaseId, TableId),
        rows: &RowFilter,
        nonce: u64,
        check: impl FnOnce(&Self, &Database, &RowFilter) -> Step,
    ) -> Step<Option<RowFilter>> {
        let (schema, found) = (self.existing_table(database, table)?, self.database(database)?);
        let earlier = &found.rules(table).deletes;
        let rows = checked_filter(&schema, rows)?;
        if earlier.iter().any(|delete| delete.nonce == nonce && delete.rows == rows) {
            return Ok(None);
        }
        check(self, &found, &rows)?;
        let covered = earlier.iter().filter(|delete| rows.covers(&delete.rows)).count();
        let what = |place: String| {
            format!(
                "row deletions in force in {place}; from feature level 32 they are retired once carried out, {BACKLOG}"
            )
        };
        within(earlier.len() - covered + 1, MAX_DELETES_PER_TABLE, || {
            what(format!("table '{}'", schema.name))
        })?;
        let all = found.delete_count() - covered + 1;
        if all > MAX_DELETES_PER_DATABASE {
            let is_short =
                rows.tags.iter().map(|it| it.1.len()).sum::<usize>() <= MAX_DELETE_TAG_BYTES / SHORT_REPEATS;
            let (count, most) = match self.catalog.hidden(Scope::Table(database, table)) {
                Some(_) => (all, MAX_DELETES_PER_DATABASE * if is_short { SHORT_REPEATS } else { 1 }),
                None => {
                    let dropped =
                        found.hidden().filter(|it| it.0.column().is_none()).filter_map(|it| it.0.table());
                    (
                        all - dropped.map(|it| found.rules(it.1).deletes.len()).sum::<usize>(),
                        MAX_DELETES_PER_DATABASE,
                    )
                }
            };
            within(count, most, || what(format!("database '{}'", found.name)))?;
        }
        // While these are held, each record would copy the schema and all earlier deletions.
        drop((schema, found));
        self.mark_any_value(&rows)?;
        self.write(Scope::Table(database, table), &DeleteRows { rows: rows.clone(), nonce });
        Ok(Some(rows))
    }

    /// For a deletion that is about to be in force.
    pub(super) fn mark_any_value(&mut self, rows: &RowFilter) -> Step {
        if !rows.takes_any_value() {
            return Ok(());
        }
        self.catalog.require("a delete by any value of a tag", ANY_VALUE.level()).map_err(Refusal::Gated)?;
        let mark = AnyValueMark { entry: self.catalog.sequence, retired_by: None };
        let earlier = self.catalog.any_value_marks().map(|it| it.record(false));
        self.put_all(&Vec::from_iter(earlier.chain([mark.record(true)])))
    }

    pub(super) fn retire_deletes(&mut self, database: DatabaseId, through: Sequence) -> Step {
        let found = self.database(database)?;
        if found.is_whole_at(through) && found.tables_deleted_from(through).next().is_some() {
            self.write(Scope::Database(database), &RetireDeletes { through });
        }
        Ok(())
    }

    pub(super) fn create_token(&mut self, token: &Token) -> Step {
        check_length("token", &token.name)?;
        token
            .grants
            .iter()
            .filter_map(|grant| grant.database.as_deref())
            .try_for_each(|name| self.catalog.check_new_database(name))?;
        if !token.terms.operator && !token.grants.iter().any(|grant| grant.read || grant.write) {
            return Err(Refusal::Invalid("a token must allow reading or writing some database".into()).into());
        }
        let rival = self.catalog.tokens().find(|other| other.name == token.name || other.hash == token.hash);
        match rival {
            Some(same) if same == *token => return Ok(()),
            Some(other) => return Err(Refusal::Exists(format!("token '{}'", other.name)).into()),
            None => within(self.catalog.tokens().count() + 1, MAX_TOKENS, || "tokens in a cluster".into())?,
        }
        self.attach(&token.record().as_raw())
    }

    pub(super) fn revoke_token(&mut self, hash: &TokenHash) -> Step {
        let limits = TokenLimit::ALL.into_iter().filter(|&it| self.catalog.token_limit(hash, it).is_some());
        let token = self.catalog.token_as_listed(hash).map(|token| token.revocation());
        self.put_all(&Vec::from_iter(limits.map(|it| it.record(hash, None)).chain(token)))
    }

    pub(super) fn database(&self, id: DatabaseId) -> Step<Arc<Database>> {
        Ok(self
            .catalog
            .database(id)
            .ok_or_else(|| Refusal::NotFound(Scope::Database(id).to_string()))?
            .clone())
    }

    pub(super) fn existing_table(&mut self, database: DatabaseId, table: TableId) -> Step<Arc<TableSchema>> {
        Ok(self
            .table(database, table)?
            .ok_or_else(|| Refusal::NotFound(Scope::Table(database, table).to_string()))?)
    }
}

fn column(schema: &TableSchema, id: ColumnId) -> Result<Column<'_>, Refusal> {
    schema
        .column_by_id(id)
        .ok_or_else(|| Refusal::NotFound(Scope::Column(schema.database, schema.id, id).to_string()))
}

/// The column, unless it is a tag: tags say which series a row belongs to.
pub(super) fn field<'a>(schema: &'a TableSchema, id: ColumnId, verb: &str) -> Result<Column<'a>, Refusal> {
    match column(schema, id)? {
        Column { name, kind: ColumnKind::Tag, .. } => {
            Err(Refusal::Invalid(format!("'{name}' is a tag, and only a field can be {verb}")))
        }
        field => Ok(field),
    }
}

/// The filter with its tags in column order.
fn checked_filter(schema: &TableSchema, rows: &RowFilter) -> Result<RowFilter, Refusal> {
    if rows.first > rows.last {
        return Err(Refusal::Invalid("the time range of the deletion is empty".into()));
    }
    let mut tags = rows.tags.clone();
    tags.sort();
    tags.dedup();
    for (index, (id, value)) in tags.iter().enumerate() {
        let Column { name, kind, .. } = column(schema, *id)?;
        let fault = match () {
            () if kind != ColumnKind::Tag => "is a field, and rows are deleted by time and tags only",
            () if value.is_empty() => "is compared with an empty value, which no tag has",
            () if index > 0 && tags[index - 1].0 == *id => "cannot have two values at once",
            () => continue,
        };
        return Err(Refusal::Invalid(format!("'{name}' {fault}")));
    }
    let bytes = tags.iter().map(|(_, value)| value.len()).sum();
    within(bytes, MAX_DELETE_TAG_BYTES, || "bytes of tag values in a deletion".into())?;
    Ok(RowFilter { tags, ..*rows })
}
