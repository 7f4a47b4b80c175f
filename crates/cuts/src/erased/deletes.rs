//! One table's deletions, of which there may be 100,000, by the tags that they name.

use std::collections::BTreeMap;

use windlass_base::{ColumnId, HashMap, Sequence};
use windlass_batch::{Row, SeriesKey};
use windlass_catalog::RowDelete;

#[derive(Default)]
pub(super) struct Deletes {
    /// In the log's order.
    all: Vec<RowDelete>,
    /// The place of each, under the one of its tags that had the fewest until then.
    by_tag: BTreeMap<ColumnId, HashMap<String, Vec<usize>>>,
    /// Those that name no value.
    untagged: Vec<usize>,
}

impl Deletes {
    pub fn of(mut all: Vec<RowDelete>) -> Self {
        all.sort_by_key(|it| it.sequence);
        all.dedup();
        let Self { mut by_tag, mut untagged, .. } = Self::default();
        for (at, delete) in all.iter().enumerate() {
            let count = |(tag, value): &&(ColumnId, String)| Some(by_tag.get(tag)?.get(value)?.len());
            match delete.rows.tags.iter().filter(|it| it.1 != SeriesKey::ANY_VALUE).min_by_key(count) {
                Some((tag, value)) => {
                    by_tag.entry(*tag).or_default().entry(value.clone()).or_default().push(at)
                }
                None => untagged.push(at),
            }
        }
        Self { all, by_tag, untagged }
    }

    pub fn after(&self, stamp: Sequence) -> &[RowDelete] {
        &self.all[self.all.partition_point(|it| it.sequence <= stamp)..]
    }

    /// Whether one of the last `count` takes a row.
    pub fn last_take(&self, count: usize, row: Row<'_>) -> bool {
        let value = |tag| SeriesKey::tag(row.key(), tag);
        let named = self.by_tag.iter().filter_map(|(&tag, places)| places.get(value(tag)?));
        let last = |places: &Vec<usize>| places.partition_point(|&at| at + count < self.all.len());
        let mut places = named.chain([&self.untagged]).flat_map(|places| &places[last(places)..]);
        places.any(|&at| self.all[at].rows.matches(row.time(), value))
    }
}
