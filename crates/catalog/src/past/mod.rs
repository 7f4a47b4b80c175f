//! Cuts, and what the catalog knows of the past that they name. `crates/past/README.md` has the design.

mod copy;
mod echo;
mod expiry;
mod failed;
mod last_write;
mod late_cut;
mod offers;
mod reels;
mod seam;
mod settlement;
mod writes;

use bytes::Bytes;
use windlass_base::{ColumnId, ColumnKind, DatabaseId, Sequence, TableId};
use xxhash_rust::xxh3::xxh3_64;

pub use self::copy::{Borrower, DatabaseCopy, Original};
pub(crate) use self::echo::Echo;
pub use self::expiry::FinalExpiry;
pub(crate) use self::failed::fallen_short;
pub use self::last_write::LastWrite;
pub use self::reels::CURSOR_ENTRIES;
pub(crate) use self::seam::Seams;
pub use self::settlement::Settlement;
pub use self::writes::Writes;
use crate::records::{CUTS, GRAFT, UNDOABLE_DELETE};
use crate::wire::Wire;
use crate::{
    Catalog, Change, Database, Entry, Intent, Record, RecordId, Records, RowDelete, Scope, TableRules,
    TableSchema, wire_enum, wire_struct,
};

/// The keys of [`CUTS`]. The first three are the cluster's, and the others a database's.
pub(crate) const LAST_CUT: &[u8] = b"";
pub(crate) const HORIZON: &[u8] = b"h";
pub(crate) const SETBACKS: &[u8] = b"b";
pub(crate) const LAST_ERASURE: &[u8] = b"e";
pub(crate) const LAST_SHORTENING: &[u8] = b"s";
pub(crate) const LAST_GIVEN_UP: &[u8] = b"g";
const LATE_ERASURE: &[u8] = b"l";
const FINAL: &[u8] = b"f";

/// An entry that names a state of the whole cluster: the catalog through it, and every slot that is stamped below it.
///
/// A slot's stamp is from a read of the tail that began after its batches arrived. So whatever was sent after a write
/// outside a cut was acknowledged lies outside it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cut {
    pub sequence: Sequence,
    /// In nanoseconds. It holds every write acknowledged before then. Times rise from cut to cut, but for
    /// [setbacks](Catalog::setbacks).
    pub time: i64,
}

/// A deletion that cannot be taken back. It reaches the past, and stays on record while any from before it is kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Final {
    pub table: TableId,
    pub delete: RowDelete,
}

/// Parts out of the past, which each shard of a database is to list beneath its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Graft {
    /// Random. It names the object that lists the parts.
    pub id: u64,
    pub source: DatabaseId,
    /// They hold what was stamped below this.
    pub below: Sequence,
    /// The entry that began it, which the draft fills in.
    pub since: Sequence,
    /// The wall time after which it no longer holds the past back.
    pub until: i64,
    pub kind: GraftKind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GraftKind {
    /// The rows that the deletions of one statement took are written anew.
    Undelete { table: TableId, deletes: Vec<RowDelete> },
    /// The parts are listed as they are, and the database then gets its name.
    Restore,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PastChange {
    /// Makes a cut, unless there has been one since entry `after`.
    Cut {
        time: i64,
        after: Sequence,
    },
    /// Gives up the past before a cut, with the restores that need it. With `now`, a graft that is not overdue prevents that.
    Horizon {
        cut: Cut,
        now: Option<i64>,
    },
    /// Makes a cut, and gives up all before it.
    Restart {
        time: i64,
    },
    /// While the level is being lowered: gives up all of the past or, once its objects are gone, the records of it.
    Forget {
        is_cleared: bool,
    },
    /// Creates a dropped database with empty tables, to be filled by the next three and then brought back.
    BeginCopy {
        source: DatabaseId,
        name: String,
        nonce: u64,
        until: i64,
        tables: Vec<String>,
    },
    /// The IDs below `next_column` that `columns` leaves out are those of dropped fields.
    CopyTable {
        database: DatabaseId,
        table: TableId,
        columns: Vec<(ColumnId, (String, ColumnKind))>,
        next_column: ColumnId,
        rules: TableRules,
    },
    CopyDatabase {
        database: DatabaseId,
        copy: DatabaseCopy,
    },
    /// Refused if its past is no longer kept.
    Graft {
        database: DatabaseId,
        graft: Graft,
    },
    /// Ends the grafts up to entry `through`. The requester must know that every shard has carried them out.
    EndGrafts {
        database: DatabaseId,
        through: Sequence,
    },
    /// Changes nothing. Its intent is refused if a deletion from after this entry can be taken back.
    NoUndoSince {
        entry: Sequence,
    },
    /// Refused while a restore or an undelete is reading the database's past, since that counts on the raw rows.
    Settle {
        database: DatabaseId,
        settlement: Settlement,
    },
    /// Goes with the trimming of rows that no reel has. It makes a cut and gives up all before it, so that the past stays
    /// whole from its horizon on. Refused unless [nothing can read them](Catalog::may_forgo_rows).
    ForgoRows,
}

wire_struct!(Cut { sequence, time });
wire_struct!(Final { table, delete });
wire_struct!(Graft { id, source, below, since, until, kind });
wire_enum!(GraftKind { 1 => Undelete { table, deletes }, 2 => Restore });
wire_enum!(PastChange {
    1 => Cut { time, after },
    2 => Horizon { cut, now },
    3 => Restart { time },
    4 => Forget { is_cleared },
    5 => BeginCopy { source, name, nonce, until, tables },
    6 => CopyTable { database, table, columns, next_column, rules },
    7 => CopyDatabase { database, copy },
    8 => Graft { database, graft },
    9 => EndGrafts { database, through },
    10 => NoUndoSince { entry },
    11 => Settle { database, settlement },
    12 => ForgoRows,
});

impl From<PastChange> for Change {
    fn from(change: PastChange) -> Self {
        Self::Past(change.into())
    }
}

impl From<PastChange> for Intent {
    fn from(change: PastChange) -> Self {
        Change::from(change).into()
    }
}

impl<'a> Wire<'a> for Box<PastChange> {
    fn put(&self, out: &mut Vec<u8>) {
        PastChange::put(self, out);
    }

    fn take(reader: &mut crate::wire::Reader<'a>) -> Result<Self, crate::wire::DecodeError> {
        PastChange::take(reader).map(Self::new)
    }
}

impl PastChange {
    /// See [`Change::undoes`]. The past goes on until the end of a lowering, which may be abandoned.
    pub(crate) fn undoes(&self) -> bool {
        !matches!(
            self,
            Self::BeginCopy { .. }
                | Self::CopyTable { .. }
                | Self::CopyDatabase { .. }
                | Self::Graft { .. }
                | Self::Settle { .. }
                | Self::ForgoRows
        )
    }
}

/// With no body, the record deletes the setting.
pub(crate) fn setting(id: RecordId, scope: Scope, key: &[u8], body: Option<Vec<u8>>) -> Record {
    let (tombstone, key) = (body.is_none(), Bytes::copy_from_slice(key));
    Record { id, skip_safe: false, tombstone, scope, key, body: body.unwrap_or_default().into() }
}

fn note(id: RecordId, scope: Scope, key: &[u8], body: Vec<u8>) -> Record {
    Record { skip_safe: true, ..setting(id, scope, key, Some(body)) }
}

pub(crate) fn tombstone(record: &Record) -> Record {
    Record { tombstone: true, body: Bytes::new(), ..record.clone() }
}

/// Such keys sort in the log's order. The deletions of one statement have one nonce.
pub(crate) fn key_of(delete: &RowDelete) -> Vec<u8> {
    [delete.sequence.0, delete.nonce, xxh3_64(&delete.rows.encode())].map(u64::to_be_bytes).concat()
}

impl Cut {
    /// Two nodes may date cuts this far apart, in nanoseconds, since each believes its clock within 5 s of the store's.
    pub const SKEW: i64 = 10_000_000_000;
    /// Only the newest [setbacks](Catalog::setbacks) are on record.
    pub const MAX_SETBACKS: usize = 256;

    pub fn in_entry(entry: &Entry) -> Option<Self> {
        let mut records = Records::new(&entry.records).map_while(Result::ok);
        let found = records.find(|it| it.id == CUTS && it.scope == Scope::Cluster && it.key == LAST_CUT)?;
        Self::decode(found.body).ok()
    }
}

impl Final {
    pub(crate) fn record(&self, database: DatabaseId) -> Record {
        let key = [FINAL, &key_of(&self.delete), &self.table.encode()].concat();
        setting(CUTS, Scope::Database(database), &key, Some(self.encode()))
    }

    /// The change that puts it on record.
    pub fn note(&self, database: DatabaseId) -> Change {
        Change::Attach(self.record(database))
    }

    /// The change that takes it off the record.
    pub fn forget(&self, database: DatabaseId) -> Change {
        Change::Attach(tombstone(&self.record(database)))
    }
}

impl Graft {
    pub fn read(record: &Record) -> Option<Self> {
        Self::decode(&record.body).ok().filter(|_| record.id == GRAFT)
    }

    pub(crate) fn record(&self, database: DatabaseId) -> Record {
        setting(GRAFT, Scope::Database(database), &self.id.encode(), Some(self.encode()))
    }
}

impl Catalog {
    pub fn last_cut(&self) -> Option<Cut> {
        Cut::decode(self.attachments.get(CUTS, Scope::Cluster, LAST_CUT)?).ok()
    }

    /// The oldest cut of which nothing has been deleted. Without one, no past is kept.
    pub fn horizon(&self) -> Option<Cut> {
        Cut::decode(self.attachments.get(CUTS, Scope::Cluster, HORIZON)?).ok()
    }

    /// The cuts after the horizon that are dated well before the one before them, since the clocks had been set back.
    pub fn setbacks(&self) -> Vec<Cut> {
        let all =
            self.attachments.get(CUTS, Scope::Cluster, SETBACKS).and_then(|it| Vec::<Cut>::decode(it).ok());
        all.into_iter()
            .flatten()
            .filter(|it| self.horizon().is_some_and(|first| first.sequence < it.sequence))
            .collect()
    }

    /// Whether a deletion that is made now can be taken back. During a lowering the past is about to end.
    pub fn offers_undo(&self) -> bool {
        self.horizon().is_some() && !self.is_undoing(CUTS)
    }

    /// Whether the state below this entry is kept.
    pub fn keeps(&self, below: Sequence) -> bool {
        self.horizon().is_some_and(|horizon| horizon.sequence <= below)
    }

    /// Whether the past has been given up since a graft began, so that only the parts in its list are kept. A promoted
    /// site has copied the rest too, which lasts until its horizon first moves.
    pub fn has_outlasted_its_past(&self, graft: &Graft) -> bool {
        let is_of_promotion = |horizon: Cut| self.promotions().any(|it| it.as_of == horizon.time);
        !self.keeps(graft.below) && !self.horizon().is_some_and(is_of_promotion)
    }

    /// Whether a graft keeps the horizon from moving at the wall time `now`.
    pub fn holds_past_for(&self, graft: &Graft, now: i64) -> bool {
        now < graft.until && !self.has_outlasted_its_past(graft)
    }

    /// The change that has a database's past scrubbed of all that is erased by now.
    pub fn call_for_scrub(&self, database: DatabaseId) -> Change {
        Change::Attach(setting(CUTS, Scope::Database(database), LATE_ERASURE, Some(self.sequence().encode())))
    }

    /// Those of all databases, each with the one that it goes into.
    pub fn grafts(&self) -> impl Iterator<Item = (DatabaseId, Graft)> {
        self.databases().flat_map(|database| database.grafts().map(|graft| (database.id, graft)))
    }
}

impl Database {
    /// In the log's order.
    pub fn finals(&self) -> impl Iterator<Item = Final> {
        self.final_records().filter_map(|it| Final::decode(&it.body).ok())
    }

    pub(crate) fn final_records(&self) -> impl Iterator<Item = &Record> {
        self.attachments.of_type(CUTS).filter(|it| it.key.starts_with(FINAL))
    }

    /// An entry at or after the last that destroyed some of its data at once.
    pub fn last_erasure(&self) -> Option<Sequence> {
        self.entry_noted(LAST_ERASURE).max(self.late_erasure())
    }

    /// When erasures were last put on record that had been made without one. See [`Catalog::call_for_scrub`].
    pub fn late_erasure(&self) -> Option<Sequence> {
        self.entry_noted(LATE_ERASURE)
    }

    fn entry_noted(&self, key: &[u8]) -> Option<Sequence> {
        Wire::decode(self.attachments.get(CUTS, Scope::Database(self.id), key)?).ok()
    }

    /// The last entry that shortened a retention for good.
    pub fn last_final_shortening(&self) -> Option<Sequence> {
        self.entry_noted(LAST_SHORTENING)
    }

    pub fn grafts(&self) -> impl Iterator<Item = Graft> {
        self.attachments.of_type(GRAFT).filter_map(Graft::read)
    }

    /// Whether a graft that has ended did so because its past was given up.
    pub fn has_given_up(&self, graft: &Graft) -> bool {
        let ids = self.attachments.get(CUTS, Scope::Database(self.id), LAST_GIVEN_UP);
        ids.and_then(|ids| Vec::<u64>::decode(ids).ok()).is_some_and(|ids| ids.contains(&graft.id))
    }

    /// The graft that is taking a deletion from this table back.
    pub fn undeleting(&self, table: TableId) -> Option<Graft> {
        self.grafts()
            .find(|graft| matches!(graft.kind, GraftKind::Undelete { table: its, .. } if its == table))
    }
}

impl TableSchema {
    /// Its deletions that are not final and have not been taken back, in the log's order. Some may be before the horizon.
    pub fn undoable_deletes(&self) -> impl Iterator<Item = RowDelete> {
        self.attachments.of_type(UNDOABLE_DELETE).filter_map(|it| RowDelete::decode(&it.body).ok())
    }
}

/// A note on the table, so that no root carries it, and any number can wait to be taken back.
pub(crate) fn undoable_note(scope: Scope, delete: &RowDelete) -> Record {
    note(UNDOABLE_DELETE, scope, &key_of(delete), delete.encode())
}
