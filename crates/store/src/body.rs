//! Object contents, with a checksum for each block so that a ranged read verifies only what it returns.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

use crate::codec::{Codec, Encoder, Malformed};

pub const BLOCK: usize = 16 << 10;

/// The most that one log entry carries. Larger objects go as several, so small puts pass in between.
pub const MAX_BODY: usize = 2 << 20;

/// The checksums are computed where a put enters the store, and checked by every replica that
/// receives the bytes and on every read from disk.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Body {
    data: Bytes,
    sums: Arc<[u32]>,
}

impl Body {
    pub fn new(data: Bytes) -> Self {
        Self { sums: data.chunks(BLOCK).map(crc32fast::hash).collect(), data }
    }

    /// Returns `None` unless `sums` are the checksums of `data`.
    pub fn verified(data: Bytes, sums: impl Iterator<Item = u32>) -> Option<Self> {
        let body = Self::new(data);
        body.sums.iter().copied().eq(sums).then_some(body)
    }

    pub fn data(&self) -> &Bytes {
        &self.data
    }

    pub fn sums(&self) -> &[u32] {
        &self.sums
    }
}

impl fmt::Debug for Body {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.data.len())
    }
}

impl Codec for Body {
    fn put(&self, out: &mut Encoder) {
        out.count(self.sums.len());
        self.sums.iter().for_each(|sum| sum.put(out));
        self.data.put(out);
    }
    fn get(input: &mut Bytes) -> Result<Self, Malformed> {
        let sums: Vec<u32> = Codec::get(input)?;
        Self::verified(Codec::get(input)?, sums.into_iter()).ok_or(Malformed("body: wrong checksum"))
    }
}
