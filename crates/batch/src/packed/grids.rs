//! Lists of words in which rows of one width follow one another, so that each column takes only the bits that it needs.
//!
//! ```text
//! list    loose words | grids | for each grid: loose words before it, width, rows | columns | bases | bits | words
//! column  a quarter of its shift (3 bits) and its bits less 1; or `CONSTANT`; or `LOOSE`
//! bases   words, one for each column
//! bits    column after column, each word less its base and shifted down, lowest bit first
//! ```
//!
//! What is in no grid is *loose*, and is written as [words](super::words). So is each column that is smaller that way,
//! as one with an outlier. The shift drops what all of a column have in common, such as the type of a cell.

use windlass_base::{DecodeError, Reader, TableId, Writer};

use super::CUT_SHORT;
use super::words::{self, Coding, SmallWords, Word};

/// No column is shifted by 28 and has this many bits.
const CONSTANT: u8 = 0xfe;
const LOOSE: u8 = 0xff;
/// About what a grid takes besides its columns.
const GRID_BITS: u32 = 32;
/// A smaller stretch would gain too little to be worth measuring.
const MIN_ROWS: usize = 3;
const MIN_WORDS: usize = 32;
/// A narrower grid is measured so many rows at a time, which fills the vectors.
const LANES: usize = 16;
/// A constant takes no room, so only this bounds what reading a list allocates.
const MAX_GRID_WORDS: usize = 1 << 18;
const MISSHAPEN: DecodeError = DecodeError("a grid of cells is misshapen");

/// Consecutive rows of a list that have one table and one width.
#[derive(Clone, Copy)]
pub(super) struct Stretch {
    pub table: TableId,
    pub width: usize,
    pub rows: usize,
}

/// Scratch space.
#[derive(Default)]
pub(super) struct GridWriter {
    spread: Spread,
    shapes: Vec<[usize; 3]>,
    columns: Vec<u8>,
    bases: Vec<Word>,
    bits: Vec<u8>,
    loose: Vec<Word>,
}

/// For each column of a grid, how its words lie about the first.
#[derive(Default)]
struct Spread {
    first: Vec<u32>,
    least: Vec<i32>,
    most: Vec<i32>,
    /// The bits that are set in any distance from it.
    differ: Vec<u32>,
    /// Without control bytes.
    loose_bytes: Vec<u32>,
}

impl Spread {
    #[inline(always)]
    fn measure<C: Coding>(&mut self, grid: &[Word], width: usize) {
        let lanes = if width < LANES && grid.len() > 2 * LANES * width { width * LANES } else { width };
        self.first.clear();
        (0..lanes / width)
            .for_each(|_| self.first.extend(grid[..width].iter().map(|&it| u32::from_le_bytes(it))));
        let first = &self.first[..lanes];
        let [least, most] = [&mut self.least, &mut self.most].map(|list| zeros(list, lanes));
        let [differ, loose_bytes] = [&mut self.differ, &mut self.loose_bytes].map(|list| zeros(list, lanes));
        for row in grid.chunks(lanes) {
            widen::<C>(row, first, least, most, differ, loose_bytes);
        }
        for (lane, column) in (width..lanes).zip((0..width).cycle()) {
            (least[column], most[column]) = (least[column].min(least[lane]), most[column].max(most[lane]));
            differ[column] |= differ[lane];
            loose_bytes[column] += loose_bytes[lane];
        }
    }

    /// Fills in the cheapest way to write each column, and returns whether that is cheaper than leaving all loose.
    #[inline(always)]
    fn plan(&self, rows: u32, columns: &mut [u8], bases: &mut [Word]) -> bool {
        let width = columns.len();
        let (first, least, most) = (&self.first[..width], &self.least[..width], &self.most[..width]);
        let (differ, loose_bytes, bases) =
            (&self.differ[..width], &self.loose_bytes[..width], &mut bases[..width]);
        let (mut all_planned, mut all_loose) = (GRID_BITS, 0);
        for at in 0..width {
            // A constant counts as shifted all the way.
            let shift = bit_length(differ[at] & differ[at].wrapping_neg()).wrapping_sub(1) & 28;
            let [low, high] = [least[at], most[at]].map(|distance| first[at].wrapping_add_signed(distance));
            let from = |base: u32| {
                let bits = bit_length(high.wrapping_sub(base) >> shift);
                (bits * rows + 8 * words::size::<SmallWords>(base), bits, base)
            };
            // A base that has only the common bits is shorter.
            let (tight, short) = (from(low), from(low & !(u32::MAX << shift)));
            let (size, bits, base) = if (short.0 < tight.0) & (low < high) { short } else { tight };
            let loose = 8 * loose_bytes[at] + 2 * rows;
            let column = if bits == 0 { CONSTANT } else { (shift << 3 | (bits - 1)) as u8 };
            columns[at] = if loose < size { LOOSE } else { column };
            bases[at] = (if loose < size { 0 } else { base }).to_le_bytes();
            (all_planned, all_loose) = (all_planned + 10 + size.min(loose), all_loose + loose);
        }
        all_planned < all_loose
    }
}

#[inline(always)]
fn zeros<T: Copy + Default>(list: &mut Vec<T>, length: usize) -> &mut [T] {
    list.clear();
    list.resize(length, T::default());
    list
}

#[inline(always)]
fn widen<C: Coding>(
    row: &[Word],
    first: &[u32],
    least: &mut [i32],
    most: &mut [i32],
    differ: &mut [u32],
    loose_bytes: &mut [u32],
) {
    let all = row.iter().zip(first).zip(least.iter_mut().zip(most)).zip(differ.iter_mut().zip(loose_bytes));
    for (((&word, &first), (least, most)), (differ, loose_bytes)) in all {
        let word = u32::from_le_bytes(word);
        let distance = word.wrapping_sub(first);
        (*least, *most) = ((*least).min(distance as i32), (*most).max(distance as i32));
        (*differ, *loose_bytes) = (*differ | distance, *loose_bytes + words::size::<C>(word));
    }
}

#[inline(always)]
fn bit_length(word: u32) -> u32 {
    u32::BITS - word.leading_zeros()
}

/// The shift and the bits of a column. One that is loose has none.
#[inline(always)]
fn shift_and_bits(column: u8) -> (u32, u32) {
    (u32::from(column) >> 3 & 28, if column >= CONSTANT { 0 } else { u32::from(column & 31) + 1 })
}

impl GridWriter {
    /// Appends a `list` that consists of `stretches`.
    #[inline(always)]
    pub fn put<C: Coding>(&mut self, list: &[Word], stretches: &[Stretch], out: &mut Vec<u8>) {
        let (mut at, mut loose_from, mut room, mut bit) = (0, 0, MAX_GRID_WORDS, 0);
        for &Stretch { width, rows, .. } in stretches {
            let (start, grid) = (at, &list[at..at + width * rows]);
            at += grid.len();
            if rows >= MIN_ROWS && (MIN_WORDS..=room).contains(&grid.len()) && self.plan::<C>(grid, width) {
                self.shapes.push([start - loose_from, width, rows]);
                self.loose.extend_from_slice(&list[loose_from..start]);
                (loose_from, room, bit) = (at, room - grid.len(), self.put_bits(grid, width, bit));
            }
        }
        self.loose.extend_from_slice(&list[loose_from..]);
        out.put_count(self.loose.len());
        out.put_list(self.shapes.drain(..), |out, shape| shape.into_iter().for_each(|it| out.put_count(it)));
        out.append(&mut self.columns);
        words::put_list::<SmallWords>(&mut self.bases, out);
        out.put_raw(&self.bits[..bit.div_ceil(8)]);
        words::put_list::<C>(&mut self.loose, out);
    }

    /// Adds the columns and bases of a grid, if it is worth being one.
    #[inline(always)]
    fn plan<C: Coding>(&mut self, grid: &[Word], width: usize) -> bool {
        let start = self.columns.len();
        self.columns.resize(start + width, 0);
        self.bases.resize(start + width, [0; 4]);
        self.spread.measure::<C>(grid, width);
        let rows = (grid.len() / width) as u32;
        let pays = self.spread.plan(rows, &mut self.columns[start..], &mut self.bases[start..]);
        if !pays {
            self.columns.truncate(start);
            self.bases.truncate(start);
        }
        pays
    }

    /// Writes the grid that was planned last from a `bit` on, and returns its end.
    #[inline(always)]
    fn put_bits(&mut self, grid: &[Word], width: usize, bit: usize) -> usize {
        let (start, mut at, mut filled) = (self.columns.len() - width, bit / 8, bit as u32 % 8);
        self.bits.resize(self.bits.len().max(at + size_of_val(grid) + 2 * size_of::<u64>()), 0);
        let out = &mut self.bits[..];
        let mut open = u64::from(out[at]) & !(u64::MAX << filled);
        for (first, (&column, &base)) in self.columns[start..].iter().zip(&self.bases[start..]).enumerate() {
            let ((shift, bits), base, mut place) = (shift_and_bits(column), u32::from_le_bytes(base), first);
            if column == LOOSE {
                self.loose.extend(grid[first..].iter().step_by(width));
            }
            while let (Some(&word), 1..) = (grid.get(place), bits) {
                open |= u64::from(u32::from_le_bytes(word).wrapping_sub(base) >> shift) << filled;
                out[at..at + 8].copy_from_slice(&open.to_le_bytes());
                filled += bits;
                (at, open, filled) = (at + filled as usize / 8, open >> (filled & 56), filled % 8);
                place += width;
            }
        }
        8 * at + filled as usize
    }
}

/// Scratch space.
#[derive(Default)]
pub(super) struct GridReader {
    shapes: Vec<[usize; 3]>,
    bases: Vec<Word>,
    loose: Vec<Word>,
}

impl GridReader {
    /// Appends the words of a list to `out`.
    #[inline(always)]
    pub fn take<C: Coding>(
        &mut self,
        input: &mut Reader<'_>,
        out: &mut Vec<Word>,
    ) -> Result<(), DecodeError> {
        let (loose_count, grids) = (input.varint::<u32>()? as usize, input.varint::<u32>()?);
        if grids == 0 {
            return words::take_list::<C>(input, loose_count, out);
        }
        let columns = self.take_shapes(input, grids)?;
        let (mut rest, mut bit_count) = (columns, 0);
        for &[_, width, rows] in &self.shapes {
            let own = rest.split_off(..width).ok_or(MISSHAPEN)?;
            bit_count += rows * own.iter().map(|&it| shift_and_bits(it).1).sum::<u32>() as usize;
        }
        self.bases.clear();
        self.loose.clear();
        words::take_list::<SmallWords>(input, columns.len(), &mut self.bases)?;
        let bits = input.rest();
        input.raw(bit_count.div_ceil(8))?;
        words::take_list::<C>(input, loose_count, &mut self.loose)?;

        let (mut columns, mut loose, mut bit) = (columns.iter().zip(&self.bases), &self.loose[..], 0);
        for &[before, width, rows] in &self.shapes {
            out.extend_from_slice(loose.split_off(..before).ok_or(MISSHAPEN)?);
            let start = out.len();
            out.resize(start + width * rows, [0; 4]);
            let grid = &mut out[start..];
            for (mut place, (&column, &base)) in (0..width).zip(&mut columns) {
                if column == LOOSE {
                    let words = loose.split_off(..rows).ok_or(MISSHAPEN)?;
                    grid[place..].iter_mut().step_by(width).zip(words).for_each(|(to, from)| *to = *from);
                    continue;
                }
                let ((shift, count), base) = (shift_and_bits(column), u32::from_le_bytes(base));
                let mask = !(u64::MAX << count) as u32;
                while let Some(word) = grid.get_mut(place) {
                    let window =
                        bits.get(bit / 8..bit / 8 + 8).and_then(<[u8]>::first_chunk).ok_or(CUT_SHORT)?;
                    let code = (u64::from_le_bytes(*window) >> (bit % 8)) as u32 & mask;
                    *word = base.wrapping_add(code << shift).to_le_bytes();
                    (place, bit) = (place + width, bit + count as usize);
                }
            }
        }
        out.extend_from_slice(loose);
        Ok(())
    }

    /// Also returns the columns of all.
    fn take_shapes<'a>(&mut self, input: &mut Reader<'a>, grids: u32) -> Result<&'a [u8], DecodeError> {
        let (mut room, mut columns) = (MAX_GRID_WORDS, 0);
        self.shapes.clear();
        for _ in 0..grids {
            let shape @ [_, width, rows] =
                [input.varint::<u32>()?, input.varint()?, input.varint()?].map(|it| it as usize);
            room -= width.checked_mul(rows).filter(|size| (1..=room).contains(size)).ok_or(MISSHAPEN)?;
            columns += width;
            self.shapes.push(shape);
        }
        input.raw(columns)
    }
}
