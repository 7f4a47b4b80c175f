//! A run of strings, as a dictionary and an index for each value.
//!
//! ```text
//! varint: size of the dictionary << 1 | compressed;  if compressed, varint size as an LZ4 block
//! dictionary   count, then each string after its length
//! indexes      integers
//! ```

use std::hash::BuildHasher;

use hashbrown::HashTable;
use windlass_base::{DecodeError, Hasher, Reader, Writer};
use windlass_scan::Texts;

use super::integers;

/// A smaller dictionary holds a few states' names, which LZ4 cannot shorten.
const MIN_COMPRESSED_BYTES: usize = 128;
/// No LZ4 block expands by more than this.
const MAX_LZ4_RATIO: usize = 255;

/// Scratch space for encoding.
#[derive(Default)]
pub struct Encoder {
    /// Positions in `distinct`.
    seen: HashTable<usize>,
    distinct: Vec<u64>,
    indexes: Vec<u64>,
    dictionary: Vec<u8>,
}

impl Encoder {
    pub fn encode(
        &mut self,
        words: &[u64],
        texts: &Texts,
        integers: &mut integers::Encoder,
        out: &mut Vec<u8>,
    ) {
        let Self { seen, distinct, indexes, dictionary } = self;
        let hash = |word: u64| Hasher::default().hash_one(texts.get(word));
        seen.clear();
        distinct.clear();
        indexes.clear();
        for same in words.chunk_by(u64::eq) {
            let equal = |&index: &usize| texts.get(distinct[index]) == texts.get(same[0]);
            let entry = seen.entry(hash(same[0]), equal, |&index| hash(distinct[index]));
            let index = *entry.or_insert(distinct.len()).get();
            distinct.extend((index == distinct.len()).then_some(same[0]));
            indexes.resize(indexes.len() + same.len(), index as u64);
        }
        dictionary.clear();
        dictionary.put_list(&*distinct, |out, &word| out.put_str(texts.get(word)));

        let compressed =
            (dictionary.len() >= MIN_COMPRESSED_BYTES).then(|| lz4_flex::block::compress(dictionary));
        let compressed = compressed.filter(|block| block.len() < dictionary.len() * 7 / 8);
        out.put_count(dictionary.len() << 1 | usize::from(compressed.is_some()));
        match compressed {
            Some(block) => out.put_bytes(&block),
            None => out.put_raw(dictionary),
        }
        integers.encode(indexes, out);
    }
}

/// Appends `count` words that point into `texts`.
pub fn decode(
    reader: &mut Reader<'_>,
    count: usize,
    words: &mut Vec<u64>,
    texts: &mut Texts,
) -> Result<(), DecodeError> {
    const BAD_BLOCK: DecodeError = DecodeError("a dictionary does not decompress");
    let header: usize = reader.varint()?;
    let (size, expanded);
    size = header >> 1;
    let mut dictionary = Reader::new(if header & 1 == 0 {
        reader.raw(size)?
    } else {
        let block =
            Some(reader.bytes()?).filter(|block| size <= block.len() * MAX_LZ4_RATIO).ok_or(BAD_BLOCK)?;
        expanded = lz4_flex::block::decompress(block, size).map_err(|_| BAD_BLOCK)?;
        &expanded
    });
    let (first, distinct) = (texts.len() as u64, dictionary.count()?);
    for _ in 0..distinct.min(count) {
        texts.data.push_str(dictionary.str()?);
        texts.ends.push(texts.data.len());
    }
    dictionary.finish()?;

    let start = words.len();
    integers::decode(reader, count, words)?;
    if words[start..].iter().any(|&index| index >= texts.len() as u64 - first) {
        return Err(DecodeError("a string is not in its dictionary"));
    }
    words[start..].iter_mut().for_each(|index| *index += first);
    Ok(())
}
