//! Referring a write to its homes, as text.
//!
//! In a large cluster a node meets each table too seldom to keep its layout at hand, and in a storm every node would ask
//! for the same columns. The write goes to its stream's writer in any case, so that may as well parse it (`home`). A body for
//! one home goes as the client sent it, and one for several is cut (`cut`).
//!
//! Each text travels as one batch, under the receiver's ID. The writer saves all of its lines or none, so "saved" is the
//! whole answer, and the next writer can give it if this one fails. A home that finds lines to refuse therefore only names
//! them, and is sent the others again. What no home takes, the receiver parses.

mod cut;
mod glance;
mod home;
mod scattered;
mod text;

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout, timeout_at};
use windlass_base::{DatabaseId, Sequence, StreamId};
use windlass_batch::{Cause, Verdict};
use windlass_catalog::records::HOME_REMARKS;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Database};
use windlass_line::{Clock, first_line};
use windlass_stream::{Batch, Content};

use self::cut::{Lines, only_stream};
pub(crate) use self::home::parser;
pub(crate) use self::scattered::Scattered;
use self::text::{Opened, Remark, Text, Unopened, open, text_bytes};
use crate::deliver::{pause, send};
use crate::input::Input;
use crate::permit::Permit;
use crate::progress::{Obstacle, Progress};
use crate::receiver::{Shared, Target, Unsaved};
use crate::refusals::Refusals;
use crate::{Outcome, WriteOptions};

/// A larger body is part of a bulk load. It repays the loading of its tables, and is best parsed by all the nodes.
const MAX_SENT_BYTES: usize = 512 << 10;
const MAX_TEXT_BYTES: usize = 8 << 20;
/// A body follows its shards until its client has waited this long, or this many times. They move when the cluster is busiest,
/// and its receiver is cold.
const MOVES_FOLLOWED: (Duration, u32) = (Duration::from_millis(600), 3);
/// More text than this, for so few tables, repays the loading of their schemas. Its rows cost less to send than its pieces.
const SMALL_BYTES: usize = 16 << 10;
const FEW_TABLES: usize = 8;
const DIRECTORY_PATIENCE: Duration = Duration::from_millis(200);
/// More text than this is parsed away from the event loop.
pub(crate) const LARGE_BYTES: usize = 512 << 10;

/// A request's body as it arrived.
#[derive(Clone, Copy)]
pub struct Sent<'a> {
    pub bytes: &'a [u8],
    pub is_gzipped: bool,
    /// The most text that a body may hold.
    pub max_text_bytes: usize,
}

/// `None` if nothing was saved or ever will be, and the caller should go on by itself.
pub(crate) async fn refer(
    shared: &Shared,
    waited: Duration,
    target: Target<'_>,
    permit: Permit<'_>,
    sent: Sent<'_>,
    options: WriteOptions,
) -> Option<Outcome> {
    let suits = options.accept_partial
        && sent.bytes.len() <= MAX_SENT_BYTES
        && text_bytes(sent.bytes, sent.is_gzipped) <= MAX_TEXT_BYTES.min(sent.max_text_bytes);
    let mut progress = suits.then(|| Progress::new(shared.patience, waited))?;
    progress.author = permit.author.clone();
    let mut referral = Referral {
        shared,
        target,
        permit,
        sent,
        clock: Clock { precision: options.precision, now: shared.env.present_nanos() },
        progress,
        opened: OnceLock::new(),
        rest: None,
        refusals: Refusals::default(),
        first_sent: None,
    };
    match shared.env.run(timeout_at(referral.progress.deadline(), referral.run())).await {
        Some(Ok(Some(outcome))) => Some(outcome),
        Some(Ok(None)) => Box::pin(referral.take_back()).await,
        Some(Err(_)) => Some(referral.progress.give_up()),
        None => Some(referral.progress.fail(Obstacle::Departed)),
    }
}

struct Referral<'a> {
    shared: &'a Shared,
    target: Target<'a>,
    permit: Permit<'a>,
    sent: Sent<'a>,
    /// Whoever parses a line, it has this time and is judged by it.
    clock: Clock,
    progress: Progress,
    /// Most bodies are passed on unopened.
    opened: OnceLock<Result<Opened<'a>, Unopened>>,
    /// The lines that are neither saved nor refused. `None` for the whole body.
    rest: Option<Lines>,
    refusals: Refusals,
    first_sent: Option<(DatabaseId, Sequence)>,
}

/// The lines for one home, or the whole body as it was sent.
type Offer = (StreamId, Option<Lines>);

struct Answer {
    verdict: Verdict,
    /// A catalog that shows its cause.
    sequence: Sequence,
    may_have_added_schema: bool,
    /// The lines that the home refuses, if it has found the others sound.
    refusals: Option<Refusals>,
}

impl Referral<'_> {
    /// Offers the lines until each is saved or refused. `None` if the rest must be parsed here.
    async fn run(&mut self) -> Option<Outcome> {
        let (shared, mut moves) = (self.shared, 0);
        loop {
            let catalog = shared.log.current();
            let database = catalog.database_named(self.target.name())?;
            // A refusal is no longer true once its table has been dropped.
            let is_outdated = |(id, seen)| !self.refusals.is_empty() && catalog.invalidated_since(id, seen);
            if !shared.log.refers(&catalog)
                || self.target.has_lapsed(&catalog)
                || !self.is_permitted(&catalog)
                || self.first_sent.is_some_and(is_outdated)
            {
                return None;
            }
            if self.rest.as_ref().is_some_and(Lines::is_empty) {
                return self.conclude();
            }
            let offers = self.offers(&catalog, database).await?;
            self.first_sent.get_or_insert((database.id, catalog.sequence()));
            let offering =
                Vec::from_iter(offers.iter().map(|offer| self.offer(&catalog, database.id, offer)));
            let answers = join_all(offering).await;
            let causes = match self.heed(&catalog, database.id, offers, answers).await {
                Ok(causes) => causes,
                Err(obstacle) => return Some(self.progress.fail(obstacle)),
            };
            if self.rest.as_ref().is_some_and(Lines::is_empty) && self.progress.is_exposed() {
                return self.conclude();
            }
            let (progress, is_early) = (&self.progress, self.progress.waited() < MOVES_FOLLOWED.0);
            let gravity = |&(cause, _): &_| match cause {
                Cause::Moved => 0,
                Cause::Overloaded => 1,
                Cause::Stale | Cause::Store | Cause::Damaged => 2,
            };
            match causes.into_iter().max_by_key(gravity) {
                None => {}
                Some((Cause::Moved, sequence)) if is_early || moves < MOVES_FOLLOWED.1 => {
                    moves += 1;
                    pause(shared, &catalog, sequence, progress).await;
                }
                // The next offer waits for its database's trial, or for credit.
                Some((Cause::Overloaded, _)) => {
                    progress.note(Obstacle::OwnerOverloaded);
                    sleep(progress.next_pause(&shared.env)).await;
                }
                Some((Cause::Stale, _)) if progress.waited() + home::GIVES_UP_EARLIER >= shared.patience => {
                    return Some(progress.fail(Obstacle::Catalog));
                }
                Some(_) => return None,
            }
        }
    }

    fn is_permitted(&self, catalog: &Catalog) -> bool {
        self.permit.holds(&self.shared.streams, catalog, self.target.name())
    }

    fn body(&self) -> Result<&[u8], Unopened> {
        let opened =
            self.opened.get_or_init(|| open(self.sent.bytes, self.sent.is_gzipped, &self.shared.memory));
        opened.as_ref().map(|it| &*it.lines).map_err(|&why| why)
    }

    /// What to send to whom. `None` if this node had better parse it.
    async fn offers(&self, catalog: &Catalog, database: &Database) -> Option<Vec<Offer>> {
        let Shared { log, streams, scattered, .. } = self.shared;
        let whole = |stream| streams.referee(catalog, stream).map(|_| vec![(stream, self.rest.clone())]);
        if let Some(stream) = only_stream(catalog, database.shards()) {
            return whole(stream);
        }
        let is_large = text_bytes(self.sent.bytes, self.sent.is_gzipped) > SMALL_BYTES;
        if is_large && scattered.has(database.id) {
            return None;
        }
        let directory = timeout(DIRECTORY_PATIENCE, log.tables(database.id)).await.ok()?.ok()?;
        let body = self.body().ok()?;
        let cut = self.rest.clone().or_else(|| Lines::of(body));
        let cut = cut.and_then(|lines| lines.cut(body, catalog, database, &directory));
        let Some(cut) = cut.filter(|it| it.homes.len() <= 1 || !is_large || it.tables > FEW_TABLES) else {
            if is_large {
                scattered.note(database.id);
            }
            return None;
        };
        if cut.homes.len() <= 1 {
            return whole(*cut.homes.keys().next()?);
        }
        let takes_work = |&stream| {
            let writer = catalog.stream(stream).and_then(|it| catalog.member(it.writer()));
            writer.is_some_and(|it| catalog.takes_work(it))
        };
        let are_at_work = cut.homes.keys().all(takes_work);
        are_at_work.then(|| cut.homes.into_iter().map(|(stream, lines)| (stream, Some(lines))).collect())
    }

    async fn offer(&self, catalog: &Catalog, database: DatabaseId, (stream, lines): &Offer) -> Answer {
        let packed = lines.as_ref().map(|it| it.pack(self.body().expect("these lines are from it")));
        let (body, is_gzipped) =
            packed.as_ref().map_or((self.sent.bytes, self.sent.is_gzipped), |it| (&it.0, it.1));
        let (precision, now) = (self.clock.precision.name(), self.clock.now);
        let means_default = matches!(self.target, Target::DefaultOf(_));
        let takes_remark = catalog.level() >= HOME_REMARKS.level();
        let text = Text { precision, now, means_default, is_gzipped, body }.seal(takes_remark);
        let inflated_bytes = text_bytes(body, is_gzipped);
        drop(packed);
        let remark = OnceLock::new();
        let batch =
            Batch { database, content: Content::Text { text: &text, inflated_bytes, remark: &remark } };
        let is_allowed = |now: &Catalog| now.sequence() == catalog.sequence() || self.is_permitted(now);
        let (verdict, sequence) =
            send(self.shared, catalog, *stream, batch, &is_allowed, &self.progress).await;
        if matches!(verdict, Verdict::Refused(_)) {
            self.progress.withdraw(1);
        }
        // The remark on a text that is saved is the number of its points.
        let (remark, is_saved) = (remark.get(), verdict == Verdict::Saved);
        let points = remark.filter(|_| is_saved).and_then(|it| u64::decode(it).ok());
        self.permit.points.zip(points).inspect(|(tally, points)| _ = tally.fetch_add(*points, Relaxed));
        let remark = remark.filter(|_| !is_saved).and_then(|it| Remark::decode(it).ok());
        let refusals = remark.as_ref().filter(|it| !it.refused.is_empty()).and_then(|remark| match lines {
            Some(lines) => {
                let places = lines.places();
                remark.refusals(|start| places.get(&start).copied())
            }
            None => {
                let starts = Lines::of(self.body().ok()?)?.starts();
                remark.refusals(|start| starts.binary_search(&start).is_ok().then_some(start))
            }
        });
        let may_have_added_schema = remark.map_or(takes_remark, |it| it.asked_for_columns);
        Answer { verdict, sequence, may_have_added_schema, refusals }
    }

    /// Notes which lines are left. Returns why homes have taken none of theirs, and named none.
    async fn heed(
        &mut self,
        catalog: &Catalog,
        database: DatabaseId,
        offers: Vec<Offer>,
        answers: Vec<Answer>,
    ) -> Result<Vec<(Cause, Sequence)>, Obstacle> {
        let (mut rest, mut causes, mut refusals) = (Some(Lines::default()), Vec::new(), Refusals::default());
        let (mut may_have_added_schema, mut judged_at) = (false, None);
        for ((_, mut lines), answer) in offers.into_iter().zip(answers) {
            let cause = match answer.verdict {
                Verdict::Saved => continue,
                Verdict::Unknown(_) => return Err(Obstacle::InDoubt),
                Verdict::Refused(cause) => cause,
            };
            may_have_added_schema |= answer.may_have_added_schema;
            if answer.refusals.is_some() {
                lines = lines.or_else(|| Lines::of(self.body().ok()?));
            }
            match (&mut lines, answer.refusals) {
                (Some(lines), Some(refused)) => {
                    lines.remove(&refused.starts());
                    refusals.merge(refused);
                    judged_at = judged_at.max(Some(answer.sequence));
                }
                _ => causes.push((cause, answer.sequence)),
            }
            match (&mut rest, lines) {
                (Some(rest), Some(lines)) => rest.merge(lines),
                _ => rest = None,
            }
        }
        self.rest = rest;
        if let Some(sequence) = judged_at {
            // That catalog may have taken the sender's grant, or have given the name to another database.
            self.progress.note(Obstacle::Catalog);
            let judged_by = self.shared.log.catch_up(sequence).await.map_err(|_| Obstacle::Catalog)?;
            if self.progress.is_too_late_for(&refusals, &judged_by) {
                return Err(Obstacle::Retention);
            }
            self.refusals.merge(refusals);
        }
        if may_have_added_schema {
            self.progress.note_home_may_have_added_schema(database, catalog.sequence());
        }
        Ok(causes)
    }

    /// The answer, once no line is left.
    fn conclude(&mut self) -> Option<Outcome> {
        let refusals = std::mem::take(&mut self.refusals);
        self.shared.counters.refused_lines.inc_by(refusals.count() as u64);
        Some(if refusals.is_empty() {
            Outcome::Saved
        } else {
            refusals.into_outcome(Input::Text(self.body().ok()?))
        })
    }

    /// Parses here what no home has taken. `None` if they have left nothing behind, and the caller can do that.
    async fn take_back(self) -> Option<Outcome> {
        self.shared.counters.returned.inc_by(self.first_sent.is_some().into());
        let has_saved = self.progress.is_exposed();
        if !has_saved && !self.progress.home_may_have_added_schema() {
            return None;
        }
        match self.body() {
            Ok(body) if first_line(body).is_none() => return None,
            Ok(_) => {}
            Err(Unopened::Odd) => return None,
            Err(Unopened::NoMemory) => return Some(self.progress.fail(Obstacle::ReceiverOverloaded)),
        }
        let Self { shared, target, permit, clock, progress, opened, rest, refusals, .. } = self;
        let body = &*opened.get()?.as_ref().ok()?.lines;
        // With nothing saved, the lines that were refused are judged again too.
        let rest = rest.filter(|_| has_saved).map(|lines| {
            progress.note_untouched(lines.starts());
            (lines.in_place(body), refusals)
        });
        let unsaved = Unsaved { target, permit, input: Input::Text(body), clock, accept_partial: true, rest };
        Some(shared.parse_and_save(unsaved, progress).await)
    }
}
