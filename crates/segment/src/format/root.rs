//! The directory of tables that ends a segment.

use std::ops::Range;

use windlass_base::{ClusterId, DecodeError, Level, Reader, Seal, TableId, Writer};
use windlass_scan::TimeRange;

use crate::{SegmentError, SegmentId, Summary};

const MAGIC: [u8; 4] = *b"WLSG";
/// The level that a reader of this format needs.
const LEVEL: Level = Level(1);

/// Where one table is.
#[derive(Clone, Debug)]
pub struct TableEntry {
    pub table: TableId,
    /// Empty if the table is small, and its pages are in `index`.
    pub pages: Range<u64>,
    /// Follows `pages`.
    pub index: Range<u64>,
    pub time: TimeRange,
}

/// A segment's tables, by rising ID.
pub struct Root {
    pub tables: Vec<TableEntry>,
}

fn seal(cluster: ClusterId) -> Seal {
    Seal { magic: MAGIC, level: LEVEL, cluster }
}

impl Root {
    pub fn encode(&self, cluster: ClusterId, id: SegmentId) -> Vec<u8> {
        seal(cluster).wrap(|out| {
            out.put_u64(id.set);
            out.put_varint(id.part);
            let (mut table, mut time) = (0, TimeRange::at(0));
            out.put_list(&self.tables, |out, entry| {
                out.put_varint(entry.table.0 - table);
                out.put_varint(entry.pages.end - entry.pages.start);
                out.put_varint(entry.index.end - entry.index.start);
                out.put_signed(entry.time.min.wrapping_sub(time.min));
                out.put_signed(entry.time.max.wrapping_sub(time.max));
                (table, time) = (entry.table.0, entry.time);
            });
            // Lets a segment be read from its end, should its manifest ever be lost.
            out.put_u32((out.len() + size_of::<u32>()) as u32);
        })
    }

    /// The place of the root in its segment.
    pub fn range(summary: &Summary) -> Range<u64> {
        summary.bytes - u64::from(summary.root_bytes)..summary.bytes
    }

    /// Also checks that this is the segment that `summary` describes.
    pub fn decode(bytes: &[u8], cluster: ClusterId, summary: &Summary) -> Result<Self, SegmentError> {
        let reader = &mut Reader::new(seal(cluster).open(bytes)?.1);
        if (SegmentId { set: reader.u64()?, part: reader.varint()? }) != summary.id {
            return Err(DecodeError("the object is another segment").into());
        }
        let (mut table, mut offset, mut time) = (0u32, 0u64, TimeRange::at(0));
        let tables = reader.list(|reader| {
            table = table.saturating_add(reader.varint()?);
            let pages = offset..offset.saturating_add(reader.varint::<u32>()?.into());
            offset = pages.end.saturating_add(reader.varint::<u32>()?.into());
            time.min = time.min.wrapping_add(reader.signed()?);
            time.max = time.max.wrapping_add(reader.signed()?);
            Ok(TableEntry { table: TableId(table), index: pages.end..offset, pages, time })
        })?;
        let size = reader.u32()?;
        reader.finish()?;
        if size != summary.root_bytes
            || offset != Self::range(summary).start
            || !tables.is_sorted_by(|a, b| a.table < b.table)
        {
            return Err(DecodeError("the directory does not describe its segment").into());
        }
        Ok(Self { tables })
    }

    pub fn find(&self, table: TableId) -> Option<&TableEntry> {
        self.tables.binary_search_by_key(&table, |entry| entry.table).ok().map(|index| &self.tables[index])
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.tables[..])
    }
}
