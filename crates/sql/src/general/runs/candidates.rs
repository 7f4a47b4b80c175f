//! The held rows of a join by key and by span, and the search for those that a streamed row can match.
//!
//! A key's rows are in order of their starts. A search begins at the last that starts early enough and goes back. Past
//! one that ends too soon it jumps to the nearest that ends later, so a few long spans do not slow it.

use arrow::array::{Array, Int64Array, RecordBatch};
use datafusion::common::{NullEquality, Result};

use super::evaluate;
use super::keys::{ABSENT, KEY_BYTES, Keys};
use super::sides::Sides;
use super::spans::Spans;
use crate::guard::{bytes, claim};

pub(super) struct Candidates {
    keys: Keys,
    entries: Vec<Entry>,
    /// Where the entries of each key begin, and then where the last end.
    firsts: Vec<u32>,
    pub spans: Option<Spans>,
}

#[derive(Clone, Copy)]
struct Entry {
    key: u32,
    row: u32,
    start: i64,
    end: i64,
    /// The position after the nearest earlier entry with a later end.
    longer: u32,
}

/// How far the search for the rows of one streamed batch has come.
pub(super) struct Search {
    numbers: Vec<usize>,
    /// Without these, every row of the key is a candidate.
    values: Option<[Int64Array; 2]>,
    row: usize,
    /// The position after the entry to go on from, if the search stopped within that row.
    resume_at: Option<usize>,
}

impl Search {
    pub fn is_by_spans(&self) -> bool {
        self.values.is_some()
    }

    pub fn is_finished(&self) -> bool {
        self.row == self.numbers.len()
    }
}

impl Candidates {
    /// `None` if that would take more than `most` bytes, or rule out no pair.
    pub fn new(sides: &Sides, held: &[RecordBatch], most: usize) -> Result<Option<Self>> {
        let (mut keys, spans, mut entries) = (Keys::default(), Spans::of(sides), Vec::new());
        let rows: usize = held.iter().map(RecordBatch::num_rows).sum();
        if spans.is_none() && sides.held_keys.is_empty() || rows * size_of::<Entry>() > most {
            return Ok(None);
        }
        claim(rows * size_of::<Entry>())?;
        entries.reserve_exact(rows);
        let mut first_row = 0;
        for batch in held.iter().filter(|batch| batch.num_rows() > 0) {
            claim(batch.num_rows() * sides.held_keys.len() * KEY_BYTES)?;
            claim(2 * batch.columns().iter().map(|column| bytes(column)).sum::<usize>())?;
            let (columns, mut numbers) = (evaluate(&sides.held_keys, batch)?, vec![0; batch.num_rows()]);
            if !columns.is_empty() {
                keys.number::<true>(&columns, &mut numbers)?;
            }
            // DataFusion would fail on a bad value only if its key has a match.
            let Ok(ends) = spans.as_ref().map(|it| it.of_held(sides, batch)).transpose() else {
                return Ok(None);
            };
            if keys.bytes() + rows * size_of::<Entry>() > most {
                return Ok(None);
            }
            let can_match = |&row: &usize| {
                ends.iter().flatten().all(|end| end.is_valid(row))
                    && (sides.nulls == NullEquality::NullEqualsNull
                        || columns.iter().all(|it| it.is_valid(row)))
            };
            entries.extend((0..batch.num_rows()).filter(can_match).map(|row| {
                let [start, end] =
                    ends.as_ref().map_or([0, 0], |ends| ends.each_ref().map(|it| it.value(row)));
                Entry { key: numbers[row] as u32, row: (first_row + row) as u32, start, end, longer: 0 }
            }));
            first_row += batch.num_rows();
        }
        // Searches go backwards, and so give rows that start together in their own order.
        entries.sort_unstable_by_key(|entry| (entry.key, entry.start, !entry.row));
        let mut firsts = vec![0; keys.len().max(1) + 1];
        entries.iter().for_each(|entry| firsts[entry.key as usize + 1] += 1);
        (1..firsts.len()).for_each(|key| firsts[key] += firsts[key - 1]);
        for at in 0..entries.len() {
            let (Entry { key, end, .. }, mut longer) = (entries[at], at as u32);
            while longer > firsts[key as usize] && entries[longer as usize - 1].end <= end {
                longer = entries[longer as usize - 1].longer;
            }
            entries[at].longer = longer;
        }
        Ok(Some(Self { keys, entries, firsts, spans }))
    }

    /// `rows` has some.
    pub fn search(&mut self, sides: &Sides, rows: &RecordBatch) -> Result<Search> {
        let mut numbers = vec![0; rows.num_rows()];
        if !sides.streamed_keys.is_empty() {
            self.keys.number::<false>(&evaluate(&sides.streamed_keys, rows)?, &mut numbers)?;
        }
        // After a bad value the whole condition is put to each pair, which fails only if that value is in one.
        let values = self.spans.as_ref().and_then(|spans| spans.of_streamed(sides, rows).ok());
        for nulls in values.iter().flatten().filter_map(Array::nulls) {
            numbers.iter_mut().zip(nulls).filter(|(_, is_valid)| !is_valid).for_each(|(it, _)| *it = ABSENT);
        }
        Ok(Search { numbers, values, row: 0, resume_at: None })
    }

    /// The next pairs, `most` at most, as streamed rows and held ones.
    pub fn next_pairs(&self, search: &mut Search, most: usize) -> [Vec<u32>; 2] {
        let (mut streamed, mut held, mut guess) = (Vec::new(), Vec::new(), 0);
        for row in search.row..search.numbers.len() {
            let Some(&[first, last]) = self.firsts.get(search.numbers[row]..).and_then(<[_]>::first_chunk)
            else {
                continue;
            };
            let (first, own) = (first as usize, &self.entries[first as usize..last as usize]);
            let [latest_start, earliest_end] =
                search.values.as_ref().map_or([0, 0], |[one, other]| [one.value(row), other.value(row)]);
            // Rows come in order of time, so most are among the same spans as the one before.
            let is_early = |entry: &Entry| entry.start <= latest_start;
            let fits = own.split_at_checked(guess).is_some_and(|(before, after)| {
                before.last().is_none_or(is_early) && !after.first().is_some_and(is_early)
            });
            if !fits {
                guess = own.partition_point(is_early);
            }
            let mut at = search.resume_at.take().unwrap_or(first + guess);
            while at > first {
                let entry = &self.entries[at - 1];
                if entry.end < earliest_end {
                    at = entry.longer as usize;
                    continue;
                } else if held.len() == most {
                    (search.row, search.resume_at) = (row, Some(at));
                    return [streamed, held];
                }
                streamed.push(row as u32);
                held.push(entry.row);
                at -= 1;
            }
        }
        search.row = search.numbers.len();
        [streamed, held]
    }
}
