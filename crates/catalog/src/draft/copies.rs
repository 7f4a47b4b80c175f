//! The rules for making a database as a copy of another's past.

use windlass_base::{ColumnId, ColumnKind, DatabaseId, TableId};

use super::{Draft, Step, within};
use crate::records::{CREATE_TABLE, PutRollup, SETTLEMENT, SetRules};
use crate::schema::MAX_COLUMN_IDS;
use crate::wire::Wire;
use crate::{Borrower, DatabaseCopy, PartState, Records, Refusal, Scope, TableRules, TableSchema};

impl Draft<'_> {
    pub(super) fn begin_copy(
        &mut self,
        source: DatabaseId,
        name: &str,
        nonce: u64,
        until: i64,
        tables: &[String],
    ) -> Step {
        if self.catalog.databases().any(|it| it.borrower().is_some_and(|it| it.nonce == nonce)) {
            return Ok(());
        }
        let mut lenders = self.database(source)?.borrower().map_or_else(Vec::new, |it| it.lenders);
        lenders.push(source);
        self.check_free_name(name, false)?;
        if tables.iter().collect::<std::collections::BTreeSet<_>>().len() < tables.len() {
            return Err(Refusal::Invalid("two tables have one name".into()).into());
        }
        let (database, first_table) = (self.ensure_database(name)?, self.catalog.next.table);
        tables.iter().for_each(|table| _ = self.create_table(database, table));
        self.attach(&Borrower { nonce, first_table, lenders, whole_since: None }.record(database).as_raw())?;
        // If its maker fails, it is destroyed like any other dropped database.
        self.hide_database(database, until, true)
    }

    pub(super) fn check_unfinished(&self, database: DatabaseId) -> Step {
        match self.database(database)?.is_whole_at(self.catalog.sequence) {
            true => Err(Refusal::Invalid("the database is not being restored".into()).into()),
            false => Ok(()),
        }
    }

    pub(super) fn check_whole(&self, database: DatabaseId) -> Step {
        match self.database(database)?.is_whole_at(self.catalog.sequence) {
            true => Ok(()),
            false => Err(Refusal::Invalid("that is a restore which has not finished".into()).into()),
        }
    }

    pub(super) fn copy_table(
        &mut self,
        database: DatabaseId,
        table: TableId,
        columns: &[(ColumnId, (String, ColumnKind))],
        next_column: ColumnId,
        rules: &TableRules,
    ) -> Step {
        self.check_unfinished(database)?;
        within(next_column.0 as usize, MAX_COLUMN_IDS, || "columns in a table over its life".into())?;
        if self.existing_table(database, table)?.next_column() > ColumnId(0) {
            return Ok(());
        }
        let mut schema = TableSchema::new(database, table, "");
        let skip_to = |schema: &mut TableSchema, id: ColumnId| {
            (schema.next_column().0..id.min(next_column).0).for_each(|_| schema.skip_column());
        };
        for (id, (name, kind)) in columns {
            skip_to(&mut schema, *id);
            if name.is_empty() || schema.try_push(name, *kind) != Some(*id) {
                return Err(Refusal::Invalid("the columns of a copy are out of order".into()).into());
            }
        }
        skip_to(&mut schema, next_column);
        rules.deletes.iter().try_for_each(|it| self.mark_any_value(&it.rows))?;
        let mut records = Vec::new();
        PartState::Table(Some(schema.into())).write_records(database, self.catalog.level, &mut records);
        for record in Records::new(&records).flatten().filter(|it| it.id != CREATE_TABLE) {
            let start = self.records.len();
            record.put(&mut self.records);
            self.apply_from(start);
        }
        let kept = TableRules { invalidated: Default::default(), ..rules.clone() };
        if kept != *self.database(database)?.rules(table) {
            self.write(Scope::Table(database, table), &SetRules::Table(kept));
        }
        Ok(())
    }

    pub(super) fn copy_database(&mut self, database: DatabaseId, copy: &DatabaseCopy) -> Step {
        self.check_unfinished(database)?;
        let (found, scope) = (self.database(database)?, Scope::Database(database));
        if !found.expiries.is_empty() || !found.rollups().is_empty() {
            return Ok(());
        }
        if copy.rollups.iter().any(|it| it.is_sealed_early()) {
            self.catalog
                .require("a copy of a bucket that is erased in part", SETTLEMENT.level())
                .map_err(Refusal::Gated)?;
        }
        let own = found.tables_with_rules().filter(|(_, rules)| rules.retention.is_some());
        let own: Vec<_> = own.map(|(table, _)| table).collect();
        own.iter().try_for_each(|&table| self.existing_table(database, table).map(drop))?;
        self.write(scope, &SetRules::Database { retention: copy.retention, expiries: copy.expiries.clone() });
        copy.rollups.iter().for_each(|rollup| self.write(scope, &PutRollup { rollup: rollup.clone() }));
        // Lifting a period keeps what had expired so.
        let mut periods = [None].into_iter().chain(own.into_iter().map(Some));
        periods.try_for_each(|table| self.set_retention(database, table, None, copy.as_of))
    }
}
