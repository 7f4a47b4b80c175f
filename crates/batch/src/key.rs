//! Series keys: a line's tags as canonical bytes.
//!
//! A key is `(column ID, length, UTF-8 value)` for each tag in order of column ID, with both
//! numbers as shortest-form LEB128. Two lines belong to one series exactly when their tables and
//! their keys' bytes are equal. A line without tags has the empty key.

use smallvec::SmallVec;
use windlass_base::{ColumnId, Writer};

/// The longest encoded series key.
pub const MAX_KEY_BYTES: usize = u16::MAX as usize;

/// The hash that places a series in a shard: XXH3-64 of its key, unseeded.
///
/// Frozen: stored data is placed by it, so another hash would part a series from its history.
#[inline]
pub fn series_hash(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

/// The functions that write and read series keys. Keys themselves travel as plain bytes.
pub enum SeriesKey {}

impl SeriesKey {
    /// In a deletion, it stands for every value of its tag. No tag's value has a line break.
    pub const ANY_VALUE: &str = "\nany value";

    /// The key for `tags`, which may come in any order but must not repeat a column.
    pub fn encode<'a>(tags: impl IntoIterator<Item = (ColumnId, &'a str)>) -> Vec<u8> {
        let mut tags: Vec<_> = tags.into_iter().collect();
        tags.sort_unstable();
        let mut key = Vec::new();
        for (column, value) in tags {
            Self::append(&mut key, column, value.as_bytes());
        }
        key
    }

    /// Appends a tag whose column ID is above all those in `key`. The value must be UTF-8.
    #[inline]
    pub fn append(key: &mut Vec<u8>, column: ColumnId, value: &[u8]) {
        key.put_varint(column.0);
        key.put_varint(value.len() as u32);
        key.extend_from_slice(value);
    }

    /// Appends the tags of `unsorted`, which [`Self::append`] has written in any order, to `key`. `None` if a
    /// column is repeated.
    pub fn sort(mut unsorted: &[u8], key: &mut Vec<u8>) -> Option<()> {
        let mut tags: SmallVec<[_; 16]> = std::iter::from_fn(|| take_tag(&mut unsorted)).collect();
        tags.sort_unstable_by_key(|tag| tag.0);
        tags.iter().for_each(|&(column, value)| Self::append(key, column, value));
        tags.is_sorted_by(|a, b| a.0 < b.0).then_some(())
    }

    /// The tags of `key` by rising column ID. Stops early if the key is malformed.
    pub fn tags(mut key: &[u8]) -> impl Iterator<Item = (ColumnId, &str)> {
        std::iter::from_fn(move || {
            let (column, value) = take_tag(&mut key)?;
            Some((column, str::from_utf8(value).ok()?))
        })
    }

    /// The same, for a caller that need not know that the values are UTF-8.
    #[inline]
    pub fn raw_tags(mut key: &[u8]) -> impl Iterator<Item = (ColumnId, &[u8])> {
        std::iter::from_fn(move || take_tag(&mut key))
    }

    /// The value of one tag.
    pub fn tag(mut key: &[u8], column: ColumnId) -> Option<&str> {
        let (_, value) = std::iter::from_fn(|| take_tag(&mut key)).find(|tag| tag.0 == column)?;
        str::from_utf8(value).ok()
    }

    /// Whether `key` is in canonical form.
    pub fn is_valid(mut key: &[u8]) -> bool {
        // One pass over the whole key costs less than one for each short value.
        let (mut previous, is_ascii) = (None, key.is_ascii());
        while !key.is_empty() {
            let Some((column, value)) = take_tag(&mut key) else { return false };
            if previous >= Some(column) || !(is_ascii || str::from_utf8(value).is_ok()) {
                return false;
            }
            previous = Some(column);
        }
        true
    }
}

#[inline(always)]
pub(crate) fn take_tag<'a>(key: &mut &'a [u8]) -> Option<(ColumnId, &'a [u8])> {
    let column = ColumnId(take_varint(key)?);
    let length = take_varint(key)? as usize;
    Some((column, key.split_off(..length)?))
}

/// Refuses padded forms, which would give one series two keys.
#[inline(always)]
fn take_varint(bytes: &mut &[u8]) -> Option<u32> {
    if let [byte @ ..0x80, rest @ ..] = *bytes {
        *bytes = rest;
        return Some(u32::from(*byte));
    }
    let mut number = 0u64;
    for shift in (0..u32::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return (byte != 0 || shift == 0).then_some(number)?.try_into().ok();
        }
    }
    None
}
