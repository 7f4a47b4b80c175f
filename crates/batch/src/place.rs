//! A series' place within its table: the order in which shards are cut.
//!
//! Frozen, since stored data is placed by it.

use std::ops::RangeInclusive;

use windlass_base::ColumnId;

use crate::key::take_tag;
use crate::series_hash;

/// The bits of a place that order the series of one value.
const WITHIN_VALUE: u64 = u32::MAX as u64;
const EVERYWHERE: RangeInclusive<u64> = 0..=u64::MAX;

/// The tag, if any, that keeps a table's series together.
///
/// A place is the top half of the hash of that tag's value, and then the top half of the [`series_hash`]. So one value's
/// series lie in one run, which can still be cut. A series without the tag is placed by its hash alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PlaceBy(pub Option<ColumnId>);

impl PlaceBy {
    /// By no tag.
    pub const HASH: Self = Self(None);

    #[inline]
    pub fn place(self, key: &[u8]) -> u64 {
        self.place_hashed(key, series_hash(key))
    }

    /// For a caller that has the key's [`series_hash`].
    #[inline]
    pub fn place_hashed(self, mut key: &[u8], hash: u64) -> u64 {
        let tag =
            self.0.and_then(|column| std::iter::from_fn(|| take_tag(&mut key)).find(|tag| tag.0 == column));
        tag.map_or(hash, |(_, value)| Self::place_within(series_hash(value), hash))
    }

    /// The place of a series with this hash, among those that share the top half of `of_value`.
    #[inline]
    pub fn place_within(of_value: u64, hash: u64) -> u64 {
        of_value & !WITHIN_VALUE | hash >> u32::BITS
    }

    /// Where the series lie whose tag has this value.
    pub fn places_of(value: &str) -> RangeInclusive<u64> {
        let hash = series_hash(value.as_bytes());
        hash & !WITHIN_VALUE..=hash | WITHIN_VALUE
    }
}

type Run = (PlaceBy, RangeInclusive<u64>);

/// Some of a table's series: those that lie in a run of places, and perhaps also in runs by other tags.
///
/// There are others where rows were stored before their database was cut as it is now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Places {
    own: Run,
    /// Each is by another tag, and leaves something out.
    others: Vec<Run>,
}

impl Places {
    pub const ALL: Self = Self::new(PlaceBy::HASH, EVERYWHERE);

    pub const fn new(by: PlaceBy, run: RangeInclusive<u64>) -> Self {
        Self { own: (by, run), others: Vec::new() }
    }

    /// The order in which to write these series.
    pub fn by(&self) -> PlaceBy {
        self.own.0
    }

    /// Those that are also in `other`, in this one's order. `None` if there can be none.
    pub fn and(mut self, other: &Self) -> Option<Self> {
        for (by, run) in other.runs().filter(|it| it.1 != EVERYWHERE) {
            match std::iter::once(&mut self.own).chain(&mut self.others).find(|it| it.0 == *by) {
                Some((_, own)) => *own = *own.start().max(run.start())..=*own.end().min(run.end()),
                None => self.others.push((*by, run.clone())),
            }
        }
        Some(self).filter(|both| both.runs().all(|it| !it.1.is_empty()))
    }

    #[inline]
    pub fn contains(&self, key: &[u8]) -> bool {
        self.contains_hashed(key, series_hash(key))
    }

    /// For a caller that has the key's [`series_hash`].
    #[inline]
    pub fn contains_hashed(&self, key: &[u8], hash: u64) -> bool {
        let holds = |(by, run): &Run| run.contains(&by.place_hashed(key, hash));
        holds(&self.own) && self.others.iter().all(holds)
    }

    pub fn is_all(&self) -> bool {
        self.runs().all(|it| it.1 == EVERYWHERE)
    }

    /// The places by `by` outside of which it has no series.
    pub fn run(&self, by: PlaceBy) -> RangeInclusive<u64> {
        self.runs().find(|it| it.0 == by).map_or(EVERYWHERE, |it| it.1.clone())
    }

    /// Whether it has every series of [`Self::run`].
    pub fn is_run(&self, by: PlaceBy) -> bool {
        self.runs().all(|it| it.0 == by || it.1 == EVERYWHERE)
    }

    /// The runs in all of which its series lie.
    pub fn runs(&self) -> impl Iterator<Item = &(PlaceBy, RangeInclusive<u64>)> {
        [&self.own].into_iter().chain(&self.others)
    }
}

/// The series with these hashes.
impl From<RangeInclusive<u64>> for Places {
    fn from(hashes: RangeInclusive<u64>) -> Self {
        Self::new(PlaceBy::HASH, hashes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SeriesKey;

    const SITE: PlaceBy = PlaceBy(Some(ColumnId(2)));

    fn key(device: u32, site: &str) -> Vec<u8> {
        SeriesKey::encode([(ColumnId(0), &*device.to_string()), (ColumnId(2), site)])
    }

    #[test]
    fn a_place_is_half_of_each_hash_or_else_the_whole_of_the_series() {
        let (key, bare) = (key(7, "north"), SeriesKey::encode([(ColumnId(0), "7")]));
        assert_eq!(SITE.place(&key), series_hash(b"north") >> 32 << 32 | series_hash(&key) >> 32);
        assert_eq!([SITE.place(&bare), PlaceBy::HASH.place(&key)], [series_hash(&bare), series_hash(&key)]);
    }

    #[test]
    fn runs_by_two_tags_both_count() {
        let (north, low) = (Places::new(SITE, PlaceBy::places_of("north")), Places::from(0..=u64::MAX / 2));
        let both = north.clone().and(&low).unwrap();
        for (device, site) in (0..100).flat_map(|device| [(device, "north"), (device, "south")]) {
            let key = key(device, site);
            assert_eq!(both.contains(&key), site == "north" && series_hash(&key) <= u64::MAX / 2);
        }
        assert_eq!((both.by(), both.run(SITE)), (SITE, north.run(SITE)));
        assert!(north.is_run(SITE) && !both.is_run(SITE));
        assert_eq!(north.and(&Places::new(SITE, PlaceBy::places_of("south"))), None);
    }
}
