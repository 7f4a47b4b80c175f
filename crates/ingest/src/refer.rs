//! Referring a write to its stream's writer, as the client sent it.
//!
//! In a large cluster a node meets each table too seldom to keep its layout at hand, and in a storm every node would ask
//! for the same columns. The write goes to the writer in any case, so that may as well parse it.
//!
//! The text travels as one batch, under the receiver's ID. The writer saves all of its lines or none, so "saved" is the
//! whole answer, and the next writer can give it if this one fails. A body with a line to refuse comes back, and the
//! receiver then treats it like any other.

mod credit;
mod glance;
mod text;

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::{sleep, timeout, timeout_at};
use windlass_base::{DatabaseId, Sequence, StreamId, step_aside};
use windlass_batch::{Cause, Verdict};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Database, Shard};
use windlass_line::{Clock, Precision, influx1};
use windlass_stream::{Batch, Content, Parsed, Parser};

pub(crate) use self::credit::{Credit, Suspensions};
use self::glance::shards_of_lines;
use self::text::Text;
use crate::deliver::{by_shard, pause, send};
use crate::permit::{ANYWHERE, Permit};
use crate::piece::Piece;
use crate::progress::{Obstacle, Progress};
use crate::receiver::{Request, Shared, Target};
use crate::resolve::resolve;
use crate::{Outcome, WriteOptions, gzip};

/// A larger body is part of a bulk load. It repays the loading of its tables, and is best parsed by all the nodes.
const MAX_SENT_BYTES: usize = 512 << 10;
const MAX_TEXT_BYTES: usize = 8 << 20;
/// A body is offered again to a home that has no credit, at this interval, until its client has waited this long.
const OFFER_EVERY: Duration = Duration::from_millis(400);
const OFFER_FOR: Duration = Duration::from_millis(600);
/// How long a node refuses a database's writes by itself, once its home has refused one for good.
const WITHOUT_CREDIT: Duration = Duration::from_millis(300);
/// How long it parses a database's bodies itself, once one has turned out to have lines for several homes.
const SCATTERED: Duration = Duration::from_secs(5);
/// How long a writer waits for schemas and new columns. The receiver then has time left to try, and to fail cleanly.
const PARSE_PATIENCE: Duration = Duration::from_millis(1200);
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
    let text_bytes = text_bytes(sent.bytes, sent.is_gzipped);
    let suits = options.accept_partial
        && sent.bytes.len() <= MAX_SENT_BYTES
        && text_bytes <= MAX_TEXT_BYTES.min(sent.max_text_bytes);
    let mut progress = suits.then(|| Progress::new(shared.patience, waited))?;
    progress.author = permit.author.clone();
    let is_permitted = |catalog: &Catalog| permit.holds(&shared.streams, catalog, target.name());
    loop {
        let catalog = shared.log.current();
        let database = catalog.database_named(target.name())?;
        if !shared.log.refers(&catalog) || target.has_lapsed(&catalog) || !is_permitted(&catalog) {
            return None;
        }
        let only = only_stream(&catalog, database.shards());
        let stream = match only {
            None if !shared.scattered.has(database.id) => {
                guess_stream(shared, &catalog, database, sent).await
            }
            stream => stream,
        }?;
        shared.streams.referee(&catalog, stream)?;
        let text = Text {
            precision: options.precision.name(),
            now: shared.env.present_nanos(),
            means_default: matches!(target, Target::DefaultOf(_)),
            is_gzipped: sent.is_gzipped,
            body: sent.bytes,
        };
        let text = text.encode();
        let batch = Batch { database: database.id, content: Content::Text(&text) };
        let is_allowed = |now: &Catalog| now.sequence() == catalog.sequence() || is_permitted(now);
        let sending =
            timeout_at(progress.deadline(), send(shared, &catalog, stream, batch, &is_allowed, &progress));
        let (cause, sequence) = match shared.env.run(sending).await {
            Some(Ok((Verdict::Saved, _))) => return Some(Outcome::Saved),
            Some(Ok((Verdict::Refused(cause), sequence))) => (cause, sequence),
            Some(Ok((Verdict::Unknown(_), _))) => return Some(progress.fail(Obstacle::InDoubt)),
            Some(Err(_)) => return Some(progress.give_up()),
            None => return Some(progress.fail(Obstacle::Departed)),
        };
        progress.withdraw(1);
        let is_early = progress.waited() < OFFER_FOR;
        match cause {
            Cause::Moved if is_early && only.is_some() => pause(shared, &catalog, sequence, &progress).await,
            Cause::Overloaded if is_early => sleep(shared.env.jitter(OFFER_EVERY)).await,
            Cause::Overloaded => {
                shared.without_credit.suspend(database.id, WITHOUT_CREDIT);
                return Some(progress.fail(Obstacle::OwnerOverloaded));
            }
            _ => {
                if cause == Cause::Moved && only.is_none() {
                    shared.scattered.suspend(database.id, SCATTERED);
                }
                shared.counters.returned.inc();
                return None;
            }
        }
    }
}

fn text_bytes(body: &[u8], is_gzipped: bool) -> usize {
    if is_gzipped { gzip::size_hint(body) } else { body.len() }
}

fn only_stream(catalog: &Catalog, shards: &[Arc<Shard>]) -> Option<StreamId> {
    the_same(shards.iter().map(|shard| catalog.route(shard).map(|route| route.stream)))
}

fn the_same(mut streams: impl Iterator<Item = Option<StreamId>>) -> Option<StreamId> {
    let first = streams.next()?;
    first.filter(|_| streams.all(|other| other == first))
}

/// For a database on several streams: the one that seems to have all the lines of a body, if one does.
async fn guess_stream(
    shared: &Shared,
    catalog: &Catalog,
    database: &Database,
    sent: Sent<'_>,
) -> Option<StreamId> {
    let directory = timeout(DIRECTORY_PATIENCE, shared.log.tables(database.id)).await.ok()?.ok()?;
    the_same(
        shards_of_lines(database, &directory, &sent.sample()).map(|shards| only_stream(catalog, shards?)),
    )
}

/// What this node does with the text that others refer to it.
pub(crate) fn parser(shared: Weak<Shared>) -> Parser {
    Arc::new(move |database, seen, text| {
        let shared = shared.upgrade();
        Box::pin(async move {
            let (shared, text) = shared.zip(Text::decode(&text).ok()).ok_or(Cause::Stale)?;
            let bytes = Some(text_bytes(text.body, text.is_gzipped))
                .filter(|&it| it <= MAX_TEXT_BYTES)
                .ok_or(Cause::Stale)?;
            let _grant =
                shared.credit.grant(database, bytes, shared.env.cores()).await.ok_or(Cause::Overloaded)?;
            timeout(PARSE_PATIENCE, parse(&shared, database, seen, text))
                .await
                .ok()
                .flatten()
                .ok_or(Cause::Stale)
        })
    })
}

async fn parse(shared: &Shared, database: DatabaseId, seen: Sequence, text: Text<'_>) -> Option<Parsed> {
    let Text { precision, now, means_default, is_gzipped, body } = text;
    let text_bytes = text_bytes(body, is_gzipped);
    let _text = shared.memory.try_reserve(text_bytes)?;
    let _aside = if text_bytes >= LARGE_BYTES { Some(step_aside().await) } else { None };
    let mut inflated = Vec::new();
    if is_gzipped {
        inflated.reserve_exact(text_bytes);
        gzip::inflate_member(body, &mut inflated).ok().filter(|rest| rest.is_empty())?;
    }
    let body = if is_gzipped { &inflated } else { body };
    // Only the receiver knows whose escapes these are.
    if influx1::respelt_bytes(body).is_some() {
        return None;
    }
    let (lines, bytes) = crate::receiver::measure(body);
    let _rows = shared.room.reserve_shared(bytes)?;
    let catalog = shared.log.catch_up(seen).await.ok()?;
    // The client named the database as the receiver knew it. If it has been dropped since, that name means another.
    if catalog.tables_invalidated_since(database, seen, []) {
        return None;
    }
    let name = catalog.database(database)?.name.clone();
    if means_default && catalog.default_policy(&name).is_some() {
        return None;
    }
    let clock = Clock { precision: Precision::from_name(precision)?, now };
    let referred_at = Some(seen);
    let request = Request {
        database: &name,
        body,
        lines,
        clock,
        accept_partial: true,
        means_default,
        referred_at,
        first_catalog: &catalog,
        // The receiver has asked, and no rows go to another database than the one that it meant.
        permit: ANYWHERE,
    };
    let progress = Progress::new(PARSE_PATIENCE, Duration::ZERO);
    let resolved = resolve(shared, catalog.clone(), &request, &progress).await.ok()?;
    let parcel = resolved.parcel.filter(|it| it.database == database && resolved.refusals.is_empty())?;
    let catalog = shared.log.current();
    let parts = by_shard(catalog.database(database)?, Piece::new(parcel.rows, 0));
    let counter = shared.counters.points.clone();
    Some(Parsed {
        stamp: parcel.stamp,
        parts: parts.into_iter().map(|(shard, piece)| (shard.range, piece.rows)).collect(),
        on_saved: Box::new(move || _ = counter.inc_by(resolved.points)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_text_keeps_its_bytes() {
        let text = Text { precision: "s", now: 1, means_default: false, is_gzipped: true, body: b"m" };
        assert_eq!(text.encode(), b"\x01s\x02\0\x01\x01m");
    }
}
