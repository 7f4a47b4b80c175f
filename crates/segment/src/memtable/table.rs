//! The series of one table: which have a tag, and their order.

use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};
use windlass_batch::{Mark, Marks};

use super::Series;
use super::list::List;
use crate::order::Order;
use crate::tags::{Probes, pair_hashes};

/// A table with no more series than this is searched without an index.
const UNINDEXED_SERIES: usize = 8;
/// In the index, marks the position of a list of series. A tag value that only one series has needs no list.
const LIST: u32 = 1 << 31;
const PREFETCH_PAIRS: usize = 24;
/// Of a series' number in a vector that has doubled some time ago.
const NUMBER_BYTES: usize = 6;
const LIST_BYTES: usize = 2 * size_of::<List<u32>>();

#[derive(Default)]
pub(super) struct Table {
    /// Rising.
    series: List<u32>,
    /// So many of them are in the index.
    indexed: usize,
    by_tag: Marks,
    lists: List<List<u32>>,
    pub sorted: Arc<Sorted>,
}

impl Table {
    /// Returns whether [`Self::index`] has become due.
    #[inline]
    pub fn add(&mut self, series: u32, bytes: &mut usize) -> bool {
        self.series.push(series);
        *bytes += NUMBER_BYTES + size_of::<u32>();
        self.series.len() == self.indexed.max(UNINDEXED_SERIES) + 1
    }

    /// Indexes the series that have been added, all together so that their cache misses overlap.
    pub fn index<'a>(&mut self, key: impl Fn(u32) -> &'a [u8], bytes: &mut usize) {
        let mut pairs = Vec::new();
        for position in std::mem::replace(&mut self.indexed, self.series.len())..self.series.len() {
            let series = self.series[position];
            pairs.extend(pair_hashes(key(series)).map(|pair| (Mark::new(pair), series)));
        }
        *bytes -= self.by_tag.bytes();
        for (position, &(pair, series)) in pairs.iter().enumerate() {
            pairs.get(position + PREFETCH_PAIRS).inspect(|later| self.by_tag.prefetch(later.0));
            let Some(held) = self.by_tag.find_or_add(pair, |_| true, series) else { continue };
            if *held & LIST == 0 {
                let first = std::mem::replace(held, LIST | self.lists.len() as u32);
                self.lists.push(vec![first, series].into());
                *bytes += LIST_BYTES;
            } else {
                self.lists[(*held & !LIST) as usize].push(series);
                *bytes += NUMBER_BYTES;
            }
        }
        *bytes += self.by_tag.bytes();
    }

    /// The rising numbers of a group from the one at `index`, or as many of them as lie together.
    pub fn run_from<'a>(&'a self, group: &'a Group, index: usize) -> &'a [u32] {
        match group {
            Group::All => self.series.run_from(index),
            Group::One(series) => std::slice::from_ref(series),
            Group::List(list) => self.lists[*list].run_from(index),
        }
    }

    /// The series that `probes` leave possible, as groups and their present sizes. A series may be in several.
    pub fn candidates(&self, probes: &Probes) -> Candidates {
        let group = |&pair| match *self.by_tag.find(Mark::new(pair), |_| true)? {
            held if held & LIST == 0 => Some((Group::One(held), 1)),
            held => Some((held & !LIST) as usize).map(|list| (Group::List(list), self.lists[list].len())),
        };
        let lists = probes.lists().filter(|_| self.indexed > 0);
        let least = lists.map(|pairs| Candidates(pairs.iter().filter_map(group).collect()));
        least.min_by_key(Candidates::len).unwrap_or(Candidates(smallvec![(Group::All, self.series.len())]))
    }
}

/// Series of one table. A group only grows, and at its end.
pub(super) enum Group {
    All,
    One(u32),
    List(usize),
}

pub(super) struct Candidates(pub SmallVec<[(Group, usize); 2]>);

impl Candidates {
    pub fn len(&self) -> usize {
        self.0.iter().map(|group| group.1).sum()
    }

    pub fn are_all(&self) -> bool {
        matches!(self.0[..], [(Group::All, _)])
    }
}

/// The order of a table's first series, as positions among them. Writers keep none: the first reader that needs it
/// sorts, outside the memtable's lock, and later ones only fit in the series that are new.
#[derive(Default)]
pub(super) struct Sorted(Mutex<(Order, Arc<Vec<u32>>)>);

impl Sorted {
    pub fn known(&self, order: Order) -> Arc<Vec<u32>> {
        Some(&*self.0.lock())
            .filter(|known| known.0 == order)
            .map(|known| known.1.clone())
            .unwrap_or_default()
    }

    /// Sorts all the series of the table, which come by rising number, given what was `known` before they were picked.
    pub fn sort(
        &self,
        order: Order,
        mut known: Arc<Vec<u32>>,
        series: Vec<Series>,
        wanted: impl Fn(&Series) -> bool,
    ) -> Vec<Series> {
        if known.len() < series.len() {
            known = Arc::new(extended(&known, &series, order));
            let mut shared = self.0.lock();
            if shared.0 != order || shared.1.len() < known.len() {
                *shared = (order, known.clone());
            }
        }
        // They are tested in the order in which they lie in memory.
        let mut series: Vec<_> = series.into_iter().map(|it| Some(it).filter(&wanted)).collect();
        known.iter().filter_map(|&at| series[at as usize].take()).collect()
    }
}

fn extended(mut known: &[u32], series: &[Series], order: Order) -> Vec<u32> {
    let key = |at: u32| series[at as usize].key();
    let place = |at: u32| order.place(key(at), series[at as usize].hash());
    let mut new = Vec::from_iter((known.len() as u32..series.len() as u32).map(|at| (place(at), at)));
    new.sort_unstable_by_key(|entry| entry.0);
    new.chunk_by_mut(|a, b| a.0 == b.0)
        .filter(|ties| ties.len() > 1)
        .for_each(|ties| sort_by_keys(ties, key));
    let mut all = Vec::with_capacity(series.len());
    for (_, at) in new {
        // Where many are new, each lies near the last.
        let (is_before, mut reach) = (|&old: &u32| (place(old), key(old)) < (place(at), key(at)), 1);
        while known.get(reach).is_some_and(is_before) {
            reach *= 2;
        }
        let before = known[..reach.min(known.len())].partition_point(is_before);
        all.extend(known.split_off(..before).into_iter().flatten().chain([&at]));
    }
    all.extend_from_slice(known);
    all
}

/// Sorts by seven bytes of the keys at a time, which are copied beside the positions. So comparing follows no pointer.
fn sort_by_keys<'a>(entries: &mut [(u64, u32)], key: impl Fn(u32) -> &'a [u8]) {
    const STEP: usize = 7;
    let mut unsorted = vec![(entries, 0)];
    while let Some((entries, from)) = unsorted.pop() {
        for (word, at) in entries.iter_mut() {
            // The last byte counts the others, so that a key sorts before those that it begins.
            let rest = &key(*at)[from..];
            let padded = || std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0));
            let bytes = rest.first_chunk().copied().unwrap_or_else(padded);
            *word = u64::from_be_bytes(bytes) & !0xff | rest.len().min(STEP + 1) as u64;
        }
        entries.sort_unstable_by_key(|entry| entry.0);
        let ties = entries.chunk_by_mut(|a, b| a.0 == b.0).filter(|ties| ties.len() > 1);
        unsorted.extend(ties.map(|ties| (ties, from + STEP)));
    }
}
