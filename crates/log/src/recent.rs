//! The last entries that a node applied, kept for the nodes that lack them.

use std::collections::VecDeque;

use bytes::Bytes;
use tokio::time::Instant;
use windlass_base::Sequence;
use windlass_catalog::Entry;

use crate::push::{LARGE_ENTRY_BYTES, PUSH_TIMEOUT};

/// Enough for five seconds of the fastest log, where an idle node asks every second.
const MAX_ENTRIES: usize = 512;
const MAX_BYTES: usize = 8 << 20;

/// Consecutive entries.
#[derive(Default)]
pub(crate) struct Recent {
    entries: VecDeque<Entry>,
    bytes: usize,
    /// The large ones that came last, and when.
    large: VecDeque<(Sequence, Instant)>,
}

impl Recent {
    pub fn push(&mut self, entry: Entry) {
        self.bytes += entry.object.len();
        while self.large.pop_front_if(|(_, came)| came.elapsed() >= PUSH_TIMEOUT).is_some() {}
        if entry.object.len() > LARGE_ENTRY_BYTES {
            self.large.push_back((entry.sequence, Instant::now()));
        }
        self.entries.push_back(entry);
        while self.entries.len() > MAX_ENTRIES || self.bytes > MAX_BYTES && self.entries.len() > 1 {
            self.bytes -= self.entries.pop_front().map_or(0, |oldest| oldest.object.len());
        }
    }

    pub fn newest(&self) -> Option<&Entry> {
        self.entries.back()
    }

    pub fn get(&self, sequence: Sequence) -> Option<&Entry> {
        self.entries.get(self.index(sequence)?)
    }

    /// The entries that follow `have`, as far as they fit in `bytes`. None if the first of them is no longer here.
    pub fn after(&self, have: Sequence, mut bytes: usize) -> Vec<Bytes> {
        let first = self.index(Sequence(have.0.saturating_add(1))).unwrap_or(usize::MAX);
        let objects = self.entries.iter().skip(first).map(|entry| &entry.object);
        let fits = |object: &&Bytes| bytes.checked_sub(object.len()).map(|left| bytes = left).is_some();
        objects.take_while(fits).cloned().collect()
    }

    /// The first large entry after `have` whose pushes may still be on their way.
    pub fn spreading_after(&self, have: Sequence) -> Option<Sequence> {
        self.large
            .iter()
            .find(|(sequence, came)| *sequence > have && came.elapsed() < PUSH_TIMEOUT)
            .map(|it| it.0)
    }

    fn index(&self, sequence: Sequence) -> Option<usize> {
        usize::try_from(sequence.0.checked_sub(self.entries.front()?.sequence.0)?).ok()
    }
}
