//! Finding the series that have stored rows.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use windlass_base::{ColumnId, ColumnKind, DatabaseId};
use windlass_batch::SeriesKey;
use windlass_catalog::TableSchema;
use windlass_gather::{Error, Reader};
use windlass_scan::{Datum, Frame, Output, Scan, TimeRange};

use super::SeriesHash;
use super::book::Book;
use super::ledger::FOR_GOOD;

const TABLES_AT_ONCE: usize = 8;
/// How often a table is scanned again because it has just gained a column.
const MAX_REPLANS: usize = 16;
/// A table whose rows expire is scanned in slices of time: the rows that last for the first of these, then for the second, and
/// the rest. The last slice that adds a series tells for how long the book is sure to lose none.
const LASTING: [Duration; 3] = [Duration::from_secs(1200), Duration::from_secs(60), Duration::ZERO];

/// In ID order, with the scan that gives each series of the table at least once.
pub fn tags_of(table: &TableSchema) -> (Vec<ColumnId>, Scan) {
    let tags = Vec::from_iter(table.columns().filter(|it| it.kind == ColumnKind::Tag).map(|it| it.id));
    let output = Output::Aggregate { group_by: tags.clone(), bucket: None, aggregates: Vec::new() };
    (tags, Scan { output, ..Scan::rows(table.id, Vec::new()) })
}

/// Visits those in a frame of that scan.
pub fn for_each_series(
    table: &TableSchema,
    tags: &[ColumnId],
    frame: &Frame,
    mut visit: impl FnMut(SeriesHash),
) {
    let mut key = Vec::new();
    for row in 0..frame.len() {
        key.clear();
        for (&tag, values) in tags.iter().zip(&frame.vectors) {
            if let Datum::Text(value) = values.get(row) {
                SeriesKey::append(&mut key, tag, value.as_bytes());
            }
        }
        visit(SeriesHash::of(table.id, &key));
    }
}

/// The slices of a table with this retention at the time `now`, each with how long its rows last.
fn slices(retention: Option<Duration>, now: i64) -> Vec<(TimeRange, Duration)> {
    let (mut slices, mut max) = (Vec::new(), i64::MAX);
    let Some(retention) = retention else { return vec![(TimeRange { min: i64::MIN, max }, FOR_GOOD)] };
    for lasts in LASTING {
        let from = i128::from(now) - retention.as_nanos() as i128 + lasts.as_nanos() as i128;
        let min = i64::try_from(from).ok().filter(|_| !lasts.is_zero()).unwrap_or(i64::MIN);
        slices.push((TimeRange { min, max }, lasts));
        let Some(before) = min.checked_sub(1) else { break };
        max = before;
    }
    slices
}

/// The book has every series that was acknowledged before this call, and none of them expires within the time that is
/// returned. `found` is shown them as they come.
pub(super) async fn take(
    reader: &Reader,
    database: DatabaseId,
    now: i64,
    found: &(dyn Fn(&[SeriesHash]) + Sync),
) -> Result<(Book, Duration), Error> {
    let (query, counted) = (reader.begin().await?, Mutex::new((Book::new(), FOR_GOOD)));
    let (names, catalog) =
        (Vec::from_iter(query.tables(database).await?.into_names()), reader.log().current());
    let count_table = async |name: &str| {
        let Some(table) = query.table(database, name).await? else { return Ok(()) };
        let (tags, scan) = tags_of(&table);
        for (time, lasts) in
            slices(catalog.database(database).and_then(|it| it.shown_retention_of(table.id)), now)
        {
            let mut frames = query.scan(database, Scan { time, ..scan.clone() }).await?;
            while let Some(frame) = frames.try_next().await? {
                let mut series = Vec::with_capacity(frame.len());
                for_each_series(&table, &tags, &frame, |hash| series.push(hash));
                found(&series);
                let (book, shortest) = &mut *counted.lock();
                for at in book.lacking(&series) {
                    book.add(series[at as usize]);
                    *shortest = lasts.min(*shortest);
                }
            }
        }
        Ok(())
    };
    let count_in_the_end = async |name: std::sync::Arc<str>| {
        for _ in 1..MAX_REPLANS {
            match count_table(&name).await {
                Err(Error::Replan) => {}
                outcome => return outcome,
            }
        }
        count_table(&name).await
    };
    let counts = Vec::from_iter(names.into_iter().map(&count_in_the_end));
    stream::iter(counts).buffer_unordered(TABLES_AT_ONCE).try_collect::<()>().await?;
    Ok(counted.into_inner())
}
