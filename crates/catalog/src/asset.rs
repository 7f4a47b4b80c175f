//! What SQL defines beside a database's measurements: views, and tables without time.
//!
//! Both are settings of their database, so they go and come back with it. An asset table's rows are in objects that never
//! change, and the catalog only says which of those are current. `journal/asset-tables.md` has the design.

use std::time::Duration;

use bytes::Bytes;
use windlass_base::{DatabaseId, Sequence};

use crate::records::{ASSET_TABLE, VIEW};
use crate::wire::Wire;
use crate::{Change, Database, Record, RecordId, Refusal, Scope, wire_enum, wire_struct};

/// The first byte of a key, before the name. A change of rows does not repeat the table's definition.
const DEFINITION: u8 = b'd';
const ROWS: u8 = b'r';

/// A query with a name. It is kept as text, and planned anew for each reader.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredView {
    /// New names for its first columns.
    pub columns: Vec<String>,
    pub query: String,
}

/// A table without time, as one catalog has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AssetTable {
    pub database: DatabaseId,
    pub name: String,
    pub schema: AssetSchema,
    pub rows: AssetRows,
}

/// It never changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AssetSchema {
    /// Random, so the next table of the name has other objects.
    pub id: u64,
    pub columns: Vec<AssetColumn>,
    /// The positions of the primary key's columns.
    pub key: Vec<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AssetColumn {
    pub name: String,
    pub kind: AssetType,
    /// Whether NULL is refused.
    pub is_required: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AssetType {
    Text { max_chars: Option<u32> },
    Integer,
    Unsigned,
    Float,
    Boolean,
    Timestamp,
    Date,
    Decimal { digits: u16, places: u16 },
}

/// Which rows an asset table has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AssetRows {
    /// The entry that last changed them or the turn, or created the table.
    pub version: Sequence,
    /// The list of its pages. `None` if it is empty.
    pub index: Option<AssetFile>,
    pub turn: Option<Turn>,
}

/// One object of an asset table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AssetFile {
    /// The version that its writer set out to replace. Once the table has another, it is listed or never will be.
    pub base: Sequence,
    pub nonce: u64,
}

/// A statement that keeps being overtaken asks the others to wait for it, for at most this long. It is only a hint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    pub nonce: u64,
    pub lasts: Duration,
}

/// A change to what one name means. Each is conditional, so a copy that comes late undoes nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AssetChange {
    /// `replaces` is the entry that put the present view, if there is one.
    PutView {
        replaces: Option<Sequence>,
        view: StoredView,
    },
    DropView {
        expected: Sequence,
    },
    CreateTable {
        schema: AssetSchema,
    },
    DropTable {
        expected: Sequence,
    },
    SetRows {
        expected: Sequence,
        index: Option<AssetFile>,
    },
    SetTurn {
        expected: Option<Turn>,
        turn: Option<Turn>,
    },
}

wire_struct!(StoredView { columns, query });
wire_struct!(AssetSchema { id, columns, key });
wire_struct!(AssetColumn { name, kind, is_required });
wire_struct!(AssetRows { version, index, turn });
wire_struct!(AssetFile { base, nonce });
wire_struct!(Turn { nonce, lasts });
wire_enum!(AssetType {
    1 => Text { max_chars },
    2 => Integer,
    3 => Unsigned,
    4 => Float,
    5 => Boolean,
    6 => Timestamp,
    7 => Date,
    8 => Decimal { digits, places },
});
wire_enum!(AssetChange {
    1 => PutView { replaces, view },
    2 => DropView { expected },
    3 => CreateTable { schema },
    4 => DropTable { expected },
    5 => SetRows { expected, index },
    6 => SetTurn { expected, turn },
});

impl AssetChange {
    pub fn of(self, database: DatabaseId, name: &str) -> Change {
        Change::Asset { database, name: name.into(), change: self }
    }
}

impl Refusal {
    /// For an [`AssetChange`] whose condition no longer holds. Its statement can begin again.
    pub fn changed_meanwhile() -> Self {
        Self::Exists("a newer version".into())
    }
}

impl AssetSchema {
    pub fn position(&self, column: &str) -> Option<usize> {
        self.columns.iter().position(|it| it.name == column)
    }

    pub fn key_positions(&self) -> impl ExactSizeIterator<Item = usize> {
        self.key.iter().map(|&at| at.into())
    }

    pub fn is_in_key(&self, position: usize) -> bool {
        self.key_positions().any(|at| at == position)
    }
}

/// One of the settings that a name can have.
#[derive(Clone, Copy)]
pub(crate) struct Slot(RecordId, u8);

impl Slot {
    pub const VIEW: Self = Self(VIEW, DEFINITION);
    pub const SCHEMA: Self = Self(ASSET_TABLE, DEFINITION);
    pub const ROWS: Self = Self(ASSET_TABLE, ROWS);

    fn key(self, name: &str) -> Vec<u8> {
        [&[self.1], name.as_bytes()].concat()
    }

    /// Without a body it clears the setting.
    pub fn record(self, database: DatabaseId, name: &str, body: Option<Vec<u8>>) -> Record {
        let (scope, key, tombstone) = (Scope::Database(database), self.key(name).into(), body.is_none());
        Record {
            id: self.0,
            skip_safe: false,
            tombstone,
            scope,
            key,
            body: body.map_or_else(Bytes::new, Bytes::from),
        }
    }
}

/// The name that a record defines as a view or an asset table, if it does.
pub(crate) fn name_defined_by(record: &Record) -> Option<&str> {
    let name = record.key.strip_prefix(&[DEFINITION]).filter(|_| [VIEW, ASSET_TABLE].contains(&record.id));
    str::from_utf8(name?).ok()
}

impl Database {
    fn slot(&self, slot: Slot, name: &str) -> Option<&Bytes> {
        self.attachments.get(slot.0, Scope::Database(self.id), &slot.key(name))
    }

    /// With the entry that put it.
    pub fn view(&self, name: &str) -> Option<(Sequence, StoredView)> {
        Wire::decode(self.slot(Slot::VIEW, name)?).ok()
    }

    /// In order.
    pub fn view_names(&self) -> impl Iterator<Item = &str> {
        self.attachments.of_type(VIEW).filter_map(name_defined_by)
    }

    pub fn asset_table(&self, name: &str) -> Option<AssetTable> {
        let schema = Wire::decode(self.slot(Slot::SCHEMA, name)?).ok()?;
        let rows = Wire::decode(self.slot(Slot::ROWS, name)?).ok()?;
        Some(AssetTable { database: self.id, name: name.into(), schema, rows })
    }

    /// In order of name.
    pub fn asset_tables(&self) -> impl Iterator<Item = AssetTable> {
        self.attachments.of_type(ASSET_TABLE).filter_map(|record| self.asset_table(name_defined_by(record)?))
    }

    /// The records that define its views and asset tables.
    pub(crate) fn definitions(&self) -> impl Iterator<Item = &Record> {
        let all = [ASSET_TABLE, VIEW].into_iter().flat_map(|id| self.attachments.of_type(id));
        all.filter(|record| name_defined_by(record).is_some())
    }

    /// "a view" or "a table without time", if the name is that of one.
    pub fn defined_as(&self, name: &str) -> Option<&'static str> {
        let slot = [Slot::VIEW, Slot::SCHEMA].into_iter().find(|&slot| self.slot(slot, name).is_some())?;
        crate::records::record_type(slot.0).map(|row| row.feature)
    }
}
