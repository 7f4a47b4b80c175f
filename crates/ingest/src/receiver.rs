//! One write from start to finish.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::time::{Instant, timeout_at};
use windlass_base::metrics::Counter;
use windlass_base::{Budget, DatabaseId, Env, Sequence};
use windlass_batch::Premise;
use windlass_catalog::{Catalog, check_database_name, family_of, policy_database};
use windlass_frame::Frame;
use windlass_limits::Limits;
use windlass_line::{Clock, Precision, first_line};
use windlass_log::Log;
use windlass_stream::Streams;

use crate::cache::LayoutCache;
use crate::deliver::{Delivered, deliver};
use crate::expiry::{ClusterTime, TimeSource};
use crate::input::{Input, Rest};
use crate::permit::{ANYWHERE, Permit};
use crate::progress::{Obstacle, Progress};
use crate::refer::{Scattered, Sent, parser, refer};
use crate::refusals::Refusals;
use crate::resolve::resolve;
use crate::room::Room;
use crate::tickets::Tickets;
use crate::{Outcome, WriteOptions};

/// Judging millions of lines takes seconds, and would take as long again if they were sent again. So a request
/// has a second more for each so many.
const LINES_PER_EXTRA_SECOND: usize = 200_000;

#[derive(Clone, Debug)]
pub struct ReceiverConfig {
    /// Memory for the layouts of recently written tables, at about 35 bytes a column.
    pub layout_cache_bytes: usize,
    /// Memory for the rows of writes in progress. A write that finds it spent gets 503, unless its database
    /// holds little: a quarter as much again is kept for those.
    pub rows_bytes: usize,
    /// How long a write rides out moves, failovers and outages. Telegraf waits 5 seconds.
    pub patience: Duration,
}

impl Default for ReceiverConfig {
    fn default() -> Self {
        Self { layout_cache_bytes: 192 << 20, rows_bytes: 256 << 20, patience: Duration::from_secs(4) }
    }
}

/// What a receiver needs of the node's other parts.
pub struct Neighbours {
    pub streams: Streams,
    pub time: TimeSource,
}

/// Takes writes on behalf of one incarnation. Clones share everything.
#[derive(Clone)]
pub struct Receiver(Arc<Shared>);

pub(crate) struct Shared {
    pub env: Env,
    pub log: Log,
    pub streams: Streams,
    pub layouts: LayoutCache,
    pub limits: OnceLock<Limits>,
    pub time: ClusterTime,
    pub tickets: Tickets,
    pub counters: Counters,
    pub room: Room,
    /// The shared part of `room`.
    pub memory: Budget,
    pub scattered: Scattered,
    pub patience: Duration,
}

pub(crate) struct Counters {
    pub returned: Counter,
    pub points: Counter,
    pub refused_lines: Counter,
    pub deferred_lines: Counter,
    pub retries: Counter,
}

/// What the client sent.
pub(crate) struct Request<'a> {
    pub database: &'a str,
    pub input: Input<'a>,
    /// At most this many, since strings and blank lines hold newlines too.
    pub lines: usize,
    pub clock: Clock,
    pub accept_partial: bool,
    /// `database` stands for its default policy, which was `autogen` as far as this node knew.
    pub means_default: bool,
    pub referred: Option<Referrer>,
    /// This node's catalog when it began on the request.
    pub first_catalog: &'a Catalog,
    pub permit: Permit<'a>,
}

/// The node that referred a request here.
#[derive(Clone, Copy)]
pub(crate) struct Referrer {
    /// Its catalog.
    pub seen: Sequence,
    /// Whether it can be told of refused lines, and of columns that were made.
    pub takes_remark: bool,
}

/// A write that its receiver is to parse.
pub(crate) struct Unsaved<'a> {
    pub target: Target<'a>,
    pub permit: Permit<'a>,
    pub input: Input<'a>,
    pub clock: Clock,
    pub accept_partial: bool,
    /// If homes have saved or refused some of its lines: a body with the others at their offsets, and those refusals.
    pub rest: Option<(Vec<u8>, Refusals)>,
}

/// Where a write goes.
#[derive(Clone, Copy)]
pub enum Target<'a> {
    Database(&'a str),
    /// The default retention policy of this database.
    DefaultOf(&'a str),
    /// This policy, which is the default. If another has become that before any row is sent, that one.
    Default(&'a str),
    /// This policy, which was the default when a series of writes began, with the ID that it had. If it is dropped,
    /// whichever is the default then.
    UntilDropped(&'a str, Option<DatabaseId>),
}

impl<'a> Target<'a> {
    pub fn name(self) -> &'a str {
        let (Self::Database(name)
        | Self::DefaultOf(name)
        | Self::Default(name)
        | Self::UntilDropped(name, _)) = self;
        name
    }

    /// Whether it names a policy as the default that no longer is. That may be a new one with the name of a dropped one.
    pub(crate) fn has_lapsed(self, catalog: &Catalog) -> bool {
        matches!(self, Self::Default(name) if name.contains('/') && catalog.resolve(family_of(name), None) != name)
    }
}

impl Receiver {
    /// `log` must have joined the cluster. Writes in progress end when `env` is cancelled.
    pub fn new(
        env: &Env,
        log: Log,
        Neighbours { streams, time }: Neighbours,
        config: ReceiverConfig,
    ) -> Self {
        let counter = |name, help| env.metrics().counter(name, help);
        let counters = Counters {
            points: counter("points_written", "Field values that this node parsed, and that were saved"),
            returned: counter(
                "write_returned",
                "Writes that this node referred to a writer, and then parsed itself",
            ),
            refused_lines: counter("write_refused_lines", "Lines refused as malformed or mistyped"),
            deferred_lines: counter("write_deferred_lines", "Lines that waited for a table or a new column"),
            retries: counter("write_retries", "Times that a write had to send batches again"),
        };
        let room = Room::new(config.rows_bytes);
        let shared = Arc::new(Shared {
            env: env.clone(),
            log,
            streams,
            layouts: LayoutCache::new(config.layout_cache_bytes, env.random()),
            limits: OnceLock::new(),
            time: ClusterTime::new(time),
            tickets: Tickets::default(),
            counters,
            memory: room.shared.clone(),
            room,
            scattered: Scattered::default(),
            patience: config.patience,
        });
        shared.streams.parse_with(parser(Arc::downgrade(&shared)));
        Self(shared)
    }

    /// From now on it obeys limits on series, and tells `limits` of the rows that it parses.
    #[must_use]
    pub fn held_to(self, limits: Limits) -> Self {
        _ = self.0.limits.set(limits);
        self
    }

    /// Saves the lines of `body`, creating the database, tables and columns that they need.
    ///
    /// Dropping the future is safe, and means the same as [`Outcome::Unknown`].
    pub async fn write(&self, database: &str, body: Bytes, options: WriteOptions) -> Outcome {
        let (target, began) = (Target::Database(database), Instant::now());
        let sent = Sent { bytes: &body, is_gzipped: false, max_text_bytes: usize::MAX };
        match self.refer(Duration::ZERO, target, ANYWHERE, sent, options).await {
            Some(outcome) => outcome,
            None => self.write_after(began.elapsed(), target, ANYWHERE, body, options).await,
        }
    }

    /// Has the writer of the database's stream parse and save a body, where that is cheaper. `None` if nothing was
    /// saved, and [`Self::write_after`] must do it.
    pub async fn refer(
        &self,
        waited: Duration,
        target: Target<'_>,
        permit: Permit<'_>,
        sent: Sent<'_>,
        options: WriteOptions,
    ) -> Option<Outcome> {
        if !self.0.log.refers(&self.0.log.current()) {
            return None;
        }
        self.0.refer(waited, target, permit, sent, options).await
    }

    /// Parses and saves a body here. It has `waited` in this node already, and has that much less time.
    pub async fn write_after(
        &self,
        waited: Duration,
        target: Target<'_>,
        permit: Permit<'_>,
        body: Bytes,
        options: WriteOptions,
    ) -> Outcome {
        self.write_here(waited, target, permit, Input::Text(&body), options, None).await
    }

    /// The same for rows that came as columns. No writer takes those in this node's place.
    pub async fn write_frame(
        &self,
        waited: Duration,
        target: Target<'_>,
        permit: Permit<'_>,
        frame: &Frame,
        options: WriteOptions,
    ) -> Outcome {
        self.write_here(waited, target, permit, Input::Frame(frame), options, None).await
    }

    /// Saves lines in nanoseconds, each only if `premise` holds for it. The write ends with the first for which it does not.
    pub async fn write_on_premise(&self, database: &str, body: Bytes, premise: Premise) -> Outcome {
        let options = WriteOptions { precision: Precision::Nanoseconds, accept_partial: true };
        let (target, input) = (Target::Database(database), Input::Text(&body));
        self.write_here(Duration::ZERO, target, ANYWHERE, input, options, Some(premise)).await
    }

    async fn write_here(
        &self,
        waited: Duration,
        target: Target<'_>,
        permit: Permit<'_>,
        input: Input<'_>,
        options: WriteOptions,
        premise: Option<Premise>,
    ) -> Outcome {
        if let Err(refusal) = check_database_name(target.name()) {
            return Outcome::Invalid(refusal.to_string());
        }
        if matches!(input, Input::Text(body) if first_line(body).is_none()) {
            return Outcome::Invalid("the body holds no points".into());
        }
        let (shared, WriteOptions { precision, accept_partial }) = (&*self.0, options);
        let mut progress = Progress::new(shared.patience, waited);
        (progress.premise, progress.author) = (premise, permit.author.clone());
        let clock = Clock { precision, now: shared.env.present_nanos() };
        let unsaved = Unsaved { target, permit, input, clock, accept_partial, rest: None };
        shared.parse_and_save(unsaved, progress).await
    }
}

/// The two ways of a write are boxed. Otherwise each caller would have room for both, copy it at every call, and be compiled
/// with all their code.
impl Shared {
    fn refer<'a>(
        &'a self,
        waited: Duration,
        target: Target<'a>,
        permit: Permit<'a>,
        sent: Sent<'a>,
        options: WriteOptions,
    ) -> BoxFuture<'a, Option<Outcome>> {
        Box::pin(refer(self, waited, target, permit, sent, options))
    }

    pub(crate) fn parse_and_save<'a>(
        &'a self,
        unsaved: Unsaved<'a>,
        progress: Progress,
    ) -> BoxFuture<'a, Outcome> {
        Box::pin(self.write_in_time(unsaved, progress))
    }

    async fn write_in_time(&self, unsaved: Unsaved<'_>, mut progress: Progress) -> Outcome {
        let Unsaved { target, permit, input, clock, accept_partial, rest } = unsaved;
        let (lines, bytes) = input.measure();
        let Some(_memory) = self.room.reserve(target.name(), bytes) else {
            return progress.fail(Obstacle::ReceiverOverloaded);
        };
        progress.extend(Duration::from_secs((lines / LINES_PER_EXTRA_SECOND) as u64));
        let request = Request {
            database: target.name(),
            input,
            lines,
            clock,
            accept_partial,
            means_default: matches!(target, Target::DefaultOf(_)),
            referred: None,
            first_catalog: &self.log.current(),
            permit,
        };
        let writing = timeout_at(progress.deadline(), self.write(&request, target, rest, &progress));
        match self.env.run(writing).await {
            Some(Ok(outcome)) => outcome,
            Some(Err(_)) => progress.give_up(),
            None => progress.fail(Obstacle::Departed),
        }
    }

    async fn write(
        &self,
        request: &Request<'_>,
        target: Target<'_>,
        rest: Option<(Vec<u8>, Refusals)>,
        progress: &Progress,
    ) -> Outcome {
        let (mut rest, refusals) = rest.map(|(body, refusals)| (Rest::Text(body), refusals)).unzip();
        let (mut refusals, mut points) = (refusals.unwrap_or_default(), None);
        let mut policy = matches!(target, Target::Default(_) | Target::UntilDropped(..))
            .then(|| request.database.to_owned());
        let mut policy_id = if let Target::UntilDropped(_, id) = target { id } else { None };
        loop {
            let (input, catalog) = (rest.as_ref().map_or(request.input, Rest::as_input), self.log.current());
            // Once rows are saved, the request is known to have arrived before the default was set.
            let is_open = request.means_default && policy.is_none() && !progress.is_exposed();
            if is_open {
                policy =
                    catalog.default_policy(request.database).map(|it| policy_database(request.database, it));
            }
            // Its sender did not name that policy, so the write must neither bring it back nor follow its name.
            let id_of = |name: &String| Some(catalog.database_named(name)?.id);
            let is_dropped =
                |name| id_of(name).is_none_or(|id| policy_id.is_some_and(|earlier| earlier != id));
            if policy.as_ref().is_some_and(is_dropped)
                || target.has_lapsed(&catalog) && !progress.is_exposed()
            {
                policy = Some(catalog.resolve(family_of(request.database), None));
            }
            policy_id = policy.as_ref().and_then(id_of);
            let database = catalog.stored_name(policy.as_deref().unwrap_or(request.database));
            if !request.permit.holds(&self.streams, &catalog, database) {
                return progress.fail(Obstacle::Forbidden);
            }
            let checked_at = catalog.sequence();
            let is_allowed = |now: &Catalog| {
                now.sequence() == checked_at || request.permit.holds(&self.streams, now, database)
            };
            let means_default = is_open && policy.is_none();
            let attempt = Request { database, input, means_default, ..*request };
            let Ok(resolved) = resolve(self, catalog, &attempt, progress).await else {
                progress.note(Obstacle::Dropped);
                continue;
            };
            // A request that must stand or fall whole may have left points or columns behind before a drop.
            let left_behind = progress.is_exposed() || progress.has_added_schema();
            if !request.accept_partial && left_behind && !resolved.refusals.is_empty() {
                return progress.fail(Obstacle::Dropped);
            }
            if progress.is_too_late_for(&resolved.refusals, &self.log.current()) {
                return progress.fail(Obstacle::Retention);
            }
            let delivered = match resolved.parcel {
                Some(parcel) => deliver(self, parcel, &is_allowed, progress).await,
                None => Delivered::Saved,
            };
            match (resolved.saving, &delivered) {
                (Some(saving), Delivered::Saved) => saving.saved(),
                (Some(saving), Delivered::Stale(_)) if !progress.is_exposed() => saving.give_back(),
                _ => {}
            }
            match delivered {
                Delivered::InDoubt => return progress.fail(Obstacle::InDoubt),
                // With nothing saved, the lines that were refused are judged again too.
                Delivered::Stale(_) if !progress.is_exposed() => continue,
                Delivered::Stale(places) => rest = Some(input.only(&places, &resolved.refusals)),
                Delivered::Saved => rest = None,
            }
            let points = *points.get_or_insert(resolved.points);
            refusals.merge(resolved.refusals);
            if rest.is_none() {
                let points = if request.accept_partial || refusals.is_empty() { points } else { 0 };
                self.counters.points.inc_by(points);
                request.permit.points.inspect(|tally| _ = tally.fetch_add(points, Relaxed));
                self.counters.refused_lines.inc_by(refusals.count() as u64);
                return refusals.into_outcome(request.input);
            }
        }
    }
}
