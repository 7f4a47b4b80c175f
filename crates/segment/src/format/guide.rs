//! A guide tells which *places* hold a tag's value, and is read a page at a time.
//!
//! The places are the pieces of one index, or the segments that one table spans in its set. A volume's guide has one
//! place, and so only tells whether a value occurs.
//!
//! ```text
//! page   for each entry, by rising hash and place:  varint: hash less the previous one;  varint: place
//!        checksum
//! ```
//!
//! In the third format a page is *packed*: it keeps only so many bits of each hash that about one value in 256 is
//! found where it is not.
//!
//! ```text
//! page   varint: entries;  u8: bits left out;  the hashes, as integers;  the places, as integers;  checksum
//! ```
//!
//! The pages divide the range of hashes evenly, so the root need only give their sizes.

use std::ops::{Range, RangeInclusive};

use windlass_base::{DecodeError, Reader, TableId, Writer};

use super::{extents::Extents, put_checksum, verified};
use crate::SegmentFormat;
use crate::codec::integers;
use crate::tags::{Probes, pair_hashes};

/// A page then has about 2 kB.
const PAGE_ENTRIES: usize = 512;
/// How many recent entries are remembered, so that the values which many series share are not all sorted.
const RECENT: usize = 1024;
/// A packed hash has this many bits more than would number the distinct ones.
const SPARE_BITS: u32 = 8;
const MAX_PACKED_ENTRIES: usize = 1 << 20;

/// What a pair's hash is filed under. A volume's guide holds many tables.
fn filed(table: TableId, pair: u32) -> u32 {
    pair.wrapping_add(table.0.wrapping_mul(0x9e37_79b1))
}

fn page_of(hash: u32, pages: usize) -> usize {
    ((u64::from(hash) * pages as u64) >> 32) as usize
}

/// The entries of a guide that is being made.
#[derive(Default)]
pub struct GuideWriter {
    /// Each is `hash << 32 | place`.
    entries: Vec<u64>,
    recent: Vec<Option<u64>>,
    /// How many entries were left when repeats were last removed.
    distinct: usize,
}

impl GuideWriter {
    /// Notes that `place` holds the series with `key`.
    pub fn add_series(&mut self, table: TableId, key: &[u8], place: u32) {
        pair_hashes(key).for_each(|pair| self.add(filed(table, pair), place));
    }

    /// Notes that `place` holds all that `other` knows of.
    pub fn add_all(&mut self, other: &mut Self, place: u32) {
        other.settle();
        other.entries.iter().for_each(|entry| self.add((entry >> 32) as u32, place));
    }

    /// The same for the `bytes` of all of a stored guide. A packed one can only be checked so, since it lacks bits.
    pub fn add_stored(&mut self, guide: &Guide, bytes: &[u8], place: u32) -> Result<(), DecodeError> {
        let start = guide.0.range().start;
        (0..guide.0.len()).map(|page| guide.0.get(page)).try_for_each(|page| {
            let page = &bytes[(page.start - start) as usize..(page.end - start) as usize];
            for_each_entry(page, guide.1, 0..=u32::MAX, |hashes, _| self.add(*hashes.start(), place))
        })
    }

    fn add(&mut self, hash: u32, place: u32) {
        let entry = u64::from(hash) << 32 | u64::from(place);
        self.recent.resize(RECENT, None);
        if self.recent[hash as usize % RECENT].replace(entry) != Some(entry) {
            self.entries.push(entry);
        }
    }

    /// The number of entries, or up to twice that. Calling this keeps repeats from piling up.
    pub fn size(&mut self) -> usize {
        if self.entries.len() > 2 * self.distinct {
            self.settle();
        }
        self.entries.len()
    }

    pub fn entries(&self) -> usize {
        self.entries.len()
    }

    fn settle(&mut self) {
        self.entries.sort_unstable();
        self.entries.dedup();
        self.distinct = self.entries.len();
    }

    /// Appends the pages to a segment.
    pub fn finish(&mut self, format: SegmentFormat, out: &mut Vec<u8>) -> Guide {
        self.settle();
        let (count, mut rest) = (self.entries.len().div_ceil(PAGE_ENTRIES).max(1), &self.entries[..]);
        let mut pages = Extents::at(out.len() as u64);
        let is_packed = format == SegmentFormat::THIRD;
        let hashes = self.entries.chunk_by(|a, b| a >> 32 == b >> 32).count();
        let shift = (u32::BITS - SPARE_BITS).saturating_sub(hashes.next_power_of_two().ilog2());
        for page in 0..count {
            let end = rest.partition_point(|entry| page_of((entry >> 32) as u32, count) <= page);
            let (start, entries) = (out.len(), rest.split_off(..end).unwrap_or_default());
            if is_packed {
                put_packed(entries, shift, out)
            } else {
                put_plain(entries, out)
            }
            put_checksum(out, start);
            pages.push(out.len() - start);
        }
        Guide(pages, is_packed)
    }
}

fn put_plain(entries: &[u64], out: &mut Vec<u8>) {
    let mut previous = 0;
    for entry in entries {
        let hash = (entry >> 32) as u32;
        out.put_varint(hash - std::mem::replace(&mut previous, hash));
        out.put_varint(*entry as u32);
    }
}

fn put_packed(entries: &[u64], shift: u32, out: &mut Vec<u8>) {
    out.put_count(entries.len());
    if !entries.is_empty() {
        let mut integers = integers::Encoder::default();
        out.put_u8(shift as u8);
        integers.encode(&Vec::from_iter(entries.iter().map(|entry| entry >> 32 >> shift)), out);
        integers.encode(&Vec::from_iter(entries.iter().map(|&entry| u64::from(entry as u32))), out);
    }
}

/// Where a guide's pages are, of which there is at least one, and whether they are packed.
#[derive(Clone, Debug)]
pub struct Guide(pub(super) Extents, pub(super) bool);

impl Guide {
    pub fn range(&self) -> Range<u64> {
        self.0.range()
    }

    /// What has to be read to find the places of `probes`.
    pub fn lookup(&self, table: TableId, probes: &Probes) -> Lookup {
        let lists = probes.lists().zip(0..);
        let mut wanted: Vec<_> = lists
            .flat_map(|(pairs, list)| pairs.iter().map(move |&pair| (filed(table, pair), list)))
            .collect();
        wanted.sort_unstable();
        let mut pages: Vec<_> = wanted.iter().map(|it| self.0.get(page_of(it.0, self.0.len()))).collect();
        pages.dedup();
        Lookup { wanted, lists: probes.lists().len(), is_packed: self.1, pages }
    }
}

/// One use of a guide.
pub struct Lookup {
    /// By rising hash, each with the position of its list.
    wanted: Vec<(u32, usize)>,
    lists: usize,
    is_packed: bool,
    pub pages: Vec<Range<u64>>,
}

impl Lookup {
    /// The rising places that have a pair from every list. `pages` are the bytes at [`Self::pages`].
    pub fn places(&self, pages: &[impl AsRef<[u8]>]) -> Result<Vec<u32>, DecodeError> {
        let (mut found, mut wanted) = (Vec::new(), &self.wanted[..]);
        for page in pages {
            let sought =
                wanted.first().map_or(u32::MAX, |it| it.0)..=wanted.last().map_or(u32::MAX, |it| it.0);
            for_each_entry(page.as_ref(), self.is_packed, sought, |hashes, place| {
                while wanted.first().is_some_and(|next| next.0 < *hashes.start()) {
                    wanted = &wanted[1..];
                }
                found.extend(wanted.iter().take_while(|it| it.0 <= *hashes.end()).map(|it| (place, it.1)));
            })?;
        }
        found.sort_unstable();
        found.dedup();
        let in_all = found.chunk_by(|a, b| a.0 == b.0).filter(|lists| lists.len() == self.lists);
        Ok(in_all.map(|lists| lists[0].0).collect())
    }
}

/// Calls `visit` with the hashes that each entry may stand for, and its place. It may pass over those with none that is `sought`.
fn for_each_entry(
    page: &[u8],
    is_packed: bool,
    sought: RangeInclusive<u32>,
    mut visit: impl FnMut(RangeInclusive<u32>, u32),
) -> Result<(), DecodeError> {
    const DISORDERED: DecodeError = DecodeError("a guide's hashes are out of order");
    let (mut reader, mut hash) = (Reader::new(verified(page)?), 0u32);
    if is_packed && let count @ 1..=MAX_PACKED_ENTRIES = reader.varint()? {
        let (shift, mut numbers) = (u32::from(reader.u8()?) % u32::BITS, Vec::new());
        integers::decode(&mut reader, count, &mut numbers)?;
        numbers.is_sorted().then_some(()).ok_or(DISORDERED)?;
        let start = numbers.partition_point(|&hash| hash < u64::from(sought.start() >> shift));
        let end = start + numbers[start..].partition_point(|&hash| hash <= u64::from(sought.end() >> shift));
        // A device is in few of the sets that are asked.
        if start == end {
            return Ok(());
        }
        integers::decode(&mut reader, count, &mut numbers)?;
        for (&hash, &place) in numbers[start..end].iter().zip(&numbers[count + start..]) {
            let least = (hash as u32) << shift;
            visit(least..=least | !(u32::MAX << shift), place as u32);
        }
    }
    while !is_packed && !reader.is_empty() {
        hash = hash.checked_add(reader.varint()?).ok_or(DISORDERED)?;
        visit(hash..=hash, reader.varint()?);
    }
    reader.finish()
}
