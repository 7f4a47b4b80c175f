//! Where a series is cut into chunks.
//!
//! A few month-old rows in front of a minute of fresh ones would make one chunk span the month. No
//! scan could skip it, and it would overlap every other chunk of its series. So a dense stretch of
//! rows gets chunks of its own, and the scattered rows between such stretches share theirs.

use std::ops::Range;

/// A pause this many times the usual interval may end a stretch.
const PAUSE_FACTOR: u64 = 64;
/// The rows that make a stretch worth a chunk's overhead of some ten bytes a column.
const DENSE_ROWS: usize = 32;
const SAMPLES: usize = 9;

/// Calls `visit` with the rows of each chunk, at most `max_rows` of them. `times` rise strictly.
pub fn for_each_chunk(times: &[i64], max_rows: usize, mut visit: impl FnMut(Range<usize>)) {
    let mut evenly = |rows: Range<usize>| {
        let parts = rows.len().div_ceil(max_rows);
        let bound = |part: usize| rows.start + rows.len() * part / parts;
        (0..parts).for_each(|part| visit(bound(part)..bound(part + 1)));
    };
    if times.len() < 2 {
        return evenly(0..times.len());
    }
    let gap = |row: usize| times[row].abs_diff(times[row - 1]);
    let mut gaps: [u64; SAMPLES] =
        std::array::from_fn(|index| gap(1 + index * (times.len() - 2) / (SAMPLES - 1)));
    gaps.sort_unstable();
    let pause = gaps[SAMPLES / 2].saturating_mul(PAUSE_FACTOR);

    let (mut scattered, mut start) = (0, 0);
    for end in (1..times.len()).filter(|&row| gap(row) > pause).chain([times.len()]) {
        // The newest rows of a small flush are few, but they are the ones that scans want.
        let newest = end == times.len() && end < 2 * DENSE_ROWS;
        if end - start >= DENSE_ROWS || newest {
            evenly(scattered..start);
            evenly(start..end);
            scattered = end;
        }
        start = end;
    }
    evenly(scattered..times.len());
}
