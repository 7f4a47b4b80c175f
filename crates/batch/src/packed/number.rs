//! Numbering the series of a batch in the order in which they first appear.
//!
//! Unlike a sort by hash, that keeps a sender's order: neighbours' keys are alike, and an owner finds each series next
//! to the one before.

use windlass_base::cpu::prefetch_item;

use super::fingerprint;
use super::write::FrameWriter;
use crate::{Row, Rows};

/// A series that finds so many places taken takes the last, and the one that had it is spelt again if it returns. So
/// no choice of keys makes a lookup slow.
const MAX_PROBES: usize = 8;
const PREFETCH_ROWS: usize = 16;

#[derive(Clone, Copy)]
struct Entry {
    offset: u32,
    mark: u32,
    /// The series' next row, or 0.
    next: u32,
    is_first: bool,
}

/// Writes the rows series by series, and returns their fingerprints.
#[inline(always)]
pub(super) fn write_numbered<'a>(rows: &'a Rows, frames: &mut FrameWriter) -> Vec<u64> {
    let (bytes, (entries, fingerprints)) = (&rows.as_bytes()[..], link(rows));
    let mut before = None::<Row<'a>>;
    for mut entry in entries.iter().filter(|entry| entry.is_first) {
        loop {
            let row = Row::at(bytes, entry.offset as usize);
            frames.push_numbered(row, before, entry.is_first);
            before = Some(row);
            if entry.next == 0 {
                break;
            }
            entry = &entries[entry.next as usize];
        }
    }
    fingerprints
}

/// Links each row to the next of its series.
#[inline(always)]
fn link(rows: &Rows) -> (Vec<Entry>, Vec<u64>) {
    let bytes = &rows.as_bytes()[..];
    assert!(u32::try_from(bytes.len()).is_ok(), "a batch is under 4 GiB");
    // For each series, the number of its last row so far, from 1.
    let mut lasts = vec![0u32; (4 * rows.len()).next_power_of_two()];
    let (mut entries, mut fingerprints) =
        (Vec::<Entry>::with_capacity(rows.len()), Vec::with_capacity(rows.len()));
    for (offset, row) in rows.with_offsets() {
        let hash = row.hash();
        fingerprints.push(fingerprint(row.table(), hash, row.time()));
        let mark = fingerprint(row.table(), hash, 0) as u32;
        entries.push(Entry { offset: offset as u32, mark, next: 0, is_first: true });
    }
    let mask = lasts.len() - 1;
    for number in 0..entries.len() {
        entries
            .get(number + PREFETCH_ROWS)
            .inspect(|later| prefetch_item(&lasts, later.mark as usize & mask));
        let (Entry { offset, mark, .. }, mut place) = (entries[number], 0);
        for probe in 0..MAX_PROBES {
            place = (mark as usize + probe) & mask;
            let Some(last) = entries.get_mut((lasts[place] as usize).wrapping_sub(1)) else { break };
            if last.mark == mark
                && Row::at(bytes, last.offset as usize).has_series_of(Row::at(bytes, offset as usize))
            {
                last.next = number as u32;
                entries[number].is_first = false;
                break;
            }
        }
        lasts[place] = number as u32 + 1;
    }
    (entries, fingerprints)
}
