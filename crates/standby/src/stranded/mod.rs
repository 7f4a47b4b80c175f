//! What a superseded site acknowledged after its fork. Its change feed has that, from a cursor at the fork.
//!
//! The two sites have given out IDs apart since then, so rows cross by their names, as line protocol.

mod course;
mod merge;
mod pending;
mod renames;
mod rest;
mod row;
mod statements;
mod withdrawn;

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use windlass_base::DatabaseId;
use windlass_batch::Value;
use windlass_catalog::{Catalog, Closure, Deed, Promotion, Scope, Withdrawal, Withdrawn};
use windlass_cuts::{Past, PastError};
use windlass_feed::{Consumer, Cursor, Feeds, Line, NamedRow, Request};
use windlass_line::spell::{self, Unspellable};
use windlass_log::Log;
use windlass_stream::Streams;

use self::course::Course;
pub use self::merge::{Merge, Merged};
use self::renames::Renames;
pub use self::rest::{Figures, Rest, Whole};
pub use self::withdrawn::{Due, Owed, REPEAT_ERASURE, REPEAT_REVOCATION, due, reprieved};
use crate::{Error, Result, refused, unavailable};

/// A row may be wider than a line can be.
const FIELDS_PER_LINE: usize = 1000;
const SETTLE_PATIENCE: Duration = Duration::from_secs(10);

/// All that may differ from the fork.
pub struct Stranded {
    pub fork: Promotion,
    /// Each with its ID if both sites had it.
    pub databases: Vec<(String, Option<DatabaseId>)>,
    /// Those that it has dropped since and could bring back, each with its last name, its ID, and whether both sites had it.
    pub dropped: Vec<(String, DatabaseId, bool)>,
    /// The names of those that a restore has made since then. Their feeds lack the rows that it gave them.
    pub copies: Vec<String>,
    /// The orders since then, oldest first.
    pub deeds: Vec<Deed>,
    pub rest: Rest,
    /// What this site has taken away for good, of what both had.
    pub withdrawals: Vec<Withdrawal>,
}

/// Some of a database's stranded rows.
pub struct Lines {
    pub text: Vec<u8>,
    /// From where to go on, unless these were the last.
    pub next: Option<String>,
}

struct Salvage;

impl Consumer for Salvage {
    type Error = windlass_feed::Error;

    fn admit(&self, _: &Catalog) -> Result<(), Self::Error> {
        Ok(())
    }

    fn is_salvaging(&self) -> bool {
        true
    }
}

impl From<windlass_feed::Error> for Error {
    fn from(error: windlass_feed::Error) -> Self {
        if matches!(error, windlass_feed::Error::Unavailable(_)) {
            unavailable(error)
        } else {
            refused(error)
        }
    }
}

fn fork_of(catalog: &Catalog) -> Result<Promotion> {
    match catalog.closure() {
        Some(Closure::Superseded(fork)) => Ok(fork),
        _ => Err(refused(
            "this site may have rows that the primary lacks, and only a superseded primary can tell which. Export what you need \
             of them, and pass --accept-loss",
        )),
    }
}

fn promotion_of(catalog: &Catalog, term: u32) -> Result<Promotion> {
    let found = catalog.promotions().find(|it| it.term == term);
    found.ok_or_else(|| refused(format!("this site has had no promotion {term}")))
}

async fn catalog_at(log: &Log, fork: &Promotion) -> Result<Arc<Catalog>> {
    match (Past { bucket: log.bucket(), cluster: log.current().cluster() }).catalog_at(fork.after, None).await
    {
        Err(lost @ PastError::Lost { .. }) => Err(refused(lost)),
        found => Ok(found?.0),
    }
}

async fn cursor_at(log: &Log, fork: &Promotion, database: DatabaseId) -> Result<String> {
    let entry = log.entries(fork.after..=fork.after, 0).await?.remove(0);
    Ok(Cursor::at_cut(&log.current(), database, &entry, &fork.ends).encode())
}

/// Returns once the stranded rows are all there.
pub async fn survey(log: &Log, streams: &Streams) -> Result<Stranded> {
    let catalog = log.fresh().await?;
    let fork = fork_of(&catalog)?;
    // The closure stops only new slots. Those in flight are still acknowledged, and no feed waits for them.
    let unsettled = |_| unavailable("this site has writes in flight, which its store has yet to answer");
    let all = Vec::from_iter(catalog.databases().map(|it| it.id));
    timeout(SETTLE_PATIENCE, streams.fence(&all)).await.map_err(unsettled)?;
    let mut course = Course::read(log, &fork, &catalog).await?;
    let mut withdrawals = course.withdrawals.of_older_things();
    // That catalog may take long to replay, and tokens and deletions do not depend on it.
    if withdrawals.iter().any(|it| !matches!(it.what, Withdrawn::Token(_) | Withdrawn::Rows(_))) {
        let at_fork = catalog_at(log, &fork).await?;
        course = Course::read_after(&at_fork, log, &fork, &catalog).await?;
        withdrawals = at_fork.as_taken(&course.withdrawals.of_older_things());
    }
    let rest = Rest::find(log, &fork, &catalog, &course).await?;
    let Course { created, restored, mut deeds, .. } = course;
    // The rows of an `INSERT` into a time series are stranded rows like any others.
    let is_asset =
        |it: &Deed| catalog.database_named(&it.database).is_none_or(|of| of.asset_table(&it.table).is_some());
    deeds.retain(|it| !it.action.starts_with("insert") || is_asset(it));
    let listed = || catalog.listed_databases();
    let databases =
        listed().map(|it| (it.name.to_string(), Some(it.id).filter(|id| !created.contains(id)))).collect();
    let copies = listed().filter(|it| restored.contains(&it.id)).map(|it| it.name.to_string()).collect();
    let dropped = catalog.databases().filter_map(|it| {
        let (scope, is_shared) = (Scope::Database(it.id), !created.contains(&it.id));
        let name = catalog
            .hidden(scope)
            .filter(|_| catalog.drop_order(scope).is_some_and(|it| it.0 > fork.after))?
            .name
            .to_string();
        (!restored.contains(&it.id)).then_some((name, it.id, is_shared))
    });
    Ok(Stranded { dropped: dropped.collect(), fork, databases, copies, deeds, rest, withdrawals })
}

/// In the order in which they took effect, from `cursor` or else from the fork. A `dropped` database goes by its ID.
pub async fn lines(
    log: &Log,
    feeds: &Feeds,
    (database, dropped): (&str, Option<DatabaseId>),
    cursor: Option<String>,
) -> Result<Lines> {
    let catalog = log.fresh().await?;
    let (fork, found) =
        (fork_of(&catalog)?, dropped.map_or(catalog.database_named(database), |id| catalog.database(id)));
    let found = found.ok_or_else(|| refused(format!("there is no database {database}")))?;
    let cursor = if let Some(cursor) = cursor { cursor } else { cursor_at(log, &fork, found.id).await? };
    let request = Request { database, cursor: Some(&cursor), ..Request::default() };
    let (page, mut text) = (feeds.read(request, &Salvage).await?, Vec::new());
    let mut renames = Renames::default();
    for [table, from, to] in feeds.renames_passed(fork.after, &Cursor::parse(&cursor)?).await? {
        renames.add(&table, &from, &to);
    }
    for line in page.lines(0) {
        match line {
            Line::Row(row) => write_row(&row, &renames, &mut text).map_err(refused)?,
            Line::Event(event) => renames.follow(event)?,
            Line::Cursor(_) => {}
        }
    }
    Ok(Lines { text, next: (!page.has_caught_up).then(|| page.cursor().into()) })
}

/// The start of a row's line, which is the same at both sites.
fn series_of(row: &NamedRow<'_>) -> Result<Vec<u8>, Unspellable> {
    let (mut series, mut tags) = (Vec::new(), Vec::from_iter(row.tags()));
    tags.sort_unstable();
    spell::table(row.table(), &mut series)?;
    tags.into_iter().try_for_each(|(name, value)| spell::tag(name, value, &mut series))?;
    Ok(series)
}

fn write_row(row: &NamedRow<'_>, renames: &Renames, out: &mut Vec<u8>) -> Result<(), Unspellable> {
    let series = series_of(row)?;
    for fields in Vec::from_iter(row.fields()).chunks(FIELDS_PER_LINE) {
        out.extend(&series);
        for (at, &(name, value)) in fields.iter().enumerate() {
            out.push(if at == 0 { b' ' } else { b',' });
            spell::name(name, out)?;
            out.push(b'=');
            write_value(value, out);
        }
        _ = writeln!(out, " {}", row.time());
        renames.write_comment(row.table(), &Vec::from_iter(fields.iter().map(|it| it.0)), out);
    }
    Ok(())
}

fn write_value(value: Value<'_>, out: &mut Vec<u8>) {
    _ = match value {
        // The shortest text that reads back as the same number.
        Value::Decimal { .. } | Value::Float(_) => {
            write!(out, "{:?}", value.as_f64().expect("it is a float"))
        }
        Value::Integer(integer) => write!(out, "{integer}i"),
        Value::Unsigned(unsigned) => write!(out, "{unsigned}u"),
        Value::Boolean(boolean) => write!(out, "{boolean}"),
        Value::String(text) => return spell::string(text, out),
    };
}
