//! The layout of a segment, which `crates/segment/README.md` gives byte by byte.
//!
//! ```text
//! segment   table | table | ... | root
//! table     pages of column a | pages of column b | ... | index
//! ```
//!
//! A table's series are in an [`Order`](crate::order::Order), and are cut by time into *chunks* of up to 1,024 rows. Consecutive
//! chunks form a *group*, and a *page* holds one column's runs for one group. Pages lie column by
//! column, so one field of many series is one range of bytes, and one field of one series is a few
//! kilobytes. A column has no page, and a page no run, where there is no value.
//!
//! A small table's pages count as part of its index: one read and one checksum fetch all of it.
//!
//! In the second format a large index is cut into *pieces*, and a [`guide`] tells which of them hold a tag's value.
//! In the third, a piece's series may be a [`roster`], and a page of short runs may be [folded](fold).
//! Long series have [`tips`] there.

mod chunking;
mod extents;
mod fold;
mod guide;
mod index;
mod page;
mod root;
mod roster;
mod spread;
mod table_writer;
mod tips;
mod totals;
mod writer;

pub(crate) use extents::Extents;
pub(crate) use guide::{Guide, GuideWriter};
pub(crate) use index::{Chunk, ColumnPages, TableIndex};
use page::PageRuns;
pub(crate) use root::{Root, TableEntry};
use spread::Spread;
pub(crate) use table_writer::PIECE_BYTES;
pub(crate) use totals::Totals;
use windlass_base::DecodeError;
pub(crate) use writer::{Draft, Layout, SegmentWriter, for_each_chunk_of};

/// The most rows in a chunk. Readers refuse more.
pub(crate) const MAX_CHUNK_ROWS: usize = 1024;
/// The most chunks in a group. Readers refuse more.
const MAX_GROUP_CHUNKS: usize = 128;
const CHECKSUM_BYTES: usize = 4;
/// Strings weigh one row for each so many bytes.
pub(crate) const TEXT_BYTES_PER_ROW: usize = 256;

/// Part of a whole segment.
pub(crate) fn bytes_at(object: &[u8], range: std::ops::Range<u64>) -> &[u8] {
    &object[range.start as usize..range.end as usize]
}

/// Appends the checksum of `bytes[start..]`.
fn put_checksum(bytes: &mut Vec<u8>, start: usize) {
    let checksum = crc32fast::hash(&bytes[start..]);
    bytes.extend_from_slice(&checksum.to_le_bytes());
}

/// The bytes before a trailing checksum, if it matches.
fn verified(bytes: &[u8]) -> Result<&[u8], DecodeError> {
    match bytes.split_last_chunk::<CHECKSUM_BYTES>() {
        Some((body, checksum)) if crc32fast::hash(body) == u32::from_le_bytes(*checksum) => Ok(body),
        _ => Err(DecodeError("a checksum does not match")),
    }
}
