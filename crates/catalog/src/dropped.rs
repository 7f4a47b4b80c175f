//! The IDs of dropped tables.

use imbl::OrdMap;
use windlass_base::{DecodeError, Reader, TableId, Writer};

use crate::wire::Wire;

/// A set of IDs, held as ranges. Every checkpoint carries it, and as a plain set it would grow with history;
/// but only a table that was never dropped can keep two ranges apart.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct DroppedTables {
    /// The first and last ID of each range.
    ranges: OrdMap<u32, u32>,
}

impl DroppedTables {
    #[inline]
    pub fn contains(&self, table: TableId) -> bool {
        // Searching even an empty map builds an iterator.
        !self.ranges.is_empty() && self.ranges.get_prev(&table.0).is_some_and(|(_, &last)| table.0 <= last)
    }

    /// Adds an ID that is not there yet.
    pub fn insert(&mut self, TableId(id): TableId) {
        let before = self.ranges.get_prev(&id).filter(|&(_, &last)| last.checked_add(1) == Some(id));
        let first = before.map_or(id, |(&first, _)| first);
        let last = id.checked_add(1).and_then(|next| self.ranges.remove(&next)).unwrap_or(id);
        self.ranges.insert(first, last);
    }
}

/// The ends of the ranges in order, each as its distance from the one before.
impl<'a> Wire<'a> for DroppedTables {
    fn put(&self, out: &mut Vec<u8>) {
        let mut previous = 0;
        out.put_list(&self.ranges, |out, (&first, &last)| {
            (first - previous, last - first).put(out);
            previous = last;
        });
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let mut previous = 0u32;
        let mut end = |reader: &mut Reader<'a>| {
            previous =
                previous.checked_add(reader.varint()?).ok_or(DecodeError("a table ID is out of range"))?;
            Ok(previous)
        };
        Ok(Self { ranges: reader.list(|reader| Ok((end(reader)?, end(reader)?)))?.into() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_join_into_one_range() {
        let mut dropped = DroppedTables::default();
        [3, 5, 9, 4, 2, 6].into_iter().for_each(|id| dropped.insert(TableId(id)));
        assert_eq!(
            (0..12).filter(|&id| dropped.contains(TableId(id))).collect::<Vec<_>>(),
            [2, 3, 4, 5, 6, 9]
        );
        assert_eq!(dropped.encode(), [2, 2, 4, 3, 0]);
        assert_eq!(DroppedTables::decode(&dropped.encode()), Ok(dropped));
    }
}
