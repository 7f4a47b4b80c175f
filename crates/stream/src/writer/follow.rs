//! Keeping each shard's writes in the stream of its home.
//!
//! The steward decides only who owns what. A writer that carries a shard of another home hands it to that home's stream.
//! A shard may only go to a newer stream, so a home whose stream is older gets a fresh one, into which it then folds its
//! own. `models/moves.pml` shows why.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep_until};
use windlass_base::{Incarnation, ShardId};
use windlass_catalog::{Catalog, Destination, Handoff, Homes};

use super::{Retirement, Writer};
use crate::message::Ask;

/// Shards move in waves, and each hand-over holds this stream's writes up for a put and a commit. So it waits for more.
const GATHER_MOVES: Duration = Duration::from_millis(700);
/// A writer that was sealed may still own its shards, and is not offered their writes again for about this long.
const AFTER_SEAL: Duration = Duration::from_secs(4);
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);

impl Writer {
    /// Returns when this generation should end.
    pub(super) async fn follow_owners(&self) -> Retirement {
        let (mut topology, mut due) = (self.node.log.subscribe_topology(), None);
        loop {
            let catalog = self.node.log.current();
            self.carrying_streams.store(catalog.carrying_streams().count(), Relaxed);
            if heir(&catalog, self.node.me).is_some() {
                return Retirement { leaves: true, handoffs: Vec::new() };
            }
            let strays = catalog.homes().map(|homes| self.strays(&catalog, &homes)).unwrap_or_default();
            drop(catalog);
            let wait = if self.generation.follows_seal { AFTER_SEAL } else { GATHER_MOVES };
            due = (!strays.is_empty()).then(|| due.unwrap_or_else(|| Instant::now() + self.env.jitter(wait)));
            if due.take_if(|due| *due <= Instant::now()).is_some() {
                let offers = strays.into_iter().map(|(logger, shards)| self.offer_shards(logger, shards));
                let handoffs: Vec<_> = join_all(offers).await.into_iter().flatten().collect();
                if !handoffs.is_empty() {
                    return Retirement { leaves: false, handoffs };
                }
                continue;
            }
            tokio::select! {
                biased;
                Ok(()) = topology.changed() => {}
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {}
                else => std::future::pending().await,
            }
        }
    }

    /// This stream's shards that belong in another, by that one's writer.
    fn strays(&self, catalog: &Catalog, homes: &Homes) -> BTreeMap<Incarnation, Vec<ShardId>> {
        let (me, mut strays) = (self.node.me, BTreeMap::<_, Vec<_>>::new());
        let has_newer = catalog.carrying_streams().any(|it| it.writer() == me && it.id > self.stream.id);
        for shard in catalog.shards_on(self.stream.id) {
            if let Some(logger) = shard.owner.and_then(|owner| homes.logger_for(owner))
                && (logger != me || has_newer)
            {
                strays.entry(logger).or_default().push(shard.id);
            }
        }
        strays
    }

    /// `None` if writes would only wait there.
    async fn offer_shards(&self, logger: Incarnation, shards: Vec<ShardId>) -> Option<Handoff> {
        let is_fit = match self.generation.follows_seal && logger != self.node.me {
            true => self.has_store(logger).await,
            false => self.request(logger, Ask::Ping, ANSWER_PATIENCE).await.is_some(),
        };
        is_fit.then_some(Handoff { shards, to: Destination::New(logger) })
    }
}

/// Who goes on with the streams of a writer that is about to stop, until their shards have new owners.
pub(super) fn heir(catalog: &Catalog, writer: Incarnation) -> Option<Incarnation> {
    if catalog.member(writer).is_some_and(|it| catalog.takes_work(it)) {
        return None;
    }
    let Homes { members, loggers, .. } = catalog.homes()?;
    let writers: Vec<_> = catalog.carrying_streams().map(|it| it.writer()).collect();
    members
        .into_iter()
        .min_by_key(|it| (!loggers.contains(it), writers.iter().filter(|&of| of == it).count()))
}
