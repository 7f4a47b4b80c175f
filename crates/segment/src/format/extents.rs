//! Ranges of a segment that follow one another.

use std::ops::Range;

use windlass_base::{DecodeError, Reader, Writer};

/// Stored as the start and a list of sizes.
#[derive(Clone, Debug)]
pub struct Extents {
    /// The start of each, and then the end of the last.
    bounds: Vec<u64>,
}

impl Extents {
    pub fn at(start: u64) -> Self {
        Self { bounds: vec![start] }
    }

    pub fn push(&mut self, size: usize) {
        self.bounds.push(self.range().end.saturating_add(size as u64));
    }

    pub fn len(&self) -> usize {
        self.bounds.len() - 1
    }

    pub fn get(&self, position: usize) -> Range<u64> {
        self.bounds[position]..self.bounds[position + 1]
    }

    /// All of them.
    pub fn range(&self) -> Range<u64> {
        self.bounds[0]..self.bounds[self.len()]
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.bounds[..])
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        out.put_varint(self.bounds[0]);
        out.put_list(self.bounds.windows(2), |out, pair| out.put_varint(pair[1] - pair[0]));
    }

    /// There must be at least one, and all must lie `within`.
    pub fn take(reader: &mut Reader<'_>, within: &Range<u64>) -> Result<Self, DecodeError> {
        let mut extents = Self::at(reader.varint()?);
        for _ in 0..reader.count()? {
            extents.push(reader.varint::<u32>()? as usize);
        }
        let Range { start, end } = extents.range();
        let sound = extents.len() > 0 && within.start <= start && end <= within.end;
        sound.then_some(extents).ok_or(DecodeError("the directory names bytes out of their place"))
    }
}
