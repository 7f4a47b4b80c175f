//! Finding series by tag.
//!
//! Memtables and segments both index their series by a short hash of each (tag, value) pair. A
//! lookup gives candidates only: the filter itself is always checked against the series key.

use smallvec::SmallVec;
use windlass_base::{ColumnId, ColumnKind, HashSet};
use windlass_batch::SeriesKey;
use windlass_scan::{Comparison, Datum, Literal, Predicate, Test};

/// Comparing with this many values is as quick as hashing one.
const SHORT_LIST: usize = 3;

/// Frozen, since guides store it.
fn pair_hash(column: ColumnId, value: impl AsRef<[u8]>) -> u32 {
    xxhash_rust::xxh3::xxh3_64_with_seed(value.as_ref(), column.0.into()) as u32
}

/// What a series is indexed under.
pub fn pair_hashes(key: &[u8]) -> impl Iterator<Item = u32> {
    SeriesKey::raw_tags(key).map(|(column, value)| pair_hash(column, value))
}

/// The value of a tag in a series.
#[inline]
pub fn tag(key: &[u8], column: ColumnId) -> Datum<'_> {
    SeriesKey::tag(key, column).map_or(Datum::Null, Datum::Text)
}

/// Lists of pairs. A series passes the filter only if it has a pair from every list.
#[derive(Default)]
pub struct Probes(SmallVec<[SmallVec<[u32; 2]>; 2]>);

impl Probes {
    /// For the series that have all of `tags`.
    pub fn all_of(tags: &[(ColumnId, String)]) -> Self {
        let named = tags.iter().filter(|it| it.1 != SeriesKey::ANY_VALUE);
        Self(named.map(|(column, value)| [pair_hash(*column, value)].into_iter().collect()).collect())
    }

    /// The rising positions of the series under the most selective list, or `None` if there is no list.
    pub fn candidates<'a>(&self, postings: impl Fn(u32) -> &'a [u32]) -> Option<Vec<u32>> {
        let size = |pairs: &[u32]| pairs.iter().map(|&pair| postings(pair).len()).sum::<usize>();
        let pairs =
            if let [only] = &self.0[..] { only } else { self.0.iter().min_by_key(|pairs| size(pairs))? };
        let mut found: Vec<u32> = pairs.iter().flat_map(|&pair| postings(pair)).copied().collect();
        found.sort();
        found.dedup();
        Some(found)
    }

    pub fn lists(&self) -> impl ExactSizeIterator<Item = &[u32]> {
        self.0.iter().map(|pairs| &pairs[..])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// The filters of a scan that look at tags alone, and so pass or fail a whole series.
pub struct TagFilter {
    predicates: Vec<Predicate>,
    /// Long `IN` lists, which would otherwise be searched from end to end for every series.
    lists: Vec<(ColumnId, HashSet<String>)>,
    pub probes: Probes,
}

impl TagFilter {
    /// Takes such filters out of `filters`.
    pub fn extract(filters: &mut Vec<Predicate>) -> Self {
        let only_tags = |predicate: &mut Predicate| {
            let mut only = true;
            predicate.for_each_column(&mut |column| only &= column.kind == ColumnKind::Tag);
            only
        };
        let mut predicates: Vec<_> = filters.extract_if(.., only_tags).collect();
        let (probes, mut lists) =
            (Probes(predicates.iter().filter_map(required_pairs).collect()), Vec::new());
        predicates.retain_mut(|predicate| match predicate {
            Predicate::Test(column, Test::In(literals)) if literals.len() > SHORT_LIST => {
                let text = |literal| if let Literal::Text(text) = literal { Some(text) } else { None };
                lists.push((column.id, literals.drain(..).filter_map(text).collect()));
                false
            }
            _ => true,
        });
        predicates.iter_mut().for_each(Predicate::sort_lists);
        Self { predicates, lists, probes }
    }

    #[inline]
    pub fn accepts(&self, key: &[u8]) -> bool {
        self.lists
            .iter()
            .all(|(column, values)| SeriesKey::tag(key, *column).is_some_and(|value| values.contains(value)))
            && self.predicates.iter().all(|predicate| predicate.accepts(&|column| tag(key, column.id)))
    }

    pub fn accepts_all(&self) -> bool {
        self.predicates.is_empty() && self.lists.is_empty()
    }

    /// Whether an index lookup does nearly all of the filter's work.
    pub fn is_one_lookup(&self) -> bool {
        let tests = (&self.predicates[..], self.lists.len());
        matches!(tests, ([Predicate::Test(..)], 0) | ([], 1)) && !self.probes.is_empty()
    }
}

/// Pairs of which a series needs one to pass, if the predicate implies any.
fn required_pairs(predicate: &Predicate) -> Option<SmallVec<[u32; 2]>> {
    let hash = |column, literal: &Literal| match literal {
        Literal::Text(value) => Some(pair_hash(column, value)),
        _ => None,
    };
    match predicate {
        Predicate::Test(column, Test::Compare(Comparison::Equal, literal)) => {
            Some([hash(column.id, literal)?].into_iter().collect())
        }
        Predicate::Test(column, Test::In(literals)) => {
            literals.iter().map(|literal| hash(column.id, literal)).collect()
        }
        Predicate::Test(..) => None,
        Predicate::And(parts) => parts.iter().find_map(required_pairs),
        Predicate::Or(parts) => Some(
            parts.iter().map(required_pairs).collect::<Option<Vec<_>>>()?.into_iter().flatten().collect(),
        ),
    }
}
