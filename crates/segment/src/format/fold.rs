//! A *folded* page: short runs laid out across their series.
//!
//! A run of a few values is mostly headers, and a first value in whole bytes. Folding keeps each distinct header once,
//! and packs the first values of all runs together. Unfolding gives back the page's very bytes, so nothing else knows.
//!
//! ```text
//! 0                 no run is empty, so no plain page starts so
//! runs              varint
//! shapes            list of: chunks skipped varint; head after its length; numbers u8; size of the rest varint
//! each run's shape  integers
//! numbers           integers for each lane that has any: factors, bases, and offsets by the low half of the head's first byte
//! each run's rest
//! ```

use windlass_base::{ColumnKind, DecodeError, HashMap, Reader, Writer};

use super::MAX_GROUP_CHUNKS;
use super::page::{put_sized, sized};
use crate::codec::{integers, run};

pub const MARK: u8 = 0;
/// Folding gains nothing on fewer runs than this, and too little on longer ones.
const MIN_RUNS: usize = 6;
const MAX_MEAN_RUN_BYTES: usize = 32;
const MAX_HEAD_BYTES: usize = 64;

/// Which numbers follow a head.
const FACTOR: u8 = 1;
const OFFSET: u8 = 2;
const BASE: u8 = 4;
/// A header's low half is its scale, and offsets of different scales are far apart.
const OFFSET_LANES: usize = 16;
const FACTOR_LANE: usize = OFFSET_LANES;
const BASE_LANE: usize = OFFSET_LANES + 1;
const LANES: usize = OFFSET_LANES + 2;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Shape<'a> {
    skipped: usize,
    head: &'a [u8],
    numbers: u8,
    rest: usize,
}

impl Shape<'_> {
    /// The lanes of its numbers, in their order in a run.
    #[inline]
    fn lanes(self) -> impl Iterator<Item = usize> {
        let offsets = self.head.first().map_or(0, |&header| usize::from(header) % OFFSET_LANES);
        [(FACTOR, FACTOR_LANE), (OFFSET, offsets), (BASE, BASE_LANE)]
            .into_iter()
            .filter_map(move |(number, lane)| (self.numbers & number != 0).then_some(lane))
    }
}

/// Scratch space for folding.
#[derive(Default)]
pub struct Folder {
    integers: integers::Encoder,
    picks: Vec<u64>,
    lanes: [Vec<u64>; LANES],
    rests: Vec<u8>,
}

impl Folder {
    /// Appends a page of `runs` runs, folded if that is smaller. Times have no `kind`.
    pub fn put(&mut self, page: &[u8], runs: usize, kind: Option<ColumnKind>, out: &mut Vec<u8>) {
        let start = out.len();
        if runs >= MIN_RUNS && page.len() <= runs * MAX_MEAN_RUN_BYTES {
            // A run that was copied may be malformed. And unfolding takes time, so it must gain something.
            if self.fold(page, kind, out).is_ok() && out.len() - start < page.len() - page.len() / 8 {
                return;
            }
        }
        out.truncate(start);
        out.put_raw(page);
    }

    fn fold(&mut self, page: &[u8], kind: Option<ColumnKind>, out: &mut Vec<u8>) -> Result<(), DecodeError> {
        self.lanes.iter_mut().chain([&mut self.picks]).for_each(Vec::clear);
        self.rests.clear();
        let (mut shapes, mut known) = (Vec::new(), HashMap::default());
        let mut reader = Reader::new(page);
        while !reader.is_empty() {
            let (size, skipped) = sized(&mut reader, &mut (0..MAX_GROUP_CHUNKS))?;
            let shape = self.take_apart(reader.raw(size)?, skipped, kind)?;
            let pick = self.picks.last().copied().filter(|&last| shapes[last as usize] == shape);
            let pick = pick.unwrap_or_else(|| *known.entry(shape).or_insert(shapes.len() as u64));
            shapes.extend((pick == shapes.len() as u64).then_some(shape));
            self.picks.push(pick);
        }
        out.put_u8(MARK);
        out.put_count(self.picks.len());
        out.put_list(&shapes, |out, shape| {
            out.put_count(shape.skipped);
            out.put_bytes(shape.head);
            out.put_u8(shape.numbers);
            out.put_count(shape.rest);
        });
        for numbers in [&self.picks].into_iter().chain(&self.lanes).filter(|it| !it.is_empty()) {
            self.integers.encode(numbers, out);
        }
        out.put_raw(&self.rests);
        Ok(())
    }

    #[inline]
    fn take_apart<'a>(
        &mut self,
        run: &'a [u8],
        skipped: usize,
        kind: Option<ColumnKind>,
    ) -> Result<Shape<'a>, DecodeError> {
        let start = kind.map_or(Some(0), |kind| run::integers_start(run, kind));
        let Some(start) = start else {
            // The same few states recur in many series.
            let is_state = kind == Some(ColumnKind::String) && run.len() <= MAX_HEAD_BYTES;
            let (head, rest) = run.split_at(if is_state { run.len() } else { 1 });
            self.rests.put_raw(rest);
            return Ok(Shape { skipped, head, numbers: 0, rest: rest.len() });
        };
        let integers::Parts { head_bytes, factor, offset, base, rest } = integers::parts(&run[start..])?;
        let numbers = factor.map_or(0, |_| FACTOR) | OFFSET | base.map_or(0, |_| BASE);
        let shape = Shape { skipped, head: &run[..start + head_bytes], numbers, rest: rest.len() };
        for (lane, number) in shape.lanes().zip(factor.into_iter().chain([offset]).chain(base)) {
            self.lanes[lane].push(number);
        }
        self.rests.put_raw(rest);
        Ok(shape)
    }
}

/// Appends the plain form of a page that starts with [`MARK`].
pub fn unfold(page: &[u8], out: &mut Vec<u8>) -> Result<(), DecodeError> {
    const MALFORMED: DecodeError = DecodeError("a folded page is malformed");
    let reader = &mut Reader::new(&page[1..]);
    let runs =
        Some(reader.varint()?).filter(|runs| (1..=MAX_GROUP_CHUNKS).contains(runs)).ok_or(MALFORMED)?;
    let shapes = reader.list(|it| {
        let shape = Shape { skipped: it.varint()?, head: it.bytes()?, numbers: it.u8()?, rest: it.varint()? };
        (shape.head.len() <= MAX_HEAD_BYTES).then_some(shape).ok_or(MALFORMED)
    })?;
    let mut numbers = Vec::with_capacity(4 * runs);
    integers::decode(reader, runs, &mut numbers)?;
    // First how many numbers each lane has, and then where its next one is.
    let mut next = [0; LANES];
    for &pick in &numbers {
        shapes.get(pick as usize).ok_or(MALFORMED)?.lanes().for_each(|lane| next[lane] += 1);
    }
    for lane in next.iter_mut().filter(|count| **count > 0) {
        integers::decode(reader, std::mem::replace(lane, numbers.len()), &mut numbers)?;
    }
    let mut spelled = Vec::with_capacity(32);
    for &pick in &numbers[..runs] {
        let shape = shapes[pick as usize];
        spelled.clear();
        shape.lanes().for_each(|lane| {
            let number = numbers[next[lane]];
            if lane == FACTOR_LANE {
                spelled.put_varint(number)
            } else {
                spelled.put_signed(number as i64)
            }
            next[lane] += 1;
        });
        let rest = reader.raw(shape.rest)?;
        put_sized(out, shape.head.len() + spelled.len() + rest.len(), shape.skipped);
        [shape.head, &spelled, rest].into_iter().for_each(|part| out.put_raw(part));
    }
    reader.finish()
}
