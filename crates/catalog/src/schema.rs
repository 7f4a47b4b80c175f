//! The columns of one table.

use std::sync::Arc;

use hashbrown::HashTable;
use windlass_base::{ColumnId, ColumnKind, DatabaseId, Sequence, TableId};
use xxhash_rust::xxh3::xxh3_64;

use crate::Attachments;

/// A table's name and columns.
///
/// It is three flat buffers, so a column costs about 14 bytes beyond its name, and adding one to a
/// shared schema copies memory without hashing or allocating per column.
#[derive(Clone, Debug)]
pub struct TableSchema {
    pub id: TableId,
    pub database: DatabaseId,
    pub name: Arc<str>,
    /// This is the schema as of that entry. Equal IDs and versions mean equal schemas, and a later
    /// change always gives a higher version, so the pair can key a cache.
    pub version: Sequence,
    /// Those of the table and of its columns.
    pub attachments: Attachments,
    names: String,
    slots: Vec<Slot>,
    by_name: HashTable<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Slot {
    /// Where its name ends in `names`. It begins where the one before ends.
    end: u32,
    kind: ColumnKind,
}

/// One column of a [`TableSchema`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Column<'a> {
    pub id: ColumnId,
    pub name: &'a str,
    pub kind: ColumnKind,
}

impl TableSchema {
    /// A table with no columns.
    pub fn new(database: DatabaseId, id: TableId, name: &str) -> Self {
        Self {
            id,
            database,
            name: name.into(),
            version: Sequence(0),
            attachments: Attachments::default(),
            names: String::new(),
            slots: Vec::new(),
            by_name: HashTable::new(),
        }
    }

    /// Finds a column by name.
    pub fn column(&self, name: impl AsRef<[u8]>) -> Option<Column<'_>> {
        let name = name.as_ref();
        let matches = |&index: &u32| name_at(&self.names, &self.slots, index).as_bytes() == name;
        self.by_name.find(xxh3_64(name), matches).map(|&index| self.at(index))
    }

    /// Finds a column by ID.
    pub fn column_by_id(&self, id: ColumnId) -> Option<Column<'_>> {
        (id < self.next_column()).then(|| self.at(id.0))
    }

    /// The columns in ID order.
    pub fn columns(&self) -> impl DoubleEndedIterator<Item = Column<'_>> + Clone {
        (0..self.next_column().0).map(|index| self.at(index))
    }

    /// How many columns it has.
    pub fn column_count(&self) -> usize {
        self.slots.len()
    }

    /// The ID that the next column will get. IDs count from 0, so this bounds an array indexed by them.
    pub fn next_column(&self) -> ColumnId {
        ColumnId(self.slots.len() as u32)
    }

    /// Adds a column whose name is not in use.
    pub fn push(&mut self, name: &str, kind: ColumnKind) -> ColumnId {
        let id = self.next_column();
        let Self { names, slots, by_name, .. } = self;
        names.push_str(name);
        slots.push(Slot { end: names.len() as u32, kind });
        let rehash = |&index: &u32| xxh3_64(name_at(names, slots, index).as_bytes());
        by_name.insert_unique(xxh3_64(name.as_bytes()), id.0, rehash);
        id
    }

    pub(crate) fn try_push(&mut self, name: &str, kind: ColumnKind) -> Option<ColumnId> {
        self.column(name).is_none().then(|| self.push(name, kind))
    }

    /// Roughly how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.names.capacity()
            + self.slots.capacity() * size_of::<Slot>()
            + self.by_name.allocation_size()
    }

    fn at(&self, index: u32) -> Column<'_> {
        let name = name_at(&self.names, &self.slots, index);
        Column { id: ColumnId(index), name, kind: self.slots[index as usize].kind }
    }
}

/// Compares contents, whichever entries the two were read at.
impl PartialEq for TableSchema {
    fn eq(&self, other: &Self) -> bool {
        (self.id, self.database, &self.name, &self.attachments, &self.names, &self.slots)
            == (other.id, other.database, &other.name, &other.attachments, &other.names, &other.slots)
    }
}

impl Eq for TableSchema {}

fn name_at<'a>(names: &'a str, slots: &[Slot], index: u32) -> &'a str {
    let index = index as usize;
    let start = index.checked_sub(1).map_or(0, |before| slots[before].end);
    &names[start as usize..slots[index].end as usize]
}
