//! What can be told of a frame without unpacking it.

use windlass_base::{DecodeError, Reader, TableId, Writer};

use super::Item;

pub(super) const HEAD_BYTES: usize = 32;
/// The checksum covers all from here on.
const SUMMED_FROM: usize = 12;

/// The forms of frame, by the number that each starts with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Form {
    /// Series in the order of their hashes.
    #[default]
    Sorted = 1,
    /// Series in the order in which they came, and cells in lists of their own. Only from level 77.
    Numbered = 2,
    /// The same, with each column in as few bits as it needs. Only from the level of `DENSE_ROWS`.
    Dense = 3,
}

impl Form {
    /// The newest among some frames and plain rows. Whoever reads it reads them all.
    pub fn newest_in(mut bytes: &[u8]) -> Self {
        let items = std::iter::from_fn(|| Item::take(&mut bytes).ok());
        items.fold(Self::Sorted, |newest, item| match item {
            Item::Frame(frame) => newest.max(frame.form),
            Item::Row(_) => newest,
        })
    }

    #[inline(always)]
    pub(super) fn of(bytes: &[u8]) -> Option<Self> {
        let number = u32::from_le_bytes(*bytes.first_chunk()?);
        [Self::Sorted, Self::Numbered, Self::Dense].into_iter().find(|&form| form as u32 == number)
    }

    /// It differs between the forms, so that damage to a frame's first byte does not go unnoticed.
    fn checksum(self, frame: &[u8]) -> u32 {
        crc32fast::hash(&frame[SUMMED_FROM..]) ^ (self as u32 - 1)
    }
}

/// A table and the top half of a series hash, which sort as shards do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place(pub u64);

impl Place {
    #[inline(always)]
    pub fn new(table: TableId, hash: u64) -> Self {
        Self(u64::from(table.0) << 32 | hash >> 32)
    }

    /// The lowest and the highest in a table.
    pub fn all_of(table: TableId) -> [Self; 2] {
        [0, u64::MAX].map(|hash| Self::new(table, hash))
    }

    fn with_low_half(self, low: u32) -> (TableId, u64) {
        (TableId((self.0 >> 32) as u32), self.0 << 32 | u64::from(low))
    }
}

/// One frame.
#[derive(Clone, Copy)]
pub(super) struct Frame<'a> {
    pub form: Form,
    pub bytes: &'a [u8],
    pub plain_bytes: usize,
    checksum: u32,
    places: [Place; 2],
}

impl<'a> Frame<'a> {
    /// The frame that `bytes` start with.
    pub fn first_of(form: Form, bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut head = Reader::new(&bytes[size_of::<u32>()..]);
        let (length, checksum, plain_bytes) = (head.u32()? as usize, head.u32()?, head.u32()? as usize);
        let places = [Place(head.u64()?), Place(head.u64()?)];
        head.raw(length)?;
        Ok(Self { form, bytes: &bytes[..HEAD_BYTES + length], plain_bytes, checksum, places })
    }

    /// Fills in the head of a frame whose rows have been written.
    pub fn close(form: Form, frame: &mut [u8], plain_bytes: usize, places: [Place; 2]) {
        let size = |bytes: usize| u32::try_from(bytes).expect("a batch is under 4 GiB");
        let mut head = Vec::with_capacity(HEAD_BYTES);
        [form as u32, size(frame.len() - HEAD_BYTES), 0, size(plain_bytes)]
            .into_iter()
            .for_each(|word| head.put_u32(word));
        places.into_iter().for_each(|place| head.put_u64(place.0));
        frame[..HEAD_BYTES].copy_from_slice(&head);
        let checksum = form.checksum(frame);
        frame[SUMMED_FROM - size_of::<u32>()..SUMMED_FROM].copy_from_slice(&checksum.to_le_bytes());
    }

    pub fn is_intact(&self) -> bool {
        self.form.checksum(self.bytes) == self.checksum
    }

    pub fn rows(&self) -> &'a [u8] {
        &self.bytes[HEAD_BYTES..]
    }

    /// Every series' table and hash lie from the first of these to the second.
    pub fn span(&self) -> ((TableId, u64), (TableId, u64)) {
        (self.places[0].with_low_half(0), self.places[1].with_low_half(u32::MAX))
    }
}
