//! What can be told of a frame without unpacking it.

use windlass_base::{DecodeError, Reader, TableId, Writer};

use crate::Row;

pub(super) const FORM: [u8; 4] = 1u32.to_le_bytes();
pub(super) const HEAD_BYTES: usize = 32;
/// The checksum covers all from here on.
const SUMMED_FROM: usize = 12;

/// A table and the top half of a series hash, which sort as shards do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place(pub u64);

impl Place {
    #[inline(always)]
    pub fn of(row: Row<'_>) -> Self {
        Self(u64::from(row.table().0) << 32 | row.hash() >> 32)
    }

    fn with_low_half(self, low: u32) -> (TableId, u64) {
        (TableId((self.0 >> 32) as u32), self.0 << 32 | u64::from(low))
    }
}

/// One frame.
#[derive(Clone, Copy)]
pub(super) struct Frame<'a> {
    pub bytes: &'a [u8],
    pub plain_bytes: usize,
    checksum: u32,
    places: [Place; 2],
}

impl<'a> Frame<'a> {
    /// The frame that `bytes` start with.
    pub fn first_of(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut head = Reader::new(&bytes[FORM.len()..]);
        let (length, checksum, plain_bytes) = (head.u32()? as usize, head.u32()?, head.u32()? as usize);
        let places = [Place(head.u64()?), Place(head.u64()?)];
        head.raw(length)?;
        Ok(Self { bytes: &bytes[..HEAD_BYTES + length], plain_bytes, checksum, places })
    }

    /// Fills in the head of a frame whose rows have been written.
    pub fn close(frame: &mut [u8], plain_bytes: usize, places: [Place; 2]) {
        let size = |bytes: usize| u32::try_from(bytes).expect("a batch is under 4 GiB");
        let mut head = Vec::with_capacity(HEAD_BYTES);
        head.put_raw(&FORM);
        [size(frame.len() - HEAD_BYTES), 0, size(plain_bytes)]
            .into_iter()
            .for_each(|word| head.put_u32(word));
        places.into_iter().for_each(|place| head.put_u64(place.0));
        frame[..HEAD_BYTES].copy_from_slice(&head);
        let checksum = crc32fast::hash(&frame[SUMMED_FROM..]);
        frame[SUMMED_FROM - size_of::<u32>()..SUMMED_FROM].copy_from_slice(&checksum.to_le_bytes());
    }

    pub fn is_intact(&self) -> bool {
        crc32fast::hash(&self.bytes[SUMMED_FROM..]) == self.checksum
    }

    pub fn rows(&self) -> &'a [u8] {
        &self.bytes[HEAD_BYTES..]
    }

    /// Every series' table and hash lie from the first of these to the second.
    pub fn span(&self) -> ((TableId, u64), (TableId, u64)) {
        (self.places[0].with_low_half(0), self.places[1].with_low_half(u32::MAX))
    }
}
