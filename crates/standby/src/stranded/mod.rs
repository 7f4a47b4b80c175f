//! What a superseded site acknowledged after its fork. Its change feed has that, from a cursor at the fork.
//!
//! The two sites have given out IDs apart since then, so rows cross by their names, as line protocol.

mod course;
mod merge;
mod pending;
mod renames;
mod row;
mod statements;
mod withdrawn;

use std::io::Write;
use std::time::Duration;

use tokio::time::timeout;
use windlass_base::DatabaseId;
use windlass_batch::Value;
use windlass_catalog::records::LINEAGES;
use windlass_catalog::{Catalog, Closure, Deed, Promotion, Withdrawal};
use windlass_feed::{Cursor, Everything, Feeds, Line, NamedRow, Request};
use windlass_line::spell::{self, Unspellable};
use windlass_log::Log;
use windlass_stream::Streams;

use self::course::Course;
pub use self::merge::{Merge, Merged};
use self::renames::Renames;
pub use self::withdrawn::{Due, Owed, REPEAT_ERASURE, REPEAT_REVOCATION, due};
use crate::{Error, Result, refused, unavailable};

/// A row may be wider than a line can be.
const FIELDS_PER_LINE: usize = 1000;
const SETTLE_PATIENCE: Duration = Duration::from_secs(10);

/// All that may differ from the fork.
pub struct Stranded {
    pub fork: Promotion,
    /// Each with its ID if both sites had it.
    pub databases: Vec<(String, Option<DatabaseId>)>,
    /// The names of those that a restore has made since then. Their feeds lack the rows that it gave them.
    pub copies: Vec<String>,
    /// The orders since then, oldest first.
    pub deeds: Vec<Deed>,
    /// The tables without time whose rows have changed, as `DATABASE.TABLE`.
    pub changed_assets: Vec<String>,
    /// What this site has taken away for good, of what both had.
    pub withdrawals: Vec<Withdrawal>,
}

/// Some of a database's stranded rows.
pub struct Lines {
    pub text: Vec<u8>,
    /// From where to go on, unless these were the last.
    pub next: Option<String>,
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
    let Course { created, restored, mut deeds, withdrawals, .. } = Course::read(log, &fork, &catalog).await?;
    // The rows of an `INSERT` into a time series are stranded rows like any others.
    let is_asset =
        |it: &Deed| catalog.database_named(&it.database).is_none_or(|of| of.asset_table(&it.table).is_some());
    deeds.retain(|it| !it.action.starts_with("insert") || is_asset(it));
    let listed = || catalog.listed_databases();
    let databases =
        listed().map(|it| (it.name.to_string(), Some(it.id).filter(|id| !created.contains(id)))).collect();
    let copies = listed().filter(|it| restored.contains(&it.id)).map(|it| it.name.to_string()).collect();
    let assets = listed().flat_map(|database| database.asset_tables().map(move |table| (database, table)));
    let changed = assets.filter(|(_, table)| table.rows.version > fork.after);
    let changed_assets =
        changed.map(|(database, table)| format!("{}.{}", database.name, table.name)).collect();
    Ok(Stranded {
        fork,
        databases,
        copies,
        deeds,
        changed_assets,
        withdrawals: withdrawals.of_older_things(),
    })
}

/// In the order in which they took effect, from `cursor` or else from the fork.
pub async fn lines(log: &Log, feeds: &Feeds, database: &str, cursor: Option<String>) -> Result<Lines> {
    let catalog = log.fresh().await?;
    let (fork, found) = (fork_of(&catalog)?, catalog.database_named(database));
    let found = found.ok_or_else(|| refused(format!("there is no database {database}")))?;
    let cursor = if let Some(cursor) = cursor { cursor } else { cursor_at(log, &fork, found.id).await? };
    let request = Request { database, cursor: Some(&cursor), ..Request::default() };
    let (page, mut text) = (feeds.read(request, &Everything).await?, Vec::new());
    let mut renames = Renames::default();
    for [table, from, to] in feeds.renames_passed(fork.after, &Cursor::parse(&cursor)?).await? {
        renames.add(&table, &from, &to);
    }
    for line in page.lines(0) {
        match line {
            Line::Row(row) => {
                write_row(&row, (&renames, catalog.level() < LINEAGES.level()), &mut text).map_err(refused)?
            }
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

fn write_row(
    row: &NamedRow<'_>,
    (renames, with_list): (&Renames, bool),
    out: &mut Vec<u8>,
) -> Result<(), Unspellable> {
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
        renames.write_comment(row.table(), &Vec::from_iter(fields.iter().map(|it| it.0)), with_list, out);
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
