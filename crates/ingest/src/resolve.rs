//! From lines to rows.
//!
//! One pass encodes every line that fits a cached layout, and refuses the malformed ones. The rest
//! are deferred and go round: load their tables, encode those that now fit, commit what the others
//! need. Only deferred lines are read again, so one new column does not double a batch's cost. Their
//! rows are then spliced back into line order, because the later of two lines for a point must win.

mod ahead;
mod series;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::task::yield_now;
use tokio::time::sleep;
use windlass_base::{ColumnId, Reservation, Sequence, TableId};
use windlass_batch::{Row, Rows, RowsBuilder};
use windlass_catalog::{AnnouncementId, Catalog, Database, Quota, Refusal, TableSchema};
use windlass_limits::Saving;
use windlass_line::{Layout, Layouts, Line, first_line, next_line, skip_line};
use windlass_log::LogError;

pub(crate) use self::series::Places;
use crate::cache::{Cached, Pinned, Scope, WIDE};
use crate::deliver::Parcel;
use crate::expiry::{self, Unexpired};
use crate::input::{Encoders, Input};
use crate::plan::{Asks, Need, Plan};
use crate::progress::{Headway, Obstacle, Progress};
use crate::receiver::{Request, Shared};
use crate::refer::LARGE_BYTES;
use crate::refusals::Refusals;

/// Parsing stays on the request's thread, where the body is in cache, and lets other tasks run
/// after this much text: under half a millisecond when the caches are cold.
const BYTES_PER_TURN: usize = 48 << 10;
/// A large body is parsed away from the event loop, where each turn wakes another thread.
const BYTES_PER_TURN_ASIDE: usize = 4 << 20;
const DEFERRED_LINES_PER_TURN: usize = 64;
const MAX_CONCURRENT_LOADS: usize = 64;
const SMALLEST_ROW_BYTES: usize = 32;
/// These two bound the memory of one round. Lines past them wait for the next, unless the request must
/// stand or fall whole: then they limit the lines that ask for new columns.
const MAX_LINES_PER_ROUND: usize = 10_000;
const MAX_COLUMNS_PER_ROUND: usize = 200_000;
/// What an intent and its copies cost until it is answered.
const ASKED_LINE_BYTES: usize = 1_000;
const ASKED_COLUMN_BYTES: usize = 150;
/// A line that is younger than this is worth no read of the log's tail to learn of a new retention. Under a period
/// that is shorter still, it could as well have expired before its answer arrived.
const YOUNG: Duration = Duration::from_secs(1);

pub(crate) struct Resolved {
    /// The rows to save, if there are any.
    pub parcel: Option<Parcel>,
    pub points: u64,
    pub refusals: Refusals,
    /// Their places, if the database limits its series.
    pub saving: Option<Box<Saving>>,
}

/// Resolves a request, beginning with `catalog`. Gives up only if a change voids the work so far.
pub(crate) async fn resolve(
    shared: &Shared,
    catalog: Arc<Catalog>,
    request: &Request<'_>,
    progress: &Progress,
) -> Result<Resolved, Dropped> {
    let mut resolution = Resolution::new(shared, catalog, request, progress);
    let resolved = resolution.run().await;
    progress.keep_places(resolution.places);
    resolved
}

/// IDs that were already used may have changed their meaning, or the database's terms have. Or the request was
/// referred here, and only its receiver can settle it.
pub(crate) struct Dropped;

/// A well-formed line that did not fit a cached layout.
struct Deferred {
    start: usize,
    /// How many rows the first pass had made before it.
    place: usize,
    state: State,
    /// It may have made columns, or a row in an earlier attempt, so it must not be refused for expiring afterwards.
    has_begun: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting,
    /// There is no place for its series so far.
    Benched,
    /// Its row is at this offset among the late rows.
    Encoded(usize),
    Refused,
}

/// Why a line cannot be refused yet.
#[derive(Clone, Copy)]
enum Doubt {
    Catalog,
    Clock,
    Drop(AnnouncementId),
    /// It needs columns, and passes only by the cluster's time. Whoever parses it after this home might read a later one.
    Edge,
}

struct Resolution<'a> {
    shared: &'a Shared,
    request: &'a Request<'a>,
    progress: &'a Progress,
    /// No name was resolved by an older catalog than this.
    began: Sequence,
    catalog: Arc<Catalog>,
    database: Option<Arc<Database>>,
    /// Whether the log's tail has been read since this began.
    read_tail: bool,
    /// The drops and renames that were announced when the tail was first read, and still are. One may have had its 504
    /// before this request was sent. Later ones cannot have, so a stream of them does not starve it.
    drops: Option<Vec<(AnnouncementId, Option<TableId>)>>,
    /// Whether a retention or a default policy that this node has yet to hear of could matter.
    rests_on_terms: bool,
    /// The cluster's time as of before that read, once a line has looked expired.
    cluster_time: Option<i64>,
    /// Set once the catalog refuses a line. Lines that counted on that one must then ask for
    /// themselves, or a thousand alike would take a round each to fail.
    ask_for_each: bool,
    encoder: Encoders,
    rows: RowsBuilder,
    late_rows: RowsBuilder,
    deferred: Vec<Deferred>,
    /// No deferred line before this one is waiting.
    settled: usize,
    refusals: Refusals,
    /// The line of each row of the first pass, if the database limits its series.
    starts: Option<Vec<usize>>,
    /// There on the same condition.
    places: Option<Box<Places>>,
}

impl<'a> Resolution<'a> {
    fn new(
        shared: &'a Shared,
        catalog: Arc<Catalog>,
        request: &'a Request<'a>,
        progress: &'a Progress,
    ) -> Self {
        let is_limited = series::is_limited(&catalog, request);
        Self {
            starts: is_limited.then(Vec::new),
            places: is_limited.then(|| progress.take_places().unwrap_or_default()),
            shared,
            request,
            progress,
            database: catalog.database_named(request.database).cloned(),
            began: catalog.sequence(),
            catalog,
            read_tail: false,
            drops: None,
            rests_on_terms: request.means_default,
            cluster_time: None,
            ask_for_each: false,
            encoder: Encoders::default(),
            rows: RowsBuilder::with_capacity(request.input.bytes() / 2 + request.lines * SMALLEST_ROW_BYTES),
            late_rows: RowsBuilder::default(),
            deferred: Vec::new(),
            settled: 0,
            refusals: Refusals::default(),
        }
    }

    async fn run(&mut self) -> Result<Resolved, Dropped> {
        self.first_pass().await;
        let settled = if self.deferred.is_empty() { Ok(()) } else { Box::pin(self.settle_deferred()).await };
        let untouched =
            self.deferred.iter().filter(|it| !it.has_begun && !matches!(it.state, State::Encoded(_)));
        self.progress.note_untouched(untouched.map(|it| it.start).collect());
        settled?;
        self.advance()?;
        let [early, late] = [&mut self.rows, &mut self.late_rows].map(|it| std::mem::take(it).finish());
        let (rows, points, saving) = self.screen_rows(splice(early, &late, &self.deferred)).await?;
        let void = self.is_void();
        let database = self.database.take().filter(|_| !void && !rows.is_empty());
        let stamp = self.catalog.sequence();
        let parcel = database.map(|database| Parcel { database: database.id, stamp, rows });
        Ok(Resolved { parcel, points, refusals: std::mem::take(&mut self.refusals), saving })
    }

    async fn first_pass(&mut self) {
        let Request { input, clock, .. } = *self.request;
        let scope = self.database.as_deref().map(|database| Scope { catalog: &self.catalog, database });
        let mut layouts =
            Unexpired::new(Cached::new(&self.shared.layouts, scope), self.database.as_deref(), clock.now)
                .ahead_by(self.future_limit(), clock.now);
        let young = clock.now.saturating_sub(YOUNG.as_nanos() as i64);
        let mut defer = |start, time, place| {
            self.rests_on_terms |= time < young;
            let has_begun = self.progress.may_have_left(start);
            self.deferred.push(Deferred { start, place, state: State::Waiting, has_begun });
        };
        match input {
            Input::Frame(frame) => {
                for row in frame.rows() {
                    match frame.time(row) {
                        _ if self.encoder.encode(self.request, row, &mut layouts, &mut self.rows) => {
                            self.starts.iter_mut().for_each(|starts| starts.push(row))
                        }
                        Some(time) => defer(row, time, self.rows.len()),
                        None => self.refusals.add(row, frame.line(row).err().unwrap_or_default()),
                    }
                }
            }
            Input::Text(body) => {
                let turn = if body.len() < LARGE_BYTES { BYTES_PER_TURN } else { BYTES_PER_TURN_ASIDE };
                let (mut next, mut turn_ends, mut to_load) = (first_line(body), turn, scope);
                while let Some(start) = next {
                    let mut encoded =
                        self.encoder.lines.encode(body, start, clock, &mut layouts, &mut self.rows);
                    if encoded.is_none()
                        && let Some(scope) =
                            to_load.take_if(|_| ahead::lacks_table(&mut layouts, body, start))
                    {
                        Box::pin(ahead::load_tables(self.shared, scope, &body[start..])).await;
                        encoded = self.encoder.lines.encode(body, start, clock, &mut layouts, &mut self.rows);
                    }
                    if let Some(starts) = self.starts.as_mut().filter(|_| encoded.is_some()) {
                        starts.push(start);
                    }
                    let end = encoded.unwrap_or_else(|| {
                        match Line::parse(body, start, clock) {
                            Ok(line) => defer(start, line.time, self.rows.len()),
                            Err(error) => self.refusals.add(start, error),
                        }
                        skip_line(body, start)
                    });
                    if end > turn_ends {
                        turn_ends = end + turn;
                        self.progress.note_headway(Headway::Parsed(end));
                        yield_now().await;
                    }
                    next = next_line(body, end);
                }
            }
        }
        self.rests_on_terms |= self.rows.iter().any(|row| row.time() < young);
        if !self.deferred.is_empty() {
            self.shared.counters.deferred_lines.inc_by(self.deferred.len() as u64);
        }
    }

    async fn settle_deferred(&mut self) -> Result<(), Dropped> {
        while !self.is_void() {
            self.progress.note(Obstacle::Catalog);
            let is_any_waiting = self.waiting().next().is_some();
            let step = match is_any_waiting {
                true => self.round().await?,
                false if self.deferred.iter().any(|it| it.state == State::Benched) => {
                    self.clear_bench().await?
                }
                false => break,
            };
            if let Err(error) = step {
                tracing::debug!(%error, "a write is waiting for the catalog");
                sleep(self.progress.next_pause(&self.shared.env)).await;
            }
            self.settled +=
                self.deferred[self.settled..].iter().take_while(|it| it.state != State::Waiting).count();
        }
        Ok(())
    }

    /// Settles some of the waiting lines, or learns or commits something that lets the next round do so.
    async fn round(&mut self) -> Result<Result<(), LogError>, Dropped> {
        self.advance()?;
        let layouts = match self.load().await {
            Ok(layouts) => layouts,
            Err(error) => return Ok(Err(error)),
        };
        if let Some(drops) = &mut self.drops {
            drops.retain(|&(id, _)| self.catalog.is_announced(id));
        } else if self.read_tail {
            self.drops = self.database.as_ref().map(|it| self.catalog.announced_drops(it.id));
        }
        let (mut asks, doubt) = self.judge(layouts).await;
        if doubt.is_none()
            && let Err(error) = self.screen_asks(&mut asks).await?
        {
            return Ok(Err(error));
        }
        let referred = self.request.referred;
        if referred.is_some_and(|it| !it.takes_remark) && (doubt.is_some() || !self.refusals.is_empty()) {
            return Err(Dropped);
        }
        Ok(match doubt {
            _ if self.is_void() => Ok(()),
            Some(Doubt::Edge) => return Err(Dropped),
            Some(Doubt::Catalog) => self.read_tail().await,
            Some(Doubt::Clock) => self.read_time().await,
            Some(Doubt::Drop(id)) => {
                self.shared.log.outwait(&[id]).await;
                Ok(())
            }
            None => match referred {
                Some(referred) => self.wish(asks, referred.seen).await?,
                None => self.commit(asks).await,
            },
        })
    }

    /// Moves to the newest snapshot, unless that changes the meaning of an ID.
    fn advance(&mut self) -> Result<(), Dropped> {
        let newest = self.shared.log.current();
        let rows = self.rows.iter().chain(self.late_rows.iter());
        let named = newest.database_named(self.request.database).cloned();
        let is_void = match &self.database {
            Some(it) => self.progress.must_resolve_again(&newest, it.id, self.began, rows),
            None => {
                self.request.means_default && newest.default_policy(self.request.database).is_some()
                    || newest.alias_of(self.request.database).is_some()
            }
        };
        if is_void
            || newest.sequence() != self.catalog.sequence()
                && !self.request.permit.holds(&self.shared.streams, &newest, self.request.database)
        {
            return Err(Dropped);
        }
        self.database = named;
        self.catalog = newest;
        Ok(())
    }

    /// The present layouts of the waiting lines' tables.
    async fn load(&self) -> Result<Pinned, LogError> {
        let mut layouts = Pinned::default();
        let Some(database) = &self.database else { return Ok(layouts) };
        let mut tables = BTreeMap::<_, Vec<_>>::new();
        for line in self.waiting().take(self.lines_per_round()) {
            if let Some(name) = self.request.table(line.start) {
                tables.entry(name).or_default().push(line.start);
            }
        }
        let _directory = match tables.len() {
            0 | 1 => None,
            _ => Some(self.shared.log.hold_tables(database.id).await?),
        };
        for some in Vec::from_iter(tables).chunks(MAX_CONCURRENT_LOADS) {
            let loads: Vec<_> =
                some.iter().map(|(name, _)| self.shared.log.table(database.id, name)).collect();
            for (schema, (_, starts)) in try_join_all(loads).await?.into_iter().zip(some) {
                let Some(schema) = schema else { continue };
                let named =
                    if schema.next_column() > WIDE { Some(self.named(&schema, starts).await) } else { None };
                let scope = Scope { catalog: &self.catalog, database };
                layouts.insert(&schema.name, self.shared.layouts.arrange(scope, &schema, named));
            }
            yield_now().await;
        }
        Ok(layouts)
    }

    /// The columns of `schema` that some deferred lines name.
    async fn named(&self, schema: &TableSchema, starts: &[usize]) -> BTreeSet<ColumnId> {
        let mut named = BTreeSet::new();
        for (turn, starts) in starts.chunks(DEFERRED_LINES_PER_TURN).enumerate() {
            if turn > 0 {
                yield_now().await;
            }
            for &start in starts {
                let columns = self.request.line(start).columns;
                named.extend(columns.iter().filter_map(|column| Some(schema.column(&*column.name)?.id)));
            }
        }
        named
    }

    /// Encodes or refuses the waiting lines that it can. Returns what the others need, and whether
    /// a line would be refused on the word of a catalog that may be out of date or a clock that may be wrong.
    async fn judge(&mut self, layouts: Pinned) -> (Asks<'a>, Option<Doubt>) {
        let Request { database, clock, accept_partial, first_catalog, .. } = *self.request;
        let (mut plan, mut asks) = (Plan::default(), Asks::new(database, !accept_partial));
        let lines = self.lines_per_round();
        // A line that the request's own clock lets pass is never refused, so every attempt takes it.
        let (now, ahead) = (self.cluster_time.unwrap_or(clock.now), self.future_limit());
        let by_clock = Unexpired::new((), self.database.as_deref(), clock.now).ahead_by(ahead, clock.now);
        let layouts = &mut Unexpired::new(layouts, self.database.as_deref(), now.min(clock.now))
            .ahead_by(ahead, now.max(clock.now));
        let is_dropped = |table| {
            let scope = self.database.as_ref().map(|it| windlass_catalog::Scope::Table(it.id, table));
            scope.is_some_and(|scope| self.catalog.hidden(scope).is_some())
        };
        // A dropped table can be brought back under any name that is free.
        let drop_of = |table: Option<TableId>| {
            let is_meant = |about| table.map_or_else(|| is_dropped(about), |table| table == about);
            self.drops.iter().flatten().find(|(_, about)| about.is_none_or(is_meant)).map(|&(id, _)| id)
        };
        let waiting = self.deferred[self.settled..].iter_mut().filter(|line| line.state == State::Waiting);
        for (index, deferred) in waiting.take(lines).enumerate() {
            if index % DEFERRED_LINES_PER_TURN == DEFERRED_LINES_PER_TURN - 1 {
                self.progress.note_headway(Headway::Judged(deferred.start));
                yield_now().await;
            }
            layouts.waived_since = deferred.has_begun.then_some(first_catalog);
            let offset = self.late_rows.byte_len();
            if self.encoder.encode(self.request, deferred.start, layouts, &mut self.late_rows) {
                deferred.state = State::Encoded(offset);
                continue;
            }
            if accept_partial && asks.columns >= MAX_COLUMNS_PER_ROUND {
                continue;
            }
            let line = self.request.line(deferred.start);
            let table = layouts.get(line.table.as_bytes()).map(Layout::table);
            let need = match layouts.exceeded(table, line.time) {
                Some(_) if self.cluster_time.is_none() => return (asks, Some(Doubt::Clock)),
                Some(period) => {
                    self.refusals.may_have_expired = true;
                    Need::Conflict(Refusal::Invalid(expiry::reason(period)))
                }
                None if layouts.is_too_far_ahead(line.time) => match self.cluster_time {
                    None => return (asks, Some(Doubt::Clock)),
                    Some(_) => {
                        Need::Conflict(Refusal::Invalid(expiry::reason_ahead(ahead.unwrap_or_default())))
                    }
                },
                None if layouts.is_closed(table, line.time) => {
                    Need::Conflict(Refusal::Invalid(expiry::CLOSED.into()))
                }
                None => plan.consider(&line, layouts.get(line.table.as_bytes())),
            };
            let refusal = match need {
                Need::Conflict(_) if !self.read_tail => return (asks, Some(Doubt::Catalog)),
                Need::Rival(_) if !accept_partial && !self.read_tail => return (asks, Some(Doubt::Catalog)),
                Need::Conflict(refusal) => match drop_of(table) {
                    Some(id) => return (asks, Some(Doubt::Drop(id))),
                    None => refusal,
                },
                // Once a request has made columns, none of its lines can be refused for its age.
                Need::Columns if !self.read_tail && self.rests_on_terms => {
                    return (asks, Some(Doubt::Catalog));
                }
                Need::Rival(refusal) if !accept_partial => refusal,
                Need::Rival(_) | Need::Covered if !self.ask_for_each => continue,
                Need::Columns
                    if asks.lines == MAX_LINES_PER_ROUND || asks.columns >= MAX_COLUMNS_PER_ROUND =>
                {
                    Refusal::Limit(format!(
                        "with accept_partial=false, at most {MAX_LINES_PER_ROUND} lines, of \
                         {MAX_COLUMNS_PER_ROUND} tags and fields in all, may add columns"
                    ))
                }
                Need::Rival(_) | Need::Covered | Need::Columns
                    if self.request.referred.is_some()
                        && (by_clock.exceeded(table, line.time).is_some()
                            || by_clock.is_too_far_ahead(line.time)) =>
                {
                    return (asks, Some(Doubt::Edge));
                }
                Need::Rival(_) | Need::Covered | Need::Columns => {
                    asks.add(deferred.start, &line);
                    deferred.has_begun = true;
                    continue;
                }
            };
            self.refusals.add(deferred.start, refusal);
            deferred.state = State::Refused;
            if !accept_partial {
                break;
            }
        }
        (asks, None)
    }

    fn reserve_for(&self, asks: &Asks<'_>) -> Reservation {
        self.shared.memory.reserve_anyway(asks.lines * ASKED_LINE_BYTES + asks.columns * ASKED_COLUMN_BYTES)
    }

    /// Asks for a referred request's columns. It may have been answered long ago, if this node was paused, and must not
    /// bring back a table that was dropped after its receiver's catalog.
    async fn wish(&self, asks: Asks<'_>, seen: Sequence) -> Result<Result<(), LogError>, Dropped> {
        if asks.intents.is_empty() {
            return Ok(Ok(()));
        }
        let _memory = self.reserve_for(&asks);
        let intents = asks.intents.into_iter().map(|(_, intent)| intent).collect();
        self.progress.note_added_schema();
        match self.shared.log.wish_all(intents, seen).await {
            Ok(true) => Ok(Ok(())),
            Ok(false) => Err(Dropped),
            Err(error) => Ok(Err(error)),
        }
    }

    async fn commit(&mut self, asks: Asks<'_>) -> Result<(), LogError> {
        let _memory = self.reserve_for(&asks);
        let (starts, intents): (Vec<_>, Vec<_>) = asks.intents.into_iter().unzip();
        // After a drop, the request may mean another database, or have lost its right to this name.
        let answers = self.shared.log.commit_within(self.database.as_ref(), intents).await?;
        let is_at_limit = answers.iter().any(|answer| matches!(answer, Err(Refusal::Limit(_))));
        let may_have_room = is_at_limit && (self.outwait_new_limits().await || self.outwait_drops().await);
        let mut behind = false;
        for (start, answer) in starts.into_iter().zip(answers) {
            match answer {
                Ok(()) => {
                    self.progress.note_added_schema();
                    self.places.iter_mut().for_each(|it| _ = it.lines.insert(start));
                }
                Err(Refusal::Limit(_)) if may_have_room => {}
                Err(refusal @ (Refusal::Invalid(_) | Refusal::Limit(_))) => {
                    self.line_at(start).state = State::Refused;
                    let scope = if self.request.accept_partial { "" } else { "from this line on: " };
                    self.refusals.add(start, format_args!("{scope}{refusal}"));
                    self.ask_for_each = true;
                }
                // Another request got there first. The next round sees its column and finds the lines it rules out.
                Err(Refusal::ColumnConflict { .. }) => behind = true,
                // Not the line's fault: this node has been evicted, say.
                Err(refusal) => return Err(LogError::Unavailable(refusal.to_string())),
            }
        }
        if behind { self.read_tail().await } else { Ok(()) }
    }

    /// An order that raises a limit may have had its 504 before this request was sent. Returns whether there was one, or
    /// the limits have changed during this round.
    async fn outwait_new_limits(&self) -> bool {
        let Some(database) = &self.database else { return false };
        let announced =
            self.shared.log.current().announced_limits(database.id).map(|(id, ..)| id).collect::<Vec<_>>();
        let catalog = self.shared.log.outwait(&announced).await;
        let differs =
            |now: &Arc<Database>| Quota::ALL.into_iter().any(|it| now.quota(it) != database.quota(it));
        !announced.is_empty() || catalog.database(database.id).is_some_and(differs)
    }

    /// A drop that makes room may have had its 504 before this request was sent. Returns whether anything may have been
    /// dropped since this round began.
    async fn outwait_drops(&mut self) -> bool {
        let Some(database) = &self.database else { return false };
        if self.drops.as_ref().is_some_and(Vec::is_empty) {
            return false;
        }
        let drops = self.drops.get_or_insert_with(|| self.shared.log.current().announced_drops(database.id));
        let announced = Vec::from_iter(drops.iter().map(|&(id, _)| id));
        let catalog = self.shared.log.outwait(&announced).await;
        catalog.database(database.id).is_none_or(|now| now.invalidated != database.invalidated)
    }

    async fn read_tail(&mut self) -> Result<(), LogError> {
        self.progress.read_tail(&self.shared.log).await?;
        self.read_tail = true;
        Ok(())
    }

    async fn read_time(&mut self) -> Result<(), LogError> {
        let time = self.shared.time.now().await?;
        self.read_tail().await?;
        // An order for a longer period may have had its 504 before this request was sent.
        if let Some(database) = &self.database {
            let announced = self.shared.log.current().announced_expiries(database.id, None);
            self.shared.log.outwait(&announced).await;
        }
        self.cluster_time = Some(time);
        Ok(())
    }

    /// Rows that a lost site had acknowledged are held to no limit.
    fn future_limit(&self) -> Option<Duration> {
        self.database.as_ref().filter(|_| self.progress.premise.is_none())?.future_limit()
    }

    fn lines_per_round(&self) -> usize {
        if self.request.accept_partial { MAX_LINES_PER_ROUND } else { usize::MAX }
    }

    fn line_at(&mut self, start: usize) -> &mut Deferred {
        let index = self.deferred.partition_point(|line| line.start < start);
        &mut self.deferred[index]
    }

    fn waiting(&self) -> impl Iterator<Item = &Deferred> {
        self.deferred[self.settled..].iter().filter(|line| line.state == State::Waiting)
    }

    /// Whether nothing at all is to be saved.
    fn is_void(&self) -> bool {
        !self.request.accept_partial && !self.refusals.is_empty()
    }
}

/// Puts the rows of deferred lines in their places among the others.
fn splice(early: Rows, late: &Rows, deferred: &[Deferred]) -> Rows {
    if late.is_empty() {
        return early;
    }
    let mut all = RowsBuilder::with_capacity(early.as_bytes().len() + late.as_bytes().len());
    let (mut early_rows, mut copied) = (early.iter(), 0);
    for line in deferred {
        if let State::Encoded(offset) = line.state {
            early_rows.by_ref().take(line.place - copied).for_each(|row| all.push_row(row));
            copied = line.place;
            all.push_row(Row::at(late.as_bytes(), offset));
        }
    }
    early_rows.for_each(|row| all.push_row(row));
    all.finish()
}
