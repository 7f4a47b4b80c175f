//! The columns of one table.

use std::sync::Arc;

use hashbrown::HashTable;
use windlass_base::{ColumnId, ColumnKind, DatabaseId, Sequence, TableId};
use xxhash_rust::xxh3::xxh3_64;

use crate::Attachments;

/// The most columns that a table can have over its life. A dropped field keeps its ID, and a few bytes on every node.
pub(crate) const MAX_COLUMN_IDS: usize = 1 << 23;

/// A table's name and columns.
///
/// A column costs about 14 bytes beyond its name. Versions of a schema share all but their newest columns, so
/// adding one to a wide table that somebody is reading does not copy the table.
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
    settled: Arc<Columns>,
    /// Those after the settled ones.
    recent: Columns,
}

/// Columns in three flat buffers, which are copied without hashing or allocating per column.
#[derive(Clone, Debug, Default)]
struct Columns {
    names: String,
    slots: Vec<Slot>,
    by_name: HashTable<u32>,
    /// Of the names in `by_name`.
    name_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Slot {
    /// Where its name ends in `names`. It begins where the one before ends.
    end: u32,
    kind: ColumnKind,
    /// A dropped field keeps its slot, so that IDs stay positions, but has no name. The bytes of its name stay
    /// until the table is next read from a merged checkpoint.
    dropped: bool,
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
            settled: Arc::default(),
            recent: Columns::default(),
        }
    }

    /// Finds a column by name.
    pub fn column(&self, name: impl AsRef<[u8]>) -> Option<Column<'_>> {
        let (name, hash) = (name.as_ref(), xxh3_64(name.as_ref()));
        let recent = || Some(self.settled.len() + self.recent.find(hash, name)?);
        self.settled.find(hash, name).or_else(recent).and_then(|index| self.at(index))
    }

    /// Finds a column by ID, unless it is dropped.
    pub fn column_by_id(&self, id: ColumnId) -> Option<Column<'_>> {
        (id < self.next_column()).then(|| self.at(id.0))?
    }

    /// The columns in ID order. Dropped fields leave gaps in the IDs.
    pub fn columns(&self) -> impl DoubleEndedIterator<Item = Column<'_>> + Clone {
        self.columns_from(ColumnId(0))
    }

    /// The columns with this ID or a higher one: those added since a version whose `next_column` it was.
    pub fn columns_from(&self, first: ColumnId) -> impl DoubleEndedIterator<Item = Column<'_>> + Clone {
        (first.0..self.next_column().0).filter_map(|index| self.at(index))
    }

    /// How many columns it has, not counting dropped ones.
    pub fn column_count(&self) -> usize {
        self.settled.by_name.len() + self.recent.by_name.len()
    }

    /// Of their names together.
    pub fn name_bytes(&self) -> usize {
        self.settled.name_bytes + self.recent.name_bytes
    }

    /// The ID that the next column will get. IDs count from 0, so this bounds an array indexed by them.
    pub fn next_column(&self) -> ColumnId {
        ColumnId(self.settled.len() + self.recent.len())
    }

    /// Adds a column whose name is not in use.
    pub fn push(&mut self, name: &str, kind: ColumnKind) -> ColumnId {
        self.push_slot(Some(name), kind)
    }

    /// Uses up the next ID, as a field that was dropped did.
    pub(crate) fn skip_column(&mut self) {
        self.push_slot(None, ColumnKind::Float);
    }

    fn push_slot(&mut self, name: Option<&str>, kind: ColumnKind) -> ColumnId {
        let id = self.next_column();
        // Every version copies the recent columns and every settling copies the rest: the square root of
        // the width makes the two costs equal, if a version adds one column. In a storm it adds hundreds.
        if Arc::strong_count(&self.settled) > 1 && self.recent.len() < 16 * self.settled.len().isqrt() {
            self.recent.push(name, kind);
            return id;
        }
        let (settled, recent) = (Arc::make_mut(&mut self.settled), std::mem::take(&mut self.recent));
        (0..recent.len()).for_each(|index| settled.push(recent.name(index), recent.kind(index)));
        settled.push(name, kind);
        id
    }

    pub(crate) fn try_push(&mut self, name: &str, kind: ColumnKind) -> Option<ColumnId> {
        self.column(name).is_none().then(|| self.push(name, kind))
    }

    /// Gives a column a name that is not in use, or with `None` drops it. False if there is no such column.
    pub(crate) fn rename(&mut self, id: ColumnId, name: Option<&str>) -> bool {
        if self.column_by_id(id).is_none() {
            return false;
        }
        let (columns, index) = self.place_of(id);
        columns.rename(index, name);
        true
    }

    /// Gives a dropped field a name again. False if it is not one, or the name is in use.
    pub(crate) fn restore(&mut self, id: ColumnId, name: &str, kind: ColumnKind) -> bool {
        if id >= self.next_column() || self.at(id.0).is_some() || self.column(name).is_some() {
            return false;
        }
        let (columns, index) = self.place_of(id);
        columns.rename(index, Some(name));
        columns.slots[index as usize] = Slot { kind, dropped: false, ..columns.slots[index as usize] };
        true
    }

    fn place_of(&mut self, id: ColumnId) -> (&mut Columns, u32) {
        match id.0.checked_sub(self.settled.len()) {
            Some(index) => (&mut self.recent, index),
            None => (Arc::make_mut(&mut self.settled), id.0),
        }
    }

    /// Every ID that was given out, with no name for those that are dropped.
    pub(crate) fn slots(&self) -> impl Iterator<Item = (ColumnId, Option<&str>, ColumnKind)> {
        let slots = [&*self.settled, &self.recent]
            .into_iter()
            .flat_map(|columns| (0..columns.len()).map(|index| (columns.name(index), columns.kind(index))));
        (0..).zip(slots).map(|(id, (name, kind))| (ColumnId(id), name, kind))
    }

    /// Roughly how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.settled.memory_bytes() + self.recent.memory_bytes()
    }

    fn at(&self, id: u32) -> Option<Column<'_>> {
        let (columns, index) =
            id.checked_sub(self.settled.len()).map_or((&*self.settled, id), |index| (&self.recent, index));
        Some(Column { id: ColumnId(id), name: columns.name(index)?, kind: columns.kind(index) })
    }
}

/// Compares contents, whichever entries the two were read at.
impl PartialEq for TableSchema {
    fn eq(&self, other: &Self) -> bool {
        // Taken apart, so that a new field cannot be left out.
        let Self { id, database, name, version: _, attachments, settled: _, recent: _ } = self;
        (id, database, name, attachments) == (&other.id, &other.database, &other.name, &other.attachments)
            && self.next_column() == other.next_column()
            && self.columns().eq(other.columns())
    }
}

impl Eq for TableSchema {}

impl Columns {
    fn len(&self) -> u32 {
        self.slots.len() as u32
    }

    fn name(&self, index: u32) -> Option<&str> {
        (!self.slots[index as usize].dropped).then(|| name_at(&self.names, &self.slots, index))
    }

    fn kind(&self, index: u32) -> ColumnKind {
        self.slots[index as usize].kind
    }

    fn find(&self, hash: u64, name: &[u8]) -> Option<u32> {
        self.by_name.find(hash, |&index| name_at(&self.names, &self.slots, index).as_bytes() == name).copied()
    }

    fn push(&mut self, name: Option<&str>, kind: ColumnKind) {
        let index = self.len();
        self.names.push_str(name.unwrap_or_default());
        self.slots.push(Slot { end: self.names.len() as u32, kind, dropped: name.is_none() });
        name.into_iter().for_each(|name| self.list(index, name));
    }

    /// A drop takes constant time. A new name moves the later ones along, but hashes none of them.
    fn rename(&mut self, index: u32, name: Option<&str>) {
        let old = name_at(&self.names, &self.slots, index);
        if let Ok(listed) = self.by_name.find_entry(xxh3_64(old.as_bytes()), |&other| other == index) {
            listed.remove();
            self.name_bytes -= old.len();
        }
        let (old_length, slots) = (old.len() as u32, &mut self.slots[index as usize..]);
        let Some(name) = name else { return slots[0].dropped = true };
        self.names.replace_range((slots[0].end - old_length) as usize..slots[0].end as usize, name);
        slots.iter_mut().for_each(|slot| slot.end = slot.end - old_length + name.len() as u32);
        self.list(index, name);
    }

    fn list(&mut self, index: u32, name: &str) {
        let Self { names, slots, by_name, name_bytes } = self;
        *name_bytes += name.len();
        let rehash = |&index: &u32| xxh3_64(name_at(names, slots, index).as_bytes());
        by_name.insert_unique(xxh3_64(name.as_bytes()), index, rehash);
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.names.capacity()
            + self.slots.capacity() * size_of::<Slot>()
            + self.by_name.allocation_size()
    }
}

fn name_at<'a>(names: &'a str, slots: &[Slot], index: u32) -> &'a str {
    let index = index as usize;
    let start = index.checked_sub(1).map_or(0, |before| slots[before].end);
    &names[start as usize..slots[index].end as usize]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drops_and_renames_change_one_version_in_place() {
        let mut table = TableSchema::new(DatabaseId(1), TableId(1), "t");
        (0..300).for_each(|index| _ = table.push(&format!("c{index}"), ColumnKind::Float));
        let before = table.clone();
        (300..310).for_each(|index| _ = table.push(&format!("c{index}"), ColumnKind::Float));
        let wanted =
            |id: u32| [None, Some(format!("c{id}")), Some(format!("longer{id}"))][id as usize % 3].clone();
        let mut buffers = std::collections::BTreeSet::new();
        for id in (0..310).filter(|id| id % 3 != 1) {
            assert!(table.rename(ColumnId(id), wanted(id).as_deref()));
            buffers.insert(table.settled.slots.as_ptr());
        }
        for id in 0..310 {
            assert_eq!(table.column_by_id(ColumnId(id)).map(|it| it.name), wanted(id).as_deref());
            assert_eq!(table.column(format!("c{id}")).is_some(), id % 3 == 1);
            assert_eq!(table.column(format!("longer{id}")).is_some(), id % 3 == 2);
        }
        assert_eq!((table.column_count(), before.columns().count(), buffers.len()), (206, 300, 1));
    }

    #[test]
    fn versions_that_share_columns_each_see_their_own() {
        let mut versions = vec![TableSchema::new(DatabaseId(1), TableId(1), "t")];
        for index in 0..200 {
            let mut next = versions[index].clone();
            next.push(&format!("c{index}"), ColumnKind::ALL[index % 6]);
            versions.push(next);
        }
        for (width, version) in versions.iter().enumerate() {
            for index in 0..200 {
                let (id, name) = (ColumnId(index as u32), &format!("c{index}"));
                let expected =
                    (index < width).then_some(Column { id, name, kind: ColumnKind::ALL[index % 6] });
                assert_eq!((version.column(name), version.column_by_id(id)), (expected, expected));
            }
        }
        let copies = versions.windows(2).filter(|pair| !Arc::ptr_eq(&pair[0].settled, &pair[1].settled));
        assert!(copies.count() < 30);
    }
}
