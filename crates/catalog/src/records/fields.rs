//! Fields that are dropped many at a time.

use windlass_base::{ColumnId, DecodeError, Sequence};

use super::rules::free_field_names;
use super::{Effect, Event, WRONG_SCOPE, ensure};
use crate::schema::MAX_COLUMN_IDS;
use crate::{Catalog, Scope, TableSchema, wire_struct};

/// Column IDs in rising order, as stretches of consecutive ones: the first of each, and how many follow it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ColumnSet {
    stretches: Vec<(ColumnId, u32)>,
}

wire_struct!(ColumnSet { stretches });

impl ColumnSet {
    /// The IDs, unless the set is malformed.
    pub fn ids(&self) -> Result<impl Iterator<Item = ColumnId> + '_, DecodeError> {
        self.stretches.iter().try_fold(0, |least, &(first, more)| {
            let end = u64::from(first.0) + u64::from(more) + 1;
            ensure(
                least <= u64::from(first.0) && end <= MAX_COLUMN_IDS as u64,
                "column IDs are out of order",
            )?;
            Ok(end)
        })?;
        Ok(self.stretches.iter().flat_map(|&(first, more)| (first.0..=first.0 + more).map(ColumnId)))
    }

    pub fn len(&self) -> usize {
        self.stretches.iter().map(|&(_, more)| more as usize + 1).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.stretches.is_empty()
    }
}

/// From IDs in rising order.
impl FromIterator<ColumnId> for ColumnSet {
    fn from_iter<I: IntoIterator<Item = ColumnId>>(ids: I) -> Self {
        let mut stretches = Vec::<(ColumnId, u32)>::new();
        for id in ids {
            match stretches.last_mut() {
                Some((first, more)) if first.0 + *more + 1 == id.0 => *more += 1,
                _ => stretches.push((id, 0)),
            }
        }
        Self { stretches }
    }
}

/// Drops fields of the table of its scope, as `DropField` does each. In a checkpoint it may also name the IDs that
/// come next, which it then uses up.
#[derive(Debug)]
pub(crate) struct DropFields {
    pub columns: ColumnSet,
}

wire_struct!(DropFields { columns });

impl Event for DropFields {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let ids = self.columns.ids()?;
        free_field_names(catalog, scope, |rules, sequence| {
            rules.dropped_fields.extend(ids.map(|id| (id, sequence)));
            // This merges the two sorted runs in one pass.
            rules.dropped_fields.sort_by_key(|&(id, _)| id);
        })
    }

    fn apply_to_table(self, scope: Scope, table: &mut Option<TableSchema>) -> Effect {
        let (Scope::Table(database, id), Some(table)) = (scope, table) else { return Err(WRONG_SCOPE) };
        self.columns.ids()?.try_for_each(|column| {
            if column == table.next_column() {
                table.skip_column();
                return Ok(());
            }
            table.attachments.drop_scope(Scope::Column(database, id, column));
            ensure(table.rename(column, None), "a record names a field that does not exist")
        })
    }
}

/// In a checkpoint's root: the dropped fields of the table of its scope, with their entries. From its level on,
/// `DatabaseRules` leaves them out, since it would take six bytes for each.
#[derive(Debug)]
pub(crate) struct DroppedFields {
    pub drops: Vec<(Sequence, ColumnSet)>,
}

wire_struct!(DroppedFields { drops });

impl DroppedFields {
    /// From IDs in rising order, each with the entry that dropped it.
    pub fn of(fields: &[(ColumnId, Sequence)]) -> Self {
        let drop = |same: &[(ColumnId, Sequence)]| (same[0].1, same.iter().map(|&(id, _)| id).collect());
        Self { drops: fields.chunk_by(|a, b| a.1 == b.1).map(drop).collect() }
    }
}

impl Event for DroppedFields {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let Scope::Table(database, table) = scope else { return Err(WRONG_SCOPE) };
        let mut fields = Vec::<(ColumnId, Sequence)>::new();
        for (sequence, columns) in &self.drops {
            for id in columns.ids()? {
                ensure(fields.last().is_none_or(|&(last, _)| last < id), "column IDs are out of order")?;
                fields.push((id, *sequence));
            }
        }
        catalog.database_mut(database)?.edit_rules(table, |rules| rules.dropped_fields = fields);
        Ok(())
    }
}
