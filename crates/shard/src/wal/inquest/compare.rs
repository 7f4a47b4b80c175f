//! Telling whether an heir has replayed a batch, by asking it for the batch's rows.
//!
//! A value that it shows as written, or as a later batch wrote it, or that has been erased since, is as it would be
//! had it replayed the batch. If all are, the batch is saved, whatever happened. It replays a batch whole or not at
//! all, so one value that is missing shows that it left the batch out. Another value shows nothing: the write that
//! put it there may be in no log that can still be read.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{ColumnId, ColumnKind, HashMap, TableId};
use windlass_batch::{Batch, Row, SeriesKey, Value};
use windlass_catalog::{Catalog, RowDelete, Shard};
use windlass_gather::Query;
use windlass_manifest::{Slot, Unflushed};
use windlass_scan::{Column, Datum, Literal, Predicate, Scan, Test, TimeRange};

use super::MAX_SLOTS_READ;
use crate::layout::wal_key;
use crate::owner::Owner;
use crate::wal::Survey;
use crate::wal::format::{Identity, decode_index};

const SCANS_AT_ONCE: usize = 16;

/// A table, a series, a time and a field.
type Place = (TableId, Vec<u8>, i64, ColumnId);

#[derive(Clone, PartialEq, Eq)]
enum Cell {
    Word(u64),
    Text(String),
}

fn cells(row: Row<'_>) -> impl Iterator<Item = (Place, Cell)> {
    row.fields().map(move |(column, value)| {
        let cell = match value {
            Value::Decimal { mantissa, scale } => {
                Cell::Word(Value::decimal_to_f64(mantissa, scale).to_bits())
            }
            Value::Float(float) => Cell::Word(float.to_bits()),
            Value::Integer(integer) => Cell::Word(integer as u64),
            Value::Unsigned(unsigned) => Cell::Word(unsigned),
            Value::Boolean(boolean) => Cell::Word(boolean.into()),
            Value::String(text) => Cell::Text(text.into()),
        };
        ((row.table(), row.key().to_vec(), row.time(), column), cell)
    })
}

/// `slot` is the batch's, if that is known. `None` if it cannot be told.
pub(super) async fn is_replayed(
    owner: &Owner,
    heir: &Shard,
    batch: &Batch,
    slot: Option<Slot>,
) -> Option<bool> {
    let mut by_table = BTreeMap::<_, Vec<_>>::new();
    for row in batch.rows.iter().filter(|row| heir.range.contains(row.table(), row.hash())) {
        by_table.entry(row.table()).or_default().push(row);
    }
    let query = owner.reader.begin().await.ok()?;
    let scans: Vec<_> = by_table.values().map(|rows| differences(&query, batch, rows)).collect();
    let found: Vec<_> = stream::iter(scans).buffered(SCANS_AT_ONCE).collect().await;
    let mut differing: HashMap<_, _> =
        found.into_iter().collect::<Option<Vec<_>>>()?.into_iter().flatten().collect();
    if differing.is_empty() {
        return Some(true);
    }
    // Both are read after the scans, so they have all that those showed.
    let stored = owner.manifests(heir.database).read(heir.id).await.ok()??;
    let logs = &stored.manifest.logs;
    let own = logs.iter().position(|log| (log.shard, log.epoch) == (batch.shard, batch.epoch));
    let rest_of_own = own.zip(slot).map(|(index, slot)| Unflushed { from: slot, ..logs[index] });
    for log in rest_of_own.iter().chain(logs.iter().filter(|log| log.epoch > batch.epoch)) {
        strike_overwritten(owner, log, batch, &mut differing).await;
    }
    let catalog = owner.log.fresh().await.ok()?;
    differing.retain(|place, _| !is_erased(&catalog, batch, place));
    let may_have_vanished = |(table, ..): &Place| {
        catalog.tables_invalidated_since(batch.database, batch.stamp, [*table])
            || catalog.database(batch.database).is_some_and(|it| it.retention_of(*table).is_some())
    };
    let shows_absence =
        |(place, shown): (&Place, &Option<Cell>)| shown.is_none() && !may_have_vanished(place);
    if differing.is_empty() { Some(true) } else { differing.iter().any(shows_absence).then_some(false) }
}

/// The places of one table's `rows` that do not hold what those wrote, each with what it does hold.
async fn differences(query: &Query, batch: &Batch, rows: &[Row<'_>]) -> Option<Vec<(Place, Option<Cell>)>> {
    let table = rows[0].table();
    let written: HashMap<_, _> = rows.iter().flat_map(|&row| cells(row)).collect();
    let Some(schema) = query.reader().log().table_by_id(batch.database, table).await.ok()? else {
        return Some(written.into_keys().map(|place| (place, None)).collect());
    };
    let fields: BTreeSet<_> = written.keys().map(|place| place.3).collect();
    let wanted = schema.columns().filter(|it| it.kind == ColumnKind::Tag || fields.contains(&it.id));
    let columns: Vec<_> = wanted.map(|it| Column { id: it.id, kind: it.kind }).collect();
    let filter = |tag: &Column| {
        let values: Option<BTreeSet<_>> = rows.iter().map(|row| SeriesKey::tag(row.key(), tag.id)).collect();
        Some(Predicate::Test(
            *tag,
            Test::In(values?.into_iter().map(|it| Literal::Text(it.into())).collect()),
        ))
    };
    let filters = columns.iter().filter(|it| it.kind == ColumnKind::Tag).filter_map(filter).collect();
    let time = rows.iter().fold(TimeRange::EMPTY, |time, row| time.union(TimeRange::at(row.time())));
    let times: BTreeSet<_> = rows.iter().map(Row::time).collect();
    let scan = Scan { time, filters, ..Scan::rows(table, columns.clone()) };
    let (mut frames, mut shown) = (query.scan(batch.database, scan).await.ok()?, HashMap::default());
    while let Some(frame) = frames.try_next().await.ok()? {
        for (row, &time) in frame.time.iter().enumerate().filter(|(_, time)| times.contains(time)) {
            let data =
                || columns.iter().zip(&frame.vectors).map(|(column, vector)| (column, vector.get(row)));
            let key = SeriesKey::encode(data().filter_map(|(column, datum)| match datum {
                Datum::Text(value) if column.kind == ColumnKind::Tag => Some((column.id, value)),
                _ => None,
            }));
            for (column, datum) in data() {
                let cell = match datum {
                    Datum::Null => continue,
                    Datum::Word(word) => Cell::Word(word),
                    Datum::Text(text) => Cell::Text(text.into()),
                };
                shown.insert((table, key.clone(), time, column.id), cell);
            }
        }
    }
    let differs = |(place, cell): (Place, Cell)| {
        let found = shown.remove(&place);
        (found != Some(cell)).then_some((place, found))
    };
    Some(written.into_iter().filter_map(differs).collect())
}

/// Removes the places that show what a batch of `log` wrote, as far as that can be read.
async fn strike_overwritten(
    owner: &Owner,
    log: &Unflushed,
    batch: &Batch,
    places: &mut HashMap<Place, Option<Cell>>,
) -> Option<()> {
    let mut slots = Survey::new(owner.bucket.clone()).slots(log.incarnation, log.from).await.ok()?;
    slots.retain(|&(slot, _)| log.until.is_none_or(|until| slot < until));
    for &(slot, _) in slots.iter().take(MAX_SLOTS_READ) {
        let object = owner.bucket.get(&wal_key(log.incarnation, slot)).await.ok()??.body;
        let index =
            decode_index(Identity { cluster: owner.cluster, incarnation: log.incarnation, slot }, &object)
                .ok()?;
        // In its own slot, only the batches after it can have replaced its values.
        let later = index.rsplit(|entry| entry.is_of(batch)).next().unwrap_or_default();
        for entry in later.iter().filter(|entry| (entry.shard, entry.epoch) == (log.shard, log.epoch)) {
            for (place, cell) in entry.rows(&object).ok()?.iter().flat_map(cells) {
                if places.get(&place) == Some(&Some(cell)) {
                    places.remove(&place);
                }
            }
        }
    }
    Some(())
}

/// Whether a change after the batch's stamp would hide its value. The receiver sorts out those that came before it.
fn is_erased(catalog: &Catalog, batch: &Batch, (table, key, time, column): &Place) -> bool {
    let Some(database) = catalog.database(batch.database) else { return true };
    let rules = database.rules(*table);
    let takes = |delete: &RowDelete| delete.rows.matches(*time, |tag| SeriesKey::tag(key, tag));
    catalog.is_table_dropped(batch.database, *table)
        || rules.is_field_dropped(*column)
        || rules.deletes_after(batch.stamp).iter().any(takes)
}
