//! The fixed header of stored objects.
//!
//! ```text
//! magic (4) | level (2) | cluster (16) | CRC-32 of the three before and of the body (4) | body
//! ```
//!
//! The header never changes, so any binary can tell a foreign, damaged or too new object from one it may read.

use crate::{ClusterId, Level, Reader, Writer};

/// The length of the header.
pub const SEAL_HEADER_BYTES: usize = 26;
const CHECKSUM_AT: usize = SEAL_HEADER_BYTES - 4;

/// What a stored object says about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seal {
    /// The kind of object.
    pub magic: [u8; 4],
    /// The level that a reader needs.
    pub level: Level,
    pub cluster: ClusterId,
}

/// Why an object may not be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    #[error("the object is not of the expected kind")]
    WrongKind,
    #[error("the object is damaged: its checksum does not match")]
    Damaged,
    #[error("the object belongs to cluster {found}, but this is cluster {expected}")]
    WrongCluster { found: ClusterId, expected: ClusterId },
    #[error("the object needs feature level {needed}, but this binary supports level {supported}")]
    TooNew { needed: Level, supported: Level },
}

impl Seal {
    /// Builds an object whose body is whatever `write_body` appends.
    pub fn wrap(self, write_body: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
        let mut object = Vec::new();
        object.put_raw(&self.magic);
        object.put_u16(self.level.0);
        object.put_u128(self.cluster.0);
        object.put_u32(0);
        write_body(&mut object);
        let checksum = checksum(&object);
        object[CHECKSUM_AT..SEAL_HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
        object
    }

    /// Checks an object's kind and checksum only, for a reader that does not know the cluster yet.
    pub fn inspect(magic: [u8; 4], object: &[u8]) -> Result<(Self, &[u8]), SealError> {
        let mut reader = Reader::new(object);
        if reader.array() != Ok(magic) {
            return Err(SealError::WrongKind);
        }
        match (reader.u16(), reader.u128(), reader.u32()) {
            (Ok(level), Ok(cluster), Ok(stored)) if stored == checksum(object) => {
                Ok((Self { magic, level: Level(level), cluster: ClusterId(cluster) }, reader.rest()))
            }
            _ => Err(SealError::Damaged),
        }
    }

    /// Returns the level and body of an object of this kind and cluster, and of at most this level.
    pub fn open(self, object: &[u8]) -> Result<(Level, &[u8]), SealError> {
        let (found, body) = Self::inspect(self.magic, object)?;
        if found.cluster != self.cluster {
            return Err(SealError::WrongCluster { found: found.cluster, expected: self.cluster });
        }
        if found.level > self.level {
            return Err(SealError::TooNew { needed: found.level, supported: self.level });
        }
        Ok((found.level, body))
    }
}

fn checksum(object: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&object[..CHECKSUM_AT]);
    hasher.update(&object[SEAL_HEADER_BYTES..]);
    hasher.finalize()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEAL: Seal = Seal { magic: *b"TEST", level: Level(3), cluster: ClusterId(9) };

    #[test]
    fn every_flipped_bit_and_every_truncation_is_noticed() {
        let object = SEAL.wrap(|body| body.put_raw(b"hello"));
        assert_eq!(SEAL.open(&object), Ok((Level(3), &b"hello"[..])));
        for bit in 0..object.len() * 8 {
            let mut damaged = object.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(SEAL.open(&damaged).is_err());
            assert!(SEAL.open(&object[..bit / 8]).is_err());
        }
    }

    #[test]
    fn foreign_and_newer_objects_are_named_as_such() {
        let object = SEAL.wrap(|_| {});
        let (foreign, old) = (Seal { cluster: ClusterId(8), ..SEAL }, Seal { level: Level(2), ..SEAL });
        assert!(matches!(foreign.open(&object), Err(SealError::WrongCluster { .. })));
        assert_eq!(old.open(&object), Err(SealError::TooNew { needed: Level(3), supported: Level(2) }));
    }
}
