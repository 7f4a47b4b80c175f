//! The cells of a frame of the second form, which lie together after its rows.
//!
//! Packing a row's one or two cells by themselves costs more than all else that is done to it. Here they are only
//! appended to a list, and each list is packed and unpacked in one loop.

use std::ops::Range;

use windlass_base::{DecodeError, Reader};

use super::CUT_SHORT;
use super::words::{self, Coding, QUAD_BYTES, Quad, TakenSteps, WholeCells};
use crate::Cell;

type Word = [u8; 4];
const QUAD_WORDS: usize = QUAD_BYTES / size_of::<Word>();

/// The length of the rows, and the numbers of whole cells and of steps.
pub(super) const SIZES_BYTES: usize = 3 * size_of::<u32>();

pub(super) struct ColumnWriter {
    wholes: Vec<Word>,
    steps: Vec<Word>,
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
        let [wholes, steps] = [(); 2].map(|()| Vec::with_capacity(bytes / size_of::<Word>()));
        Self { wholes, steps }
    }

    #[inline(always)]
    pub fn put_whole(&mut self, cells: &[Word]) {
        match *cells {
            [only] => self.wholes.push(only),
            [first, second] => self.wholes.extend([first, second]),
            _ => self.wholes.extend_from_slice(cells),
        }
    }

    #[inline(always)]
    pub fn put_steps(&mut self, old: &[Word], new: &[Word]) {
        let step = |(&old, &new)| u32::from_le_bytes(new).wrapping_sub(u32::from_le_bytes(old)).to_le_bytes();
        self.steps.extend(old.iter().zip(new).map(step));
    }

    /// Appends both lists to the rows that end `out`, and fills in the sizes, which lie at `start` before those.
    pub fn finish(&mut self, out: &mut Vec<u8>, start: usize) {
        let sizes = [out.len() - start - SIZES_BYTES, self.wholes.len(), self.steps.len()];
        out[start..][..SIZES_BYTES].copy_from_slice(sizes.map(|it| (it as u32).to_le_bytes()).as_flattened());
        put_list::<WholeCells>(&mut self.wholes, out);
        put_list::<TakenSteps>(&mut self.steps, out);
    }
}

fn put_list<C: Coding>(list: &mut Vec<Word>, out: &mut Vec<u8>) {
    list.resize(list.len().next_multiple_of(QUAD_WORDS), [0; 4]);
    let (quads, start) = (list.as_flattened().as_chunks().0, out.len());
    out.resize(start + words::room(quads.len()), 0);
    let size = words::pack::<C>(quads, quads, &mut out[start..]);
    out.truncate(start + size);
    list.clear();
}

/// What is left of each list, as positions among the frame's unpacked words.
pub(super) struct ColumnReader {
    wholes: Range<usize>,
    steps: Range<usize>,
}

impl ColumnReader {
    /// Reads the sizes, and unpacks both lists into `quads`. Also returns how many bytes follow the rows.
    pub fn open(input: &mut Reader<'_>, quads: &mut Vec<Quad>) -> Result<(Self, usize), DecodeError> {
        let [row_bytes, wholes, steps] = [input.u32()?, input.u32()?, input.u32()?].map(|size| size as usize);
        let lists = input.rest().get(row_bytes..).ok_or(CUT_SHORT)?;
        let [whole_quads, step_quads] = [wholes, steps].map(|count| count.div_ceil(QUAD_WORDS));
        // Each quad has a control byte, so nothing is allocated out of proportion to the input.
        if whole_quads + step_quads > lists.len() {
            return Err(CUT_SHORT);
        }
        quads.resize(whole_quads + step_quads, [0; QUAD_BYTES]);
        let first = words::unpack::<WholeCells>(lists, &mut quads[..whole_quads]).ok_or(CUT_SHORT)?;
        words::unpack::<TakenSteps>(&lists[first..], &mut quads[whole_quads..]).ok_or(CUT_SHORT)?;
        let first_step = whole_quads * QUAD_WORDS;
        Ok((Self { wholes: 0..wholes, steps: first_step..first_step + steps }, lists.len()))
    }

    /// Where the `count` cells of the next row are. Steps are added, in place, to the cells at `before`.
    #[inline(always)]
    pub fn take(
        &mut self,
        quads: &mut [Quad],
        count: usize,
        before: Option<usize>,
    ) -> Result<usize, DecodeError> {
        let list = if before.is_some() { &mut self.steps } else { &mut self.wholes };
        let start = list.start;
        list.start += count;
        if list.start > list.end {
            return Err(CUT_SHORT);
        }
        if let Some(before) = before {
            let (earlier, later) = quads.as_flattened_mut().as_chunks_mut().0.split_at_mut(start);
            for (new, &old) in later[..count].iter_mut().zip(&earlier[before..]) {
                *new = u32::from_le_bytes(*new).wrapping_add(u32::from_le_bytes(old)).to_le_bytes();
            }
        }
        Ok(start)
    }
}
