//! Fetching the rows of settled slots: from their writer or, where it no longer has them, from the store.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;
use windlass_base::{Sequence, StreamId, StreamPosition, obeys};
use windlass_batch::Packed;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, OrderId, Position, Region, ShardRange, Stream};

use crate::Streams;
use crate::link::ask;
use crate::message::{Answer, Ask, Offer, Reply, Source, Want};
use crate::slot::{Damage, Head, Part, SlotId};

const GETS_AT_ONCE: usize = 32;
/// How long a writer that answers pings may take over a fetch.
pub(crate) const FETCH_PATIENCE: Duration = Duration::from_secs(3);
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub struct Fetched {
    /// Every write that this generation acknowledged before the fetch began lies before this slot.
    pub settled: u64,
    /// One for each want.
    pub runs: Vec<Result<Run, Setback>>,
}

/// All the wanted rows before slot `through`, in write order.
pub struct Run {
    pub through: u64,
    pub pieces: Vec<Piece>,
}

pub struct Piece {
    pub slot: u64,
    /// This node's catalog is at least as new.
    pub stamp: Sequence,
    /// No owner has fetched it before, so it tells of the present load.
    pub fresh: bool,
    pub rows: Packed,
}

/// Why there are no rows.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Setback {
    /// Another try, by a newer catalog, may work.
    #[error("{0}")]
    Passing(String),
    /// Nothing after this slot can be applied until it is repaired.
    #[error("{key} cannot be read: {damage}")]
    Damaged { key: String, damage: Damage },
}

fn passing(reason: impl ToString) -> Setback {
    Setback::Passing(reason.to_string())
}

impl Streams {
    /// Fetches some of the wanted rows. With `barrier`, every slot that is stamped below `catalog` lies before
    /// [`Fetched::settled`]. An error comes after a pause, so the caller may try again at once.
    pub async fn fetch(
        &self,
        catalog: &Catalog,
        stream: &Stream,
        wants: &[Want],
        barrier: bool,
    ) -> Result<Fetched, Setback> {
        self.fetch_unflushed(catalog, stream, wants, barrier, &[]).await
    }

    /// The same for wants of one database. Rows may be left out that lie in a `flushed` range, before its place.
    pub async fn fetch_unflushed(
        &self,
        catalog: &Catalog,
        stream: &Stream,
        wants: &[Want],
        barrier: bool,
        flushed: &[(ShardRange, StreamPosition)],
    ) -> Result<Fetched, Setback> {
        self.ask_for_rows(catalog, stream, wants, Ask::Fetch { wants: wants.to_vec(), barrier }, flushed)
            .await
    }

    /// [`Self::fetch`] for a follower, whose manifest must list every row that `catalog` has trimmed from its places on.
    pub async fn follow(
        &self,
        catalog: &Catalog,
        stream: &Stream,
        wants: &[Want],
    ) -> Result<Fetched, Setback> {
        self.ask_for_rows(catalog, stream, wants, Ask::Follow { wants: wants.to_vec() }, &[]).await
    }

    async fn ask_for_rows(
        &self,
        catalog: &Catalog,
        stream: &Stream,
        wants: &[Want],
        question: Ask<'_>,
        flushed: &[(ShardRange, StreamPosition)],
    ) -> Result<Fetched, Setback> {
        let node = &self.0;
        node.metrics.fetches.inc();
        let request = ask(catalog, stream, question, 0);
        let reply = timeout(FETCH_PATIENCE, node.call(catalog, stream, request)).await;
        self.read_reply(stream, wants, reply.ok().and_then(Result::ok).unwrap_or_default(), flushed).await
    }

    pub(crate) async fn read_reply(
        &self,
        stream: &Stream,
        wants: &[Want],
        reply: Bytes,
        flushed: &[(ShardRange, StreamPosition)],
    ) -> Result<Fetched, Setback> {
        let node = &self.0;
        let (settled, news, answers) = match Reply::decode(&reply) {
            Ok(Reply::Rows { settled, news, answers }) if answers.len() == wants.len() => {
                (settled, news, answers)
            }
            other => {
                let news = if let Ok(Reply::Elsewhere(sequence)) = other { Some(sequence) } else { None };
                self.pause(stream, news, node.env.jitter(RETRY_PAUSE)).await;
                return Err(passing("the writer of its stream does not answer"));
            }
        };
        node.links.note(stream.id, settled, node.log.current().sequence());
        // Before anything is decoded: the catalog may say that this node is too old to read the slots.
        if obeys("An owner catches up with a slot's stamp") {
            node.log.learn(news).await.map_err(passing)?;
        }
        // The caller has seen that its tenure lasts in `catalog`. Slots that were freed later may have gone on a
        // successor's flush, and the writer says nothing of them.
        let now = node.log.current().stream(stream.id).cloned();
        let has_changed = |now: &&Arc<Stream>| (now.floor, &now.freed) != (stream.floor, &stream.freed);
        let unseen = now
            .as_ref()
            .map_or(u64::MAX, |now| Some(now).filter(has_changed).map_or(0, |it| it.trimmed_to()));
        let runs = wants.iter().zip(answers).map(|(want, answer)| {
            let is_outrun = want.from < unseen && obeys("Only a tenure that lasts passes over freed slots");
            self.read(stream.id, want, if is_outrun { Answer::Trimmed } else { answer }, &reply, flushed)
        });
        Ok(Fetched { settled, runs: join_all(runs).await })
    }

    async fn read(
        &self,
        stream: StreamId,
        want: &Want,
        answer: Answer<'_>,
        reply: &Bytes,
        flushed: &[(ShardRange, StreamPosition)],
    ) -> Result<Run, Setback> {
        let (through, offers) = match answer {
            Answer::Found { through, pieces } => (through, pieces),
            Answer::Trimmed => return Err(passing("its stream has been trimmed")),
            Answer::Hole { generation, slot } => {
                return Err(Setback::Damaged {
                    key: SlotId { stream, generation, slot }.key(),
                    damage: Damage::Missing,
                });
            }
        };
        let inline = |rows| Packed::reopen(reply.slice_ref(rows)).map_err(passing);
        let mut pieces = Vec::with_capacity(offers.len());
        let mut gets = Vec::new();
        let is_flushed = |slot: u64, part: Part| {
            flushed
                .iter()
                .any(|(range, place)| range.covers(&part.range) && *place > StreamPosition { stream, slot })
        };
        for Offer { slot, stamp, fresh, source } in offers {
            match source {
                Source::Inline(rows) => pieces.push(Piece { slot, stamp, fresh, rows: inline(rows)? }),
                Source::Stored { part, .. } if is_flushed(slot, part) => {}
                Source::Stored { generation, offset, part } => {
                    gets.push((SlotId { stream, generation, slot }, offset, part, stamp, fresh));
                }
            }
        }
        if !gets.is_empty() {
            let node = &*self.0;
            node.metrics.stored_bytes.inc_by(gets.iter().map(|it| u64::from(it.2.length)).sum());
            let place = |&(id, offset, part, ..): &(SlotId, u64, Part, _, _)| {
                // No store takes an empty range.
                (id.key(), offset..offset + u64::from(part.length).max(1))
            };
            let gleaned = Box::pin(node.bucket.glean(&gets.iter().map(place).collect::<Vec<_>>())).await;
            let gets =
                gets.into_iter().zip(gleaned).map(|((id, offset, part, stamp, fresh), gleaned)| async move {
                    let rows = match gleaned.and_then(|bytes| part.rows(bytes).ok()) {
                        Some(rows) => rows,
                        None => self.get(id, offset, part).await?,
                    };
                    let rows = if want.range.covers(&part.range) {
                        rows
                    } else {
                        let region = node.log.current().region(want.database, want.range);
                        within(&rows, &region.ok_or_else(|| passing("its database has another order"))?)
                    };
                    Ok::<_, Setback>(Piece { slot: id.slot, stamp, fresh, rows })
                });
            let gets = stream::iter(gets.collect::<Vec<_>>()).buffered(GETS_AT_ONCE);
            pieces.splice(..0, Box::pin(gets.try_collect::<Vec<_>>()).await?);
            // A writer of 0.7.0 or earlier may send rows from between stored slots.
            pieces.sort_by_key(|piece| piece.slot);
        }
        Ok(Run { through, pieces })
    }

    /// Reads one part of a slot from the store.
    async fn get(&self, id: SlotId, offset: u64, part: Part) -> Result<Packed, Setback> {
        let node = &*self.0;
        let place = offset..offset + u64::from(part.length);
        if place.is_empty() {
            return Ok(Packed::default());
        }
        let bytes = id.read(&node.bucket, place.clone()).await.map_err(passing)?;
        let damage = match bytes.ok_or(Damage::Missing).and_then(|bytes| part.rows(bytes)) {
            Ok(rows) => return Ok(rows),
            Err(damage) => damage,
        };
        let catalog = node.log.fresh().await.map_err(passing)?;
        if catalog.stream(id.stream).is_none_or(|stream| stream.is_trimmed(id.slot)) {
            return Err(passing("its stream has been trimmed"));
        }
        let object = node.bucket.get(&id.key()).await.map_err(passing)?;
        // Only a whole object comes with the store's checksum, so the range may have been spoiled on its way.
        if let Some(Ok(rows)) = object.as_ref().map(|object| part.rows_in(&object.body, place)) {
            return Ok(rows);
        }
        if let Some(object) = object
            && let Ok(Head { salvaged: true, own, .. }) = Head::decode(catalog.cluster(), id, &object.body)
        {
            let kept =
                own.places().find(|(kept, _)| (kept.database, kept.range) == (part.database, part.range));
            if let Ok(rows) =
                kept.map_or(Ok(Packed::default()), |(kept, place)| kept.rows_in(&object.body, place))
            {
                return Ok(rows);
            }
        }
        Err(Setback::Damaged { key: id.key(), damage })
    }
}

/// The rows that lie in a region.
pub fn within(rows: &Packed, region: &Region) -> Packed {
    let pair = |position: Position| (position.table, position.hash);
    match region.ranges() {
        [] => rows.clone(),
        [(_, range)] if range.order() == OrderId::HASH => rows.within(pair(range.start), range.end.map(pair)),
        _ => rows.of_series(|table, key| region.contains(table, key)),
    }
}
