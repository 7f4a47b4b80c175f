//! The record of a final deletion in the dropped tables of its name, of which a job may leave a thousand in a day.

use windlass_base::{DatabaseId, TableId};

use super::{key_of, setting, tombstone};
use crate::records::CUTS;
use crate::wire::Wire;
use crate::{Change, Database, Record, RowDelete, Scope, wire_struct};

/// The start of their keys of [`CUTS`].
const KEY: &[u8] = b"m";
/// The same for [fringes](Database::fringes).
const FRINGE_KEY: &[u8] = b"o";

/// It stands for one [`Final`](super::Final) in each of its tables.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Echo {
    pub delete: RowDelete,
    /// In ID order.
    pub tables: Vec<TableId>,
}

wire_struct!(Echo { delete, tables });

impl Echo {
    /// So many fit into a value of the catalog, beside any deletion.
    pub(crate) const MAX_TABLES: usize = 4096;

    pub(crate) fn record(&self, database: DatabaseId) -> Record {
        self.under(KEY, database)
    }

    /// The change that takes a [fringe](Database::fringes) off the record.
    pub fn forget_fringe(&self, database: DatabaseId) -> Change {
        Change::Attach(tombstone(&self.under(FRINGE_KEY, database)))
    }

    /// Each table, with the deletion.
    pub fn apart(self) -> impl Iterator<Item = (TableId, RowDelete)> {
        self.tables.into_iter().map(move |table| (table, self.delete.clone()))
    }

    fn under(&self, start: &[u8], database: DatabaseId) -> Record {
        let key = [start, &key_of(&self.delete), &self.tables.first().copied().encode()].concat();
        setting(CUTS, Scope::Database(database), &key, Some(self.encode()))
    }

    /// The change that takes it off the record.
    pub fn forget(&self, database: DatabaseId) -> Change {
        Change::Attach(tombstone(&self.record(database)))
    }
}

impl Database {
    /// In the log's order.
    pub fn echoes(&self) -> impl Iterator<Item = Echo> {
        self.echoes_under(KEY)
    }

    /// What the echoes that release 0.8.1 has stored leave out: the parts of closed buckets. The past may still have their
    /// raw rows, and only those are erased.
    pub fn fringes(&self) -> impl Iterator<Item = Echo> {
        self.echoes_under(FRINGE_KEY)
    }

    fn echoes_under(&self, start: &'static [u8]) -> impl Iterator<Item = Echo> {
        self.echo_records()
            .filter(move |it| it.key.starts_with(start))
            .filter_map(|it| Echo::decode(&it.body).ok())
    }

    pub(crate) fn echo_records(&self) -> impl Iterator<Item = &Record> {
        self.attachments.of_type(CUTS).filter(|it| it.key.starts_with(KEY) || it.key.starts_with(FRINGE_KEY))
    }

    pub fn has_finals(&self) -> bool {
        self.final_records().chain(self.echo_records()).next().is_some()
    }

    pub fn echoes_in(&self, table: TableId) -> impl Iterator<Item = RowDelete> {
        self.echoes().filter(move |it| it.tables.binary_search(&table).is_ok()).map(|it| it.delete)
    }

    /// All of a table's final deletions, in the log's order.
    pub fn finals_of(&self, table: TableId) -> Vec<RowDelete> {
        let echoed = self.echoes_in(table);
        let mut all =
            Vec::from_iter(self.finals().filter(|it| it.table == table).map(|it| it.delete).chain(echoed));
        all.sort_by_key(|it| it.sequence);
        all
    }
}
