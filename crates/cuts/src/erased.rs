//! Taking out of old rows what has been destroyed since.

use windlass_base::{DatabaseId, HashMap, Sequence, TableId};
use windlass_batch::{Form, Packed, Row, RowsBuilder, SeriesKey};
use windlass_catalog::{Catalog, Database, RowDelete};

/// What a catalog has destroyed of one database: by final deletions, and by final drops.
pub struct Erased<'a> {
    catalog: &'a Catalog,
    database: Option<&'a Database>,
    finals: HashMap<TableId, Vec<RowDelete>>,
    /// With this wall time, what is no longer stored for its age counts too.
    freeing: Option<i64>,
}

/// The rows of a slot that is stamped `stamp`, without the [`Erased`] ones.
pub fn without_erased(catalog: &Catalog, database: DatabaseId, stamp: Sequence, rows: &Packed) -> Packed {
    Erased::new(catalog, database).remove_from(stamp, rows).unwrap_or_else(|| rows.clone())
}

impl<'a> Erased<'a> {
    pub fn new(catalog: &'a Catalog, database: DatabaseId) -> Self {
        let (database, mut finals) =
            (catalog.database(database).map(|it| &**it), HashMap::<_, Vec<_>>::default());
        for it in database.into_iter().flat_map(Database::finals) {
            finals.entry(it.table).or_default().push(it.delete);
        }
        Self { catalog, database, finals, freeing: None }
    }

    #[must_use]
    pub fn and_expired(self, now: i64) -> Self {
        Self { freeing: self.database.map(|it| self.catalog.freeing_time(it.id, now)), ..self }
    }

    /// What is left of some rows, unless that is all of them.
    pub fn remove_from(&self, stamp: Sequence, rows: &Packed) -> Option<Packed> {
        let Some(database) = self.database else { return Some(Packed::default()) };
        let lacks_field = |row: Row<'_>| {
            let rules = database.rules(row.table());
            !rules.dropped_fields.is_empty() && row.fields().any(|(id, _)| rules.is_field_dropped(id))
        };
        let may_have_any = database.invalidated > stamp || self.freeing.is_some();
        if !may_have_any || !rows.any(|row| self.takes(stamp, row) || lacks_field(row)) {
            return None;
        }
        let (mut left, mut cursor) = (RowsBuilder::default(), rows.cursor());
        while let Some((row, _)) = cursor.next_row() {
            let rules = database.rules(row.table());
            let mut fields = row.fields().filter(|&(id, _)| !rules.is_field_dropped(id)).peekable();
            match () {
                () if self.takes(stamp, row) || fields.peek().is_none() => {}
                () if lacks_field(row) => left.push(row.table(), row.key(), row.time(), fields),
                () => left.push_row(row),
            }
        }
        Some(Packed::in_form(Form::Numbered, &left.finish()))
    }

    /// Whether all of a row is gone.
    pub fn takes(&self, stamp: Sequence, row: Row<'_>) -> bool {
        let Some(database) = self.database else { return true };
        let (table, time) = (row.table(), row.time());
        let deletes = self.finals.get(&table).map_or(&[][..], Vec::as_slice);
        let later = &deletes[deletes.partition_point(|it| it.sequence <= stamp)..];
        self.catalog.is_table_dropped(database.id, table)
            || later.iter().any(|it| it.rows.matches(time, |tag| SeriesKey::tag(row.key(), tag)))
            || self.freeing.is_some_and(|now| time < database.stored_from(table, now).min(now))
    }
}
