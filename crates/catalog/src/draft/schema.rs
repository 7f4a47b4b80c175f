//! The rules for databases, tables, columns and attachments.

use windlass_base::{ColumnKind, DatabaseId, HashMap, Incarnation, TableId};

use super::{Draft, Limits, Step, within};
use crate::names::{check_column_name, check_writable};
use crate::records::{
    ANNOUNCEMENT, AddColumns, CORDON, Child, Class, CreateDatabase, CreateTable, DESCRIPTION, DropTable,
    TOKEN_LIMIT, UNIT, record_type,
};
use crate::schema::MAX_COLUMN_IDS;
use crate::wire::Wire;
use crate::{Part, Quota, RawRecord, Refusal, Scope, TableSchema, TokenLimit};

impl Refusal {
    /// The writes of every release ask again after this kind.
    pub(super) fn tail_is_full() -> Self {
        Self::NotFound(
            "until the catalog's checkpoint is stored, room for new databases, tables, columns, views or descriptions".into(),
        )
    }
}

impl Draft<'_> {
    pub(super) fn ensure_database(&mut self, name: &str) -> Step<DatabaseId> {
        if let Some(database) = self.catalog.database_named(name) {
            return Ok(database.id);
        }
        if let Some(holder) = self.catalog.rollup_holders(name).next() {
            let why = format!("{name} is a rollup, which follows {} and cannot be written to", holder.name);
            return Err(Refusal::Invalid(why).into());
        }
        self.check_free_name(name, false)?;
        if self.catalog.databases.len() >= self.limits.databases {
            let count = self.catalog.listed_databases().count();
            within(count + 1, self.limits.databases, || "databases in a cluster".into())?;
        }
        self.check_room_for_database()?;
        self.check_tail()?;
        let id = self.catalog.next.database;
        let shard = Child { id: self.catalog.next.shard, owner: self.least_loaded()? };
        self.create_part(Part::directory(id));
        let first_shard = shard.id;
        self.write(Scope::Database(id), &CreateDatabase { name: name.into(), shard });
        self.route_new_shard(first_shard);
        Ok(id)
    }

    /// The workers must be able to hold all databases without one of them, which may be away already.
    fn check_room_for_database(&self) -> Result<(), Refusal> {
        let spare = usize::from(self.catalog.roster().all(|it| it.departure.is_none()));
        let workers = self.catalog.workers().count().saturating_sub(spare).max(1);
        within(
            self.catalog.databases.len() + 1,
            self.limits.databases_per_worker.saturating_mul(workers),
            || {
                "databases, with the dropped ones that can still come back, until there are more nodes or they have more --memory".into()
            },
        )
    }

    pub(super) fn check_tail(&self) -> Result<(), Refusal> {
        if self.is_tail_full { Err(Refusal::tail_is_full()) } else { Ok(()) }
    }

    pub(super) fn ensure_table(
        &mut self,
        database: &str,
        name: &str,
        columns: &[(String, ColumnKind)],
    ) -> Step {
        let found = self.catalog.database_named(database).map(|found| (found.id, found.table_count));
        let limits =
            self.catalog.database_named(database).map_or(self.limits, |it| self.limits.for_database(it));
        let mut schema = None;
        if let Some((database, _)) = found
            && let Some(table) = self.directory(database)?.get(name)
        {
            schema = self.table(database, table)?;
        }
        let missing = missing_columns(name, schema.as_deref(), columns, limits)?;
        if schema.is_none() || !missing.is_empty() {
            self.check_tail()?;
        }
        if let Some((database, tables)) = found {
            let columns = schema.as_deref().map_or(0, TableSchema::column_count) + missing.len();
            let columns = (!missing.is_empty()).then_some(columns);
            self.check_announced_limits(database, columns, schema.is_none().then_some(tables as usize + 1))?;
        }
        // Taking only the IDs lets go of the schema, which can then be changed without a copy.
        let (scope, first) = match schema.map(|schema| (schema.database, schema.id, schema.next_column())) {
            Some((database, table, first)) => (Scope::Table(database, table), first),
            None => {
                check_writable("table", name)?;
                if name.contains('\0') {
                    let why = format!(
                        "invalid table name {name:?}: line protocol cannot write one that holds a NUL"
                    );
                    return Err(Refusal::Invalid(why).into());
                }
                found.map_or(Ok(()), |(database, _)| self.check_not_defined(database, name))?;
                let count = found.map_or(0, |(_, count)| count as usize) + 1;
                within(count, limits.tables_per_database, || format!("tables in database '{database}'"))?;
                let held =
                    found.map(|(id, _)| self.directory(id)).transpose()?.map_or(0, |it| it.name_bytes());
                let what = || format!("bytes in the names of the tables in database '{database}'");
                within(held + name.len(), limits.name_bytes, what)?;
                let database = self.ensure_database(database)?;
                (self.create_table(database, name), Default::default())
            }
        };
        if !missing.is_empty() {
            self.write(scope, &AddColumns { first, columns: &AddColumns::list(missing) });
        }
        Ok(())
    }

    /// Checks the counts that grow against the limits that are about to be set, whose client may have gone already.
    fn check_announced_limits(
        &self,
        database: DatabaseId,
        columns: Option<usize>,
        tables: Option<usize>,
    ) -> Result<(), Refusal> {
        let is_passed = |(_, quota, limit): (_, _, Option<u64>)| {
            let count = if quota == Quota::Columns { columns } else { tables };
            count.zip(limit).is_some_and(|(count, limit)| count as u64 > limit)
        };
        match self.catalog.announced_limits(database).any(is_passed) {
            true => Err(Refusal::limit_is_announced()),
            false => Ok(()),
        }
    }

    /// Checks that a database may be given this name. `db/autogen` means `db`, unless `may_be_apart`.
    pub(super) fn check_free_name(&self, name: &str, may_be_apart: bool) -> Result<(), Refusal> {
        self.catalog.check_new_database(name)?;
        if self.catalog.database_named(name).is_some() {
            Err(Refusal::Exists(format!("another database '{name}'")))
        } else if self.catalog.rollup_holders(name).any(|holder| !self.has_just_returned(holder)) {
            // Before release 0.6.0 a policy's rollup could have another policy's name, and those come back together.
            Err(Refusal::Exists(format!("a rollup '{name}'")))
        } else if let Some(database) = self.catalog.alias_of(name).filter(|_| !may_be_apart) {
            // Not `Invalid`: a write that was resolved below the level must be resolved again, and not be dropped.
            Err(Refusal::Exists(format!("'{name}', as another name for the database '{database}',")))
        } else {
            Ok(())
        }
    }

    pub(super) fn drop_table(&mut self, database: DatabaseId, table: TableId) -> Step {
        let scope = Scope::Table(database, table);
        if let Some(until) = self.catalog.hidden(scope).map(|hidden| hidden.until) {
            self.purge(scope, until)?;
        } else if let Some(schema) = self.table(database, table)? {
            self.directory(database)?;
            self.write(scope, &DropTable { name: &schema.name });
        } else if !self.catalog.is_table_dropped(database, table) {
            return Err(Refusal::NotFound(scope.to_string()).into());
        }
        Ok(())
    }

    pub(super) fn attach(&mut self, record: &RawRecord<'_>) -> Step {
        let expected = if record.skip_safe { Class::Note } else { Class::Setting };
        // An unknown type that got past the gate is skip-safe: a newer node's, which we pass on.
        if record.id.0 == 0 || record_type(record.id).is_some_and(|row| row.class != expected) {
            return Err(Refusal::Invalid(format!("record type {} cannot be attached", record.id.0)).into());
        }
        let size = record.key.len() + record.body.len();
        within(size, self.limits.attachment_bytes, || "bytes in one catalog value".into())?;
        let exists = match record.scope {
            Scope::Cluster => true,
            Scope::Database(database) => self.catalog.database(database).is_some(),
            Scope::Table(database, table) => self.table(database, table)?.is_some(),
            Scope::Column(database, table, column) => {
                self.table(database, table)?.is_some_and(|schema| schema.column_by_id(column).is_some())
            }
        };
        if !exists {
            return Err(Refusal::NotFound(record.scope.to_string()).into());
        }
        if [DESCRIPTION, UNIT].contains(&record.id) && !record.tombstone {
            self.check_tail()?;
        }
        if record.id == CORDON && !record.tombstone {
            self.catalog.check_cordon(&String::from_utf8_lossy(record.key))?;
        }
        let limited = TokenLimit::token_of(record.key).filter(|_| record.id == TOKEN_LIMIT);
        if limited.is_some_and(|token| !self.catalog.lists_token(token)) {
            return Err(Refusal::NotFound("the token".into()).into());
        }
        let ends_announcement = record.id == ANNOUNCEMENT && record.tombstone;
        if ends_announcement && self.catalog.attachments.get(record.id, record.scope, record.key).is_none() {
            return Err(Refusal::called_off().into());
        }
        let start = self.records.len();
        record.put(&mut self.records);
        self.apply_from(start);
        Ok(())
    }

    pub(super) fn create_table(&mut self, database: DatabaseId, name: &str) -> Scope {
        let table = self.catalog.next.table;
        self.create_part(Part::table(database, table));
        self.write(Scope::Table(database, table), &CreateTable { name });
        Scope::Table(database, table)
    }

    /// The member with the fewest shards, and an active one if there is any.
    fn least_loaded(&self) -> Result<Incarnation, Refusal> {
        let mut counts = HashMap::<_, usize>::default();
        self.catalog.shards().for_each(|shard| *counts.entry(shard.owner).or_default() += 1);
        let homes = self.catalog.homes().map(|homes| homes.members).unwrap_or_default();
        (self.catalog.workers())
            .filter(|member| homes.is_empty() || homes.contains(&member.incarnation))
            .min_by_key(|member| (!self.catalog.takes_work(member), counts.get(&Some(member.incarnation))))
            .map(|member| member.incarnation)
            .ok_or_else(|| Refusal::NotFound("a member to hold the database".into()))
    }
}

/// The wanted columns that do not exist yet, each once.
fn missing_columns<'c>(
    table: &str,
    schema: Option<&TableSchema>,
    wanted: &'c [(String, ColumnKind)],
    limits: Limits,
) -> Result<Vec<(&'c str, ColumnKind)>, Refusal> {
    let mut missing = Vec::new();
    let mut kinds = HashMap::default();
    for &(ref name, wanted) in wanted {
        let existing = match schema.and_then(|schema| schema.column(name)) {
            Some(column) => column.kind,
            None => *kinds.entry(name).or_insert_with(|| {
                missing.push((name.as_str(), wanted));
                wanted
            }),
        };
        if existing != wanted {
            return Err(Refusal::ColumnConflict {
                table: table.into(),
                column: name.clone(),
                existing,
                wanted,
            });
        }
    }
    if !missing.is_empty() {
        missing.iter().try_for_each(|(name, _)| check_column_name(name))?;
        let count = schema.map_or(0, TableSchema::column_count) + missing.len();
        within(count, limits.columns_per_table, || format!("columns in table '{table}'"))?;
        let ever = schema.map_or(0, |schema| schema.next_column().0 as usize) + missing.len();
        let what = || format!("columns in table '{table}' over its life, dropped ones included");
        within(ever, MAX_COLUMN_IDS, what)?;
        let bytes =
            schema.map_or(0, TableSchema::name_bytes) + missing.iter().map(|it| it.0.len()).sum::<usize>();
        within(bytes, limits.name_bytes / 2, || {
            format!("bytes in the names of the columns in table '{table}'")
        })?;
    }
    Ok(missing)
}
