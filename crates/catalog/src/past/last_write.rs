//! When a writer that was sealed out had last written. It may have died before it asked for a cut.

use windlass_base::{Sequence, StreamId};

use super::{note, tombstone};
use crate::records::LAST_WRITE;
use crate::wire::Wire;
use crate::{Catalog, Change, Record, Scope, wire_struct};

/// The last slot of a generation that ended by a seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LastWrite {
    pub stream: StreamId,
    pub generation: u64,
    /// An entry by which it had ended.
    pub ended_by: Sequence,
    /// Its stamp, and the earliest and latest wall time at which it was stored. `None` if it had no untrimmed slot.
    pub slot: Option<(Sequence, [i64; 2])>,
}

wire_struct!(LastWrite { stream, generation, ended_by, slot });

impl LastWrite {
    /// Stands for a slot that could not be read at the wall time `now`. No other has that stamp.
    pub fn unread_slot(now: i64) -> (Sequence, [i64; 2]) {
        (Sequence(0), [i64::MIN, now])
    }

    /// When its slot was [found unreadable](Self::unread_slot), if it was.
    pub fn unread_at(&self) -> Option<i64> {
        self.slot.filter(|it| it.0 == Sequence(0)).map(|(_, [_, late])| late)
    }

    pub fn note(&self) -> Change {
        Change::Attach(note(
            LAST_WRITE,
            Scope::Cluster,
            &(self.stream, self.generation).encode(),
            self.encode(),
        ))
    }
}

impl Catalog {
    pub fn last_writes(&self) -> impl Iterator<Item = LastWrite> {
        self.attachments.of_type(LAST_WRITE).filter_map(|it| LastWrite::decode(&it.body).ok())
    }

    /// The records that remove those from before the horizon.
    pub(crate) fn spent_last_writes(&self) -> impl Iterator<Item = Record> {
        let is_spent = |it: &&Record| LastWrite::decode(&it.body).is_ok_and(|it| !self.keeps(it.ended_by));
        self.attachments.of_type(LAST_WRITE).filter(is_spent).map(tombstone)
    }
}
