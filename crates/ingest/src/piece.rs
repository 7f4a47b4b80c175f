//! Rows that remember which lines they came from, so that only the unsaved ones are ever resolved again.

use std::mem::take;

use windlass_batch::{Row, Rows};

/// Some of a request's rows, in the order of their lines.
pub(crate) struct Piece {
    pub rows: Rows,
    /// Each row's place among all the rows of the request.
    pub places: Vec<u32>,
}

impl Piece {
    /// Rows whose places begin at `first`.
    pub fn new(rows: Rows, first: usize) -> Self {
        Self { places: (first as u32..).take(rows.len()).collect(), rows }
    }

    /// Divides the rows by a key, keeping their order. If all have the same, nothing is copied.
    pub fn divide<K: Ord + Copy>(self, mut key: impl FnMut(Row<'_>) -> K) -> Vec<(K, Self)> {
        // The keys in order, each with the number of its part; and each part's bytes and places.
        let (mut keys, mut parts) = (Vec::<(K, u32)>::new(), Vec::<(usize, Vec<u32>)>::new());
        let mut numbers = Vec::with_capacity(self.rows.len());
        for (row, &place) in self.rows.iter().zip(&self.places) {
            let key = key(row);
            let at = keys.partition_point(|known| known.0 < key);
            if keys.get(at).is_none_or(|known| known.0 != key) {
                keys.insert(at, (key, parts.len() as u32));
                parts.push(Default::default());
            }
            let (bytes, places) = &mut parts[keys[at].1 as usize];
            *bytes += row.size();
            places.push(place);
            numbers.push(keys[at].1);
        }
        if let [(only, _)] = keys[..] {
            return vec![(only, self)];
        }
        let mut rows = self.rows.deal(&numbers, parts.iter().map(|part| part.0));
        let mut take = |part: usize| Self { rows: take(&mut rows[part]), places: take(&mut parts[part].1) };
        keys.into_iter().map(|(key, part)| (key, take(part as usize))).collect()
    }
}
