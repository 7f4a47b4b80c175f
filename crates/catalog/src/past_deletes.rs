//! The row deletions that a catalog has forgotten. No listed segment is subject to them, but one in a backup may be.

use std::collections::{BTreeMap, BTreeSet};

use windlass_base::{DatabaseId, DecodeError, Sequence, TableId};

use crate::any_value::is_bar;
use crate::records::{
    DELETE_ROWS, DeleteRows, ERASURE, GRAFT, RETIRE_DELETES, RetireDeletes, SET_RULES, SetRules,
    UNDOABLE_DELETE,
};
use crate::wire::Wire;
use crate::{Entry, Graft, GraftKind, RowDelete};

/// Gathered from the log's entries, in their order. It goes by envelopes, so entries of any level will do.
#[derive(Debug, Default)]
pub struct PastDeletes {
    /// The last entry that it has taken.
    pub sequence: Sequence,
    /// Less those that were taken back.
    deletes: BTreeMap<DatabaseId, Vec<(TableId, RowDelete)>>,
    /// The end of an undelete sets its table's rules again, with the deletion that it has taken back.
    undeleted: BTreeSet<TableId>,
    /// The deletions whose rows are back, though they are on offer again.
    fallen_short: BTreeSet<(TableId, Sequence)>,
    retired_through: BTreeMap<DatabaseId, Sequence>,
    /// See [`crate::Change::note_erasure`].
    restated: BTreeMap<DatabaseId, Vec<(TableId, RowDelete)>>,
}

impl PastDeletes {
    pub fn take(&mut self, entry: &Entry) -> Result<(), DecodeError> {
        self.sequence = entry.sequence;
        entry.for_each_record(|record, _| {
            self.fallen_short.extend(crate::past::fallen_short(record));
            if let Some((database, table)) = record.scope.table().filter(|_| record.id == DELETE_ROWS) {
                let DeleteRows { rows, nonce } = DeleteRows::decode(record.body)?;
                let delete = RowDelete { sequence: entry.sequence, rows, nonce };
                self.deletes.entry(database).or_default().push((table, delete));
            } else if let Some(database) = record.scope.database().filter(|_| record.id == RETIRE_DELETES) {
                let through = self.retired_through.entry(database).or_default();
                *through = RetireDeletes::decode(record.body)?.through.max(*through);
            } else if let Some(database) =
                record.scope.database().filter(|_| record.id == ERASURE && !is_bar(record))
            {
                self.restated.entry(database).or_default().push(Wire::decode(record.key)?);
            } else if let Some((database, table)) = record.scope.table().filter(|_| record.id == SET_RULES)
                && let SetRules::Table(rules) = SetRules::decode(record.body)?
                && !self.undeleted.contains(&table)
            {
                // A copy is born with these.
                self.deletes
                    .entry(database)
                    .or_default()
                    .extend(rules.deletes.into_iter().map(|it| (table, it)));
            } else if record.id == GRAFT
                && let Some(Graft { source, kind: GraftKind::Undelete { table, deletes }, .. }) =
                    Graft::read(&record.to_record())
            {
                self.deletes
                    .entry(source)
                    .or_default()
                    .retain(|it| it.0 != table || !deletes.contains(&it.1));
                self.undeleted.insert(table);
            } else if let Some((database, table)) =
                record.scope.table().filter(|_| record.id == UNDOABLE_DELETE)
                && let Some(delete) =
                    RowDelete::decode(record.body).ok().filter(|it| it.sequence < entry.sequence)
                && !self.fallen_short.contains(&(table, delete.sequence))
            {
                // Its undelete has failed.
                self.deletes.entry(database).or_default().push((table, delete));
            }
            Ok(())
        })
    }

    /// Those that have not been taken back, retired or not.
    pub fn standing(&self, database: DatabaseId) -> &[(TableId, RowDelete)] {
        self.deletes.get(&database).map_or(&[], Vec::as_slice)
    }

    pub fn retired(&self, database: DatabaseId) -> impl Iterator<Item = &(TableId, RowDelete)> {
        let through = self.retired_through.get(&database).copied().unwrap_or_default();
        self.standing(database)
            .iter()
            .filter(move |it| it.1.sequence <= through)
            .chain(self.restated.get(&database).into_iter().flatten())
    }
}
