//! How far a write got, which decides what its failure means.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::{Backoff, DatabaseId, Env, Sequence};
use windlass_batch::{Premise, Row};
use windlass_catalog::Catalog;
use windlass_log::{Log, LogError};
use windlass_stream::{Author, stale_rows};

use crate::Outcome;
use crate::refusals::Refusals;
use crate::resolve::Places;

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// What last stood in a write's way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Obstacle {
    ReceiverOverloaded,
    Departed,
    Catalog,
    Dropped,
    Retention,
    Forbidden,
    SeriesKeeper,
    NoOwner,
    WriterSilent,
    NoStream,
    OwnerOverloaded,
    Store,
    Damaged,
    InDoubt,
}

impl Obstacle {
    fn describe(self) -> &'static str {
        match self {
            Self::ReceiverOverloaded => "this node has no memory free for more writes",
            Self::Departed => "this node is no longer a member of the cluster",
            Self::Catalog => "the catalog could not be read or changed in time",
            Self::Dropped => "a table or database was dropped during the write",
            Self::Retention => "how long the table keeps its rows was changed during the write",
            Self::Forbidden => "the token lost its grant on the database during the write",
            Self::SeriesKeeper => windlass_limits::InDoubt::REASON,
            Self::NoOwner => "a shard or its stream is moving to another node",
            Self::WriterSilent => {
                "a stream's writer did not answer in time, or the blob store did not take its write"
            }
            Self::NoStream => "a shard is still being migrated to a stream",
            Self::OwnerOverloaded => "a shard's owner or its stream's writer is overloaded",
            Self::Store => "the blob store is full, or the node that saves this write cannot reach it",
            Self::Damaged => "a shard has lost an object that it needs; `windlass verify` names it",
            Self::InDoubt => "a node failed while it was saving this write",
        }
    }
}

/// Kept outside the work itself, so that it is right wherever the work is cut off.
pub(crate) struct Progress {
    deadline: Instant,
    began: Instant,
    state: Mutex<State>,
    pub premise: Option<Premise>,
    pub author: Author,
}

struct State {
    /// The batches that were sent, less those known not to have been taken.
    exposed: usize,
    added_schema: bool,
    /// The offsets, in order, of lines for which no attempt has made a row or asked for a column.
    untouched: Vec<usize>,
    /// A catalog that is as new as the request, once the log's tail has been read.
    tail: Option<Sequence>,
    /// The catalog by which it was first referred to a home that may have made columns for it.
    referred: Option<(DatabaseId, Sequence)>,
    places: Option<Box<Places>>,
    obstacle: Obstacle,
    backoff: Backoff,
}

impl Progress {
    pub fn new(patience: Duration, waited: Duration) -> Self {
        let state = State {
            exposed: 0,
            added_schema: false,
            untouched: Vec::new(),
            tail: None,
            referred: None,
            places: None,
            obstacle: Obstacle::ReceiverOverloaded,
            backoff: Backoff::new(FIRST_PAUSE, LONGEST_PAUSE),
        };
        let now = Instant::now();
        let (deadline, began) =
            (now + patience.saturating_sub(waited), now.checked_sub(waited).unwrap_or(now));
        Self { deadline, began, state: Mutex::new(state), premise: None, author: Author::default() }
    }

    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    pub fn extend(&mut self, extra: Duration) {
        self.deadline += extra;
    }

    pub fn waited(&self) -> Duration {
        self.began.elapsed()
    }

    /// Call this before sending, never after: the send may be the last thing that happens.
    pub fn expose(&self, batches: usize) {
        self.state.lock().exposed += batches;
    }

    /// Undoes [`Self::expose`] for copies that certainly reached no WAL.
    pub fn withdraw(&self, batches: usize) {
        self.state.lock().exposed -= batches;
    }

    pub fn is_exposed(&self) -> bool {
        self.state.lock().exposed > 0
    }

    /// Whether nothing has been sent, and less than `last_call` is left.
    pub fn is_too_late(&self, last_call: Duration) -> bool {
        !self.is_exposed() && Instant::now() + last_call > self.deadline
    }

    pub fn note_added_schema(&self) {
        self.state.lock().added_schema = true;
    }

    pub fn has_added_schema(&self) -> bool {
        self.state.lock().added_schema
    }

    pub fn take_places(&self) -> Option<Box<Places>> {
        self.state.lock().places.take()
    }

    /// For the next attempt.
    pub fn keep_places(&self, places: Option<Box<Places>>) {
        if places.is_some() {
            self.state.lock().places = places;
        }
    }

    pub fn note_untouched(&self, lines: Vec<usize>) {
        self.state.lock().untouched = lines;
    }

    /// Whether an earlier attempt may have left a column or a row of the line at this offset.
    pub fn may_have_left(&self, line: usize) -> bool {
        let state = self.state.lock();
        (state.added_schema || state.exposed > 0) && state.untouched.binary_search(&line).is_err()
    }

    pub fn note_home_may_have_added_schema(&self, database: DatabaseId, seen: Sequence) {
        self.state.lock().referred.get_or_insert((database, seen));
    }

    pub fn home_may_have_added_schema(&self) -> bool {
        self.state.lock().referred.is_some()
    }

    /// Whether a home may have made columns for one of these lines before a shorter retention ruled it out. A refused line
    /// leaves nothing behind, so the write must fail instead.
    pub fn is_too_late_for(&self, refusals: &Refusals, catalog: &Catalog) -> bool {
        let has_changed = |(id, seen)| catalog.database(id).is_some_and(|it| it.terms_changed_since(seen));
        refusals.may_have_expired && self.state.lock().referred.is_some_and(has_changed)
    }

    pub async fn read_tail(&self, log: &Log) -> Result<(), LogError> {
        let sequence = log.fresh().await?.sequence();
        self.state.lock().tail.get_or_insert(sequence);
        Ok(())
    }

    /// Whether rows that were resolved at `stamp` have lost their meaning, or were judged under a retention or a default
    /// policy that may have ended before the request arrived.
    pub fn must_resolve_again<'a>(
        &self,
        catalog: &Catalog,
        database: DatabaseId,
        stamp: Sequence,
        mut rows: impl Iterator<Item = Row<'a>>,
    ) -> bool {
        let has_stale_rows = catalog.tables_invalidated_since(database, stamp, [])
            || catalog.invalidated_since(database, stamp) && rows.any(stale_rows(catalog, database, stamp));
        has_stale_rows
            || catalog.database(database).is_some_and(|it| it.terms_changed_since(stamp))
                && self.state.lock().tail.is_none_or(|tail| stamp < tail)
    }

    pub fn note(&self, obstacle: Obstacle) {
        self.state.lock().obstacle = obstacle;
    }

    /// A database that has lost an object is held back for that, and not for its load.
    pub fn note_wait_for_turn(&self) {
        let obstacle = &mut self.state.lock().obstacle;
        if *obstacle != Obstacle::Damaged {
            *obstacle = Obstacle::OwnerOverloaded;
        }
    }

    /// How long to wait before the next attempt. It doubles up to a bound.
    pub fn next_pause(&self, env: &Env) -> Duration {
        self.state.lock().backoff.next_pause(env)
    }

    /// Fails for the last reason noted.
    pub fn give_up(&self) -> Outcome {
        let obstacle = self.state.lock().obstacle;
        self.fail(obstacle)
    }

    /// The only source of 503 and 504.
    pub fn fail(&self, obstacle: Obstacle) -> Outcome {
        let reason = match self.author.in_doubt_since() {
            Some(_) => {
                "the client has closed its side of the connection, and may have sent something newer since"
            }
            None => obstacle.describe(),
        };
        if windlass_base::obeys("After a WAL may have been reached, only 504") && self.is_exposed() {
            Outcome::Unknown(format!("{reason}; some lines may be saved, and sending them again is safe"))
        } else {
            Outcome::Unavailable(format!("{reason}; nothing was saved, so send it again"))
        }
    }
}
