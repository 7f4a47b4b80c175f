//! Finding the withdrawals in a log's entries.

use std::collections::{BTreeMap, BTreeSet};

use windlass_base::{ColumnId, DatabaseId, DecodeError, RollupId, Sequence, TableId};

use super::{Withdrawal, Withdrawn};
use crate::records::{self, AddColumns, DeleteRows, DropFields, DropRollup, PutRollup, SetRetention};
use crate::wire::Wire;
use crate::{
    Catalog, Change, ColumnSet, Entry, Graft, GraftKind, RawRecord, Record, Records, RowDelete, Scope,
};

/// A copy that has read more tables of a database counts as one of them all.
const MAX_NAMED_TABLES: usize = 1000;

/// Gathers them from entries, in their order.
#[derive(Debug, Default)]
pub struct Withdrawals {
    pub all: Vec<Withdrawal>,
    /// The catalog before the first entry, if it is known.
    base: Option<Catalog>,
    /// The databases and tables that restores and statements have read.
    copied: BTreeSet<Scope>,
    /// Those that have got a rollup.
    rolled_up: BTreeSet<Scope>,
    /// The databases that were dropped with their grants, and could be brought back.
    without_grants: BTreeSet<Scope>,
    /// What those entries have created, and the first column that they have added to each table.
    born: BTreeSet<Scope>,
    born_rollups: BTreeSet<RollupId>,
    first_columns: BTreeMap<TableId, ColumnId>,
    /// The last entry that was a promotion.
    promotion: Option<Sequence>,
}

impl Withdrawals {
    /// For the entries after `catalog`. A site that takes over from there calls off the restores that are under way.
    pub fn after(catalog: &Catalog) -> Self {
        let restores = catalog.grafts().map(|it| it.1).filter(|it| it.kind == GraftKind::Restore);
        let copied = restores.map(|it| Scope::Database(it.source)).collect();
        Self { base: Some(catalog.clone()), copied, ..Self::default() }
    }

    /// The records of an entry that [`Self::all`] depends on.
    pub fn telling_records(entry: &Entry) -> Vec<u8> {
        const NOTED: [crate::RecordId; 7] = [
            records::COPIED,
            records::GRAFT,
            records::HIDE,
            records::UNHIDE,
            records::PROMOTION,
            records::PUT_ROLLUP,
            records::UNDOABLE_DELETE,
        ];
        let tells =
            |it: &RawRecord<'_>| NOTED.contains(&it.id) || is_of_grants(it) || Withdrawn::by(it) != Ok(None);
        let mut out = Vec::new();
        Records::new(&entry.records).flatten().filter(tells).for_each(|it| it.put(&mut out));
        out
    }

    pub fn take(&mut self, entry: &Entry) -> Result<(), DecodeError> {
        self.take_records(entry.sequence, entry.author.wall_time, &entry.records)
    }

    /// The same for the records of an entry that was put at the wall time `time`.
    pub fn take_records(&mut self, sequence: Sequence, time: i64, records: &[u8]) -> Result<(), DecodeError> {
        let changes_grants = Records::new(records).flatten().any(|it| is_of_grants(&it) && !it.tombstone);
        for record in Records::new(records) {
            let record = &record?;
            self.note(sequence, record, changes_grants)?;
            let Some((scope, mut what)) = Withdrawn::by(record)? else { continue };
            if let Withdrawn::Period { now: now @ i64::MIN, .. } = &mut what {
                // Under a rollup the record may have no time.
                *now = time;
            }
            if self.base.as_ref().is_some_and(|base| has_lapsed(base, scope, &what, time)) {
                continue;
            }
            if record.id == records::DROP_DATABASE && !changes_grants && !self.without_grants.contains(&scope)
            {
                what = Withdrawn::AllButGrants;
            }
            let moved = self.moved(scope, &what);
            self.all.push(Withdrawal { sequence, scope, what, may_have_moved: !moved.is_empty() });
            let tables: Option<Vec<_>> = moved.iter().map(|it| Some(it.table()?.1)).collect();
            if let Some(tables) = tables.filter(|it| scope.table().is_none() && !it.is_empty()) {
                self.all.push(Withdrawal {
                    sequence,
                    scope,
                    what: Withdrawn::OnlyMoved(tables),
                    may_have_moved: true,
                });
            }
        }
        Ok(())
    }

    /// The databases and tables, around or within a withdrawal's scope, of whose move it may be the end.
    fn moved(&self, scope: Scope, what: &Withdrawn) -> BTreeSet<Scope> {
        let read = match what {
            // These take the figures of every rollup too.
            Withdrawn::All | Withdrawn::AllButGrants | Withdrawn::Fields(_) => vec![&self.copied],
            Withdrawn::Rollup(_) | Withdrawn::Period { .. } => vec![&self.copied, &self.rolled_up],
            _ => Vec::new(),
        };
        let overlaps = |it: &&Scope| {
            it.database() == scope.database()
                && it.table().zip(scope.table()).is_none_or(|(one, other)| one == other)
        };
        read.into_iter().flatten().filter(overlaps).copied().collect()
    }

    fn note(
        &mut self,
        sequence: Sequence,
        record: &RawRecord<'_>,
        changes_grants: bool,
    ) -> Result<(), DecodeError> {
        match record.id {
            records::COPIED => {
                let tables = if record.body.is_empty() { Vec::new() } else { Wire::decode(record.body)? };
                self.copied.extend(scopes_of(Wire::decode(record.key)?, &tables));
            }
            _ if record.tombstone => {}
            records::CREATE_DATABASE | records::CREATE_TABLE => _ = self.born.insert(record.scope),
            records::ADD_COLUMNS if let Some((_, table)) = record.scope.table() => {
                self.first_columns.entry(table).or_insert(AddColumns::decode(record.body)?.first);
            }
            records::PUT_ROLLUP if let Some(database) = record.scope.database() => {
                let PutRollup { rollup } = PutRollup::decode(record.body)?;
                if rollup.since == sequence {
                    self.born_rollups.insert(rollup.id);
                    self.rolled_up.extend(scopes_of(database, &rollup.terms.tables));
                }
            }
            records::GRAFT
                if let Graft { source, kind: GraftKind::Restore, .. } = Graft::decode(record.body)? =>
            {
                self.copied.insert(Scope::Database(source));
            }
            records::HIDE if changes_grants => _ = self.without_grants.insert(record.scope),
            records::UNHIDE => _ = self.without_grants.remove(&record.scope),
            records::PROMOTION => self.promotion = Some(sequence),
            // This follows the record of a deletion that can be taken back. A promotion's stands for a final one.
            records::UNDOABLE_DELETE if self.promotion != Some(sequence) => {
                let RowDelete { sequence: made, rows, .. } = RowDelete::decode(record.body)?;
                let what = Withdrawn::Rows(rows);
                self.all.pop_if(|it| {
                    (made, it.sequence, it.scope, &it.what) == (sequence, made, record.scope, &what)
                });
            }
            _ => {}
        }
        Ok(())
    }

    /// Those that concern what was there before the first entry. Another history has given the newer IDs to other things.
    pub fn of_older_things(&self) -> Vec<Withdrawal> {
        let narrowed = |it: &Withdrawal| {
            let within = [it.scope.database().map(Scope::Database), Some(it.scope)];
            within.iter().flatten().all(|scope| !self.born.contains(scope)).then_some(())?;
            let first = it.scope.table().and_then(|(_, table)| self.first_columns.get(&table));
            let is_old = |id: &ColumnId| first.is_none_or(|first| id < first);
            let what = match &it.what {
                Withdrawn::Fields(columns) => {
                    let old: ColumnSet = columns.ids().ok()?.filter(is_old).collect();
                    (!old.is_empty()).then_some(Withdrawn::Fields(old))?
                }
                Withdrawn::Rows(rows) if !rows.tags.iter().all(|tag| is_old(&tag.0)) => return None,
                Withdrawn::Rollup(id) if self.born_rollups.contains(id) => return None,
                Withdrawn::OnlyMoved(_) => return None,
                what => what.clone(),
            };
            Some(Withdrawal { what, ..*it })
        };
        self.all.iter().filter_map(narrowed).collect()
    }
}

/// With no tables, it is all of the database.
fn scopes_of(database: DatabaseId, tables: &[TableId]) -> impl Iterator<Item = Scope> {
    let whole = tables.is_empty().then_some(Scope::Database(database));
    tables.iter().map(move |&table| Scope::Table(database, table)).chain(whole)
}

fn is_of_grants(record: &RawRecord<'_>) -> bool {
    matches!(record.id, records::TOKEN | records::TOKEN_V2 | records::GROUP)
}

/// Whether it only ends, at the wall time `time`, an undo window that had begun in `base`. The other site has that too, and may
/// have taken the change back.
fn has_lapsed(base: &Catalog, scope: Scope, what: &Withdrawn, time: i64) -> bool {
    let database = scope.database().and_then(|id| base.database(id));
    let until = match *what {
        Withdrawn::All => base.hidden(scope).map(|it| it.until),
        Withdrawn::Fields(ref columns) if columns.len() == 1 => {
            let field = scope.table().zip(columns.ids().ok().and_then(|mut ids| ids.next()));
            field.and_then(|((of, table), id)| base.hidden(Scope::Column(of, table, id))).map(|it| it.until)
        }
        Withdrawn::Rollup(id) => database.and_then(|it| it.rollup(id)?.dropped_until),
        Withdrawn::Period { retention, .. } => {
            let pending = database.and_then(|it| it.shortening(scope.table().map(|it| it.1)));
            pending.filter(|it| it.retention == retention).map(|it| it.until)
        }
        _ => None,
    };
    until.is_some_and(|until| until <= time)
}

impl Withdrawn {
    fn by(record: &RawRecord<'_>) -> Result<Option<(Scope, Self)>, DecodeError> {
        let what = match (record.id, record.scope) {
            _ if is_of_grants(record) && record.tombstone => Self::Token(Wire::decode(record.key)?),
            (records::DROP_FIELD | records::PURGE, Scope::Column(database, table, column)) => {
                return Ok(Some((
                    Scope::Table(database, table),
                    Self::Fields([column].into_iter().collect()),
                )));
            }
            (records::DROP_DATABASE | records::DROP_TABLE | records::PURGE, _) => Self::All,
            (records::DROP_FIELDS, _) => Self::Fields(DropFields::decode(record.body)?.columns),
            (records::DELETE_ROWS, _) => Self::Rows(DeleteRows::decode(record.body)?.rows),
            (records::DROP_ROLLUP, _) => Self::Rollup(DropRollup::decode(record.body)?.id),
            (records::SET_RETENTION, _) => {
                let SetRetention { retention, now } = SetRetention::decode(record.body)?;
                Self::Period { retention, now }
            }
            _ => return Ok(None),
        };
        Ok(Some((record.scope, what)))
    }
}

impl Catalog {
    /// What a statement commits once it has saved rows that it read from some databases or tables, so that a standby which
    /// lacks any of those rows also lacks this. Each deletes a note that was never set.
    pub fn notes_of_copy(&self, sources: &BTreeSet<Scope>) -> Vec<Change> {
        let note = |id: DatabaseId| {
            let own = sources.iter().filter(|it| it.database() == Some(id));
            let tables: Option<Vec<_>> = own.map(|it| Some(it.table()?.1)).collect();
            let body =
                tables.filter(|it| it.len() <= MAX_NAMED_TABLES).map(|it| it.encode()).unwrap_or_default();
            let (scope, key, body) = (Scope::Cluster, id.encode().into(), body.into());
            Change::Attach(Record { id: records::COPIED, skip_safe: true, tombstone: true, scope, key, body })
        };
        let databases = BTreeSet::from_iter(sources.iter().filter_map(|it| it.database()));
        self.standbys().next().map_or_else(Vec::new, |_| databases.into_iter().map(note).collect())
    }
}
