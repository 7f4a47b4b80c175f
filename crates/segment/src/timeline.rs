//! Lining up the pieces of one series.
//!
//! A series lies in *pieces*: chunks of segments and blocks of memtables. Mostly they follow one
//! another in time, and are simply joined. Where they overlap, a row of one may be a row of another,
//! so their times are merged and each piece's rows are mapped to the merged ones.

use std::ops::Range;

use windlass_base::DecodeError;
use windlass_scan::TimeRange;

use crate::cells::{Cells, DROPPED};

/// The weight (see [`Piece::weight`]) that is decoded at once. It keeps a column in the CPU's cache.
pub const STRETCH_WEIGHT: usize = 4096;

/// Some rows of a series, from wherever `place` says.
#[derive(Clone, Copy, Debug)]
pub struct Piece<P> {
    /// Of the rows at `place`, only those in this range belong to the piece.
    pub time: TimeRange,
    /// Its rows, or more if they hold long strings.
    pub weight: u32,
    /// Pieces sort by this in write order.
    pub place: P,
}

/// Sorts `pieces` by time, and calls `visit` with each and whether it overlaps no other.
pub fn for_each_by_time<P: Copy, E>(
    pieces: &mut [Piece<P>],
    mut visit: impl FnMut(Piece<P>, bool) -> Result<(), E>,
) -> Result<(), E> {
    pieces.sort_unstable_by_key(|piece| piece.time.min);
    let mut reached = None;
    for (index, &piece) in pieces.iter().enumerate() {
        let clear_after = pieces.get(index + 1).is_none_or(|next| next.time.min > piece.time.max);
        visit(piece, reached < Some(piece.time.min) && clear_after)?;
        reached = reached.max(Some(piece.time.max));
    }
    Ok(())
}

/// Cuts the time of `pieces`, which are sorted by time, into stretches of bounded weight. Calls
/// `visit` with each and the pieces that reach into it, with overlapping ones in write order. Leaves `pieces` empty.
pub fn for_each_stretch<P: Copy + Ord, E>(
    pieces: &mut Vec<Piece<P>>,
    mut visit: impl FnMut(TimeRange, &[Piece<P>]) -> Result<(), E>,
) -> Result<(), E> {
    // `pieces[..active]` are those of the stretch being gathered.
    let (mut start, mut active, mut weight) = (i64::MIN, 0, 0);
    // A piece is decoded once for each stretch that it reaches into, so a stretch must add as much as it carries over.
    let (mut latest_start, mut carried) = (i64::MIN, 0);
    for index in 0..pieces.len() {
        let piece = pieces[index];
        if weight >= STRETCH_WEIGHT.max(carried) && piece.time.min > latest_start {
            sort_overlaps(&mut pieces[..active]);
            visit(TimeRange { min: start, max: piece.time.min - 1 }, &pieces[..active])?;
            (start, weight) = (piece.time.min, 0);
            for held in 0..std::mem::take(&mut active) {
                pieces[active] = pieces[held];
                active += usize::from(pieces[held].time.max >= start);
            }
            carried = pieces[..active].iter().map(|piece| piece.weight as usize).sum();
        }
        (pieces[active], latest_start) = (piece, piece.time.min);
        active += 1;
        weight += piece.weight as usize;
    }
    if active > 0 {
        sort_overlaps(&mut pieces[..active]);
        visit(TimeRange { min: start, max: i64::MAX }, &pieces[..active])?;
    }
    pieces.clear();
    Ok(())
}

/// Sorts by time, except that pieces which overlap go in write order.
fn sort_overlaps<P: Copy + Ord>(pieces: &mut [Piece<P>]) {
    pieces.sort_unstable_by_key(|piece| piece.time.min);
    let (mut start, mut reached) = (0, i64::MIN);
    for index in 0..pieces.len() {
        reached = reached.max(pieces[index].time.max);
        if pieces.get(index + 1).is_none_or(|next| next.time.min > reached) {
            pieces[start..=index].sort_unstable_by_key(|piece| piece.place);
            start = index + 1;
        }
    }
}

/// The merged times of some pieces, and where each piece's rows fall among them.
#[derive(Default)]
pub struct Timeline {
    /// Strictly rising.
    pub times: Vec<i64>,
    pieces: Vec<Placement>,
    /// False once a time was added that does not come after all before it.
    rising: bool,
    /// The pieces' times in the order of adding, and the merged row of each. Empty if `rising`.
    joined: Vec<i64>,
    merged_rows: Vec<u32>,
    /// How many times were left by the merge.
    distinct: usize,
}

struct Placement {
    /// The piece's rows that are in the stretch.
    inside: Range<u32>,
    /// Where those start: in `times`, or in `merged_rows` if they are scattered.
    start: u32,
    scattered: bool,
}

impl Timeline {
    pub fn clear(&mut self) {
        self.times.clear();
        self.pieces.clear();
        self.rising = true;
    }

    /// Adds a piece. `append` appends its times, which rise strictly.
    #[inline]
    pub fn add(
        &mut self,
        stretch: TimeRange,
        append: impl FnOnce(&mut Vec<i64>) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        let start = self.times.len();
        append(&mut self.times)?;
        let times = &self.times[start..];
        let mut inside = 0..times.len();
        if times.first().is_some_and(|&first| first < stretch.min) {
            inside.start = times.partition_point(|&time| time < stretch.min);
        }
        if times.last().is_some_and(|&last| last > stretch.max) {
            inside.end = times.partition_point(|&time| time <= stretch.max).max(inside.start);
        }
        self.times.truncate(start + inside.end);
        if inside.start > 0 {
            self.times.drain(start..start + inside.start);
        }
        self.rising &= self.times[start.saturating_sub(1)..].iter().take(2).is_sorted_by(|a, b| a < b);
        self.pieces.push(Placement {
            inside: inside.start as u32..inside.end as u32,
            start: start as u32,
            scattered: false,
        });
        Ok(())
    }

    /// Merges the times, once every piece has been added.
    #[inline]
    pub fn merge(&mut self) {
        if self.rising {
            return;
        }
        self.joined.clone_from(&self.times);
        self.times.sort();
        self.times.dedup();
        self.distinct = self.times.len();
        self.merged_rows.clear();
        let mut row = 0;
        for &time in &self.joined {
            if self.times.get(row) != Some(&time) {
                row = self.times.partition_point(|&merged| merged < time);
            }
            self.merged_rows.push(row as u32);
            row += 1;
        }
        for piece in &mut self.pieces {
            let rows = &self.merged_rows[piece.start as usize..][..piece.inside.len()];
            piece.scattered = !rows.is_sorted_by(|a, b| a + 1 == *b);
            if let Some(&first) = rows.first().filter(|_| !piece.scattered) {
                piece.start = first;
            }
        }
    }

    /// Removes the times for which `keep` is false. Gives `new_rows` each former row's new one, or [`DROPPED`].
    pub fn retain(&mut self, keep: &[bool], new_rows: &mut Vec<u32>) {
        new_rows.resize(keep.len(), 0);
        // Without branches, since what a filter keeps is hard to guess.
        let (mut kept, times) = (0, &mut self.times[..keep.len()]);
        for (row, (&keep, new_row)) in keep.iter().zip(new_rows).enumerate() {
            times[kept] = times[row];
            *new_row = std::hint::select_unpredictable(keep, kept as u32, DROPPED);
            kept += usize::from(keep);
        }
        self.times.truncate(kept);
    }

    /// The rows of a piece that are in the stretch.
    #[inline]
    pub fn inside(&self, piece: usize) -> Range<u32> {
        self.pieces[piece].inside.clone()
    }

    /// Whether cells that were placed piece by piece may need [`Cells::settle`].
    pub fn is_interleaved(&self) -> bool {
        !self.rising
    }

    /// Turns the rows of `cells` from position `from` on, which are among a piece's
    /// [`Self::inside`], into merged rows.
    #[inline]
    pub fn place(&self, piece: usize, cells: &mut Cells, from: usize) {
        let Placement { ref inside, start, scattered } = self.pieces[piece];
        let shift = start.wrapping_sub(inside.start);
        if scattered {
            let merged = &self.merged_rows[start as usize..];
            cells.rows[from..].iter_mut().for_each(|row| *row = merged[(*row - inside.start) as usize]);
        } else if shift != 0 {
            cells.rows[from..].iter_mut().for_each(|row| *row = row.wrapping_add(shift));
        }
        // No stretch can part pieces that cover the same times, and a client may send those for ever.
        if !self.rising {
            if cells.rows.len() > 2 * self.distinct + STRETCH_WEIGHT {
                cells.settle();
            }
            cells.shed_text();
        }
    }
}

#[cfg(test)]
mod tests {
    use windlass_base::ColumnKind;

    use super::*;

    #[test]
    fn pieces_that_all_overlap_are_not_decoded_once_for_each_other() {
        let piece = |place| Piece { time: TimeRange { min: place, max: 1 << 40 }, weight: 1000, place };
        let (mut pieces, mut decoded) = ((0..1000).map(piece).collect::<Vec<_>>(), 0);
        for_each_stretch(&mut pieces, |_, pieces| {
            decoded += pieces.len();
            Ok::<_, ()>(())
        })
        .unwrap();
        assert!(decoded <= 3000, "{decoded}");
    }

    #[test]
    fn rows_that_are_written_again_and_again_do_not_pile_up() {
        const COPIES: usize = 1000;
        let (mut timeline, mut cells) = (Timeline::default(), Cells::new(ColumnKind::Integer));
        let append = |times: &mut Vec<i64>| {
            times.extend(0..100);
            Ok(())
        };
        timeline.clear();
        (0..COPIES).for_each(|_| timeline.add(TimeRange::ALL, append).unwrap());
        timeline.merge();
        for copy in 0..COPIES {
            let from = cells.rows.len();
            cells.rows.extend(0..100);
            cells.words.resize(from + 100, copy as u64);
            timeline.place(copy, &mut cells, from);
            assert!(cells.rows.len() < 2 * STRETCH_WEIGHT);
        }
        cells.settle();
        assert_eq!(cells.words, [COPIES as u64 - 1; 100]);
    }
}
