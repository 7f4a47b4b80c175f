//! Deletions of the rows that have a tag, whatever its value.
//!
//! Release 0.8.1 takes one for a deletion of nothing. So the level must not fall while one is in force, nor while the past
//! has a state in which one was. A *mark* stands for those until then.

use bytes::Bytes;
use windlass_base::{DatabaseId, Sequence};

use crate::past::setting;
use crate::records::{ANY_VALUE, DELETE_ROWS, DeleteRows, ERASURE, GRAFT};
use crate::wire::Wire;
use crate::{Catalog, Change, Database, Entry, RawRecord, Record, Records, RowDelete, Scope};

/// In place of a graft's ID, which is random.
const FENCE: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnyValueMark {
    /// The last that put such a deletion in force. As its key, it keeps a late change from ending a newer mark.
    pub entry: Sequence,
    /// One after which none was in force.
    pub retired_by: Option<Sequence>,
}

impl AnyValueMark {
    pub(crate) fn record(self, stands: bool) -> Record {
        setting(ANY_VALUE, Scope::Cluster, &self.entry.encode(), stands.then(|| self.retired_by.encode()))
    }

    pub fn note(self) -> Change {
        Change::Attach(self.record(true))
    }

    pub fn forget(self) -> Change {
        Change::Attach(self.record(false))
    }

    /// Ends a database's earlier cursors at 0.8.1, whose feed would tell of such a deletion as one of nothing. It is the end of
    /// a graft that never began, so it changes no catalog, and that feed answers 410 when it finds no beginning.
    pub fn fence(database: DatabaseId) -> Change {
        Change::Attach(setting(GRAFT, Scope::Database(database), &FENCE.encode(), None))
    }

    /// Keeps the repair of 0.8.1 from any rows of a backup that later deletions may cover, since it would bring back those of
    /// such a one. It is a [restated erasure](Change::note_erasure) that cannot be decoded, which no node reads.
    pub fn bar(database: DatabaseId) -> Change {
        let (scope, key) = (Scope::Database(database), Bytes::new());
        Change::Attach(Record {
            id: ERASURE,
            skip_safe: true,
            tombstone: true,
            scope,
            key,
            body: Bytes::new(),
        })
    }

    pub fn is_barred_in(entry: &Entry) -> bool {
        Records::new(&entry.records).flatten().any(|it| is_bar(&it))
    }

    /// The databases that get a fence in an entry.
    pub fn fenced_in(entry: &Entry) -> impl Iterator<Item = DatabaseId> {
        Records::new(&entry.records).flatten().filter(is_fence).filter_map(|it| it.scope.database())
    }

    /// Those in which it makes such a deletion. The ones that a copy is born with do not count.
    pub fn ordered_in(entry: &Entry) -> impl Iterator<Item = DatabaseId> {
        let is_such = |it: &RawRecord<'_>| {
            it.id == DELETE_ROWS && DeleteRows::decode(it.body).is_ok_and(|it| it.rows.takes_any_value())
        };
        Records::new(&entry.records).flatten().filter(is_such).filter_map(|it| it.scope.database())
    }

    /// Whether it says of a mark that none is in force any more.
    pub fn is_retired_in(entry: &Entry) -> bool {
        let mut marks = Records::new(&entry.records).flatten().filter(|it| it.id == ANY_VALUE);
        marks.any(|it| matches!(Wire::decode(it.body), Ok(Some(Sequence(_)))))
    }
}

impl Catalog {
    pub fn any_value_marks(&self) -> impl Iterator<Item = AnyValueMark> {
        let read = |it: &Record| {
            Some(AnyValueMark {
                entry: Wire::decode(&it.key).ok()?,
                retired_by: Wire::decode(&it.body).ok()?,
            })
        };
        self.attachments.of_type(ANY_VALUE).filter_map(read)
    }

    /// Whether such a deletion is in force, or a restore or an undelete is under way, which may go by one.
    pub fn may_delete_any_value(&self) -> bool {
        let mut rules = self.databases().flat_map(|it| it.tables_with_rules());
        self.grafts().next().is_some() || rules.any(|it| it.1.deletes.iter().any(takes_any_value))
    }

    /// Whether a final one is on record, since some of the past may have its rows.
    pub fn scrubs_any_value(&self) -> bool {
        self.databases().any(|it| it.last_final_by_any_value().is_some())
    }
}

impl Database {
    /// The entry of the last such deletion that is on record as final.
    pub fn last_final_by_any_value(&self) -> Option<Sequence> {
        let finals = self.finals().map(|it| it.delete).chain(self.echoes().map(|it| it.delete));
        finals.filter(takes_any_value).map(|it| it.sequence).max()
    }
}

pub(crate) fn is_bar(record: &RawRecord<'_>) -> bool {
    record.id == ERASURE && record.key.is_empty()
}

pub(crate) fn is_fence(record: &RawRecord<'_>) -> bool {
    record.id == GRAFT && record.tombstone && u64::decode(record.key) == Ok(FENCE)
}

fn takes_any_value(delete: &RowDelete) -> bool {
    delete.rows.takes_any_value()
}
