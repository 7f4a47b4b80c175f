//! What is too large to hold is dealt into bins in a file, by the hash of a key, and then taken a few bins at a time.
//!
//! Joins, the merging of owners' groups, gap filling and the joining of courses all spill so. None of them brings two keys together,
//! so each such *pass* runs as the whole would have in memory.

mod frames;
mod rows;

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use datafusion::common::Result;
use parking_lot::Mutex;

pub(crate) use self::frames::{FilledBins, FrameBins};
pub(crate) use self::rows::{Size, Stash};
use crate::general::ScratchFile;
use crate::session::Session;

/// A bin is not divided again, so this many times what one pass can hold is the most that can be spilled.
pub(crate) const BINS: usize = 128;
/// What waits in memory to be dealt takes a query's memory over this.
const STAGED_SHARE: usize = 32;

struct Bins {
    file: Mutex<ScratchFile>,
    /// For each bin, where its pieces lie.
    pieces: Vec<Vec<Range<u64>>>,
}

impl Bins {
    fn new(session: &Session, purpose: &str) -> Result<Self> {
        session.engine.spills_to_bins.inc();
        let file = ScratchFile::new(&session.runtime().disk_manager, purpose)?.into();
        Ok(Self { file, pieces: vec![Vec::new(); BINS] })
    }

    fn put(&mut self, bin: usize, piece: &[u8]) -> Result<()> {
        let start = self.file.get_mut().append(piece)?;
        self.pieces[bin].push(start..start + piece.len() as u64);
        Ok(())
    }

    fn read(self: Arc<Self>, bins: Range<usize>) -> impl Iterator<Item = Result<Vec<u8>>> {
        let mut places = self.pieces[bins].concat();
        places.sort_unstable_by_key(|place| place.start);
        places.into_iter().map(move |place| {
            let mut piece = vec![0; (place.end - place.start) as usize];
            let reader = self.file.lock().reader.clone();
            reader.read_exact_at(&mut piece, place.start)?;
            Ok(piece)
        })
    }
}

/// The high bits, since tables of hashes go by the low ones.
fn bin_of(hash: u64) -> usize {
    (hash >> (u64::BITS - BINS.ilog2())) as usize
}

/// Cuts the bins into runs that each take `most` memory or less, or are one bin.
pub(crate) fn passes(most: usize, takes: impl Fn(Range<usize>) -> usize) -> Vec<Range<usize>> {
    let mut passes: Vec<Range<usize>> = Vec::new();
    for bin in 0..BINS {
        match passes.last_mut() {
            Some(last) if takes(last.start..bin + 1) <= most => last.end += 1,
            _ => passes.push(bin..bin + 1),
        }
    }
    passes
}
