//! Sorted runs of an edit's rows, which wait in a file until all can be merged in one sweep of the table.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;

use windlass_base::Reader;
use windlass_catalog::wire::Wire;

use crate::Result;
use crate::format::Row;

/// A run is written and read in pieces of whole rows, of about this size. One of each run is held at a time.
const PIECE_BYTES: usize = 16 << 10;

/// A file that lasts as long as one edit.
pub trait Scratch: Send {
    /// Gives where `bytes` begin, or `None` if there is no room for them.
    fn append(&mut self, bytes: &[u8]) -> Option<u64>;

    fn read(&self, bytes: &mut [u8], start: u64) -> Result<()>;
}

#[derive(Default)]
pub(super) struct Runs {
    /// Oldest first.
    runs: Vec<Run>,
    /// The next key of each run that has one, with the run's position.
    next: BinaryHeap<Reverse<(Vec<u8>, usize)>>,
}

struct Run {
    pieces: VecDeque<Range<u64>>,
    /// The piece in hand, and how much of it has been taken.
    held: Vec<u8>,
    taken: usize,
}

impl Runs {
    pub fn is_empty(&self) -> bool {
        self.next.is_empty()
    }

    /// Stores sorted `rows`, and returns whether there was room for all.
    pub fn add(&mut self, scratch: &mut dyn Scratch, rows: &[Row]) -> bool {
        let (mut pieces, mut piece) = (VecDeque::new(), Vec::new());
        for (at, row) in rows.iter().enumerate() {
            row.put(&mut piece);
            if piece.len() >= PIECE_BYTES || at + 1 == rows.len() {
                let Some(start) = scratch.append(&piece) else { return false };
                pieces.push_back(start..start + piece.len() as u64);
                piece.clear();
            }
        }
        self.next.extend(rows.first().map(|row| Reverse((row.0.to_vec(), self.runs.len()))));
        self.runs.push(Run { pieces, held: Vec::new(), taken: 0 });
        true
    }

    pub fn next_key(&self) -> Option<&[u8]> {
        self.next.peek().map(|it| &it.0.0[..])
    }

    /// Hands over the least row. Those of one key come in the order in which they were added.
    pub fn take(&mut self, scratch: &dyn Scratch, take: impl FnOnce(Row)) -> Result<()> {
        let Some(Reverse((mut key, at))) = self.next.pop() else { return Ok(()) };
        let run = &mut self.runs[at];
        let (row, end) = run.peek(scratch)?.expect("a run with a next key has a row");
        take(row);
        run.taken = end;
        if let Some(((next, _), _)) = run.peek(scratch)? {
            next.clone_into(&mut key);
            self.next.push(Reverse((key, at)));
        }
        Ok(())
    }
}

impl Run {
    /// Its next row, and where that ends in the piece.
    fn peek(&mut self, scratch: &dyn Scratch) -> Result<Option<(Row<'_>, usize)>> {
        if self.taken == self.held.len() {
            (self.held, self.taken) = (Vec::new(), 0);
            let Some(piece) = self.pieces.pop_front() else { return Ok(None) };
            self.held.resize((piece.end - piece.start) as usize, 0);
            scratch.read(&mut self.held, piece.start)?;
        }
        let mut rest = Reader::new(&self.held[self.taken..]);
        let row = Row::take(&mut rest)
            .map_err(|_| crate::Error::Unavailable("a temporary file of this node is damaged".into()))?;
        Ok(Some((row, self.held.len() - rest.rest().len())))
    }
}
