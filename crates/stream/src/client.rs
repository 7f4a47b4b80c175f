//! Saving a batch in a stream, and asking its writer what is due.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, timeout};
use windlass_base::{Backoff, DatabaseId, Sequence, ShardId, StreamId};
use windlass_batch::{BatchId, Cause, Packed, Premise, Rows, Verdict};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Member, ShardRange, Stream};
use windlass_peer::CallError;

use crate::config::due_patience;
use crate::credit::{Sign, Turn};
use crate::link::{address, ask};
use crate::message::{Append, Ask, Reply, Report, Request, bytes_of};
use crate::succession::ended;
use crate::{Author, Parser, Streams};

/// The pauses between copies of a batch. News of the generation's end cuts one short.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// What a part takes in a message besides its rows.
const PART_BYTES: usize = 48;

/// Rows of one database, saved all together or not at all.
pub struct Batch<'a> {
    pub database: DatabaseId,
    pub content: Content<'a>,
}

pub enum Content<'a> {
    /// Each with the range of the shard that it is for. Every ID in them is live in the catalog that routed them.
    Rows(Vec<(ShardRange, &'a Rows)>),
    /// For the writer's [`Parser`]. If that makes nothing of it, the batch is refused as stale. A refusal may come with the
    /// parser's remark, which the next writer cannot give.
    Text { text: &'a [u8], inflated_bytes: usize, remark: &'a OnceLock<Bytes> },
}

impl Batch<'_> {
    fn bytes(&self) -> usize {
        match &self.content {
            Content::Rows(parts) => parts.iter().map(|(_, rows)| rows.as_bytes().len()).sum(),
            Content::Text { inflated_bytes, .. } => *inflated_bytes,
        }
    }
}

/// The receiver's account of one batch.
pub struct Sender {
    pub turn: Turn,
    /// Never used before.
    pub id: BatchId,
    /// No batch of a lower ID will be sent again.
    pub low_water: BatchId,
    /// How long the client has already waited.
    pub waited: Duration,
    pub premise: Option<Premise>,
    pub author: Author,
}

/// The slot and the catalog that a batch names, which makes it a late one. `None` if the stream's writer may not have seen all
/// that came since.
fn if_seen((slot, sequence): (u64, Sequence), catalog: &Catalog, stream: &Stream) -> Option<(u64, Sequence)> {
    (slot >= stream.current().first_slot && sequence >= catalog.topology_sequence())
        .then_some((slot, sequence))
}

/// What an owner should do about one stream.
#[derive(Debug, Default)]
pub struct Due {
    /// Shards to fetch for, with about how many bytes wait.
    pub waiting: Vec<(ShardId, u64)>,
    /// Shards to flush, since they keep too much of the stream from being deleted.
    pub overdue: Vec<ShardId>,
}

pub(crate) fn pack<'a>(
    catalog: &Catalog,
    parts: impl IntoIterator<Item = (ShardRange, &'a Rows)>,
) -> Vec<(ShardRange, Packed)> {
    let form = catalog.form_of_rows();
    parts.into_iter().map(|(range, rows)| (range, Packed::in_form(form, rows))).collect()
}

impl Streams {
    /// The member to which this node should refer the requests for a stream's tables, if there is one.
    pub fn referee<'a>(&self, catalog: &'a Catalog, stream: StreamId) -> Option<&'a Arc<Member>> {
        let (node, writer) = (&self.0, catalog.member(catalog.stream(stream)?.writer())?);
        (catalog.takes_work(writer) && writer.incarnation != node.me).then_some(writer)
    }

    /// Says what this node's writers do with a text. Only the first call counts.
    pub fn parse_with(&self, parser: Parser) {
        let _ = self.0.parser.set(parser);
    }

    /// Whether a database is known to have been there by `moment`, and to have had nothing dropped or erased since.
    pub fn is_intact_since(&self, catalog: &Catalog, database: &str, moment: Instant) -> bool {
        let known = catalog.streams().filter_map(|it| Some(self.0.links.known_by(it.id, moment)?.1)).max();
        known.zip(catalog.database_named(database)).is_some_and(|(sequence, database)| {
            sequence >= catalog.topology_sequence() && !catalog.invalidated_since(database.id, sequence)
        })
    }

    /// Waits until a batch may be sent to a stream's writer.
    pub async fn turn(
        &self,
        catalog: &Catalog,
        stream: &Stream,
        batch: &Batch<'_>,
        is_backlog: bool,
    ) -> Turn {
        self.0.credit(catalog, stream).turn(batch.database, batch.bytes(), is_backlog).await
    }

    /// The same for a query that is referred to it.
    pub async fn turn_to_ask(&self, catalog: &Catalog, stream: &Stream, database: DatabaseId) -> Turn {
        self.0.credit(catalog, stream).wait_in_line(database, 0, false).await
    }

    /// Sends a batch to the generation that is open in `catalog`, until it has a verdict. Also returns a catalog
    /// sequence that shows the verdict's cause.
    ///
    /// If that generation ends first, the same message goes to the next writer, which only looks whether it was saved.
    /// Once the call is dropped, the batch may still be saved, but never over a write that is sent afterwards.
    pub async fn append(
        &self,
        catalog: &Catalog,
        stream: StreamId,
        batch: Batch<'_>,
        mut sender: Sender,
    ) -> (Verdict, Sequence) {
        let node = &self.0;
        let Some(first) = catalog.stream(stream) else {
            return (Verdict::Refused(Cause::Moved), catalog.sequence());
        };
        let settled = node.links.settled(stream).max(first.trimmed_to()).max(first.current().first_slot);
        let (in_doubt_since, Author { token, presence, .. }) =
            (sender.author.in_doubt_since(), sender.author);
        let known = match (&sender.premise, in_doubt_since) {
            (Some(Premise { sequence, places }), _) => {
                let place = places.iter().find(|it| it.stream == stream);
                place.and_then(|it| if_seen((it.slot, *sequence), catalog, first))
            }
            (None, Some(moment)) => node.links.known_by(stream, moment).and_then(|(slot, sequence)| {
                if_seen((slot, sequence.min(catalog.sequence())), catalog, first)
            }),
            (None, None) => Some((settled, catalog.sequence())),
        };
        let Some((not_before, stamp)) = known else {
            return (Verdict::Refused(Cause::Moved), catalog.sequence());
        };
        let (parts, text, remarked) = match batch.content {
            Content::Rows(parts) => (pack(catalog, parts), None, None),
            Content::Text { text, remark, .. } => (Vec::new(), Some(text), Some(remark)),
        };
        let own = parts.iter().filter(|_| first.writer() == node.me).map(|(_, rows)| rows.clone());
        let _wait =
            sender.premise.is_none().then(|| node.awaited.enter(sender.id.0, presence, own.collect()));
        let mut append = Append {
            receiver: node.me,
            id: sender.id.0,
            low_water: sender.low_water.0,
            not_before,
            waited: sender.waited,
            database: batch.database,
            stamp,
            parts: parts.iter().map(|(range, rows)| (*range, &rows.as_bytes()[..])).collect(),
        };
        let payload = append.parts.iter().map(|(_, rows)| PART_BYTES + rows.len()).sum::<usize>()
            + text.map_or(0, <[u8]>::len);
        let generation = first.current().number;
        let (mut backoff, mut newer, mut in_doubt) = (Backoff::new(FIRST_PAUSE, MAX_PAUSE), None, false);
        loop {
            let catalog = newer.as_deref().unwrap_or(catalog);
            let Some(now) = catalog.stream(stream) else {
                return (Verdict::Unknown(Cause::Moved), catalog.sequence());
            };
            // A later writer only looks for the ID, and may be of a release that cannot read the rest.
            if now.current().number != generation && catalog.is_lowered_since(append.stamp) {
                append.parts.clear();
            }
            let ask = match (token.filter(|it| catalog.may_sign_with(it)), append.clone(), text) {
                (Some(token), append, text) => Ask::Signed { token, append, text },
                (None, append, Some(text)) => Ask::Text { append, text },
                (None, append, None) => Ask::Append(append),
            };
            let request = Request { stream, generation, sequence: catalog.sequence(), ask };
            let (caller, request) = (node.clone(), bytes_of(&request, payload));
            let (writer, open) = (address(catalog, now.writer()), (stream, now.current().number));
            let mut reply =
                sender.turn.carry(async move { caller.call_at(writer?, open, request).await }).await;
            if let (Ok(whole), Some(remarked)) = (&reply, remarked)
                && let Ok(Reply::Remarked { remark, judged }) = Reply::decode(whole)
            {
                let _ = remarked.set(whole.slice_ref(remark));
                reply = Ok(whole.slice_ref(judged));
            }
            let mut news = None;
            match reply.as_deref().map(Reply::decode) {
                Ok(Ok(Reply::Judged { verdict, sequence, settled, congested }))
                    if let Some(verdict) = u8::try_from(verdict).ok().and_then(Verdict::of_code) =>
                {
                    node.links.note(stream, settled, sequence);
                    let sign = match verdict {
                        _ if congested => Sign::Congested,
                        Verdict::Refused(Cause::Overloaded | Cause::Damaged) => Sign::HeldBack,
                        _ => Sign::Clear,
                    };
                    if !matches!(sign, Sign::Clear) {
                        node.metrics.held_up.inc();
                    }
                    sender.turn.end(batch.database, sign);
                    return (verdict, sequence);
                }
                Err(CallError::NotSent(_)) if !in_doubt => {
                    return (Verdict::Refused(Cause::Moved), catalog.sequence());
                }
                Ok(Ok(Reply::Elsewhere(sequence))) => news = Some(sequence),
                _ => {}
            }
            in_doubt = true;
            Box::pin(self.pause(now, news, backoff.next_pause(&node.env))).await;
            newer = Some(node.log.current());
        }
    }

    /// Waits for a stream's open generation to end, for `most` at most. A push may have been missed, so this also reads
    /// the catalog, as far as `news` or to its tail.
    pub(crate) async fn pause(&self, stream: &Stream, news: Option<Sequence>, most: Duration) {
        let (node, log) = (&*self.0, &self.0.log);
        let read = async {
            let _ = match news.filter(|&news| news > log.current().sequence()) {
                Some(news) => log.catch_up(news).await,
                None => log.fresh().await,
            };
            std::future::pending().await
        };
        let either = async {
            tokio::select! { biased; () = ended(node, (stream.id, stream.current().number)) => {}, () = read => {} }
        };
        let _ = timeout(most, either).await;
    }

    /// Tells a writer how far some shards are flushed, and waits until it has something for this node or some
    /// seconds have passed. `None`, after a pause, if it may not have heard.
    pub async fn due(&self, catalog: &Catalog, stream: &Stream, report: Report) -> Option<Due> {
        let node = &*self.0;
        let question = ask(catalog, stream, Ask::Due { owner: node.me, report }, 0);
        let reply = tokio::select! {
            biased;
            reply = timeout(due_patience(&node.config, catalog), node.send(catalog, stream, question)) => reply.ok().and_then(Result::ok),
            () = ended(node, (stream.id, stream.current().number)) => return None,
        };
        if let Some(Ok(Reply::Due { waiting, overdue })) = reply.as_deref().map(Reply::decode) {
            return Some(Due { waiting, overdue });
        }
        let _ = timeout(node.env.jitter(MAX_PAUSE), ended(node, (stream.id, stream.current().number))).await;
        None
    }
}
