//! Tables and columns.

use std::fmt;

use windlass_base::{ColumnId, ColumnKind, DecodeError, Reader, Writer};

use super::{Effect, Event, WRONG_SCOPE, ensure};
use crate::freed::Name;
use crate::wire::Wire;
use crate::{Catalog, Directory, Scope, TableSchema, wire_struct};

/// Creates the table of its scope, with no columns.
#[derive(Debug)]
pub(crate) struct CreateTable<'a> {
    pub name: &'a str,
}

wire_struct!(CreateTable<'a> { name });

impl Event for CreateTable<'_> {
    const CHANGES_DIRECTORY: bool = true;

    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let Scope::Table(database, table) = scope else { return Err(WRONG_SCOPE) };
        ensure(table == catalog.next.table, "a table ID is out of turn")?;
        catalog.next.table = table.next();
        let sequence = catalog.sequence;
        catalog.database_mut(database)?.births.note_table(table, sequence);
        let database = catalog.database_mut(database)?;
        database.table_count = database.table_count.saturating_add(1);
        Ok(())
    }

    fn apply_to_directory(self, scope: Scope, directory: &mut Directory) -> Effect {
        let Scope::Table(_, table) = scope else { return Err(WRONG_SCOPE) };
        ensure(directory.insert(self.name, table).is_none(), "two tables have one name")
    }

    fn apply_to_table(self, scope: Scope, schema: &mut Option<TableSchema>) -> Effect {
        let Scope::Table(database, table) = scope else { return Err(WRONG_SCOPE) };
        ensure(
            schema.replace(TableSchema::new(database, table, self.name)).is_none(),
            "a table is created twice",
        )
    }
}

/// Drops the table of its scope, with its columns and attachments.
#[derive(Debug)]
pub(crate) struct DropTable<'a> {
    pub name: &'a str,
}

wire_struct!(DropTable<'a> { name });

impl Event for DropTable<'_> {
    const CHANGES_DIRECTORY: bool = true;

    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let Scope::Table(database, table) = scope else { return Err(WRONG_SCOPE) };
        let count = &mut catalog.database_mut(database)?.table_count;
        *count = count.saturating_sub(1);
        catalog.freed.note(Name::Table(database, self.name), catalog.sequence);
        catalog.forget_table(database, table)
    }

    fn apply_to_directory(self, _: Scope, directory: &mut Directory) -> Effect {
        ensure(directory.remove(self.name).is_some(), "a dropped table is not listed")
    }

    fn apply_to_table(self, _: Scope, schema: &mut Option<TableSchema>) -> Effect {
        *schema = None;
        Ok(())
    }
}

/// Adds columns to the table of its scope, numbered from `first`.
pub(crate) struct AddColumns<'a> {
    pub first: ColumnId,
    /// Names and kinds up to the end of the body. They stay encoded, since most nodes never look.
    pub columns: &'a [u8],
}

impl<'a> AddColumns<'a> {
    /// Encodes the `columns` field.
    pub fn list<'n>(columns: impl IntoIterator<Item = (&'n str, ColumnKind)>) -> Vec<u8> {
        let mut out = Vec::new();
        columns.into_iter().for_each(|column| column.put(&mut out));
        out
    }

    pub fn ids(&self) -> Result<std::ops::Range<u32>, DecodeError> {
        let mut ids = self.first.0..self.first.0;
        self.for_each(|_, _| {
            ids.end = ids.end.saturating_add(1);
            Ok(())
        })?;
        Ok(ids)
    }

    fn for_each(&self, mut each: impl FnMut(&'a str, ColumnKind) -> Effect) -> Effect {
        let mut reader = Reader::new(self.columns);
        while !reader.is_empty() {
            let (name, kind) = Wire::take(&mut reader)?;
            each(name, kind)?;
        }
        Ok(())
    }
}

impl<'a> Wire<'a> for AddColumns<'a> {
    fn put(&self, out: &mut Vec<u8>) {
        self.first.put(out);
        out.put_raw(self.columns);
    }

    #[inline]
    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self { first: reader.varint()?, columns: reader.raw(reader.rest().len())? })
    }
}

impl Event for AddColumns<'_> {
    fn apply_to_table(self, _: Scope, schema: &mut Option<TableSchema>) -> Effect {
        let schema = schema.as_mut().ok_or(DecodeError("columns are added to no table"))?;
        ensure(self.first == schema.next_column(), "a column ID is out of turn")?;
        self.for_each(|name, kind| ensure(schema.try_push(name, kind).is_some(), "two columns have one name"))
    }
}

impl fmt::Debug for AddColumns<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut columns = Vec::new();
        let read = self.for_each(|name, kind| {
            columns.push(format!("{name:?} {kind}"));
            Ok(())
        });
        columns.extend(read.err().map(|error| error.to_string()));
        write!(f, "AddColumns {{ first: {}, {} }}", self.first, columns.join(", "))
    }
}
