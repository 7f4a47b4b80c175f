//! The cells of a frame of the second or third form, which lie together after its rows.
//!
//! Packing a row's one or two cells by themselves costs more than all else that is done to it. Here they are only
//! appended to a list, and each list is packed and unpacked in one loop.
//!
//! The second form has a list of whole cells and one of steps. The third keeps the steps from another series apart, since
//! they are larger, and has two more lists for the steps of tails.

use std::ops::Range;

use windlass_base::{DecodeError, Reader, TableId};

use super::CUT_SHORT;
use super::frame::Form;
use super::grids::{GridReader, GridWriter, Stretch};
use super::words::{self, QUAD_WORDS, SmallWords, TakenSteps, WholeCells, Word};
use crate::Cell;

/// In the order in which they are stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum List {
    Wholes,
    Steps,
    FirstSteps,
    Tails,
    FirstTails,
}

const LISTS: usize = 5;

impl List {
    /// For the steps of a row that `is_first` of its series, or not.
    #[inline(always)]
    pub fn of_steps(form: Form, is_first: bool) -> Self {
        if is_first && form == Form::Dense { Self::FirstSteps } else { Self::Steps }
    }

    #[inline(always)]
    pub fn of_tails(is_first: bool) -> Self {
        if is_first { Self::FirstTails } else { Self::Tails }
    }
}

/// The length of the rows, and in the second form the numbers of whole cells and of steps.
pub(super) fn sizes_bytes(form: Form) -> usize {
    size_of::<u32>() * if form == Form::Dense { 1 } else { 3 }
}

#[derive(Default)]
pub(super) struct ColumnWriter {
    lists: [(Vec<Word>, Vec<Stretch>); LISTS],
    grids: GridWriter,
}

/// About the bytes that the steps from `old` to `new` take.
#[inline(always)]
pub(super) fn step_bytes(old: &[Word], new: &[Word]) -> usize {
    let size = |(&old, &new)| match Cell::from_bytes(new).step_from(Cell::from_bytes(old)) {
        (step @ -0x8000..0x8000, true) => u32::from(step != 0) + u32::from(!(-0x80..0x80).contains(&step)),
        _ => 4,
    };
    old.iter().zip(new).map(size).sum::<u32>() as usize + new.len() / QUAD_WORDS
}

impl ColumnWriter {
    pub fn with_capacity(bytes: usize) -> Self {
        let mut writer = Self::default();
        for list in [List::Wholes, List::Steps] {
            writer.lists[list as usize].0.reserve(bytes / size_of::<Word>());
        }
        writer
    }

    /// The list, to which the caller adds a row of `width` words.
    #[inline(always)]
    fn for_row(&mut self, list: List, table: TableId, width: usize) -> &mut Vec<Word> {
        let (words, stretches) = &mut self.lists[list as usize];
        match stretches.last_mut() {
            Some(last) if (last.table, last.width) == (table, width) => last.rows += 1,
            _ => stretches.push(Stretch { table, width, rows: 1 }),
        }
        words
    }

    #[inline(always)]
    pub fn put_whole(&mut self, table: TableId, cells: &[Word]) {
        let wholes = self.for_row(List::Wholes, table, cells.len());
        match *cells {
            [only] => wholes.push(only),
            [first, second] => wholes.extend([first, second]),
            _ => wholes.extend_from_slice(cells),
        }
    }

    #[inline(always)]
    pub fn put_steps(&mut self, list: List, table: TableId, old: &[Word], new: &[Word]) {
        let step = |(&old, &new)| u32::from_le_bytes(new).wrapping_sub(u32::from_le_bytes(old)).to_le_bytes();
        self.for_row(list, table, new.len()).extend(old.iter().zip(new).map(step));
    }

    /// Appends the lists to the rows that end `out`, and fills in the sizes, which lie at `start` before those.
    #[inline(always)]
    pub fn finish(&mut self, form: Form, out: &mut Vec<u8>, start: usize) {
        let Self { lists: [wholes, steps, first_steps, tails, first_tails], grids } = self;
        let sizes = [out.len() - start - sizes_bytes(form), wholes.0.len(), steps.0.len()];
        let sizes = sizes.map(|it| (it as u32).to_le_bytes());
        out[start..][..sizes_bytes(form)].copy_from_slice(&sizes.as_flattened()[..sizes_bytes(form)]);
        if form == Form::Dense {
            grids.put::<WholeCells>(&wholes.0, &wholes.1, out);
            for (words, stretches) in [steps, first_steps] {
                grids.put::<TakenSteps>(words, stretches, out);
            }
            for (words, stretches) in [tails, first_tails] {
                grids.put::<SmallWords>(words, stretches, out);
            }
        } else {
            words::put_list::<WholeCells>(&mut wholes.0, out);
            words::put_list::<TakenSteps>(&mut steps.0, out);
        }
        for (words, stretches) in &mut self.lists {
            words.clear();
            stretches.clear();
        }
    }
}

#[derive(Default)]
pub(super) struct ColumnReader {
    /// All of the frame's lists, unpacked.
    pub words: Vec<Word>,
    /// What is left of each.
    left: [Range<usize>; LISTS],
    grids: GridReader,
}

impl ColumnReader {
    /// Reads the sizes, and unpacks the lists. Returns how many bytes follow the rows.
    #[inline(always)]
    pub fn open(&mut self, form: Form, input: &mut Reader<'_>) -> Result<usize, DecodeError> {
        let (Self { words, left, grids }, row_bytes) = (self, input.u32()? as usize);
        let counts = if form == Form::Dense { None } else { Some([input.u32()?, input.u32()?]) };
        let lists = &mut Reader::new(input.rest().get(row_bytes..).ok_or(CUT_SHORT)?);
        let after_rows = lists.rest().len();
        words.clear();
        for (number, left) in left.iter_mut().enumerate() {
            let start = words.len();
            match (counts, number) {
                (Some([count, _]), 0) => words::take_list::<WholeCells>(lists, count as usize, words)?,
                (Some([_, count]), 1) => words::take_list::<TakenSteps>(lists, count as usize, words)?,
                (Some(_), _) => {}
                (None, 0) => grids.take::<WholeCells>(lists, words)?,
                (None, 1 | 2) => grids.take::<TakenSteps>(lists, words)?,
                (None, _) => grids.take::<SmallWords>(lists, words)?,
            }
            *left = start..words.len();
        }
        Ok(after_rows)
    }

    /// Where the next `count` words of a list are.
    #[inline(always)]
    pub fn take(&mut self, list: List, count: usize) -> Result<Range<usize>, DecodeError> {
        let left = &mut self.left[list as usize];
        let start = left.start;
        left.start += count;
        if left.start > left.end { Err(CUT_SHORT) } else { Ok(start..left.start) }
    }

    /// The same for steps, which are added in place to the cells at `before`.
    #[inline(always)]
    pub fn take_steps(&mut self, list: List, before: Range<usize>) -> Result<Range<usize>, DecodeError> {
        let place = self.take(list, before.len())?;
        let [old, new] = self.words.get_disjoint_mut([before, place.clone()]).map_err(|_| CUT_SHORT)?;
        add(new, old);
        Ok(place)
    }
}

#[inline(always)]
pub(super) fn add(sums: &mut [Word], more: &[Word]) {
    for (sum, &more) in sums.iter_mut().zip(more) {
        *sum = u32::from_le_bytes(*sum).wrapping_add(u32::from_le_bytes(more)).to_le_bytes();
    }
}
