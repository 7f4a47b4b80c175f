//! What operators have decided about a table's data: how long it is kept, and what was taken out of it.
//!
//! Flushes, compactions and scans need these without loading a schema, so every node holds them all.

use std::time::Duration;

use windlass_base::{ColumnId, Sequence, TableId};

/// The most row deletions that a table may have in force. Those that are covered or retired do not count.
pub const MAX_DELETES_PER_TABLE: usize = 1000;
/// The same for all tables of a database together, since every checkpoint's root carries them.
pub const MAX_DELETES_PER_DATABASE: usize = 20_000;
/// The most bytes of tag values in one row deletion.
pub const MAX_DELETE_TAG_BYTES: usize = 4096;

/// The rules of one table. Most tables have none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TableRules {
    /// The last entry that dropped or renamed one of its fields, deleted rows, retired deletions or lengthened
    /// its own retention. Writes stamped before it must be resolved again.
    pub invalidated: Sequence,
    /// Overrides its database's. `Duration::MAX` keeps data for ever.
    pub retention: Option<Duration>,
    /// In ID order, each with the entry that dropped it. Their stored values are never read again.
    pub dropped_fields: Vec<(ColumnId, Sequence)>,
    /// In log order.
    pub deletes: Vec<RowDelete>,
    /// Read through [`crate::Database::expiries`].
    pub(crate) expiries: Vec<Expiry>,
}

/// What had expired when a retention period was lengthened. It stays expired, or a value whose overwrite is
/// already gone from the store could show again. So this deletes the rows before `before` of every batch
/// stamped below `sequence`, and later backfill is kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Expiry {
    pub sequence: Sequence,
    pub before: i64,
    /// For a database's: the tables that had a period of their own then, in ID order.
    pub exempt: Vec<TableId>,
}

impl Expiry {
    /// Adds this to a list, in place of those it covers.
    pub fn add_to(self, expiries: &mut Vec<Self>) {
        let covers = |earlier: &Self| {
            earlier.before <= self.before && self.exempt.iter().all(|&table| earlier.spares(table))
        };
        expiries.retain(|earlier| !covers(earlier));
        expiries.push(self);
    }

    pub fn spares(&self, table: TableId) -> bool {
        self.exempt.binary_search(&table).is_ok()
    }
}

/// Which rows of a table to delete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowFilter {
    /// The first and last time, both included, in nanoseconds.
    pub first: i64,
    pub last: i64,
    /// A row must have every one of these tag values, or [any](Self::ANY_VALUE). In the catalog they are in column order.
    pub tags: Vec<(ColumnId, String)>,
}

/// A deletion of the matching rows of every batch stamped below `sequence`, and of no others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowDelete {
    pub sequence: Sequence,
    pub rows: RowFilter,
    /// Chosen by the requester, so that a resend does not also delete what was written in between.
    pub nonce: u64,
}

impl TableRules {
    pub(crate) const NONE: &'static Self = &Self {
        invalidated: Sequence(0),
        retention: None,
        dropped_fields: Vec::new(),
        deletes: Vec::new(),
        expiries: Vec::new(),
    };

    pub fn is_field_dropped(&self, column: ColumnId) -> bool {
        self.dropped_fields.binary_search_by_key(&column, |&(id, _)| id).is_ok()
    }

    /// The deletions that apply to data stamped `stamp`.
    pub fn deletes_after(&self, stamp: Sequence) -> &[RowDelete] {
        &self.deletes[self.deletes.partition_point(|delete| delete.sequence <= stamp)..]
    }
}

impl RowFilter {
    /// Stands for every value of a tag. It needs [`crate::records::ANY_VALUE`].
    pub const ANY_VALUE: &str = windlass_batch::SeriesKey::ANY_VALUE;

    pub fn takes_any_value(&self) -> bool {
        self.tags.iter().any(|it| it.1 == Self::ANY_VALUE)
    }

    /// Whether it matches the row at `time` whose tags have the values that `tag` gives.
    pub fn matches<'a>(&self, time: i64, tag: impl Fn(ColumnId) -> Option<&'a str>) -> bool {
        (self.first..=self.last).contains(&time)
            && self
                .tags
                .iter()
                .all(|(id, value)| tag(*id).is_some_and(|its| its == value || value == Self::ANY_VALUE))
    }

    /// Whether it matches every row that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.first <= other.first
            && other.last <= self.last
            && self.tags.iter().all(|tag| other.tags.contains(tag))
    }
}
