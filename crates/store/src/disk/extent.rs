//! A body on disk: the checksum of each block, then the bytes.
//!
//! Each checksum is mixed with the chunk's ID, so reading the wrong chunk's bytes fails like any damage.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use rustix::buffer::spare_capacity;

use super::Position;
use crate::body::{BLOCK, Body};
use crate::codec::{Codec, Encoder, codec};
use crate::command::ChunkId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub at: Position,
    /// The length of the body, without its checksums.
    pub len: u32,
}
codec!(struct Extent { at, len });

fn sums_len(body_len: usize) -> usize {
    4 * body_len.div_ceil(BLOCK)
}

pub fn write(chunk: ChunkId, body: &Body, out: &mut Encoder) {
    body.sums().iter().for_each(|sum| (sum ^ chunk.0 as u32).put(out));
    out.shared(body.data());
}

fn verify(chunk: ChunkId, sums: &[u8], data: Bytes) -> Option<Body> {
    Body::verified(data, sums.as_chunks().0.iter().map(|sum| u32::from_le_bytes(*sum) ^ chunk.0 as u32))
}

impl Extent {
    pub fn stored_len(&self) -> u64 {
        sums_len(self.len as usize) as u64 + u64::from(self.len)
    }

    pub fn end(&self) -> Position {
        self.at.plus(self.stored_len())
    }

    /// Checks and returns the body, given exactly the extent's stored bytes.
    pub fn parse(&self, chunk: ChunkId, mut stored: Bytes) -> Option<Body> {
        let sums = stored.split_to(sums_len(self.len as usize));
        verify(chunk, &sums, stored)
    }

    /// Reads and checks the blocks that cover `range`, which must lie within the body.
    pub fn read(&self, dir: &Path, chunk: ChunkId, range: Range<usize>) -> io::Result<Bytes> {
        let file = super::patiently(|| File::open(self.at.file.path(dir)))?;
        let len = self.len as usize;
        let blocks = range.start / BLOCK * BLOCK..len.min(range.end.next_multiple_of(BLOCK));
        let sums = read_at(&file, self.at.offset + sums_len(blocks.start) as u64, sums_len(blocks.len()))?;
        let data = read_at(&file, self.at.offset + (sums_len(len) + blocks.start) as u64, blocks.len())?;
        let body = verify(chunk, &sums, data).ok_or_else(|| io::Error::other("wrong checksum"))?;
        Ok(body.data().slice(range.start - blocks.start..range.end - blocks.start))
    }
}

pub fn read_at(file: &File, offset: u64, len: usize) -> io::Result<Bytes> {
    let mut bytes = Vec::with_capacity(len);
    while bytes.len() < len {
        let at = offset + bytes.len() as u64;
        if rustix::io::pread(file, spare_capacity(&mut bytes), at)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    bytes.truncate(len);
    Ok(bytes.into())
}
