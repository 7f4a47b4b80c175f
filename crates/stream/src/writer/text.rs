//! Batches that arrive as their client's text, and become rows here.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::task::yield_now;
use windlass_base::{DatabaseId, Sequence};
use windlass_batch::{Cause, Rows, Verdict};
use windlass_catalog::{ShardRange, TokenHash};

use super::Writer;
use crate::client::pack;
use crate::message::Append;

/// Makes rows of a text.
pub type Parser = Arc<dyn Fn(Referred) -> BoxFuture<'static, Parsing> + Send + Sync>;

pub struct Referred {
    pub database: DatabaseId,
    /// The receiver's catalog.
    pub seen: Sequence,
    /// How long the client had waited when this was sent.
    pub waited: Duration,
    pub text: Bytes,
}

pub struct Parsing {
    /// [`Cause::Stale`] leaves the text to its receiver.
    pub rows: Result<Parsed, Cause>,
    /// Goes to the receiver unless the batch is saved.
    pub remark: Option<Vec<u8>>,
}

/// All the lines of a text.
pub struct Parsed {
    /// A catalog in which every ID in the rows is live.
    pub stamp: Sequence,
    pub parts: Vec<(ShardRange, Rows)>,
    /// Called if they are saved. It gives the remark for that case.
    pub on_saved: Box<dyn FnOnce() -> Option<Vec<u8>> + Send>,
}

impl Writer {
    /// Like [`Self::take`]. The ID is entered first, so a copy of the batch parses nothing and makes no column.
    pub async fn take_text(
        &self,
        append: Append<'_>,
        token: Option<TokenHash>,
        text: Bytes,
    ) -> Option<(Verdict, Option<Vec<u8>>)> {
        let (judge, awaited) = self.sight(&append)?;
        let Some(judge) = judge else { return Some((awaited.verdict().await?, None)) };
        let Append { database, stamp: seen, waited, .. } = append;
        // A home that is behind has more from this receiver in its socket, which tells whether the client still waits.
        yield_now().await;
        let Parsing { rows, remark } = match self.node.parser.get() {
            // Before any work is spent on it. Only the rows can tell whether they are for a shard that is damaged.
            _ if self.is_given_up(&append) || self.is_behind_with(database) => {
                Parsing { rows: Err(Cause::Overloaded), remark: None }
            }
            Some(parser) => self.env.run(parser(Referred { database, seen, waited, text })).await?,
            None => Parsing { rows: Err(Cause::Stale), remark: None },
        };
        let Parsed { stamp, parts, on_saved } = match rows {
            Ok(parsed) => parsed,
            Err(cause) => {
                self.give(judge, Verdict::Refused(cause));
                return Some((awaited.verdict().await?, remark));
            }
        };
        let parts = pack(&self.node.log.current(), parts.iter().map(|(range, rows)| (*range, rows)));
        self.enqueue(&append, token, stamp, parts, judge);
        let verdict = awaited.verdict().await?;
        Some((verdict, if verdict == Verdict::Saved { on_saved() } else { remark }))
    }

    /// A shard that has left this stream may have rows here that its new owner found in a segment, and so never fetches.
    fn is_behind_with(&self, database: DatabaseId) -> bool {
        let catalog = self.node.log.current();
        let ranges = catalog.database(database).into_iter().flat_map(|it| it.shards()).map(|it| it.range);
        let ranges = ranges.filter(|&range| catalog.is_routed_to(database, range, self.stream.id));
        self.holds_back(database, ranges) == Some(Cause::Overloaded)
    }
}
