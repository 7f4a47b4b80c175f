//! The values of one group, in memory and in the query's file, and finding the one at some place among them.
//!
//! Values are held as ranks: integers that sort as the floats do, and are quicker to compare.

use std::fmt;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::common::Result;
use datafusion::execution::disk_manager::DiskManager;
use parking_lot::Mutex;
use windlass_scan::float_of_rank;

use crate::functions::between;
use crate::general::ScratchFile;

/// All the percentiles of a query hold its memory over this before they write to the file.
const HELD_SHARE: usize = 4;
/// No more than its memory over this is read back at once.
const LOADED_SHARE: usize = 32;
/// The values in one write or read.
const EXTENT_VALUES: usize = 32 << 10;
/// A pass over the file counts values by this many more of their bits.
const BITS_PER_PASS: u32 = 16;

/// What the percentiles of one query share: a count of the values in memory, and a file for the rest.
pub(crate) struct Overflow {
    disk: Arc<DiskManager>,
    memory_bytes: usize,
    pub(super) held_values: AtomicUsize,
    file: Mutex<Option<ScratchFile>>,
}

impl Overflow {
    pub fn new(disk: Arc<DiskManager>, memory_bytes: usize) -> Self {
        Self { disk, memory_bytes, held_values: AtomicUsize::new(0), file: Mutex::default() }
    }

    pub(super) fn is_due(&self) -> bool {
        self.held_values.load(Relaxed) * size_of::<u64>() > self.memory_bytes / HELD_SHARE
            && self.disk.tmp_files_enabled()
    }

    fn write(&self, ranks: &[u64]) -> Result<[u64; 2]> {
        let bytes: Vec<u8> = ranks.iter().flat_map(|rank| rank.to_le_bytes()).collect();
        let mut open = self.file.lock();
        let open = match &mut *open {
            Some(open) => open,
            none => none.insert(ScratchFile::new(&self.disk, "finding a percentile")?),
        };
        Ok([open.append(&bytes)?, ranks.len() as u64])
    }

    fn read(&self, [start, count]: [u64; 2], bytes: &mut Vec<u8>) -> Result<()> {
        crate::guard::check()?;
        let reader = self.file.lock().as_ref().expect("an extent has been written").reader.clone();
        bytes.resize(count as usize * size_of::<u64>(), 0);
        Ok(reader.read_exact_at(bytes, start)?)
    }
}

impl fmt::Debug for Overflow {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Overflow")
    }
}

/// The value at `share` of the way through `count`. `nth` gives the rank at a place, and the next if it knows that.
pub(super) fn interpolated(
    share: f64,
    count: usize,
    mut nth: impl FnMut(usize) -> Result<(u64, Option<u64>)>,
) -> Result<Option<f64>> {
    let Some(last) = count.checked_sub(1) else { return Ok(None) };
    let place = share * last as f64;
    let (low, high) = nth(place as usize)?;
    if place.fract() == 0.0 {
        return Ok(Some(float_of_rank(low)));
    }
    let high = high.map_or_else(|| nth(place as usize + 1).map(|found| found.0), Ok)?;
    Ok(Some(between(float_of_rank(low), float_of_rank(high), place.fract())))
}

fn select(ranks: &mut [u64], place: usize) -> (u64, Option<u64>) {
    let (_, &mut found, above) = ranks.select_nth_unstable(place);
    (found, above.iter().copied().min())
}

pub(super) fn percentile(mut ranks: Vec<u64>, share: f64, is_distinct: bool) -> Result<Option<f64>> {
    if is_distinct {
        ranks.sort_unstable();
        ranks.dedup();
    }
    interpolated(share, ranks.len(), |place| Ok(select(&mut ranks, place)))
}

#[derive(Default)]
pub(super) struct Values {
    pub held: Vec<u64>,
    /// Each is the position of some values in the file, and their number.
    pub extents: Vec<[u64; 2]>,
}

impl Values {
    pub fn move_to(&mut self, overflow: &Overflow) -> Result<()> {
        for ranks in std::mem::take(&mut self.held).chunks(EXTENT_VALUES) {
            self.extents.push(overflow.write(ranks)?);
        }
        Ok(())
    }

    /// For one that has extents.
    pub fn percentile(&self, share: f64, overflow: &Overflow) -> Result<Option<f64>> {
        let count = self.held.len() + self.extents.iter().map(|extent| extent[1] as usize).sum::<usize>();
        interpolated(share, count, |place| self.nth(place, count, overflow))
    }

    /// Counts the ranks by their leading bits, until those that begin as the wanted one does fit in memory.
    fn nth(&self, mut place: usize, mut count: usize, overflow: &Overflow) -> Result<(u64, Option<u64>)> {
        let (mut known, mut mask) = (0, 0u64);
        while count * size_of::<u64>() > overflow.memory_bytes / LOADED_SHARE {
            if mask == u64::MAX {
                return Ok((known, (place + 1 < count).then_some(known)));
            }
            let (shift, mut counts) = (mask.count_zeros() - BITS_PER_PASS, vec![0; 1 << BITS_PER_PASS]);
            self.for_each(overflow, |rank| {
                counts[(rank >> shift) as u16 as usize] += usize::from(rank & mask == known)
            })?;
            let mut bits = 0;
            while place >= counts[bits] {
                (place, bits) = (place - counts[bits], bits + 1);
            }
            (known, mask, count) = (known | (bits as u64) << shift, u64::MAX << shift, counts[bits]);
        }
        let mut ranks = Vec::with_capacity(count);
        self.for_each(overflow, |rank| ranks.extend((rank & mask == known).then_some(rank)))?;
        Ok(select(&mut ranks, place))
    }

    fn for_each(&self, overflow: &Overflow, mut visit: impl FnMut(u64)) -> Result<()> {
        self.held.iter().copied().for_each(&mut visit);
        let mut bytes = Vec::new();
        for &extent in &self.extents {
            overflow.read(extent, &mut bytes)?;
            bytes.as_chunks().0.iter().for_each(|&rank| visit(u64::from_le_bytes(rank)));
        }
        Ok(())
    }
}
