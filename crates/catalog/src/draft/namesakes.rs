//! The rules by which what is final reaches *namesakes*: the dropped tables and databases that can still be brought back,
//! and whose rows the past and the feed show under the same names.

use std::sync::Arc;

use windlass_base::{ColumnKind, DatabaseId, TableId};

use super::{Draft, Step, within};
use crate::past::{Echo, LAST_ERASURE};
use crate::records::Purge;
use crate::{ColumnSet, Database, FinalExpiry, RowDelete, RowFilter, Scope, TableSchema};

/// Every checkpoint's root carries them. That is 100,000 deletions with a few namesakes, or 4,000 with a thousand.
const MAX_ECHO_BYTES: usize = 8 << 20;

impl Draft<'_> {
    fn dropped_databases_named_as(&self, database: &Database) -> Vec<Arc<Database>> {
        let name_of = |it: &Database| self.catalog.hidden(Scope::Database(it.id)).map(|it| it.name.clone());
        let is_namesake = |it: &&Arc<Database>| {
            it.is_hidden()
                && name_of(it).as_ref() == Some(&database.name)
                && it.is_whole_at(self.catalog.sequence)
        };
        self.catalog.databases().filter(|_| !database.is_hidden()).filter(is_namesake).cloned().collect()
    }

    fn namesakes(&mut self, table: &TableSchema) -> Step<Vec<Arc<TableSchema>>> {
        let (own, mut all) = (self.database(table.database)?, Vec::new());
        for database in [own.clone()].into_iter().chain(self.dropped_databases_named_as(&own)) {
            let dropped = database.hidden().filter(|it| it.0.column().is_none() && it.1.name == table.name);
            let listed =
                if database.id == own.id { None } else { self.directory(database.id)?.get(&table.name) };
            for id in
                dropped.filter_map(|it| Some(it.0.table()?.1)).chain(listed).filter(|&id| id != table.id)
            {
                all.push(self.existing_table(database.id, id)?);
            }
        }
        Ok(all)
    }

    /// Destroys the fields with some names in a table's namesakes, also those that had been dropped from them.
    pub(super) fn drop_from_namesakes(
        &mut self,
        table: &TableSchema,
        is_meant: impl Fn(&str) -> bool,
    ) -> Step {
        if self.only_table.is_some() {
            return Ok(());
        }
        for dropped in self.namesakes(table)? {
            let fields = dropped.columns().filter(|it| it.kind != ColumnKind::Tag && is_meant(it.name));
            let (columns, database): (ColumnSet, _) =
                (fields.map(|it| it.id).collect(), self.database(dropped.database)?);
            let hidden =
                database.hidden_fields(dropped.id).map(|id| Scope::Column(database.id, dropped.id, id));
            let hidden = Vec::from_iter(
                hidden.filter(|&it| self.catalog.hidden(it).is_some_and(|it| is_meant(&it.name))),
            );
            if !columns.is_empty() || !hidden.is_empty() {
                self.note_erasure(database.id, &[LAST_ERASURE])?;
            }
            hidden.into_iter().for_each(|scope| self.write(scope, &Purge {}));
            self.write_drop_of_fields(dropped, columns);
        }
        Ok(())
    }

    /// Makes a final deletion in a table's namesakes too. None of them may refuse it. So where it cuts a bucket whose raw rows
    /// are gone, the series that it names lose that bucket, whose figures could show what is erased.
    pub(super) fn delete_from_namesakes(
        &mut self,
        database: DatabaseId,
        table: TableId,
        rows: &RowFilter,
        nonce: u64,
    ) -> Step {
        let (schema, mut echoes) = (self.existing_table(database, table)?, Vec::<(_, Echo)>::new());
        for dropped in self.namesakes(&schema)? {
            let its_tag = |(id, value): &(_, String)| {
                let column = dropped.column(schema.column_by_id(*id)?.name)?;
                (column.kind == ColumnKind::Tag).then(|| (column.id, value.clone()))
            };
            let Some(tags) = rows.tags.iter().map(its_tag).collect() else { continue };
            let named = RowFilter { tags, ..*rows };
            let written =
                self.write_delete((dropped.database, dropped.id), &named, nonce, |_, _, _| Ok(()))?;
            let Some(rows) = written else { continue };
            let delete = RowDelete { sequence: self.catalog.sequence, rows, nonce };
            match echoes.iter_mut().rfind(|(of, it)| *of == dropped.database && it.delete == delete) {
                Some((_, echo)) if echo.tables.len() < Echo::MAX_TABLES => echo.tables.push(dropped.id),
                _ => echoes.push((dropped.database, Echo { delete, tables: vec![dropped.id] })),
            }
        }
        echoes.retain(|_| self.catalog.horizon().is_some());
        for (database, mut echo) in echoes {
            let bytes = self.database(database)?.echo_records().map(|it| it.key.len() + it.body.len()).sum();
            within(bytes, MAX_ECHO_BYTES, || {
                "bytes of final deletions from a database's dropped tables within one undo window".into()
            })?;
            echo.tables.sort_unstable();
            self.put_all(&[echo.record(database)])?;
            self.note_erasure(database, &[LAST_ERASURE])?;
        }
        Ok(())
    }

    /// [Veils](Database::veils) the rows `before` a time in the namesakes of a table, or with `None` of a database.
    pub(super) fn veil_namesakes(
        &mut self,
        database: DatabaseId,
        table: Option<TableId>,
        before: i64,
    ) -> Step {
        let (found, sequence, mut records) = (self.database(database)?, self.catalog.sequence, Vec::new());
        if let Some(table) = table {
            let schema = self.existing_table(database, table)?;
            let veil = |it: &Arc<TableSchema>| FinalExpiry::of_one(sequence, before, it.id).veil(it.database);
            records.extend(self.namesakes(&schema)?.iter().map(veil));
        }
        for dropped in self.dropped_databases_named_as(&found).into_iter().filter(|_| table.is_none()) {
            let mut spared = Vec::from_iter(dropped.tables_with_periods());
            for table in found.tables_with_periods() {
                let Some(schema) = self.table(database, table)? else { continue };
                spared.extend(self.namesakes(&schema)?.iter().map(|it| it.id));
            }
            let veils = FinalExpiry::of_all_but((sequence, self.catalog.next.table), before, spared);
            records.extend(veils.iter().map(|it| it.veil(dropped.id)));
        }
        self.put_all(&records)
    }
}
