//! Finding the series that have stored rows.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::{ColumnId, ColumnKind, DatabaseId, HashMap};
use windlass_batch::SeriesKey;
use windlass_catalog::TableSchema;
use windlass_gather::{Error, Reader};
use windlass_scan::{Aggregate, Datum, Frame, Output, Scan, TimeRange};

use super::book::Book;
use super::ledger::FOR_GOOD;
use super::{ENDING_WITHIN, QUICK, SeriesHash};

const TABLES_AT_ONCE: usize = 8;
/// How often a table is scanned again because it has just gained a column.
const MAX_REPLANS: usize = 16;
/// A table whose rows expire is scanned in slices of time: the rows that last for the first of these, then for the second, and
/// the rest, of which it asks when each series ends.
const LASTING: [Duration; 3] = [Duration::from_secs(1200), ENDING_WITHIN, Duration::ZERO];
/// Past so many ending series, the book does not last until the later half of their ends.
const MAX_ENDING: usize = 1 << 19;

/// What a census has found so far.
pub(super) struct Tally {
    book: Book,
    /// None of its series expires within this, but for those in `ending`, each of which lasts as long as that says.
    lasts: Duration,
    ending: HashMap<SeriesHash, Duration>,
}

impl Tally {
    pub fn new() -> Self {
        Self { book: Book::new(), lasts: FOR_GOOD, ending: HashMap::default() }
    }

    /// Takes a series that lasts at least so long. These come before those that are ending.
    pub fn add_lasting(&mut self, series: SeriesHash, lasts: Duration) {
        self.book.add(series);
        self.lasts = self.lasts.min(lasts);
    }

    /// Takes the end of some of a series' rows.
    pub fn add_ending(&mut self, series: SeriesHash, lasts: Duration) {
        if let Some(longest) = self.ending.get_mut(&series) {
            *longest = lasts.max(*longest);
        } else if !self.book.has(series) {
            self.add_lasting(series, ENDING_WITHIN);
            self.ending.extend((lasts < self.lasts).then_some((series, lasts)));
        }
        while self.ending.len() > MAX_ENDING {
            self.lasts /= 2;
            self.ending.retain(|_, it| *it < self.lasts);
        }
    }

    /// The book, and until when it loses only its ending series. It has none of those if a write can wait for the next census,
    /// which also sees the rows that came too late for this one.
    pub fn into_book(mut self, began: Instant, took: Duration) -> (Book, Instant) {
        if took < QUICK {
            return (self.book, began + self.ending.into_values().fold(self.lasts, Ord::min));
        }
        self.book.set_ends(self.ending.into_iter().map(|(series, lasts)| (series, began + lasts)).collect());
        (self.book, began + self.lasts)
    }
}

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

/// For how long after `now` a row with this time is kept.
fn life_of(time: Datum<'_>, retention: Duration, now: i64) -> Duration {
    let Datum::Word(time) = time else { return Duration::ZERO };
    let nanos = i128::from(time as i64) + retention.as_nanos() as i128 - i128::from(now);
    Duration::from_nanos(nanos.try_into().unwrap_or(0))
}

/// It finds every series that was acknowledged before this call. `found` is shown them as they come.
pub(super) async fn take(
    reader: &Reader,
    database: DatabaseId,
    now: i64,
    found: &(dyn Fn(&[SeriesHash]) + Sync),
) -> Result<Tally, Error> {
    let (query, counted) = (reader.begin().await?, Mutex::new(Tally::new()));
    let (names, catalog) =
        (Vec::from_iter(query.tables(database).await?.into_names()), reader.log().current());
    let count_table = async |name: &str| {
        let Some(table) = query.table(database, name).await? else { return Ok(()) };
        let (tags, scan) = tags_of(&table);
        let retention = catalog.database(database).and_then(|it| it.shown_retention_of(table.id));
        for (time, lasts) in slices(retention, now) {
            let (mut scan, of_ends) = (Scan { time, ..scan.clone() }, retention.filter(|_| lasts.is_zero()));
            if let (Output::Aggregate { aggregates, .. }, Some(_)) = (&mut scan.output, of_ends) {
                aggregates.push(Aggregate::MaxTime);
            }
            let mut frames = query.scan(database, scan).await?;
            while let Some(frame) = frames.try_next().await? {
                let mut series = Vec::with_capacity(frame.len());
                for_each_series(&table, &tags, &frame, |hash| series.push(hash));
                found(&series);
                let tally = &mut *counted.lock();
                match of_ends {
                    Some(period) => series.into_iter().enumerate().for_each(|(row, it)| {
                        tally.add_ending(it, life_of(frame.vectors[tags.len()].get(row), period, now))
                    }),
                    None => tally
                        .book
                        .lacking(&series)
                        .into_iter()
                        .for_each(|at| tally.add_lasting(series[at as usize], lasts)),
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
