//! The envelope of every record, frozen for good.
//!
//! ```text
//! type (varint) | flags (1) | the scope's IDs (0 to 3 varints) | key length, key | body length, body
//! flags: bit 0 skip-safe, bit 1 tombstone, bits 2-3 the number of IDs in the scope
//! ```
//!
//! It says enough for a binary to carry, checkpoint and drop a record whose type it has never heard of.

use std::fmt;

use bytes::Bytes;
use windlass_base::{ColumnId, DatabaseId, DecodeError, Level, Reader, TableId, Writer};

use crate::wire::Wire;

const SKIP_SAFE: u8 = 1;
const TOMBSTONE: u8 = 2;
const SCOPE_SHIFT: u8 = 2;

/// The permanent number of a record type or format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordId(pub u16);

impl RecordId {
    /// The level from which it may be written, unless it is skip-safe.
    pub const fn level(self) -> Level {
        Level(self.0)
    }
}

/// What a record is about. It goes when that goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Scope {
    Cluster,
    Database(DatabaseId),
    Table(DatabaseId, TableId),
    Column(DatabaseId, TableId, ColumnId),
}

impl Scope {
    /// The database that it is, or is in.
    pub fn database(self) -> Option<DatabaseId> {
        match self {
            Self::Database(database) | Self::Table(database, _) | Self::Column(database, ..) => {
                Some(database)
            }
            Self::Cluster => None,
        }
    }

    pub fn column(self) -> Option<ColumnId> {
        if let Self::Column(.., column) = self { Some(column) } else { None }
    }

    #[inline]
    fn take_ids(count: u8, reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(match count {
            0 => Self::Cluster,
            1 => Self::Database(reader.varint()?),
            2 => Self::Table(reader.varint()?, reader.varint()?),
            3 => Self::Column(reader.varint()?, reader.varint()?, reader.varint()?),
            _ => return Err(DecodeError("a record has unknown flags")),
        })
    }

    /// The table that it is, or is in.
    pub fn table(self) -> Option<(DatabaseId, TableId)> {
        match self {
            Self::Table(database, table) | Self::Column(database, table, _) => Some((database, table)),
            Self::Cluster | Self::Database(_) => None,
        }
    }
}

/// Outside an envelope: the list of its IDs.
impl<'a> Wire<'a> for Scope {
    fn put(&self, out: &mut Vec<u8>) {
        let ids =
            [self.database().map(|it| it.0), self.table().map(|it| it.1.0), self.column().map(|it| it.0)];
        ids.into_iter().flatten().collect::<Vec<_>>().put(out);
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let ids = reader.u8()?;
        Self::take_ids(ids, reader)
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cluster => f.write_str("cluster"),
            Self::Database(database) => write!(f, "database {database}"),
            Self::Table(database, table) => write!(f, "table {database}.{table}"),
            Self::Column(database, table, column) => write!(f, "column {database}.{table}.{column}"),
        }
    }
}

/// A record whose key and body are held as `B`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope<B> {
    pub id: RecordId,
    /// Code that ignores it still does the right thing, so it may be written at any level.
    pub skip_safe: bool,
    /// It deletes what is stored under its type, scope and key.
    pub tombstone: bool,
    pub scope: Scope,
    pub key: B,
    pub body: B,
}

/// A record that owns its bytes.
pub type Record = Envelope<Bytes>;

/// A record read in place.
pub type RawRecord<'a> = Envelope<&'a [u8]>;

impl<B> Envelope<B> {
    fn with<C>(&self, key: C, body: C) -> Envelope<C> {
        let Self { id, skip_safe, tombstone, scope, .. } = *self;
        Envelope { id, skip_safe, tombstone, scope, key, body }
    }
}

impl Record {
    pub fn as_raw(&self) -> RawRecord<'_> {
        self.with(&self.key, &self.body)
    }
}

impl RawRecord<'_> {
    pub fn to_record(self) -> Record {
        self.with(Bytes::copy_from_slice(self.key), Bytes::copy_from_slice(self.body))
    }
}

impl<'a> Wire<'a> for RawRecord<'a> {
    fn put(&self, out: &mut Vec<u8>) {
        let ids: &[u32] = match self.scope {
            Scope::Cluster => &[],
            Scope::Database(database) => &[database.0],
            Scope::Table(database, table) => &[database.0, table.0],
            Scope::Column(database, table, column) => &[database.0, table.0, column.0],
        };
        let flags = (u8::from(self.skip_safe) * SKIP_SAFE) | (u8::from(self.tombstone) * TOMBSTONE);
        out.put_varint(self.id.0);
        out.put_u8(flags | (ids.len() as u8) << SCOPE_SHIFT);
        ids.iter().for_each(|&id| out.put_varint(id));
        out.put_bytes(self.key);
        out.put_bytes(self.body);
    }

    #[inline]
    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (id, flags) = (RecordId(reader.varint()?), reader.u8()?);
        let scope = Scope::take_ids(flags >> SCOPE_SHIFT, reader)?;
        let (skip_safe, tombstone) = (flags & SKIP_SAFE != 0, flags & TOMBSTONE != 0);
        Ok(Self { id, skip_safe, tombstone, scope, key: reader.bytes()?, body: reader.bytes()? })
    }
}

impl<'a> Wire<'a> for Record {
    fn put(&self, out: &mut Vec<u8>) {
        self.as_raw().put(out);
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        RawRecord::take(reader).map(|record| record.to_record())
    }
}

/// Reads records that follow one another. It ends after the first error.
#[derive(Clone, Debug)]
pub struct Records<'a>(Reader<'a>);

impl<'a> Records<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(Reader::new(bytes))
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Result<RawRecord<'a>, DecodeError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        (!self.0.is_empty()).then(|| RawRecord::take(&mut self.0).inspect_err(|_| self.0 = Reader::new(&[])))
    }
}
