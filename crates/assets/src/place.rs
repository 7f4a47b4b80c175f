//! Where the objects are: `asset/DATABASE/TABLE/BASE-NONCE`.

use windlass_base::{DatabaseId, Sequence};
use windlass_catalog::{AssetFile, AssetTable, wire_struct};

pub const ROOT: &str = "asset/";

/// Names one page or index, for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    pub database: DatabaseId,
    pub table: u64,
    pub file: AssetFile,
}

wire_struct!(Place { database, table, file });

impl Place {
    pub fn of(table: &AssetTable, file: AssetFile) -> Self {
        Self { database: table.database, table: table.schema.id, file }
    }

    pub fn key(self) -> String {
        let Self { database, table, file: AssetFile { base, nonce } } = self;
        format!("{ROOT}{database}/{table:016x}/{base}-{nonce:016x}")
    }

    pub fn parse(key: &str) -> Option<Self> {
        let (database, rest) = key.strip_prefix(ROOT)?.split_once('/')?;
        let (table, rest) = rest.split_once('/')?;
        let ((base, nonce), hex) = (rest.split_once('-')?, |digits| u64::from_str_radix(digits, 16).ok());
        let file = AssetFile { base: Sequence(base.parse().ok()?), nonce: hex(nonce)? };
        let place = Self { database: DatabaseId(database.parse().ok()?), table: hex(table)?, file };
        (place.key() == key).then_some(place)
    }
}
