//! What an entry means to somebody who follows a database's changes.
//!
//! Records state outcomes, and a follower has no catalog of their time. So the draft adds a [`Remark`] wherever a record
//! would not say enough by itself.

use std::sync::Arc;

use windlass_base::{ColumnKind, DecodeError, Sequence, StreamPosition};

use crate::records::{self, AddColumns, DeleteRows, DropFields, DropTable, Hide, Unhide};
use crate::undo::Belongings;
use crate::wire::Wire;
use crate::{Catalog, Entry, Graft, GraftKind, RawRecord, RowDelete, Scope, TableSchema, wire_enum};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Happened {
    /// It follows every slot that is stamped below this entry, and precedes the others.
    pub sequence: Sequence,
    pub scope: Scope,
    pub what: Happening,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Happening {
    /// Some of a database's series have changed streams. These now carry it, from these slots on at the earliest.
    Carried(Vec<StreamPosition>),
    TableCreated,
    ColumnsAdded(std::ops::Range<u32>),
    Renamed {
        from: Arc<str>,
        to: Arc<str>,
    },
    /// `kind` is for a field that can be brought back.
    Dropped {
        name: Arc<str>,
        kind: Option<ColumnKind>,
        is_final: bool,
    },
    /// For good. The names are left out if they are many.
    FieldsDropped {
        count: usize,
        names: Vec<Arc<str>>,
    },
    Undropped {
        name: Arc<str>,
    },
    Deleted(RowDelete),
    /// The rows of these are on their way back, by the graft with this ID. Release 0.8.0 tells of that at once. So does
    /// any other if that release was running, or a consumer that changes nodes would hear of it twice or never.
    Undeleting {
        graft: u64,
        is_told_at_end: bool,
        deletes: Vec<RowDelete>,
    },
    /// A copy is being filled, by the graft with this ID.
    Restoring(u64),
    /// All that the graft with this ID brings is there.
    Grafted(u64),
    /// The undelete that this entry ends has failed, and its deletion can be taken back again.
    UndeleteFailed,
}

/// The key of a note that is deleted without having been set, so that it is in the log and nowhere else.
#[derive(Debug, PartialEq)]
pub(crate) enum Remark {
    Carried(Vec<StreamPosition>),
    Renamed {
        from: Arc<str>,
        to: Arc<str>,
    },
    /// The names of the fields that the next record drops.
    Dropping(Vec<Arc<str>>),
}

wire_enum!(Remark { 1 => Carried(streams), 2 => Renamed { from, to }, 3 => Dropping(names) });

impl Happened {
    /// It goes by envelopes, so an entry of any level will do.
    pub fn in_entry(entry: &Entry) -> Result<Vec<Self>, DecodeError> {
        let (mut all, mut dropping) = (Vec::new(), Vec::new());
        let mut is_marked = false;
        entry.for_each_record(|record, _| {
            let is_told_at_end = std::mem::replace(&mut is_marked, record.id == records::TOLD_AT_END);
            if record.id == records::GRAFT
                && let Some(Graft { id, source, kind: GraftKind::Undelete { table, deletes }, .. }) =
                    Graft::read(&record.to_record())
            {
                let what = Happening::Undeleting { graft: id, is_told_at_end, deletes };
                all.push(Self { sequence: entry.sequence, scope: Scope::Table(source, table), what });
            }
            let what = Happening::of(entry.sequence, record, &mut dropping)?;
            all.extend(what.map(|what| Self { sequence: entry.sequence, scope: record.scope, what }));
            Ok(())
        })?;
        Ok(all)
    }
}

impl Happening {
    fn of(
        sequence: Sequence,
        record: &RawRecord<'_>,
        dropping: &mut Vec<Arc<str>>,
    ) -> Result<Option<Self>, DecodeError> {
        let for_good = |name| Self::Dropped { name, kind: None, is_final: true };
        Ok(Some(match record.id {
            records::REMARK => match Remark::decode(record.key)? {
                Remark::Carried(streams) => Self::Carried(streams),
                Remark::Renamed { from, to } => Self::Renamed { from, to },
                Remark::Dropping(names) => {
                    *dropping = names;
                    return Ok(None);
                }
            },
            records::CREATE_TABLE => Self::TableCreated,
            records::ADD_COLUMNS => Self::ColumnsAdded(AddColumns::decode(record.body)?.ids()?),
            records::DROP_TABLE => for_good(DropTable::decode(record.body)?.name.into()),
            records::DROP_FIELD => for_good(dropping.pop().unwrap_or_default()),
            records::DROP_FIELDS => Self::FieldsDropped {
                count: DropFields::decode(record.body)?.columns.len(),
                names: std::mem::take(dropping),
            },
            records::HIDE => {
                let Hide { hidden } = Hide::decode(record.body)?;
                let kind =
                    if let Belongings::Field { kind, .. } = hidden.belongings { Some(kind) } else { None };
                Self::Dropped { name: hidden.name, kind, is_final: false }
            }
            records::UNHIDE => Self::Undropped { name: Unhide::decode(record.body)?.name.into() },
            records::DELETE_ROWS => {
                let DeleteRows { rows, nonce } = DeleteRows::decode(record.body)?;
                Self::Deleted(RowDelete { sequence, rows, nonce })
            }
            records::UNDOABLE_DELETE
                if RowDelete::decode(record.body).is_ok_and(|it| it.sequence < sequence) =>
            {
                Self::UndeleteFailed
            }
            records::GRAFT if crate::any_value::is_fence(record) => return Ok(None),
            records::GRAFT if record.tombstone => Self::Grafted(Wire::decode(record.key)?),
            records::GRAFT => match Graft::decode(record.body)? {
                Graft { id, kind: GraftKind::Restore, .. } => Self::Restoring(id),
                _ => return Ok(None),
            },
            _ => return Ok(None),
        }))
    }
}

impl TableSchema {
    /// The table with the names that it had before `later`, which must go on to this version. What `catalog` has destroyed
    /// stays away, and newer columns may stay.
    pub fn before<'h>(
        mut self: Arc<Self>,
        later: impl DoubleEndedIterator<Item = &'h Happened>,
        catalog: &Catalog,
    ) -> Arc<Self> {
        let table = Some((self.database, self.id));
        for Happened { scope, what, .. } in later.rev().filter(|it| it.scope.table() == table) {
            match (what, scope.column()) {
                (Happening::Dropped { name, .. }, None) => Arc::make_mut(&mut self).name = name.clone(),
                (Happening::Dropped { name, kind: Some(kind), .. }, Some(id))
                    if !catalog.is_destroyed(*scope) =>
                {
                    Arc::make_mut(&mut self).without(name).restore(id, name, *kind);
                }
                (Happening::Renamed { from, .. }, Some(id)) => {
                    Arc::make_mut(&mut self).without(from).rename(id, Some(from));
                }
                (Happening::Undropped { .. }, Some(id)) => _ = Arc::make_mut(&mut self).rename(id, None),
                _ => {}
            }
        }
        self
    }

    /// Takes a name from the newer column that has it, if any.
    fn without(&mut self, name: &str) -> &mut Self {
        if let Some(id) = self.column(name).map(|it| it.id) {
            self.rename(id, None);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use windlass_base::StreamId;

    use super::*;

    #[test]
    fn remarks_are_pinned() {
        let place = StreamPosition { stream: StreamId(2), slot: 300 };
        let pinned: [(_, &[u8]); 3] = [
            (Remark::Carried(vec![place]), b"\x01\x01\x02\xac\x02"),
            (Remark::Renamed { from: "a".into(), to: "b".into() }, b"\x02\x01a\x01b"),
            (Remark::Dropping(vec!["a".into()]), b"\x03\x01\x01a"),
        ];
        for (remark, bytes) in pinned {
            assert_eq!((&remark.encode()[..], Remark::decode(bytes).as_ref()), (bytes, Ok(&remark)));
        }
    }
}
