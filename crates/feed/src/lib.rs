//! The change feed: a database's rows and other changes, in the order of their arrival.
//!
//! It stores nothing, and holds nothing back. Rows are read from the streams' writers and, once trimmed, from the past that
//! `cuts` keeps. Other changes are read from the catalog's log. The consumer keeps its place in both, as a [`Cursor`].
//!
//! One rule orders all of it: **an entry follows the slots that are stamped below it, and precedes the others.** A series
//! changes streams only by an entry, so between two entries that concern a database its streams are independent.
//!
//! | Module | Job |
//! |---|---|
//! | `request` | Answers one request: steps, waits, and says when the page is done |
//! | `step` | Moves a cursor over the rows before the next entry, or over that entry |
//! | `arrears` | What a cursor remembers of the rows that were withheld from it |
//! | `leg` | One request's reading of one stream |
//! | `lane` | The newest rows of a database in a stream, fetched once for all of a node's consumers |
//! | `source` | Reads a stretch of a stream, from wherever it is |
//! | `history` | What the log's entries mean, kept for all of a node's consumers |
//! | `names`, `event`, `page` | From IDs to the names of their time, and to JSON |
//!
//! This crate knows neither tokens nor SQL. A [`Consumer`] stands for both.

mod arrears;
mod cursor;
mod event;
mod history;
mod lane;
mod leg;
mod names;
mod page;
mod request;
mod source;
mod step;

use std::sync::Arc;
use std::time::Duration;

use windlass_base::metrics::Counter;
use windlass_base::{Budget, ColumnKind, Env, HashMap, Sequence};
use windlass_catalog::{Catalog, Happening, TableSchema};
use windlass_clock::Clock;
use windlass_log::{Log, LogError};
use windlass_scan::Frame;
use windlass_stream::Streams;

pub use crate::cursor::Cursor;
use crate::history::History;
use crate::lane::Lanes;
use crate::leg::Backlog;
pub use crate::page::{Hold, Line, NamedRow, Page};

/// The feeds of one incarnation. Clones share everything. It runs no task while nobody follows.
#[derive(Clone)]
pub struct Feeds(Arc<Node>);

struct Node {
    env: Env,
    log: Log,
    streams: Streams,
    clock: Arc<Clock>,
    undo_window: Duration,
    history: History,
    lanes: Lanes,
    backlog: Backlog,
    pages: page::Room,
    requests: Counter,
    rows: Counter,
    reads: Counter,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Request<'a> {
    pub database: &'a str,
    pub table: Option<&'a str>,
    /// Without one, the feed starts from now.
    pub cursor: Option<&'a str>,
    /// How long to wait if there is nothing to deliver.
    pub wait: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Invalid(String),
    #[error("database not found: {0}")]
    NoDatabase(String),
    /// The cursor will never work again.
    #[error("{0}; start again without a cursor, and query what was missed")]
    Gone(String),
    /// The store has lost rows that come next.
    #[error("the feed cannot go on without skipping rows: {0}")]
    Lost(String),
    /// The same cursor may work later, or on another node.
    #[error("{0}")]
    Unavailable(String),
}

impl From<LogError> for Error {
    fn from(error: LogError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl Error {
    fn too_old() -> Self {
        Self::Gone("the cursor is too old".into())
    }

    fn forked() -> Self {
        Self::Gone(
            "the cursor has passed changes that this cluster lacks, as after a restore or a promotion".into(),
        )
    }
}

/// Whoever follows: what it may read, and which rows it wants.
pub trait Consumer: Sync {
    type Error: From<Error> + Send;

    /// Checks that it may read the database. This is asked in every catalog by which anything is delivered.
    fn admit(&self, catalog: &Catalog) -> Result<(), Self::Error>;

    /// Whether it saves what a site is about to give up. It then also gets the rows of a database that is dropped and can be
    /// brought back, and those that have merely expired into a rollup.
    fn is_salvaging(&self) -> bool {
        false
    }

    /// Is asked a few times a second while a request waits.
    fn may_wait(&self) -> impl Future<Output = Result<bool, Self::Error>> + Send {
        async { Ok(true) }
    }

    /// The text of its condition, and the names that this reads.
    fn condition(&self) -> Option<(&str, &[String])> {
        None
    }

    /// Checks a new condition, against the table that is followed if there is one.
    fn vet(&self, _table: Option<&TableSchema>) -> impl Future<Output = Result<(), Self::Error>> + Send {
        async { Ok(()) }
    }

    /// Which rows pass the condition. Their table has these kinds for its names, and `rows` has a vector for each that it has.
    fn sift(
        &self,
        _kinds: &[Option<ColumnKind>],
        rows: Frame,
    ) -> impl Future<Output = Result<Vec<bool>, Self::Error>> + Send {
        async move { Ok(vec![true; rows.len()]) }
    }
}

/// A consumer that may read every row, and wants to.
pub struct Everything;

impl Consumer for Everything {
    type Error = Error;

    fn admit(&self, _: &Catalog) -> Result<(), Error> {
        Ok(())
    }
}

impl Feeds {
    pub fn new(
        env: &Env,
        log: Log,
        streams: Streams,
        clock: Arc<Clock>,
        undo_window: Duration,
        memory_bytes: usize,
    ) -> Self {
        let (metrics, third) = (env.metrics(), || Budget::new(memory_bytes / 3));
        Self(Arc::new(Node {
            env: env.clone(),
            history: History::new(log.clone()),
            log,
            streams,
            clock,
            undo_window,
            lanes: Lanes::new(third()),
            backlog: Backlog::new(third()),
            pages: page::Room::new(memory_bytes / 3),
            requests: metrics.counter("feed_requests", "Requests for a change feed"),
            rows: metrics.counter("feed_rows", "Rows that change feeds delivered"),
            reads: metrics.counter("feed_reads", "Times that change feeds read a stream, or its past"),
        }))
    }

    /// The changes after a request's cursor.
    pub async fn read<C: Consumer>(&self, request: Request<'_>, consumer: &C) -> Result<Page, C::Error> {
        self.0.requests.inc();
        request::answer(&self.0, request, consumer).await
    }

    /// The renames that a cursor has passed since the entry `after`: each table's name then, and the field's two. This node
    /// must have read from that cursor.
    pub async fn renames_passed(
        &self,
        after: Sequence,
        cursor: &Cursor,
    ) -> Result<Vec<[Arc<str>; 3]>, Error> {
        let (Node { log, history, .. }, mut renames) = (&*self.0, Vec::new());
        let all =
            history.between(cursor.database, after, log.current().sequence().max(after)).await?.happened;
        // Backwards, since a table that was dropped later had the name under which it went.
        let mut dropped = HashMap::default();
        for (at, it) in all.iter().enumerate().rev() {
            dropped.extend(names::dropped_tables(&all[at..=at]));
            if let (Happening::Renamed { from, to }, Some((database, id))) = (&it.what, it.scope.table())
                && it.sequence <= cursor.sequence
            {
                let table = match dropped.get(&id) {
                    Some(&name) => Some(name.clone()),
                    None => log.table_by_id(database, id).await?.map(|it| it.name.clone()),
                };
                renames.extend(table.map(|table| [table, from.clone(), to.clone()]));
            }
        }
        renames.reverse();
        Ok(renames)
    }
}
