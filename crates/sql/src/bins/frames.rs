//! Owners' groups in bins.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use windlass_base::{Hasher, Reader};
use windlass_scan::{Datum, Frame};

use super::{BINS, Bins, STAGED_SHARE, bin_of, passes};
use crate::session::Session;
use crate::{Error, Result};

pub(crate) struct FrameBins {
    bins: Bins,
    /// The tags that, with a frame's time, choose the bin.
    keys: Range<usize>,
    /// For each bin, the rows that have yet to be written.
    staged: Vec<Frame>,
    staged_bytes: usize,
    /// For each bin, its bytes and its rows.
    sizes: Vec<(usize, usize)>,
}

impl FrameBins {
    /// It is one of `sharers` that are filled at once.
    pub fn new(like: &Frame, keys: Range<usize>, sharers: usize, session: &Session) -> Result<Self> {
        Ok(Self {
            bins: Bins::new(session, "merging groups")?,
            keys,
            staged: vec![Frame::new(like.vectors.iter().map(|vector| vector.kind)); BINS],
            staged_bytes: session.engine.limits.query_memory_bytes / STAGED_SHARE / BINS / sharers,
            sizes: vec![(0, 0); BINS],
        })
    }

    pub fn push(&mut self, frame: &Frame) -> Result<()> {
        let keys = self.keys.clone();
        self.push_by(frame, |row| {
            let tags = frame.vectors[keys.clone()].iter();
            let texts = tags.map(|tag| if let Datum::Text(text) = tag.get(row) { Some(text) } else { None });
            let hash = |so_far: u64, text: Option<&str>| Hasher::default().hash_one((so_far, text));
            bin_of(texts.fold(hash(frame.time[row] as u64, None), hash))
        })
    }

    /// Takes the bin of each row from `bin_of`, and not from its keys.
    pub fn push_by(&mut self, frame: &Frame, mut bin_of: impl FnMut(usize) -> usize) -> Result<()> {
        if !frame.vectors.iter().map(|it| it.kind).eq(self.staged[0].vectors.iter().map(|it| it.kind)) {
            return Err(Error::Internal("a frame has other columns than were asked for".into()));
        }
        let mut rows = vec![Vec::new(); BINS];
        (0..frame.len()).for_each(|row| rows[bin_of(row)].push(row));
        for (bin, rows) in rows.into_iter().enumerate() {
            self.staged[bin].extend_from(frame, rows.into_iter());
            if self.staged[bin].bytes() >= self.staged_bytes {
                self.write(bin)?;
            }
        }
        Ok(())
    }

    fn write(&mut self, bin: usize) -> Result<()> {
        let empty = Frame::new(self.staged[bin].vectors.iter().map(|vector| vector.kind));
        let (frame, mut piece) = (std::mem::replace(&mut self.staged[bin], empty), Vec::new());
        if !frame.is_empty() {
            self.sizes[bin] = (self.sizes[bin].0 + frame.bytes(), self.sizes[bin].1 + frame.len());
            frame.encode(&mut piece);
            self.bins.put(bin, &piece)?;
        }
        Ok(())
    }

    /// The frames of each pass. `takes` gives the memory for so many bytes and rows.
    pub fn passes(
        self,
        most: usize,
        takes: fn(usize, usize) -> usize,
    ) -> Result<impl Iterator<Item = impl Iterator<Item = Result<Frame>> + use<>> + use<>> {
        let runs = passes(most, |run| {
            run.map(|bin| self.size_of(bin)).map(|(bytes, rows)| takes(bytes, rows)).sum()
        });
        let filled = self.finish()?;
        Ok(runs.into_iter().map(move |run| filled.read(run)))
    }

    fn size_of(&self, bin: usize) -> (usize, usize) {
        (self.sizes[bin].0 + self.staged[bin].bytes(), self.sizes[bin].1 + self.staged[bin].len())
    }

    pub fn finish(mut self) -> Result<FilledBins> {
        (0..BINS).try_for_each(|bin| self.write(bin))?;
        Ok(FilledBins(Arc::new(self.bins)))
    }
}

pub(crate) struct FilledBins(Arc<Bins>);

impl FilledBins {
    pub fn read(&self, bins: Range<usize>) -> impl Iterator<Item = Result<Frame>> + use<> {
        let decode = |piece: datafusion::common::Result<Vec<u8>>| {
            Frame::decode(&mut Reader::new(&piece?)).map_err(|error| Error::Internal(error.to_string()))
        };
        self.0.clone().read(bins).map(decode)
    }
}
