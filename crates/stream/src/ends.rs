//! Where the streams end at a cut, and the rows that they held then.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use windlass_base::{Sequence, StreamId};
use windlass_catalog::Catalog;
use windlass_catalog::records::CUTS;
use windlass_catalog::wire::Wire;
use windlass_cuts::{Past, PastError};

use crate::Streams;
use crate::link::ask;
use crate::message::{Ask, Reply};
use crate::read::{FETCH_PATIENCE, RETRY_PAUSE};

/// A wait for the next cut looks again after this long, since the level may have fallen.
const LOOK_AGAIN: Duration = Duration::from_secs(5);

/// A cut, with its place in each stream.
pub struct Ends {
    /// Its last entry is the cut.
    pub catalog: Arc<Catalog>,
    /// For each of that catalog's streams, the first slot that is outside.
    pub ends: Vec<(StreamId, u64)>,
}

/// A writer's answer to [`Ask::End`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct End {
    /// Every slot that is stamped below the entry has settled, and lies before this one.
    pub slot: u64,
    /// The slot before it is known to be stamped below the entry, or there is none. It may have been trimmed.
    pub is_exact: bool,
    pub has_later_rows: bool,
}

windlass_catalog::wire_struct!(End { slot, is_exact, has_later_rows });

impl Streams {
    /// A cut that holds every write acknowledged before the call. On a quiet cluster that is the last one, and
    /// otherwise the next. This waits for as long as a writer is away.
    pub async fn next_cut(&self) -> Result<Ends, PastError> {
        let log = &self.0.log;
        let mut catalog = log.fresh().await?;
        let (past, called_at) =
            (Past { bucket: &self.0.bucket, cluster: catalog.cluster() }, catalog.sequence());
        loop {
            let (sequence, mut entries) = (catalog.sequence(), log.subscribe());
            if log.current().level() < CUTS.level() {
                return Err(PastError::Gone);
            }
            if catalog.last_cut().is_some_and(|cut| cut.sequence == sequence) {
                let answers =
                    join_all(Vec::from_iter(catalog.streams().map(|it| self.end(it.id, sequence)))).await;
                let ends = catalog.streams().zip(answers).map(|(stream, end)| {
                    let end = end.filter(|end| end.is_exact || end.slot == stream.trimmed_to())?;
                    (sequence > called_at || !end.has_later_rows).then_some((stream.id, end.slot))
                });
                if let Some(ends) = ends.collect() {
                    return Ok(Ends { catalog, ends });
                }
            }
            let later =
                |it: &Arc<Catalog>| it.last_cut().map(|cut| cut.sequence).filter(|&cut| cut > sequence);
            let waited = timeout(LOOK_AGAIN, entries.wait_for(|it| later(it).is_some())).await.is_ok();
            let newest = log.current();
            catalog = match later(&newest).filter(|_| waited) {
                Some(cut) if cut == newest.sequence() => newest,
                Some(cut) => past.replay(catalog, cut, |_, _| {}).await?,
                None => catalog,
            };
        }
    }

    /// A slot before which all have settled that are stamped below this node's catalog. `None` if the stream is closed.
    pub async fn settled_past(&self, id: StreamId) -> Result<Option<u64>, PastError> {
        let log = &self.0.log;
        match (self.end(id, log.current().sequence()).await, log.halt()) {
            (Some(end), _) => Ok(Some(end.slot)),
            (None, Some(halt)) => Err(PastError::Log(halt.into())),
            (None, None) => log.current().stream(id).map_or(Ok(None), |_| Err(PastError::Gone)),
        }
    }

    /// `None` once the stream is closed, the level has fallen or the log has halted.
    async fn end(&self, id: StreamId, below: Sequence) -> Option<End> {
        let node = &self.0;
        loop {
            let catalog = node.log.current();
            let may_ask = catalog.committed_level() >= CUTS.level() && node.log.halt().is_none();
            let stream = catalog.stream(id).filter(|_| may_ask)?;
            let request = ask(&catalog, stream, Ask::End { below }, 0);
            let reply = timeout(FETCH_PATIENCE, node.call(&catalog, stream, request)).await;
            let news = match Reply::decode(&reply.ok().and_then(Result::ok).unwrap_or_default()) {
                Ok(Reply::End(end)) => return Some(end),
                Ok(Reply::Elsewhere(sequence)) => Some(sequence),
                _ => None,
            };
            self.pause(stream, news, node.env.jitter(RETRY_PAUSE)).await;
        }
    }

    /// Has a cut made after an entry, as a slot with that stamp does.
    pub fn ask_for_cut(&self, after: Sequence) {
        self.0.ask_for_cut(after);
    }

    /// The highest stamp among the slots with rows that this node has settled, and those that it has [given](Self::ask_for_cut).
    pub fn written(&self) -> tokio::sync::watch::Receiver<Sequence> {
        self.0.written.subscribe()
    }
}
