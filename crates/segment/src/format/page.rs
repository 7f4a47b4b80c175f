//! A page: one column's runs for one group of chunks.
//!
//! ```text
//! for each run:  varint: size << 1 | skips;  if skips, varint: chunks without a run before this one
//!                the run
//! ```

use std::ops::Range;

use windlass_base::{DecodeError, Reader, Writer};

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
    size: usize,
    chunks: Range<usize>,
}

impl<'a> PageRuns<'a> {
    /// `page` belongs to the group made of `chunks`.
    pub fn new(page: &'a [u8], chunks: Range<usize>) -> Self {
        Self { reader: Reader::new(page), size: page.len(), chunks }
    }

    /// The next run's chunk, and its bytes within the page.
    #[inline]
    pub fn next_run(&mut self) -> Result<Option<(usize, Range<usize>)>, DecodeError> {
        if self.reader.is_empty() {
            return Ok(None);
        }
        let (size, chunk) = sized(&mut self.reader, &mut self.chunks)?;
        let start = self.size - self.reader.rest().len();
        Ok(Some((chunk, start..start + self.reader.raw(size)?.len())))
    }
}
