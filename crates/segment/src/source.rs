//! How the engine gets at a stored segment's bytes.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use windlass_base::{DecodeError, SealError};
use windlass_scan::{ROW_TOO_LARGE, TOO_MANY_SERIES};

use crate::{Built, Keep, Rolled, Summary};

/// Why a scan or a compaction stopped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SegmentError {
    /// Compaction has replaced the segment: start again from a newer manifest.
    #[error("a segment no longer exists")]
    Gone,
    /// Trying again may help.
    #[error("a segment could not be read: {0}")]
    Unavailable(String),
    /// The bytes are wrong. If they came from a cache, drop them.
    #[error("a segment is damaged: {0}")]
    Damaged(#[from] DecodeError),
    #[error("a segment cannot be opened: {0}")]
    Refused(#[from] SealError),
    /// The columns that a scan reads hold over this many bytes in one row. Nothing is wrong with the segments.
    #[error("{ROW_TOO_LARGE}: its strings take over {} MiB, so select fewer of its columns", .0 >> 20)]
    RowTooLarge(usize),
    /// Indexes that cannot be deferred have filled the process.
    #[error(
        "{TOO_MANY_SERIES}, until they are rewritten in the newest format: name some tags' values, or raise --memory"
    )]
    TooManySeries,
}

/// The bytes of one segment.
#[async_trait]
pub trait RangeReader: Send + Sync {
    /// One buffer for each of `ranges`, which lie within the object. A scan asks for a few kilobytes
    /// of each column that it needs; a compaction asks once for the whole object.
    async fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>, SegmentError>;

    /// The same, if all of it is at hand. Never waits, and needs no runtime.
    fn read_resident(&self, _ranges: &[Range<u64>]) -> Option<Vec<Bytes>> {
        None
    }

    /// The segments that a volume's `listing` names and that are `wanted`, in order.
    fn unpack(
        self: Arc<Self>,
        _listing: &[u8],
        _wanted: &dyn Fn(&Summary) -> bool,
    ) -> Result<Vec<Segment>, DecodeError> {
        Err(DecodeError("a volume was given to a reader that cannot open one"))
    }

    /// Bytes that may have come from this segment were found to be wrong.
    fn suspect(&self) {}
}

/// A stored segment.
#[derive(Clone)]
pub struct Segment {
    pub summary: Summary,
    pub reader: Arc<dyn RangeReader>,
    /// The series that count, if not all do. A list may hold one segment twice, for different series.
    pub visible: Option<Keep>,
    pub rolled: Option<Rolled>,
}

impl Segment {
    /// What `keep` keeps of the series that count.
    pub(crate) fn narrow(&self, keep: &Keep) -> Keep {
        let (Some(visible), keep) = (self.visible.clone(), keep.clone()) else { return keep.clone() };
        Arc::new(move |table| keep(table)?.and(&visible(table)?))
    }

    /// As [`RangeReader::read`], checked.
    pub(crate) async fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>, SegmentError> {
        if !self.holds(ranges) {
            return Err(DecodeError("an offset lies past the end").into());
        }
        let buffers = self.reader.read(ranges).await?;
        are_whole(&buffers, ranges).then_some(buffers).ok_or(DecodeError("a read came back short").into())
    }

    /// As [`RangeReader::read_resident`]. Any fault is left for [`Self::read`] to report.
    pub(crate) fn read_resident(&self, ranges: &[Range<u64>]) -> Option<Vec<Bytes>> {
        self.holds(ranges)
            .then(|| self.reader.read_resident(ranges))?
            .filter(|found| are_whole(found, ranges))
    }

    fn holds(&self, ranges: &[Range<u64>]) -> bool {
        ranges.iter().all(|range| range.end <= self.summary.bytes)
    }

    pub(crate) async fn read_one(&self, range: Range<u64>) -> Result<Bytes, SegmentError> {
        Ok(self.read(std::slice::from_ref(&range)).await?.swap_remove(0))
    }
}

fn are_whole(buffers: &[Bytes], ranges: &[Range<u64>]) -> bool {
    buffers.iter().map(|buffer| buffer.len() as u64).eq(ranges.iter().map(|range| range.end - range.start))
}

impl From<Built> for Segment {
    /// A segment that stays in memory.
    fn from(built: Built) -> Self {
        Self { summary: built.summary, reader: Arc::new(built.bytes), visible: None, rolled: None }
    }
}

#[async_trait]
impl RangeReader for Bytes {
    async fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>, SegmentError> {
        Ok(self.read_resident(ranges).unwrap_or_default())
    }

    fn read_resident(&self, ranges: &[Range<u64>]) -> Option<Vec<Bytes>> {
        let clamp = |offset: u64| self.len().min(offset as usize);
        Some(ranges.iter().map(|range| self.slice(clamp(range.start)..clamp(range.end))).collect())
    }
}
