//! The tags that a frame has spelt out so far, as its writer remembers them.

use xxhash_rust::xxh3::xxh3_64;

const MAX_PLACES: usize = 1024;
/// The words of a tag this short hold all of it.
const SHORT_BYTES: usize = 16;

/// A tag has one place, and takes it from any other. So whatever a client sends, a lookup takes the same time, and
/// the worst outcome is that tags are spelt out again.
pub(super) struct Dictionary {
    places: Vec<Entry>,
    /// Tags are counted through all frames, from 1, so that a new frame need not clear the places.
    count: u32,
    earlier_frames: u32,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    words: [u64; 2],
    length: usize,
    number: u32,
    /// Where it is spelt.
    offset: u32,
}

impl Dictionary {
    pub fn for_rows(rows: usize) -> Self {
        let places = vec![Entry::default(); (8 * rows).next_power_of_two().min(MAX_PLACES)];
        Self { places, count: 0, earlier_frames: 0 }
    }

    pub fn begin_frame(&mut self) {
        self.earlier_frames = self.count;
    }

    /// The number of a tag in this frame, from 1. If it has none it gets the next, and the caller spells it one byte
    /// past the end of `out`. A tag is given with its column and length.
    #[inline(always)]
    pub fn find_or_add(&mut self, tag: &[u8], out: &[u8]) -> Option<u32> {
        const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
        let words = words(tag);
        let hash = (words[0].wrapping_mul(SCATTER).rotate_left(32) ^ words[1]).wrapping_mul(SCATTER);
        let place = (hash >> (64 - MAX_PLACES.ilog2())) as usize & (self.places.len() - 1);
        let entry = &mut self.places[place];
        if (entry.words == words) & (entry.length == tag.len()) & (entry.number > self.earlier_frames)
            && (tag.len() <= SHORT_BYTES || out[entry.offset as usize..].starts_with(tag))
        {
            return Some(entry.number - self.earlier_frames);
        }
        self.count += 1;
        *entry = Entry { words, length: tag.len(), number: self.count, offset: out.len() as u32 + 1 };
        None
    }
}

/// With its length, these tell a short tag from any other.
#[inline(always)]
fn words(tag: &[u8]) -> [u64; 2] {
    if let (Some(&first), Some(&last)) = (tag.first_chunk(), tag.last_chunk()) {
        [
            u64::from_le_bytes(first),
            if tag.len() <= SHORT_BYTES { u64::from_le_bytes(last) } else { xxh3_64(tag) },
        ]
    } else if let (Some(&first), Some(&last)) = (tag.first_chunk(), tag.last_chunk()) {
        [u64::from(u32::from_le_bytes(first)) | u64::from(u32::from_le_bytes(last)) << 32, 0]
    } else {
        [tag.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)), 0]
    }
}
