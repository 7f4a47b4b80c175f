//! A piece's list of series, laid out by tag instead of by series. The third format has it where that is smaller.
//!
//! ```text
//! tags    list of: ID varint; its values (see `codec::names`); each series' among them from 1, or 0, as integers
//! counts  of each series' chunks, as integers
//! chunks  their number varint; as integers: headers, first times, last times less the first, weights less the rows
//! ```

use std::collections::BTreeMap;

use windlass_base::{ColumnId, DecodeError, HashMap, Reader, Writer};
use windlass_batch::SeriesKey;

use super::{Chunk, TableIndex};
use crate::codec::integers;
use crate::codec::names::{self, Names};

/// A roster takes next to no space for what its series share, so these bound what decoding one takes.
const MAX_SERIES: usize = 4096;
const MAX_CHUNKS: usize = 64 << 10;
const MAX_TAGS: usize = 64;
const MAX_KEYS_BYTES: usize = 1 << 20;
const MALFORMED: DecodeError = DecodeError("a list of series is malformed");

/// The series and chunks of `list`, unless they are beyond the bounds.
pub fn encode(list: &TableIndex) -> Option<Vec<u8>> {
    let count = list.series_count();
    let keys = || (0..count).map(|series| list.key(series));
    if count > MAX_SERIES
        || list.chunks.len() > MAX_CHUNKS
        || keys().map(<[u8]>::len).sum::<usize>() > MAX_KEYS_BYTES
        || !keys().all(SeriesKey::is_valid)
    {
        return None;
    }
    let mut tags = BTreeMap::<ColumnId, Vec<Option<&[u8]>>>::new();
    for (series, key) in keys().enumerate() {
        for (tag, value) in SeriesKey::raw_tags(key) {
            tags.entry(tag).or_insert_with(|| vec![None; count])[series] = Some(value);
        }
        if tags.len() > MAX_TAGS {
            return None;
        }
    }
    let (mut out, mut integers) = (Vec::new(), integers::Encoder::default());
    let mut known = HashMap::with_capacity_and_hasher(count, Default::default());
    out.put_list(&tags, |out, (&tag, values)| {
        let mut distinct = Vec::new();
        known.clear();
        let mut pick = |value| {
            *known.entry(value).or_insert_with(|| {
                distinct.push(value);
                distinct.len() as u64
            })
        };
        let picks: Vec<_> = values.iter().map(|value| value.map_or(0, &mut pick)).collect();
        out.put_varint(tag);
        names::encode(&distinct, &mut integers, out);
        integers.encode(&picks, out);
    });
    integers.encode(&Vec::from_iter((0..count).map(|series| list.chunks_of(series).len() as u64)), &mut out);
    out.put_count(list.chunks.len());
    for field in 0..Chunk::FIELDS {
        integers.encode(&Vec::from_iter(list.chunks.iter().map(|chunk| chunk.fields()[field])), &mut out);
    }
    Some(out)
}

/// Adds `count` series to `index`.
pub fn decode(reader: &mut Reader<'_>, count: usize, index: &mut TableIndex) -> Result<(), DecodeError> {
    let column = |reader: &mut Reader<'_>, count: usize, most: usize| {
        let (count, mut numbers) =
            (Some(count).filter(|it| (1..=most).contains(it)).ok_or(MALFORMED)?, Vec::new());
        integers::decode(reader, count, &mut numbers).map(|()| numbers)
    };
    let (mut tags, mut room) = (Vec::new(), MAX_KEYS_BYTES);
    for _ in 0..Some(reader.count()?).filter(|&tags| tags <= MAX_TAGS).ok_or(MALFORMED)? {
        let (tag, names): (ColumnId, _) = (reader.varint()?, Names::decode(reader, MAX_SERIES, &mut room)?);
        tags.push((tag, names, column(reader, count, MAX_SERIES)?));
    }
    let (counts, chunk_count) = (column(reader, count, MAX_SERIES)?, reader.varint()?);
    let mut fields: [Vec<u64>; Chunk::FIELDS] = Default::default();
    for field in &mut fields {
        *field = column(reader, chunk_count, MAX_CHUNKS)?;
    }
    let mut chunks = (0..chunk_count).map(|chunk| Chunk::of(fields.each_ref().map(|field| field[chunk])));
    let most = index.keys.len() + MAX_KEYS_BYTES;
    index.chunks.reserve(chunk_count);
    for (series, &count) in counts.iter().enumerate() {
        for (tag, names, picks) in &tags {
            if let Some(pick) = picks[series].checked_sub(1) {
                SeriesKey::append(&mut index.keys, *tag, names.get(pick as usize)?);
            }
        }
        for _ in 0..count {
            index.chunks.push(chunks.next().ok_or(MALFORMED)??);
        }
        (index.keys.len() <= most).then_some(()).ok_or(MALFORMED)?;
        index.end_series()?;
    }
    chunks.next().map_or(Ok(()), |_| Err(MALFORMED))
}
