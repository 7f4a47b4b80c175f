//! A database that is made as a copy of another's past, and shares its segments.
//!
//! The copy is an ordinary database. Its tables have new IDs, in the order of the old ones, and their columns have the
//! same IDs. Its rules keep their sequences, since the segments keep their stamps.

use std::sync::Arc;
use std::time::Duration;

use windlass_base::{DatabaseId, Sequence, TableId};

use super::{Echo, Final, FinalExpiry, PastChange, seam, setting};
use crate::records::{BORROWER, DESCRIPTION, UNIT};
use crate::rollup::Horizon;
use crate::rules::Expiry;
use crate::wire::Wire;
use crate::{
    Catalog, Change, Database, Intent, Record, Rollup, RollupTerms, RowDelete, Scope, TableSchema,
    wire_struct,
};

/// Marks a copy for as long as it or its past may list another database's segments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Borrower {
    /// By which its maker finds it.
    pub nonce: u64,
    pub first_table: TableId,
    /// The databases in whose folders those segments lie.
    pub lenders: Vec<DatabaseId>,
    /// The entry by which every shard had listed them.
    pub whole_since: Option<Sequence>,
}

/// What a copy takes over that is no single table's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DatabaseCopy {
    pub(crate) retention: Option<Duration>,
    pub(crate) expiries: Vec<Expiry>,
    pub(crate) rollups: Vec<Rollup>,
    /// What had expired by this wall time stays so, and nothing expires later.
    pub(crate) as_of: i64,
}

wire_struct!(Borrower { nonce, first_table, lenders, whole_since });
wire_struct!(DatabaseCopy { retention, expiries, rollups, as_of });

impl Borrower {
    pub(crate) fn record(&self, database: DatabaseId) -> Record {
        setting(BORROWER, Scope::Database(database), &[], Some(self.encode()))
    }

    /// The change for a database that needs no other's segments any more.
    pub fn end(database: DatabaseId) -> Change {
        Change::Attach(setting(BORROWER, Scope::Database(database), &[], None))
    }
}

impl Database {
    pub fn borrower(&self) -> Option<Borrower> {
        Borrower::decode(self.attachments.get(BORROWER, Scope::Database(self.id), &[])?).ok()
    }

    /// Whether it had all its rows at this entry, as any but a copy has.
    pub fn is_whole_at(&self, entry: Sequence) -> bool {
        self.borrower().is_none_or(|it| it.whole_since.is_some_and(|since| since <= entry))
    }
}

impl Catalog {
    /// Whether a restore or an undelete has begun to take rows out of a database's past, and has not ended.
    pub fn is_past_being_read(&self, database: DatabaseId) -> bool {
        self.grafts().any(|it| it.1.source == database)
            || self.borrowers_of(database).any(|copy| !copy.is_whole_at(self.sequence))
    }

    /// The databases that may list segments in the folder of `lender`, which may have been dropped.
    pub fn borrowers_of(&self, lender: DatabaseId) -> impl Iterator<Item = &Arc<Database>> {
        self.databases().filter(move |it| it.borrower().is_some_and(|it| it.lenders.contains(&lender)))
    }
}

/// A database as a cut had it.
pub struct Original {
    pub database: Arc<Database>,
    /// Those to be copied, by rising ID.
    pub tables: Vec<Arc<TableSchema>>,
    /// The cut's entry.
    pub sequence: Sequence,
    /// The wall time that was asked for.
    pub as_of: i64,
}

impl Original {
    /// The names of its views and tables without time, which are not copied.
    pub fn definitions(&self) -> impl Iterator<Item = &str> {
        self.database.definitions().filter_map(crate::asset::name_defined_by)
    }

    /// The intents that follow [`PastChange::BeginCopy`]. What `source` has destroyed since is left out.
    pub fn fill(&self, source: &Database, copy: &Database, first_table: TableId) -> Vec<Intent> {
        let (own, shared): (Vec<_>, Vec<_>) =
            self.expired(source).into_iter().partition(FinalExpiry::is_of_one);
        let tables = self.renumbered(first_table);
        let tables = tables.map(|(schema, table)| self.copy_table(source, schema, copy, table, &own));
        let whole = PastChange::CopyDatabase {
            database: copy.id,
            copy: self.copy_database(source, first_table, [&own, &shared]),
        };
        let seams = self.seams(source, copy.id, first_table).into_iter().map(Intent::from);
        tables.chain(seams).chain([whole.into()]).collect()
    }

    /// The copy's rollups get all that the source's have by now.
    fn seams(&self, source: &Database, copy: DatabaseId, first: TableId) -> Vec<Change> {
        let (mut all, newer) = (Vec::new(), TableId(first.0 + self.tables.len() as u32));
        for rollup in self.database.listed_rollups().filter_map(|it| source.rollup(it.id)) {
            let runs =
                rollup.seams().chunk_by(|a, b| a.sequence == b.sequence && !a.is_of_one() && !b.is_of_one());
            for run in runs {
                let FinalExpiry { sequence, before, .. } = run[0];
                let is_divided = |it: &(&Arc<TableSchema>, _)| run.iter().any(|seam| seam.covers(it.0.id));
                let (divided, whole): (Vec<_>, Vec<_>) = self.renumbered(first).partition(is_divided);
                let seams = match divided[..] {
                    [] => Vec::new(),
                    [(_, table)] => vec![FinalExpiry::of_one(sequence, before, table)],
                    _ => FinalExpiry::of_all_but(
                        (sequence, newer),
                        before,
                        whole.iter().map(|it| it.1).collect(),
                    ),
                };
                all.extend(seams.iter().map(|it| Change::Attach(seam::record(copy, rollup.id, it))));
            }
        }
        all
    }

    /// The changes that tell every release's repair of the deletions which the copy is born with.
    pub fn restate(&self, source: &Database, copy: DatabaseId, first_table: TableId) -> Vec<Change> {
        let of_table = |(schema, table): (&Arc<TableSchema>, _)| {
            self.deletes(source, schema.id).into_iter().map(move |it| Change::note_erasure(copy, table, it))
        };
        self.renumbered(first_table).flat_map(of_table).collect()
    }

    /// The final deletions whose rows the copy's segments may still hold, and so its own past.
    pub fn finals(&self, source: &Database, first_table: TableId) -> Vec<Final> {
        let renumber = |Final { table, delete }| {
            let position = self.tables.binary_search_by_key(&table, |it| it.id).ok()?;
            let may_be_held =
                delete.sequence > self.sequence || !self.database.rules(table).deletes.is_empty();
            may_be_held.then_some(Final { table: TableId(first_table.0 + position as u32), delete })
        };
        let apart = |Echo { delete, tables }| {
            let copied = tables
                .into_iter()
                .filter(|table| self.tables.binary_search_by_key(table, |it| it.id).is_ok());
            copied.map(move |table| Final { table, delete: delete.clone() })
        };
        let all = source.finals().chain(source.echoes().flat_map(apart)).chain(self.fringes(source));
        all.filter_map(renumber).collect()
    }

    /// The later [fringes](Database::fringes), as far as the copy gets raw rows for them.
    fn fringes(&self, source: &Database) -> impl Iterator<Item = Final> {
        let later = source.fringes().filter(|it| it.delete.sequence > self.sequence);
        later.flat_map(Echo::apart).filter_map(move |(table, mut delete)| {
            let erased = source.final_expiries().filter(|it| it.covers(table)).map(|it| it.before);
            let sealed = self.database.rollups_of(table).map(|it| it.follows_from(table));
            delete.rows.first = sealed.chain(erased).fold(delete.rows.first, Ord::max);
            (delete.rows.first <= delete.rows.last).then_some(Final { table, delete })
        })
    }

    fn renumbered(&self, first: TableId) -> impl Iterator<Item = (&Arc<TableSchema>, TableId)> {
        self.tables.iter().zip((first.0..).map(TableId))
    }

    fn deletes(&self, source: &Database, table: TableId) -> Vec<RowDelete> {
        let finals = source.finals_of(table).into_iter().filter(|it| it.sequence > self.sequence);
        let fringes = self.fringes(source).filter(|it| it.table == table).map(|it| it.delete);
        let mut all =
            Vec::from_iter(self.database.rules(table).deletes.iter().cloned().chain(finals).chain(fringes));
        all.sort_by_key(|it| it.sequence);
        all
    }

    /// The raw rows that the cut's periods and the copy's rollups would not hide: those that a shorter period has erased
    /// since, and those that were closed by a rollup which is not copied.
    fn expired(&self, source: &Database) -> Vec<FinalExpiry> {
        let mut all = Vec::from_iter(
            source.final_expiries().chain(source.veils_in_force()).filter(|it| it.sequence > self.sequence),
        );
        let sequence = self.sequence.next();
        let closed = |before, tables, exempt| FinalExpiry { sequence, before, tables, exempt, follows: None };
        for rollup in self.database.rollups().iter().filter(|it| !is_copied(it, source)) {
            let mut named = rollup.terms.tables.clone();
            if named.is_empty() {
                named.extend(rollup.closed.own.iter().map(|own| own.0));
                all.push(closed(rollup.closed.shared, [TableId(0), TableId(u32::MAX)], named.clone()));
            }
            all.extend(
                named.into_iter().map(|table| closed(rollup.closed.of(table), [table; 2], Vec::new())),
            );
        }
        all.retain(|it| it.before > i64::MIN);
        all.sort_by_key(|it| it.sequence);
        all
    }

    fn copy_table(
        &self,
        source: &Database,
        schema: &TableSchema,
        copy: &Database,
        table: TableId,
        expired: &[FinalExpiry],
    ) -> Intent {
        let (then, database) = (&self.database, copy.id);
        let mut rules = then.rules(schema.id).clone();
        let shown = then.shown_retention_of(schema.id);
        if rules.retention.is_some() || shown != then.shown_retention() {
            rules.retention = Some(shown.unwrap_or(Duration::MAX));
        }
        rules
            .expiries
            .extend(expired.iter().filter(|it| it.covers(schema.id)).map(|it| it.sparing(Vec::new())));
        rules.deletes = self.deletes(source, schema.id);
        rules.dropped_fields.clone_from(&source.rules(schema.id).dropped_fields);
        rules.dropped_fields.extend(then.hidden_fields(schema.id).map(|id| (id, copy.invalidated)));
        rules.dropped_fields.retain(|&(id, _)| id < schema.next_column());
        rules.dropped_fields.sort_unstable();
        rules.dropped_fields.dedup_by_key(|it| it.0);

        let kept = schema.columns().filter(|it| !rules.is_field_dropped(it.id));
        let columns = kept.map(|it| (it.id, (it.name.into(), it.kind))).collect();
        let notes = [DESCRIPTION, UNIT].into_iter().flat_map(|id| schema.attachments.of_type(id));
        let moved = |note: &Record| {
            let scope = match note.scope.column() {
                Some(column) if rules.is_field_dropped(column) => return None,
                Some(column) => Scope::Column(database, table, column),
                None => Scope::Table(database, table),
            };
            Some(Change::Attach(Record { scope, ..note.clone() }))
        };
        let mut changes: Vec<_> = notes.filter_map(moved).collect();
        let next_column = schema.next_column();
        changes.insert(0, PastChange::CopyTable { database, table, columns, next_column, rules }.into());
        changes.into()
    }

    fn copy_database(
        &self,
        source: &Database,
        first: TableId,
        [own, shared]: [&[FinalExpiry]; 2],
    ) -> DatabaseCopy {
        let position = |table| self.tables.binary_search_by_key(&table, |it| it.id);
        let at = |position: usize| TableId(first.0 + position as u32);
        let renumber = |table: TableId| position(table).ok().map(at);
        let all = |tables: &[TableId]| Vec::from_iter(tables.iter().copied().filter_map(renumber));
        let horizon = |Horizon { shared, own }: &Horizon| Horizon {
            shared: *shared,
            own: own.iter().filter_map(|&(table, time)| Some((renumber(table)?, time))).collect(),
        };
        let rollup = |rollup: &Arc<Rollup>| {
            let tables = all(&rollup.terms.tables);
            (is_copied(rollup, source) && tables.is_empty() == rollup.terms.tables.is_empty()).then(|| {
                Rollup {
                    terms: RollupTerms { tables, ..rollup.terms.clone() },
                    from: horizon(&rollup.from),
                    closed: horizon(&rollup.closed),
                    sealed: horizon(&rollup.sealed),
                    newer_tables: at(position(rollup.newer_tables).unwrap_or_else(|next| next)),
                    ..Rollup::clone(rollup)
                }
            })
        };
        let then = &self.database;
        let mut rollups = Vec::from_iter(then.rollups().iter().filter_map(rollup));
        let mut expiries =
            Vec::from_iter(then.expiries.iter().map(|it| Expiry { exempt: all(&it.exempt), ..it.clone() }));
        // A table under a rollup heeds no later expiry, so its time is closed as well.
        for (table, before) in own.iter().filter_map(|it| Some((renumber(it.tables[0])?, it.before))) {
            for Rollup { closed, .. } in rollups.iter_mut().filter(|it| it.covers(table)) {
                closed.set(table, closed.of(table).max(before));
            }
        }
        for expired in shared {
            let spared = self.renumbered(first).filter(|it| !expired.covers(it.0.id));
            let expiry = expired.sparing(spared.map(|it| it.1).collect());
            for rollup in &mut rollups {
                rollup.closed.close(&expiry);
                rollup.newer_tables = at(self.tables.len());
            }
            expiries.push(expiry);
        }
        rollups.iter_mut().for_each(|rollup| self.seal_settled(source, first, rollup));
        DatabaseCopy { retention: then.shown_retention(), expiries, rollups, as_of: self.as_of }
    }

    /// Makes the buckets of a copy's rollup final whose raw rows a settlement has freed.
    fn seal_settled(&self, source: &Database, first: TableId, rollup: &mut Rollup) {
        let (id, newest) =
            (rollup.id, source.rollup(rollup.id).and_then(|it| it.seams().last().map(|it| it.sequence)));
        let then = self.database.rollup(id).filter(|it| Some(it.sealed_at) < newest);
        // From here on each seam holds as soon as the time before it is sealed, which only a settlement or a purge may do.
        if let Some((then, newest)) = then.zip(newest) {
            let Horizon { shared, own } = &mut rollup.sealed;
            own.iter_mut().map(|own| &mut own.1).chain([shared]).for_each(|it| *it = then.bucket_start(*it));
            rollup.sealed_at = newest;
        }
        let settled = |schema: &TableSchema| {
            source.unsettled_from(id, schema.id).max(then.map_or(i64::MIN, |it| it.follows_from(schema.id)))
        };
        let inherits = |(schema, table): &(&Arc<TableSchema>, TableId)| {
            self.database.rules(schema.id).retention.is_none()
                && rollup.covers(*table)
                && rollup.closed.own.binary_search_by_key(table, |own| own.0).is_err()
        };
        let shared =
            self.renumbered(first).filter(inherits).map(|it| settled(it.0)).min().unwrap_or(i64::MIN);
        let each = self.renumbered(first).map(|(schema, table)| (table, settled(schema)));
        let is_known = |table| rollup.closed.of(table) != rollup.closed.shared || rollup.covers(table);
        let own = Vec::from_iter(each.filter(|&(table, time)| time != shared && is_known(table)));
        rollup.sealed.raise_to(&Horizon { shared, own });
    }
}

fn is_copied(rollup: &Rollup, source: &Database) -> bool {
    rollup.dropped_until.is_none() && source.rollup(rollup.id).is_some()
}

impl FinalExpiry {
    fn sparing(&self, exempt: Vec<TableId>) -> Expiry {
        Expiry { sequence: self.sequence, before: self.before, exempt }
    }
}

impl Horizon {
    fn close(&mut self, expiry: &Expiry) {
        expiry.exempt.iter().for_each(|&table| self.set(table, self.of(table)));
        let own = self.own.iter_mut().filter(|own| !expiry.spares(own.0)).map(|own| &mut own.1);
        own.chain([&mut self.shared]).for_each(|time| *time = expiry.before.max(*time));
    }
}
