//! Which old rows have been destroyed since. The feed, the scrub and a restore all ask here.

mod deletes;

use std::sync::{Arc, OnceLock};

use windlass_base::{DatabaseId, HashMap, Sequence, TableId};
use windlass_batch::{Form, Packed, Row, RowsBuilder};
use windlass_catalog::{Catalog, FinalExpiry, RowDelete};

use self::deletes::Deletes;
use crate::Reel;

/// What a catalog has destroyed of one database: by final deletions, drops and shorter periods.
pub struct Erased {
    catalog: Arc<Catalog>,
    database: DatabaseId,
    /// A table's own, and once it has been asked about, those together with the ones that it got as a dropped namesake.
    deletes: HashMap<TableId, (Vec<RowDelete>, OnceLock<Deletes>)>,
    expiries: Vec<FinalExpiry>,
    veils: Vec<FinalExpiry>,
}

/// What is gone of those rows of a table that have one stamp.
pub struct Gone<'a> {
    pub is_table_dropped: bool,
    /// The raw rows before this time are.
    pub before: i64,
    pub deletes: &'a [RowDelete],
    /// All of the table's, of which `deletes` are the last.
    all: Option<&'a Deletes>,
}

impl Gone<'_> {
    /// Whether all of a row is gone.
    pub fn takes(&self, row: Row<'_>) -> bool {
        self.is_table_dropped
            || row.time() < self.before
            || self.all.is_some_and(|all| all.last_take(self.deletes.len(), row))
    }
}

impl Erased {
    /// For the rows that are stamped `oldest` or later.
    pub fn new(catalog: &Arc<Catalog>, database: DatabaseId, oldest: Sequence) -> Self {
        let found = catalog.database(database).filter(|it| it.erased_below() > Some(oldest));
        let expiries = found.into_iter().flat_map(|it| it.final_expiries()).collect();
        let veils = found.into_iter().flat_map(|it| it.veils_in_force()).collect();
        let namesakes = found.into_iter().flat_map(|it| it.echoes()).flat_map(|it| it.tables);
        let deletes = namesakes.map(|table| (table, Default::default())).collect();
        let finals = found.into_iter().flat_map(|it| it.finals()).map(|it| (it.table, it.delete));
        Self { catalog: catalog.clone(), database, deletes, expiries, veils }.and(finals)
    }

    /// Adds deletions that have become final since they were made.
    #[must_use]
    pub fn and(mut self, deletes: impl Iterator<Item = (TableId, RowDelete)>) -> Self {
        deletes.for_each(|(table, delete)| self.deletes.entry(table).or_default().0.push(delete));
        self
    }

    /// Adds the [fringes](windlass_catalog::Database::fringes), which a rollup's figures keep.
    #[must_use]
    pub fn of_raw_rows(self) -> Self {
        let database = self.catalog.database(self.database).cloned();
        self.and(database.iter().flat_map(|it| it.fringes()).flat_map(|it| it.apart()))
    }

    /// What no cut has any more, and may leave the store. What has merely expired was there at some cut.
    pub fn in_store(&self, table: TableId, stamp: Sequence) -> Gone<'_> {
        let database = self.catalog.database(self.database);
        let bounds = self.expiries.iter().filter_map(|it| it.frees_before(database?, table, stamp));
        self.gone(table, stamp, bounds)
    }

    /// What no query will ever show again, once the time `now` has passed.
    pub fn for_readers(&self, table: TableId, stamp: Sequence, now: i64) -> Gone<'_> {
        let expired = self.catalog.database(self.database).into_iter().flat_map(|it| {
            let lengthened = it.expiries(table).filter(|it| stamp < it.0).map(|it| it.1);
            lengthened.chain([it.kept_from(table, now), it.open_from(Some(table))])
        });
        let shortened = self.expiries.iter().filter(|it| stamp < it.sequence && it.covers(table));
        self.gone(table, stamp, expired.chain(shortened.map(|it| it.before)))
    }

    /// The same without what has merely expired, and so lives on in a rollup's figures.
    pub fn for_rollups(&self, table: TableId, stamp: Sequence) -> Gone<'_> {
        let shortened = self.expiries.iter().filter(|it| stamp < it.sequence && it.covers(table));
        self.gone(table, stamp, shortened.map(|it| it.before))
    }

    /// The time before which such rows are [veiled](windlass_catalog::Database::veils_in_force).
    pub fn veiled_before(&self, table: TableId, stamp: Sequence) -> i64 {
        let veils = self.veils.iter().filter(|it| stamp < it.sequence && it.covers(table));
        veils.map(|it| it.before).max().unwrap_or(i64::MIN)
    }

    fn gone(&self, table: TableId, stamp: Sequence, bounds: impl Iterator<Item = i64>) -> Gone<'_> {
        let with_echoes = |own: &[RowDelete]| {
            let echoes = self.catalog.database(self.database).into_iter().flat_map(|it| it.echoes_in(table));
            Deletes::of(echoes.chain(own.iter().cloned()).collect())
        };
        let all = self.deletes.get(&table).map(|(own, all)| all.get_or_init(|| with_echoes(own)));
        Gone {
            is_table_dropped: self.catalog.database(self.database).is_none()
                || self.catalog.is_table_dropped(self.database, table),
            before: bounds.max().unwrap_or(i64::MIN),
            deletes: all.map_or(&[], |all| all.after(stamp)),
            all,
        }
    }

    /// Takes what a catalog has destroyed out of a reel, and returns whether that was anything.
    pub fn scrub(catalog: &Arc<Catalog>, reel: &mut Reel) -> bool {
        Self::new(catalog, reel.database, reel.id.stamp).of_raw_rows().take_out_of(reel)
    }

    /// The same for what this has, which must be of the reel's database and stamp.
    pub fn take_out_of(&self, reel: &mut Reel) -> bool {
        let mut has_changed = false;
        reel.pieces.retain_mut(|piece| {
            let Some(left) = self.remove_from(piece.stamp, &piece.rows) else { return true };
            (piece.rows, has_changed) = (left, true);
            !piece.rows.is_empty()
        });
        has_changed
    }

    /// What is left of some rows for the store, unless that is all of them.
    fn remove_from(&self, stamp: Sequence, rows: &Packed) -> Option<Packed> {
        let Some(database) = self.catalog.database(self.database) else { return Some(Packed::default()) };
        let mut tables = HashMap::default();
        let mut takes = |row: Row<'_>| {
            tables.entry(row.table()).or_insert_with(|| self.in_store(row.table(), stamp)).takes(row)
        };
        let lacks_field = |row: Row<'_>| {
            let rules = database.rules(row.table());
            !rules.dropped_fields.is_empty() && row.fields().any(|(id, _)| rules.is_field_dropped(id))
        };
        if !rows.any(|row| takes(row) || lacks_field(row)) {
            return None;
        }
        let (mut left, mut cursor, mut count) = (RowsBuilder::default(), rows.cursor(), 0);
        while let Some((row, _)) = cursor.next_row() {
            count += 1;
            let rules = database.rules(row.table());
            let mut fields = row.fields().filter(|&(id, _)| !rules.is_field_dropped(id)).peekable();
            match () {
                () if takes(row) || fields.peek().is_none() => {}
                () if lacks_field(row) => left.push(row.table(), row.key(), row.time(), fields),
                () => left.push_row(row),
            }
        }
        // Packing changes their order, and cursors know the rows from after the last erasure only by their count.
        let may_change = left.len() < count || database.erased_below() > Some(stamp);
        may_change.then(|| Packed::in_form(Form::Numbered, &left.finish()))
    }
}
