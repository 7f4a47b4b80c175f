//! Which columns were declared as `TIMESTAMPTZ`. Their values are stored as those of a `TIMESTAMP` are, and only
//! `AT TIME ZONE` tells the two apart.
//!
//! A table's definition cannot grow, so this is a note beside it. It has the table's ID, since a release before 0.9.1 leaves
//! it behind when it drops the table.

use windlass_base::DatabaseId;
use windlass_catalog::records::INSTANTS;
use windlass_catalog::wire::Wire;
use windlass_catalog::{AssetTable, Change, Database, Record, Scope};

/// The positions of those of `table`, which is one of `database`.
pub fn instants_of(database: &Database, table: &AssetTable) -> Vec<u16> {
    let note = database.attachments.get(INSTANTS, Scope::Database(database.id), table.name.as_bytes());
    let note = note.and_then(|body| <(u64, Vec<u16>)>::decode(body).ok());
    note.filter(|(id, _)| *id == table.schema.id).map(|(_, positions)| positions).unwrap_or_default()
}

/// The change that notes them for the table of this name and ID. Without any `positions`, it removes the note.
pub fn note_instants(database: DatabaseId, (name, id): (&str, u64), positions: Vec<u16>) -> Change {
    let (scope, key, tombstone) = (Scope::Database(database), name.to_owned().into(), positions.is_empty());
    let body = if tombstone { Vec::new() } else { (id, positions).encode() };
    Change::Attach(Record { id: INSTANTS, skip_safe: true, tombstone, scope, key, body: body.into() })
}
