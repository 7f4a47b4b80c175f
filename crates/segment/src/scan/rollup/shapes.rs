//! Which fields the rows of a bucket had.
//!
//! A row whose fields have all been dropped no longer exists. So that a rollup's counts of rows can follow any drop,
//! and its undoing, a bucket keeps its rows' *shapes*: each set of fields, with the number and the times of its rows.
//!
//! ```text
//! shapes   list of runs of field IDs (gap, length) | count of shapes | if several: unit of time | each shape
//! shape    rows | first time | if rows > 1: last time less the first | list of (words skipped, word)
//! ```
//!
//! A word has a bit for each of sixty of the listed fields. Times count units from the first row. A lone shape has
//! nothing after the count, so the text of a regular series never changes.

use windlass_base::{ColumnId, HashMap};
use windlass_scan::TimeRange;
use windlass_scan::letters::{put_number, take_number};
use xxhash_rust::xxh3::xxh3_64;

const FIELDS_PER_WORD: usize = 60;

/// Some rows of one series.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Presence {
    pub rows: u64,
    pub time: TimeRange,
}

impl Presence {
    fn with(self, other: Self) -> Self {
        Self { rows: self.rows.saturating_add(other.rows), time: self.time.union(other.time) }
    }
}

/// The shapes of the bucket being rolled up.
#[derive(Default)]
pub struct Shapes {
    /// In order of their first rows. The fields rise.
    found: Vec<(Presence, Vec<ColumnId>)>,
    /// By the sum of the fields' hashes.
    positions: HashMap<u64, usize>,
}

impl Shapes {
    /// Adds rows at `times`. `fields` gives each field in order, with the rows that have it, counted from `first_row`.
    pub fn add<'a>(
        &mut self,
        times: &[i64],
        first_row: usize,
        fields: impl Iterator<Item = (ColumnId, &'a [u32])> + Clone,
    ) {
        let (mut common, mut own) = (0u64, vec![0u64; times.len()]);
        for (field, rows) in fields.clone() {
            let hash = xxh3_64(&field.0.to_le_bytes());
            if rows.len() == times.len() {
                common = common.wrapping_add(hash);
                continue;
            }
            for &row in rows {
                own[row as usize - first_row] = own[row as usize - first_row].wrapping_add(hash);
            }
        }
        // The rows that are the first of their shape.
        let (mut founders, mut row) = (Vec::new(), 0);
        for alike in own.chunk_by(u64::eq) {
            let position = *self.positions.entry(common.wrapping_add(alike[0])).or_insert_with(|| {
                founders.push(((first_row + row) as u32, self.found.len()));
                self.found.push(Default::default());
                self.found.len() - 1
            });
            let time = TimeRange { min: times[row], max: times[row + alike.len() - 1] };
            self.found[position].0 = self.found[position].0.with(Presence { rows: alike.len() as u64, time });
            row += alike.len();
        }
        for (field, rows) in fields {
            for_each_in_both(&founders, rows, |position| self.found[position].1.push(field));
        }
    }

    /// All the rows, and their shapes as text. It is then ready for the next bucket.
    pub fn finish(&mut self) -> (Presence, String) {
        let (found, mut text) = (std::mem::take(&mut self.found), String::new());
        self.positions.clear();
        let all = found.iter().fold(Presence::default(), |all, shape| all.with(shape.0));
        let mut fields: Vec<_> = found.iter().flat_map(|shape| &shape.1).map(|id| u64::from(id.0)).collect();
        fields.sort_unstable();
        fields.dedup();
        let (runs, mut end) = (|| fields.chunk_by(|a, b| a + 1 == *b), 0);
        put_number(&mut text, runs().count() as u64);
        for run in runs() {
            [run[0] - end, run.len() as u64].into_iter().for_each(|number| put_number(&mut text, number));
            end = run[0] + run.len() as u64;
        }
        put_number(&mut text, found.len() as u64);
        if found.len() > 1 {
            let ends = found.iter().flat_map(|shape| [shape.0.time.min, shape.0.time.max]);
            let unit = ends.map(|time| time.abs_diff(all.time.min)).fold(0, common_divisor).max(1);
            put_number(&mut text, unit);
            for (Presence { rows, time }, own) in &found {
                let numbers =
                    [*rows, time.min.abs_diff(all.time.min) / unit, time.max.abs_diff(time.min) / unit];
                numbers[..2 + usize::from(*rows > 1)]
                    .iter()
                    .for_each(|&number| put_number(&mut text, number));
                let positions = own.iter().map(|id| fields.partition_point(|&other| other < id.0.into()));
                put_words(&mut text, &positions.collect::<Vec<_>>());
            }
        }
        (all, text)
    }
}

/// Calls `visit` with the second half of each pair whose first half is among `rows`. Both lists rise.
fn for_each_in_both(pairs: &[(u32, usize)], rows: &[u32], mut visit: impl FnMut(usize)) {
    if pairs.len() * 8 < rows.len() {
        return pairs
            .iter()
            .filter(|pair| rows.binary_search(&pair.0).is_ok())
            .for_each(|pair| visit(pair.1));
    }
    let found = rows.iter().filter_map(|row| pairs.binary_search_by_key(row, |pair| pair.0).ok());
    found.for_each(|at| visit(pairs[at].1));
}

fn common_divisor(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { common_divisor(b, a % b) }
}

fn put_words(text: &mut String, positions: &[usize]) {
    let (words, mut next) = (|| positions.chunk_by(|a, b| a / FIELDS_PER_WORD == b / FIELDS_PER_WORD), 0);
    put_number(text, words().count() as u64);
    for word in words() {
        put_number(text, (word[0] / FIELDS_PER_WORD - next) as u64);
        put_number(text, word.iter().fold(0, |bits, position| bits | 1 << (position % FIELDS_PER_WORD)));
        next = word[0] / FIELDS_PER_WORD + 1;
    }
}

/// Those of `all` the rows of a bucket that have a field which is not dropped. `None` if the text is malformed.
pub fn surviving(text: &str, all: Presence, is_dropped: impl Fn(ColumnId) -> bool) -> Option<Presence> {
    let mut text = text.as_bytes();
    let mut number = || take_number(&mut text);
    // The positions of the dropped fields, of which there are no more than the catalog has.
    let (mut dropped, mut listed, mut end) = (Vec::new(), 0u64, 0u32);
    for _ in 0..number()? {
        let start = end.checked_add(number()?.try_into().ok()?)?;
        end = start.checked_add(number()?.try_into().ok().filter(|&length| length < 1 << 24)?)?;
        dropped.extend((start..end).zip(listed..).filter(|it| is_dropped(ColumnId(it.0))).map(|it| it.1));
        listed += u64::from(end - start);
    }
    let shapes = number()?;
    if dropped.is_empty() || shapes == 1 {
        return Some(if (dropped.len() as u64) < listed { all } else { Presence::default() });
    }
    let (unit, mut left) = (number()?, Presence::default());
    for _ in 0..shapes {
        let (rows, first) = (number()?, number()?);
        let min = all.time.min.checked_add_unsigned(first.checked_mul(unit)?)?;
        let max = if rows > 1 { min.checked_add_unsigned(number()?.checked_mul(unit)?)? } else { min };
        let (mut survives, mut position) = (false, 0u64);
        for _ in 0..number()? {
            position = position.checked_add(number()?.checked_mul(FIELDS_PER_WORD as u64)?)?;
            let (word, next) = (number()?, position.checked_add(FIELDS_PER_WORD as u64)?);
            let mut fields = (position..next).zip(0..).filter(|it| word >> it.1 & 1 != 0);
            survives = survives || fields.any(|field| dropped.binary_search(&field.0).is_err());
            position = next;
        }
        if survives {
            left = left.with(Presence { rows, time: TimeRange { min, max } });
        }
    }
    Some(left)
}
