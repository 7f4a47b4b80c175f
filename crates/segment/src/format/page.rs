//! A page: one column's runs for one group of chunks.
//!
//! ```text
//! for each run:  varint: size << 1 | skips;  if skips, varint: chunks without a run before this one
//!                the run
//! ```

use std::ops::Range;

use windlass_base::{DecodeError, Reader, Writer};

use super::fold;

/// Appends a run that follows `skipped` chunks without one.
#[inline]
pub fn put_run(page: &mut Vec<u8>, skipped: usize, run: &[u8]) {
    put_sized(page, run.len(), skipped);
    page.put_raw(run);
}

/// Appends an entry of a sparse list: its size, and how many entries before it are missing.
#[inline]
pub fn put_sized(out: &mut Vec<u8>, size: usize, skipped: usize) {
    out.put_count(size << 1 | usize::from(skipped > 0));
    if skipped > 0 {
        out.put_count(skipped);
    }
}

/// Reads what [`put_sized`] wrote: the size, and which of `slots` it is for. Moves `slots` past that.
#[inline]
pub fn sized(reader: &mut Reader<'_>, slots: &mut Range<usize>) -> Result<(usize, usize), DecodeError> {
    let header: usize = reader.varint()?;
    let skipped = if header & 1 != 0 { reader.varint()? } else { 0 };
    Ok((header >> 1, slots.nth(skipped).ok_or(DecodeError("a list has too many entries"))?))
}

/// Walks the runs of a page.
pub struct PageRuns<'a> {
    reader: Reader<'a>,
    pub page: &'a [u8],
    chunks: Range<usize>,
    /// Where the page starts among the unfolded ones, if it was folded.
    pub unfolded_at: Option<usize>,
}

impl<'a> PageRuns<'a> {
    /// `page` belongs to the group made of `chunks`. If it is folded, it is first appended to `unfolded`.
    #[inline]
    pub fn new(
        mut page: &'a [u8],
        chunks: Range<usize>,
        unfolded: &'a mut Vec<u8>,
    ) -> Result<Self, DecodeError> {
        let unfolded_at = (page.first() == Some(&fold::MARK)).then_some(unfolded.len());
        if let Some(start) = unfolded_at {
            fold::unfold(page, unfolded)?;
            page = &unfolded[start..];
        }
        Ok(Self { reader: Reader::new(page), page, chunks, unfolded_at })
    }

    /// The next run's chunk, and its bytes within the page.
    #[inline]
    pub fn next_run(&mut self) -> Result<Option<(usize, Range<usize>)>, DecodeError> {
        if self.reader.is_empty() {
            return Ok(None);
        }
        let (size, chunk) = sized(&mut self.reader, &mut self.chunks)?;
        let start = self.page.len() - self.reader.rest().len();
        Ok(Some((chunk, start..start + self.reader.raw(size)?.len())))
    }
}
