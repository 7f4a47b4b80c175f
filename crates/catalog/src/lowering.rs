//! A level that has fallen.
//!
//! The entries from the raise to the lowering stay in the log, and a binary of the lower level cannot apply them. It never
//! meets the lowering's own record, so that may still change. All that it goes by is here, and is frozen: two notes.
//! `journal/lowering-the-level.md` has the design.

use bytes::Bytes;
use windlass_base::{DatabaseId, Level, Sequence, TableId};

use crate::records::{ERASURE, LOWERED, RISEN, SEGMENT_STORE};
use crate::wire::{Reader, Wire};
use crate::{Catalog, Change, Record, RecordId, RowDelete, Scope, wire_struct};

/// No release has let the level fall below this. How far this one lets it fall is its nodes' policy.
pub const LOWEST_LEVEL: Level = SEGMENT_STORE.level();

/// The last time that the level fell. It is on record for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lowering {
    /// The entry that lowered it.
    pub at: Sequence,
    /// The highest level of any entry before that one.
    pub highest: Level,
}

wire_struct!(Lowering { at, highest });

impl Lowering {
    pub(crate) fn record(self) -> Record {
        let (key, body) = (Bytes::new(), self.encode().into());
        Record { id: LOWERED, skip_safe: true, tombstone: false, scope: Scope::Cluster, key, body }
    }
}

impl Catalog {
    pub fn lowering(&self) -> Option<Lowering> {
        // A later release may add fields at the end.
        Lowering::take(&mut Reader::new(self.attachments.get(LOWERED, Scope::Cluster, &[])?)).ok()
    }

    /// Whether the level has fallen after this entry.
    pub fn is_lowered_since(&self, entry: Sequence) -> bool {
        self.lowering().is_some_and(|it| it.at > entry)
    }

    /// When the level rose to `row` after it last fell, in nanoseconds since 1970. The log has no times, so this is what the
    /// first node that needed to know has noted. No promise depends on it.
    pub fn time_of_rise(&self, row: RecordId) -> Option<i64> {
        let body = self.attachments.get(RISEN, Scope::Cluster, &row.level().encode())?;
        // A later release may add fields at the end.
        let (seen, time): (Sequence, i64) = Wire::take(&mut Reader::new(body)).ok()?;
        (!self.is_lowered_since(seen)).then_some(time)
    }

    /// The change that sets [`Self::time_of_rise`].
    pub fn note_rise(&self, row: RecordId, time: i64) -> Change {
        let (key, body) = (row.level().encode().into(), (self.sequence(), time).encode().into());
        Change::Attach(Record {
            id: RISEN,
            skip_safe: true,
            tombstone: false,
            scope: Scope::Cluster,
            key,
            body,
        })
    }

    /// Whether entries lie behind it that a binary of this level cannot apply.
    pub fn needs_base(&self, supported: Level) -> bool {
        self.lowering().is_some_and(|it| it.highest > supported)
    }
}

impl Change {
    /// Tells every release's [`PastDeletes`](crate::PastDeletes) of rows that a record above [`LOWEST_LEVEL`] has erased for
    /// good. It deletes a note that no database has, so it is in the log and nowhere else.
    pub fn note_erasure(database: DatabaseId, table: TableId, delete: RowDelete) -> Self {
        let (scope, key) = (Scope::Database(database), (table, delete).encode().into());
        Self::Attach(Record { id: ERASURE, skip_safe: true, tombstone: true, scope, key, body: Bytes::new() })
    }
}
