//! Lining up the pieces of one series.
//!
//! A series lies in *pieces*: chunks of segments and rows of memtables. Mostly they follow one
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
/// `visit` with each and the pieces that reach into it, in write order. Leaves `pieces` empty.
pub fn for_each_stretch<P: Copy + Ord, E>(
    pieces: &mut Vec<Piece<P>>,
    mut visit: impl FnMut(TimeRange, &[Piece<P>]) -> Result<(), E>,
) -> Result<(), E> {
    // `pieces[..active]` are those of the stretch being gathered.
    let (mut start, mut active, mut weight) = (i64::MIN, 0, 0);
    let mut latest_start = i64::MIN;
    for index in 0..pieces.len() {
        let piece = pieces[index];
        if weight >= STRETCH_WEIGHT && piece.time.min > latest_start {
            pieces[..active].sort_unstable_by_key(|piece| piece.place);
            visit(TimeRange { min: start, max: piece.time.min - 1 }, &pieces[..active])?;
            (start, weight) = (piece.time.min, 0);
            for held in 0..std::mem::take(&mut active) {
                pieces[active] = pieces[held];
                active += usize::from(pieces[held].time.max >= start);
            }
        }
        (pieces[active], latest_start) = (piece, piece.time.min);
        active += 1;
        weight += piece.weight as usize;
    }
    if active > 0 {
        pieces[..active].sort_unstable_by_key(|piece| piece.place);
        visit(TimeRange { min: start, max: i64::MAX }, &pieces[..active])?;
    }
    pieces.clear();
    Ok(())
}

/// The merged times of some pieces, and where each piece's rows fall among them.
#[derive(Default)]
pub struct Timeline {
    /// Strictly rising.
    pub times: Vec<i64>,
    /// For each piece, its rows that are in the stretch.
    inside: Vec<Range<u32>>,
    /// For each piece, where those start: in `times`, or in `merged_rows` if there are any.
    starts: Vec<u32>,
    merged_rows: Vec<u32>,
    joined: Vec<i64>,
}

impl Timeline {
    pub fn clear(&mut self) {
        self.times.clear();
        self.inside.clear();
        self.starts.clear();
        self.merged_rows.clear();
    }

    /// Adds the next piece in write order. `append` appends its times, which are sorted.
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
        self.times.drain(start..start + inside.start);
        self.inside.push(inside.start as u32..inside.end as u32);
        self.starts.push(start as u32);
        Ok(())
    }

    /// Merges the times, once every piece has been added.
    pub fn merge(&mut self) {
        if self.times.is_sorted_by(|a, b| a < b) {
            return;
        }
        self.joined.clone_from(&self.times);
        self.times.sort();
        self.times.dedup();
        let mut row = 0;
        for &time in &self.joined {
            if self.times.get(row) != Some(&time) {
                row = self.times.partition_point(|&merged| merged < time);
            }
            self.merged_rows.push(row as u32);
            row += 1;
        }
    }

    /// The rows of a piece that are in the stretch.
    pub fn inside(&self, piece: usize) -> Range<u32> {
        self.inside[piece].clone()
    }

    /// Whether cells that were placed piece by piece may need [`Cells::settle`].
    pub fn is_interleaved(&self) -> bool {
        !self.merged_rows.is_empty()
    }

    /// Turns the rows of `cells` from position `from` on, which are a piece's, into merged rows.
    #[inline]
    pub fn place(&self, piece: usize, cells: &mut Cells, from: usize) {
        let (inside, start) = (&self.inside[piece], self.starts[piece]);
        if self.is_interleaved() {
            let merged = &self.merged_rows[start as usize..][..inside.len()];
            return cells.renumber(from, |row| {
                merged.get(row.wrapping_sub(inside.start) as usize).map_or(DROPPED, |&r| r)
            });
        }
        if cells.rows.last().is_some_and(|&last| last >= inside.end) {
            let end = from + cells.rows[from..].partition_point(|&row| row < inside.end);
            cells.rows.truncate(end);
            cells.words.truncate(end);
        }
        if inside.start > 0 {
            let before = from..from + cells.rows[from..].partition_point(|&row| row < inside.start);
            cells.rows.drain(before.clone());
            cells.words.drain(before);
        }
        let shift = start.wrapping_sub(inside.start);
        cells.rows[from..].iter_mut().for_each(|row| *row = row.wrapping_add(shift));
    }
}
