//! Reading all of a database's rows from a stream's writer, for the change feed.

use tokio::time::timeout;
use windlass_base::{DatabaseId, Sequence};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Stream};

use crate::link::ask;
use crate::message::{Ask, Reply, Until, Want};
use crate::succession::ended;
use crate::writer::WATCH_HELD;
use crate::{Run, Setback, Streams};

pub struct Watched {
    /// It stops at the first slot that is trimmed.
    pub run: Run,
    /// Every write that this generation acknowledged before the call lies before this slot.
    pub settled: u64,
    /// No slot from `settled` on is stamped below this, in any generation.
    pub horizon: Sequence,
}

impl Streams {
    /// Some of a database's rows from a slot on, which `stream` must not have trimmed. It needs the level of `FEED`.
    pub async fn watch(
        &self,
        catalog: &Catalog,
        stream: &Stream,
        (database, from): (DatabaseId, u64),
        until: Until,
    ) -> Result<Watched, Setback> {
        let (node, request) = (&self.0, ask(catalog, stream, Ask::Watch { database, from, until }, 0));
        let reply = timeout(WATCH_HELD * 3 / 2, async {
            if until != Until::Rows {
                return node.call(catalog, stream, request).await.ok();
            }
            tokio::select! {
                biased;
                reply = node.send(catalog, stream, request) => reply.ok(),
                () = ended(node, (stream.id, stream.current().number)) => None,
            }
        });
        let reply = reply.await.ok().flatten().unwrap_or_default();
        let (horizon, reply) = match Reply::decode(&reply) {
            Ok(Reply::Watched { horizon, rows }) => (horizon, reply.slice_ref(rows)),
            _ => (Sequence(0), reply),
        };
        let mut fetched = self.read_reply(stream, &[Want::all_of(database, from)], reply, &[]).await?;
        let mut run = fetched.runs.remove(0)?;
        // A writer says nothing of the slots that it has freed.
        if let Some(&(freed, _)) = stream.freed.iter().find(|&&(_, end)| end > from) {
            run.through = run.through.min(freed).max(from);
            run.pieces.retain(|piece| piece.slot < freed);
        }
        Ok(Watched { run, settled: fetched.settled, horizon })
    }
}
