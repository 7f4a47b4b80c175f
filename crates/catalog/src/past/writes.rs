//! When the rows were written that a [settlement](super::Settlement) frees. Once they are gone, nothing else tells.

use windlass_base::{Sequence, StreamId};

use crate::wire_struct;

const MOST_RUNS: usize = 1024;
const MOST_STAMPS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Writes {
    /// Runs of slots that have all of them, by stream and slot: the stamp of the first, and the last slot.
    runs: Vec<(StreamId, (Sequence, u64))>,
    /// The last of their stamps, rising. It begins with 0 if it has all, and is empty if they could not be read.
    stamps: Vec<Sequence>,
}

wire_struct!(Writes { runs, stamps });

impl Writes {
    pub fn none() -> Self {
        Self { runs: Vec::new(), stamps: vec![Sequence(0)] }
    }

    pub fn unknown() -> Self {
        Self { runs: Vec::new(), stamps: Vec::new() }
    }

    /// The slots of a stream come in order, and all together.
    pub fn add(&mut self, stream: StreamId, slot: u64, stamp: Sequence) {
        if let Err(at) = self.stamps.binary_search(&stamp) {
            self.stamps.insert(at, stamp);
            self.stamps.drain(..self.stamps.len().saturating_sub(MOST_STAMPS));
        }
        self.runs.push((stream, (stamp, slot)));
        if self.runs.len().is_multiple_of(MOST_RUNS) {
            self.join_nearest();
        }
    }

    /// Halves the runs, as far as they are of one stream.
    fn join_nearest(&mut self) {
        let neighbours = self.runs.windows(2).filter(|two| two[0].0 == two[1].0);
        let mut gaps = Vec::from_iter(neighbours.map(|two| two[1].1.1 - two[0].1.1));
        gaps.sort_unstable();
        let Some(&widest) = gaps.get(gaps.len() / 2) else { return };
        self.runs.dedup_by(|(next, (_, slot)), (held, (_, last))| {
            let joins = next == held && *slot - *last <= widest;
            *last = if joins { *slot } else { *last };
            joins
        });
    }

    /// The last stamp below an entry, or 0 if there is none. `None` if that is not known.
    pub fn last_below(&self, entry: Sequence) -> Option<Sequence> {
        self.stamps.iter().rfind(|&&it| it < entry).copied()
    }

    pub fn may_have_since(&self, entry: Sequence) -> bool {
        self.stamps.last().is_none_or(|&last| last >= entry)
    }

    /// Whether any that is stamped `below` an entry may lie in a stream from a slot on.
    pub fn may_have_from(&self, (stream, slot): (StreamId, u64), below: Sequence) -> bool {
        self.stamps.is_empty()
            || self.runs.iter().any(|&(its, (first, last))| its == stream && first < below && slot <= last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_writes_fit_and_none_is_denied() {
        let (mut writes, slot_of) = (Writes::none(), |stamp: u64| stamp + stamp / 5000 * 1_000_000);
        (1..20_000).for_each(|stamp| writes.add(StreamId(2), slot_of(stamp), Sequence(stamp)));
        assert!(writes.runs.len() <= MOST_RUNS && writes.stamps.len() == MOST_STAMPS);
        assert!((1..20_000).all(|it| writes.may_have_from((StreamId(2), slot_of(it)), Sequence(it + 1))));
        assert!(!writes.may_have_from((StreamId(2), 500_000), Sequence(5000)));
        assert_eq!([10, 19_990].map(|it| writes.last_below(Sequence(it))), [None, Some(Sequence(19_989))]);
    }
}
