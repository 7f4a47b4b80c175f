//! What a home does with the text that is referred to it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::timeout_at;
use windlass_base::{DatabaseId, step_aside};
use windlass_batch::Cause;
use windlass_catalog::records::CLAIMS;
use windlass_catalog::wire::Wire;
use windlass_line::{Clock, Precision};
use windlass_stream::{Parsed, Parser, Parsing, Referred};

use super::text::{Remark, Text, open, text_bytes};
use super::{LARGE_BYTES, MAX_TEXT_BYTES};
use crate::deliver::by_shard;
use crate::input::Input;
use crate::permit::ANYWHERE;
use crate::piece::Piece;
use crate::progress::Progress;
use crate::receiver::{Referrer, Request, Shared};
use crate::refusals::Refusals;
use crate::resolve::{Resolved, resolve};

/// A home waits for schemas and new columns until a write has only this long left, and can still fail cleanly. Its receiver
/// would wait for the same catalog, with cold schemas and a wish of its own.
pub(super) const GIVES_UP_EARLIER: Duration = Duration::from_millis(400);

pub(crate) fn parser(shared: Weak<Shared>) -> Parser {
    Arc::new(move |Referred { database, seen, waited, text }| {
        let shared = shared.upgrade();
        Box::pin(async move {
            let Some((shared, (text, takes_remark))) = shared.zip(Text::unseal(&text).ok()) else {
                return Parsing { rows: Err(Cause::Stale), remark: None };
            };
            let progress = Progress::new(shared.patience, waited + GIVES_UP_EARLIER);
            let resolving = in_turn(&shared, database, Referrer { seen, takes_remark }, text, &progress);
            let resolved = timeout_at(progress.deadline(), resolving).await.unwrap_or(Err(Cause::Stale));
            let (rows, refusals) = match resolved {
                Ok(resolved) if resolved.refusals.is_empty() => (
                    divide(&shared, database, resolved, takes_remark).ok_or(Cause::Stale),
                    Refusals::default(),
                ),
                Ok(Resolved { refusals, saving, .. }) => {
                    saving.into_iter().for_each(|it| it.give_back());
                    (Err(Cause::Stale), refusals)
                }
                Err(cause) => (Err(cause), Refusals::default()),
            };
            let remark = takes_remark.then(|| Remark::new(progress.has_added_schema(), &refusals).encode());
            Parsing { rows, remark }
        })
    })
}

async fn in_turn(
    shared: &Shared,
    database: DatabaseId,
    referrer: Referrer,
    text: Text<'_>,
    progress: &Progress,
) -> Result<Resolved, Cause> {
    let bytes = Some(text_bytes(text.body, text.is_gzipped)).filter(|&it| it <= MAX_TEXT_BYTES);
    let bytes = bytes.ok_or(Cause::Stale)?;
    let _aside = if bytes >= LARGE_BYTES { Some(step_aside().await) } else { None };
    parse(shared, database, referrer, text, progress).await.ok_or(Cause::Stale)
}

async fn parse(
    shared: &Shared,
    database: DatabaseId,
    referrer: Referrer,
    text: Text<'_>,
    progress: &Progress,
) -> Option<Resolved> {
    let Text { precision, now, means_default, is_gzipped, body } = text;
    let opened = open(body, is_gzipped, &shared.memory).ok()?;
    let (lines, bytes) = Input::Text(&opened.lines).measure();
    let _rows = shared.room.reserve_shared(bytes)?;
    let catalog = shared.log.catch_up(referrer.seen).await.ok()?;
    // The client named the database as the receiver knew it. If it has been dropped since, that name means another.
    if catalog.tables_invalidated_since(database, referrer.seen, []) {
        return None;
    }
    let name = catalog.database(database)?.name.clone();
    if means_default && catalog.default_policy(&name).is_some() {
        return None;
    }
    let request = Request {
        database: &name,
        input: Input::Text(&opened.lines),
        lines,
        clock: Clock { precision: Precision::from_name(precision)?, now },
        accept_partial: true,
        means_default,
        referred: Some(referrer),
        first_catalog: &catalog,
        // The receiver has asked, and no rows go to another database than the one that it meant.
        permit: ANYWHERE,
    };
    resolve(shared, catalog.clone(), &request, progress).await.ok()
}

fn divide(shared: &Shared, database: DatabaseId, resolved: Resolved, takes_remark: bool) -> Option<Parsed> {
    let (parcel, catalog) = (resolved.parcel.filter(|it| it.database == database)?, shared.log.current());
    let parts = by_shard(catalog.database(database)?, Piece::new(parcel.rows, 0));
    let (counter, tells_points) =
        (shared.counters.points.clone(), takes_remark && catalog.level() >= CLAIMS.level());
    Some(Parsed {
        stamp: parcel.stamp,
        parts: parts.into_iter().map(|(shard, piece)| (shard.range, piece.rows)).collect(),
        on_saved: Box::new(move || {
            counter.inc_by(resolved.points);
            resolved.saving.into_iter().for_each(|it| it.saved());
            tells_points.then(|| resolved.points.encode())
        }),
    })
}
