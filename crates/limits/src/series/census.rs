//! Finding the series that have stored rows.

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use windlass_base::{ColumnId, ColumnKind, DatabaseId};
use windlass_batch::SeriesKey;
use windlass_catalog::TableSchema;
use windlass_gather::{Error, Reader};
use windlass_scan::{Datum, Frame, Output, Scan};

use super::SeriesHash;
use super::book::Book;

const TABLES_AT_ONCE: usize = 8;
/// How often a table is scanned again because it has just gained a column.
const MAX_REPLANS: usize = 16;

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

/// It has every series that was acknowledged before this call.
pub(super) async fn take(reader: &Reader, database: DatabaseId) -> Result<Book, Error> {
    let (query, book) = (reader.begin().await?, Mutex::new(Book::new()));
    let names = Vec::from_iter(query.tables(database).await?.into_names());
    let count_table = async |name: std::sync::Arc<str>| {
        for _ in 0..MAX_REPLANS {
            let Some(table) = query.table(database, &name).await? else { return Ok(()) };
            let (tags, scan) = tags_of(&table);
            let mut frames = match query.scan(database, scan).await {
                Err(Error::Replan) => continue,
                frames => frames?,
            };
            while let Some(frame) = frames.try_next().await? {
                let mut found = Vec::with_capacity(frame.len());
                for_each_series(&table, &tags, &frame, |hash| found.push(hash));
                let book = &mut *book.lock();
                book.lacking(&found).into_iter().for_each(|at| _ = book.add(found[at as usize]));
            }
            return Ok(());
        }
        Err(Error::Replan)
    };
    let counts = Vec::from_iter(names.into_iter().map(&count_table));
    stream::iter(counts).buffer_unordered(TABLES_AT_ONCE).try_collect::<()>().await?;
    Ok(book.into_inner())
}
